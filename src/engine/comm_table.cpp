#include "engine/comm_table.hpp"

#include <algorithm>

#include "engine/inner_calls.hpp"
#include "engine/mail.hpp"

namespace gridcast::engine {
namespace {

// A wait for a blocked rank is judged once two looks have seen it. A brief one costs no recovery.
constexpr Duration kBetweenLooks = std::chrono::milliseconds(500);

}  // namespace

// No call has begun, so the router passes no data yet (see link_lease.hpp).
CommTable::CommTable(NodeContext& context, Register::Send send_register_news)
    : context_(context),
      register_(context.config.first_map.shape(), context.config.ranks_per_node, context.generation,
                std::move(send_register_news), context.config.keeps_checkpoints) {
  context_.router.pass_only(fabric::Label{});
  if (context_.ranks.holders().has_spares()) share_grid();
}

// From now on, nodes must pass the data of communicators that they are no members of.
void CommTable::share_grid() {
  context_.grid_is_shared = true;
  context_.router.pass_only(std::nullopt);
}

bool CommTable::needs_every_rank() const {
  return context_.config.keeps_checkpoints || context_.ranks.holders().has_spares();
}

int CommTable::world_size() const { return context_.ranks.size(); }

CommState* CommTable::find(CommunicatorId id) {
  // Every packet asks, and the table's lines would be cold.
  if (!active_.empty() && active_.front()->id() == id) return active_.front();
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void CommTable::activate(CommState& comm) {
  if (std::ranges::find(active_, &comm) == active_.end()) active_.push_back(&comm);
}

void CommTable::activate_all() {
  active_.clear();
  for (const auto& comm : comms_) active_.push_back(comm.get());
}

void CommTable::issue(Slot slot, CollectiveArgs&& call) {
  if (call.communicator != CommunicatorId::side) context_.called_under = context_.epoch;
  if (call.outer_batch && is_taken_back(slot, call.outer_batch->inner)) {
    call.outer_batch->is_closed = true;
    call.refusal = closed_by_a_restore().reason;
  }
  if (const std::optional<Failure> failure = failure_at_once(slot, call)) {
    return context_.host.notify(slot, Finished{.communicator = call.communicator,
                                               .sequence = call.sequence,
                                               .error = failure->error,
                                               .left = failure->left,
                                               .came = failure->came,
                                               .culprits = failure->culprits,
                                               .reason = failure->reason});
  }
  if (call.declares_replay && context_.config.keeps_checkpoints) {
    open_side();
    is_declared_ = true;
  }
  CommState* comm = find(call.is_redo ? CommunicatorId::world : call.communicator);
  if (!comm)
    return context_.host.notify(slot, Finished{call.communicator, call.sequence, why_out_});
  if (call.is_recall) return recalls_.issue(slot, std::move(call));
  activate(*comm);
  call.is_redo ? comm->redo(slot, std::move(call)) : comm->issue(slot, std::move(call));
}

std::optional<Failure> CommTable::failure_at_once(Slot slot, const CollectiveArgs& call) {
  if (call.communicator == CommunicatorId::side) return failure_on_side(call);
  const std::optional<OuterBatch>& batch = call.outer_batch;
  const CommunicatorId numbered = batch ? batch->outer : call.communicator;
  if (call.era == context_.era &&
      is_taken_back(slot, call.subgroup.empty() ? numbered : call.parent))
    return closed_by_a_restore();
  if (call.era == context_.era || comms_.empty())
    return batch ? open_inner_calls(*batch) : open_subgroup(slot, call);
  const CommState* const comm = call.subgroup.empty() ? find(numbered) : nullptr;
  if (comm == nullptr) return Failure{Error::restore_needed};
  return comm->stale_failure(batch ? batch->sequence : call.sequence);
}

// See inner_calls.hpp. Returns the batch's failure if its inner calls are over.
std::optional<Failure> CommTable::open_inner_calls(const OuterBatch& batch) {
  CommState* const outer = find(batch.outer);
  const CommState* const called = find(batch.ranks_of());
  const CommState* const known = find(batch.id_of_calls());
  if (comms_.empty() || (known != nullptr && !known->has_ended())) return std::nullopt;
  if (outer == nullptr) return batch_has_ended();
  std::optional<Failure> failure = outer->failure_of_batch(batch.sequence);
  if (failure || called == nullptr) return failure;
  CommState& inner = *comms_.emplace_back(std::make_unique<CommState>(*called, *outer, batch));
  by_id_[inner.id()] = &inner;
  replay_for_unborn();
  return std::nullopt;
}

// See subgroup_ledger.hpp. Returns the call's outcome if it fails at once.
std::optional<Failure> CommTable::open_subgroup(Slot slot, const CollectiveArgs& call) {
  const CommState* parent = call.subgroup.empty() ? nullptr : find(call.parent);
  if (!parent) return std::nullopt;
  const CommunicatorId id = call.communicator;
  const std::vector<Rank> roster = call.subgroup.expand();
  const std::vector<Rank> untold = parent->untold_changes(slot, roster);
  CommState* comm = find(id);
  const bool is_new_here = !comm && !subgroups_.is_spent(id);
  if (std::optional<Failure> failure = subgroups_.failure_of(id)) return failure;
  if (!subgroups_.note_call(id, slot))
    return subgroups_.answer_to(id, slot).value_or(name_is_spent(roster.size()));
  if (is_new_here) {
    const Opened above = parent->opened().at(slot);
    const auto split_record = std::make_shared<SplitRecord>(
        SplitRecord::subgroup(above.ancestors, above.id, path_below(above.path, call.name),
                              call.subgroup, call.moment.restore));
    comm = &open({id, call.subgroup, split_record}, parent->map());
    replay_for_unborn();
  }
  if (comm && comm->is_pending_subgroup()) {
    comm->add_untold(untold);
    return std::nullopt;
  }
  // The others opened it with this rank's earlier self, and are not calling now.
  if (untold.empty()) return name_is_spent(roster.size());
  std::vector<Rank> came;
  std::ranges::copy_if(untold, std::back_inserter(came), [&](Rank place) {
    return parent->map().live(context_.ranks.holder(roster[place]));
  });
  const Failure failure{Error::membership_changed, RankList(untold), RankList(came)};
  subgroups_.note_answer(id, slot, failure);
  return failure;
}

// Under the old map, like any communicator whose ranks have yet to call.
void CommTable::open_pending_subgroups(const RecoveryReport& verdicts) {
  for (const auto& [id, split_record] : verdicts.pending_subgroups) {
    if (!find(id) && subgroups_.is_spent(id) && !verdicts.spent_subgroups.contains(id))
      invitations_.insert(id);
    if (find(id) || subgroups_.is_spent(id) || !verdicts.communicators.contains(id)) continue;
    for (const CommState::Start& start :
         own_children(std::make_shared<SplitRecord>(split_record))) {
      if (start.id == id) open(start, comms_.front()->map());
    }
  }
}

bool CommTable::must_decline(CommunicatorId invitation) const {
  return !by_id_.contains(invitation) && (!leavers_.empty() || subgroups_.is_spent(invitation));
}

Rank CommTable::world_rank(Slot slot) const {
  return context_.ranks.rank_of({context_.config.node, slot}).value();
}

void CommTable::forget_unblocked() {
  std::erase_if(blocked_, [this](const auto& entry) {
    const CommState* comm = find(entry.second.in);
    return !comm || !comm->is_pending_subgroup() || !comm->has_call_from(entry.first);
  });
}

// Returns when to look again. An invitation does not say whom it is for, so it takes one decision
// to open that subgroup here, and another to judge it. Nor does it pass a member that has not
// called, so a blocked rank's own subgroup needs a decision too, unless one has named it.
Time CommTable::look_at_blocked() {
  if (blocked_.empty()) return kNever;
  if (context_.now < look_at_blocked_) return look_at_blocked_;
  forget_unblocked();
  for (auto& [slot, rank] : blocked_) {
    std::set<CommunicatorId> waiting = invitations_;
    if (!find(rank.in)->was_named()) waiting.insert(rank.in);
    for (const auto& comm : comms_) {
      if (comm->awaits_first_call_of(slot) && !rank.judged.contains(comm->id())) {
        waiting.insert(comm->id());
      }
    }
    for (const CommunicatorId id : waiting) suspects_deadlock_ |= rank.seen.contains(id);
    rank.seen = std::move(waiting);
  }
  return look_at_blocked_ = context_.now + kBetweenLooks;
}

// Only a subgroup that is pending here is known not to have ended for that rank.
void CommTable::report_blocked(RecoveryReport& recovery) {
  forget_unblocked();
  if (blocked_.empty()) return;
  for (const auto& comm : comms_) {
    std::vector<Rank> here;
    std::vector<Rank> elsewhere;
    for (const auto& [slot, rank] : blocked_) {
      if (rank.in == comm->id()) here.push_back(world_rank(slot));
      if (comm->awaits_first_call_of(slot)) elsewhere.push_back(world_rank(slot));
    }
    CommProgress& progress = recovery.communicators[comm->id()];
    progress.blocked = RankList(here);
    progress.blocked_elsewhere = RankList(elsewhere);
  }
}

void CommTable::note_judged(const RecoveryReport& verdicts) {
  suspects_deadlock_ = false;
  for (auto& [slot, rank] : blocked_) {
    for (const auto& [id, progress] : verdicts.communicators) {
      if (!progress.is_put_off() &&
          std::ranges::binary_search(progress.blocked_elsewhere.expand(), world_rank(slot))) {
        rank.judged.insert(id);
      }
    }
  }
}

void CommTable::keep_failure(CommunicatorId id, const Failure& failure) {
  subgroups_.note_failure(id, failure);
}

// The end of an era has moved every communicator on already.
void CommTable::note_met(Slot slot, const Met& met) {
  if (met.next <= first_number_of(context_.era)) return;
  if (CommState* comm = find(met.communicator)) comm->note_met(slot, met.next);
}

// It closes nothing, since the others may go on without this rank.
void CommTable::give_up_all(Slot slot, std::optional<Era> only_in) {
  leavers_.insert(slot);
  may_return_.erase(slot);
  if (only_in) may_return_.insert(slot);
  activate_all();
  const bool is_stale = only_in && only_in != context_.era;
  for (const auto& comm : comms_) {
    if (!is_stale || comm->id() != CommunicatorId::world) comm->give_up(slot);
  }
}

void CommTable::on_packet(fabric::Packet&& packet) {
  if (Lender::is_for_lender(opcode_of(packet))) return context_.lender.on_packet(packet);
  if (CommState* comm = find(static_cast<CommunicatorId>(packet.label.owner))) {
    if (comm->is_at_rest()) activate(*comm);
    return comm->on_packet(std::move(packet));
  }
  if (listening_.listens() && CommunicatorId{packet.label.owner} == CommunicatorId::world)
    return listening_.on_packet(std::move(packet));
  if (opcode_of(packet) == Opcode::inviting) {
    invitations_.insert(static_cast<CommunicatorId>(packet.label.owner));
    return;
  }
  if (packet.label.sequence == 0 &&
      std::ranges::count(ended_inner_, CommunicatorId{packet.label.owner}) == 0) {
    // With only its header left it counts as lost, and the attempt will ask for it again.
    if (!unborn_bytes_.take(packet.payload.size)) packet.payload = {};
    for_unborn_.push_back(std::move(packet));
  }
}

CommTable::Needs CommTable::advance() {
  Needs needs;
  if (ending_ != Ending::none || frozen_since_) return needs;
  context_.lender.advance();
  // Communicators take turns to be first at the port.
  if (active_.size() > 1) std::rotate(active_.begin(), active_.begin() + 1, active_.end());
  bool busy = false;
  Time decision_due = kNever;
  bool has_more =
      !comms_.empty() && recalls_.is_due() && recalls_.advance(comms_.front()->rank_map());
  // NOLINTNEXTLINE(modernize-loop-convert): a split that commits may add its children.
  for (std::size_t i = 0; i < active_.size(); ++i) {
    CommState* const comm = active_[i];
    context_.host.keep_in_touch();
    has_more = close_if_deserted(*comm) || has_more;
    has_more = comm->advance() || has_more;
    decision_due = std::min(decision_due, comm->decision_due());
    busy = busy || comm->busy();
    needs.wake_at = std::min(needs.wake_at, comm->wake_at());
    needs.awaits_plan = needs.awaits_plan || comm->awaits_plan();
  }
  if (comms_.empty()) {
    has_more = listening_.advance() || has_more;
    needs.awaits_plan = listening_.awaits_plan();
  }
  has_more = context_.operation_seats.take_news() || has_more;
  needs.wake_at = std::min({needs.wake_at, has_more ? context_.now : kNever, look_at_blocked()});
  if (suspects_deadlock_ ||
      std::ranges::any_of(invitations_, [&](CommunicatorId id) { return must_decline(id); })) {
    decision_due = context_.now;
  }
  decision_due = std::max(decision_due, cool_down_ends_);
  needs.wake_at = std::min(needs.wake_at, decision_due);
  needs.decision =
      decision_due <= context_.now || has_early_leaver_ || asks_to_end_ || wants_to_go_back();
  if (std::ranges::any_of(active_, &CommState::has_ended)) drop_ended();
  // One that has just finished a call may have a `leave` to begin.
  std::erase_if(active_, [&](const CommState* comm) {
    return has_more ? comm->idle() && !comm->has_batch() : comm->is_at_rest();
  });
  // An idle spare cannot tell, and must not interrupt the others for what can wait.
  busy = (busy || comms_.empty()) && context_.unheld_homes == 0;
  needs.is_between_collectives = std::exchange(just_finished_, false) || !busy;
  return needs;
}

void CommTable::drop_ended() {
  constexpr std::size_t kRemembered = 64;
  for (const auto& comm : comms_) {
    if (!comm->has_ended()) continue;
    if (comm->outer_batch() == nullptr) {
      for (const auto& outer : comms_) outer->forget_patterns_of(comm->id());
      context_.mail->forget(comm->id());
      continue;
    }
    if (ended_inner_.size() == kRemembered) ended_inner_.pop_front();
    ended_inner_.push_back(comm->id());
  }
  std::erase_if(active_, [](const CommState* comm) { return comm->has_ended(); });
  std::erase_if(by_id_, [](const auto& entry) { return entry.second->has_ended(); });
  std::erase_if(comms_, [](const auto& comm) { return comm->has_ended(); });
}

void CommTable::on_outcome(const CommState& comm, Collective collective, Error error) {
  just_finished_ = true;
  if (collective == Collective::leave && error == Error::none && comm.id() == CommunicatorId::world)
    ending_ = Ending::all_left;
  if (has_ended_job_) return;  // All will leave, but some may have yet to hear why.
  // The others may never call on the world again, and would repeat this failure for ever.
  const auto is_member = [&](Slot leaver) { return comm.opened().contains(leaver); };
  if (comm.id() == CommunicatorId::side) return;  // No program has made that call.
  if (error != Error::mismatch || std::ranges::none_of(leavers_, is_member)) return;
  has_early_leaver_ = needs_every_rank();
  if (!has_early_leaver_) ending_ = Ending::others_go_on;
}

CommState& CommTable::open(const CommState::Start& start, const Map& map) {
  context_.host.keep_in_touch();
  Owner& keeper = *this;
  CommState& comm = *comms_.emplace_back(std::make_unique<CommState>(context_, keeper, start, map));
  by_id_[start.id] = &comm;
  invitations_.erase(start.id);
  for (const Slot slot : leavers_) give_up(slot, {start.id});
  return comm;
}

std::vector<CommState::Start> CommTable::own_children(
    const std::shared_ptr<const SplitRecord>& split_record) const {
  const auto is_here = [&](Rank rank) {
    return context_.ranks.holder(rank) == context_.config.node;
  };
  std::vector<CommState::Start> children;
  for (std::size_t i = 0; i < split_record->rosters.size(); ++i) {
    if (std::ranges::any_of(split_record->rosters[i].expand(), is_here)) {
      children.push_back({split_record->child(i), split_record->rosters[i], split_record});
    }
  }
  return children;
}

std::map<Slot, Opened> CommTable::adopt(SplitRecord split_record, const Map& map) {
  share_grid();
  std::map<Slot, Opened> opened;
  for (const CommState::Start& start :
       own_children(std::make_shared<SplitRecord>(std::move(split_record)))) {
    opened.merge(open(start, map).opened());
  }
  replay_for_unborn();
  return opened;
}

void CommTable::replay_for_unborn() {
  for (fabric::Packet& packet : take_for_unborn()) on_packet(std::move(packet));
}

std::vector<fabric::Packet> CommTable::take_for_unborn() {
  unborn_bytes_.give_back();
  return std::exchange(for_unborn_, {});
}

bool CommTable::has_member(Slot slot, CommunicatorId id) {
  CommState* comm = find(id);
  return comm != nullptr && comm->has_caller_in(slot);
}

std::vector<HangWatch::OpenCall> CommTable::open_calls() const {
  std::vector<HangWatch::OpenCall> calls;
  for (const CommState* comm : active_) comm->list_open_calls(calls);
  return calls;
}

bool CommTable::has_call_from(Slot slot) const {
  return std::ranges::any_of(active_,
                             [&](const CommState* comm) { return comm->has_call_from(slot); });
}

std::vector<Status::Open> CommTable::status() const {
  std::vector<Status::Open> all;
  all.reserve(comms_.size());
  for (const auto& comm : comms_) {
    const bool is_unused = comm->id() == CommunicatorId::side && !is_declared_ && comm->idle();
    if (comm->outer_batch() == nullptr && !is_unused) all.push_back(comm->status());
  }
  std::ranges::sort(all, {}, &Status::Open::id);
  // An inner call is shown as its communicator's next, which is all that a late rank's node knows.
  for (const auto& comm : comms_) {
    if (comm->outer_batch() == nullptr || comm->idle() || !comm->is_in_turn()) continue;
    const auto shown = std::ranges::find(all, comm->outer_batch()->inner, &Status::Open::id);
    if (shown == all.end() || shown->collective) continue;
    Status::Open inner = comm->status();
    std::tie(inner.id, inner.sequence) = std::pair(shown->id, shown->sequence);
    *shown = std::move(inner);
  }
  return all;
}

void CommTable::list_working_set(base::WorkingSet& set) const {
  set.add(*this, active_);
  set.add(invitations_, ending_);
  set.add_bytes(active_.data(), std::span(active_).size_bytes());
  for (const CommState* comm : active_) comm->list_working_set(set);
}

}  // namespace gridcast::engine
