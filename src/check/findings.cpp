#include "check/findings.hpp"

#include <fmt/format.h>

#include <set>

#include "observe/wording.hpp"

namespace gridcast::check {
namespace {

using Kind = Finding::Kind;
using report::kLeastHeadroom;
using report::kWindowMargin;

std::vector<std::size_t> both(std::size_t one, std::size_t other) {
  return one == other ? std::vector{one} : std::vector{one, other};
}

// Who is really at the far end of a side, if that is not who should be. Several beacons on one
// interface mean a switch, about which they say nothing.
std::optional<std::string> wrong_end(const SideMeasurement& link, End expected) {
  if (link.heard.size() == 1 && link.heard.front() != expected) {
    return fmt::format("the {} side of node {}", name(link.heard.front().side),
                       index(link.heard.front().node));
  }
  if (link.reached) return fmt::format("node {}", index(*link.reached));
  return std::nullopt;
}

// Each link is named once, and a crossed wire explains a failed call.
void find_bad_wires(const Measurements& measurements, std::vector<Finding>& findings) {
  std::map<Link, Finding> by_link;
  for (const auto& [near, node] : measurements.nodes) {
    for (const auto& [side, link] : node.sides) {
      const NodeId far = measurements.map.across(near, side).value_or(near);
      const Link ends = std::minmax(near, far);
      Finding finding{.machines = both(node.machine, measurements.nodes.at(far).machine),
                      .links = {ends}};
      const auto known = by_link.find(ends);
      if (const auto wrong = wrong_end(link, {far, opposite(side)})) {
        if (known != by_link.end() && known->second.kind == Kind::crossed_wire) continue;
        finding.kind = Kind::crossed_wire;
        finding.text = fmt::format("the {} side of node {} leads to {}, and should lead to node {}",
                                   name(side), index(near), *wrong, index(far));
      } else if (!link.problem.empty() && known == by_link.end()) {
        finding.kind = Kind::broken_link;
        finding.text = fmt::format("node {} cannot reach node {} to its {}, at {}", index(near),
                                   index(far), name(side), link.problem);
      } else {
        continue;
      }
      by_link[ends] = std::move(finding);
    }
  }
  for (auto& [link, finding] : by_link) findings.push_back(std::move(finding));
}

// A path is compared with those that have as many links. If all of a machine's paths in, or all of
// its paths out, are slow, and they have several far ends, the machine is named instead.
void find_slow_paths(const Measurements& measurements, const Capacities& capacities,
                     std::vector<Finding>& findings) {
  std::map<std::size_t, std::vector<double>> rates;
  for (const MachinePath& path : capacities.paths) rates[path.links.size()].push_back(path.rate);
  std::map<std::size_t, double> usual;
  for (const auto& [links, alike] : rates) usual[links] = median(alike);
  const auto slow = [&](const MachinePath* path) {
    return path->rate == 0 || path->rate < kSlowShare * usual[path->links.size()];
  };
  const auto figures = [&](const MachinePath* path) {
    return fmt::format("{}, where the median is {}", short_rate(path->rate),
                       short_rate(usual[path->links.size()]));
  };

  std::map<std::pair<std::size_t, std::string_view>, std::vector<const MachinePath*>> of_machine;
  for (const MachinePath& path : capacities.paths) {
    if (path.from == path.to) continue;
    of_machine[{path.to, "takes in"}].push_back(&path);
    of_machine[{path.from, "sends"}].push_back(&path);
  }
  std::set<const MachinePath*> explained;
  for (const auto& [which, paths] : of_machine) {
    if (paths.size() < 2 || !std::ranges::all_of(paths, slow)) continue;
    explained.insert(paths.begin(), paths.end());
    findings.push_back(
        {Kind::slow_machine,
         fmt::format("{} {} at most {}", measurements.machine_names[which.first], which.second,
                     figures(std::ranges::max(paths, {}, &MachinePath::rate))),
         {which.first}});
  }
  for (const MachinePath& path : capacities.paths) {
    if (!slow(&path) || explained.contains(&path)) continue;
    findings.push_back({Kind::slow_link,
                        fmt::format("{} carried {}", describe(path, measurements), figures(&path)),
                        both(path.from, path.to), path.links});
  }
}

void find_starved_machines(const Measurements& measurements, const Capacities& capacities,
                           std::vector<Finding>& findings) {
  for (const auto& [number, machine] : capacities.machines) {
    const std::string& name = measurements.machine_names[number];
    if (machine.stolen_share > kMostStolen) {
      findings.push_back(
          {Kind::starved_machine,
           fmt::format("{} lost {:.0f}% of its CPU to its host", name, 100 * machine.stolen_share),
           {number}});
    }
    if (machine.late_share > kMostLate) {
      findings.push_back(
          {Kind::starved_machine,
           fmt::format("on {}, {:.0f}% of wake-ups came over {} late, and one {}", name,
                       100 * machine.late_share, observe::short_time(NodeMeasurement::kLate),
                       observe::short_time(machine.latest_wake_up)),
           {number}});
    }
  }
}

// An emulated job's links must keep up with the emulator. A path is not named if a machine at one
// of its ends already is.
void find_shortfalls(const Measurements& measurements, const Capacities& capacities,
                     const Forecast& forecast, std::vector<Finding>& findings) {
  std::set<std::size_t> named;
  for (const bool paths : {false, true}) {
    for (const SharedResource& resource : forecast.resources) {
      if ((resource.kind == SharedResource::Kind::path) != paths) continue;
      if (resource.rate >= kLeastHeadroom * resource.need) continue;
      Finding finding{
          Kind::too_little_capacity,
          fmt::format("{} {}, and {} needs {} with {:.0f}% to spare",
                      describe(resource, measurements, capacities), short_rate(resource.rate),
                      forecast.workload, short_rate(resource.need), 100 * (kLeastHeadroom - 1)),
          {resource.number}};
      if (paths) {
        const MachinePath& path = capacities.paths[resource.number];
        if (named.contains(path.from) || named.contains(path.to)) continue;
        finding.machines = both(path.from, path.to);
        finding.links = path.links;
      } else {
        named.insert(resource.number);
      }
      findings.push_back(std::move(finding));
    }
  }
}

}  // namespace

std::string_view name(Finding::Kind kind) {
  constexpr std::array<std::string_view, 8> kNames = {
      "unfinished",   "crossed wire",    "broken link",         "slow link",
      "slow machine", "starved machine", "too little capacity", "missed window"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::vector<Finding> judge(const Measurements& measurements, const Capacities& capacities) {
  std::vector<Finding> findings;
  find_bad_wires(measurements, findings);
  find_slow_paths(measurements, capacities, findings);
  find_starved_machines(measurements, capacities, findings);
  return findings;
}

std::vector<Finding> judge(const Measurements& measurements, const Capacities& capacities,
                           const Forecast& forecast) {
  std::vector<Finding> findings;
  if (forecast.emulated) find_shortfalls(measurements, capacities, forecast, findings);
  if (forecast.window && !report::keeps(*forecast.window, forecast.seconds)) {
    findings.push_back(
        {Kind::missed_window,
         fmt::format("a timestep of {} needs about {:.3g} s, and its window of {} must leave "
                     "{:.0f}% to spare",
                     forecast.workload, forecast.seconds, observe::short_time(*forecast.window),
                     100 * (kWindowMargin - 1))});
  }
  return findings;
}

std::string describe(const SharedResource& resource, const Measurements& measurements,
                     const Capacities& capacities) {
  if (resource.kind == SharedResource::Kind::path) {
    return describe(capacities.paths[resource.number], measurements) + " carried";
  }
  const std::string& machine = measurements.machine_names[resource.number];
  if (resource.kind == SharedResource::Kind::machine_inside)
    return "the nodes of " + machine + " moved";
  return machine + (resource.kind == SharedResource::Kind::machine_in ? " took in" : " sent");
}

}  // namespace gridcast::check
