// A rank's side of the protocol in engine/envelope.hpp: lives, credit, leavers and a save's counts.
// It is guarded by the session's lock. The numbered invariants are tests/model/messages.pml's.
//
// Lives (3). A rank first *hears* of a communicator's next life. It then fails every send and
// receive whose outcome the program has not had, however far that had got, and drops earlier
// messages. New ones fail until the program has *had* the outcome of the collective that failed, or
// has restored. With checkpoints, the life of every communicator is its era.
//
// Saves (4). A message bears the number of its sender's last save or restore. A save is refused if
// the ranks have sent more than they have received, or if any has received one that bears its
// number. A restore is refused while a message is open, and drops those that bear an earlier one.
// finish() counts too. Without checkpoints a message bears the world's life, with which counts
// begin.
//
// Replays. A newcomer has no count, credit or watch of the dead rank's. So all counts begin afresh
// with a record, and the other two with the takeover (tests/model/replayed_messages.pml).
//
// Leavers (5). A rank that has to wait asks the other end's node, once in a life, to say `last`.
#pragma once

#include <unordered_set>

#include "client/local_mail.hpp"
#include "client/mail_credit.hpp"
#include "client/matcher.hpp"
#include "client/message_waits.hpp"
#include "client/numbering.hpp"
#include "client/open_calls.hpp"

namespace gridcast::client {

class RankMail {
 public:
  struct Parts {
    Endpoint& endpoint;
    const Standing& standing;
    Endings& endings;
    const Numbering& numbering;
    OpenCalls& calls;
    HeldBuffers& buffers;
    std::function<bool(std::size_t)> buffers_may_be_destroyed;  // See Session.
  };
  explicit RankMail(Parts parts);

  // Returns whether the notice was only for this.
  bool hear(engine::Notice& notice) noexcept;
  void keep_up() noexcept;  // An era or the incarnation may have ended.
  // The rank holds it, but its messages are refused from now on.
  void close(const std::shared_ptr<CommStatus>& status);
  // Drops its messages, and those that are still to come.
  void give_up(engine::CommunicatorId communicator);

  // Whether that send would go whole if only the credit that is on its way were here.
  bool lacks_credit_for(const PendingMessage& send) const;
  // With a `refusal`, or if messages fail at present, it is over at once.
  void begin(PendingMessage& message, std::string_view refusal);
  bool cancel(PendingMessage& message);
  // Whether it is a wildcard for which only this rank itself could still send.
  bool is_forsaken(const PendingMessage& message);
  void fail_forsaken(PendingMessage& receive);
  // Whether it is only waiting for the node to let go of its buffer.
  bool is_doomed(const PendingMessage& message);
  // Once for each message that is over. Only with `writes` does it touch the program's buffer.
  void hand_back(PendingMessage& message, bool writes);
  void forget(PendingMessage& message);  // It is destroyed with no outcome, as the rank dies.

  Awaited way_of(const PendingMessage& message) const {
    const bool is_local = message.peer == any_rank ? rings_ != nullptr && world_size_ == slots_
                                                   : is_in_rings(message.peer);
    return is_local ? Awaited::message_in_ring : Awaited::message_by_node;
  }
  // These three are for gridcast/message_queue.hpp.
  std::vector<void*>& ended_labels() { return ended_labels_; }
  bool has_message_on(const std::shared_ptr<CommStatus>& status) {
    return open_box(status).matcher.has_message();
  }
  // The open one that the rank most likely waits for: the latest receive, or else send. Or null.
  const PendingMessage* awaited_in_queue() const;
  WaitReporter& waits() { return waits_; }
  bool is_idle() const { return open_ == 0; }
  bool is_idle_on(const CommStatus& status) const;

  static void note_if_told(const PendingCall& collective);
  // For a step of a save or a restore, once it has its number.
  // A message is open until the program has had its outcome.
  void mark_step(const PendingCall& step, engine::CollectiveArgs& call, bool has_open_message);
  void note_restore();
  void take_over(Sequence base) { last_save_ = base + 1; }  // A newcomer that replays from there.
  void note_base() { balance_ -= std::exchange(balance_in_save_, 0); }  // Of a record.
  void note_takeover(const engine::TakeoverNews& news);

 private:
  using Envelope = engine::Envelope;
  using Stage = PendingMessage::Stage;
  using Bytes = std::span<const std::byte>;

  // One communicator's.
  struct Box {
    engine::Life life = 0;  // The latest that the rank has heard of.
    // Both are set once the program has used it. Until then the life may be a later one.
    std::weak_ptr<CommStatus> status;
    std::shared_ptr<const CommIdentity> identity;
    std::unordered_map<Rank, Rank> ranks;  // By world rank. Empty for the world.
    std::deque<engine::NewLife> changes;   // Whose outcomes the program may not have had.
    int open = 0;
    bool is_closed = false;
    Matcher matcher;
    std::vector<Envelope> early;  // Of what may be a later life.
    // The rest are of this life. The sets have world ranks.
    std::int64_t balance = 0;  // Its part of `balance_`, without checkpoints.
    int sent_to_self = 0;      // And still on their way.
    std::unordered_set<Rank> watched;
    std::unordered_set<Rank> gone;
    std::size_t members_gone = 0;  // So many of the first can send nothing to a wildcard.
  };

  // rank_mail.cpp: from the beginning of a message to its outcome.
  Box& box_of(engine::CommunicatorId communicator);
  Box& box_of(const PendingMessage& message) { return box_of(message.report.identity->id); }
  void begin_send(Box& box, PendingMessage& send);
  void begin_receive(Box& box, PendingMessage& receive);
  void take(Envelope&& envelope, Bytes bytes);
  void take_in(Box& box, Envelope&& envelope, Bytes bytes);
  void take_answer(const Envelope& answer, Bytes bytes);
  void read_rings();
  bool make_room(PendingMessage& receive, const Envelope& message);
  void match(Box& box, PendingMessage& receive, Envelope& message, Bytes bytes);
  void fetch_body(PendingMessage& receive, const Envelope& offer);
  void give_to_node(PendingMessage& message, Envelope&& envelope);
  void take_back_from_node(PendingMessage& message, engine::Finished how);
  void wait_in(Stage stage, PendingMessage& message);
  void stop_waiting(PendingMessage& message);
  void succeed(PendingMessage& message) { conclude(message, {}); }
  void conclude(PendingMessage& message, const engine::Finished& how);
  void fail(PendingMessage& message, const engine::Finished& how);
  void strike_off(PendingMessage& message);
  void post(Envelope&& envelope);
  void return_credit(const Envelope& message);
  bool is_in_rings(Rank peer) const { return rings_ != nullptr && peer / slots_ == self_ / slots_; }
  Slot slot_of(Rank peer) const { return static_cast<Slot>(peer % slots_); }
  std::span<std::byte> make_copy(PendingMessage& message, std::size_t size, bool is_for_node);

  // rank_mail_lives.cpp: what makes messages fail.
  Box& open_box(const std::shared_ptr<CommStatus>& status);
  bool was_given_up(const Envelope& envelope) const;
  std::optional<engine::Finished> failure_of(Box& box, const CommStatus& status);
  void hear_in_passing(const engine::Notice& notice);
  void hear_of(engine::NewLife&& change);
  void begin_life(Box& box, engine::Life life);
  void fail_open_messages(Box& box);
  void fail_untold(const engine::Finished& how, std::optional<engine::CommunicatorId> only_on = {});
  void sort_again(Box& box);
  void watch(Box& box, Rank peer);
  void watch_for_wildcards(Box& box, const CommStatus& status);
  void hear_last(Box& box, Rank leaver);
  bool has_no_peer(const Box& box, PendingMessage& message);
  void begin_count();
  void count(const PendingMessage& message, int change);
  void note_world_life(engine::Life life);
  std::uint64_t mark() const { return has_eras_ ? last_save_ : world_life_; }  // Envelope::saves.

  Parts parts_;
  LocalMail* const rings_;
  std::optional<LocalOutbox> outbox_;
  WaitReporter waits_{parts_.endpoint, parts_.standing};
  MailCredit credit_;
  Rank self_ = 0;
  int slots_ = 1;
  int world_size_ = 0;  // Until the first admission.

  std::unordered_map<engine::CommunicatorId, Box> boxes_;
  // Only the latest, each with mark() as it then was, since a restore may bring it back.
  std::deque<std::pair<engine::CommunicatorId, std::uint64_t>> given_up_;
  std::unordered_map<std::uint64_t, PendingMessage*> under_way_;  // In the rings or at the node.
  // Those with an outcome that the program has not had, and that the end of their life would
  // change.
  std::vector<PendingMessage*> untold_;
  std::uint64_t last_number_ = 0;
  int open_ = 0;
  std::vector<ScratchBuffer> spares_;
  std::array<PendingMessage::Labelled, 2> labelled_;  // Open receives, and open sends.
  std::vector<void*> ended_labels_;

  bool has_eras_ = false;
  engine::Era era_ = 0;
  int admitted_in_ = -1;  // The incarnation.
  int endings_heard_ = 0;

  std::uint64_t count_ = 1;  // No message belongs in count 0.
  engine::Life world_life_ = 0;
  std::int64_t balance_ = 0;
  std::int64_t balance_in_save_ = 0;  // The last. All ranks' cancel out, once that has succeeded.
  std::uint64_t last_save_ = 0;       // These four are as in Envelope::saves.
  std::uint64_t senders_save_ = 0;    // The latest among the messages received.
  std::uint64_t restoring_ = 0;
  std::uint64_t restored_ = 0;
};

}  // namespace gridcast::client
