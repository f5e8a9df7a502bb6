// Folders that were copied, put back from a backup, or have lost some of their files.
#include <gmock/gmock.h>

#include <fstream>

#include "disk_job.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

void copy_folder(const fs::path& from, const fs::path& to) {
  fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::skip_existing);
}

// Leaves the files that the backup has too, as `rsync --delete` does.
void put_back_in_place(const fs::path& backup, const fs::path& disk) {
  const std::vector<fs::path> entries(fs::directory_iterator(disk), {});
  for (const fs::path& entry : entries) {
    if (!fs::exists(backup / entry.filename())) fs::remove_all(entry);
  }
  copy_folder(backup, disk);
}

TEST(ABackup, OfOneDiskMakesNoMajorityWithAStaleDisk) {
  for (const bool is_in_place : {false, true}) {
    DiskJob job;
    job.save(1);
    copy_folder(job.disk(0), job.root / "backup");
    job.disk_of_row = {0, 1, 3};
    job.save(2);
    if (!is_in_place) fs::remove_all(job.disk(0) / "disk");
    put_back_in_place(job.root / "backup", job.disk(0));
    job.disk_of_row = {0, 4, 2};
    EXPECT_THAT(job.restored(), HasSubstr("2 of the run's 3 disks are here, 1 of them as a copy"));
    job.disk_of_row = {0, 1, 3};
    EXPECT_EQ(job.restored(), "mark 2");
  }
}

TEST(Copies, OfAllDisksOpenAndThenOutliveAnyOne) {
  DiskJob job;
  job.save(1);
  for (const int machine : {0, 1, 2}) {
    // A launcher that waits has named the new folder, and the greatest name would count.
    fs::create_directories(job.disk(machine + 3) / "disk");
    std::ofstream(job.disk(machine + 3) / "disk/fffffffffffffff" += std::to_string(machine))
        .close();
    copy_folder(job.disk(machine), job.disk(machine + 3));
  }
  job.disk_of_row = {3, 4, 5};
  EXPECT_EQ(job.restored(), "mark 1");
  fs::remove_all(job.disk(4));
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(Copies, OfMostDisksOpenOnlyIfTheRestAreSaidToBeLost) {
  DiskJob job;
  job.save(1);
  for (const int machine : {0, 1}) copy_folder(job.disk(machine), job.disk(machine + 3));
  job.disk_of_row = {3, 4, 5};
  EXPECT_THAT(job.restored(), HasSubstr("--lost-disks"));
  job.settings.lost_disks = true;
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(Copies, OfASharedFolderBecomeDisksOfTheirOwn) {
  DiskJob job;
  job.disk_of_row = {9, 9, 9};
  job.save(1);
  for (const int machine : {0, 1, 2}) copy_folder(job.disk(9), job.disk(machine));
  job.disk_of_row = {0, 1, 2};
  EXPECT_EQ(job.restored(), "mark 1");
  job.disk_of_row = {0, 1, 3};
  job.save(2);
  job.disk_of_row = {4, 5, 2};
  EXPECT_THAT(job.restored(), HasSubstr("only 1 of the run's 3 disks"));
}

TEST(Copies, ThatHaveBecomeDisksNoLongerAnswerForTheirOriginal) {
  DiskJob job;
  job.disk_of_row = {0, 0, 0};
  job.save(1);
  for (const int machine : {1, 2}) copy_folder(job.disk(0), job.disk(machine));
  job.disk_of_row = {0, 1, 2};
  job.save(2);
  job.disk_of_row = {0, 1, 3};
  job.save(3);
  copy_folder(job.disk(3), job.disk(5));
  job.disk_of_row = {0, 4, 3};
  job.save(4);
  job.disk_of_row = {2, 5, 1};  // One that was dropped, a backup, and a stale one.
  EXPECT_THAT(job.restored(), HasSubstr("2 of the run's 3 disks are here, 1 of them as a copy"));
}

TEST(AFolder, AnswersForOneDiskOfASet) {
  const storage::Votes votes{.originals = {2}, .folders = {{2, 1}, {3, 3}}};
  EXPECT_THAT(lack_of_majority({.disk_sets = {{1, 2, 3}}}, votes), HasSubstr("only 2 of"));
  EXPECT_EQ(lack_of_majority({.disk_sets = {{1, 3}}}, votes), "");
}

// The same folder twice is a pair of copies that agree in every inode and birth time.
TEST(Copies, ThatNothingTellsApartTakeTwoNamesAndKeepThem) {
  DiskJob job;
  job.save(1);
  copy_folder(job.disk(0), job.disk(3));
  const storage::CheckpointFolder folder(job.disk(3));
  const std::uint64_t run = folder.list().run;
  const storage::DiskName first = folder.claim(run, {2, 1}).disk;
  EXPECT_EQ(folder.claim(run, {3, 1}).disk, first);
  fs::remove_all(job.disk(3) / "disk");
  put_back_in_place(job.disk(0), job.disk(3));
  EXPECT_NE(folder.claim(run, {2, 1}).disk, first);
}

TEST(Copies, ThatWereClaimedMayBeCopiedAgain) {
  DiskJob job;
  job.save(1);
  for (const int machine : {0, 1, 2}) {
    copy_folder(job.disk(machine), job.disk(machine + 3));
    const storage::CheckpointFolder folder(job.disk(machine + 3));
    folder.claim(folder.list().run, {2, 1});
    copy_folder(folder.path(), job.disk(machine + 6));
  }
  job.disk_of_row = {6, 7, 8};
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ASharedFolder, KeepsItsMajorityThoughOneMachineOnceLackedItsMount) {
  DiskJob job;
  job.disk_of_row = {0, 0, 0};
  job.save(1);
  job.disk_of_row = {0, 0, 1};
  EXPECT_EQ(job.restored(), "mark 1");
  job.disk_of_row = {0, 0, 0};
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ASharedFolder, KeepsItsMajorityThoughOneMachineLackedItsMountInTheFirstJob) {
  DiskJob job;
  job.disk_of_row = {0, 0, 1};
  EXPECT_EQ(job.restored(), "no_checkpoint");
  job.disk_of_row = {0, 0, 0};
  EXPECT_EQ(job.restored(), "no_checkpoint");
}

TEST(ADiskWithOnlyAClaim, LetsNoJobBeginAfreshWhileTheOthersAreAway) {
  DiskJob job;
  job.save(1);
  const storage::Listing found = storage::CheckpointFolder(job.disk(0)).list();
  storage::CheckpointFolder(job.disk(3)).claim(found.run, found.newest_claim);
  job.disk_of_row = {3, 4, 5};
  EXPECT_THAT(job.restored(), HasSubstr("whose other disks are not here"));
  // As if it had been dropped in the run's very first restore.
  storage::CheckpointFolder(job.disk(3)).note_founding(found.run, found.newest_claim);
  EXPECT_THAT(job.restored(), HasSubstr("whose other disks are not here"));
}

TEST(AFolder, ThatHasLostTheNameOfItsRunHasItInItsRecord) {
  DiskJob job;
  job.disk_of_row = {0, 0, 0};
  job.save(1);
  const storage::CheckpointFolder folder(job.disk(0));
  const storage::Listing whole = folder.list();
  fs::remove(job.find(0, "run-"));
  fs::remove(job.find(0, "attempt-"));
  EXPECT_EQ(folder.examine(), whole);
}

}  // namespace
}  // namespace gridcast
