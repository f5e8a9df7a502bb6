// Blocking sockets, for tests that play a stranger.
#pragma once

#include <arpa/inet.h>

#include "runtime/addresses.hpp"
#include "runtime/descriptor.hpp"

namespace gridcast::runtime {

inline Descriptor dial(const HostPort& address) {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in place{AF_INET, htons(address.port), {inet_addr(address.host.c_str())}};
  const int error = connect(socket.get(), reinterpret_cast<const sockaddr*>(&place), sizeof(place));
  return error == 0 ? std::move(socket) : Descriptor();
}

inline void say(const Descriptor& socket, const std::string& bytes) {
  send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace gridcast::runtime
