// Gives each flow its links, so that no two ports ever send over the same one.
#pragma once

#include <optional>
#include <vector>

#include "grid/route.hpp"
#include "plan/ways.hpp"

namespace gridcast::plan {

// Who sends to whom. Flows from one node may share links, since its port sends a packet at a time.
struct Demand {
  struct Ends {
    NodeId from{};
    NodeId to{};
    std::size_t bytes = 0;            // In the whole collective, over all its subflows.
    bool light = false;               // It gives way to other flows, and may be given a forwarder.
    std::size_t window = 0;           // In bytes, of each subflow.
    bool ends_before_totals = false;  // See Plan::end_before_totals().
    bool leaves_listener = false;     // Which cannot be another flow's forwarder.
  };

  std::vector<Ends> flows;
  // Routes that the algorithm chose, by index into `flows`. It answers for any links they share.
  std::vector<std::pair<std::size_t, Route>> chosen;
  // Routes that it laid over the real map, likewise, for flows that the nodes on the way relay.
  std::vector<std::pair<std::size_t, Route>> laid;
  // By node, the bytes that other communicators are expected to put on its port. Empty if none.
  std::vector<std::size_t> others;
  std::size_t packet_bytes = 1;
  // Whether the plan has enough in flight to gain by long ways round. See split_relays.hpp.
  bool splits_relays = false;
  bool hands_links_over = false;  // So a writer must hear from its reader itself.
};

// In order of preference, a flow takes: the route that was laid or chosen for it, if that is alive
// and allowed; the link to its neighbour; a detour over links that no other port uses, moving other
// flows aside if need be, light ones first; or a relay through the ports on its way. Without
// `borrow`, every flow of several hops is relayed. Of several detours or relays it takes the
// cheapest (see congestion.hpp). If moving others aside overloads a network, all is routed again
// without that, and the better routes are kept.
//
// A flow that a slow link would hold up is then routed again, in sixteen parts. Each takes the
// cheapest way, whether that is the slow link, a detour or a relay. So the same prices decide
// whether the link is kept, avoided, or shared with other ways.
//
// Each of those searches has a StepBudget. If the first runs out, no flow borrows, and all are
// relayed. If the second does, flows stay whole on their slow links.
class Routing {
 public:
  Routing(const CommTopology& topology, const Demand& demand, bool borrow);

  // Nothing unless every flow has a sound link to its end.
  static std::optional<Routing> between_neighbours(const Map& map, const Demand& demand);

  // Routes the same demand over another map. Forwarders are part of a plan's lanes, so every flow
  // keeps the forwarder that it has, and none gets a new one.
  Routing moved_to(const CommTopology& topology, Demand demand, bool borrow) const;

  const Ways& ways() const { return ways_; }
  const FlowRoute& way(std::size_t flow) const { return ways_[flow]; }
  bool borrows_links() const { return borrows_links_; }
  bool has_forwarders() const { return has_forwarders_; }
  std::size_t relayed_flows() const { return relayed_flows_; }
  // If relays were split, what the fullest port then takes. Otherwise nothing.
  Duration time_for_relays() const { return time_for_relays_; }
  // The slow links that were given more than they can carry, if the other ways had no room for the
  // rest. A schedule that leaves these out may then be faster.
  const std::vector<Link>& bottlenecks() const { return bottlenecks_; }

 private:
  Routing() = default;
  void take_ways(Ways ways);

  Ways ways_;
  std::vector<Link> bottlenecks_;
  bool borrows_links_ = false;
  bool has_forwarders_ = false;
  std::size_t relayed_flows_ = 0;
  Duration time_for_relays_{};
};

}  // namespace gridcast::plan
