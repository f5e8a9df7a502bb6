// Finds the algorithm with the lowest score, while working out as little as it can about the rest.
//
// A bid is worked out in steps, each dearer than the last, and none lowers its score:
//
//   1. Algorithm::least_cost, from the members' Extent alone.
//   2. Algorithm::cost, which may lay the schedule out.
//   3. Writing its flows, whose ends show the least that routers and networks must carry.
//   4. Routing them, which gives their Load.
//
// The bid in the lead always takes the next step, so the first to take them all has won. One that
// is far ahead is spared the last. All of it
// looks only at `ground`. For a reduction that hides the cuts, so they cannot change its bits.
//
// A reduction must therefore live with its algorithm when a link is cut. So the bids that come
// close to the winner are routed once more, each with one of its full links cut, and the best of
// those wins.
#pragma once

#include "plan/algorithm.hpp"

namespace gridcast::plan {

struct Estimate {
  const Algorithm* algorithm = nullptr;
  std::optional<Cost> cost;  // Nothing if it cannot run here.
  Prediction prediction;
  std::optional<Routing> routing;        // On the ground's own map, once it has been routed.
  std::optional<double> score_with_cut;  // If that decided the contest.

  double score() const;
};

// What the user asked for, or nothing.
std::string_view asked_for(const CommTopology& topology, Collective collective);
// Laying out the rivals for each new root would take longer than the shortest collectives do. So
// the first algorithm in the table, which can run anywhere, takes those unopposed. Not so an
// allgather or a reduce-scatter, whose blocks are far shorter than the vector that a tree would
// carry.
bool is_unopposed(const CommTopology& topology, const Problem& problem);

Estimate winning_estimate(const PlanContext& context, const Problem& problem);
// The same winner first, and then the rest from the cheapest, all worked out in full.
std::vector<Estimate> all_estimates(const PlanContext& context, const Problem& problem);

}  // namespace gridcast::plan
