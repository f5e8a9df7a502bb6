// `row-column`'s allreduce on a torus with a few dead nodes.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

Verdict prove_sum(const Map& map, std::size_t elements) {
  const Site site = asking_for(whole(map), Collective::allreduce, "row-column");
  const Proof proof = prove(site, problem_on(site, Collective::allreduce, elements, {}));
  EXPECT_EQ(proof.first.algorithm, "row-column");
  EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
  return proof.verdict;
}

Map without(Shape shape, std::initializer_list<int> dead) {
  Map map(shape);
  for (const int node : dead) map.set_live(node_id(node), false);
  return map;
}

TEST(RowColumnWithHoles, LoadsThePortsBesideALoneHoleWithOnePieceMoreAndRelaysNothing) {
  constexpr std::size_t kElements = 1 << 16;
  constexpr std::size_t kPieceBytes = 8 * kElements / 8;
  for (int hole = 0; hole < 64; ++hole) {
    SCOPED_TRACE(hole);
    const Traffic traffic = prove_sum(without({8, 8}, {hole}), kElements).traffic;
    EXPECT_LE(traffic.busiest_port(), (2 * 8 + 1) * kPieceBytes);
    EXPECT_EQ(traffic.relayed_bytes, 0);
  }
}

TEST(RowColumnWithHoles, IsRightWhereHolesTouchAtEverySize) {
  const Shape shape{5, 24};
  for (const Map& map : {without(shape, {29, 30, 31}), without(shape, {23, 0, 1}),
                         without(shape, {6, 30, 54}), without(shape, {3, 28, 100})}) {
    for (const std::size_t elements : {1, 25, 5'001, 1 << 20, 1 << 26}) {
      SCOPED_TRACE(elements);
      prove_sum(map, elements);
    }
  }
}

// Such a cut can leave the stand-in two links for the three ports that send to it.
TEST(RowColumnWithHoles, KeepsItsOrderAndNeverRelaysARingRoundOneCut) {
  constexpr std::size_t kElements = 1 << 16;
  const Map uncut = without({8, 8}, {19});
  const auto order = prove_sum(uncut, kElements).combining_order;
  for (const NodeId node : uncut.live_nodes()) {
    for (const Direction direction : {Direction::east, Direction::south}) {
      SCOPED_TRACE(uncut.shape().describe(node) + ", " + std::string(name(direction)));
      Map map = uncut;
      map.cut(node, direction);
      const Verdict verdict = prove_sum(map, kElements);
      EXPECT_EQ(verdict.combining_order, order);
      EXPECT_LT(verdict.traffic.busiest_port(), 1.3 * 2 * 8 * kElements);
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
