#include "membership/takeover.hpp"

#include <algorithm>
#include <set>
#include <span>

namespace gridcast::membership {
namespace {

// The row that has idle nodes in the most columns of these homes, which are of one row. It must
// have them for two at least, and for over half of that row's homes.
std::optional<int> row_for(std::span<const NodeId> orphans, const std::set<NodeId>& idle,
                           const Map& map) {
  const Shape& shape = map.shape();
  const int from = shape.row(orphans.front());
  const auto is_in_row = [&](NodeId node) { return shape.row(node) == from; };
  const auto homes = shape.columns - std::ranges::count_if(map.holders().spares(), is_in_row);
  const auto merit = [&](int row) {
    const auto has_room = [&](NodeId home) {
      return idle.contains(shape.node(row, shape.column(home)));
    };
    return std::pair(std::ranges::count_if(orphans, has_room),
                     -shape.apart(shape.node(from, 0), shape.node(row, 0)).first);
  };
  int best = 0;
  for (int row = 1; row < shape.rows; ++row) {
    if (merit(row) > merit(best)) best = row;
  }
  const auto room = merit(best).first;
  return room >= 2 && 2 * room > homes ? std::optional(best) : std::nullopt;
}

// A row's ranks stay a ring if they go to one idle row, each in its own column.
Holders::Moves rows_moved_whole(std::span<const NodeId> orphans, std::set<NodeId> idle,
                                const Map& map) {
  const Shape& shape = map.shape();
  std::map<int, std::vector<NodeId>> by_row;
  for (const NodeId home : orphans) by_row[shape.row(home)].push_back(home);
  Holders::Moves given;
  for (const auto& [from, homes] : by_row) {
    const std::optional<int> row = row_for(homes, idle, map);
    if (!row) continue;
    for (const NodeId home : homes) {
      const NodeId node = shape.node(*row, shape.column(home));
      if (idle.erase(node) != 0) given[home] = node;
    }
  }
  return given;
}

// Long collectives move nearly all their bytes along rows, so a node in the same row is cheaper
// than any other, however far. Another row that is mostly idle is best kept for a row that dies.
class CostOfMoving {
 public:
  CostOfMoving(const Shape& shape, const std::set<NodeId>& idle)
      : shape_(shape), idle_in_row_(shape.rows) {
    for (const NodeId node : idle) ++idle_in_row_[shape.row(node)];
  }
  auto operator()(NodeId home, NodeId node) const {
    const int idle = idle_in_row_[shape_.row(node)];
    const bool is_kept = idle >= 2 && 2 * idle > shape_.columns;
    return std::pair(is_kept && shape_.row(node) != shape_.row(home), shape_.apart(home, node));
  }

 private:
  Shape shape_;
  std::vector<int> idle_in_row_;
};

std::set<NodeId> live_ones(std::set<NodeId> nodes, const Map& map) {
  std::erase_if(nodes, [&](NodeId node) { return !map.live(node); });
  return nodes;
}

Holders::Moves for_successors(std::vector<NodeId> orphans, const std::set<NodeId>& idle,
                              const HeardSince& heard_since, const CostOfMoving& cost_of_moving) {
  Holders::Moves given;
  for (const auto& [node, since] : heard_since) {
    if (since != kIsSuccessor || orphans.empty() || !idle.contains(node)) continue;
    const auto cost = [&, to = node](NodeId home) { return cost_of_moving(home, to); };
    const NodeId home = std::ranges::min(orphans, {}, cost);
    given[home] = node;
    std::erase(orphans, home);
  }
  return given;
}

// Leaves the `needed` nodes that have listened longest, and all that have as long as one of those.
void keep_best_listeners(std::set<NodeId>& free, std::size_t needed, const HeardSince& heard_since,
                         const Map& map) {
  std::vector<std::uint64_t> starts;
  for (const auto& [node, since] : heard_since) {
    if (free.contains(node) && map.live(node)) starts.push_back(since);
  }
  if (needed == 0 || starts.size() < needed) return;
  std::ranges::sort(starts);
  std::erase_if(free, [&](NodeId node) {
    const auto found = heard_since.find(node);
    return found == heard_since.end() || found->second > starts[needed - 1];
  });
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
                    const Holders::Moves& seats, const HeardSince& heard_since) {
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

  const auto is_live = [&](NodeId node) { return next.live(node); };
  const CostOfMoving cost_of_moving(shape, live_ones(free, next));

  // All orphans get a choice before any gets a worse one, or one could take another's only spare.
  const auto offer = [&](const auto& suits) {
    Holders::Moves given;
    std::erase_if(orphans, [&](NodeId home) {
      std::optional<NodeId> best;
      for (const NodeId node : free) {
        if (!suits(home, node)) continue;
        if (!best || cost_of_moving(home, node) < cost_of_moving(home, *best)) best = node;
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
  const auto settle_as_given = [&](const Holders::Moves& given) {
    for (const auto& [home, node] : given) {
      std::erase(orphans, home);
      free.erase(node);
    }
    settle(given);
  };
  settle_as_given(seats);
  for (const auto& [home, spare] : seats) free.insert(home);
  settle_as_given(for_successors(orphans, live_ones(free, next), heard_since, cost_of_moving));
  keep_best_listeners(free, orphans.size(), heard_since, next);
  settle(offer([&](NodeId home, NodeId node) { return node == home && is_live(node); }));
  const std::size_t idle = live_ones(free, next).size();
  if (orphans.size() <= idle || 2 * idle >= next.live_count()) {
    settle_as_given(rows_moved_whole(orphans, live_ones(free, next), next));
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
