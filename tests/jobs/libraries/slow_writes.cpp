// For LD_PRELOAD: a disk that is busy while the file tmp/disk-is-busy exists. A long write then
// creeps along, and a sync waits behind it. The first long write makes that of
// tmp/disk-will-be-busy.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

namespace {

bool waits_a_moment() { return ::access("tmp/disk-is-busy", F_OK) == 0 && ::usleep(200'000) == 0; }

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t pwrite(int fd, const void* buf, size_t n,
                                                         off_t offset) {
  constexpr size_t kPage = 4096;
  if (n > kPage) std::rename("tmp/disk-will-be-busy", "tmp/disk-is-busy");
  if (n > kPage && waits_a_moment()) n = kPage;
  return ::syscall(SYS_pwrite64, fd, buf, n, offset);
}

extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  while (waits_a_moment()) continue;
  return static_cast<int>(::syscall(SYS_fsync, fd));
}
