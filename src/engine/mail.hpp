// A node's share in its ranks' messages (envelope.hpp). It carries them, and matches none.
//
//   MailStream   the envelopes to and from one other node   (mail_stream.hpp)
//   MailBody     one end of a long message   (mail_body.hpp)
//   MailTurns    which of those run   (mail_turns.hpp)
//   Watches      who is to hear that a rank has left   (watches.hpp)
//
// Invariants:
//
// 1. A new map only reroutes a stream. A new process at either end begins it afresh, and nothing
//    else ever drops an envelope of a rank's.
// 2. A send ends only once its receiver's node has said, in the stream, that it wants no more.
// 3. Both ends of a body end by the decision that ends their life, just after NewLife.
// 4. All mail is relayed, and waits while links are lent. Where a plan could borrow them without
//    asking, none leaves before a decision has made the grid shared (link_lease.hpp).
#pragma once

#include "engine/mail_body.hpp"
#include "engine/mail_stream.hpp"
#include "engine/watches.hpp"
#include "grid/paths.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

class Mail {
 public:
  explicit Mail(NodeContext& context) : context_(context), turns_(context.router) {}
  Mail(const Mail&) = delete;  // Its bodies refer to it.
  Mail& operator=(const Mail&) = delete;

  // From the node's ranks.
  void post(Envelope&& envelope);
  void open_body(Slot slot, CollectiveArgs&& call);
  void on_restore(Slot slot) { watches_.on_restore(slot); }

  // From its communicators.
  void begin_life(const NewLife& life, std::span<const Slot> members);
  void give_up(CommunicatorId id, Slot slot, bool until_restore = false);
  void take_up_again(CommunicatorId id, Slot slot) { watches_.take_up_again(id, slot); }
  void forget(CommunicatorId id);
  // Before the decision changes any communicator.
  void move_to(const membership::Decision& decision, const Map& map);
  void evict(Error why);

  static bool wants(const fabric::Packet& packet) { return packet.label.owner == kMailOwner; }
  void on_packet(fabric::Packet&& packet);
  bool has_work() const { return !turns_.empty(); }
  bool has_news() const { return turns_.has_woken(); }  // Since the last advance().
  // Returns whether more could be done at once. Not to be called during a recovery.
  bool advance() { return turns_.advance(); }

  void list_working_set(base::WorkingSet& set) const { set.add(turns_); }

 private:
  // The node that runs it now, if any does.
  std::optional<NodeId> holder_of(Rank rank) const;
  Route route_to(NodeId peer);
  MailStream& stream_to(NodeId peer);
  const NewLife* end_of(const Envelope& envelope) const;  // Null while its life lasts.

  void on_stream_packet(fabric::Packet&& packet);
  void arrive(Envelope&& envelope);
  std::shared_ptr<MailBody> send_for(const Envelope& answer) const;
  void open_channel(MailBody& body, const MailBody::Channel& channel, std::size_t size);
  void on_filled(MailBody& receive);
  void finish(const MailBody& body, Finished outcome);
  void finish_all(const std::function<bool(const MailBody&)>& is_over, const Finished& outcome);

  NodeContext& context_;
  MailTurns turns_;
  std::optional<Map> map_;  // While the node is a member.
  Error why_out_ = Error::evicted;
  std::optional<Paths> paths_;  // Found when they are first needed.
  std::map<NodeId, std::shared_ptr<MailStream>> streams_;
  std::map<std::pair<Slot, Sequence>, std::shared_ptr<MailBody>> bodies_;
  std::map<MailBody::Channel, MailBody*> channels_;
  std::uint32_t last_tag_ = 0;
  std::map<CommunicatorId, NewLife> lives_;  // Of those that have had more than one here.
  Watches watches_;
};

}  // namespace gridcast::engine
