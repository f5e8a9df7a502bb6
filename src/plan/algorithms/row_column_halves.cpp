// A long allreduce on a torus without routers: `row-column` twice at once, with the first half of
// the vector going along the rows first, and the second half along the columns first.
//
// It moves the same bytes through every port as `row-column` does, over twice as many links. That
// matters once a link is cut, since a sum may not change its order, and the link's bytes must be
// relayed through ports that are already full. Spread over the three ways round, they add a sixth
// to those ports' load, where `row-column` adds a third.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/patterns/buckets.hpp"

namespace gridcast::plan {
namespace {

// Short rows cannot hide the depth of long columns, and one half would have those.
constexpr std::size_t kMostOblong = 2;
// Any larger, and the windows of both halves would leave the rings too little lag.
constexpr double kLargestPacket = 96 << 10;

struct Halves {
  explicit Halves(const PlanContext& context) {
    const std::optional<Lattice>& found = context.layout<Rectangle>().lattice;
    if (!found || !found->rows.front().closed() || !found->columns.front().closed()) return;
    if (found->height() < 3 || found->width() > kMostOblong * found->height()) return;
    lattices = {*found, found->transposed()};
  }

  std::vector<Lattice> lattices;  // None, or one for each half.
};

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  if (context.topology().forwarding == Forwarding::router) return std::nullopt;
  // Packets are rounded up to whole elements, which may add nearly one.
  if (static_cast<double>(problem.element) > kLargestPacket / 4) return std::nullopt;
  const std::vector<Lattice>& lattices = context.layout<Halves>().lattices;
  if (lattices.empty()) return std::nullopt;
  const Cost rows_first = bucket_cost(lattices.front(), context, problem);
  Cost both = bucket_cost(lattices.back(), context, problem);
  both.port_bytes = (both.port_bytes + rows_first.port_bytes) / 2;
  both.largest_packet = std::min(rows_first.largest_packet / 2, kLargestPacket);
  return both;
}

void write(Plan& plan) {
  const std::vector<Lattice>& lattices = plan.context().layout<Halves>().lattices;
  for (std::size_t half = 0; half < lattices.size(); ++half) {
    allreduce(plan, lattices[half], half, lattices.size());
  }
}

}  // namespace

Algorithm row_column_halves_algorithm() {
  return {.name = "row-column-halves",
          .collectives = {Collective::allreduce},
          .summary = "half of the vector along the rows first, and half along the columns first",
          .cost = cost,
          .write = write,
          .follows_moved_ranks = true};
}

}  // namespace gridcast::plan
