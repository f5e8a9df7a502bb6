#include "launch/host/seats.hpp"

#include <gmock/gmock.h>

namespace gridcast::launch {
namespace {

using storage::DiskSet;
using storage::VoterChange;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr storage::Stamp kCheckpoint{{1, 1}, 5};
constexpr storage::Stamp kRecord{{1, 1}, 6};

// Each machine is a row, and has these ranks' parts. The last `idle` have only spares.
struct Rows {
  Rows(int columns, std::size_t idle, const std::vector<std::set<std::uint64_t>>& parts) {
    const Shape shape(static_cast<int>(parts.size()), columns, true);
    std::vector<NodeId> spares;
    for (std::size_t node = 0; node < shape.size(); ++node) {
      terms.nodes.push_back(node_id(node));
      terms.machine_of_node.push_back(node / columns);
      if (node / columns + idle >= parts.size()) spares.push_back(node_id(node));
    }
    terms.ranks = {shape, 1, Holders(spares)};
    for (std::size_t at = 0; at < parts.size(); ++at) {
      disks.push_back({.listing = {.disk = at + 1, .run = 1, .newest_record = kRecord},
                       .has_record = true,
                       .has_ranks = at + idle < parts.size()});
      disks[at].parts.emplace().add(kCheckpoint, parts[at]);
    }
  }

  // Each rank that moves, with its machine.
  std::map<Rank, std::size_t> seats() const {
    const auto ranks = static_cast<std::uint64_t>(terms.ranks.size());
    const storage::DiskRecord record{1, kRecord, kCheckpoint, ranks};
    const storage::DiskVerdict verdict = judge_disks(disks, record, {1, ranks});
    EXPECT_EQ(verdict.why, "");
    const Holders::Moves moves = seat_ranks(verdict, disks, record, terms);
    EXPECT_TRUE(terms.ranks.holders().allows(moves, terms.ranks.shape()));
    std::map<Rank, std::size_t> machines;
    for (const auto& [home, spare] : moves)
      machines[terms.ranks.rank_from(home)] = terms.machine_of_node[index(spare)];
    return machines;
  }

  std::vector<storage::SeenDisk> disks;
  SeatingTerms terms;
};

TEST(Seats, AreTheHomesIfNoIdleMachineHasAPart) {
  EXPECT_THAT(Rows(1, 1, {{0, 1}, {}, {2, 0}, {}}).seats(), IsEmpty());
}

TEST(Seats, AreWhereTheRanksWereWhenTheySaved) {
  EXPECT_THAT(Rows(1, 2, {{0, 1}, {}, {}, {1, 2}, {2, 0}}).seats(),
              ElementsAre(Pair(1, 3), Pair(2, 4)));
}

TEST(Seats, LetEachRankOfAMachineReadItsOwnPart) {
  EXPECT_THAT(Rows(2, 1, {{0, 1, 2, 3}, {}, {4, 5, 0, 1}, {2, 3, 4, 5}}).seats(),
              ElementsAre(Pair(2, 3), Pair(3, 3)));
}

TEST(Seats, GoFirstToRanksWhoseHomesAreAway) {
  Rows rows(1, 2, {{0, 1}, {}, {}, {}, {1, 2}});
  rows.disks[2].reach = storage::Reach::away;
  EXPECT_THAT(rows.seats(), ElementsAre(Pair(2, 4)));
}

TEST(Seats, PartRank0FromItsInputOnlyIfNoOtherDiskHasAPart) {
  Rows rows(1, 1, {{}, {1, 2}, {2, 0}, {0, 1}});
  EXPECT_THAT(rows.seats(), IsEmpty());
  rows.terms.rank_0_has_input = false;
  EXPECT_THAT(rows.seats(), ElementsAre(Pair(0, 3)));
  EXPECT_THAT(Rows(1, 1, {{}, {1}, {2}, {0}}).seats(), ElementsAre(Pair(0, 3)));
}

// It was created on the first.
VoterChange first_voters(const std::vector<storage::DiskName>& disks) {
  std::vector<storage::SeenDisk> founders;
  founders.reserve(disks.size());
  for (const storage::DiskName disk : disks) {
    founders.push_back(
        {.listing = {.disk = disk, .newest_record = disk == 1 ? kRecord : storage::Stamp()},
         .has_record = disk == 1,
         .host = std::to_string(founders.size())});
  }
  return judge_disks(founders, storage::DiskRecord{.run = 1, .stamp = kRecord, .disk_sets = {{1}}},
                     {.named_run = 1})
      .change;
}

TEST(FirstVoters, HaveTheRecordAndThenAppearBesideTheOld) {
  using Sets = std::vector<DiskSet>;
  EXPECT_THAT(first_voters({1, 3, 2}).steps,
              ElementsAre(Sets{{1}}, Sets{{1}, {1, 2, 3}}, Sets{{1, 2, 3}}));
}

TEST(FirstVoters, AreNoBareMountPointsBesideASharedFolder) {
  EXPECT_THAT(first_voters({1, 1, 2, 3}).steps, IsEmpty());
}

}  // namespace
}  // namespace gridcast::launch
