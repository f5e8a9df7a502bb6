// Plays the loss of each node, row, column and machine out map by map, with none of the code that
// chooses partners. A job has at most 64 nodes.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <ostream>
#include <set>

#include "grid/partners.hpp"

namespace gridcast::played {

using Nodes = std::uint64_t;  // A bit for each.
using FaultEndings =
    std::set<Nodes>;  // For each fault that the job outlives, who keeps their memory.

inline Nodes bit(NodeId node) { return Nodes{1} << index(node); }
inline Nodes lowest(Nodes nodes) { return nodes & -nodes; }
inline Nodes set_of(const std::vector<NodeId>& nodes) {
  Nodes set = 0;
  for (const NodeId node : nodes) set |= bit(node);
  return set;
}

inline bool is_quorum(Nodes some, Nodes voters) {
  const int lead = 2 * std::popcount(some) - std::popcount(voters);
  return lead > 0 || (lead == 0 && (some & lowest(voters)) != 0);
}

// Those that make the next map, or none.
inline Nodes next_map(const Map& map, Nodes voters, Nodes lost) {
  for (Nodes rest = voters & ~lost; rest != 0;) {
    Nodes piece = 0;
    for (Nodes found = lowest(rest); found != piece;) {
      const NodeId node = node_id(std::countr_zero(found & ~piece));
      piece |= bit(node);
      for (const NodeId neighbour : map.around(node)) found |= bit(neighbour) & rest;
    }
    if (is_quorum(piece, voters)) return piece;
    rest &= ~piece;
  }
  return 0;
}

struct Job {
  Map map;
  Placement machines;

  FailureDomains domains() const {
    FailureDomains domains(machines);
    domains.dead = map.dead_nodes();
    domains.cuts = map.cuts();
    return domains;
  }
  std::set<Nodes> faults() const {
    std::map<std::pair<char, std::size_t>, Nodes> named;
    for (const NodeId node : map.live_nodes()) {
      named[{'n', index(node)}] |= bit(node);
      named[{'r', map.shape().row(node)}] |= bit(node);
      named[{'c', map.shape().column(node)}] |= bit(node);
      named[{'m', machines.machine(node)}] |= bit(node);
    }
    std::set<Nodes> faults;
    for (const auto& [name, nodes] : named) faults.insert(nodes);
    return faults;
  }
  FaultEndings at_once() const {
    FaultEndings endings;
    for (const Nodes lost : faults()) endings.insert(next_map(map, set_of(map.live_nodes()), lost));
    endings.erase(0);
    return endings;
  }
  // Also where the lost nodes go one by one, or the job waits until they are back. Half of all
  // nodes may go in turn even if they have the lowest, `with_halves`.
  FaultEndings in_any_order(bool with_halves = true) const {
    FaultEndings endings = at_once();
    const Nodes live = set_of(map.live_nodes());
    for (const Nodes all : faults()) {
      std::set<std::pair<Nodes, Nodes>> seen;
      const std::function<void(Nodes, Nodes)> play = [&](Nodes voters, Nodes lost) {
        if (!seen.emplace(voters, lost).second) return;
        const Nodes next = next_map(map, voters, lost);
        if (lost == all && next != 0) endings.insert(next);
        for (Nodes rest = all & ~lost; rest != 0; rest &= rest - 1)
          play(next != 0 ? next : voters, lost | lowest(rest));
      };
      const bool is_half = 2 * std::popcount(all) == std::popcount(live) && all != lowest(all);
      if (!is_quorum(live & ~all, live) && !(with_halves && is_half)) continue;
      endings.insert(live & ~all);
      play(live, 0);
    }
    return endings;
  }
  std::vector<Nodes> holders() const {  // By rank.
    const RankTable ranks(map, 1);
    std::vector<Nodes> holders(ranks.size());
    for (Rank rank = 0; rank < ranks.size(); ++rank) holders[rank] = bit(ranks.holder(rank));
    return holders;
  }
};

inline std::ostream& operator<<(std::ostream& out, const Job& job) {
  return out << job.map.shape().describe() << " on " << job.machines.machines() << " machines with "
             << job.map.cuts().size() << " cuts, spares " << std::hex
             << set_of(job.map.holders().spares()) << " and dead " << set_of(job.map.dead_nodes())
             << std::dec;
}

inline bool outlives(Nodes keepers, const FaultEndings& endings) {
  return std::ranges::all_of(endings, [&](Nodes left) { return (left & keepers) != 0; });
}

inline bool has_a_safe_partner(Nodes own, const std::vector<Nodes>& holders,
                               const FaultEndings& endings) {
  return std::ranges::any_of(holders, [&](Nodes other) { return outlives(own | other, endings); });
}

inline bool all_can_be_safe(const std::vector<Nodes>& senders, const std::vector<Nodes>& holders,
                            const FaultEndings& endings) {
  return std::ranges::all_of(senders,
                             [&](Nodes own) { return has_a_safe_partner(own, holders, endings); });
}

inline bool one_copy_each_is_safe(const std::vector<Nodes>& holders, const FaultEndings& endings) {
  std::map<Nodes, Nodes> kept_by;
  Nodes asked = 0;
  const std::function<bool(Nodes)> place = [&](Nodes own) {
    return std::ranges::any_of(holders, [&](Nodes other) {
      if (other == own || (asked & other) != 0 || !outlives(own | other, endings)) return false;
      asked |= other;
      if (kept_by.contains(other) && !place(kept_by[other])) return false;
      kept_by[other] = own;
      return true;
    });
  };
  return std::ranges::all_of(holders, [&](Nodes own) { return asked = 0, place(own); });
}

}  // namespace gridcast::played
