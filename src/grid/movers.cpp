#include "grid/movers.hpp"

#include <algorithm>
#include <set>

namespace gridcast {
namespace {

// Among nodes' first ranks, the nearest to `from` of those with the least `drawback`. Rank 0
// comes last of those: it is the usual root, whose buffers leave the least room for another image.
template <class Drawback>
Rank best_stand_in(const RankTable& ranks, Rank from, Drawback drawback) {
  const NodeId sender = ranks.holder(from);
  const auto cost = [&](Rank to) {
    const NodeId node = ranks.holder(to);
    const auto [rows, columns] = ranks.shape().apart(sender, node);
    return std::tuple(drawback(to, sender, node), to == 0, rows + columns);
  };
  std::pair best(cost(from), from);
  for (Rank to = 0; to < ranks.size(); to += static_cast<Rank>(ranks.per_node())) {
    if (const auto its = cost(to); its < best.first) best = {its, to};
  }
  return best.second;
}

void add_for_each_slot(std::vector<ThirdCopy>& copies, const RankTable& ranks, ThirdCopy first) {
  for (Rank slot = 0; slot < static_cast<Rank>(ranks.per_node()); ++slot)
    copies.push_back({first.of + slot, first.from + slot, first.to + slot});
}

// A link that works again stays cut while it is on probation, which may last a minute. But the next
// map takes it back if it is the only way, and that will do until a mover has been restarted.
Map with_working_links(Map map, const RankTable& ranks, std::span<const Petition> petitions) {
  for (Rank rank = 0; rank < ranks.size(); rank += static_cast<Rank>(ranks.per_node())) {
    for (const Direction link : kDirections) {
      // A holder may have been replaced since its petition. The move then fails in any case.
      if (!ranks.shape().neighbour(ranks.holder(rank), link)) continue;
      if ((petitions[rank].working_links & 1U << index(link)) != 0)
        map.restore(ranks.holder(rank), link);
    }
  }
  return map;
}

bool holds_together_without(Map map, NodeId node) {
  if (map.live_count() < 3) return false;
  map.set_live(node, false);
  return map.connected();
}

}  // namespace

bool can_do_without(const Map& map, NodeId node) {
  if (!map.unheld_homes().empty()) return false;
  if (map.holders().home_held_by(node) && map.idle_nodes().empty()) return false;
  return holds_together_without(map, node);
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

std::vector<NodeId> choose_movers(Map map, const RankTable& ranks,
                                  std::span<const Petition> petitions,
                                  std::span<const Rank> partners) {
  const std::vector<NodeId> idle = map.idle_nodes();
  const std::size_t most = std::min(std::max<std::size_t>(map.live_count() / 4, 1), idle.size());
  const auto step = static_cast<Rank>(ranks.per_node());
  std::set<NodeId> movers;
  std::set<NodeId> keepers;  // Of the movers' copies.
  for (const Wish wish : {Wish::retire, Wish::go_home}) {
    if (wish == Wish::go_home) map = with_working_links(std::move(map), ranks, petitions);
    for (Rank rank = 0; rank < ranks.size() && movers.size() < most; rank += step) {
      const NodeId node = ranks.holder(rank);
      const NodeId keeper = ranks.holder(partners[rank]);
      if (petitions[rank].wish != wish || keepers.contains(node) || movers.contains(keeper))
        continue;
      if (wish == Wish::go_home && !may_go_home(map, node)) continue;
      // Earlier movers' ranks have no holder in this map. `most` sees to it that all will find one.
      if (keeper == node || !map.live(node) || !holds_together_without(map, node)) continue;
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
  FailureDomains without_movers = domains;
  without_movers.dead.insert(without_movers.dead.end(), movers.begin(), movers.end());
  const Overlap before(ranks, domains);
  const Overlap after(ranks, without_movers);
  const auto step = static_cast<Rank>(ranks.per_node());
  std::vector<ThirdCopy> copies;
  std::vector<int> taken(ranks.size());  // By a node's first rank.
  for (Rank first = 0; first < ranks.size(); first += step) {
    const bool keeps_both = !moves(first) && !moves(partners[first]);
    const auto risk_with = [&](Rank keeper) {
      return after.without_wishes(ranks.holder(first), ranks.holder(keeper));
    };
    if (keeps_both && risk_with(partners[first]) == 0) continue;
    const Rank from = moves(first) ? partners[first] : first;
    // Some movers may have to stay, so both maps count.
    const Rank best = best_stand_in(ranks, from, [&](Rank to, NodeId sender, NodeId node) {
      return std::tuple(moves(to), after.without_wishes(sender, node),
                        before.without_wishes(sender, node), taken[to], after(sender, node));
    });
    if (best == from) continue;  // No other node stays.
    if (keeps_both && risk_with(best) >= risk_with(partners[first])) continue;
    ++taken[best];
    add_for_each_slot(copies, ranks, {first, from, best});
  }
  return copies;
}

std::vector<ThirdCopy> choose_stand_ins_for_partners(const RankTable& ranks, const Overlap& overlap,
                                                     std::span<const Rank> partners,
                                                     std::span<const Rank> lacking,
                                                     std::vector<bool> is_busy) {
  std::vector<ThirdCopy> copies;
  for (const Rank from : lacking) {
    const Rank best = best_stand_in(ranks, from, [&](Rank to, NodeId sender, NodeId node) {
      return std::pair<bool, int>(is_busy[to], overlap(sender, node));
    });
    const auto shared_with = [&](Rank to) { return overlap(ranks.holder(from), ranks.holder(to)); };
    if (is_busy[best] || shared_with(best) > shared_with(partners[from])) return {};
    is_busy[best] = true;
    add_for_each_slot(copies, ranks, {from, from, best});
  }
  return copies;
}

}  // namespace gridcast
