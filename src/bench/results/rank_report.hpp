// What ranks report. Reports add up in any order, so a machine folds its ranks' reports into one,
// and every machine folds all machines' into the result.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/results/delays.hpp"
#include "workload/script.hpp"

namespace gridcast::bench {

// What ranks got back for one sequence number.
struct Return {
  // In place of an index into the part's cues.
  static constexpr std::int32_t kOpening = -1;
  static constexpr std::int32_t kClosing = -2;

  std::int32_t call_index = 0;
  Error error = Error::none;
  std::uint64_t members = 0;  // A key of PartTotals::absent.
  std::uint64_t shared_digest = 0;
  std::uint64_t own_digests = 0;  // Summed over the ranks.
  std::uint32_t reporters = 1;    // How many ranks this speaks for.
  std::vector<Rank> left;
  bool split = false;

  void add(const Return& more);
  auto fields() {
    return std::tie(call_index, error, members, shared_digest, own_digests, reporters, left, split);
  }
};

// A group's id, and a sequence number of its communicator.
using CallNumber = std::pair<std::uint32_t, Sequence>;

// Times on one machine's clock, which is compared with no other.
struct Timing {
  Interval timed;                      // `from` is kNever if all its ranks came in midway.
  std::map<Epoch, Interval> installs;  // Of new maps: on the first node and the last.
  auto fields() { return std::tie(timed, installs); }
};

struct StepTotals {
  Duration slowest{};
  std::string algorithm;
  auto fields() { return std::tie(slowest, algorithm); }
};

struct Counters {
  std::uint64_t wrong_results = 0;
  std::uint64_t order_violations = 0;
  std::uint64_t partial_outputs = 0;  // Failures that left something in a separate output.
  std::uint64_t link_conflicts = 0;
  std::uint64_t relayed_bytes = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t plain_bytes = 0;  // See Statistics.
  std::uint64_t sent_bytes = 0;
  Duration cpu{};

  void add(const Counters& more);
  auto fields() {
    return std::tie(wrong_results, order_violations, partial_outputs, link_conflicts, relayed_bytes,
                    resent_bytes, plain_bytes, sent_bytes, cpu);
  }
};

// One playing of a part. After a restore, a lap plays some parts again.
struct PartKey {
  // NOLINTNEXTLINE(google-explicit-constructor): without checkpoints there is one lap.
  PartKey(workload::PartNumber part = 0, Sequence in_lap = 0) : lap(in_lap), number(part) {}

  Sequence lap;  // It grows with each restore of all ranks.
  workload::PartNumber number;

  auto operator<=>(const PartKey&) const = default;
  auto fields() { return std::tie(lap, number); }
};

struct PartTotals {
  std::map<CallNumber, Return> returns;
  std::map<std::uint64_t, std::vector<Rank>> absent;  // The ranks that each set of members lacks.
  std::map<std::uint32_t, StepTotals> steps;
  std::map<std::uint32_t, Duration> loops;  // On the slowest rank, by their first steps.
  std::map<std::size_t, Timing> timings;    // By machine.
  Counters counters;
  std::uint32_t closers = 0;  // The members of the closing barrier.
  std::uint32_t closed = 0;   // Those of them that this tally speaks for.
  Epoch epoch{};
  std::vector<Link> cuts;    // Of that epoch's map.
  std::vector<NodeId> dead;  // Likewise.
  Holders::Moves moves;
  std::string why_not_replayed;
  std::uint64_t reruns = 0;  // The most on any node, since each member counts the same one.
  std::uint64_t most_sent_bytes = 0;                             // By any one node.
  std::map<std::pair<NodeId, Direction>, LinkHealth> bad_links;  // As the part ended.
  Delays delays;
  Duration saving{};  // Both on the slowest rank.
  Duration restoring{};
  std::optional<workload::PartNumber> resumes_at;  // If it ended in a restore.

  void add(PartTotals more);
  auto fields() {
    return std::tie(returns, absent, steps, loops, timings, counters, closers, closed, epoch, cuts,
                    dead, moves, reruns, most_sent_bytes, bad_links, delays, saving, restoring,
                    resumes_at, why_not_replayed);
  }
};

struct LinkLoad : Statistics::Link {
  auto fields() { return std::tie(data_bytes, conflicts, max_flows, busy); }
};

struct MemoryPeak {
  std::size_t resident = 0;
  std::size_t buffers = 0;  // The caller's own.
  auto fields() { return std::tie(resident, buffers); }
};

// What matters only at the end of the job.
struct Loads {
  std::map<std::pair<NodeId, Direction>, LinkLoad> links;
  std::map<ProcessNumber, MemoryPeak> memory;
  std::map<NodeId, std::uint64_t> conflicts_of_spares;  // So far, on the links of idle nodes.

  void add(const Loads& more);
  auto fields() { return std::tie(links, memory, conflicts_of_spares); }
};

// Even an empty one shows that the job is getting on.
struct RankReport {
  std::map<PartKey, PartTotals> parts;
  Loads loads;
  std::map<std::uint32_t, Time> began;          // Timesteps, on the sender's clock.
  std::vector<NodeId> killed;                   // By something outside the job.
  std::vector<std::pair<NodeId, Epoch>> moved;  // Nodes that gave up their ranks, after that map.
  workload::PartNumber resumed_at = 0;          // If the job began with a checkpoint from disk.
  bool has_foreign_checkpoint = false;  // That one was of another script, so nothing is played.
  std::vector<std::string> problems;
  std::vector<std::string> notices;
  // Whose process could not join, as `notices` says. It stays on its machine.
  std::vector<NodeId> unjoined;
  std::string
      history;  // Whole lines, which come in a report of their own and stay on their machine.

  void add(RankReport more);
  auto fields() {
    return std::tie(parts, loads, began, killed, moved, resumed_at, has_foreign_checkpoint,
                    problems, notices, unjoined, history);
  }
};

// As one line of printable characters.
std::string to_line(const RankReport& report);
std::string to_line(const workload::Script& script);
std::optional<RankReport> report_from_line(std::string_view line);
std::optional<workload::Script> script_from_line(std::string_view line);

}  // namespace gridcast::bench
