#include <fmt/format.h>

#include <algorithm>

#include "bench/results/suspects.hpp"

namespace gridcast::bench {
namespace {

using Kind = Cause::Kind;
using observe::counted;
using observe::short_size;
using observe::short_time;

// Work in hand makes up for most of a node's lateness. journal/decisions/missed-windows.md has the
// figures.
constexpr int kLatenessForEachLoss = 3;

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }

class Suspects {
 public:
  Suspects(const workload::Workload& workload, const RunInfo& run_info,
           const TimestepResult& timestep)
      : workload_(workload), run_info_(run_info), timestep_(timestep) {
    for (const auto& [number, machine] : timestep.delays.machines) add_machine(number, machine);
    std::set<MachinePair> pairs;
    for (const auto& [ends, path] : timestep.delays.paths)
      pairs.insert(std::minmax(ends.first, ends.second));
    for (const MachinePair& ends : pairs) add_pair(ends);
    for (const auto& [number, machine] : timestep.delays.machines) blame_the_common_end(number);
  }

  std::vector<Cause> take() { return std::move(all_); }

 private:
  // A node that is late has one of four reasons: its core was stolen, it was stopped, it waited for
  // a core, or none that we know. Each of those is charged only what the ones before leave over.
  void add_machine(std::size_t number, const MachineDelays& machine) {
    const auto add = [&](Kind kind, Duration time, std::vector<Rank> ranks, std::string evidence) {
      if (time <= Duration()) return;
      all_.push_back({.kind = kind,
                      .culprit = machine_text(run_info_, number),
                      .evidence = std::move(evidence),
                      .seconds = seconds(time),
                      .machine = number,
                      .ranks = std::move(ranks)});
    };
    const CoreUse& cores = machine.cores;
    // Time that is stolen in small pieces is partly made up, unless the nodes show otherwise.
    const Duration felt = std::max({machine.absent.time, machine.port_time_lost.time,
                                    machine.late.time / kLatenessForEachLoss});
    add(Kind::stolen_cpu, std::clamp(felt, cores.most_stolen / 2, cores.most_stolen), {},
        fmt::format("its host took {} of its {}, and {} from one",
                    percent(cores.share(cores.stolen)), counted(cores.cores, "core"),
                    short_time(cores.most_stolen)));
    add(Kind::paused, machine.paused - cores.most_stolen, machine.paused_ranks,
        fmt::format("{} did not run for {}", observe::listed("rank", machine.paused_ranks),
                    short_time(machine.paused)));

    // Nodes that share cores always queue a little, and the ports' slack hides it. So where ports
    // are emulated, a wait counts only as far as it made a node late.
    const Duration explained = std::max(cores.most_stolen, machine.paused);
    const Most<Rank>& wait = machine.run_queue_wait;
    const Duration behind =
        std::max(machine.late.time, run_info_.emulated ? Duration() : wait.time) - explained;
    const Duration cost =
        std::max(machine.port_time_lost.time - explained, behind / kLatenessForEachLoss);
    if (2 * wait.time >= behind) {
      add(Kind::busy_cores, std::min(cost, wait.time), {wait.who},
          fmt::format("rank {} waited {} for a core{}", wait.who, short_time(wait.time),
                      busy_text(machine)));
    } else {
      add(Kind::late_wakeups, cost, {machine.late.who},
          fmt::format("rank {} ran {} behind, with no wait for a core to explain it",
                      machine.late.who, short_time(machine.late.time)));
    }
  }

  static std::string busy_text(const MachineDelays& machine) {
    const CoreUse& cores = machine.cores;
    if (cores.cores == 0) return "";
    const Duration others = std::max(Duration(), cores.busy - machine.cpu / cores.cores);
    return fmt::format("; its {} {} busy, {} with other work",
                       counted(cores.cores, "core") + (cores.cores == 1 ? " was" : " were"),
                       percent(cores.share(cores.busy)), percent(cores.share(others)));
  }

  // How long a machine was in no state to acknowledge, or to notice an acknowledgement. One that
  // did not report is gone, which excuses everything.
  Duration absence(std::size_t number) const {
    const auto found = timestep_.delays.machines.find(number);
    if (found == timestep_.delays.machines.end()) return Duration::max();
    const MachineDelays& machine = found->second;
    // Short delays hold no acknowledgement up for long, unless they leave the machine far behind.
    const bool far_behind = seconds(machine.late.time) > timestep_.seconds / 5;
    return std::max(
        {machine.paused, machine.absent.time, far_behind ? machine.late.time : Duration()});
  }

  // Many short absences do not add up to one long stall, in which the kernel itself timed out.
  Duration excuse_of(std::size_t number, const PathDelays& path) const {
    const auto found = timestep_.delays.machines.find(number);
    if (found == timestep_.delays.machines.end() || path.timeouts == 0) return absence(number);
    const Duration longest = std::max(found->second.paused, found->second.longest_absence);
    const Duration unexcused = path.longest_stall - longest;
    return unexcused > Duration() ? std::min(absence(number), path.stalled - unexcused)
                                  : absence(number);
  }

  // The step in which the path was backed up for longest.
  static const std::pair<const std::uint32_t, PathDelays::InStep>& worst_step(
      const PathDelays& path) {
    return *std::ranges::max_element(path.steps, {},
                                     [](const auto& step) { return step.second.backed_up.time; });
  }

  std::string rate_text(std::uint32_t number, std::uint64_t bytes) const {
    const StepResult& step = timestep_.steps.at(number);
    return fmt::format("{}/s where the plan needs {}/s",
                       short_size(static_cast<double>(bytes) / step.seconds),
                       short_size(static_cast<double>(bytes) / step.bound_seconds));
  }

  std::string_view op_name(std::uint32_t step) const {
    return workload::name_in(workload::kOpNames, workload_.steps.at(step).op);
  }

  // A path that is backed up for a whole step, but lets it end on time, has cost nothing.
  double cost_of_backlog(const PathDelays& path) const {
    double cost = 0;
    for (const auto& [number, load] : path.steps) {
      const StepResult& step = timestep_.steps.at(number);
      if (step.bound_seconds == 0) continue;
      cost += std::clamp(step.seconds - step.bound_seconds, 0.0, seconds(load.backed_up.time));
    }
    return cost;
  }

  // With 0 seconds if the path did nothing wrong.
  Cause judge_path(MachinePair ends) const {
    const auto found = timestep_.delays.paths.find(ends);
    if (found == timestep_.delays.paths.end()) return {};
    const PathDelays& path = found->second;
    const Duration excused = std::max(excuse_of(ends.first, path), excuse_of(ends.second, path));
    if (std::max(path.stalled, path.backed_up()) <= excused) return {};
    Cause cause{.machine = ends.first, .to_machine = ends.second};
    if (2 * path.stalled_link.time >= path.backed_up()) {
      cause.kind = path.retransmissions > 0 ? Kind::retransmissions : Kind::stall;
      cause.seconds = seconds(path.stalled - excused);
      cause.link = path.stalled_link.who;
      cause.evidence = fmt::format("stalled for {}, at most {} at a time", short_time(path.stalled),
                                   short_time(path.longest_stall));
    } else {
      const auto& [step, load] = worst_step(path);
      cause.kind = Kind::low_rate;
      cause.seconds = std::min(cost_of_backlog(path), seconds(path.backed_up() - excused));
      cause.link = load.backed_up.who;
      cause.evidence =
          fmt::format("had a queue for {} of the {}, and carried {}",
                      short_time(load.backed_up.time), op_name(step), rate_text(step, load.bytes));
    }
    const bool inside = ends.first == ends.second;
    cause.evidence = fmt::format("{} {}; {}, {}",
                                 inside ? "links" : fmt::format("{}>{}", ends.first, ends.second),
                                 cause.evidence, counted(path.retransmissions, "retransmission"),
                                 counted(path.timeouts, "timeout"));
    const auto [low, high] = std::minmax(ends.first, ends.second);
    cause.culprit =
        inside ? fmt::format("link {}-{}", index(std::min(cause.link->first, cause.link->second)),
                             index(std::max(cause.link->first, cause.link->second)))
               : fmt::format("between {} and {}", machine_text(run_info_, low),
                             machine_text(run_info_, high));
    return cause;
  }

  // Acknowledgements travel the other way, so trouble in one direction shows in both. A queue is
  // where the data is. For a stall, the direction that had more to send again is the one named.
  void add_pair(MachinePair ends) {
    const MachinePair back{ends.second, ends.first};
    const std::array both = {judge_path(ends), judge_path(back)};
    const double most = std::max(both[0].seconds, both[1].seconds);
    if (most <= 0) return;
    all_.push_back(std::ranges::max(both, {}, [&](const Cause& cause) {
      if (cause.seconds < most / 4) return std::tuple(-1, std::uint64_t{0});
      const PathDelays& path = path_of(cause);
      return cause.kind == Kind::low_rate ? std::tuple(1, path.bytes())
                                          : std::tuple(0, path.retransmissions);
    }));
  }

  const PathDelays& path_of(const Cause& cause) const {
    return timestep_.delays.paths.at({cause.machine.value_or(0), cause.to_machine.value_or(0)});
  }

  // If a machine has queues with several others, and those have none elsewhere, the limit is the
  // machine's own. Whether it is on the way in or out, round trips cannot tell.
  void blame_the_common_end(std::size_t number) {
    const auto touches = [](const Cause& cause, std::size_t machine) {
      return cause.kind == Kind::low_rate && cause.to_machine &&
             cause.machine != cause.to_machine &&
             (cause.machine == machine || cause.to_machine == machine);
    };
    Cause worst;
    for (const Cause& cause : all_) {
      if (touches(cause, number) && cause.seconds > worst.seconds) worst = cause;
    }
    const auto queues_of = [&](std::size_t machine) {
      return std::ranges::count_if(all_, [&](const Cause& cause) {
        return touches(cause, machine) && cause.seconds > worst.seconds / 2;
      });
    };
    if (queues_of(number) < 2) return;
    for (const Cause& cause : all_) {
      const std::size_t other =
          (cause.machine == number ? cause.to_machine : cause.machine).value_or(0);
      if (touches(cause, number) && queues_of(other) > 1) return;
    }
    const std::uint32_t step = worst_step(path_of(worst)).first;
    std::uint64_t in = 0;
    std::uint64_t out = 0;
    for (const auto& [ends, path] : timestep_.delays.paths) {
      const auto load = path.steps.find(step);
      if (ends.first == ends.second || load == path.steps.end()) continue;
      if (ends.first == number) out += load->second.bytes;
      if (ends.second == number) in += load->second.bytes;
    }
    std::erase_if(all_, [&](const Cause& cause) { return touches(cause, number); });
    all_.push_back({.kind = Kind::low_rate,
                    .culprit = machine_text(run_info_, number),
                    .evidence = fmt::format("in the {} it took in {}, and sent {}", op_name(step),
                                            rate_text(step, in), rate_text(step, out)),
                    .seconds = worst.seconds,
                    .machine = number});
  }

  const workload::Workload& workload_;
  const RunInfo& run_info_;
  const TimestepResult& timestep_;
  std::vector<Cause> all_;
};

}  // namespace

std::vector<Cause> measured_suspects(const workload::Workload& workload, const RunInfo& run_info,
                                     const TimestepResult& timestep) {
  return Suspects(workload, run_info, timestep).take();
}

std::string machine_text(const RunInfo& run_info, std::size_t machine) {
  if (run_info.machines == 1) return "this machine";
  return fmt::format("machine {} ({})", machine, run_info.machine_names.at(machine));
}

}  // namespace gridcast::bench
