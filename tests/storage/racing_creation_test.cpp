// Machines that share a folder create the same files at once. The library's openat() comes here.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "disk_job.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast {
namespace {

// While this holds, another machine creates each new file between our look-up and our creation.
thread_local bool loses_races = false;

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" int __real_openat(int folder, const char* name, int flags, mode_t mode);

extern "C" int __wrap_openat(int folder, const char* name, int flags, mode_t mode) {
  if (!loses_races || (flags & O_CREAT) == 0 || ::faccessat(folder, name, F_OK, 0) == 0)
    return __real_openat(folder, name, flags, mode);
  ::close(__real_openat(folder, name, flags, mode));
  errno = EEXIST;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

TEST(ASharedFolder, IsClaimedThoughAnotherMachineCreatesTheClaimAtTheSameMoment) {
  const DiskJob job;
  job.save(1);
  const storage::CheckpointFolder folder(job.disk(0));
  const storage::Listing before = folder.list();
  const storage::AttemptId attempt{before.newest_claim.number + 1};
  loses_races = true;
  EXPECT_NO_THROW(folder.claim(before.run, attempt));
  loses_races = false;
  EXPECT_EQ(folder.list().newest_claim, attempt);
}

}  // namespace
}  // namespace gridcast
