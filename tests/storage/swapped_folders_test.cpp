// Another run's folder comes to be in a job's folder's place, in the middle of a disk's task.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <cstdio>

#include "disk_job.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

constexpr int kOther = 9;  // The other run's disk.

void swap_folders(const fs::path& one, const fs::path& other) {
  EXPECT_EQ(::renameat2(AT_FDCWD, one.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE), 0);
}

Tree other_runs_files(const DiskJob& job) {
  Tree tree = job.tree();
  std::erase_if(tree, [](const auto& it) { return *it.first.begin() != std::to_string(kOther); });
  return tree;
}

// The other run has had one attempt, so all its stamps are lower than those of a second attempt.
// Returns whether the job made that many syncs.
bool swap_at_sync(int sync, const std::vector<int>& disk_of_row, bool has_run_before) {
  DiskJob job;
  job.shape = {static_cast<int>(disk_of_row.size()), 1};
  const std::vector<int> others_disks(disk_of_row.size(), kOther);
  job.disk_of_row = others_disks;
  job.save(7);
  const Tree before = other_runs_files(job);
  job.disk_of_row = disk_of_row;
  fs::create_directory(job.disk(0));
  if (has_run_before) job.save(1);

  std::atomic<int> syncs = 0;
  job.on_sync([&](const fs::path& /*path*/, int /*descriptor*/) {
    if (++syncs == sync) swap_folders(job.disk(0), job.disk(kOther));
    return 0;
  });
  job.run([](Communicator& world) {
    const Error error = world.restore(Marked(world.rank(), 0).state()).error();
    if (error != Error::refused && world.save(Marked(world.rank(), 2).state())) {
      EXPECT_THAT(world.flush().error(), AnyOf(Error::none, Error::refused));
    }
    wait_for_disk(world);
  });
  job.on_sync({});
  if (syncs < sync) return false;

  swap_folders(job.disk(0), job.disk(kOther));
  EXPECT_TRUE(other_runs_files(job) == before) << "at sync " << sync;
  EXPECT_THAT(job.restored(), AnyOf(has_run_before ? "mark 1" : "no_checkpoint", "mark 2")) << sync;
  job.disk_of_row = others_disks;
  EXPECT_EQ(job.restored(), "mark 7") << "at sync " << sync;
  return true;
}

void swap_at_each_sync(const std::vector<int>& disk_of_row, bool has_run_before) {
  int sync = 1;
  while (swap_at_sync(sync, disk_of_row, has_run_before)) ++sync;
  EXPECT_GT(sync, 20);
}

TEST(AnotherRunsFolder, ThatIsSwappedInDuringAFirstClaimOrSaveIsLeftAsItIs) {
  swap_at_each_sync({0, 0}, false);
}

TEST(AnotherRunsFolder, ThatIsSwappedInDuringALaterClaimOrSaveIsLeftAsItIs) {
  swap_at_each_sync({0, 0}, true);
}

TEST(AnotherRunsFolder, ThatIsSwappedForOneOfThreeDisksIsLeftAsItIs) {
  swap_at_each_sync({0, 1, 2}, true);
}

}  // namespace
}  // namespace gridcast
