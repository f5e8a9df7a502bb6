// What ranks send each other by way of their nodes. Ranks match messages, and nodes only carry
// them.
//
// A short message, and a long one:
//
//   sender             nodes             receiver
//   Post(whole)        ------------->    Delivered(whole)
//   Delivered(credit)  <-------------    Post(credit)
//
//   call(offer)        ------------->    Delivered(offer)
//                      <--matched----    call(matched), or Post(unwanted)
//                      =====body====>    Finished
//   Finished           <--unwanted---
//
// Such a call is a CollectiveArgs with a `body`, which lends a buffer as any call does
// (commands.hpp). Whatever one rank posts to another, in either way, is delivered once and in that
// order, unless a process at either end has been lost. tests/model/messages.pml checks the
// protocol.
#pragma once

#include <cstdint>
#include <tuple>

#include "base/codec.hpp"
#include "gridcast/types.hpp"

namespace gridcast::engine {

enum class CommunicatorId : std::uint64_t { world, side };  // See replay.hpp.

// Each change of a communicator's members, and each era, begins its next life. A life is known by
// the number of its first collective. So a rank's first is Opened::next, and a rank may take part
// in a life once it has had the outcomes of all numbers below it.
using Life = Sequence;
inline constexpr Life kNoLife = UINT64_MAX;  // The node is no member any more.

struct Envelope {
  static constexpr std::size_t kLongestWhole = 32 << 10;

  enum class Kind : std::uint8_t {
    whole,     // A short message within its sender's credit, with its `bytes`.
    offer,     // Any other message, of `size` bytes.
    matched,   // Back: send the body of the offer with this `number`. Only its node hears this.
    unwanted,  // Likewise: no more of its body is wanted, so its send succeeds.
    credit,    // Back: it has only `freed` and `freed_account`.
    // Answer with `last` once you have given this communicator up. The node does that for its
    // rank. An offer asks the same, and its send then gives `mismatch`. Both last for one life.
    watch,
    last,   // `from` has given it up, and nothing follows in this life.
    piece,  // Of a body, in a ring. No node sees one (client/local_mail.hpp).
  };

  Kind kind = Kind::whole;
  CommunicatorId communicator{};
  Life life = 0;
  Rank from = 0;  // Both are world ranks.
  Rank to = 0;
  Tag tag = 0;
  std::uint64_t size = 0;
  std::uint64_t number = 0;   // Of an offer: the `sequence` of its sender's call.
  std::uint64_t saves = 0;    // That its sender has called. Nodes do not read those below.
  std::uint64_t account = 0;  // Of the sender's credit, which begins afresh with a new process.
  std::uint64_t note = 0;     // The program's own.
  // So many bytes of its receiver's account are free again. A `whole` may take that word along.
  std::uint64_t freed = 0;
  std::uint64_t freed_account = 0;
  base::Bytes bytes;

  auto fields() {
    return std::tie(kind, communicator, life, from, to, tag, size, number, saves, account, note,
                    freed, freed_account, bytes);
  }
};

// What a rank brings to the first step of a save, which is refused if a message crosses it.
struct MailCount {
  std::int64_t balance = 0;    // Sent less received, in the present lives.
  bool has_later_one = false;  // It has received one whose sender had already called this save.

  auto fields() { return std::tie(balance, has_later_one); }
};

}  // namespace gridcast::engine
