// Pairs one communicator's messages with one rank's receives. It has no input or output.
//
// Invariant 1 of tests/model/messages.pml: a receive takes the first message that it could match,
// and a message goes to the first receive that could. So no kept message fits an open receive.
#pragma once

#include <deque>
#include <list>
#include <unordered_map>

#include "client/pending_message.hpp"

namespace gridcast::client {

// Both sides are indexed by sender, so that one sender's backlog slows no other's messages.
class Matcher {
 public:
  // Closes and returns the first open receive that the message fits, or null.
  PendingMessage* take_receive(Rank from, Tag tag);
  void keep(engine::Envelope&& message);  // One for which that found none.

  engine::Envelope* find_message(const PendingMessage& receive);
  std::optional<engine::Envelope> take_message(const PendingMessage& receive);
  void open(PendingMessage& receive);  // One for which that found none. Numbers must ascend.
  void close(const PendingMessage& receive);

  // Closes and returns the receives that name this rank, which may be `any_rank`.
  std::deque<PendingMessage*> take_receives_from(Rank from);
  std::vector<PendingMessage*> take_all_receives();
  std::list<engine::Envelope> take_all_messages();
  bool has_message() const { return !kept_.empty(); }
  bool has_wildcard() const { return !wildcards_.empty(); }

 private:
  using Kept = std::list<engine::Envelope>;
  using Receives = std::deque<PendingMessage*>;
  struct Sender {
    std::deque<Kept::iterator> messages;
    Receives receives;
  };

  Kept::iterator first_for(const PendingMessage& receive);
  Receives& receives_from(Rank from) {
    return from == any_rank ? wildcards_ : senders_[from].receives;
  }

  Kept kept_;  // In the order of their coming.
  std::unordered_map<Rank, Sender> senders_;
  Receives wildcards_;
};

}  // namespace gridcast::client
