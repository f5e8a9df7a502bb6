#include "grid/movers.hpp"

#include <algorithm>
#include <set>

namespace gridcast {

bool can_do_without(const Map& map, NodeId node) {
  if (map.live_count() < 3) return false;
  if (map.holders().home_held_by(node) && map.idle_nodes().empty()) return false;
  Map rest = map;
  rest.set_live(node, false);
  return rest.connected();
}

bool may_go_home(const Map& map, NodeId node) {
  const Holders& holders = map.holders();
  const std::optional<NodeId> home = holders.home_held_by(node);
  if (!home || home == node) return false;
  const std::vector<NodeId> idle = map.idle_nodes();
  if (std::ranges::binary_search(idle, *home)) return map.rates().of(*home) >= map.rates().of(node);
  return !holders.is_spare(node) && !idle.empty() &&
         std::ranges::all_of(idle, [&](NodeId other) { return holders.is_spare(other); });
}

std::vector<NodeId> choose_movers(Map map, const RankTable& ranks, std::span<const Wish> wishes,
                                  std::span<const Rank> partners) {
  const std::vector<NodeId> idle = map.idle_nodes();
  const std::size_t most = std::min(std::max<std::size_t>(map.live_count() / 4, 1), idle.size());
  const auto step = static_cast<Rank>(ranks.per_node());
  std::set<NodeId> movers;
  std::set<NodeId> keepers;  // Of the movers' copies.
  for (const Wish wish : {Wish::retire, Wish::go_home}) {
    for (Rank rank = 0; rank < ranks.size() && movers.size() < most; rank += step) {
      const NodeId node = ranks.holder(rank);
      const NodeId keeper = ranks.holder(partners[rank]);
      if (wishes[rank] != wish || keepers.contains(node) || movers.contains(keeper)) continue;
      if (wish == Wish::go_home && !may_go_home(map, node)) continue;
      if (keeper == node || !map.live(node) || !can_do_without(map, node)) continue;
      map.set_live(node, false);
      movers.insert(node);
      keepers.insert(keeper);
    }
  }
  return {movers.begin(), movers.end()};
}

std::vector<ThirdCopy> choose_stand_ins(const RankTable& ranks, const FailureDomains& domains,
                                        std::span<const Rank> partners,
                                        std::span<const NodeId> movers) {
  const auto moves = [&](Rank rank) {
    return std::ranges::binary_search(movers, ranks.holder(rank));
  };
  const Overlap overlap(ranks.shape(), domains);
  const auto step = static_cast<Rank>(ranks.per_node());
  std::vector<ThirdCopy> copies;
  std::map<Rank, int> taken;  // By a node's first rank.
  for (Rank first = 0; first < ranks.size(); first += step) {
    if (!moves(first) && !moves(partners[first])) continue;
    const Rank from = moves(first) ? partners[first] : first;
    const auto cost = [&](Rank to) {
      const auto [rows, columns] = ranks.shape().apart(ranks.holder(from), ranks.holder(to));
      const auto load = taken.find(to);
      return std::tuple(moves(to), overlap(ranks.holder(from), ranks.holder(to)),
                        load == taken.end() ? 0 : load->second, rows + columns);
    };
    Rank best = from;
    for (Rank to = 0; to < ranks.size(); to += step) {
      if (cost(to) < cost(best)) best = to;
    }
    if (best == from) continue;  // No other node stays.
    ++taken[best];
    for (Rank slot = 0; slot < step; ++slot)
      copies.push_back({first + slot, from + slot, best + slot});
  }
  return copies;
}

}  // namespace gridcast
