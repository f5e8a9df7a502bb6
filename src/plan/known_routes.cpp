#include "plan/known_routes.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

constexpr std::size_t kRoutingsKept = 8;
// The heaviest flow counts as this many bytes. The usual numbers of shares divide it.
constexpr double kHeaviest = 32 * 3 * 5 * 7;

// Slow links and split relays are weighed against a packet's time, and other rows' load in bytes.
bool follows_proportions(const CommTopology& topology, const Demand& demand) {
  return topology.map.rates().slow_links().empty() && !demand.splits_relays &&
         demand.others.empty() && demand.laid.empty();
}

Demand in_proportions(Demand demand) {
  std::size_t most = 1;
  for (const Demand::Ends& flow : demand.flows) most = std::max(most, flow.bytes);
  const double scale = kHeaviest / static_cast<double>(most);
  for (Demand::Ends& flow : demand.flows) {
    const auto rounded =
        static_cast<std::size_t>(2 * static_cast<double>(flow.bytes) * scale + 1) / 2;
    flow.bytes = flow.bytes == 0 ? 0 : std::max<std::size_t>(rounded, 1);
  }
  return demand;
}

// All that such routes follow from.
base::Bytes key_of(const Demand& proportions, bool borrow) {
  base::Encoder key;
  key.put(borrow);
  key.put(proportions.flows.size());
  for (const Demand::Ends& flow : proportions.flows) {
    key.put(std::pair(flow.from, flow.to));
    key.put(std::pair(flow.bytes, flow.light));
  }
  for (const auto& [flow, route] : proportions.chosen) {
    key.put(flow);
    key.put(route.bytes());
  }
  return key.take();
}

}  // namespace

Routing KnownRoutes::route(const CommTopology& topology, const Demand& demand, bool borrow) {
  if (!follows_proportions(topology, demand)) return {topology, demand, borrow};
  if (std::optional<Routing> plain = Routing::between_neighbours(topology.map, demand))
    return std::move(*plain);
  const Demand proportions = in_proportions(demand);
  base::Bytes key = key_of(proportions, borrow);
  const auto found = std::ranges::find(known_, key, &std::pair<base::Bytes, Routing>::first);
  if (found != known_.end()) return found->second;
  if (known_.size() == kRoutingsKept) known_.pop_back();
  return known_.emplace_front(std::move(key), Routing(topology, proportions, borrow)).second;
}

}  // namespace gridcast::plan
