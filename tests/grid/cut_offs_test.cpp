// Strikes every row, column and machine in turn, and looks at who is left with a majority.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "grid/partners.hpp"
#include "grid/paths.hpp"

namespace gridcast {
namespace {

// Empty if no majority is left.
std::set<NodeId> survivors(Map map, const Placement& placement, std::size_t lost) {
  const std::size_t voters = map.live_count();
  for (const NodeId node : map.live_nodes()) map.set_live(node, placement.machine(node) != lost);
  for (const NodeId start : map.live_nodes()) {
    const Paths paths(map, start);
    std::set<NodeId> piece;
    for (const NodeId node : map.live_nodes()) {
      if (paths.reaches(node)) piece.insert(node);
    }
    if (2 * piece.size() > voters) return piece;
  }
  return {};
}

void expect_to_outlive_each_loss(const Map& map, const FailureDomains& domains) {
  const Shape& shape = map.shape();
  const RankTable ranks(map, 1);
  const std::vector<Rank> partners = choose_partners(ranks, domains);
  for (const Placement& kind :
       {Placement::row_on_each_machine(shape), Placement::blocks(shape, shape.rows, 1),
        domains.machines, domains.racks}) {
    for (std::size_t lost = 0; lost < kind.machines(); ++lost) {
      const std::set<NodeId> left = survivors(map, kind, lost);
      for (Rank rank = 0; rank < ranks.size() && !left.empty(); ++rank) {
        ASSERT_TRUE(left.contains(ranks.holder(rank)) ||
                    left.contains(ranks.holder(partners[rank])))
            << shape.describe() << " on " << domains.machines.machines() << " machines: rank "
            << rank << " goes with number " << lost << " of " << kind.machines();
      }
    }
  }
}

TEST(CutOffs, NeverTakeAStateWithItsCopyOnAnyGridOrMachines) {
  for (int size = 0; size < 2 * 9 * 9; ++size) {
    const Shape shape{static_cast<std::uint16_t>(1 + size % 9),
                      static_cast<std::uint16_t>(1 + size / 9 % 9), size >= 9 * 9};
    expect_to_outlive_each_loss(Map(shape), Placement::blocks(shape, 2, 2));
    for (std::size_t machines = 1; machines <= std::min<std::size_t>(9, shape.size()); ++machines)
      expect_to_outlive_each_loss(Map(shape), Placement::spread(shape, machines));
  }
}

TEST(CutOffs, AreAvoidedWhereverRanksHaveMovedAndWhicheverSpareDiesLater) {
  std::mt19937 random(1);
  for (const Shape shape : {Shape{4, 5, false}, {6, 4, false}, {7, 7, false}, {8, 9, false}}) {
    std::vector<NodeId> spares(shape.rows);
    for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, shape.columns - 1);
    Holders::Moves moves;
    for (const NodeId spare : spares) {
      Map map(shape);
      map.set_holders(Holders(spares, moves));
      map.set_live(spare, false);
      expect_to_outlive_each_loss(map, Placement::row_on_each_machine(shape));
      moves[shape.node(shape.row(spare), static_cast<int>(random() % (shape.columns - 1)))] = spare;
    }
  }
}

TEST(CutOffs, AreAvoidedOnATorusThatHasLostARowBefore) {
  const Shape shape{7, 3};
  const auto row = [&](int at) {
    return std::vector{shape.node(at, 0), shape.node(at, 1), shape.node(at, 2)};
  };
  FailureDomains domains;
  domains.dead = row(2);
  Holders::Moves moves;
  Map map(shape);
  for (const NodeId node : domains.dead) {
    map.set_live(node, false);
    moves[node] = shape.node(6, shape.column(node));
  }
  map.set_holders(Holders(row(6), moves));
  expect_to_outlive_each_loss(map, domains);
}

TEST(CutOffs, AreAvoidedOnATorusWhoseRingsAreCut) {
  Map map({6, 3});
  for (int column = 0; column < 3; ++column) map.cut(node_id(column), Direction::south);
  FailureDomains domains;
  domains.cuts = map.cuts();
  expect_to_outlive_each_loss(map, domains);
}

TEST(CutOffs, AreAvoidedForRacksToo) {
  const Shape shape{12, 4};
  std::vector<std::uint16_t> racks(shape.size());
  for (std::size_t node = 0; node < racks.size(); ++node)
    racks[node] = node / 4 == 3 ? 0 : node / 4;
  FailureDomains domains;
  domains.racks = Placement(racks);  // Rows 1 and 2 lie between the two of rack 0.
  expect_to_outlive_each_loss(Map(shape), domains);
}

TEST(CutOffs, LeaveEachNodeOfAWholeMeshOneCopy) {
  for (const Shape shape : {Shape{1, 7, false}, {5, 5, false}, {6, 3, false}, {32, 33, false}}) {
    const std::vector<Rank> partners = choose_partners({shape, 1}, {});
    EXPECT_EQ(std::set(partners.begin(), partners.end()).size(), shape.size());
  }
}

}  // namespace
}  // namespace gridcast
