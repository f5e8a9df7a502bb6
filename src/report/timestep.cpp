#include "report/timestep.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>

#include "observe/wording.hpp"

namespace gridcast::report {
namespace {

// A death costs most where it narrows the way out of a root, splits a row that already has a hole
// or a cut, or lies where schedules turn: in the middle, and in a corner.
std::set<NodeId> costly_places(const workload::Workload& workload) {
  const Map& map = workload.map;
  const Shape& shape = map.shape();
  std::set<NodeId> places;
  const auto add = [&](NodeId from, int rows_on, int columns_on) {
    places.insert(shape.node((shape.row(from) + rows_on) % shape.rows,
                             (shape.column(from) + columns_on) % shape.columns));
  };
  add(node_id(0), shape.rows / 2, shape.columns / 2);
  add(node_id(0), shape.rows - 1, shape.columns - 1);
  const auto rooted = std::ranges::find_if(workload.steps, &workload::WorkloadStep::rooted);
  const NodeId root = workload.ranks().home(rooted == workload.steps.end() ? 0 : rooted->root);
  add(root, 0, 1);
  add(root, 1, 0);
  if (const auto dead = map.dead_nodes(); !dead.empty()) add(dead.front(), 0, shape.columns / 2);
  if (const auto cuts = map.cuts(); !cuts.empty()) add(cuts.front().first, 0, shape.columns / 2);
  return places;
}

}  // namespace

bool keeps(Duration window, double forecast_seconds) {
  return forecast_seconds * kWindowMargin <= observe::seconds(window);
}

double planned_seconds(const Schedule& schedule, const LinkSpeed& speed) {
  const auto busiest_port =
      static_cast<double>(schedule.verdict.traffic.busiest_port(schedule.ports));
  return std::max({schedule.chosen().prediction.seconds_without_networks(), schedule.bound_seconds,
                   busiest_port / speed.bytes_per_second});
}

double nominal_seconds(const Schedule& schedule, const LinkSpeed& speed) {
  if (schedule.ports > 1) return planned_seconds(schedule, speed);  // No network is shared.
  std::uint64_t most = 0;
  for (const auto& [in, out] : crossings(schedule)) most = std::max({most, in, out});
  const Placement& placement = schedule.placement;
  const double rate =
      placement.bytes_per_second(speed) / headroom(placement.machines(), schedule.map);
  return std::max(planned_seconds(schedule, speed), static_cast<double>(most) / rate);
}

std::optional<Saves> forecast_saves(const workload::Workload& workload,
                                    const ScheduleSeconds& seconds_of) {
  const std::optional<Schedule> save = rehearse_save(workload);
  if (!save) return std::nullopt;
  return Saves{seconds_of(*save), workload.most_timesteps_between_saves()};
}

std::string describe(const Saves& saves) {
  if (saves.every == 0) {
    return fmt::format(
        "no saves: the library makes them in the slack, and each takes about {:.3g} s",
        saves.seconds);
  }
  return fmt::format("a save of about {:.3g} s in every {}", saves.seconds,
                     saves.every == 1 ? "timestep" : observe::counted(saves.every, "timestep"));
}

double timestep_seconds(const workload::Workload& workload, const Algorithms& algorithms,
                        const ScheduleSeconds& seconds_of) {
  const Shape& shape = workload.map.shape();
  double total = 0;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    const workload::WorkloadStep& step = workload.steps[number];
    double seconds = has_schedule(step)
                         ? seconds_of(rehearse(workload, {.step = number}, algorithms))
                         : observe::seconds(step.time);
    // A call commits with a wave to the middle of the grid and one back, which no plan counts.
    if (step.calls_library() && !workload.batch) {
      seconds += (shape.rows + shape.columns) * observe::seconds(workload.speed.latency);
    }
    total += seconds * step.repeat;
  }
  return total;
}

std::optional<WorstDeath> worst_death(const workload::Workload& workload,
                                      const Algorithms& algorithms,
                                      const ScheduleSeconds& seconds_of) {
  // Such a job never shrinks.
  if (workload.map.holders().has_spares() || workload.checkpoints) return std::nullopt;
  std::map<NodeId, std::future<double>> trials;
  for (const NodeId node : costly_places(workload)) {
    workload::Workload damaged = workload;
    damaged.map.set_live(node, false);
    const bool has_majority = 2 * damaged.map.live_count() > workload.map.live_count();
    if (!workload.map.live(node) || !has_majority || !damaged.map.connected()) continue;
    trials[node] = std::async(std::launch::async, timestep_seconds, std::move(damaged),
                              std::cref(algorithms), std::cref(seconds_of));
  }
  std::optional<WorstDeath> worst;
  for (auto& [node, trial] : trials) {
    const double seconds = trial.get();
    if (!worst || seconds > worst->seconds) worst = {node, seconds, trials.size()};
  }
  return worst;
}

std::string describe_timestep(double seconds, std::optional<Duration> window) {
  std::string text = fmt::format("about {:.3g} s a timestep", seconds);
  if (!window) return text;
  const char* opcode = seconds > observe::seconds(*window) ? "misses" : "is too close to";
  return text + fmt::format(", which {} the window of {}",
                            keeps(*window, seconds) ? "keeps" : opcode,
                            observe::short_time(*window));
}

std::string describe(const WorstDeath& death, const Shape& shape, std::optional<Duration> window) {
  return fmt::format("{} ({}, the worst of {})", describe_timestep(death.seconds, window),
                     shape.describe(death.node), observe::counted(death.places_tried, "place"));
}

}  // namespace gridcast::report
