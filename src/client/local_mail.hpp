// How the ranks of one node trade messages without it. Each ordered pair has a ring in shared
// memory, which carries the envelopes of engine/envelope.hpp but for `watch` and `last`. A body
// follows its `matched` in `piece`s, which the sender copies in while the receiver copies out. So
// it moves while both ranks are in the library.
//
// Endpoint::receive() gives RingsHaveNews when a ring can be read, or a full one has room again.
#pragma once

#include <deque>
#include <map>

#include "client/pending_message.hpp"

namespace gridcast::client {

// The rings. These are called under the session's lock.
class LocalMail {
 public:
  struct Record {
    Slot from = 0;
    engine::Envelope envelope;  // With neither ranks nor bytes.
    std::span<const std::byte> bytes;
  };

  virtual ~LocalMail() = default;
  virtual std::size_t longest_record() const = 0;
  // Returns false if the ring is full.
  virtual bool put(Slot to, const engine::Envelope& envelope, std::span<const std::byte> bytes) = 0;
  // Null once all rings are empty. The record lasts until the next call.
  virtual Record* next() = 0;
};

// What waits for room in the rings. Envelopes keep their order, and go before any piece.
class LocalOutbox {
 public:
  // `on_sent` gets each send whose last byte is in its ring.
  LocalOutbox(LocalMail& rings, std::function<void(PendingMessage&)> on_sent)
      : rings_(rings), on_sent_(std::move(on_sent)) {}

  // Returns whether it went at once. If not, `send` is over only once it has.
  bool put(Slot to, const engine::Envelope& envelope, std::span<const std::byte> bytes = {},
           PendingMessage* send = nullptr);
  void put_body(Slot to, PendingMessage& send);
  void flush();
  // The send has failed. A short message still goes, since it has spent credit, and is dropped.
  static void forget(PendingMessage& send);

 private:
  struct Line {
    std::deque<std::pair<engine::Envelope, PendingMessage*>> envelopes;
    std::deque<PendingMessage*> bodies;  // In both, a send that has failed leaves null.
  };

  void finish(PendingMessage& send);
  bool flush(Slot to, Line& line);  // Returns whether all went.

  LocalMail& rings_;
  const std::function<void(PendingMessage&)> on_sent_;
  std::map<Slot, Line> lines_;  // Only those in which something waits.
};

}  // namespace gridcast::client
