// Each flow in turn, the heaviest first, takes the route that costs least (see congestion.hpp). The
// early flows chose blindly, so each then chooses once more.
#include "plan/relays.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/invariant.hpp"

namespace gridcast::plan {
namespace {

// With more far flows than this, they even each other out, and a second choice is not worth its
// time.
constexpr std::size_t kMostFlowsToReconsider = 128;

Route best_route(const AdjacencyTable& adjacency, const Congestion& congestion,
                 const Demand::Ends& ends, std::size_t most_hops) {
  const auto toll = [&](NodeId tail, Direction hop) -> std::optional<std::size_t> {
    const NodeId head = adjacency.head(tail, hop);
    if (adjacency.fewest_hops(ends.from, head, ends.to) > most_hops) return {};
    return congestion.price_of_link(tail, hop, head, ends.bytes) +
           (head == ends.to ? 0 : congestion.price_of_port(head, ends.bytes));
  };
  return adjacency.cheapest_route(ends.from, ends.to, toll).value();
}

}  // namespace

std::vector<Route> spread_relays(const AdjacencyTable& adjacency, const Demand& demand,
                                 std::span<const std::size_t> far, Congestion congestion,
                                 const StepBudget& budget) {
  const std::vector<Demand::Ends>& flows = demand.flows;
  if (far.empty()) return {};
  std::vector<std::size_t> order(far.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t i) { return flows[far[i]].bytes; });

  std::map<Link, std::size_t> flows_between;
  for (const std::size_t flow : far) ++flows_between[{flows[flow].from, flows[flow].to}];
  std::vector<std::size_t> most_hops;
  most_hops.reserve(far.size());
  for (std::size_t i = 0; i < far.size(); ++i) {
    const Demand::Ends& ends = flows[far[i]];
    if (i > 0 && ends.from == flows[far[i - 1]].from && ends.to == flows[far[i - 1]].to) {
      most_hops.push_back(most_hops.back());
      continue;
    }
    if (budget.is_spent()) return std::vector<Route>(far.size());
    const auto shortest =
        adjacency.cheapest_route(ends.from, ends.to, [](NodeId, Direction) { return 1; });
    GRIDCAST_ASSERT(shortest);
    // To get past a whole column of busy ports, each part of a split flow needs a row of its own.
    const std::size_t parts = demand.others.empty() ? 1 : flows_between[{ends.from, ends.to}];
    most_hops.push_back(shortest->hops() + std::max(kMostExtraHops, 2 * parts));
  }

  std::vector<Route> routes(far.size());
  for (int pass = far.size() <= kMostFlowsToReconsider ? 2 : 1; pass > 0; --pass) {
    for (const std::size_t i : order) {
      if (budget.is_spent()) return routes;
      const Demand::Ends& ends = flows[far[i]];
      congestion.remove(ends, {routes[i], true});
      routes[i] = best_route(adjacency, congestion, ends, most_hops[i]);
      congestion.add(ends, {routes[i], true});
    }
  }
  return routes;
}

}  // namespace gridcast::plan
