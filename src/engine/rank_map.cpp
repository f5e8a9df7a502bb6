#include "engine/rank_map.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.hpp"

#include "plan/exchange/halo.hpp"
#include "plan/taps.hpp"

namespace gridcast::engine {
namespace {

std::uint64_t hash_of(const Map& map) {
  base::Encoder encoder;
  encoder.put(map.dead_nodes());
  encoder.put(map.cuts());
  encoder.put(map.rates());
  encoder.put(map.holders().moves());
  const base::Bytes bytes = encoder.take();
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::vector<Rank> live_ranks(const RankMap& rank_map, const Map& map) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < std::ssize(rank_map.world_ranks); ++rank) {
    if (map.live(rank_map.node_of(rank))) ranks.push_back(rank);
  }
  return ranks;
}

plan::CommTopology topology_of(const RankMap& rank_map, const NodeConfig& config, const Map& map) {
  std::vector<NodeId> nodes;
  nodes.reserve(rank_map.by_node.size());
  for (const Rank rank : rank_map.by_node) nodes.push_back(rank_map.node_of(rank));
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return {map,
          nodes,
          config.speed,
          config.forwarding,
          config.algorithms,
          config.placement,
          std::nullopt,
          config.allows_rounds};
}

}  // namespace

RankMap::RankMap(const NodeConfig& config, const Map& map, const RankList& roster,
                 const plan::Planner* earlier)
    : map(map),
      map_hash(hash_of(map)),
      table(config.ranks_on(map)),
      roster(roster),
      world_ranks(roster.expand()),
      by_node(live_ranks(*this, map)),
      members(by_node),
      planner(topology_of(*this, config, map), earlier),
      trees(map, nodes()),
      topology(std::make_shared<const plan::CommTopology>(planner.topology())) {
  if (std::ranges::is_sorted(world_ranks)) return;  // Then so are their homes.
  std::ranges::stable_sort(by_node, {}, [this](Rank rank) { return home_of(rank); });
}

const std::shared_ptr<const plan::Trades>& RankMap::halo_trades() const {
  const std::scoped_lock lock(first_use);
  if (!halo_trades_) halo_trades_ = plan::halo_trades(*topology);
  return halo_trades_;
}

const std::vector<plan::Leaf>& RankMap::listeners() const {
  const std::scoped_lock lock(first_use);
  if (!listeners_) {
    std::vector<plan::Leaf> leaves;
    for (const NodeId node : plan::listeners_on(map))
      leaves.push_back(plan::Leaf::nearest(map, nodes(), node));
    listeners_ = std::move(leaves);
  }
  return *listeners_;
}

std::span<const Rank> RankMap::ranks_on(NodeId node) const {
  const std::optional<NodeId> home = map.holders().home_held_by(node);
  if (!home) return {};
  const auto found =
      std::ranges::equal_range(by_node, *home, {}, [this](Rank rank) { return home_of(rank); });
  return {found.begin(), found.end()};
}

std::shared_ptr<RankMap> RankMapCache::rank_map(const NodeConfig& config, const Map& map,
                                                const RankList& roster, const LetGo& let_go) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(known_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<RankMap> earlier;
  std::shared_ptr<RankMap> found;
  for (const auto& [its_roster, known] : known_) {
    // Planning that was its last user may just have ended.
    auto rank_map = its_roster == roster ? known.lock() : nullptr;
    if (!rank_map) continue;
    if (rank_map->map == map) {
      found = std::move(rank_map);
      break;
    }
    if (earlier) let_go(std::move(earlier));
    earlier = std::move(rank_map);
  }
  if (!found) {
    found = std::make_shared<RankMap>(config, map, roster, earlier ? &earlier->planner : nullptr);
    known_.emplace_back(roster, found);
  }
  if (earlier) let_go(std::move(earlier));
  return found;
}

std::shared_ptr<RankMapCache> make_rank_map_cache() { return std::make_shared<RankMapCache>(); }

}  // namespace gridcast::engine
