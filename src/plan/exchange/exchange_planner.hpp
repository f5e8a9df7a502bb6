// Plans exchanges, halos and all-to-alls.
//
// Each trade is one channel from its sender to its receiver, with a lane of its own at each end.
// No lane waits for another, so no exchange can deadlock, and a node on the way needs no part in
// the plan. All that there is to choose is the routes:
//
//   balanced   Every node knows all trades, and finds the same routes for all (balancing.hpp).
//   direct     A node knows only its own trades, and relays each along a plain route.
//   express    Likewise, but most nodes trade with most, and routers help (express_lanes.hpp).
//
// The last two level their routes if the call is long enough (spread_routes.hpp).
#pragma once

#include <list>
#include <optional>

#include "plan/exchange/balancing.hpp"
#include "plan/exchange/spread_routes.hpp"
#include "plan/planner.hpp"

namespace gridcast::plan {

class ExchangePlanner {
 public:
  // Lanes and channels follow from `first`, and only the routes from `topology`. So an exchange
  // that is under way can go on with the program for a later map.
  Program program(const CommTopology& first, const CommTopology& topology, const Problem& problem,
                  NodeId member);
  // These two need the trades of all members.
  Load load(const CommTopology& topology, const Problem& problem);
  Choice explain(const CommTopology& topology, const Problem& problem);

 private:
  // Nodes in one process share a planner, and ask for the same routes one after another.
  struct Latest {
    Map map;
    std::shared_ptr<const Trades> trades;
    std::size_t unit = 0;
    std::size_t packet_bytes = 0;
    TradeRoutes routes;
    std::uint64_t hash = 0;
    std::size_t most_senders = 0;
  };
  struct Sizing {
    Cost cost;                            // It sets the packets' size.
    std::optional<double> crowd;          // The bytes that cross the fullest relay, if too many.
    std::size_t routed_packet_bytes = 0;  // The size that routes are chosen for.
  };

  Sizing sizing_for(const CommTopology& topology, const Problem& problem);
  const Latest& routes_for(const CommTopology& topology, const Problem& problem,
                           std::size_t packet_bytes);

  // Null unless they are worth finding.
  const SpreadRoutes* spread_routes_for(const CommTopology& topology, const Problem& problem);

  std::list<Latest> latest_;
  std::optional<SpreadRoutes> spread_;
};

}  // namespace gridcast::plan
