// What may have held a timed part up, as each machine reports it: first the counts that ranks send,
// which add up in any order, and then the figures that a timestep keeps of them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "grid/map.hpp"

namespace gridcast::bench {

struct Interval {
  Time from = kNever;
  Time to{};

  void cover(const Interval& more);
  auto fields() { return std::tie(from, to); }
};

// The most that any one rank or link had of something, and whose that was.
template <class Who>
struct Most {
  Duration time{};
  Who who{};

  // Of others, in the same part.
  void add(const Most& more) {
    if (std::tie(more.time, more.who) > std::tie(time, who)) *this = more;
  }
  // Of a later part.
  void append(const Most& later) {
    if (later.time > time) who = later.who;
    time += later.time;
  }
  auto fields() { return std::tie(time, who); }
};

// Of the cores that a machine's ranks may use, each as the mean over those cores.
struct CoreUse {
  std::uint32_t cores = 0;
  Duration passed{};
  Duration busy{};
  Duration stolen{};
  Duration most_stolen{};  // From one core.

  double share(Duration part) const;
  auto fields() { return std::tie(cores, passed, busy, stolen, most_stolen); }
};

struct Pause {
  Rank rank = 0;
  Interval when;
  auto fields() { return std::tie(rank, when); }
};

struct MachineDelays {
  CoreUse cores;
  Duration cpu{};  // The job's own.
  Most<Rank> run_queue_wait;
  Most<Rank> late;
  Most<Rank> port_time_lost;
  Most<Rank> absent;  // In pauses, or in waits for a core that were as long.
  Duration longest_absence{};
  std::vector<Pause> pauses;  // Only in a part's counts.
  Duration paused{};          // Only in a timestep's figures: while any of its ranks was.
  std::vector<Rank> paused_ranks;

  void add(const MachineDelays& more);
  // `timed` is the part's time on this machine's clock.
  void append(const MachineDelays& part, Interval timed);
  auto fields() {
    return std::tie(cores, cpu, run_queue_wait, late, port_time_lost, absent, longest_absence,
                    pauses);
  }
};

// All links from one machine to another, or inside one.
struct PathDelays {
  struct InStep {
    std::uint64_t bytes = 0;
    Most<Link> backed_up;
    auto fields() { return std::tie(bytes, backed_up); }
  };

  std::map<std::uint32_t, InStep> steps;
  std::uint64_t retransmissions = 0;
  std::uint64_t timeouts = 0;
  Most<Link> stalled_link;
  Duration longest_stall{};
  std::vector<Interval> stalls;  // Only in a part's counts. In order, and none overlap.
  Duration stalled{};            // Only in a timestep's figures: while any of its links was.

  std::uint64_t bytes() const;
  Duration backed_up() const;
  bool troubled() const;
  void add(const PathDelays& more);
  void append(const PathDelays& part);
  auto fields() {
    return std::tie(steps, retransmissions, timeouts, stalled_link, longest_stall, stalls);
  }
};

using MachinePair = std::pair<std::size_t, std::size_t>;  // From one machine to another.

// A rank knows no machines. It calls its own 0, and gives each link as a path between two nodes.
struct Delays {
  std::map<std::size_t, MachineDelays> machines;
  std::map<MachinePair, PathDelays> paths;

  void add(const Delays& more);
  // Turns one rank's report into its machine's.
  void place(std::size_t machine, const std::vector<std::size_t>& machine_of_node);
  auto fields() { return std::tie(machines, paths); }
};

}  // namespace gridcast::bench
