#include "plan/patterns/row/other_rows.hpp"

#include "plan/patterns/row/axis.hpp"
#include "plan/patterns/row/stream.hpp"

namespace gridcast::plan::row {
namespace {

// A root in the middle of a line carries the vector twice. It counts for a little more, since it
// can never make up for a delay, as the other ports of its row can.
constexpr std::size_t bytes_of_root(std::size_t vector) { return 9 * vector / 4; }

}  // namespace

std::vector<std::size_t> load_of_other_rows(const PlanContext& context, const Problem& problem) {
  const Axis axis(context);
  if (!axis.holds(context.members())) return {};
  const std::size_t trips = problem.collective == Collective::allreduce ? 2 : 1;
  std::vector<std::size_t> by_place(axis.length(), trips * problem.bytes);
  if (is_one_piece(problem.collective) && !axis.is_ring()) {
    // Where the ranks before the root are missing, it may be standing in for one of them.
    const std::size_t root = context.place(problem.root);
    const int first = root == 0 ? 1 : axis.place(context.members()[root - 1]) + 1;
    const int last = std::min(axis.place(problem.root), axis.length() - 2);
    for (int place = first; place <= last; ++place) by_place[place] = bytes_of_root(problem.bytes);
  }
  std::vector<std::size_t> loads(context.shape().size());
  for (std::size_t node = 0; node < loads.size(); ++node) {
    if (!context.is_member(node_id(node))) loads[node] = by_place[axis.place(node_id(node))];
  }
  return loads;
}

}  // namespace gridcast::plan::row
