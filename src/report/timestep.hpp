// How long a workload's timestep will take, as it is and with one more node dead.
#pragma once

#include <functional>

#include "report/schedule.hpp"

namespace gridcast::report {

// A forecast leaves out late wake-ups and stalls, so a window must be this many times as long.
inline constexpr double kWindowMargin = 1.1;
// Nodes that share a network send in bursts, so it must carry this many times their average.
inline constexpr double kLeastHeadroom = 1.25;
inline double headroom(std::size_t machines, const Map& map) {
  return machines < map.live_count() ? kLeastHeadroom : 1;
}

bool keeps(Duration window, double forecast_seconds);

// What a schedule takes if only ports and links limit it.
double planned_seconds(const Schedule& schedule, const LinkSpeed& speed);
// What it takes if each machine's network also has its nominal rate, less the headroom.
double nominal_seconds(const Schedule& schedule, const LinkSpeed& speed);

using ScheduleSeconds = std::function<double(const Schedule&)>;

struct Saves {
  double seconds = 0;       // Of each.
  std::uint32_t every = 1;  // So many timesteps, or 0 if they need come only when there is slack.
};
std::optional<Saves> forecast_saves(const workload::Workload& workload,
                                    const ScheduleSeconds& seconds_of);
inline double share_of_timestep(const std::optional<Saves>& saves) {
  return saves && saves->every != 0 ? saves->seconds / saves->every : 0;
}
// "a save of about 2.1 s in every 4 timesteps"
std::string describe(const Saves& saves);

// Without saves.
double timestep_seconds(const workload::Workload& workload, const Algorithms& algorithms,
                        const ScheduleSeconds& seconds_of);

struct WorstDeath {
  NodeId node{};
  double seconds = 0;  // Of a timestep.
  std::size_t places_tried = 0;
};

// Tries the few places where a death is likely to cost most, each on a thread of its own. Gives
// nothing if the job would not survive at any of them with all its other nodes.
std::optional<WorstDeath> worst_death(const workload::Workload& workload,
                                      const Algorithms& algorithms,
                                      const ScheduleSeconds& seconds_of);

// "about 5.4 s a timestep, which keeps the window of 6 s"
std::string describe_timestep(double seconds, std::optional<Duration> window);
// The same, and then "(node 528 at (16,16), the worst of 4 places)".
std::string describe(const WorstDeath& death, const Shape& shape, std::optional<Duration> window);

}  // namespace gridcast::report
