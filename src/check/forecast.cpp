#include "check/forecast.hpp"

#include "observe/wording.hpp"

namespace gridcast::check {
namespace {

using Kind = Resource::Kind;

struct Load {
  Resource resource;
  std::vector<End> senders;  // Of the links that it carries.
};

std::vector<Load> list_loads(const Map& map, const Capacities& capacities) {
  std::map<std::pair<Kind, std::size_t>, Load> loads;
  const auto add = [&](Kind kind, std::size_t number, double rate, End sender) {
    loads.try_emplace({kind, number}, Load{{kind, number, rate}})
        .first->second.senders.push_back(sender);
  };
  for (std::size_t number = 0; number < capacities.paths.size(); ++number) {
    const Path& path = capacities.paths[number];
    for (const auto& [from, to] : path.links) {
      const End sender{from, path.travel};
      add(Kind::path, number, path.rate, sender);
      if (path.carrier != Carrier::network) continue;
      add(Kind::machine_in, path.to, capacities.machines.at(path.to).rate_in, sender);
      add(Kind::machine_out, path.from, capacities.machines.at(path.from).rate_out, sender);
    }
  }
  // Every byte that a node sends costs CPU, whether it leaves the machine or not.
  for (const auto& [number, machine] : capacities.machines) {
    if (machine.rate_inside == 0) continue;
    for (const NodeId node : machine.nodes) {
      for (const Direction side : kDirections) {
        if (map.across(node, side))
          add(Kind::machine_inside, number, machine.rate_inside, {node, side});
      }
    }
  }
  std::vector<Load> all;
  all.reserve(loads.size());
  for (auto& [name, load] : loads) all.push_back(std::move(load));
  return all;
}

// Also raises each resource's need to what this step asks of it.
double seconds_of(const report::Schedule& schedule, LinkSpeed speed, std::vector<Load>& loads) {
  const std::vector<plan::Traffic::Node>& nodes = schedule.verdict.traffic.nodes;
  double planned = std::max(schedule.chosen().tuning.seconds, schedule.bound_seconds);
  for (const plan::Traffic::Node& node : nodes) {
    const auto bytes = static_cast<double>(std::max(node.sent, node.received));
    planned = std::max(planned, bytes / speed.bytes_per_second);
  }
  double seconds = planned;
  for (auto& [resource, senders] : loads) {
    double bytes = 0;
    for (const auto& [node, side] : senders) {
      bytes += static_cast<double>(nodes[index(node)].links[index(side)].bytes);
    }
    if (bytes == 0) continue;
    resource.need = std::max(resource.need, bytes / planned);
    seconds = std::max(seconds, bytes / std::max(resource.rate, 1.0));
  }
  return seconds;
}

}  // namespace

Forecast make_forecast(bench::Workload workload, const runtime::Settings& settings,
                       const Capacities& capacities) {
  if (!settings.emulate && capacities.speed) workload.speed = *capacities.speed;
  Forecast forecast{workload.name, settings.emulate, workload.window};
  std::vector<Load> loads = list_loads(workload.map, capacities);
  const Shape& shape = workload.map.shape();
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    const bench::Step& step = workload.steps[number];
    double seconds = observe::seconds(step.time);
    if (report::has_schedule(step)) {
      seconds = seconds_of(report::rehearse(workload, {.step = number}, settings.algorithms),
                           workload.speed, loads);
    }
    // A call commits with a wave to the middle of the grid and one back, which no plan counts.
    if (step.calls_library()) {
      seconds += (shape.rows + shape.columns) * observe::seconds(workload.speed.latency);
    }
    forecast.seconds += seconds * step.repeat;
  }
  for (const Load& load : loads) forecast.resources.push_back(load.resource);
  return forecast;
}

}  // namespace gridcast::check
