// All of a node's communicators, and their side of a recovery.
//
// A communicator's life, by what ranks and their node say to each other (commands.hpp):
//
//   Finished  a split has committed, and the node has opened each rank's child
//   GiveUp    a rank makes no more calls on it. The node calls `leave` in its place, again and
//             again, so that any other member's call fails with `mismatch` and none hangs.
//             If the rank also closes it, the register unlists it on all nodes (register.hpp)
//   Admitted  a map has admitted the node. It opens every communicator of its ranks that is listed
//             or that a survivor holds, and tells each rank of those that have a name for it.
//             The others it gives up for them.
//   Closing   one of those has been closed since, so the rank closes it if it has not reopened it.
//             With checkpoints, the ranks hear so of every communicator (comm_table_names.cpp)
//
// Invariants:
//
// 1. The nodes of all live members hold a communicator, until a `leave` of all of them succeeds.
// 2. No node is prepared for that `leave` while it lists the communicator. So one that still has
//    its name keeps its numbers, whichever members have given it up.
// 3. What an admitted rank is told follows from the verdict alone.
// 4. In a job with spares or checkpoints, a rank that leaves is never replaced. If its `leave`
//    meets another call, its node stays and reports that to a recovery. That decision is the last:
//    whoever installs it takes no rank, and never votes again. tests/model/leaving.pml checks this.
// 5. Once a call that `ends_job` has succeeded, no process is told that it has a rank. A node that
//    a map gives ranks only leaves for them. So no program runs again after finish() or a stop.
//
// A recovery is freeze(), report(), merge() towards the leader, judge() there, and install(). From
// the first to the last, no call advances and the register is silent.
#pragma once

#include <unordered_map>

#include "engine/comm_state.hpp"
#include "engine/listening.hpp"
#include "engine/recalls.hpp"
#include "engine/subgroup_ledger.hpp"
#include "membership/open_collectives.hpp"

namespace gridcast::engine {

class CommTable final : public membership::OpenCollectives, private CommState::Owner {
 public:
  // What the node as a whole must see to, after advance().
  struct Needs {
    Time wake_at = kNever;
    bool decision = false;
    bool is_between_collectives = false;
    bool awaits_plan = false;
  };
  enum class Ending : std::uint8_t { none, all_left, others_go_on, cut_short };

  CommTable(NodeContext& context, Register::Send send_register_news);

  void issue(Slot slot, CollectiveArgs&& call);
  void note_met(Slot slot, const Met& met);
  void give_up(Slot slot, const GiveUp& word);
  void note_blocked(Slot slot, CommunicatorId id) { blocked_[slot] = {id}; }
  // For good: also those that are opened later, as by an admission that was under way.
  // With `only_in`, the world is given up until that era ends (see OfferToLeave).
  void give_up_all(Slot slot, std::optional<Era> only_in);
  void set_keepers(Slot slot, DigestKeepers&& keepers) {
    context_.digest_keepers[slot] = std::move(keepers);
  }
  void go_back(GoBack&& wish) {
    if (wish.era == context_.era) context_.wish_to_go_back = std::move(wish.reason);
  }
  void withdraw(Slot slot);
  void end_redo(Slot slot, const Redone& redone);
  void restore_names(Slot slot);
  void note_lead(Slot slot, const Ahead& lead);
  void on_packet(fabric::Packet&& packet);
  Needs advance();

  // For a node that keeps stalling. Those go one at a time, each after the restore that followed
  // the last, or they could use up the spares or take both copies of a state. Returns whether a
  // verdict has just named this one, and otherwise asks for that if it may.
  bool ask_for_turn_to_end();

  Ending ending() const { return ending_; }
  bool job_is_over() const { return ending_ == Ending::all_left || ending_ == Ending::cut_short; }
  bool has_held_ranks() const { return has_held_ranks_; }
  Error why_out() const { return why_out_; }
  // On the awake clock.
  std::optional<Time> frozen_since() const { return frozen_since_; }
  const std::vector<std::pair<Epoch, Time>>& recent_maps() const { return recent_maps_; }
  const std::vector<Link>& cuts() const { return cuts_; }  // Of the last of those maps.
  const std::vector<NodeId>& dead() const { return dead_; }
  const std::vector<NodeId>& listeners() const { return listening_.listeners(); }
  bool has_member(Slot slot, CommunicatorId id);
  std::vector<HangWatch::OpenCall> open_calls() const;
  bool has_call_from(Slot slot) const;
  std::vector<Status::Open> status() const;
  void list_working_set(base::WorkingSet& set) const;

  void freeze() override;
  base::Bytes report(const base::Bytes& below) override;
  base::Bytes merge(const base::Bytes& one, const base::Bytes& other) override;
  std::optional<std::uint64_t> heard_since() const override;
  bool needs_quicker_survey(const base::Bytes& merged) override;
  base::Bytes judge(const base::Bytes& merged, bool admits_anyone) override;
  void install(const membership::Decision& decision, const Map& map) override;
  void evict(Error why) override;
  void on_register_news(Direction from, const base::Bytes& bytes) override;
  void on_waiting(Direction from, const membership::Waiting& word) override {
    context_.stragglers.hear(from, word, context_.now);
  }
  void on_stuck(const membership::Stuck& word) override {
    if (context_.hangs) context_.hangs->hear(word, context_.now);
  }
  void job_ended() override {
    if (ending_ != Ending::cut_short) ending_ = Ending::all_left;
  }

 private:
  // See subgroup_ledger.hpp.
  struct BlockedRank {
    CommunicatorId in{};
    // Subgroups that needed a decision for its sake at the last look, and those that a verdict has
    // found to wait for it.
    std::set<CommunicatorId> seen, judged;
  };

  std::map<Slot, Opened> adopt(SplitRecord split_record, const Map& map) override;
  void on_outcome(const CommState& comm, Collective collective, Error error) override;
  void on_end_of_job() override { has_ended_job_ = true; }
  void free_world() override;
  Register& job_register() override { return register_; }
  void on_checkpoint(const CollectiveArgs& step) override;
  void tell_names_restored(Slot slot, Sequence restore, const Families& settled);
  void tell_names_to_store();
  void keep_failure(CommunicatorId id, const Failure& failure) override;

  bool needs_every_rank() const;
  int world_size() const;
  void share_grid();
  CommState* find(CommunicatorId id);
  void activate(CommState& comm) override;
  std::optional<Failure> failure_at_once(Slot slot, const CollectiveArgs& call);
  std::optional<Failure> open_subgroup(Slot slot, const CollectiveArgs& call);
  bool is_taken_back(Slot slot, CommunicatorId id);
  bool close_if_deserted(const CommState& comm);
  void tell_of_closings();
  std::optional<Failure> open_inner_calls(const OuterBatch& batch);
  void open_pending_subgroups(const RecoveryReport& verdicts);
  bool must_decline(CommunicatorId invitation) const;
  Rank world_rank(Slot slot) const;
  void forget_unblocked();
  Time look_at_blocked();
  void report_blocked(RecoveryReport& recovery);
  void note_judged(const RecoveryReport& verdicts);
  void replay_for_unborn();
  std::vector<fabric::Packet> take_for_unborn();
  CommState& open(const CommState::Start& start, const Map& map);
  std::vector<CommState::Start> own_children(
      const std::shared_ptr<const SplitRecord>& split_record) const;
  void start_cool_down();
  plan::Branch tree_of_all_nodes(const Map& map) const;
  void settle(const RecoveryReport& verdicts);
  void move_to(const Map& map, const std::vector<NodeId>& newcomers,
               const RecoveryReport& verdicts);
  bool end_job_by(const RecoveryReport& verdicts);
  void end_era(const Map& map);
  void admit(const membership::Decision& decision, const Map& map, const RecoveryReport& verdicts,
             bool holds);
  // These are for replay.hpp.
  void open_side();
  std::optional<Failure> failure_on_side(const CollectiveArgs& call);
  bool wants_to_go_back() const;
  ReplayProgress report_replay();
  std::string why_not_held(const RecoveryReport& verdicts, const Map& map) const;
  void hold_world(const membership::Decision& decision, const Map& map,
                  const RecoveryReport& verdicts);
  void let_clocks_run();
  void forget_replays();

  void activate_all();
  void drop_ended();

  NodeContext& context_;
  std::vector<std::unique_ptr<CommState>> comms_;
  std::unordered_map<CommunicatorId, CommState*> by_id_;
  // Those that may not be at rest. A program may hold thousands of others, at no cost in time.
  std::vector<CommState*> active_;
  // From nodes that learnt of a split, or came to an inner call, sooner.
  std::vector<fabric::Packet> for_unborn_;
  Quota::Share unborn_bytes_{context_.early_bytes};
  std::deque<CommunicatorId> ended_inner_;  // The latest few, whose late packets are for nobody.
  SubgroupLedger subgroups_;
  Listening listening_{context_};
  Recalls recalls_{context_};
  Register register_;
  // Under this map: subgroups that others wait for, and that this node does not have open.
  std::set<CommunicatorId> invitations_;
  std::set<Slot> leavers_;
  std::set<Slot> may_return_;  // Those of them that have only offered to leave.
  std::set<Slot> ahead_;       // Of a newcomer.
  Duration checkpoint_age_{};  // At the last takeover.
  Sequence last_save_ = 0;     // As in a Moment.
  std::map<Slot, BlockedRank> blocked_;
  Time look_at_blocked_;
  bool suspects_deadlock_ = false;
  std::optional<Time> frozen_since_;
  // When the latest survey reached this node, and when the node answered it.
  struct {
    Time came, answered;
  } survey_;
  // Until then, no deadline or mismatch starts a recovery. Faults of links and nodes do.
  Time cool_down_ends_;
  bool just_finished_ = false;
  bool has_held_ranks_ = false;
  bool is_declared_ = false;  // Some timestep of this era is replayable.
  bool has_early_leaver_ = false;
  bool has_ended_job_ = false;  // See invariant 5.
  bool asks_to_end_ = false;
  std::optional<NodeId> staller_;  // That a verdict of this era has named,
  Time staller_named_at_;          // and when.
  Ending ending_ = Ending::none;
  Error why_out_ = Error::evicted;  // What calls get, from evict() until the next admission.
  std::vector<std::pair<Epoch, Time>> recent_maps_;
  std::vector<Link> cuts_;
  std::vector<NodeId> dead_;
};

}  // namespace gridcast::engine
