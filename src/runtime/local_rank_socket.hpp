// What passes between a node and one of its local ranks, over a unix socket. The rank may block
// in sending. The node never does, since it must go on while the rank is stopped or busy. What it
// holds back meanwhile is bounded by the rank's open calls.
#pragma once

#include <sys/types.h>

#include "config/settings.hpp"
#include "engine/commands.hpp"
#include "os/descriptor.hpp"
#include "runtime/custom_operation.hpp"

namespace gridcast::runtime {

// A rank that exits with a call open sends this, and the node sends it back once it has halted.
enum class Halt : std::uint8_t {};

// From the node, first and then at this period, so that a rank can tell if its leader has stopped.
struct Heartbeat {
  static constexpr Duration kPeriod = std::chrono::milliseconds(500);

  std::uint64_t clock = 0;  // The leader's os::clock_identity().
  auto fields() { return std::tie(clock); }
};

// The answer to a communicator's oldest CustomOperation.
struct OperationResult {
  engine::CommunicatorId communicator{};
  base::Bytes bytes;
  auto fields() { return std::tie(communicator, bytes); }
};

// From the rank, before its first command. The node keeps this byte of the rank's memory at 1 while
// it has notices that do not fit into the socket.
struct BacklogFlag {
  engine::Address address = 0;
  auto fields() { return std::tie(address); }
};

using ToRank = std::variant<engine::Notice, CustomOperation, Halt, Heartbeat>;
using ToNode = std::variant<engine::Command, OperationResult, Halt, BacklogFlag>;

class LocalRankSocket {
 public:
  enum class Mode : std::uint8_t { blocking, nonblocking };

  LocalRankSocket(os::Descriptor socket, Mode mode);

  const os::Descriptor& socket() const { return socket_; }
  // A message to a process that has ended is lost, which the next receive() shows.
  template <class T>
  void send(const T& message) {
    send_bytes(base::encode(message));
  }
  // Sends more of what did not fit into a nonblocking line. Returns whether all has gone.
  bool flush();
  bool holds_any_back() const { return !outgoing_.empty(); }
  // Whether the other end has read all that was sent.
  bool all_is_read() const;
  // Waits until all has gone, and takes nothing more.
  void finish();

  // A line begins with the rank's memory (os/process_memory.hpp). Throws std::system_error.
  void send_file(const os::Descriptor& file);
  // Nothing if the line is closed or the file has not come. An empty one if there was no room.
  std::optional<os::Descriptor> receive_file();

  // Nothing if the line is closed, or if no whole message has come.
  template <class T>
  std::optional<T> receive() {
    const std::optional<base::Bytes> bytes = receive_bytes();
    std::optional<T> message = bytes ? base::decode<T>(*bytes) : std::nullopt;
    closed_ = closed_ || (bytes && !message);
    return message;
  }
  bool closed() const { return closed_; }

 private:
  void send_bytes(const base::Bytes& bytes);
  std::optional<base::Bytes> receive_bytes();
  bool fill(std::size_t size);

  os::Descriptor socket_;
  int flags_;
  base::Bytes outgoing_;
  base::Bytes incoming_;  // One message and its length, of which `received_` bytes have come.
  std::size_t received_ = 0;
  bool closed_ = false;
};

// Whether a node says nothing more after this notice.
bool is_last(const engine::Notice& notice);

// A fault hits all of a node's ranks: when one has died, the others follow.
[[noreturn]] void die_with_node(const config::Settings& settings, const std::string& why);

}  // namespace gridcast::runtime
