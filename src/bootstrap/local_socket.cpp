#include "bootstrap/local_socket.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <set>
#include <thread>

#include "config/key.hpp"
#include "os/forks.hpp"

namespace gridcast::bootstrap {
namespace {

// A restarted node may find its predecessor still dying.
constexpr int kTries = 150;
constexpr std::chrono::milliseconds kBetweenTries(20);

// Calls bind() or connect().
bool apply_name(decltype(::connect)* call, const os::Descriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = name.copy(address.sun_path, sizeof(address.sun_path));
  return call(socket.get(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + size) == 0;
}

os::Descriptor connect_to_own(const std::string& name) {
  os::Descriptor socket = os::open_socket(AF_UNIX);
  ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  ucred peer{};
  socklen_t size = sizeof(peer);
  const bool own = apply_name(::connect, socket, name) &&
                   ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
                   peer.uid == ::geteuid();
  return own ? std::move(socket) : os::Descriptor();
}

// The list ends each line with the socket's name, and shows its leading zero as "@".
std::set<std::string> names_with_endings(const std::string& name) {
  const std::string listed = fmt::format("@{}-", name.substr(1));
  std::set<std::string> names;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t at = line.find(listed);
    if (at != std::string::npos) names.insert('\0' + line.substr(at + 1));
  }
  return names;
}

}  // namespace

std::string local_name_of(const std::string& facts, const config::Key& key) {
  const config::Digest digest = key.sign(std::as_bytes(std::span(facts)));
  return '\0' + fmt::format("gridcast-{:02x}", fmt::join(std::span(digest).first(16), ""));
}

os::Descriptor listen_locally(const std::string& name) {
  for (int tries = 1; connect_to_own(name); ++tries) {
    if (tries == kTries) {
      throw std::runtime_error("the node's local socket is in use; is this rank running twice?");
    }
    std::this_thread::sleep_for(kBetweenTries);
  }
  os::Descriptor socket = os::open_socket(AF_UNIX);
  if (!apply_name(::bind, socket, name)) {
    const config::Digest ending = config::random_digest();
    const std::string other =
        fmt::format("{}-{:02x}", name, fmt::join(std::span(ending).first(16), ""));
    os::checked(apply_name(::bind, socket, other) ? 0 : -1, "cannot open the node's local socket");
  }
  os::checked(::listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

os::Descriptor connect_locally(const std::string& name, Search search) {
  os::Descriptor socket = connect_to_own(name);
  if (socket || search == Search::usual_name) return socket;
  for (const std::string& other : names_with_endings(name)) {
    if (os::Descriptor found = connect_to_own(other)) return found;
  }
  return {};
}

}  // namespace gridcast::bootstrap
