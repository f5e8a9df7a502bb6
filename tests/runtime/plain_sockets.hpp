// Blocking sockets, for tests that play a stranger.
#pragma once

#include <arpa/inet.h>

#include "config/addresses.hpp"
#include "os/descriptor.hpp"

namespace gridcast::runtime {

inline os::Descriptor dial(const config::HostPort& address) {
  os::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in place{AF_INET, htons(address.port), {inet_addr(address.host.c_str())}};
  const int error = connect(socket.get(), reinterpret_cast<const sockaddr*>(&place), sizeof(place));
  return error == 0 ? std::move(socket) : os::Descriptor();
}

inline void say(const os::Descriptor& socket, const std::string& bytes) {
  send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace gridcast::runtime
