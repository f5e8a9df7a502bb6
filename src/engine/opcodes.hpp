// What the engine writes in a packet's label. `owner` is always the communicator, `sequence` the
// low bits of the collective's number, and `check` the fingerprint of the sender's call.
// `opcode` holds an Opcode in its lowest byte. In a batch, the rest is a flag and the low bits of
// the call's place, and `check` covers the earlier calls too.
#pragma once

#include "engine/commands.hpp"
#include "fabric/packet.hpp"

namespace gridcast::engine {

enum class Opcode : std::uint32_t {
  // On a channel, named by `tag`. `amount` is the low bits of a position in its stream.
  data,
  data_awaited,  // The writer waits to hear that this has been read.
  coded,         // The same two, with a payload that is coded (see packet_coder.hpp).
  coded_awaited,
  bundle,  // Several of those four (see bundle.hpp).
  credit,
  resend,  // The reader holds this much, and the writer is to go on from there.
  // Up the call tree.
  called,  // `amount` is 1 if any calls in the subtree differ. `tag` is a hash of the sender's
           // plan.
  links_cleared,
  // Down the call tree.
  clear_links,
  go,       // `tag` is 1 if the routes that would borrow links are to be relayed.
  matched,  // `tag` is the call root's generation.
  // Up the commit tree, and down it.
  prepared,
  committed,
  // One step each way along the call tree, to nodes that have made no call too: the sender waits
  // for a subgroup (see subgroup_ledger.hpp).
  inviting,
  // Between a call root and the lender (see lender.hpp).
  turn_wanted,
  turn_granted,
  turn_ended,
  // Between a call root and the idle spares (see lender.hpp too).
  lend_links,
  links_lent,
  links_returned,
  reached,  // Up the call tree (see batch_history.hpp). `tag` is 1 if any calls there differ.
  halt,     // Down it (see inquest.hpp). `tag` and `amount` are a place.
  // To the partners of a round (see rounds.hpp). The first carries what `called` does.
  called_in_round,
  prepared_in_round,
  digest,  // From a rank's node to its keeper's (see digest_keeping.hpp).
  // Just ahead of `called` and `called_in_round`, unless `amount` is 0: the sum of the ranks'
  // MailCount::balance.
  counted,
  counted_in_round,
};

inline constexpr std::uint32_t kOpcodeBits = 0xff;
inline constexpr std::uint32_t kInBatch = 0x100;
inline constexpr std::uint32_t kPlaceShift = 9;

inline Opcode opcode_of(const fabric::Label& label) {
  return static_cast<Opcode>(label.opcode & kOpcodeBits);
}
inline Opcode opcode_of(const fabric::Packet& packet) { return opcode_of(packet.label); }
inline bool is_on_channel(Opcode opcode) { return opcode <= Opcode::resend; }
inline bool is_coded(Opcode opcode) {
  return opcode == Opcode::coded || opcode == Opcode::coded_awaited;
}
inline bool is_awaited(Opcode opcode) {
  return opcode == Opcode::data_awaited || opcode == Opcode::coded_awaited;
}
inline fabric::Label as_decoded(fabric::Label coded) {
  const Opcode raw = is_awaited(opcode_of(coded)) ? Opcode::data_awaited : Opcode::data;
  coded.opcode = (coded.opcode & ~kOpcodeBits) | static_cast<std::uint32_t>(raw);
  return coded;
}
inline bool tells_of_a_call(Opcode opcode) {
  return opcode == Opcode::called || opcode == Opcode::called_in_round;
}

inline fabric::Label label_of(CommunicatorId owner, Sequence sequence, std::uint64_t check) {
  return {.owner = static_cast<std::uint64_t>(owner),
          .check = check,
          .sequence = static_cast<std::uint32_t>(sequence)};
}

inline fabric::Label in_batch(fabric::Label batch, BatchPlace place, std::uint64_t check) {
  batch.check = check;
  batch.opcode = kInBatch | static_cast<std::uint32_t>(place) << kPlaceShift;
  return batch;
}
inline bool is_in_batch(const fabric::Label& label) { return (label.opcode & kInBatch) != 0; }
// Of the places that the label could mean, the one that is nearest to `own`.
inline BatchPlace place_near(BatchPlace own, const fabric::Label& label) {
  const std::uint32_t lead = label.opcode - (static_cast<std::uint32_t>(own) << kPlaceShift);
  return own + (static_cast<std::int32_t>(lead) >> kPlaceShift);
}

inline fabric::Label labelled(fabric::Label collective, Opcode opcode, std::uint32_t tag = 0,
                              std::size_t amount = 0) {
  collective.opcode = (collective.opcode & ~kOpcodeBits) | static_cast<std::uint32_t>(opcode);
  collective.tag = tag;
  collective.amount = static_cast<std::uint32_t>(amount);
  return collective;
}

}  // namespace gridcast::engine
