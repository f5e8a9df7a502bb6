#include "membership/takeover.hpp"

#include <algorithm>
#include <set>

namespace gridcast::membership {
namespace {

// Long collectives move nearly all their bytes along rows, so a node in the same row is cheaper
// than any other, however far.
auto cost_of_moving(const Shape& shape, NodeId home, NodeId node) {
  return shape.apart(home, node);
}

// The nearest spares of a column lie north and south by turns. A row's ring would then cross the
// same links again for each of its ranks, where in order it crosses each once. So the ranks that
// `belong_together` trade their nodes, to lie in order southwards from their row.
template <class Together>
void put_in_order(Holders::Moves& given, Together belong_together) {
  for (auto next = given.begin(); next != given.end();) {
    const NodeId first = next->first;
    std::vector<NodeId> nodes;
    for (auto it = next; it != given.end() && belong_together(first, it->first); ++it)
      nodes.push_back(it->second);
    std::ranges::sort(nodes);
    std::ranges::rotate(nodes, std::ranges::lower_bound(nodes, first));
    for (const NodeId node : nodes) (next++)->second = node;
  }
}

}  // namespace

void give_out_ranks(Decision& decision, const Map& last, const Placement& placement,
                    const Holders::Moves& seats) {
  const Holders& before = last.holders();
  if (!before.has_spares()) return;
  const Shape& shape = last.shape();
  const Map next = map_of(decision, last);

  std::vector<NodeId> orphans;  // Homes whose ranks need a holder.
  std::set<NodeId> free;
  for (std::size_t number = 0; number < shape.size(); ++number) {
    const NodeId node = node_id(number);
    const std::optional<NodeId> home = before.home_held_by(node);
    const bool survives = next.live(node) && !std::ranges::binary_search(decision.admitted, node);
    if (!home || !survives) free.insert(node);
    if (home && !survives) orphans.push_back(*home);
    if (home && survives && *home != node) decision.moves[*home] = node;
  }

  // All orphans get a choice before any gets a worse one, or one could take another's only spare.
  const auto offer = [&](const auto& suits) {
    Holders::Moves given;
    std::erase_if(orphans, [&](NodeId home) {
      std::optional<NodeId> best;
      for (const NodeId node : free) {
        if (!suits(home, node)) continue;
        if (!best || cost_of_moving(shape, home, node) < cost_of_moving(shape, home, *best))
          best = node;
      }
      if (best) free.erase(given[home] = *best);
      return best.has_value();
    });
    return given;
  };
  const auto settle = [&](const Holders::Moves& given) {
    for (const auto& [home, node] : given) {
      if (node != home) decision.moves[home] = node;
      if (next.live(node)) decision.takers.push_back(node);
    }
  };
  const auto offer_in_order = [&](const auto& is_near) {
    Holders::Moves given =
        offer([&](NodeId home, NodeId node) { return next.live(node) && is_near(home, node); });
    put_in_order(given, [&](NodeId home, NodeId other) {
      return shape.row(home) == shape.row(other) && is_near(home, other);
    });
    settle(given);
  };
  const auto share_machine = [&](NodeId one, NodeId other) {
    return !placement.separates(one, other);
  };
  const auto is_live = [&](NodeId node) { return next.live(node); };
  for (const auto& [home, spare] : seats) {
    std::erase(orphans, home);
    free.erase(spare);
    free.insert(home);
  }
  settle(seats);
  settle(offer([&](NodeId home, NodeId node) { return node == home && is_live(node); }));
  const auto idle = static_cast<std::size_t>(std::ranges::count_if(free, is_live));
  if (orphans.size() <= idle || 2 * idle >= next.live_count()) {
    settle(offer([&](NodeId home, NodeId node) {
      return is_live(node) && share_machine(home, node) && shape.row(node) == shape.row(home);
    }));
    offer_in_order(share_machine);
    offer_in_order([](NodeId /*one*/, NodeId /*other*/) { return true; });
  }
  // The rest are absent, which is to have a dead holder, as far as the dead suffice for that.
  settle(offer([](NodeId home, NodeId node) { return node == home; }));
  settle(offer([&](NodeId /*home*/, NodeId node) { return !is_live(node); }));
  settle(offer([](NodeId /*home*/, NodeId /*node*/) { return true; }));
  std::ranges::sort(decision.takers);
}

}  // namespace gridcast::membership
