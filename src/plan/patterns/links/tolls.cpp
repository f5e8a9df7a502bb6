#include "plan/patterns/links/tolls.hpp"

namespace gridcast::plan::links {
namespace {

constexpr double kHopsToFillLink = 64;
constexpr double kMostPrice = 1e12;

std::size_t in_hops(double strain) {
  return static_cast<std::size_t>(std::min(kHopsToFillLink * strain, kMostPrice));
}

}  // namespace

Tolls::Tolls(const Map& map, double full, bool both_ways, double totals)
    : map_(map),
      adjacency_(map),
      full_(full),
      both_ways_(both_ways),
      totals_(totals),
      on_link_(adjacency_.links()),
      into_node_(map.shape().size()) {}

void Tolls::add(NodeId from, const Route& route, int trees) {
  adjacency_.follow(from, route, [&](NodeId tail, Direction hop) {
    on_link_[link_index(tail, hop)] += trees;
    const NodeId head = adjacency_.head(tail, hop);
    into_node_[index(head)] += trees;
    if (both_ways_) on_link_[link_index(head, opposite(hop))] += trees;
  });
}

std::optional<Route> Tolls::straight(NodeId from, Direction way, NodeId to) const {
  std::size_t hops = 0;
  for (NodeId node = from; node != to; node = adjacency_.head(node, way), ++hops) {
    const bool has_taken_over = map_.holders().is_spare(node) && map_.holders().home_held_by(node);
    if (share(node, way) < 1 || has_taken_over || (hops > 0 && node == from)) return std::nullopt;
  }
  return Route(way, hops);
}

Route Tolls::cheapest(NodeId from, NodeId to) const {
  const auto price = [&](NodeId tail, Direction hop) {
    return toll(tail, hop, adjacency_.head(tail, hop) != to);
  };
  return adjacency_.cheapest_route(from, to, price).value();
}

std::size_t Tolls::price(NodeId from, const Route& route) const {
  std::size_t price = 0;
  adjacency_.follow(from, route,
                    [&](NodeId tail, Direction hop) { price += toll(tail, hop, true); });
  return price;
}

std::size_t Tolls::price_of_entering(NodeId node) const {
  return in_hops(strain_of_entering(node));
}

std::size_t Tolls::toll(NodeId tail, Direction hop, bool enters) const {
  return 1 + in_hops(added_strain(on_link(tail, hop), share(tail, hop)) +
                     (enters ? strain_of_entering(adjacency_.head(tail, hop)) : 0));
}

double Tolls::share(NodeId tail, Direction hop) const {
  const NodeId head = adjacency_.head(tail, hop);
  if (head == tail) return 0;
  return map_.rates().all_full() ? 1 : fraction(map_.rates().of({tail, head}));
}

double Tolls::added_strain(double trees, double share) const {
  const auto strain = [&](double load) {
    constexpr int kSquarings = 4;
    double power = load / share / full_;
    for (int i = 0; i < kSquarings; ++i) power *= power;
    return power;
  };
  return strain(trees + 1) - strain(trees);
}

double Tolls::strain_of_entering(NodeId node) const {
  if (totals_ == 0 || !map_.holders().home_held_by(node)) return 0;
  double shares = 0;
  for (const Direction way : kDirections) shares += share(node, way);
  return kDirections.size() * added_strain(into_node_[index(node)] + totals_, shares);
}

}  // namespace gridcast::plan::links
