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

namespace {

std::vector<NodeId> choose_movers(Map map, const RankTable& ranks,
                                  std::span<const Petition> petitions,
                                  std::span<const Rank> partners, std::size_t most) {
  const std::vector<NodeId> idle = map.idle_nodes();
  most = std::min({most, std::max<std::size_t>(map.live_count() / 4, 1), idle.size()});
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

// How many take all these nodes. Those that the job surely outlives are counted apart, since a
// greater loss that it only may outlive would hide them.
using Losses = std::array<int, 4>;
Losses losses_of(std::span<const NodeId> nodes, const Overlap& overlap) {
  const auto [sure, sure_of_racks] = overlap.losses_of(nodes, Aftermath::goes_on);
  const auto [possible, possible_of_racks] = overlap.losses_of(nodes);
  return {sure, possible, sure_of_racks, possible_of_racks};
}

// Some movers may have to stay, or be back at once, so the maps with and without them both count.
class Risks {
 public:
  Risks(const RankTable& ranks, FailureDomains domains, std::span<const NodeId> movers)
      : before(ranks, domains), after(ranks, without(std::move(domains), movers)) {}

  // Whether an image on these nodes is less safe than it was on the `former`.
  bool have_grown(std::span<const NodeId> nodes, std::span<const NodeId> former) const {
    const Losses was = losses_of(former, before);
    const auto exceeds = [&](Losses is) { return !std::ranges::equal(is, was, std::less_equal()); };
    return std::ranges::count(nodes, nodes.front()) == std::ssize(nodes) ||
           exceeds(losses_of(nodes, before)) || exceeds(losses_of(nodes, after));
  }

  const Overlap before;
  const Overlap after;

 private:
  static FailureDomains without(FailureDomains domains, std::span<const NodeId> movers) {
    domains.dead.insert(domains.dead.end(), movers.begin(), movers.end());
    return domains;
  }
};

// The nodes that have one image.
struct Whereabouts {
  Rank of = 0;  // Both are first ranks of their nodes.
  Rank sender = 0;
  std::vector<NodeId> before;
  std::vector<NodeId> meanwhile;

  bool is_at_risk(const Risks& risks) const { return risks.have_grown(meanwhile, before); }
  // Of the losses that would take it.
  struct Exposure {
    Losses after_the_move{};
    bool is_at_risk = false;
    Losses before_it{};
  };
  Exposure exposure_with(NodeId another, const Risks& risks) {
    meanwhile.push_back(another);
    const Exposure exposure{losses_of(meanwhile, risks.after), is_at_risk(risks),
                            losses_of(meanwhile, risks.before)};
    meanwhile.pop_back();
    return exposure;
  }
};

// A node whose home is idle must go there.
std::optional<NodeId> choose_successor(const RankTable& ranks, const Risks& risks, NodeId mover,
                                       std::span<const NodeId> listeners,
                                       std::span<Whereabouts> at_risk) {
  const NodeId home = ranks.holders().home_held_by(mover).value();
  std::vector<NodeId> idle(listeners.begin(), listeners.end());
  std::ranges::stable_sort(idle, {}, [&](NodeId node) { return ranks.shape().apart(home, node); });
  if (!idle.empty() && idle.front() == home) idle.resize(1);
  for (const NodeId node : idle) {
    const auto stays_at_risk = [&](Whereabouts& image) {
      return image.exposure_with(node, risks).is_at_risk;
    };
    if (std::ranges::none_of(at_risk, stays_at_risk)) return node;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SafeMove> make_safe(const RankTable& ranks, const FailureDomains& domains,
                                  const Keepers& keepers, std::vector<NodeId> movers,
                                  std::span<const NodeId> listeners) {
  const auto goes = [&](NodeId node) { return std::ranges::binary_search(movers, node); };
  const auto moves = [&](Rank rank) { return goes(ranks.holder(rank)); };
  const Risks risks(ranks, domains, movers);
  const auto step = static_cast<Rank>(ranks.per_node());
  std::vector<ThirdCopy> copies;
  std::vector<int> taken(ranks.size());  // By a node's first rank.
  const auto best_for = [&](Whereabouts& image) {
    return best_stand_in(ranks, image.sender, [&](Rank to, NodeId sender, NodeId node) {
      const auto [after_the_move, is_at_risk, before_it] = image.exposure_with(node, risks);
      return std::tuple(moves(to), std::ranges::count(image.meanwhile, node), after_the_move,
                        is_at_risk, before_it, risks.after.without_wishes(sender, node),
                        risks.before.without_wishes(sender, node), taken[to],
                        risks.after(sender, node));
    });
  };
  const auto add = [&](Whereabouts& image, Rank stand_in) {
    if (std::ranges::count(image.meanwhile, ranks.holder(stand_in)) > 0) return;
    ++taken[stand_in];
    add_for_each_slot(copies, ranks, {image.of, image.sender, stand_in});
    image.meanwhile.push_back(ranks.holder(stand_in));
  };
  std::vector<Whereabouts> at_risk;
  for (Rank first = 0; first < ranks.size(); first += step) {
    const Rank partner = keepers.partners[first];
    Whereabouts image{
        first, moves(first) ? partner : first, {ranks.holder(first), ranks.holder(partner)}};
    for (const SecondPartner& second :
         std::ranges::equal_range(keepers.seconds, first, {}, &SecondPartner::of))
      image.before.push_back(ranks.holder(second.keeper));
    std::ranges::remove_copy_if(image.before, std::back_inserter(image.meanwhile), goes);
    const bool needs_one = moves(first) || moves(partner) || image.is_at_risk(risks);
    const Losses exposed = losses_of(image.meanwhile, risks.after);
    if (!needs_one && exposed == Losses{}) continue;
    const Rank best = best_for(image);
    if (needs_one || image.exposure_with(ranks.holder(best), risks).after_the_move < exposed)
      add(image, best);
    if (image.is_at_risk(risks)) at_risk.push_back(std::move(image));
  }
  // A successor costs the ranks no memory, so further stand-ins come last.
  std::optional<NodeId> successor;
  for (std::size_t stand_ins = 1; !at_risk.empty(); ++stand_ins) {
    if (movers.size() > 1) return std::nullopt;
    const NodeId mover = movers.front();
    const auto is_elsewhere = [&](const Whereabouts& image) {
      return std::ranges::count(image.before, mover) == 0;
    };
    if (stand_ins == kMostStandIns || std::ranges::none_of(at_risk, is_elsewhere))
      successor = choose_successor(ranks, risks, mover, listeners, at_risk);
    if (successor) {
      for (Whereabouts& image : at_risk) {
        if (is_elsewhere(image)) add(image, ranks.rank_of({mover, 0}).value());
      }
      break;
    }
    if (stand_ins == kMostStandIns) return std::nullopt;
    for (Whereabouts& image : at_risk) add(image, best_for(image));
    std::erase_if(at_risk, [&](const Whereabouts& image) { return !image.is_at_risk(risks); });
  }
  return SafeMove{std::move(movers), std::move(copies), successor};
}

SafeMove choose_move(const Map& map, const RankTable& ranks, const FailureDomains& domains,
                     std::vector<Petition> petitions, const Keepers& keepers,
                     std::span<const NodeId> listeners) {
  for (std::size_t most = SIZE_MAX;;) {
    const std::vector<NodeId> movers = choose_movers(map, ranks, petitions, keepers.partners, most);
    if (movers.empty()) return {};
    if (std::optional<SafeMove> move = make_safe(ranks, domains, keepers, movers, listeners))
      return std::move(*move);
    most = std::max<std::size_t>(movers.size() / 2, 1);
    if (movers.size() == 1) petitions[ranks.rank_of({movers.front(), 0}).value()].wish = Wish::stay;
  }
}

std::vector<ThirdCopy> choose_stand_ins_for_lone(const RankTable& ranks, const Overlap& overlap,
                                                 std::span<const NodeId> dead,
                                                 std::vector<ThirdCopy> lone) {
  std::vector<int> taken(ranks.size());  // By rank.
  for (ThirdCopy& copy : lone) {
    const auto slot = static_cast<Rank>(ranks.slot(copy.from));
    copy.to =
        slot + best_stand_in(ranks, copy.from - slot, [&](Rank to, NodeId sender, NodeId node) {
          return std::tuple(std::ranges::binary_search(dead, node),
                            overlap.without_wishes(sender, node), taken[to + slot],
                            overlap(sender, node));
        });
    ++taken[copy.to];
  }
  std::erase_if(lone, [](const ThirdCopy& copy) { return copy.to == copy.from; });
  return lone;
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
