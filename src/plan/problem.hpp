// What a plan must do, in terms of nodes. The engine hides a node's ranks behind one input and one
// output, and has combined their inputs before a plan reads them.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "grid/forwarding.hpp"
#include "grid/map.hpp"
#include "grid/placement.hpp"
#include "plan/exchange/trades.hpp"

namespace gridcast::plan {

// Bytes of the collective's vector.
struct Range {
  std::size_t offset = 0;
  std::size_t size = 0;

  std::size_t end() const { return offset + size; }
  bool operator==(const Range&) const = default;
};

// What algorithms are told of a job's spares, on its grid of homes (see homes.hpp).
struct SparesSeen {
  std::vector<NodeId> places;  // Ascending.
  // The places whose ranks have moved, each with the link that its holder lies on, if any. Like
  // cuts, these are hidden from whatever orders a sum.
  std::map<NodeId, std::optional<Link>> moved;
  // With four ports, copies follow the real map, so as to use a moved rank's own links. It is
  // hidden likewise.
  struct Real {
    Map map;
    std::vector<NodeId> holders;  // By place.

    bool operator==(const Real&) const = default;
  };
  std::optional<Real> real;

  bool operator==(const SparesSeen&) const = default;
};

// Where a communicator's collectives run.
struct CommTopology {
  Map map;
  std::vector<NodeId> members;  // Ascending, and all live. Other live nodes only forward.
  LinkSpeed speed;
  Forwarding forwarding = Forwarding::router;
  // Algorithms that the user asked for. One that cannot run here gives way to the cheapest.
  std::map<Collective, std::string> algorithms;
  Placement placement;
  std::optional<SparesSeen> spares;  // Only on a grid of homes.
  bool allows_rounds = true;
  bool assumes_placement = false;  // Nobody gave it, and sums are ordered for it just in case.

  // A link belongs to the node at its tail, so plans that send only to neighbours, or relay, can
  // never meet. A plan may borrow other nodes' links only if they have routers, and its members are
  // the whole map but for idle spares: the engine then keeps all other communicators' data off all
  // those nodes' links while it runs. See also as_planned().
  bool may_borrow() const {
    return forwarding == Forwarding::router &&
           members.size() + map.idle_nodes().size() == map.live_count();
  }
  // They save hops and cost messages, which pays where a hop is a write (see CommitTrees::lines()).
  bool prefers_rounds() const { return allows_rounds && forwarding != Forwarding::router; }
  bool has_four_ports() const { return forwarding == Forwarding::links; }
  bool operator==(const CommTopology&) const = default;
};

// Whether it may have listeners.
constexpr bool can_be_heard(Collective collective) {
  return collective == Collective::broadcast || collective == Collective::allgather ||
         collective == Collective::allreduce || collective == Collective::reduce ||
         collective == Collective::reduce_scatter;
}

// Every collective works on one vector of `bytes`:
//
//   collective      a node's input holds       its output must hold
//   broadcast       all of it (root)           all of it (the root too: it may have other ranks)
//   scatter         all of it (root)           its block
//   gather          its block                  all of it (root)
//   allgather       its block                  all of it
//   reduce          all of it                  all of it, combined (root)
//   allreduce       all of it                  all of it, combined
//   reduce_scatter  all of it                  its block, combined
//
// An exchange, a halo or an all-to-all has no one vector. Each node has an input and an output of
// its own (see Trades), and `bytes` is the longest of them all, or a halo's four sides.
//
// The engine runs no plan for a barrier, or when `bytes` is 0.
struct Problem {
  Collective collective = Collective::broadcast;
  std::size_t bytes = 0;
  std::size_t element = 1;  // Every offset, size and stride in a plan is a multiple of this.
  NodeId root{};
  // One for each of CommTopology::members, end to end in the order of their homes. Any may be
  // empty.
  std::vector<Range> blocks;
  std::shared_ptr<const Trades> trades;  // Only for those three.
  std::size_t unit = 1;                  // The bytes in one of their elements.
  // Of an allreduce that no commit follows. It may change the schedule, but never the bits.
  bool is_in_batch = false;
  // Of an allreduce by the program's own operation. That need not give every node the
  // same bytes, as in a struct's padding, so no two nodes may both work out a part of the result.
  bool is_custom = false;
  // Idle nodes, ascending, whose outputs must hold the whole result too. They have no input.
  std::vector<NodeId> listeners;

  bool operator==(const Problem& other) const {
    // The binding stops compiling when a member is added.
    const auto plain_members = [](const Problem& of) {
      const auto& [collective, bytes, element, root, blocks, trades, unit, is_in_batch, is_custom,
                   listeners] = of;
      return std::tie(collective, bytes, element, root, unit, is_in_batch, is_custom, blocks,
                      listeners);
    };
    return plain_members(*this) == plain_members(other) && are_equal(trades, other.trades);
  }
};

}  // namespace gridcast::plan
