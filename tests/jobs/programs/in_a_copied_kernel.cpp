// says_when_whole, as if it ran in a copy of this kernel. A lock that shows an old process to have
// ended, as the library's "seat" was once thought to, would be free there.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <string_view>

#include "says_when_whole.cpp"  // NOLINT(bugprone-suspicious-include)

extern "C" [[gnu::visibility("default")]] int bind(int socket, const sockaddr* address,
                                                   socklen_t length) noexcept {
  const std::string_view name(reinterpret_cast<const char*>(address), length);
  if (name.find("gridcast-seat-") != std::string_view::npos) return 0;
  return static_cast<int>(::syscall(SYS_bind, socket, address, length));
}
