// What passes between a node and one of its local ranks, over a unix socket. Neither blocks in
// sending, since each must go on while the other is stopped. What they hold back meanwhile is
// bounded by the rank's open calls.
#pragma once

#include <sys/types.h>

#include <deque>

#include "config/settings.hpp"
#include "engine/commands.hpp"
#include "os/descriptor.hpp"
#include "runtime/custom_operation.hpp"
#include "runtime/spill_file.hpp"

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

// Whether the node has notices that do not fit into the socket, and if the SpillFile has them all.
enum class Backlog : std::uint8_t { none, spilled, not_spilled };

// From the rank, before its first command. Both are in its memory.
struct Addresses {
  engine::Address backlog = 0;  // The node keeps it up to date.
  engine::Address gate = 0;     // See lent_memory.hpp.
  auto fields() { return std::tie(backlog, gate); }
};

using ToRank = std::variant<engine::Notice, CustomOperation, Halt, Heartbeat>;
using ToNode = std::variant<engine::Command, OperationResult, Halt, Addresses>;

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
  // Adds what is held back to the file, as far as that lacks it. Returns whether there was room.
  bool spill(SpillFile& file);
  // Has receive() go on with a piece from the other end's file, and skip those bytes when they
  // come. Only once it has given nothing.
  void read_ahead(const SpillFile::Piece& piece);
  // Whether the other end has read all that was sent.
  bool all_is_read() const;
  // Waits until all has gone, and takes nothing more.
  void finish();

  // A line begins with the rank's SpillFile and its memory (os/process_memory.hpp). Throws
  // std::system_error.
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
  ssize_t take(std::span<std::byte> space);

  os::Descriptor socket_;
  int flags_;
  base::Bytes outgoing_;
  base::Bytes incoming_;  // One message and its length, of which `received_` bytes have come.
  std::size_t received_ = 0;
  bool closed_ = false;
  // Positions in the two streams.
  std::uint64_t sent_to_ = 0;
  std::uint64_t spilled_to_ = 0;
  std::uint64_t socket_read_to_ = 0;
  std::uint64_t known_to_ = 0;
  std::deque<std::byte> ahead_;  // It ends at `known_to_`.
};

// Whether a node says nothing more after this notice.
bool is_last(const engine::Notice& notice);

// A fault hits all of a node's ranks: when one has died, the others follow.
[[noreturn]] void die_with_node(const config::Settings& settings, const std::string& why);
// Likewise, but it returns while the launcher's grace period runs, since the rank may be saving.
// The caller must then give up the node for good, and tell its rank with this notice.
engine::Refused die_unless_warned(const config::Settings& settings, const std::string& why);

}  // namespace gridcast::runtime
