// A send, a receive or a probe, from its beginning until the program is given its outcome.
#pragma once

#include <list>

#include "client/comm_handle.hpp"

namespace gridcast::client {

// The program's buffer is `buffers.input()` or `buffers.output()`, and `report` has what is known
// of the message. It is guarded by the session's lock.
struct PendingMessage : PendingCall {
  enum class Stage : std::uint8_t {
    over,       // It has an outcome, or has not begun.
    unmatched,  // A receive in the Matcher.
    in_rings,   // It waits for a rank of this node: for room, a match or a body's pieces.
    at_node,    // The node has its buffer, until it says Finished.
  };

  using Labelled = std::list<const PendingMessage*>;

  bool is_send() const { return report.collective == Collective::send; }

  std::shared_ptr<CommHandle> handle;  // So that the rank does not give the communicator up.
  Rank peer = any_rank;                // A world rank.
  Tags tags;
  bool only_probes = false;
  bool waits_for_match = false;
  // The program's buffer lasts for as long as this is open. Otherwise `is_awaited` says that it
  // does for now, since a thread waits for the outcome and will not return without it.
  bool is_zero_copy = false;
  bool is_awaited = false;
  bool keeps_room = false;    // See ReceiveCall.
  bool is_only_call = false;  // See gridcast/wait_alone.hpp.
  int waiting_threads = 0;
  void* label = nullptr;  // See gridcast/message_queue.hpp.

  Stage stage = Stage::over;
  PendingMessage** in_outbox = nullptr;  // The entry by which a LocalOutbox knows of this send.
  std::optional<std::size_t> untold_at;  // Its place in RankMail's list of those.
  engine::Life life = 0;                 // In which it began.
  Labelled::iterator place;              // In RankMail's list, while it has a label and is open.
  std::uint64_t number = 0;              // It rises with each that this process begins.
  std::uint64_t offer = 0;         // The sender's number of the message that a receive has matched.
  std::uint64_t senders_save = 0;  // Likewise, its Envelope::saves.
  std::uint64_t count = 0;         // Which of the rank's counts of messages it belongs in.
  bool has_message = false;        // A receive has taken one, even one that is too long.

  // Where the message's bytes are read or written: in the program's buffer, or in `copy`.
  std::span<const std::byte> source;
  std::span<std::byte> target;
  std::size_t moved = 0;
  ScratchBuffer copy;
  base::Bytes whole;  // A short one that could not be written to the program's buffer yet.
};

}  // namespace gridcast::client
