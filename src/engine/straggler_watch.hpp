// Finds the rank that the others keep waiting for.
//
// A rank is *away* while it has no call open, or while its node does not run. Collectives keep
// ranks in step, so the time by which one is away more than its peers is time that the job loses to
// it. Its peers are the neighbours that hold ranks, and the other ranks of its node as one more.
//
//   Waiting  to the neighbours, each second, from a node that is mostly inside calls
//
// 1. Only a rank's own node judges it, and only if half of its peers wait. So a rank is not blamed
//    for computing as long as the others do, nor for a neighbour that waits for somebody else.
// 2. A peer that says nothing, or is leaving, does not wait.
// 3. Nothing here decides an outcome. It leads to a line in the log, and by a setting to the node's
//    retiring. hang_watch.hpp is for a rank that makes no call at all.
#pragma once

#include <functional>

#include "engine/node.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

class StragglerWatch {
 public:
  enum class Doing : std::uint8_t { computing, calling, leaving };
  struct Sample {
    const Map& map;
    Epoch epoch{};
    std::uint64_t successes = 0;  // So far.
    std::uint64_t failures = 0;
    std::function<Doing(Slot)> doing;
    Duration since_save{};
  };

  StragglerWatch(const NodeConfig& config, Host& host) : config_(config), host_(host) {}

  void hear(Direction from, const membership::Waiting& word, Time now) {
    heard_[index(from)] = {word, now};
  }
  void on_late_wake(Duration late) { stalled_ += late; }
  bool is_due(Time now) const { return now >= sampled_at_ + kBetweenSamples; }
  // Of what has held since the node last ran. Returns what to tell the neighbours.
  std::optional<membership::Waiting> sample(const Sample& sample, Time now);

  // The share of its speed that the slowest rank here leaves the job.
  double speed() const { return 1 - (slowest_ ? slowest_->share_lost() : 0); }
  // The same, if only this node's stalls are counted. No rank's work can be the cause of those.
  double speed_by_stalls() const;
  Duration stalled_since_save() const { return stalled_since_save_; }
  // If the job loses half of its time to that rank, and that has not stopped in the last second.
  std::optional<SlowRank> slow_rank() const;
  void list_working_set(base::WorkingSet& set) const { set.add(sampled_at_); }

 private:
  static constexpr Duration kBetweenSamples = std::chrono::milliseconds(20);

  struct Habit {
    double away = 0;  // Of `observed_`.
    double away_since_judged = 0;
    bool is_leaving = false;
  };
  struct Heard {
    membership::Waiting word;
    Time at;
  };

  std::optional<membership::Waiting> own_word(std::optional<Slot> but) const;
  void judge(const Sample& sample, Time now);

  const NodeConfig& config_;
  Host& host_;
  std::vector<Habit> habits_;  // By slot.
  double observed_ = 0;        // In seconds, of which the older count less.
  double stalls_ = 0;          // Of `observed_`.
  Duration stalled_{};         // Since the last sample.
  Duration stalled_since_save_{};
  Time sampled_at_;
  Time judged_at_;
  std::uint64_t failures_ = 0;
  std::array<std::optional<Heard>, kDirections.size()> heard_;
  std::optional<SlowRank> slowest_;
  bool is_still_slow_ = false;
  std::optional<Time> warned_at_;
};

}  // namespace gridcast::engine
