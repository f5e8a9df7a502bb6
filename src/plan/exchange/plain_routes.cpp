#include "plan/exchange/plain_routes.hpp"

namespace gridcast::plan {
namespace {

// Halfway round a ring, neighbours go opposite ways, so that both directions' links are used.
Leg leg_along(int from, int to, int size, bool is_ring, Direction onward) {
  int ahead = to - from;
  if (is_ring) {
    ahead = (ahead + size) % size;
    if (2 * ahead > size || (2 * ahead == size && from % 2 == 1)) ahead -= size;
  }
  return {ahead < 0 ? opposite(onward) : onward, static_cast<std::size_t>(std::abs(ahead))};
}

Route joined(Leg first, Leg second) {
  Route route(first.direction, first.hops);
  route.append(second.direction, second.hops);
  return route;
}

}  // namespace

std::array<Leg, 2> legs_between(const Shape& shape, NodeId from, NodeId to) {
  return {leg_along(shape.column(from), shape.column(to), shape.columns, shape.rows_are_rings(),
                    Direction::east),
          leg_along(shape.row(from), shape.row(to), shape.rows, shape.columns_are_rings(),
                    Direction::south)};
}

std::array<Route, 2> plain_routes(const Shape& shape, NodeId from, NodeId to) {
  const auto [row, column] = legs_between(shape, from, to);
  return {joined(row, column), joined(column, row)};
}

std::optional<std::array<Route, 2>> both_plain_routes(const AdjacencyTable& adjacency, NodeId from,
                                                      NodeId to) {
  std::array<Route, 2> routes = plain_routes(adjacency.shape(), from, to);
  const bool are_two = routes[0] != routes[1] && adjacency.leads(from, routes[0], to) &&
                       adjacency.leads(from, routes[1], to);
  return are_two ? std::optional(std::move(routes)) : std::nullopt;
}

}  // namespace gridcast::plan
