// Long reductions and allgathers on a rectangle of members: along the rows, and across them by the
// columns. Every flow joins neighbours, and on a torus each port carries about what the bound asks.
#include "base/invariant.hpp"
#include "plan/algorithm.hpp"
#include "plan/patterns/buckets.hpp"

namespace gridcast::plan {
namespace {

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const std::optional<Lattice>& lattice = context.layout<Rectangle>().lattice;
  if (!lattice) return std::nullopt;
  if (problem.collective == Collective::allreduce && !context.layout<Rectangle>().suits_allreduce)
    return std::nullopt;
  if (!buckets_fit(*lattice, problem)) return std::nullopt;
  return bucket_cost(*lattice, context, problem);
}

void write(Plan& plan) {
  const std::optional<Lattice>& lattice = plan.context().layout<Rectangle>().lattice;
  GRIDCAST_ASSERT(lattice);
  write_buckets(plan, *lattice);
}

}  // namespace

Algorithm row_column_algorithm() {
  return {.name = "row-column",
          .collectives = {Collective::allreduce, Collective::reduce_scatter, Collective::allgather},
          .summary = "buckets along the rows, overlapped with a lighter phase along the columns",
          .cost = cost,
          .write = write,
          .follows_moved_ranks = true};
}

}  // namespace gridcast::plan
