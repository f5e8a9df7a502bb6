// What the engine writes in a packet's label. `owner` is always the communicator, `sequence` the
// low bits of the collective's number, and `check` the fingerprint of the sender's call.
#pragma once

#include "fabric/packet.hpp"

namespace gridcast::engine {

enum class Opcode : std::uint32_t {
  // On a channel, named by `tag`. `amount` is the low bits of a position in its stream.
  data,
  data_awaited,  // The writer waits to hear that this has been read.
  credit,
  resend,  // The reader holds this much, and the writer is to go on from there.
  // Up the call tree.
  called,  // `amount` is 1 if any calls in the subtree differ. `tag` is a hash of the sender's
           // plan.
  root_holds,
  links_cleared,
  // Down the call tree.
  clear_links,
  go,       // `tag` is 1 if the routes that would borrow links are to be relayed.
  matched,  // `tag` is the call root's generation.
  result_is_held,
  // Up the commit tree, and down it. A gather or a reduce may swap the trees (see commit.hpp).
  prepared,
  committed,
  // One step each way along the call tree, to nodes that have made no call too: the sender waits
  // for a subgroup (see subgroup_ledger.hpp).
  inviting,
  // Between a call root and the lender (see lender.hpp). These come last.
  turn_wanted,
  turn_granted,
  turn_ended,
  // Between a call root and the idle spares (see lender.hpp too).
  lend_links,
  links_lent,
  links_returned,
};

inline Opcode opcode_of(const fabric::Packet& packet) {
  return static_cast<Opcode>(packet.label.opcode);
}

inline fabric::Label labelled(fabric::Label collective, Opcode opcode, std::uint32_t tag = 0,
                              std::size_t amount = 0) {
  collective.opcode = static_cast<std::uint32_t>(opcode);
  collective.tag = tag;
  collective.amount = static_cast<std::uint32_t>(amount);
  return collective;
}

}  // namespace gridcast::engine
