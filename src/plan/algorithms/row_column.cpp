// Long reductions and allgathers on a rectangle of members: along the rows, and across them by the
// columns. Every flow joins neighbours, and on a torus each port carries about what the bound asks.
#include "grid/invariant.hpp"
#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"
#include "plan/row/other_rows.hpp"

namespace gridcast::plan {
namespace {

// A sum may not change its algorithm for a cut. Open rows use their links both ways, so one cut
// doubles the time, and the snake, packed trees or a `line` are little slower. Without routers a
// cut costs closed rows some relays too, and twice those of `row-column-halves`.
constexpr double kRiskOnOpenRows = 0.08;
constexpr double kRiskOnClosedRows = 0.02;

double risk_of_cuts(const Lattice& lattice, const Ground& ground) {
  const bool closed = lattice.rows.front().closed();
  if (lattice.height() == 1) return closed || ground.may_borrow() ? 0 : kRiskOnOpenRows / 2;
  if (!closed) return kRiskOnOpenRows;
  return ground.site().forwarding == Forwarding::port ? kRiskOnClosedRows : 0;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const std::optional<Lattice>& lattice = ground.layout<Rectangle>().lattice;
  if (!lattice) return std::nullopt;
  Cost buckets = bucket_cost(*lattice, ground, problem);
  if (problem.collective == Collective::allreduce) buckets.risk = risk_of_cuts(*lattice, ground);
  return buckets;
}

void write(Plan& plan) {
  const std::optional<Lattice>& lattice = plan.ground().layout<Rectangle>().lattice;
  GRIDCAST_ASSERT(lattice);
  row::expect_other_rows(plan);
  write_buckets(plan, *lattice);
}

}  // namespace

Algorithm row_column_algorithm() {
  return {.name = "row-column",
          .collectives = {Collective::allreduce, Collective::reduce_scatter, Collective::allgather},
          .summary = "buckets along the rows, overlapped with a lighter phase along the columns",
          .cost = cost,
          .write = write,
          .favoured = true};
}

}  // namespace gridcast::plan
