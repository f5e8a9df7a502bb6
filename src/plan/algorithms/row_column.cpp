// Long reductions and allgathers on a rectangle of members: along the rows, and across them by the
// columns. Every flow joins neighbours, and on a torus each port carries about what the bound asks.
#include "grid/invariant.hpp"
#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"
#include "plan/row/other_rows.hpp"

namespace gridcast::plan {
namespace {

// Open rows use their links both ways, so one cut doubles the time, and a sum may not change its
// algorithm for a cut. This makes a mesh's sums take the snake, which is no slower.
constexpr double kRiskOfRelay = 1.25;
// Without routers a cut costs any sum some relays, and fewest if it loads all links. These are just
// enough to lose a tie to `row-column-halves` on a torus, and to `tree-packing` on a mesh.
constexpr double kRiskOnClosedRows = 1.02;
constexpr double kRiskOnOpenRows = 1.08;

double risk_of_cuts(const Lattice& lattice, const Ground& ground) {
  if (lattice.height() == 1) return 1;
  const bool closed = lattice.rows.front().closed();
  if (ground.site().forwarding == Forwarding::port) {
    return closed ? kRiskOnClosedRows : kRiskOnOpenRows;
  }
  return !closed && ground.may_borrow() ? kRiskOfRelay : 1;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const std::optional<Lattice>& lattice = ground.layout<Rectangle>().lattice;
  if (!lattice) return std::nullopt;
  Cost buckets = bucket_cost(*lattice, ground, problem);
  if (problem.collective == Collective::allreduce)
    buckets.port_bytes *= risk_of_cuts(*lattice, ground);
  return buckets;
}

void write(Plan& plan) {
  const std::optional<Lattice>& lattice = plan.ground().layout<Rectangle>().lattice;
  GRIDCAST_ASSERT(lattice);
  row::expect_other_rows(plan, 1);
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
