#include "engine/seating.hpp"

#include <xxhash.h>

#include <algorithm>

#include "fabric/codec.hpp"

namespace gridcast::engine {
namespace {

std::uint64_t hash_of(const Map& map) {
  fabric::Encoder encoder;
  encoder.put(map.dead_nodes());
  encoder.put(map.cuts());
  encoder.put(map.rates());
  const fabric::Bytes bytes = encoder.take();
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::vector<Rank> live_ranks(const Seating& seating, const Map& map) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < std::ssize(seating.world_ranks); ++rank) {
    if (map.live(seating.node_of(rank))) ranks.push_back(rank);
  }
  return ranks;
}

plan::Site site_of(const Seating& seating, const NodeConfig& config, const Map& map) {
  std::vector<NodeId> nodes;
  nodes.reserve(seating.by_node.size());
  for (const Rank rank : seating.by_node) nodes.push_back(seating.node_of(rank));
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return {map, nodes, config.speed, config.forwarding, config.algorithms, config.placement};
}

}  // namespace

Seating::Seating(const NodeConfig& config, const Map& map, const RankList& roster,
                 const plan::Planner* earlier)
    : map(map),
      map_hash(hash_of(map)),
      ranks_per_node(config.ranks_per_node),
      roster(roster),
      world_ranks(roster.expand()),
      by_node(live_ranks(*this, map)),
      members(by_node),
      planner(site_of(*this, config, map), earlier),
      trees(map, nodes()) {
  std::ranges::stable_sort(by_node, {}, [this](Rank rank) { return node_of(rank); });
}

std::shared_ptr<Seating> Sites::seating(const NodeConfig& config, const Map& map,
                                        const RankList& roster) {
  std::erase_if(known_, [](const auto& seating) { return seating.expired(); });
  const plan::Planner* earlier = nullptr;
  for (const auto& known : known_) {
    auto seating = known.lock();
    if (seating->roster != roster) continue;
    if (seating->map == map) return seating;
    earlier = &seating->planner;
  }
  auto seating = std::make_shared<Seating>(config, map, roster, earlier);
  known_.push_back(seating);
  return seating;
}

std::shared_ptr<Sites> make_sites() { return std::make_shared<Sites>(); }

}  // namespace gridcast::engine
