// What passes between a node and one of its local ranks. Messages go through a queue each way
// (message_queue.hpp), whose length the rank's open calls bound. A unix socket hands over the files
// at the start, tells each of the other's end, and wakes the rank's listening thread.
#pragma once

#include <sys/types.h>

#include "config/settings.hpp"
#include "engine/commands.hpp"
#include "os/descriptor.hpp"
#include "runtime/custom_operation.hpp"
#include "runtime/node_board.hpp"

namespace gridcast::runtime {

// A rank that exits with a call open sends this, and the node sends it back once it has halted.
enum class Halt : std::uint8_t {};

// The node has given up its ranks in a save. It says so before any call fails for that.
enum class HasMoved : std::uint8_t {};

// The node nudges each rank at this period, so that the rank can tell if its leader has stopped.
inline constexpr Duration kRankHeartbeat = std::chrono::milliseconds(500);

// The answer to a communicator's oldest CustomOperation.
struct OperationResult {
  engine::CommunicatorId communicator{};
  base::Bytes bytes;
  auto fields() { return std::tie(communicator, bytes); }
};

// The rank has moves to make for one of its loans (see stage_sheet.hpp).
struct Staged {
  std::uint64_t loan = 0;
  StageId stage = 0;
  HeapOffset sheet = 0;
  std::size_t station = 0;
  auto fields() { return std::tie(loan, stage, sheet, station); }
};

using ToRank = std::variant<engine::Notice, CustomOperation, Halt, Staged, HasMoved>;
// A call that has no loan gives its buffers as offsets in the rank's SharedHeap.
using ToNode = std::variant<engine::Command, OperationResult, Halt>;

// None of this ever waits.
class LocalRankSocket {
 public:
  explicit LocalRankSocket(os::Descriptor socket) : socket_(std::move(socket)) {}

  const os::Descriptor& socket() const { return socket_; }

  // The rank sends its heap. The node sends its own, and then the eventfd that wakes it. Throws
  // std::system_error.
  void send_file(const os::Descriptor& file);
  // Nothing if the line is closed or the file has not come. An empty one if there was no room.
  std::optional<os::Descriptor> receive_file();

  void nudge() const;
  // Returns whether there were any.
  bool take_nudges();
  bool all_is_read() const;
  // As of the last receive_file() or take_nudges().
  bool closed() const { return closed_; }

 private:
  os::Descriptor socket_;
  bool closed_ = false;
};

// Whether a node says nothing more after this notice.
bool is_last(const engine::Notice& notice);

// A fault hits all of a node's ranks: when one has died, the others follow.
[[noreturn]] void die_with_node(const config::Settings& settings, const std::string& why);
// Likewise, but it returns while the launcher's grace period runs, since the rank may be saving.
// So it does once the node has moved, since no timestep is done again, and so none's output.
// The caller must then give up the node for good, and tell its rank with this notice.
engine::Refused die_unless_warned(const config::Settings& settings, const std::string& why,
                                  bool has_moved = false);

}  // namespace gridcast::runtime
