#include <fmt/format.h>
#include <netdb.h>
#include <sys/socket.h>

#include <thread>

#include "runtime/forks.hpp"
#include "runtime/job.hpp"

namespace gridcast::runtime {
namespace {

// A restarted node may find its predecessor still dying, so an address in use is tried for a while.
Descriptor bind_and_listen(const sockaddr* address, socklen_t size) {
  constexpr int kTries = 150;
  Descriptor socket = open_socket(address->sa_family);
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  for (int tries = 1; ::bind(socket.get(), address, size) != 0; ++tries) {
    if (errno != EADDRINUSE || tries == kTries) checked(-1, "bind");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  checked(::listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

std::uint16_t bound_port(const Descriptor& socket) {
  sockaddr_in6 address{};  // The port lies at the same place in both families.
  socklen_t size = sizeof(address);
  checked(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return ntohs(address.sin6_port);
}

}  // namespace

Descriptor listen_on(HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    throw std::runtime_error(fmt::format("listen: \"{}\" is not a numeric address", address.host));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owned(found, ::freeaddrinfo);
  try {
    Descriptor socket = bind_and_listen(found->ai_addr, found->ai_addrlen);
    address.port = bound_port(socket);
    return socket;
  } catch (const std::system_error& error) {
    const bool foreign = error.code() == std::errc::address_not_available;
    throw std::runtime_error(
        fmt::format("cannot listen on {}: {}{}", address.text(), error.code().message(),
                    foreign ? "; if that address is forwarded here, set `listen`" : ""));
  }
}

}  // namespace gridcast::runtime
