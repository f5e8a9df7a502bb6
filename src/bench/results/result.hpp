// What a run of a workload came to. The names are those of workloads/FORMAT.md.
#pragma once

#include <iosfwd>
#include <set>

#include "bench/results/causes.hpp"
#include "bench/results/rank_report.hpp"
#include "launch/launcher.hpp"
#include "observe/wording.hpp"

namespace gridcast::bench {

using observe::seconds;

struct StepResult {
  std::string algorithm;
  double seconds = 0;
  double bound_seconds = 0;
  std::uint64_t failures = 0;
  std::uint64_t digest = 0;
  bool digest_is_whole = false;  // Not if it lacks a result whose rank did not report in time.
  Rank root = 0;                 // The last one.
  bool lacks_a_time = false;     // A rank left meanwhile, and may have been the slowest.
  // Of the parts that the step ran in, so they are its own only if steps are kept apart.
  std::uint64_t wrong_results = 0;
  std::uint64_t link_conflicts = 0;
};

struct TimestepResult {
  std::uint32_t timestep = 0;
  Time began{};
  Time ended{};
  double seconds = 0;
  double recovery_seconds = 0;  // The share of `seconds` that passed outside its timed parts.
  double save_seconds = 0;      // Likewise, in the save that follows it.
  double lost_seconds = 0;      // And in what failed, in restores, and in computing again.
  // If it ran as batches. Its steps may then overlap, so it is held to this in place of theirs.
  std::optional<double> batch_bound_seconds;
  std::uint64_t plain_bytes = 0;  // See Statistics.
  std::uint64_t sent_bytes = 0;
  // What the busiest port needed for the bytes that it sent. If any were compressed, the timestep
  // is held to this in place of the others, which are for raw bytes.
  double sent_bound_seconds = 0;
  std::uint64_t wrong_results = 0;  // That had been reported by its end.
  std::size_t live_nodes = 0;
  std::size_t live_ranks = 0;
  Epoch epoch{};
  std::vector<StepResult> steps;
  std::map<std::uint32_t, double> loop_seconds;  // By their first steps.
  Delays delays;                                 // Empty unless the script measures them.

  double bound_seconds() const;
  StepResult of_loop(const workload::StepLoop& loop) const;
};

struct InjectedFault {
  launch::Fault fault;
  std::uint32_t timestep = 0;
  Duration after{};
  Time at{};
};

struct Recovery {
  Epoch epoch{};
  std::uint32_t timestep = 0;
  std::string cause;
  Time from{};
  double seconds = 0;
};

// A fault after which ranks moved.
struct Takeover {
  std::uint32_t timestep = 0;
  std::string cause;
  std::vector<Rank> ranks;
  std::vector<NodeId> holders;  // Their new ones.
  double seconds_lost = 0;
  bool was_replayed = false;     // Otherwise all ranks went back.
  std::string why_not_replayed;  // If the workload asks for replay.
};

struct MapInUse {
  Epoch epoch{};
  std::uint32_t timestep = 0;
  Map map;
  std::string why_not_replayed;  // As in Statistics.
};

// Timesteps in a row that ended with a node at either end holding the same thing against a link.
struct BadLink {
  Link link;  // With the lower node first.
  LinkHealth health{};
  std::uint32_t first_timestep = 0;
  std::uint32_t last_timestep = 0;
};

// How the job was run.
struct RunInfo {
  bool simulated = false;
  bool emulated = true;
  std::string transport;
  std::size_t processes = 0;
  std::size_t machines = 1;
  std::size_t cores = 1;    // Of each machine.
  double others_share = 0;  // Of this machine's cores, which other programs took during the run.
  std::vector<std::string> machine_names;
  std::vector<std::size_t> machine_of_node;
  std::map<Collective, std::string> algorithms;
  std::set<std::uint32_t> steps_without_bits;  // Their payloads were replaced by provenance.
};

struct Result {
  RunInfo run_info;
  std::vector<TimestepResult> timesteps;
  std::vector<SlowTimestep> slow_timesteps;
  Counters counters;
  std::uint64_t split_outcomes = 0;
  std::uint64_t forbidden_conflicts = 0;  // Those that `naive` cannot be blamed for.
  std::uint64_t reruns = 0;
  std::vector<BadLink> bad_links;
  std::set<NodeId> evicted;
  std::vector<InjectedFault> strikes;
  std::vector<Recovery> recoveries;
  std::vector<Takeover> takeovers;
  std::vector<MapInUse> maps;
  Loads loads;
  std::vector<std::string> problems;  // A hang, a crash, ...
  std::vector<std::string> notices;
  int interrupted = 0;  // The exit code, if a signal or `gridcast stop` cut the job short.
  // These are of real processes.
  launch::Ending ending;
  bool has_finished = false;
  bool is_to_report = true;  // Not if another machine reports for this one.

  // Only a fault in the emulator lets a step do that. Real links may be faster than was declared.
  std::uint64_t steps_under_their_bound() const;
  bool promises_held() const;
};

// What both the summary and the JSON say.
struct Figures {
  // Of timesteps' seconds to their bounds. Empty if no timestep has a bound.
  std::vector<double> sorted_ratios;
  std::size_t missed_windows = 0;
  std::vector<double> seconds_behind;  // After each timestep. Empty without a window.
  std::uint32_t max_flows_per_link = 0;
  MemoryPeak largest_node;
  std::size_t most_beyond_buffers = 0;  // That any node held.
  double busy_share = 0;                // Of the cores, during the timed parts.
  bool cpu_bound = false;  // The cores were too few, or calls so short that wake-ups dominate.

  Figures(const workload::Workload& workload, const Result& result);
  // By nearest rank.
  std::optional<double> ratio_at(double quantile) const;
  std::optional<double> most_behind() const;
};

void write_json(std::ostream& out, const workload::Workload& workload, const Result& result);
// Its entry in that, on one line, with the time of day and its own count of wrong results.
void write_json_line(std::ostream& out, const workload::Workload& workload,
                     const TimestepResult& timestep);

}  // namespace gridcast::bench
