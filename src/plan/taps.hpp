// How listeners get a call's result from any plan, without a change to what is combined.
//
// Each listener follows one member, its *host*: it makes the same writes to its output, in the same
// order. A host's port is usually full, so it cannot send the result a second time. Instead it
// sends its heaviest stream by way of the listeners, which pass all of it on, and keep what the
// host kept. Only the few pieces that the host keeps and does not pass on are extra.
//
//     without listeners     a spare column         a spare row
//     a → h → x             a → h → L → x          a → h   x
//                                                      ↓   ↑
//                                                      L → L
//
// A host whose port has room feeds them with no such detour. In a reduce, that is the root. No
// member has the whole result of a reduce-scatter, so its blocks are first gathered to one.
//
// A listener waits only where its host would have waited for the same reader, so a plan that cannot
// deadlock stays so.
#pragma once

#include "plan/routing.hpp"

namespace gridcast::plan {

// The idle nodes, but for those whose slow port would hold up every call. Ascending.
std::vector<NodeId> listeners_on(const Map& map);

struct Tap {
  NodeId host{};
  std::vector<NodeId> listeners;  // In the order in which the bytes pass them.
  std::optional<NodeId> reader;   // The host's flows to this member go through the listeners.
  std::size_t bytes = 0;          // From the host to the first listener, by estimate.
  // If the host's sums cut through the listeners' routers ahead of its totals, the hops of both.
  std::vector<Direction> way;

  bool diverts(const Demand::Ends& flow) const {
    return flow.from == host && flow.to == reader && !flow.light && !flow.ends_before_totals;
  }
  bool lets_by(const Demand::Ends& flow) const {
    return flow.from == host && flow.to == reader && flow.ends_before_totals;
  }
};
using Taps = std::vector<Tap>;

// For the flows of a plan without listeners, between real nodes. No member is the host of two.
Taps choose_taps(const CommTopology& topology, const Problem& problem, const Demand& demand,
                 bool borrows);
// The host of a listener, and any other node itself.
NodeId host_of(const Taps& taps, NodeId node);

}  // namespace gridcast::plan
