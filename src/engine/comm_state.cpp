#include "engine/comm_state.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/invariant.hpp"
#include "engine/long_work.hpp"
#include "engine/mail.hpp"
#include "engine/takeover_news.hpp"

namespace gridcast::engine {

CommState::CommState(NodeContext& context, Owner& keeper, const Start& start, const Map& map)
    : context_(context),
      keeper_(keeper),
      split_record_(start.split_record),
      view_(view_on(map, start.id, start.roster)),
      next_(start.next),
      successes_(start.successes),
      owes_closing_(start.is_newcomer || context.config.keeps_checkpoints) {
  const RankMap& rank_map = *view_.rank_map;
  for (const Rank rank : rank_map.ranks_on(view_.self)) {
    const Slot slot = rank_map.table.slot(rank_map.world_ranks[rank]);
    callers_.push_back({.slot = slot, .rank = rank, .issued = next_});
    if (!start.is_newcomer) continue;
    // It is in step with the others only once it has had an outcome.
    last_changes_[rank_map.world_ranks[rank]] = next_;
  }
}

LocalView CommState::view_on(const Map& map, CommunicatorId id, const RankList& roster) const {
  const NodeConfig& config = context_.config;
  const auto let_go = std::bind_front(&Host::free_aside, &context_.host);
  return {id, freed_aside(context_.host, config.rank_maps->rank_map(config, map, roster, let_go)),
          config.node};
}

CommState::Caller* CommState::caller_in(Slot slot) {
  const auto found = std::ranges::find(callers_, slot, &Caller::slot);
  return found == callers_.end() ? nullptr : &*found;
}

void CommState::issue(Slot slot, CollectiveArgs&& call) {
  Caller* caller = caller_in(slot);
  GRIDCAST_ASSERT(caller && !caller->has_given_up);
  // No Met tells of inner calls.
  if (inside_ && view_.is_alone() && call.sequence > caller->issued) note_met(slot, call.sequence);
  GRIDCAST_ASSERT(call.sequence == caller->issued);
  if (call.is_last_of_its_number()) ++caller->issued;
  if (abandons(call)) last_abandoned_ = std::max(last_abandoned_.value_or(0), call.sequence);
  const Time issued = std::min(call.issued_at, context_.now);
  const Time deadline = deadline_of(call, issued);
  caller->queue.emplace_back(std::move(call), deadline, issued);
  if (caller->queue.size() == 1) caller->pass_due_change_on();
  hand_out_failures();
}

// Only as a call becomes the first, since one that has begun must not change.
void CommState::Caller::pass_due_change_on() {
  if (!has_own_call()) return;
  CollectiveArgs& call = queue.front().call;
  if (!due_change.empty() && (!overlooks_calls_in_batches || call.is_last_of_its_number()))
    call.due_change.add(std::exchange(due_change, {}));
  if (!call.due_change.empty()) call.refusal = "a change of members is due";
}

// The first rank to tell of them moves the communicator on.
void CommState::note_met(Slot slot, Sequence next) {
  Caller* caller = caller_in(slot);
  GRIDCAST_ASSERT(caller && caller->queue.empty() && next > caller->issued);
  caller->issued = next;
  if (next <= next_) return;
  GRIDCAST_ASSERT(idle());
  successes_ += next - next_;
  context_.successes += next - next_;
  next_ = next;
}

void CommState::give_up(Slot slot) {
  if (inside_) return;  // Its batch fails instead.
  if (Caller* caller = caller_in(slot)) caller->has_given_up = true;
  context_.mail->give_up(id(), slot);
  hand_out_failures();
}

void CommState::take_up_again(Slot slot) {
  if (Caller* caller = caller_in(slot)) caller->has_given_up = false;
  context_.mail->take_up_again(id(), slot);
}

void CommState::on_packet(fabric::Packet&& packet) {
  if (opcode_of(packet) == Opcode::inviting) return;
  const std::uint32_t ahead = packet.label.sequence - static_cast<std::uint32_t>(next_);
  if (ahead == 0 && (attempt_ || batch_)) {
    if (inquest_) return on_packet_of_inquest(std::move(packet));
    if (opcode_of(packet) == Opcode::halt) return open_inquest(Inquest::place_in(packet));
    if (batch_) return batch_->on_packet(std::move(packet));
    if (is_in_batch(packet.label)) return on_packet_of_batch(std::move(packet));
    return attempt_->on_packet(std::move(packet));
  }
  if (ahead > 1) return;
  // With only its header left it counts as lost, and the attempt will ask for it again.
  if (!early_bytes_.take(packet.payload.size)) packet.payload = {};
  early_.push_back(std::move(packet));
}

bool CommState::advance() {
  if (stands_still() || is_held()) return false;
  if (is_pending_subgroup()) {
    if (!untold_.empty()) return false;
    if (!idle() && !std::exchange(said_inviting_, true)) tell_neighbours_in_tree(Opcode::inviting);
  }
  if (!attempt_ && !batch_ && !try_to_start()) return false;
  if (inquest_) return advance_inquest();
  if (batch_) return advance_batch();
  bool more = attempt_->advance();
  if (attempt_->commit().awaits_register() && is_register_ready()) {
    attempt_->on_registered();
    more = attempt_->advance();
  }
  if (attempt_->take_fresh_start() && std::exchange(last_begun_, next_) == next_) ++context_.reruns;
  // A subgroup's first call is left to a recovery, which tells non-members of its end too.
  if (attempt_->commit().mismatched() && !is_pending_subgroup()) {
    open_inquest(0);
    return true;
  }
  if (!attempt_->commit().committed()) return more;
  if (announced_) keeper_.job_register().on_committed(*announced_);
  succeed();
  return true;
}

// Such a call fails by a decision, which ends the messages' life, and waits for no other call. The
// other ranks may have had the change, and wait for a message that this one cannot send before it.
// Later in a batch it does wait, or it would fail a call of theirs whose outcome they overlook.
bool CommState::tells_of_a_change(const Caller& caller) const {
  return !inside_ && !is_pending_subgroup() && !caller.queue.empty() &&
         !caller.queue.front().call.due_change.empty() &&
         caller.queue.front().call.place.value_or(0) == 0;
}

bool CommState::may_begin() {
  const auto is_ready = [this](const Caller& caller) {
    return !caller.queue.empty() && !caller.queue.front().expired_in_queue &&
           !tells_of_a_change(caller) && caller.is_redoing == caller.queue.front().call.is_redo &&
           !(caller.queue.front().call.is_last_of_its_number() && has_inner_calls()) &&
           !context_.host.is_behind(caller.slot, caller.queue.front().call);
  };
  if (!std::ranges::all_of(callers_, is_ready)) return false;
  for (Caller& caller : callers_)
    patterns_->refuse_if_changed(caller.rank, caller.queue.front().call);
  return true;
}

bool CommState::try_to_start() {
  if (!may_begin()) return false;
  const std::vector<LocalCall> calls = first_calls();
  announced_.reset();
  if (std::ranges::any_of(calls,
                          [](const LocalCall& call) { return call.issue->place.has_value(); })) {
    batch_ = std::make_unique<BatchRun>(context_, view_, next_, *patterns_);
  } else {
    attempt_.emplace(context_, view_.for_call(*calls.front().issue), next_, calls,
                     resumption_ ? &*resumption_ : nullptr,
                     patterns_->trades_of(*calls.front().issue));
  }
  early_bytes_.give_back();
  for (fabric::Packet& packet : std::exchange(early_, {})) on_packet(std::move(packet));
  return true;
}

LocalCall CommState::first_call() const {
  const Caller& first = callers_.front();
  return {first.slot, first.rank, &first.queue.front().call};
}

std::vector<LocalCall> CommState::first_calls() const {
  std::vector<LocalCall> calls;
  calls.reserve(callers_.size());
  for (const Caller& caller : callers_) {
    calls.push_back({caller.slot, caller.rank, &caller.queue.front().call});
  }
  return calls;
}

const Attempt* CommState::last_attempt() const {
  if (batch_) return batch_->last();
  return attempt_ ? &*attempt_ : nullptr;
}

bool CommState::plans_differ() const {
  return batch_ ? batch_->plans_differ() : attempt_ && attempt_->commit().plans_differ();
}

void CommState::end_work() {
  inquest_.reset();
  attempt_.reset();
  batch_.reset();
  resumption_.reset();
}

void CommState::succeed() {
  const Attempt* const attempt = last_attempt();
  GRIDCAST_ASSERT(attempt != nullptr && attempt->commit().prepared());
  if (batch_ && attempt->error() != Error::none) return fail(batch_->failure_of_last());
  if (inside_ && attempt->error() != Error::none) return fail(attempt->failure(first_call()));
  const Collective collective = first_call().issue->collective;
  const Finished outcome = attempt->outcome();
  std::map<Slot, KeptDigests> digests;
  if (first_call().issue->recorded) {
    for (const Caller& caller : callers_)
      digests[caller.slot] = attempt->digests_kept_by(caller.slot);
  }
  if (batch_) patterns_->on_batch_agreed();
  if (attempt->trades()) patterns_->on_success(first_calls(), attempt->trades());
  std::map<Slot, Opened> children;
  if (collective == Collective::split) {
    children = keeper_.adopt(offspring().value(), view_.rank_map->map);
  }
  if (is_pending_subgroup()) split_record_ = std::make_shared<SplitRecord>(dated(*split_record_));
  end_work();
  has_begun_again_ = false;
  if (outcome.error == Error::none) {
    ++successes_;
    // The side's other steps show no progress of the programs'.
    if (id() != CommunicatorId::side || first_call().issue->frees_world) ++context_.successes;
    if (first_call().issue->ends_job) keeper_.on_end_of_job();
    if (first_call().issue->frees_world) keeper_.free_world();
    if (first_call().issue->sends_heard_images) context_.heard.drop_entrusted();
    if (first_call().issue->settles_names()) keeper_.on_checkpoint(*first_call().issue);
    if (first_call().issue->confirms_checkpoint) {
      note_checkpoint(context_, map());
      const GridDamage damage{map().dead_nodes(), map().cuts()};
      for (const Caller& caller : callers_) context_.host.notify(caller.slot, damage);
    }
  } else {
    ++context_.failures;
    context_.announce(EventKind::failed, id(), next_, static_cast<std::uint32_t>(outcome.error));
  }
  ++next_;
  end_inner_calls({});
  // A restore's steps prove nothing, since a rank's other calls go on bearing the old era.
  may_get_stale_calls_ = may_get_stale_calls_ && first_call().issue->part_of == Collective::restore;
  ended_ = collective == Collective::leave;
  for (Caller& caller : callers_) {
    Finished own = outcome;
    if (!digests.empty()) own.kept_digests = std::move(digests.at(caller.slot));
    if (const auto child = children.find(caller.slot); child != children.end()) {
      own.created = std::move(child->second);
    }
    finish(caller, std::move(own));
  }
  hand_out_failures();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): end_work() may destroy the original.
void CommState::fail(Failure failure) {
  end_work();
  if (has_begun_again_) return go_back_for(failure);
  if (inside_) {
    if (!inside_->failure) inside_->failure = std::move(failure);
    return;
  }
  ++context_.failures;
  context_.announce(EventKind::failed, id(), next_, static_cast<std::uint32_t>(failure.error));
  // A subgroup whose first call fails never came to be.
  const bool ends = is_pending_subgroup();
  if (ends) keeper_.keep_failure(id(), failure);
  for (const RankList& changed : {failure.left, failure.came}) {
    for (const Rank rank : changed.expand())
      last_changes_[view_.rank_map->world_ranks[rank]] = next_;
  }
  if (failure.error == Error::membership_changed) patterns_->on_change_of_members();
  failures_.add(next_, failure);
  ++next_;
  end_inner_calls(failure);
  hand_out_failures();
  ended_ = ends;
}

// A number can fail before a rank has issued it. The rank hears of that when it does.
void CommState::hand_out_failures() {
  if (ended_) return;
  Sequence all_issued = next_;
  for (Caller& caller : callers_) {
    while (caller.has_given_up || !caller.queue.empty()) {
      if (caller.queue.empty()) {
        caller.queue.emplace_back(CollectiveArgs{id(), caller.issued++, Collective::leave}, kNever,
                                  Time());
      }
      if (caller.first_number() == next_) break;
      hand_out(caller, failures_.at(caller.first_number()));
    }
    all_issued = std::min(all_issued, caller.first_number());
  }
  if (!may_get_stale_calls_) failures_.forget_before(all_issued);
}

void CommState::hand_out(Caller& caller, const Failure& failure) {
  finish(caller, {.error = failure.error,
                  .left = failure.left,
                  .came = failure.came,
                  .culprits = failure.culprits,
                  .reason = failure.reason});
}

void CommState::finish(Caller& caller, Finished&& outcome) {
  const Collective collective = caller.queue.front().call.collective;
  const bool is_last = caller.queue.front().call.is_last_of_its_number();
  const Error error = outcome.error;
  const Queued& first = caller.queue.front();
  outcome.communicator = first.call.is_redo ? CommunicatorId::side : id();
  outcome.sequence = first.call.is_redo ? first.number_on_side : first.call.sequence;
  if (const CollectiveArgs& call = caller.queue.front().call; error != Error::none) {
    const DueChange told{outcome.left, outcome.came};
    if (!call.due_change.is_told_by(told)) caller.due_change.add(call.due_change);
    if (call.is_unawaited) {
      caller.due_change.add(told);
      caller.overlooks_calls_in_batches = call.was_overlooked;
    }
  }
  const LongWork work(context_.host);
  work.let_go_of(caller.queue.front().call.sends);
  work.let_go_of(caller.queue.front().call.receives);
  caller.queue.pop_front();
  caller.last_answered = context_.now;
  caller.pass_due_change_on();
  if (!caller.queue.empty())
    caller.queue.front().expired_in_queue = caller.queue.front().deadline <= context_.now;
  if (collective != Collective::leave && error != Error::none && id() != CommunicatorId::side)
    context_.called_under = context_.epoch;
  if (collective != Collective::leave) context_.host.notify(caller.slot, std::move(outcome));
  if (error == Error::mismatch && std::exchange(caller.owes_reason, false)) {
    context_.host.warn(fmt::format(
        "calls on {} fail, since rank {} has come back and cannot reopen it: it was closed, or a "
        "later split took its name. Give each communicator that is in use a name of its own",
        path(), view_.rank_map->world_ranks[caller.rank]));
  }
  if (is_last || error != Error::none) keeper_.on_outcome(*this, collective, error);
}

bool CommState::busy() const {
  return batch_ || (attempt_ && first_call().issue->collective != Collective::leave);
}

bool CommState::idle() const {
  return std::ranges::all_of(callers_, [](const Caller& caller) { return caller.queue.empty(); });
}

bool CommState::is_at_rest() const {
  if (batch_ || inquest_) return false;
  // A `leave` that all have queued may be waiting for a custom operation to return.
  const bool may_start = !attempt_ && std::ranges::none_of(callers_, [](const Caller& caller) {
    return caller.queue.empty();
  });
  return !may_start && std::ranges::none_of(callers_, &Caller::has_own_call) &&
         decision_due() == kNever;
}

void CommState::list_open_calls(std::vector<HangWatch::OpenCall>& calls) const {
  // The node of a rank that has yet to open a subgroup does not know of it.
  const CommunicatorId own = inside_ ? inside_->batch.inner : id();
  const CommunicatorId known = is_pending_subgroup() ? CommunicatorId::world : own;
  for (const Caller& caller : callers_) {
    if (caller.has_own_call())
      calls.push_back({caller.slot, known, caller.queue.back().call.is_request});
  }
}

bool CommState::has_call_from(Slot slot) const {
  return std::ranges::any_of(
      callers_, [&](const Caller& caller) { return caller.slot == slot && caller.has_own_call(); });
}

bool CommState::waits_for_a_stopped_rank() const {
  return std::ranges::any_of(callers_, [&](const Caller& caller) {
    return !caller.queue.empty() && caller.queue.front().call.loan != 0 &&
           context_.host.is_silent(caller.slot);
  });
}

Time CommState::decision_due() const {
  if (is_held() || awaits_going_back_) return kNever;
  if (stands_still()) return inside_.value().failure && !ended_ ? context_.now : kNever;
  const bool holds_links = context_.router.lent_to() == static_cast<std::uint64_t>(id());
  if (holds_links && waits_for_a_stopped_rank()) return context_.now;
  if (!untold_.empty() ||
      (inquest_ ? inquest_->wants_recovery() : attempt_ && attempt_->commit().mismatched()))
    return context_.now;
  Time first = kNever;
  for (const Caller& caller : callers_) {
    if (caller.queue.empty()) continue;
    if (tells_of_a_change(caller)) return context_.now;
    first = std::min(
        {first, caller.queue.front().deadline, when_to_look_for_skippers(caller.queue.front())});
  }
  return first;
}

Status::Open CommState::status() const {
  Status::Open open{.id = id(), .name = path(), .sequence = next_};
  for (const Caller& caller : callers_) {
    const Rank rank = view_.rank_map->world_ranks[caller.rank];
    // Only in the world does a rank wait for its `leave`.
    if (split_record_ ? !caller.has_own_call() : caller.queue.empty()) {
      open.not_called.push_back(rank);
    } else {
      open.called.push_back(rank);
      const CollectiveArgs& call = caller.queue.front().call;
      open.collective = call.part_of.value_or(call.collective);
    }
    if (caller.has_own_call()) {
      const Time since = std::max(caller.queue.front().issued, caller.last_answered);
      open.running_for = std::max(open.running_for, context_.now - since);
    }
    if (const std::optional<Time> began = context_.host.operation_began(caller.slot, id())) {
      open.in_operation = rank;
      open.operation_for = context_.now - *began;
    }
  }
  if (batch_) open.algorithm = batch_->algorithm();
  if (attempt_) {
    open.algorithm = attempt_->algorithm();
    open.running_for = context_.now - attempt_->started_at();
    open.matched = attempt_->commit().matched();
    open.delivered = attempt_->commit().delivered();
  }
  return open;
}

void CommState::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  set.add_items(callers_);
  if (!attempt_) return;
  constexpr std::size_t kMostListed = 8;
  for (const Caller& caller : std::span(callers_).first(std::min(callers_.size(), kMostListed))) {
    const Queued& first = caller.queue.front();
    set.add(first.call.collective, first.call.op);
    set.add(first.call.refusal);
    set.add(first.call.loan, first.call.due_change);
    set.add(first.deadline);
  }
  attempt_->list_working_set(set);
}

}  // namespace gridcast::engine
