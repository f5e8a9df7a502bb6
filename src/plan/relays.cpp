// Each flow in turn, the heaviest first, takes the route that adds least to a sum over all ports
// of a steep function of their load. The early flows chose blindly, so each then chooses once more.
// Such sums are the usual way to minimize congestion (Aspnes et al., 1997).
#include "plan/relays.hpp"

#include <algorithm>
#include <numeric>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

// A cut link has two ways round of 3 hops each, and a third, outside those, that is 6 hops
// longer. Looking no further keeps a search from flooding the grid when every way is dear.
constexpr std::size_t kMostExtraHops = 6;
// With more far flows than this, they even each other out, and a second choice is not worth its
// time.
constexpr std::size_t kMostFlowsToReconsider = 128;
// An overload is counted in these parts of a full port's load, up to a limit that keeps tolls
// small.
constexpr std::size_t kPartsOfFullLoad = 64;
constexpr std::size_t kMostParts = 2048;
// Or it doubles the strain this many times for each full load, up to a like limit.
constexpr std::size_t kDoublings = 12;
constexpr std::size_t kMostDoublings = 48;

class Ports {
 public:
  Ports(const Wiring& wiring, std::span<const Demand::Ends> flows,
        std::span<const std::size_t> others)
      : wiring_(wiring), loads_(wiring.shape().size()), has_others_(!others.empty()) {
    std::vector<std::size_t> received(loads_.size());
    for (const Demand::Ends& ends : flows) {
      if (ends.from == ends.to) continue;
      loads_[index(ends.from)] += ends.bytes;
      received[index(ends.to)] += ends.bytes;
    }
    std::ranges::transform(loads_, received, loads_.begin(), std::ranges::max);
    for (std::size_t node = 0; node < others.size(); ++node) loads_[node] += others[node];
    // The median, since a few ports may be far busier than the rest.
    std::erase(received = loads_, 0);
    if (received.empty()) return;
    const auto middle = received.begin() + std::ssize(received) / 2;
    std::ranges::nth_element(received, middle);
    full_load_ = *middle;
  }

  Route best_route(const Demand::Ends& ends, std::size_t most_hops) const {
    const auto toll = [&](NodeId tail, Direction hop) -> std::optional<std::size_t> {
      const NodeId head = wiring_.head(tail, hop);
      if (head == ends.to) return 1;
      if (wiring_.fewest_hops(ends.from, head) + wiring_.fewest_hops(head, ends.to) > most_hops) {
        return {};
      }
      const std::size_t load = loads_[index(head)];
      return 1 + strain(load + ends.bytes) - strain(load);
    };
    return wiring_.cheapest_route(ends.from, ends.to, toll).value();
  }

  void add(const Demand::Ends& ends, const Route& route, int times) {
    wiring_.follow(ends.from, route, [&](NodeId tail, Direction) {
      if (tail != ends.from) loads_[index(tail)] += static_cast<std::size_t>(times) * ends.bytes;
    });
  }

 private:
  // A fourth power, so that eight ports take on a third more before two take on two thirds. Other
  // communicators may keep some ports twice as busy as the rest. Only an exponential is steep
  // enough to spare those, without sending flows far out of their way to spare the rest.
  std::size_t strain(std::size_t load) const {
    const std::size_t over = std::max(load, full_load_) - full_load_;
    if (has_others_)
      return std::size_t{1} << std::min(over * kDoublings / full_load_, kMostDoublings);
    const std::size_t parts = std::min(over * kPartsOfFullLoad / full_load_, kMostParts);
    return parts * parts * parts * parts;
  }

  const Wiring& wiring_;
  std::vector<std::size_t> loads_;  // By node: the more of what it sends and what it receives.
  std::size_t full_load_ = 1;       // Ports with less have time to spare.
  bool has_others_;
};

}  // namespace

std::vector<Route> spread_relays(const Wiring& wiring, std::span<const Demand::Ends> flows,
                                 std::span<const std::size_t> far,
                                 std::span<const std::size_t> others) {
  if (far.empty()) return {};
  std::vector<std::size_t> order(far.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t i) { return flows[far[i]].bytes; });

  std::vector<std::size_t> most_hops;
  most_hops.reserve(far.size());
  for (std::size_t i = 0; i < far.size(); ++i) {
    const Demand::Ends& ends = flows[far[i]];
    if (i > 0 && ends.from == flows[far[i - 1]].from && ends.to == flows[far[i - 1]].to) {
      most_hops.push_back(most_hops.back());
      continue;
    }
    const auto shortest =
        wiring.cheapest_route(ends.from, ends.to, [](NodeId, Direction) { return 1; });
    GRIDCAST_ASSERT(shortest);
    // To get past a whole column of busy ports, each part of a split flow needs a row of its own.
    const auto is_part = [&](std::size_t other) {
      return flows[other].from == ends.from && flows[other].to == ends.to;
    };
    const std::size_t parts = others.empty() ? 1 : std::ranges::count_if(far, is_part);
    most_hops.push_back(shortest->hops() + std::max(kMostExtraHops, 2 * parts));
  }

  Ports ports(wiring, flows, others);
  std::vector<Route> routes(far.size());
  for (int pass = far.size() <= kMostFlowsToReconsider ? 2 : 1; pass > 0; --pass) {
    for (const std::size_t i : order) {
      const Demand::Ends& ends = flows[far[i]];
      ports.add(ends, routes[i], -1);
      routes[i] = ports.best_route(ends, most_hops[i]);
      ports.add(ends, routes[i], 1);
    }
  }
  return routes;
}

}  // namespace gridcast::plan
