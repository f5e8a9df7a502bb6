#include "bench/results/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include "config/placement_text.hpp"

namespace gridcast::bench {
namespace {

using observe::counted;
using observe::short_size;

std::string time_text(double seconds) { return observe::short_time(observe::duration_of(seconds)); }

std::string ratio_text(double seconds, double bound) {
  return bound > 0 ? fmt::format("{:.3f}", seconds / bound) : "-";
}

void print_timestep(const workload::Workload& workload, const TimestepResult& timestep) {
  std::string line = fmt::format("timestep {:<4} {:>9}  {} of the bound", timestep.timestep,
                                 time_text(timestep.seconds),
                                 ratio_text(timestep.seconds, timestep.bound_seconds()));
  if (timestep.save_seconds > 0) line += ", " + time_text(timestep.save_seconds) + " saving";
  if (timestep.lost_seconds > 0) line += ", " + time_text(timestep.lost_seconds) + " going back";
  if (timestep.epoch > Epoch{1}) {
    line += fmt::format(", map {} with {}", static_cast<int>(timestep.epoch),
                        counted(timestep.live_nodes, "node"));
  }
  if (workload.window && timestep.seconds > seconds(*workload.window)) line += ", window missed";
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

// Each step as it was in the timestep where it took its median time.
void print_steps(const workload::Workload& workload, const Result& result) {
  constexpr auto kRow = "{:<15} {:>9} {:>7}  {:<27} {:>9} {:>9} {:>7} {:>8}\n";
  fmt::print(kRow, "step", "bytes", "repeat", "algorithm", "median", "bound", "ratio", "failures");
  const auto print = [&](const std::string& title, const std::string& bytes, std::uint32_t repeat,
                         const auto& step_in) {
    std::vector<StepResult> all;
    std::uint64_t failures = 0;
    for (const TimestepResult& timestep : result.timesteps)
      failures += all.emplace_back(step_in(timestep)).failures;
    std::ranges::sort(all, {}, &StepResult::seconds);
    const StepResult& median = all[(all.size() - 1) / 2];
    fmt::print(kRow, title, bytes, repeat, median.algorithm, time_text(median.seconds),
               time_text(median.bound_seconds), ratio_text(median.seconds, median.bound_seconds),
               failures);
  };
  std::uint32_t indented_until = 0;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    if (const auto loop = std::ranges::find(workload.loops, number, &workload::StepLoop::first);
        loop != workload.loops.end()) {
      print(std::string(workload::StepLoop::kName), "", loop->rounds,
            [&](const TimestepResult& timestep) { return timestep.of_loop(*loop); });
      indented_until = loop->end;
    }
    const workload::WorkloadStep& step = workload.steps[number];
    print(fmt::format("{}{}", number < indented_until ? " " : "",
                      workload::name_in(workload::kOpNames, step.op)),
          short_size(static_cast<double>(step.bytes())), step.repeat,
          [&](const TimestepResult& timestep) { return timestep.steps[number]; });
  }
}

void print_compression(const Result& result) {
  if (result.counters.sent_bytes == result.counters.plain_bytes) return;
  std::vector<const TimestepResult*> all;
  all.reserve(result.timesteps.size());
  for (const TimestepResult& timestep : result.timesteps) all.push_back(&timestep);
  std::ranges::sort(all, {}, &TimestepResult::seconds);
  const TimestepResult& median = *all[(all.size() - 1) / 2];
  fmt::print("compressed: {}; timestep / bound of the bytes sent: median {} (bound {})\n",
             observe::share_sent_text(result.counters.sent_bytes, result.counters.plain_bytes),
             ratio_text(median.seconds, median.sent_bound_seconds),
             time_text(median.sent_bound_seconds));
}

constexpr std::size_t kMostListed = 12;

void print_recoveries(const Result& result) {
  if (result.recoveries.size() > kMostListed) {
    const Recovery longest = std::ranges::max(result.recoveries, {}, &Recovery::seconds);
    fmt::print("{} new maps; the slowest took {} (cause: {})\n", result.recoveries.size(),
               time_text(longest.seconds), longest.cause);
  } else {
    for (const Recovery& recovery : result.recoveries) {
      fmt::print("map {} in timestep {}: every survivor had it after {} (cause: {})\n",
                 static_cast<int>(recovery.epoch), recovery.timestep, time_text(recovery.seconds),
                 recovery.cause);
    }
  }
  if (result.evicted.empty()) return;
  fmt::print("evicted: {}\n",
             observe::listed_nodes({result.evicted.begin(), result.evicted.end()}));
}

void print_takeovers(const Result& result) {
  for (const Takeover& takeover : result.takeovers | std::views::take(kMostListed)) {
    fmt::print("{} moved to {} (cause: {}, in timestep {}), which {}lost {}\n",
               observe::listed("rank", takeover.ranks), observe::listed_nodes(takeover.holders),
               takeover.cause, takeover.timestep, takeover.was_replayed ? "was replayed and " : "",
               time_text(takeover.seconds_lost));
    if (!takeover.why_not_replayed.empty())
      fmt::print("  it was not replayed, since {}\n", takeover.why_not_replayed);
  }
  if (result.takeovers.size() > kMostListed) fmt::print("and more, which --json lists\n");
  const Map& last = result.maps.back().map;
  if (!last.holders().has_spares()) return;
  fmt::print("spares left: {} of {}\n", last.idle_nodes().size(), last.holders().spares().size());
}

// A lost machine or a cut cable takes many links at once, so those of one fate share a line.
void print_bad_links(const Result& result) {
  constexpr std::size_t kMostOnALine = 4;
  std::map<std::tuple<std::uint32_t, std::uint32_t, LinkHealth>, std::vector<Link>> by_fate;
  for (const BadLink& bad : result.bad_links) {
    by_fate[{bad.first_timestep, bad.last_timestep, bad.health}].push_back(bad.link);
  }
  for (const auto& [fate, links] : by_fate | std::views::take(kMostListed)) {
    const auto [first, last, health] = fate;
    const std::string named =
        config::links_text(std::span(links).first(std::min(links.size(), kMostOnALine)));
    fmt::print("{} {} in {}\n",
               links.size() == 1 ? fmt::format("link {} was", named)
                                 : fmt::format("{} links ({}{}) were", links.size(), named,
                                               links.size() > kMostOnALine ? ",..." : ""),
               observe::health_name(health),
               first == last ? fmt::format("timestep {}", first)
                             : fmt::format("timesteps {} to {}", first, last));
  }
  if (by_fate.size() > kMostListed) fmt::print("and more, which --json lists\n");
}

void print_causes(const Result& result) {
  constexpr std::size_t kMostCauses = 4;
  const std::vector<SlowTimestep>& slow = result.slow_timesteps;
  if (slow.empty()) return;
  fmt::print("\nto do: {}\n", advice(slow, result.run_info.machine_names));
  fmt::print("why {} of {} {} slow, with figures from the slowest:\n", slow.size(),
             counted(result.timesteps.size(), "timestep"), slow.size() == 1 ? "was" : "were");
  const std::vector<std::string> lines = digest(slow);
  for (const std::string& line : lines | std::views::take(kMostCauses)) fmt::print("  {}\n", line);
  if (lines.size() > kMostCauses)
    fmt::print("  --json and `gridcast report` list the lesser causes\n");
}

std::string conflicts_text(const Result& result, const Figures& figures) {
  if (!result.run_info.emulated) return observe::kNotMeasured;
  return fmt::format("{}, with at most {} on a link", result.counters.link_conflicts,
                     counted(figures.max_flows_per_link, "flow"));
}

void print_host(const workload::Workload& workload, const Result& result, const Figures& figures) {
  constexpr double kWorthMention = 0.1;
  if (result.run_info.simulated) return fmt::print("Times are virtual.\n");
  fmt::print("largest node: {}{}; CPU: {:.1f} s a timestep, {:.0f}% of the cores\n",
             short_size(static_cast<double>(figures.largest_node.resident)),
             workload.scale > 1 ? " (scaled, so it says nothing about full size)" : "",
             seconds(result.counters.cpu) / static_cast<double>(result.timesteps.size()),
             100 * figures.busy_share);
  if (result.run_info.others_share > kWorthMention) {
    fmt::print("Other programs took {:.0f}% of the whole machine.\n",
               100 * result.run_info.others_share);
  }
  if (!figures.cpu_bound) return;
  fmt::print(
      "The host's CPU, and not the links, set these times. For the links' own, use --simulate; "
      "for long collectives, a larger --scale also helps.\n");
}

}  // namespace

void print_heading(const workload::Workload& workload, bool simulated, std::string_view prefix) {
  constexpr std::array kMachines = {"", ", no routers", ", four ports"};
  fmt::print("{}{}: {}, {} {}, {} at scale {} ({}/s links{})\n", prefix, workload.name,
             observe::describe_damage(workload.map), workload.processes(),
             simulated ? "simulated ranks" : "processes", counted(workload.timesteps, "timestep"),
             workload.scale, short_size(workload.speed.bytes_per_second),
             kMachines.at(static_cast<std::size_t>(workload.forwarding)));
  if (const Placement& placement = workload.placement; placement.machines() > 1) {
    fmt::print("{}Planned for {} machines of {}/s: --placement {:.60}\n", prefix,
               placement.machines(), short_size(placement.bytes_per_second(workload.speed)),
               config::placement_text(placement, workload.map.shape()));
  }
  std::fflush(stdout);
}

ProgressCallback timestep_printer(const workload::Workload& workload,
                                  const workload::Script& script) {
  constexpr std::uint32_t kAlwaysPrinted = 20;
  if (script.parts.size() > 1) {
    fmt::print("A timestep runs in {} parts, and its clock stops between them.\n",
               script.parts.size());
  }
  return [&workload, parts = script.parts.size(), last = Time()](
             workload::PartNumber number, const TimestepResult& timestep) mutable {
    const Time now = std::chrono::steady_clock::now();
    if ((number + 1) % parts != 0) return;
    if (timestep.timestep >= kAlwaysPrinted && now - last < std::chrono::seconds(1)) return;
    last = now;
    print_timestep(workload, timestep);
  };
}

void print_strike(const InjectedFault& strike) {
  fmt::print("  fault in timestep {}: {}\n", strike.timestep, strike.fault.describe());
  std::fflush(stdout);
}

void print_summary(const workload::Workload& workload, const Result& result) {
  if (result.timesteps.empty()) return;
  const Figures figures(workload, result);
  fmt::print("\n");
  print_steps(workload, result);
  fmt::print("\n");
  if (!figures.sorted_ratios.empty()) {
    fmt::print("timestep / bound: median {:.3f}, p99 {:.3f}, maximum {:.3f} (bound {})\n",
               figures.ratio_at(0.5).value_or(0), figures.ratio_at(0.99).value_or(0),
               figures.sorted_ratios.back(), time_text(result.timesteps.front().bound_seconds()));
  }
  print_compression(result);
  if (workload.window) {
    fmt::print("missed windows: {} of {}\n", figures.missed_windows, result.timesteps.size());
  }
  if (figures.most_behind() > 0) {
    fmt::print("behind the clock: {} at most, and {} at the end\n",
               time_text(*figures.most_behind()), time_text(figures.seconds_behind.back()));
  }
  fmt::print("link conflicts: {}; relayed: {}\n", conflicts_text(result, figures),
             short_size(static_cast<double>(result.counters.relayed_bytes)));
  fmt::print("wrong results: {}, split outcomes: {}, order violations: {}\n",
             result.counters.wrong_results, result.split_outcomes,
             result.counters.order_violations);
  fmt::print("reruns: {}; sent again: {}\n", result.reruns,
             short_size(static_cast<double>(result.counters.resent_bytes)));
  print_recoveries(result);
  print_takeovers(result);
  print_bad_links(result);
  print_host(workload, result, figures);
  print_causes(result);
}

void print_verdict(const Result& result) {
  std::fflush(stdout);
  for (const std::string& notice : result.notices) fmt::print(stderr, "gridcast: {}\n", notice);
  for (const std::string& problem : result.problems) fmt::print(stderr, "gridcast: {}\n", problem);
  const std::pair<std::uint64_t, const char*> breaches[] = {
      {result.counters.wrong_results, "wrong result"},
      {result.split_outcomes, "split outcome"},
      {result.counters.order_violations, "order violation"},
      {result.counters.partial_outputs, "partial output"},
      {result.forbidden_conflicts, "link conflict"},
      {result.steps_under_their_bound(), "impossibly fast step"}};
  for (const auto& [count, noun] : breaches) {
    if (count > 0) fmt::print(stderr, "gridcast: a promise broke: {}\n", counted(count, noun));
  }
}

}  // namespace gridcast::bench
