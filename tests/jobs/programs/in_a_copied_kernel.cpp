// says_when_whole, as if it ran in a copy of this kernel. There its seat would be free. With
// IS_THE_COPY, the copy is from before the job, so none of the keys made since are found.
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string_view>

#include "says_when_whole.cpp"  // NOLINT(bugprone-suspicious-include)

extern "C" [[gnu::visibility("default")]] int bind(int socket, const sockaddr* address,
                                                   socklen_t length) noexcept {
  const std::string_view name(reinterpret_cast<const char*>(address), length);
  if (name.find("gridcast-seat-") != std::string_view::npos) return 0;
  return static_cast<int>(::syscall(SYS_bind, socket, address, length));
}

// A user namespace has keyrings of its own.
[[gnu::constructor]] static void leave_the_keys_behind() {
  if (std::getenv("IS_THE_COPY") == nullptr) return;
  const uid_t user = ::geteuid();
  if (::unshare(CLONE_NEWUSER) != 0) std::abort();
  std::ofstream("/proc/self/uid_map") << user << ' ' << user << " 1\n";
}
