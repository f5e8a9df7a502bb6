#include "config/spares_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "config/quantities.hpp"
#include "config/settings.hpp"

namespace gridcast::config {
namespace {

std::vector<NodeId> last_column(const Shape& shape) {
  std::vector<NodeId> nodes;
  nodes.reserve(shape.rows);
  for (int row = 0; row < shape.rows; ++row) nodes.push_back(shape.node(row, shape.columns - 1));
  return nodes;
}

std::vector<NodeId> last_row(const Shape& shape) {
  std::vector<NodeId> nodes;
  nodes.reserve(shape.columns);
  for (int column = 0; column < shape.columns; ++column)
    nodes.push_back(shape.node(shape.rows - 1, column));
  return nodes;
}

}  // namespace

Holders parse_spares(std::string_view text, const Shape& shape) {
  std::vector<NodeId> spares;
  if (text == "column") {
    spares = last_column(shape);
  } else if (text == "row") {
    spares = last_row(shape);
  } else if (text == "row+column") {
    spares = last_row(shape);
    std::ranges::copy(last_column(shape), std::back_inserter(spares));
  } else if (text.find(',') != std::string_view::npos) {
    spares = parse_nodes(text, shape);
  } else if (text.find_first_not_of("0123456789") != std::string_view::npos) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a number of spares, `row`, `column`, `row+column`, or a list of "
                    "nodes such as 5,77",
                    text));
  } else if (!text.empty()) {
    if (parse_count(text) > shape.size()) {
      throw std::invalid_argument(
          fmt::format("the {} has fewer than {} nodes", shape.describe(), text));
    }
    for (std::size_t node = shape.size() - parse_count(text); node < shape.size(); ++node) {
      spares.push_back(node_id(node));
    }
  }
  return Holders(std::move(spares));
}

std::string spares_text(const Holders& holders, const Shape& shape) {
  const std::vector<NodeId>& spares = holders.spares();
  if (spares.empty() || index(spares.front()) + spares.size() == shape.size())
    return std::to_string(spares.size());
  if (spares == last_column(shape)) return "column";
  return nodes_text(spares) + (spares.size() == 1 ? "," : "");
}

void check_spares(const Map& first_map) {
  const std::size_t spares = first_map.holders().spares().size();
  // See invariant 4 in membership/takeover.hpp.
  if (const std::size_t most = (first_map.shape().size() - 1) / 2; spares > most) {
    throw std::invalid_argument(fmt::format(
        "they vote, and so must be under half of the nodes: the {} can have {}, and not {}",
        first_map.shape().describe(), most, spares));
  }
  const std::size_t dead = first_map.dead_nodes().size();
  if (spares == 0 || dead <= spares) return;
  throw std::invalid_argument(fmt::format(
      "each node that is declared dead uses one up, so {} dead nodes need as many, and not {}",
      dead, spares));
}

// Without a machine, the job goes on if the other live nodes are as many as the homes. So the
// largest machine is the worst to lose, however many of its own nodes are spares.
std::string warning_of_few_spares(const Map& first_map, const Placement& machines,
                                  const std::function<std::string(NodeId)>& name_of) {
  const Holders& holders = first_map.holders();
  if (!holders.has_spares() || machines.machines() == 1) return {};
  std::vector<std::vector<NodeId>> nodes(machines.machines());
  for (const NodeId node : first_map.live_nodes()) nodes[machines.machine(node)].push_back(node);
  const auto& largest = *std::ranges::max_element(nodes, {}, &std::vector<NodeId>::size);
  const std::size_t needed = first_map.shape().size() - holders.spares().size();
  const std::size_t others = first_map.live_count() - largest.size();
  if (others >= needed) return {};
  return fmt::format(
      "warning: {} holds more ranks than the other machines have spares, so the job would wait "
      "for it, or for a standby machine. They need {} more",
      name_of(largest.front()), needed - others);
}

}  // namespace gridcast::config
