// A Trial with faults that are written out by hand. Every promise is checked in each.
#pragma once

#include <gmock/gmock.h>

#include "trial.hpp"

namespace gridcast::faults {

using namespace std::chrono_literals;

inline Link link(int from, int to) { return {node_id(from), node_id(to)}; }

class Scenario : public Trial {
 public:
  // The wait after which a job counts as hung grows with the isolation timeout, so that is short.
  explicit Scenario(const Shape& shape, std::uint64_t seed = 0)
      : Trial({.first_map = Map(shape), .timeouts = {.isolation = 30s}, .seed = seed},
              ClientScript(seed, 8 << 10, Twists::none), nullptr) {
    allow_any_blame();
    simulation().observe([this](NodeId node, const Event& event) {
      events_.push_back({simulation().now() - sim::kStart, node, event.kind});
    });
  }

  // Strikes at the first node to reach `point` after the first map, and after the last such strike.
  void at(EventKind point, std::function<void(NodeId)> fault) {
    const bool is_awaited = point != EventKind::leaving;
    if (is_awaited) expect_fault();
    ambushes_.push_back({point, [this, is_awaited, fault = std::move(fault)](NodeId node) {
                           fault(node);
                           if (is_awaited) fault_done();
                         }});
  }

  EventCounts play() {
    on_start([this] { started_ = true; });
    simulation().observe([this](NodeId node, const Event& event) {
      if (!started_ || sprung_ == ambushes_.size() || ambushes_[sprung_].first != event.kind)
        return;
      ambushes_[sprung_++].second(node);
    });
    const Verdict verdict = run();
    EXPECT_THAT(verdict.complaints, testing::IsEmpty());
    EXPECT_EQ(sprung_, ambushes_.size());
    return verdict.tally;
  }

  // The nodes that reached `point` between two times.
  std::multiset<int> reached(EventKind point, Duration from = 0s,
                             Duration to = Duration::max()) const {
    std::multiset<int> nodes;
    for (const Seen& event : events_) {
      if (event.point != point || event.time < from || event.time > to) continue;
      nodes.insert(static_cast<int>(event.node));
    }
    return nodes;
  }

 private:
  struct Seen {
    Duration time;
    NodeId node{};
    EventKind point{};
  };

  std::vector<Seen> events_;
  std::vector<std::pair<EventKind, std::function<void(NodeId)>>> ambushes_;  // One after another.
  std::size_t sprung_ = 0;
  bool started_ = false;
};

}  // namespace gridcast::faults
