// The ways that a plan's flows take, held so that those between neighbours cost next to nothing.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "grid/route.hpp"
#include "plan/program.hpp"

namespace gridcast::plan {

struct FlowRoute {
  Route route;
  bool relayed = false;
  // A light flow that cannot reach its end goes only as far as the sender of this other flow, its
  // forwarder. That node sends it on over the other flow's way.
  std::optional<std::size_t> goes_on_with;
  std::vector<SplitPath> split;  // All its ways, if it has several. `route` is then the fullest.
};

// For a flow whose equal parts take these ways, of which there is at least one.
FlowRoute joined_way(const std::vector<FlowRoute>& parts);

// Nearly all of a plan's thousands of flows take the one link to a neighbour. Those share four
// Ways, one for each Direction, and only the few others have a FlowRoute of their own.
class Ways {
 public:
  explicit Ways(std::size_t flows = 0) : numbers_(flows, kNowhere) {}

  std::size_t size() const { return numbers_.size(); }
  void resize(std::size_t flows) { numbers_.resize(flows, kNowhere); }  // New ones go nowhere.

  const FlowRoute& operator[](std::size_t flow) const {
    return has_own(flow) ? own_[numbers_[flow] - kFirstOwn] : shared(numbers_[flow]);
  }
  bool has_own(std::size_t flow) const { return numbers_[flow] >= kFirstOwn; }
  // Of a flow that shares its FlowRoute and goes somewhere.
  std::optional<Direction> hop(std::size_t flow) const {
    return numbers_[flow] < kNowhere ? std::optional(kDirections[numbers_[flow]]) : std::nullopt;
  }

  void set_hop(std::size_t flow, Direction hop) { numbers_[flow] = index(hop); }
  // The flow's own FlowRoute, to be changed. The reference stays good.
  FlowRoute& own(std::size_t flow) {
    if (!has_own(flow)) {
      own_.push_back(shared(numbers_[flow]));
      numbers_[flow] = kFirstOwn + own_.size() - 1;
    }
    return own_[numbers_[flow] - kFirstOwn];
  }

 private:
  static constexpr std::uint32_t kNowhere = kDirections.size();
  static constexpr std::uint32_t kFirstOwn = kNowhere + 1;

  static const FlowRoute& shared(std::uint32_t number) {
    // Never destroyed, since a node may still be planning while its process exits.
    static const auto& ways = *new std::array<FlowRoute, kFirstOwn>{
        FlowRoute{Route(kDirections[0])}, FlowRoute{Route(kDirections[1])},
        FlowRoute{Route(kDirections[2])}, FlowRoute{Route(kDirections[3])}, FlowRoute{}};
    return ways[number];
  }

  std::vector<std::uint32_t> numbers_;  // By flow.
  std::deque<FlowRoute> own_;
};

}  // namespace gridcast::plan
