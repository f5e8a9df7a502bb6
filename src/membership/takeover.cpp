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

}  // namespace

void give_out_ranks(Decision& decision, const Map& last, const Placement& placement) {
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
    std::erase_if(orphans, [&](NodeId home) {
      std::optional<NodeId> best;
      for (const NodeId node : free) {
        if (!suits(home, node)) continue;
        if (!best || cost_of_moving(shape, home, node) < cost_of_moving(shape, home, *best))
          best = node;
      }
      if (!best) return false;
      free.erase(*best);
      if (*best != home) decision.moves[home] = *best;
      if (next.live(*best)) decision.takers.push_back(*best);
      return true;
    });
  };
  const auto shares_machine = [&](NodeId home, NodeId node) {
    return next.live(node) && !placement.separates(home, node);
  };
  offer([&](NodeId home, NodeId node) { return node == home && next.live(node); });
  offer([&](NodeId home, NodeId node) {
    return shares_machine(home, node) && shape.row(node) == shape.row(home);
  });
  offer(shares_machine);
  offer([&](NodeId /*home*/, NodeId node) { return next.live(node); });
  // The rest are absent, which is to have a dead holder.
  offer([](NodeId home, NodeId node) { return node == home; });
  offer([](NodeId /*home*/, NodeId /*node*/) { return true; });
  std::ranges::sort(decision.takers);
}

}  // namespace gridcast::membership
