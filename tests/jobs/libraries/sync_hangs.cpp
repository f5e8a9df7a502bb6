// For LD_PRELOAD: fsync() hangs while the file tmp/sync-hangs exists, and says so.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  if (::access("tmp/sync-hangs", F_OK) == 0) ::close(::creat("tmp/sync-has-hung", 0600));
  while (::access("tmp/sync-hangs", F_OK) == 0) ::usleep(50'000);
  return static_cast<int>(::syscall(SYS_fsync, fd));
}
