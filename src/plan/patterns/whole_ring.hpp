// One ring through all the members.
#pragma once

#include "plan/cost.hpp"
#include "plan/patterns/lattice.hpp"
#include "plan/patterns/walk.hpp"

namespace gridcast::plan {

// The walk from `start`, as a tree with no branches.
struct Chain {
  Chain(const PlanContext& context, NodeId start);

  // Of a pipeline along it.
  Cost cost(const Problem& problem) const;

  Edges edges;
  std::size_t hops = 0;
};

// The chain from the first member, closed. It is a lattice of one row.
struct WholeRing {
  explicit WholeRing(const PlanContext& context);

  // Of buckets that go round it.
  Cost cost(const PlanContext& context, const Problem& problem) const;

  Lattice lattice;
  std::size_t hops = 0;
};

}  // namespace gridcast::plan
