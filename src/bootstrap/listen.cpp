#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

#include "bootstrap/blocking_call.hpp"
#include "bootstrap/job_config.hpp"
#include "os/forks.hpp"

namespace gridcast::bootstrap {
namespace {

using Place = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

// Null unless the address is numeric.
Place place_of(const config::HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  return {error == 0 ? found : nullptr, ::freeaddrinfo};
}

// `option` says with whom the address may be shared. SO_REUSEADDR: with closed connections that
// linger. SO_REUSEPORT: with sockets of the same user that ask for it too.
bool bind_with(int option, const os::Descriptor& socket, const addrinfo& place) {
  const int on = 1;
  const int off = 0;  // So `::` takes IPv4 too, whatever the machine's default.
  if (place.ai_family == AF_INET6)
    ::setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof(off));
  ::setsockopt(socket.get(), SOL_SOCKET, option, &on, sizeof(on));
  return ::bind(socket.get(), place.ai_addr, place.ai_addrlen) == 0;
}

bool is_absent(const addrinfo& place) {
  const os::Descriptor trial = os::open_socket(place.ai_family);
  return !bind_with(SO_REUSEADDR, trial, place) && errno == EADDRNOTAVAIL;
}

bool nobody_listens(const config::HostPort& address) {
  return dial(address, std::chrono::seconds(1)).error == ECONNREFUSED;
}

// A restarted node may find its predecessor still dying, so an address in use is tried for a while.
// `take` gives no socket while it is in use.
template <class Take>
os::Descriptor take_when_free(Take take) {
  const auto latest = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    if (os::Descriptor socket = take()) return socket;
    if (std::chrono::steady_clock::now() > latest) {
      throw std::system_error(std::make_error_code(std::errc::address_in_use));
    }
  }
}

os::Descriptor try_to_listen(const config::HostPort& address, const addrinfo& place,
                             Absence absence) {
  os::Descriptor socket = os::open_socket(place.ai_family);
  const int freely = absence == Absence::passes ? 1 : 0;
  ::setsockopt(socket.get(), IPPROTO_IP, IP_FREEBIND, &freely, sizeof(freely));  // For IPv6 too.
  bool bound = bind_with(SO_REUSEADDR, socket, place);
  if (!bound && errno != EADDRINUSE) os::checked(-1, "bind");
  // A reservation does not listen. Two nodes that shared an address would split its calls.
  bound = bound ||
          ((is_absent(place) || nobody_listens(address)) && bind_with(SO_REUSEPORT, socket, place));
  if (!bound) return {};
  os::checked(::listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

// A reservation is a bound socket with SO_REUSEPORT and without SO_REUSEADDR.
os::Descriptor try_to_reserve(const config::HostPort& address, const addrinfo& place) {
  const auto new_socket = [&] {
    return os::Descriptor(
        os::checked(::socket(place.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  };
  // This shows that no listener has the address, nor another job of this user's. It also makes
  // Linux forget that all sockets on the port allow reuse, which would let later ones bind
  // unchecked.
  if (const os::Descriptor trial = new_socket();
      !bind_with(SO_REUSEADDR, trial, place) || ::listen(trial.get(), 0) != 0) {
    if (errno != EADDRINUSE) os::checked(-1, "bind");
    return {};
  }
  os::Descriptor socket = new_socket();
  if (bind_with(SO_REUSEPORT, socket, place)) return socket;
  // Closed connections linger there, or someone has bound it and does not listen. Once the option
  // is off again, they never can.
  if (!bind_with(SO_REUSEADDR, socket, place)) return {};
  const int off = 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &off, sizeof(off));
  return nobody_listens(address) ? std::move(socket) : os::Descriptor();
}

std::uint16_t bound_port(const os::Descriptor& socket) {
  sockaddr_in6 address{};  // The port lies at the same place in both families.
  socklen_t size = sizeof(address);
  os::checked(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
              "getsockname");
  return ntohs(address.sin6_port);
}

}  // namespace

os::Descriptor reserve(const config::HostPort& address) {
  const Place place = place_of(address);
  if (!place) return {};
  try {
    return take_when_free([&] { return try_to_reserve(address, *place); });
  } catch (const std::system_error& error) {
    // An address of another network namespace, for one, is left for its node to judge.
    if (error.code() != std::errc::address_in_use) return {};
    throw config::PortTaken(
        fmt::format("cannot keep {} for a node: {}; end an earlier job with `gridcast stop`, or "
                    "choose another --port, or other addresses",
                    address.text(), error.code().message()));
  }
}

bool is_absent(const config::HostPort& address) {
  const Place place = place_of(address);
  return place && is_absent(*place);
}

os::Descriptor listen_on(config::HostPort& address, Absence absence) {
  const Place place = place_of(address);
  if (!place) {
    throw std::runtime_error(fmt::format("listen: \"{}\" is not a numeric address", address.host));
  }
  try {
    os::Descriptor socket = take_when_free([&] { return try_to_listen(address, *place, absence); });
    address.port = bound_port(socket);
    return socket;
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on {}: {}", address.text(), error.code().message()));
  }
}

int family_of(const os::Descriptor& socket) {
  int family = 0;
  socklen_t size = sizeof(family);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &family, &size);
  return family;
}

}  // namespace gridcast::bootstrap
