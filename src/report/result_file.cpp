#include "report/result_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "config/placement_text.hpp"

namespace gridcast::report {
namespace {

using nlohmann::json;

constexpr std::uint64_t kMostRanksPerNode = 1024;
constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 44U;

[[noreturn]] void refuse(const json& value, std::string_view wanted) {
  const std::string seen = value.is_structured() ? value.type_name() : value.dump(-1, ' ', true);
  throw std::invalid_argument(fmt::format("{:.40} is not {}", seen, wanted));
}

double number(const json& value, double least, double most) {
  if (value.is_number() && value >= least && value <= most) return value;
  refuse(value, fmt::format("a number from {} to {}", least, most));
}

template <std::size_t N>
std::size_t choice(const json& value, const std::array<std::string_view, N>& names) {
  const auto found = std::ranges::find(names, value.is_string() ? value.get<std::string>() : "");
  if (found == names.end()) refuse(value, fmt::format("one of {}", fmt::join(names, ", ")));
  return found - names.begin();
}

workload::WorkloadStep read_step(const json& step) {
  workload::WorkloadStep read{
      .op = static_cast<workload::StepOp>(choice(step.at("op"), workload::kOpNames)),
      .skew = static_cast<std::uint64_t>(
          std::llround(number(step.at("skew"), 0, 100) / workload::WorkloadStep::kSkewUnit)),
      .type = workload::kTypes.at(choice(step.at("type"), workload::kTypeNames)),
      .over = static_cast<workload::Over>(choice(step.at("over"), workload::kOverNames)),
      .repeat = static_cast<std::uint32_t>(whole_number(step.at("repeat"), 1, UINT32_MAX))};
  read.count = whole_number(step.at("bytes"), 0, kMostBytes) / read.element();
  if (step.contains("peers"))
    read.peers = static_cast<workload::Peers>(choice(step.at("peers"), workload::kPeersNames));
  const json& root = step.at("root");
  if (root.is_string()) {
    read.root_rule = root == "zipf" ? workload::RootRule::zipf : workload::RootRule::rotate;
  } else {
    read.root = static_cast<Rank>(whole_number(root, 0, INT32_MAX));
  }
  return read;
}

}  // namespace

std::uint64_t whole_number(const json& value, std::uint64_t least, std::uint64_t most) {
  if (value.is_number_unsigned()) {
    const auto read = value.get<std::uint64_t>();
    if (read >= least && read <= most) return read;
  }
  refuse(value, fmt::format("a whole number from {} to {}", least, most));
}

const json& list_at(const json& object, const char* key) {
  const json& list = object.at(key);
  if (!list.is_array()) refuse(list, fmt::format("a list of {}", key));
  return list;
}

std::vector<json> steps_of(const json& object) {
  std::vector<json> all;
  for (const json& step : list_at(object, "steps")) {
    if (!step.contains("steps")) {
      all.push_back(step);
      continue;
    }
    for (json inner : list_at(step, "steps")) {
      if (step.contains("repeat")) {
        inner["repeat"] = whole_number(step.at("repeat"), 1, UINT32_MAX) *
                          whole_number(inner.at("repeat"), 1, UINT32_MAX);
      }
      all.push_back(std::move(inner));
    }
  }
  return all;
}

NodeId read_node(const json& value, const Shape& shape) {
  return node_id(whole_number(value, 0, shape.size() - 1));
}

Map read_map(const json& damage, const Shape& shape) {
  Map map(shape);
  for (const json& ends : list_at(damage, "cut")) {
    const Link link{read_node(ends.at(0), shape), read_node(ends.at(1), shape)};
    if (!shape.direction(link.first, link.second)) refuse(ends.at(1), "a neighbour");
    map.cut(link);
  }
  for (const json& node : list_at(damage, "dead")) map.set_live(read_node(node, shape), false);
  if (!damage.contains("spares")) return map;
  std::vector<NodeId> spares;
  for (const json& node : list_at(damage, "spares")) spares.push_back(read_node(node, shape));
  Holders::Moves moves;
  for (const json& move : list_at(damage, "moves"))
    moves[read_node(move.at(0), shape)] = read_node(move.at(1), shape);
  if (2 * spares.size() >= shape.size()) refuse(damage.at("spares"), "under half of the nodes");
  if (!Holders(spares).allows(moves, shape)) refuse(damage.at("moves"), "one holder for each home");
  map.set_holders(Holders(spares, moves));
  return map;
}

workload::Workload read_workload(const json& workload) {
  const json& grid = workload.at("grid");
  const std::uint64_t rows = whole_number(grid.at("rows"), 1, Shape::kMaxNodes);
  const std::uint64_t columns = whole_number(grid.at("columns"), 1, Shape::kMaxNodes / rows);
  const Shape shape{static_cast<int>(rows), static_cast<int>(columns), grid.at("wrap")};
  const std::chrono::duration<double> latency(number(grid.at("latency_seconds"), 0, 1e6));
  workload::Workload read{.name = workload.at("name"),
                          .seed = whole_number(workload.at("seed"), 0, UINT64_MAX),
                          .map = read_map(grid, shape),
                          .speed = {number(grid.at("bytes_per_second"), 1e-3, 1e18),
                                    std::chrono::round<Duration>(latency)},
                          .ranks_per_node = static_cast<int>(
                              whole_number(grid.at("ranks_per_node"), 1, kMostRanksPerNode))};
  if (grid.contains("forwarding")) {
    read.forwarding = static_cast<Forwarding>(choice(grid.at("forwarding"), kForwardingNames));
  }
  if (grid.contains("ports") && whole_number(grid.at("ports"), 1, kDirections.size()) > 1)
    read.forwarding = Forwarding::links;
  if (grid.contains("placement")) {
    read.placement = config::parse_placement(grid.at("placement").get<std::string>(), shape)
                         .at_rate(number(grid.at("machine_bytes_per_second"), 1e-3, 1e19));
  }
  for (const json& step : steps_of(workload)) read.steps.push_back(read_step(step));
  return read;
}

Algorithms read_algorithms(const json& workload) {
  Algorithms algorithms;
  for (const auto& [op, name] : workload.at("algorithms").items()) {
    algorithms[static_cast<Collective>(choice(op, workload::kOpNames))] = name;
  }
  return algorithms;
}

}  // namespace gridcast::report
