// Long reductions and allgathers on a rectangle of members: along the rows, and across them by the
// columns. Every flow joins neighbours, and on a torus each port carries about what the bound asks.
#include "grid/invariant.hpp"
#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"

namespace gridcast::plan {
namespace {

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const std::optional<Lattice>& lattice = ground.layout<Rectangle>().lattice;
  if (!lattice) return std::nullopt;
  if (problem.collective == Collective::allreduce && !ground.layout<Rectangle>().suits_allreduce)
    return std::nullopt;
  return bucket_cost(*lattice, ground, problem);
}

void write(Plan& plan) {
  const std::optional<Lattice>& lattice = plan.ground().layout<Rectangle>().lattice;
  GRIDCAST_ASSERT(lattice);
  write_buckets(plan, *lattice);
}

}  // namespace

Algorithm row_column_algorithm() {
  return {.name = "row-column",
          .collectives = {Collective::allreduce, Collective::reduce_scatter, Collective::allgather},
          .summary = "buckets along the rows, overlapped with a lighter phase along the columns",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
