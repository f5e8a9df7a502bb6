// What a node can tell the operator about replays (replay.hpp). Nothing else depends on it.
#pragma once

#include "engine/commands.hpp"

namespace gridcast::engine {

// How the job got over a loss of ranks.
struct Comeback {
  Duration age{};
  // Of a replay, for how long the world was held. Otherwise, how far back the checkpoint lay.
  Duration cost{};
  std::optional<std::string> why_not_replayed;
  auto fields() { return std::tie(age, cost, why_not_replayed); }
};

struct ReplayStatus {
  std::optional<ReplayOutlook> outlook;  // Once a rank of this node has begun a timestep.
  std::optional<Sequence> heard_since;   // These two are an idle node's.
  std::uint64_t record_bytes = 0;
  std::optional<Duration> held_for;
  std::uint64_t replays = 0;
  std::uint64_t goings_back = 0;
  std::optional<Comeback> last;
  std::vector<Rank> keepers;  // Of this node's ranks' digests and images.
  auto fields() {
    return std::tie(outlook, heard_since, record_bytes, held_for, replays, goings_back, last,
                    keepers);
  }
};

class ReplayLog {
 public:
  void on_outlook(Slot slot, ReplayOutlook outlook) { outlooks_[slot] = std::move(outlook); }
  void on_held(Time now) { held_at_ = held_at_.value_or(now); }
  void on_freed(Time now);
  void on_going_back(Time now, Duration checkpoint_age, std::string why);
  ReplayStatus status(Time now) const;
  std::string why_last_was_not_replayed() const {
    return last_ ? last_->why_not_replayed.value_or("") : "";
  }

 private:
  std::map<Slot, ReplayOutlook> outlooks_;
  std::optional<Time> held_at_;
  std::uint64_t replays_ = 0;
  std::uint64_t goings_back_ = 0;
  std::optional<Comeback> last_;
  Time last_at_;
};

}  // namespace gridcast::engine
