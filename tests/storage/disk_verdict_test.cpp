#include "storage/disk_verdict.hpp"

#include <gmock/gmock.h>

#include <algorithm>

namespace gridcast::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Kind = DiskVerdict::Kind;

constexpr std::uint64_t kRun = 7;
constexpr std::uint64_t kRanks = 3;
constexpr Stamp kOldCheckpoint{{1, 1}, 10};
constexpr Stamp kOldRecord{{1, 1}, 11};
constexpr Stamp kCheckpoint{{1, 1}, 20};
constexpr Stamp kRecord{{1, 1}, 21};

// `stale` has missed the checkpoint, `behind` only its record, and `bare` has lost its parts.
enum class Fate : std::uint8_t {
  whole,
  behind,
  stale,
  bare,
  copied,
  old_backup,
  empty,
  unreadable,
  away,
  foreign
};
constexpr std::size_t kFates = 10;

// All machines vote. The last three had a rank each, with a copy of the next rank's part. The first
// three are the homes.
struct Arrangement {
  explicit Arrangement(std::vector<Fate> given) : fates(std::move(given)) {
    for (std::size_t at = 0; at < fates.size(); ++at) {
      voters.push_back(at + 1);
      disks.push_back(disk_at(at));
    }
  }

  std::set<std::uint64_t> written_at(std::size_t at) const {
    const std::size_t rank = fates.size() - 1 - at;
    return rank < kRanks ? std::set{rank, (rank + 1) % kRanks} : std::set<std::uint64_t>();
  }

  SeenDisk disk_at(std::size_t at) const {
    const Fate fate = fates[at];
    SeenDisk disk{.owner = std::to_string(at), .parts = PartList(), .has_ranks = at < kRanks};
    if (fate == Fate::empty) return disk;
    // What was last heard of a disk that is not here must count for nothing.
    if (fate == Fate::away) disk.reach = Reach::away;
    if (fate == Fate::unreadable) disk.reach = Reach::unreadable;
    const bool is_old = fate == Fate::stale || fate == Fate::old_backup;
    disk.has_record = true;
    disk.listing = {.disk = at + 1,
                    .run = fate == Fate::foreign ? kRun + 1 : kRun,
                    .newest_claim = kRecord.attempt,
                    .newest_record = is_old || fate == Fate::behind ? kOldRecord : kRecord,
                    .checkpoints = fate == Fate::bare || written_at(at).empty() ? 0U : 1U};
    if (fate == Fate::foreign) disk.listing.newest_record.attempt.number = 9;
    disk.listing.is_copy = fate == Fate::copied || fate == Fate::old_backup;
    if (disk.listing.is_copy) disk.listing.copy_of = disk.listing.disk;
    if (fate != Fate::bare)
      disk.parts.value().add(is_old ? kOldCheckpoint : kCheckpoint, written_at(at));
    return disk;
  }

  DiskRecord record(const Stamp& stamp) const {
    return {kRun, stamp, stamp == kRecord ? kCheckpoint : kOldCheckpoint, kRanks, 1, {voters}};
  }

  DiskVerdict judge(std::uint64_t named_run, bool lost_disks = false) const {
    std::optional<DiskRecord> newest;
    if (const auto teller = teller_among(disks, named_run))
      newest = record(disks[*teller].listing.newest_record);
    return judge_disks(disks, newest, {named_run, kRanks, 1, lost_disks});
  }

  std::size_t count(const std::set<Fate>& these) const {
    return std::ranges::count_if(fates, [&](Fate fate) { return these.contains(fate); });
  }

  std::vector<std::size_t> keepers() const {
    std::vector<std::size_t> found;
    for (std::size_t at = fates.size() - kRanks; at < fates.size(); ++at) {
      if (std::set{Fate::whole, Fate::behind, Fate::copied}.contains(fates[at]))
        found.push_back(at);
    }
    return found;
  }

  bool have_every_part(std::span<const std::size_t> machines) const {
    std::set<std::uint64_t> ranks;
    for (const std::size_t at : keepers()) {
      if (std::ranges::count(machines, at) > 0) ranks.merge(written_at(at));
    }
    return ranks.size() == kRanks;
  }

  std::vector<Fate> fates;
  DiskSet voters;
  std::vector<SeenDisk> disks;
};

// Of three to five disks, of which most had synced the newest record. To put backups in the place
// of all of those is to ask for the older checkpoint, so that is left out.
void for_every_arrangement(const std::function<void(const Arrangement&)>& check) {
  for (std::size_t machines = kRanks, count = 1000; machines <= 5; ++machines, count *= kFates) {
    for (std::size_t number = 0; number < count && !testing::Test::HasFailure(); ++number) {
      std::vector<Fate> fates;
      for (std::size_t rest = number; fates.size() < machines; rest /= kFates)
        fates.push_back(static_cast<Fate>(rest % kFates));
      const Arrangement disks(fates);
      const std::size_t missed = disks.count({Fate::stale, Fate::behind});
      if (2 * missed < machines && missed + disks.count({Fate::old_backup}) < machines)
        check(disks);
      EXPECT_FALSE(testing::Test::HasFailure()) << machines << " disks, last first: " << number;
    }
  }
}

TEST(DiskVerdict, NeverGoesBackBehindAConfirmedCheckpoint) {
  for_every_arrangement([](const Arrangement& it) {
    const DiskVerdict verdict = it.judge(kRun);
    EXPECT_NE(verdict.kind, Kind::afresh);
    EXPECT_EQ(verdict.why.empty(), verdict.may_begin());
    if (verdict.kind != Kind::restore) return;
    EXPECT_EQ(it.disks[teller_among(it.disks, kRun).value()].listing.newest_record, kRecord);
  });
}

TEST(DiskVerdict, SeatsEveryDiskWithAPartAndFirstThoseThatSuffice) {
  for_every_arrangement([](const Arrangement& it) {
    const DiskVerdict verdict = it.judge(kRun);
    if (verdict.kind != Kind::restore) return;
    const auto needed = std::span(verdict.seats).first(verdict.needed);
    EXPECT_LE(needed.size(), kRanks);
    EXPECT_TRUE(it.have_every_part(needed));
    EXPECT_TRUE(std::ranges::any_of(
        needed, [&](std::size_t at) { return it.disks[at].listing.newest_record == kRecord; }));
    EXPECT_THAT(verdict.seats, testing::IsSupersetOf(it.keepers()));
  });
}

TEST(DiskVerdict, RestoresWheneverMostDisksAndAllPartsAreHere) {
  for_every_arrangement([](const Arrangement& it) {
    const std::size_t originals = it.count({Fate::whole, Fate::behind, Fate::stale, Fate::bare});
    const bool are_enough =
        2 * originals > it.fates.size() ||
        originals + it.count({Fate::copied, Fate::old_backup}) == it.fates.size();
    const bool has_record = it.count({Fate::whole, Fate::bare, Fate::copied}) > 0;
    if (are_enough && has_record && it.have_every_part(it.keepers())) {
      EXPECT_EQ(it.judge(kRun).kind, Kind::restore);
    }
  });
}

TEST(DiskVerdict, RefusesACheckpointOnlyIfNoDiskCouldYetCome) {
  for_every_arrangement([](const Arrangement& it) {
    if (it.count({Fate::empty, Fate::foreign}) == it.fates.size()) return;
    const bool all_are_here =
        it.count({Fate::whole, Fate::behind, Fate::stale, Fate::bare}) == it.fates.size();
    EXPECT_EQ(it.judge(kRun).kind == Kind::refuse,
              all_are_here && !it.have_every_part(it.keepers()));
  });
}

TEST(DiskVerdict, BeginsAJobWithNoNameAfreshOnlyIfAllDisksAreEmpty) {
  for_every_arrangement([](const Arrangement& it) {
    const Kind kind = it.judge(0).kind;
    const std::size_t foreign = it.count({Fate::foreign});
    if (it.count({Fate::empty}) == it.fates.size()) {
      EXPECT_EQ(kind, Kind::afresh);
    } else if (foreign == 0) {
      EXPECT_EQ(kind, it.judge(kRun).kind);
    } else if (foreign + it.count({Fate::empty, Fate::away, Fate::unreadable}) < it.fates.size()) {
      EXPECT_EQ(kind, Kind::refuse);
    }
  });
}

TEST(DiskVerdict, WaitsOnlyForALateMachinesPartsIfDisksAreSaidToBeLost) {
  EXPECT_EQ(Arrangement({Fate::away, Fate::away, Fate::whole, Fate::whole}).judge(kRun, true).kind,
            Kind::restore);
  // A machine that is only late may still have its disk.
  EXPECT_EQ(Arrangement({Fate::empty, Fate::away, Fate::whole}).judge(kRun, true).kind, Kind::wait);
  const DiskVerdict verdict =
      Arrangement({Fate::empty, Fate::empty, Fate::whole}).judge(kRun, true);
  EXPECT_EQ(verdict.kind, Kind::refuse);
  EXPECT_THAT(verdict.why, HasSubstr("rank 2's part"));
}

TEST(DiskVerdict, MovesNoRankForASharedFolder) {
  Arrangement it(std::vector(4, Fate::whole));
  it.voters = {1};
  for (SeenDisk& disk : it.disks) {
    disk.listing.disk = 1;
    disk.parts.emplace().add(kCheckpoint, {0, 1, 2});
  }
  it.disks[0].has_ranks = false;
  EXPECT_THAT(it.judge(kRun).seats, ElementsAre(1));
}

TEST(DiskVerdict, RefusesACheckpointOfAnotherGrid) {
  const Arrangement it(std::vector(3, Fate::whole));
  EXPECT_EQ(judge_disks(it.disks, it.record(kRecord), {kRun, kRanks, 2}).kind, Kind::refuse);
}

}  // namespace
}  // namespace gridcast::storage
