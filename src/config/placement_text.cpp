#include "config/placement_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "config/quantities.hpp"

namespace gridcast::config {
namespace {

using Text = std::string_view;

constexpr Text kRepeat = "...";

// Machines `first` to `last` in turn each take the next `nodes_each` nodes.
struct Run {
  std::size_t first = 0;
  std::size_t last = 0;
  std::size_t nodes_each = 1;
};

Run parse_run(Text text) {
  const std::size_t colon = text.find(':');
  const Text machines = text.substr(0, colon);
  const std::size_t dash = machines.find('-');
  Run run{.first = parse_count(machines.substr(0, dash))};
  run.last = dash == Text::npos ? run.first : parse_count(machines.substr(dash + 1));
  if (colon != Text::npos) run.nodes_each = parse_count(text.substr(colon + 1));
  if (run.first <= run.last && run.last <= UINT16_MAX && run.nodes_each > 0) return run;
  throw std::invalid_argument(
      fmt::format("\"{}\" is not like 0-31:16, with machines up to {}", text, UINT16_MAX));
}

std::string run_text(const Run& run) {
  return fmt::format("{}{}{}", run.first, run.last > run.first ? fmt::format("-{}", run.last) : "",
                     run.nodes_each > 1 ? fmt::format(":{}", run.nodes_each) : "");
}

Placement parse_list(Text text, const Shape& shape) {
  std::vector<Text> items = words(text, ", ");
  const bool repeats = items.size() > 1 && items.back() == kRepeat;
  if (repeats) items.pop_back();
  std::vector<std::uint16_t> table;
  for (const Text item : items) {
    const Run run = parse_run(item);
    if (table.size() + (run.last - run.first + 1) * run.nodes_each > shape.size()) {
      throw std::invalid_argument(fmt::format("it lists more nodes than the {} has, which is {}",
                                              shape.describe(), shape.size()));
    }
    for (std::size_t machine = run.first; machine <= run.last; ++machine) {
      table.insert(table.end(), run.nodes_each, machine);
    }
  }
  if (table.size() < shape.size() && !repeats) {
    throw std::invalid_argument(
        fmt::format("it lists {} nodes, but the {} has {}; end the list with ,... to repeat it",
                    table.size(), shape.describe(), shape.size()));
  }
  for (std::size_t at = 0; table.size() < shape.size(); ++at) table.push_back(table[at]);
  return Placement(std::move(table));
}

// The fewest nodes whose machines, repeated, give those of all.
std::size_t period_of(const Placement& placement, std::size_t nodes) {
  for (std::size_t period = placement.machines();; ++period) {
    std::size_t node = period;
    while (node < nodes && !placement.separates(node_id(node), node_id(node - period))) ++node;
    if (node == nodes) return period;
  }
}

std::string list_text(const Placement& placement, std::size_t nodes) {
  const std::size_t period = period_of(placement, nodes);
  std::vector<Run> runs;
  for (std::size_t node = 0; node < period;) {
    const std::size_t start = node;
    const std::size_t machine = placement.machine(node_id(start));
    while (node < period && placement.machine(node_id(node)) == machine) ++node;
    const bool goes_on =
        !runs.empty() && runs.back().last + 1 == machine && runs.back().nodes_each == node - start;
    if (goes_on) {
      runs.back().last = machine;
    } else {
      runs.push_back({machine, machine, node - start});
    }
  }
  std::vector<std::string> items(runs.size());
  std::ranges::transform(runs, items.begin(), run_text);
  if (period < nodes) items.emplace_back(kRepeat);
  return fmt::format("{}", fmt::join(items, ","));
}

Placement parse_machines(Text text, const Shape& shape) {
  if (text == "auto") return {};
  if (text == "rows") return Placement::row_on_each_machine(shape);
  if (text == "columns") return Placement::blocks(shape, shape.rows, 1);
  if (text == "nodes") return Placement::blocks(shape, 1, 1);
  if (const std::optional<Shape> block = Shape::parse(text, false)) {
    return Placement::blocks(shape, block->rows, block->columns);
  }
  if (text.empty() || text.find_first_not_of("0123456789,-:. ") != Text::npos) {
    throw std::invalid_argument(fmt::format(
        "\"{:.40}\" is none of rows, columns, nodes, a number of machines, a block such as 4x8, or "
        "a list of each node's machine such as 0,0,1,1",
        text));
  }
  if (text.find_first_of(",-: ") != Text::npos) return parse_list(text, shape);
  const std::size_t machines = parse_count(text);
  if (machines > 0 && machines <= shape.size()) return Placement::spread(shape, machines);
  throw std::invalid_argument(fmt::format("the {} can have 1 to {} machines, and not {}",
                                          shape.describe(), shape.size(), machines));
}

std::string machines_text(const Placement& placement, const Shape& shape) {
  if (placement.machines() == 1) return placement.is_known() ? "1" : "auto";
  // If the machines hold blocks, the first one's gives their size.
  int rows = 1;
  int columns = 1;
  while (rows < shape.rows && placement.machine(shape.node(rows, 0)) == 0) ++rows;
  while (columns < shape.columns && placement.machine(shape.node(0, columns)) == 0) ++columns;
  for (const std::string& name :
       {std::string("nodes"), std::string("rows"), std::string("columns"),
        fmt::format("{}x{}", rows, columns), std::to_string(placement.machines())}) {
    if (parse_machines(name, shape).as_found() == placement.as_found().at_rate(0)) return name;
  }
  return list_text(placement, shape.size());
}

constexpr Text kFound = "found:";

}  // namespace

Placement parse_placement(Text text, const Shape& shape) {
  return text.starts_with(kFound) ? parse_machines(text.substr(kFound.size()), shape).as_found()
                                  : parse_machines(text, shape);
}

std::string placement_text(const Placement& placement, const Shape& shape) {
  return std::string(placement.is_found() ? kFound : "") + machines_text(placement, shape);
}

}  // namespace gridcast::config
