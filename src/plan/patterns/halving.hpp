// An allreduce of middle length on a small rectangle of nodes without routers, in the fewest steps
// that keep each port near its bound (after Rabenseifner, "Optimization of collective reduction
// operations", 2004). A ring through 4x4 nodes takes 30 steps in a row, and this takes 4 to 7.
//
// The members trade in *stages*: along their rows, and then along their columns. A ring of four is
// two stages of pairs, so 4x4 is a hypercube. Every flow joins neighbours.
//
//   0 <-> 1     2 <-> 3      and then      1 <-> 2     3 <-> 0
//
// 1. In each of the first stages, a line cuts its part of the vector into a piece for each node.
//    Each piece is summed toward its node, from both sides.
// 2. Once the parts are so short that a step costs more than their bytes, the nodes of each line
//    that is left send each other their whole parts, and all add them up in the line's order.
//    A custom operation never does that.
// 3. The totals spread back through the stages of step 1, in reverse.
//
// journal/decisions/middle-sums.md has the measurements.
#pragma once

#include "plan/cost.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {

// Nothing unless the members fill a small rectangle, and the vector fits the windows whole.
std::optional<Cost> cost_of_halving(const PlanContext& context, const Problem& problem);
// The algorithm that is the fastest on real ports for a sum, a broadcast or a reduce of middle
// length: this one, or the spanning tree in whole packets. Otherwise nothing. No other is then
// weighed, since the model of cost knows nothing of the kernel's time for a step, and takes a rate
// that nobody gave for a slow one.
std::string_view choice_for_middle_length(const PlanContext& context, const Problem& problem);

void sum_by_halving(Plan& plan);

}  // namespace gridcast::plan
