// Ranks that share a copied folder agree on its new name. The library's renameat() comes here.
#include <gtest/gtest.h>

#include <utility>

#include "disk_job.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast {
namespace {

thread_local std::function<void()> after_next_renaming;

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" int __real_renameat(int from_folder, const char* from, int to_folder, const char* to);

extern "C" int __wrap_renameat(int from_folder, const char* from, int to_folder, const char* to) {
  const int result = __real_renameat(from_folder, from, to_folder, to);
  if (const auto hook = std::exchange(after_next_renaming, {})) hook();
  return result;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

TEST(ACopy, GetsOneNameThoughAFasterRankHasBegunToWriteThere) {
  const DiskJob job;
  job.save(1);
  std::filesystem::copy(job.disk(0), job.disk(3), std::filesystem::copy_options::recursive);
  const storage::CheckpointFolder folder(job.disk(3));
  const storage::Listing before = folder.list();
  const storage::DiskRecord record = folder.read_record(before.newest_record);
  const storage::AttemptId attempt{before.newest_claim.number + 1};
  storage::DiskName of_faster_rank = 0;
  after_next_renaming = [&] {
    of_faster_rank = folder.claim(before.run, attempt).disk;
    folder.make_room_for({attempt, 1}, record);
  };
  const storage::DiskName own = folder.claim(before.run, attempt).disk;
  EXPECT_EQ(own, of_faster_rank);
  EXPECT_NE(own, before.disk);
}

}  // namespace
}  // namespace gridcast
