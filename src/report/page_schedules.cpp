#include "report/page_schedules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "observe/wording.hpp"
#include "report/schedule_formats.hpp"

namespace gridcast::report {
namespace {

using nlohmann::json;

// These keep a report quick to make and to open, whatever was run. The first bounds the bytes that
// are verified, over all nodes: a longer vector is drawn from the plan for a shorter one.
constexpr std::size_t kMostBytesVerified = std::size_t{4} << 30U;
constexpr std::size_t kMostNodesDrawn = 1 << 15;
constexpr std::size_t kMostSchedules = 200;

int distance(const Shape& shape, NodeId from, NodeId to) {
  const auto along = [](int gap, int length, bool ring) {
    return ring ? std::min(std::abs(gap), length - std::abs(gap)) : std::abs(gap);
  };
  return along(shape.row(to) - shape.row(from), shape.rows, shape.columns_are_rings()) +
         along(shape.column(to) - shape.column(from), shape.columns, shape.rows_are_rings());
}

// A flow that bends and is longer than it need be. Some go the long way round a ring by design, but
// those are straight.
bool is_detour(const verifier::Traffic::Flow& flow, const Map& map) {
  const std::vector<Direction> hops = flow.route.directions();
  return map != Map(map.shape()) && std::ssize(hops) > distance(map.shape(), flow.from, flow.to) &&
         std::ranges::count(hops, hops.front()) < std::ssize(hops);
}

json schedule_of(workload::Workload workload, const Period& period, std::uint32_t number) {
  workload.map = period.map;
  workload::WorkloadStep& step = workload.steps[number];
  const std::string title = step_title(step);
  const std::size_t count = step.count;
  const std::size_t most = kMostBytesVerified / workload.processes() / step.element();
  step.count = std::min(count, most);
  const double stretch = static_cast<double>(count) / static_cast<double>(step.count);

  const Schedule schedule = rehearse(workload, {period.timestep, number},
                                     {{step.collective(), period.algorithms[number]}});
  json flows = json::array();
  for (const verifier::Traffic::Flow& flow : schedule.verdict.traffic.flows) {
    flows.push_back({{"from", flow.from},
                     {"to", flow.to},
                     {"route", route_text(flow.route)},
                     {"stage", flow.stage},
                     {"bytes", std::llround(static_cast<double>(flow.bytes) * stretch)}});
    if (flow.relayed) flows.back()["relayed"] = true;
    if (is_detour(flow, period.map)) flows.back()["detour"] = true;
  }
  return {{"title", fmt::format("{} by {}, map {} ({})", title, schedule.chosen().algorithm,
                                period.epoch, observe::counted(period.map.live_count(), "node"))},
          {"map", damage_json(period.map)},
          {"root", schedule.root ? json(*schedule.root) : json()},
          {"flows", std::move(flows)}};
}

}  // namespace

json page_schedules(const workload::Workload& workload, std::span<const Period> periods) {
  std::vector<std::uint32_t> steps;
  std::set<std::string> titles;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    const workload::WorkloadStep& step = workload.steps[number];
    if (step.peers == workload::Peers::all) continue;  // It has too many flows to draw.
    if (has_schedule(step) && titles.insert(step_title(step)).second) steps.push_back(number);
  }
  const std::size_t room =
      std::clamp<std::size_t>(kMostNodesDrawn / workload.map.shape().size(), 1, kMostSchedules);
  steps.resize(std::min(steps.size(), room));
  json all = json::array();
  if (steps.empty()) return all;

  // Where there is no room for every map, they are spread from the first to the last.
  const std::size_t shown = std::min(periods.size(), room / steps.size());
  for (std::size_t at = 0; at < shown; ++at) {
    const Period& period = periods[at * (periods.size() - 1) / std::max<std::size_t>(shown - 1, 1)];
    if (!period.map.connected()) throw std::invalid_argument("one of its maps is in pieces");
    for (const std::uint32_t step : steps) all.push_back(schedule_of(workload, period, step));
  }
  return all;
}

json damage_json(const Map& map) { return {{"dead", map.dead_nodes()}, {"cut", map.cuts()}}; }

std::string step_title(const workload::WorkloadStep& step) {
  std::string title(workload::name_in(workload::kOpNames, step.op));
  if (step.moves_data()) title += " " + observe::short_size(static_cast<double>(step.bytes()));
  if (step.op == workload::StepOp::exchange)
    title += fmt::format(" ({})", workload::name_in(workload::kPeersNames, step.peers));
  if (step.over != workload::Over::all)
    title += fmt::format(" over {}", workload::name_in(workload::kOverNames, step.over));
  return title;
}

}  // namespace gridcast::report
