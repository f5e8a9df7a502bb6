// Which disks become voters, and which may stand for them.
#include <gmock/gmock.h>

#include <fstream>

#include "disk_job.hpp"
#include "storage/disk_errand.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using storage::choose_voters;
using testing::ElementsAre;
using testing::HasSubstr;

void merge(const fs::path& from, const fs::path& into) {
  fs::copy(from, into, fs::copy_options::recursive | fs::copy_options::skip_existing);
}

TEST(Voters, AreAllTheDisksHereUnlessOneHasAllParts) {
  EXPECT_THAT(choose_voters({.holders = {3, 1, 3}, .others = {2}}, {1}), ElementsAre(1, 2, 3));
  EXPECT_THAT(choose_voters({.holders = {3, 3}, .others = {1, 2}}, {3}), ElementsAre(3));
}

TEST(Voters, LeaveOutAnIdleDiskThatWouldMakeThemEven) {
  EXPECT_THAT(choose_voters({.holders = {1, 2}, .others = {3, 4}}, {1, 2, 4}),
              ElementsAre(1, 2, 4));
}

TEST(Voters, AreNoMajorityIfTheyAreHalf) {
  const storage::Votes half{.originals = {1, 2}, .folders = {{1}, {2}}};
  EXPECT_THAT(lack_of_majority({.disk_sets = {{1, 2, 3, 4}}}, half), HasSubstr("only 2 of"));
}

TEST(Voters, KeepOneThatIsAwayOnlyIfTwoWouldBeLeft) {
  EXPECT_THAT(choose_voters({.holders = {1, 2}, .is_any_away = true}, {1, 2, 3}),
              ElementsAre(1, 2, 3));
  EXPECT_THAT(choose_voters({.holders = {1, 2, 3}, .is_any_away = true}, {1, 2, 3, 4}),
              ElementsAre(1, 2, 3));
}

TEST(Voters, ThatAreTwoLeaveTheSecondVoteWithTheSenior) {
  EXPECT_THAT(choose_voters({.holders = {1, 2}}, {2}), ElementsAre(1, 2, 2));
  EXPECT_THAT(choose_voters({.holders = {1, 2}}, {1, 2, 2}), ElementsAre(1, 2, 2));
  EXPECT_THAT(choose_voters({.holders = {2, 1}}, {1, 2}), ElementsAre(1, 2, 2));
}

// The junior's folder is exchanged for an empty one under a running job, and put back afterwards.
void save_without_the_junior(const DiskJob& job, int mark) {
  job.run([&](Communicator& world) {
    Marked old(world.rank(), 0);
    EXPECT_TRUE(world.restore(old.state()));
    if (world.rank() == 0) fs::rename(job.disk(1), job.disk(8));
    EXPECT_TRUE(world.barrier());
    EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()));
    EXPECT_TRUE(world.flush());
  });
  fs::rename(job.disk(1), job.disk(9));
  fs::rename(job.disk(8), job.disk(1));
}

TEST(TwoDisks, BeginNoJobWithTheSeniorAloneUnlessItIsToldTo) {
  DiskJob job;
  job.shape = {2, 2};
  job.save(1);
  job.disk_of_row = {0, 2};
  EXPECT_THAT(job.restored(), HasSubstr("only 1 of the run's 2 disks"));
  job.settings.lost_disks = true;
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(TwoDisks, GoOnWithoutTheJuniorWhichThenCannotTakeTheRunBack) {
  DiskJob job;
  job.shape = {2, 2};
  job.save(1);
  save_without_the_junior(job, 2);
  job.disk_of_row = {3, 1};
  EXPECT_THAT(job.restored(), HasSubstr("only 1 of the run's 2 disks"));
  job.disk_of_row = {0, 9};
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(TwoDisks, DoNotGoOnFromABackupOfTheSenior) {
  DiskJob job;
  job.shape = {2, 2};
  job.save(1);
  merge(job.disk(0), job.disk(2));
  job.save(2);
  job.disk_of_row = {2, 3};
  EXPECT_THAT(job.restored(), HasSubstr("1 of them as a copy"));
}

TEST(TwoDisks, DoNotGoOnFromABackupOfTheSeniorBesideAJuniorThatItHadReplaced) {
  DiskJob job;
  job.shape = {2, 2};
  job.save(1);
  merge(job.disk(0), job.disk(2));
  save_without_the_junior(job, 2);
  job.disk_of_row = {2, 1};
  EXPECT_THAT(job.restored(), HasSubstr("is here only as a copy"));
}

TEST(MergedFolders, CountForEachOfTheirDisksButOnlyIfNoneIsMissing) {
  for (const int into : {0, 3}) {  // One of the run's, or a new one.
    DiskJob job;
    job.save(1);
    for (const int machine : {0, 1}) {
      if (machine != into) merge(job.disk(machine), job.disk(into));
    }
    job.disk_of_row = {into, 4, 5};
    EXPECT_THAT(job.restored(), HasSubstr("--lost-disks"));
    job.disk_of_row = {into, 4, 2};
    job.save(2);
    fs::remove_all(job.disk(2));
    EXPECT_EQ(job.restored(), "mark 2");
  }
}

TEST(MergedFolders, CountThoughADiskWithoutAVoteHasTheHigherName) {
  const DiskJob job;
  job.save(1);
  for (const int machine : {0, 1})
    std::ofstream(job.disk(machine) / "disk" /
                  (machine == 0 ? "fffffffffffffffe" : "ffffffffffffffff"))
        .close();
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(AFileSystem, ThatCannotSyncAFolderKeepsCheckpoints) {
  DiskJob job;
  job.on_sync([](const fs::path& path, int /*descriptor*/) {
    std::error_code ignored;
    return fs::is_directory(path, ignored) ? EINVAL : 0;
  });
  job.save(1);
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(AnIdleMachinesNewDisk, GetsItsFirstRecordOnlyByAnErrandThatRank0WaitsFor) {
  const DiskJob job;
  job.save(1);
  const storage::CheckpointFolder voter(job.disk(0));
  const storage::DiskRecord record = voter.read_record(voter.list().newest_record);
  storage::DiskErrand errand{.run = record.run, .attempt = record.stamp.attempt, .record = record};
  const storage::CheckpointFolder idle(job.disk(3));
  EXPECT_EQ(run_errand(errand, idle).listing, storage::Listing());
  EXPECT_EQ(idle.list().newest_record, storage::Stamp());
  errand.is_awaited = true;
  EXPECT_EQ(run_errand(errand, idle).listing.newest_record, record.stamp);
}

TEST(AClaim, CountsThoughNoListingShowsIt) {
  const DiskJob job;
  const storage::CheckpointFolder folder(job.disk(0));
  const storage::DiskName disk = folder.claim(7, {1, 5}).disk;
  folder.claim(7, {1, 6});
  fs::remove(job.find(0, "attempt-", "6-0"));
  EXPECT_THROW(folder.write_record({.run = 7, .stamp = {{1, 5}, 9}}, disk), std::runtime_error);
  EXPECT_THROW(folder.claim(7, {1, 5}), std::runtime_error);
}

}  // namespace
}  // namespace gridcast
