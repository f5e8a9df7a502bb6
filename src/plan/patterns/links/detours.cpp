#include "plan/patterns/links/detours.hpp"

#include <algorithm>
#include <bit>

#include "plan/steps.hpp"

namespace gridcast::plan::links {
namespace {

constexpr double kHopsToFillLink = 64;
// A member that has lost one of four full links must take in a third more by each of the others. To
// aim at no more than that makes the routes longer, and the fullest link no emptier.
constexpr double kFullAfterDamage = 1.5;
constexpr double kMostPrice = 1e12;
constexpr std::size_t kBudgets = 8;

// Counts trees on the links of the real map, and prices them as congestion.hpp does bytes.
class Tolls {
 public:
  Tolls(const Map& map, double full, double totals)
      : map_(map),
        adjacency_(map),
        full_(full),
        totals_(totals),
        on_link_(adjacency_.links()),
        into_node_(map.shape().size()) {}

  const AdjacencyTable& adjacency() const { return adjacency_; }
  int on_link(NodeId tail, Direction hop) const { return on_link_[link_index(tail, hop)]; }

  void add(NodeId from, const Route& route, int trees) {
    adjacency_.follow(from, route, [&](NodeId tail, Direction hop) {
      on_link_[link_index(tail, hop)] += trees;
      into_node_[index(adjacency_.head(tail, hop))] += trees;
    });
  }

  // The edge's own links, if they still lead straight to the parent, at the full rate, and past no
  // spare that has its own bytes to move now.
  std::optional<Route> straight(NodeId from, Direction way, NodeId to) const {
    std::size_t hops = 0;
    for (NodeId node = from; node != to; node = adjacency_.head(node, way), ++hops) {
      const bool has_taken_over =
          map_.holders().is_spare(node) && map_.holders().home_held_by(node);
      if (share(node, way) < 1 || has_taken_over || (hops > 0 && node == from)) return std::nullopt;
    }
    return Route(way, hops);
  }

  Route cheapest(NodeId from, NodeId to) const {
    const auto toll = [&](NodeId tail, Direction hop) {
      const NodeId head = adjacency_.head(tail, hop);
      double added = added_strain(on_link(tail, hop), share(tail, hop));
      if (totals_ > 0 && head != to && map_.holders().home_held_by(head)) {
        double shares = 0;
        for (const Direction way : kDirections) shares += share(head, way);
        added += kDirections.size() * added_strain(into_node_[index(head)] + totals_, shares);
      }
      return 1 + static_cast<std::size_t>(std::min(kHopsToFillLink * added, kMostPrice));
    };
    return adjacency_.cheapest_route(from, to, toll).value();
  }

 private:
  double share(NodeId tail, Direction hop) const {
    const NodeId head = adjacency_.head(tail, hop);
    if (head == tail) return 0;
    return map_.rates().all_full() ? 1 : fraction(map_.rates().of({tail, head}));
  }
  double added_strain(double trees, double share) const {
    const auto strain = [&](double load) {
      constexpr int kSquarings = 4;
      double power = load / share / full_;
      for (int i = 0; i < kSquarings; ++i) power *= power;
      return power;
    };
    return strain(trees + 1) - strain(trees);
  }

  const Map& map_;
  AdjacencyTable adjacency_;
  double full_;    // Trees on a link.
  double totals_;  // Trees that are still to come into every member.
  std::vector<int> on_link_;
  std::vector<int> into_node_;
};

}  // namespace

Detours::Detours(const Forest& at_homes, const MemberGraph& held, bool totals)
    : forest(at_homes), inward(first_arc(held.size())) {
  const double full = at_homes.fullest() * kFullAfterDamage;
  Tolls tolls(held.map(), full, totals ? static_cast<double>(at_homes.trees()) : 0);
  const Holders& holders = held.map().holders();
  const auto is_at_home = [&](NodeId node) { return holders.home_held_by(node) == node; };
  std::vector<Forest::Bundle> bundles;
  std::vector<Forest::Bundle> displaced;
  for (const Forest::Bundle& bundle : at_homes.bundles()) {
    const NodeId from = held.node(bundle.child);
    const NodeId to = held.node(bundle.parent);
    std::optional<Route> route;
    if (is_at_home(from) && is_at_home(to)) route = tolls.straight(from, bundle.route.front(), to);
    if (route) {
      tolls.add(from, *route, std::popcount(bundle.trees));
      bundles.push_back({bundle.child, bundle.parent, std::move(*route), bundle.trees});
      continue;
    }
    for (TreeSet rest = bundle.trees; rest != 0; rest &= rest - 1)
      displaced.push_back({bundle.child, bundle.parent, {}, rest & -rest});
  }
  are_needed = !displaced.empty();

  // The early ones choose blindly, so all choose once more. Without the steps for a search, an edge
  // goes as the one before did if that has the same ends, and otherwise by a shortest route.
  const StepBudget budget(kBudgets * std::max(held.size(), StepBudget::kLeastNodes));
  for (int pass = 0; pass < 2; ++pass) {
    for (std::size_t i = 0; i < displaced.size(); ++i) {
      auto& [child, parent, route, trees] = displaced[i];
      const NodeId from = held.node(child);
      tolls.add(from, route, -1);
      if (!budget.is_spent()) {
        route = tolls.cheapest(from, held.node(parent));
      } else if (route.empty()) {
        const bool is_twin =
            i > 0 && displaced[i - 1].child == child && displaced[i - 1].parent == parent;
        route = is_twin ? displaced[i - 1].route
                        : tolls.adjacency()
                              .cheapest_route(from, held.node(parent),
                                              [](NodeId, Direction) { return 1; })
                              .value();
      }
      tolls.add(from, route, 1);
    }
  }
  const std::size_t first_displaced = bundles.size();
  for (Forest::Bundle& edge : displaced) {
    const bool joins = bundles.size() > first_displaced && bundles.back().child == edge.child &&
                       bundles.back().parent == edge.parent && bundles.back().route == edge.route;
    joins ? void(bundles.back().trees |= edge.trees) : bundles.push_back(std::move(edge));
  }
  forest.set_bundles(std::move(bundles));

  for (Arc arc = 0; are_needed && arc < inward.size(); ++arc) {
    if (!held.works(arc)) continue;
    tolls.adjacency().follow(held.node(held.head(arc)), held.route(held.back(arc)),
                             [&](NodeId tail, Direction hop) {
                               inward[arc] = std::max(inward[arc], tolls.on_link(tail, hop));
                             });
  }
}

}  // namespace gridcast::plan::links
