#include "plan/patterns/lattice.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

Line::Kind kind_of(bool closed, std::size_t number) {
  if (!closed) return Line::Kind::open;
  return number % 2 == 0 ? Line::Kind::forward : Line::Kind::backward;
}

// The coordinates in use, in order, if there is no gap between them.
std::optional<std::vector<int>> run_of(const std::vector<bool>& used, bool is_ring) {
  const int size = static_cast<int>(used.size());
  int start = 0;
  int starts = 0;
  for (int i = 0; i < size; ++i) {
    const bool follows = i > 0 ? used[i - 1] : is_ring && used.back();
    if (used[i] && !follows) {
      start = i;
      ++starts;
    }
  }
  if (starts > 1) return std::nullopt;
  std::vector<int> run(std::ranges::count(used, true));
  for (int& coordinate : run) coordinate = start++ % size;
  return run;
}

}  // namespace

// A line works from both ends to the middle. A ring keeps to its one direction, which leaves links
// for detours, unless it is so long that the rows could not hide twice its length.
void add_column_trees(const Line& column, Edges& sums, Edges& totals) {
  const std::vector<NodeId>& nodes = column.nodes;
  constexpr std::size_t kLongestOneWay = 48;
  const bool one_way = column.closed() && nodes.size() <= kLongestOneWay;
  const std::size_t root = one_way ? nodes.size() - 1 : nodes.size() / 2;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (i == root) continue;
    sums.push_back({nodes[i < root ? i + 1 : i - 1], nodes[i]});
    totals.push_back(one_way ? Edge{nodes[i == 0 ? root : i - 1], nodes[i]} : sums.back());
  }
}

// All columns turn the same way. A row's nodes then take time off for them at the same moment, and
// its ring loses that time once.
Lattice::Lattice(std::vector<Line> lines, bool closed_columns) : rows(std::move(lines)) {
  for (std::size_t column = 0; column < rows.front().size(); ++column) {
    Line& line = columns.emplace_back(Line{.kind = kind_of(closed_columns, 0)});
    for (const Line& row : rows) line.nodes.push_back(row.nodes[column]);
    add_column_trees(line, column_sums, column_totals);
  }
}

Lattice Lattice::transposed() const {
  std::vector<Line> lines = columns;
  for (std::size_t i = 0; i < lines.size(); ++i) lines[i].kind = kind_of(lines[i].closed(), i);
  return {std::move(lines), rows.front().closed()};
}

namespace {

Orientation best_lie(const PlanContext& context) {
  const Shape& shape = context.shape();
  struct Axis {
    std::vector<bool> used;  // By place along it.
    std::size_t links = 0;
    std::size_t links_between_machines = 0;
  };
  Axis east{std::vector<bool>(shape.columns)};
  Axis south{std::vector<bool>(shape.rows)};
  for (const NodeId member : context.members()) {
    east.used[shape.column(member)] = true;
    south.used[shape.row(member)] = true;
    for (const Direction way : {Direction::east, Direction::south}) {
      const std::optional<NodeId> next = shape.neighbour(member, way);
      if (!next || !context.is_member(*next)) continue;
      Axis& axis = way == Direction::east ? east : south;
      ++axis.links;
      axis.links_between_machines += context.topology().placement.separates(member, *next) ? 1 : 0;
    }
  }
  const std::size_t rows_leave = east.links_between_machines * south.links;
  const std::size_t columns_leave = south.links_between_machines * east.links;
  if (rows_leave != columns_leave)
    return rows_leave < columns_leave ? Orientation::rows : Orientation::columns;
  const bool is_tall =
      5 * std::ranges::count(south.used, true) > 6 * std::ranges::count(east.used, true);
  return is_tall ? Orientation::columns : Orientation::rows;
}

struct BestLie {
  explicit BestLie(const PlanContext& context) : lie(best_lie(context)) {}
  Orientation lie;
};

}  // namespace

Orientation lie_of_rows(const PlanContext& context) { return context.layout<BestLie>().lie; }

Rectangle::Rectangle(const PlanContext& context) {
  const Shape& shape = context.shape();
  std::vector<bool> used_rows(shape.rows);
  std::vector<bool> used_columns(shape.columns);
  for (const NodeId member : context.members()) {
    used_rows[shape.row(member)] = true;
    used_columns[shape.column(member)] = true;
  }
  const auto ys = run_of(used_rows, shape.columns_are_rings());
  const auto xs = run_of(used_columns, shape.rows_are_rings());
  if (!ys || !xs || ys->size() * xs->size() != context.members().size()) return;

  const auto closes = [&](const std::vector<int>& run, int size) {
    return run.size() == 2 || (shape.wrap && std::ssize(run) == size);
  };
  const std::array closed = {closes(*xs, shape.columns), closes(*ys, shape.rows)};
  const bool turned = lie_of_rows(context) == Orientation::columns;
  std::vector<Line> rows;
  for (const int across : turned ? *xs : *ys) {
    Line& row = rows.emplace_back(Line{.kind = kind_of(closed[turned ? 1 : 0], rows.size())});
    for (const int along : turned ? *ys : *xs) {
      row.nodes.push_back(turned ? shape.node(along, across) : shape.node(across, along));
    }
  }
  lattice.emplace(std::move(rows), closed[turned ? 0 : 1]);
  const auto is_apart = [&](NodeId member) {
    return context.topology().placement.separates(member, context.members().front());
  };
  suits_allreduce = lattice->rows.front().closed() || lattice->height() == 1 ||
                    std::ranges::none_of(context.members(), is_apart);
}

}  // namespace gridcast::plan
