// What passes between a node and one of its further ranks, over a unix socket. Both ends always
// read, so both may block: a rank that is paused pauses its node, as a fault should.
#pragma once

#include <sys/types.h>

#include "engine/commands.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/settings.hpp"

namespace gridcast::runtime {

// A user's operation can run only in the process that holds it.
struct PleaseCombine {
  engine::Address combine = 0;
  std::size_t count = 0;
  fabric::Bytes left;
  fabric::Bytes right;
  auto fields() { return std::tie(combine, count, left, right); }
};

using ToRank = std::variant<engine::Notice, PleaseCombine>;
using ToNode = std::variant<engine::Command, fabric::Bytes>;

class RankLine {
 public:
  explicit RankLine(Descriptor socket);

  const Descriptor& socket() const { return socket_; }
  // A message to a process that has ended is lost, which the next receive() shows.
  template <class T>
  void send(const T& message) {
    send_bytes(fabric::encode(message));
  }
  // Nothing once the other end has closed.
  template <class T>
  std::optional<T> receive() {
    return fabric::decode<T>(receive_bytes());
  }

 private:
  void send_bytes(fabric::Bytes bytes);
  fabric::Bytes receive_bytes();

  Descriptor socket_;
};

// Whether a node says nothing more after this notice.
bool is_last(const engine::Notice& notice);

// A fault hits all of a node's ranks: when one has died, the others follow.
[[noreturn]] void die_with_node(const Settings& settings, const std::string& why);

// These are false, with errno set, if any byte is out of reach.
bool read_from_process(pid_t process, engine::Address address, std::span<std::byte> bytes);
bool write_to_process(pid_t process, engine::Address address, std::span<const std::byte> bytes);
std::optional<std::string> why_memory_is_out_of_reach(pid_t process, engine::Address probe);

}  // namespace gridcast::runtime
