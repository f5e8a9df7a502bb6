// Faults that recur for minutes, while a healthy and connected majority must go on getting
// outcomes.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

class Relapses {
 public:
  // The faults recur for this long, and no healthy node may wait longer than that for an outcome.
  static constexpr Duration kLasts = std::chrono::seconds(100);
  static constexpr Duration kLongestWait = std::chrono::seconds(40);

  Relapses(Trial& trial, Map first_map, std::uint64_t seed);
  Relapses(const Relapses&) = delete;

  void judge(Verdict& verdict) const;

 private:
  // All the links of a loose node flap in turn.
  enum class Ailment : std::uint8_t { flapping, stalling, pausing, rebooting, loose };

  // A fault lasts for `bad`, and comes again after `well`.
  struct Rhythm {
    Duration first{};
    Duration bad{};
    Duration well{};
  };

  using Call = std::pair<std::uint64_t, std::uint64_t>;  // Its communicator and its number.
  struct Made {
    std::set<NodeId> callers;
    // Their call is the `leave` of a communicator that was given up. No program waits for it or
    // hears its outcome, and it stays open until a later split closes the communicator.
    std::set<NodeId> leavers;
    Time all_free_at;  // The latest outcome that any of them had before making it.
  };

  struct Recovery {
    Time start;
    Time end;
  };

  void begin();
  void afflict(Ailment ailment);
  Rhythm draw_rhythm(Ailment ailment);
  bool afflict_one(Ailment ailment, const Rhythm& rhythm);
  void loosen(NodeId node, Rhythm rhythm);
  void repeat(const Rhythm& rhythm, const std::function<void()>& strike,
              const std::function<void()>& mend);
  void note_call(NodeId node, Call call);
  void note_recovery(NodeId node, bool begins);
  Duration time_in_recoveries(NodeId node, Time from, Time to);
  void note_outcome(NodeId node, Call call);

  Trial& trial_;
  Map healthy_;  // The first map, less every node and link that is ever out.
  std::size_t first_count_;
  sim::Random random_;
  std::set<NodeId> pausing_;
  std::map<NodeId, Time> last_outcome_;  // Of the healthy nodes.
  std::map<Call, Made> calls_;
  std::map<NodeId, std::vector<Recovery>> recoveries_;
  Time ends_;
  std::pair<Duration, NodeId> longest_wait_;
  Duration longest_gap_{};  // Between two outcomes of one node, whatever it waited for.
};

}  // namespace gridcast::faults
