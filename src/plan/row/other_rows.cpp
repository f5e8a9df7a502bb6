#include "plan/row/other_rows.hpp"

#include "plan/row/axis.hpp"
#include "plan/row/stream.hpp"

namespace gridcast::plan::row {
namespace {

// A root in the middle of a line carries the vector twice. It counts for a little more, since it
// can never make up for a delay, as the other ports of its row can.
constexpr std::uint16_t kWeightOfRoot = 9 * Demand::kWeight / 4;

}  // namespace

void expect_other_rows(Plan& plan, std::size_t flows) {
  const Ground& ground = plan.ground();
  const Problem& problem = plan.problem();
  const Axis axis(ground);
  if (!axis.holds(ground.members())) return;
  std::vector<std::uint16_t> by_place(axis.length(), flows * Demand::kWeight);
  if (is_one_piece(problem.collective) && !axis.is_ring()) {
    // Where the ranks before the root are missing, it may be standing in for one of them.
    const std::size_t root = ground.place(problem.root);
    const int first = root == 0 ? 1 : axis.place(ground.members()[root - 1]) + 1;
    const int last = std::min(axis.place(problem.root), axis.length() - 2);
    for (int place = first; place <= last; ++place) by_place[place] = kWeightOfRoot;
  }
  std::vector<std::uint16_t> loads(ground.shape().size());
  for (std::size_t node = 0; node < loads.size(); ++node) {
    if (!ground.is_member(node_id(node))) loads[node] = by_place[axis.place(node_id(node))];
  }
  plan.expect_others(std::move(loads));
}

}  // namespace gridcast::plan::row
