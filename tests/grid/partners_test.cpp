#include "grid/partners.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "played_faults.hpp"

namespace gridcast {
namespace {

// The last column is spare, and so many ranks have moved to any node that was free.
RankTable after_takeovers(const Shape& shape, int takeovers, std::mt19937& random) {
  std::vector<NodeId> spares(shape.rows);
  for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, shape.columns - 1);
  std::vector<NodeId> idle = spares;
  Holders::Moves moves;
  for (; takeovers > 0; --takeovers) {
    const NodeId home = Holders(spares).home_numbered(random() % (shape.size() - spares.size()));
    std::swap(moves.try_emplace(home, home).first->second, idle[random() % idle.size()]);
    if (moves[home] == home) moves.erase(home);
  }
  return {shape, 2, Holders(spares, moves)};
}

int most_copies(const std::vector<Rank>& partners) {
  std::vector<int> copies(partners.size());
  for (const Rank partner : partners) ++copies[partner];
  return std::ranges::max(copies);
}

played::Job job_of(const RankTable& ranks, const Placement& machines) {
  played::Job job{Map(ranks.shape()), machines};
  job.map.set_holders(ranks.holders());
  return job;
}

// On a mesh, one loss can take most ranks. The rest must then keep all their copies.
bool needs_two_copies(const RankTable& ranks, const Placement& machines) {
  if (ranks.shape().wrap) return false;
  const played::Job job = job_of(ranks, machines);
  return !played::one_copy_each_is_safe(job.holders(), job.in_any_order());
}

TEST(Partners, AreInAnotherRowColumnAndMachineAndKeepOneCopyEachWhereverRanksHaveMoved) {
  std::mt19937 random(1);
  for (const Shape shape : {Shape{4, 5}, {5, 6, false}, {8, 9}, {7, 7, false}, {64, 65}}) {
    for (const Placement& placement :
         {Placement::row_on_each_machine(shape), Placement::blocks(shape, 2, 2),
          Placement::blocks(shape, shape.rows, 1), Placement::spread(shape, 4)}) {
      for (const auto& [takeovers, ports] :
           {std::pair(0, 1), {1, 1}, {3, 1}, {300, 1}, {0, 4}, {3, 4}}) {
        const RankTable ranks = after_takeovers(shape, takeovers, random);
        const std::vector<Rank> partners = choose_partners(ranks, placement, ports);
        EXPECT_EQ(most_copies(partners), needs_two_copies(ranks, placement) ? 2 : 1)
            << shape.describe() << " after " << takeovers;
        FailureDomains on_disk(placement);
        on_disk.has_disks = true;
        EXPECT_EQ(most_copies(choose_partners(ranks, on_disk, ports)), most_copies(partners))
            << shape.describe();
        for (Rank rank = 0; rank < ranks.size(); ++rank) {
          const NodeId here = ranks.holder(rank);
          const NodeId there = ranks.holder(partners[rank]);
          ASSERT_TRUE(shape.row(here) != shape.row(there) &&
                      shape.column(here) != shape.column(there) && placement.separates(here, there))
              << shape.describe() << ", rank " << rank;
        }
      }
    }
  }
}

TEST(Partners, LeaveAMachineOfSeveralRowsByItsNearerSide) {
  const RankTable ranks(Shape{12, 6}, 1);
  for (const int rows : {2, 4}) {
    const auto partners = choose_partners(ranks, Placement::blocks(ranks.shape(), rows, 6));
    for (Rank rank = 0; rank < ranks.size(); ++rank)
      EXPECT_EQ(ranks.shape().apart(node_id(rank), node_id(partners[rank])).first, rows / 2);
  }
}

TEST(Partners, AreInAnotherRackToo) {
  std::mt19937 random(1);
  for (const Shape shape : {Shape{8, 9}, {12, 7, false}, {32, 33}}) {
    FailureDomains domains(Placement::row_on_each_machine(shape));
    domains.racks = Placement::blocks(shape, 4, shape.columns);
    for (const int takeovers : {0, 3}) {
      const RankTable ranks = after_takeovers(shape, takeovers, random);
      const std::vector<Rank> partners = choose_partners(ranks, domains);
      for (Rank rank = 0; rank < ranks.size(); ++rank) {
        const NodeId here = ranks.holder(rank);
        const NodeId there = ranks.holder(partners[rank]);
        ASSERT_TRUE(domains.racks.separates(here, there) &&
                    shape.column(here) != shape.column(there))
            << shape.describe() << ", rank " << rank;
      }
    }
  }
}

TEST(Partners, HeedAPlannedPlacementOnlyWhereThatCostsNothing) {
  FailureDomains domains;
  domains.planned = Placement({0, 1, 1, 0});
  EXPECT_EQ(choose_partners({Shape{2, 2}, 1}, domains), (std::vector{3, 2, 1, 0}));

  const RankTable ranks(Shape{6, 3}, 1);
  domains.planned = Placement::blocks(ranks.shape(), 2, 3);
  const std::vector<Rank> partners = choose_partners(ranks, domains);
  for (Rank rank = 0; rank < ranks.size(); ++rank) EXPECT_NE(rank / 6, partners[rank] / 6);
}

TEST(Partners, ForDisksLeaveEvenAMachineWithMostOfTheNodes) {
  const RankTable ranks(Shape{5, 3}, 1);
  FailureDomains domains(Placement::blocks(ranks.shape(), 4, 3));
  domains.has_disks = true;
  std::vector<Rank> writers = choose_partners(ranks, domains);
  EXPECT_EQ(most_copies(writers), 1);
  // No job outlives that machine, and copies in memory must be safe from all that it does outlive.
  const played::Job job = job_of(ranks, domains.machines);
  const played::FaultEndings endings = job.in_any_order();
  const std::vector<played::Nodes> holders = job.holders();
  EXPECT_TRUE(played::outlives((1U << 12U) - 1, endings));
  for (Rank rank = 0; rank < ranks.size(); ++rank)
    EXPECT_TRUE(played::outlives(holders[rank] | holders[writers[rank]], endings)) << rank;
  for (const auto [of, writer] : choose_disk_copies(ranks, domains)) writers[of] = writer;
  EXPECT_EQ(most_copies(writers), 4);
  for (Rank rank = 0; rank < ranks.size(); ++rank) EXPECT_NE(rank < 12, writers[rank] < 12);
}

TEST(Partners, OnAGridWithOneRowAreStillOtherNodes) {
  EXPECT_EQ(choose_partners({Shape{1, 5, false}, 1}, {}), (std::vector{2, 3, 4, 0, 1}));
  EXPECT_EQ(choose_partners({Shape{1, 1}, 2}, {}), (std::vector{0, 1}));
}

TEST(Partners, KeepTwoCopiesRatherThanOneFromTheirOwnRow) {
  const RankTable ranks(Shape{2, 3}, 1, Holders({node_id(5)}));
  const std::vector<Rank> partners = choose_partners(ranks, {});
  for (Rank rank = 0; rank < 5; ++rank) EXPECT_NE(rank / 3, partners[rank] / 3);
}

TEST(Partners, KeepTwoCopiesRatherThanOneFromTheirOwnRowOfThree) {
  const RankTable ranks(Shape{3, 3}, 1, Holders({node_id(5), node_id(6), node_id(7), node_id(8)}));
  const std::vector<Rank> partners = choose_partners(ranks, {});
  for (Rank rank = 0; rank < 5; ++rank) EXPECT_NE(rank / 3, partners[rank] / 3);
}

}  // namespace
}  // namespace gridcast
