#include "engine/comm_state.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/invariant.hpp"
#include "engine/takeover_news.hpp"

namespace gridcast::engine {
namespace {

LocalView view_on(NodeContext& context, const Map& map, CommunicatorId id, const RankList& roster) {
  const NodeConfig& config = context.config;
  return {id, freed_aside(context.host, config.rank_maps->rank_map(config, map, roster)),
          config.node};
}

std::optional<Failure> change_of_members(const RankMap& before, const Map& map,
                                         const std::vector<NodeId>& newcomers) {
  std::vector<Rank> left;
  std::vector<Rank> came;
  for (Rank rank = 0; rank < std::ssize(before.world_ranks); ++rank) {
    const NodeId holder = map.holders().holder(before.home_of(rank));
    const bool is_new = std::ranges::binary_search(newcomers, holder);
    if (before.map.live(before.node_of(rank)) && (is_new || !map.live(holder)))
      left.push_back(rank);
    if (is_new) came.push_back(rank);
  }
  if (left.empty() && came.empty()) return std::nullopt;
  return Failure{Error::membership_changed, RankList(left), RankList(came)};
}

Failure deadlock(const RankMap& rank_map, const CommProgress& verdict) {
  const std::vector<Rank> elsewhere = verdict.blocked_elsewhere.expand();
  std::vector<Rank> culprits;
  for (Rank rank = 0; rank < std::ssize(rank_map.world_ranks); ++rank) {
    if (std::ranges::binary_search(elsewhere, rank_map.world_ranks[rank])) culprits.push_back(rank);
  }
  return {.error = Error::mismatch,
          .culprits = RankList(culprits),
          .reason = "subgroups that differ in name or ranks wait for each other's callers"};
}

}  // namespace

CommState::CommState(NodeContext& context, Owner& keeper, const Start& start, const Map& map)
    : context_(context),
      keeper_(keeper),
      split_record_(start.split_record),
      view_(view_on(context, map, start.id, start.roster)),
      next_(start.next),
      successes_(start.successes),
      owes_closing_(start.is_newcomer) {
  const RankMap& rank_map = *view_.rank_map;
  for (const Rank rank : rank_map.ranks_on(view_.self)) {
    const Slot slot = rank_map.table.slot(rank_map.world_ranks[rank]);
    callers_.push_back({.slot = slot, .rank = rank, .issued = next_});
    // It is in step with the others only once it has had an outcome.
    if (start.is_newcomer) last_changes_[rank_map.world_ranks[rank]] = next_;
  }
}

std::optional<SplitRecord> CommState::split_record() const {
  if (!split_record_) return std::nullopt;
  return is_pending_subgroup() && attempt_ ? dated(*split_record_) : *split_record_;
}

SplitRecord CommState::dated(SplitRecord split_record) const {
  split_record.generation = attempt_->commit().generation();
  return split_record;
}

SplitRecord CommState::record_of_split() const {
  return dated(
      split_record_of(first_call(), *view_.rank_map, split_record_.get(), context_.host.memory()));
}

std::string CommState::path() const {
  return split_record_ ? split_record_->path : std::string(kWorldPath);
}

bool CommState::is_pending_subgroup() const {
  return next_ == 0 && split_record_ && split_record_->is_subgroup();
}

bool CommState::awaits_first_call_of(Slot slot) const {
  return is_pending_subgroup() && std::ranges::any_of(callers_, [&](const Caller& caller) {
           return caller.slot == slot && caller.queue.empty();
         });
}

std::vector<Rank> CommState::untold_changes(Slot slot, const std::vector<Rank>& world_ranks) const {
  const auto caller = std::ranges::find(callers_, slot, &Caller::slot);
  GRIDCAST_ASSERT(caller != callers_.end());
  const Sequence first_unheard =
      caller->queue.empty() ? caller->issued : caller->queue.front().call.sequence;
  std::vector<Rank> untold;
  for (Rank place = 0; place < std::ssize(world_ranks); ++place) {
    const auto change = last_changes_.find(world_ranks[place]);
    if (!map().live(view_.rank_map->table.holder(world_ranks[place])) ||
        (change != last_changes_.end() && change->second >= first_unheard)) {
      untold.push_back(place);
    }
  }
  return untold;
}

std::map<Slot, Opened> CommState::opened() const {
  RankList members = view_.rank_map->members;
  if (context_.config.keeps_checkpoints) {  // No call succeeds without all, so they never change.
    std::vector<Rank> everyone(view_.rank_map->world_ranks.size());
    std::iota(everyone.begin(), everyone.end(), 0);
    members = RankList(everyone);
  }
  std::map<Slot, Opened> all;
  for (const Caller& caller : callers_) {
    all[caller.slot] = {
        .id = id(),
        .ancestors = split_record_ ? split_record_->ancestors : std::vector<CommunicatorId>(),
        .path = path(),
        .roster = view_.rank_map->roster,
        .members = members,
        .rank = caller.rank,
        .next = next_,
        .successes = successes_,
        .era = context_.era};
  }
  return all;
}

CommState::Caller* CommState::caller_in(Slot slot) {
  const auto found = std::ranges::find(callers_, slot, &Caller::slot);
  return found == callers_.end() ? nullptr : &*found;
}

void CommState::issue(Slot slot, CollectiveArgs call) {
  Caller* caller = caller_in(slot);
  GRIDCAST_ASSERT(caller && !caller->has_given_up && call.sequence == caller->issued);
  if (call.is_last_of_its_number()) ++caller->issued;
  const Time issued = std::min(call.issued_at, context_.now);
  const Time deadline = call.deadline ? issued + *call.deadline : kNever;
  caller->queue.push_back({std::move(call), deadline, issued});
  hand_out_failures();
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
  if (Caller* caller = caller_in(slot)) caller->has_given_up = true;
  hand_out_failures();
}

void CommState::shut_out(Slot slot) {
  if (Caller* caller = caller_in(slot)) caller->owes_reason = true;
  give_up(slot);
}

void CommState::on_closed() {
  if (!split_record_ || !std::exchange(owes_closing_, false)) return;
  for (const Caller& caller : callers_) {
    if (!caller.has_given_up) context_.host.notify(caller.slot, Closing{id()});
  }
}

void CommState::on_packet(fabric::Packet packet) {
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

void CommState::tell_neighbours_in_tree(Opcode opcode) {
  std::vector<Route> routes = view_.calls.children;
  if (view_.calls.parent) routes.push_back(*view_.calls.parent);
  const fabric::Label label = labelled(label_of(id(), next_, 0), opcode);
  for (const Route& route : routes) {
    context_.router.send_control({.kind = fabric::Kind::control, .label = label, .route = route});
  }
}

bool CommState::advance() {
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

// A communicator begins only once all nodes list it, and ends only once this one no longer does.
bool CommState::is_register_ready() {
  Register& known = keeper_.job_register();
  if (!busy()) return !known.lists(id());
  if (!announced_) {
    announced_ = known.open(is_pending_subgroup() ? dated(*split_record_) : record_of_split());
  }
  return known.is_known_to_all(*announced_);
}

bool CommState::may_begin() {
  const auto is_ready = [this](const Caller& caller) {
    return !caller.queue.empty() && !caller.queue.front().expired_in_queue &&
           !context_.host.is_behind(caller.slot, caller.queue.front().call);
  };
  if (!std::ranges::all_of(callers_, is_ready)) return false;
  for (Caller& caller : callers_)
    patterns_.refuse_if_changed(caller.rank, caller.queue.front().call);
  return true;
}

bool CommState::try_to_start() {
  if (!may_begin()) return false;
  const std::vector<LocalCall> calls = first_calls();
  announced_.reset();
  if (std::ranges::any_of(calls,
                          [](const LocalCall& call) { return call.issue->place.has_value(); })) {
    batch_ = std::make_unique<BatchRun>(context_, view_, next_, patterns_);
  } else {
    attempt_.emplace(context_, view_, next_, calls, resumption_ ? &*resumption_ : nullptr,
                     patterns_.trades_of(*calls.front().issue));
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
  const Collective collective = first_call().issue->collective;
  const Finished outcome = attempt->outcome();
  if (attempt->trades()) patterns_.on_success(first_calls(), attempt->trades());
  std::map<Slot, Opened> children;
  if (collective == Collective::split) {
    children = keeper_.adopt(offspring().value(), view_.rank_map->map);
  }
  if (is_pending_subgroup()) split_record_ = std::make_shared<SplitRecord>(dated(*split_record_));
  end_work();
  if (outcome.error == Error::none) {
    ++successes_;
    ++context_.successes;
    if (first_call().issue->confirms_checkpoint) note_checkpoint(context_, map());
  } else {
    ++context_.failures;
    context_.announce(EventKind::failed, id(), next_, static_cast<std::uint32_t>(outcome.error));
  }
  ++next_;
  // A restore's steps prove nothing, since a rank's other calls go on bearing the old era.
  may_get_stale_calls_ = may_get_stale_calls_ && first_call().issue->part_of == Collective::restore;
  ended_ = collective == Collective::leave;
  for (Caller& caller : callers_) {
    Finished own = outcome;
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
  ++context_.failures;
  context_.announce(EventKind::failed, id(), next_, static_cast<std::uint32_t>(failure.error));
  // A subgroup whose first call fails never came to be.
  const bool ends = is_pending_subgroup();
  if (ends) keeper_.keep_failure(id(), failure);
  for (const RankList& changed : {failure.left, failure.came}) {
    for (const Rank rank : changed.expand())
      last_changes_[view_.rank_map->world_ranks[rank]] = next_;
  }
  if (failure.error == Error::membership_changed) patterns_.on_change_of_members();
  failures_.add(next_, failure);
  ++next_;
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
        caller.queue.push_back({CollectiveArgs{id(), caller.issued++, Collective::leave}});
      }
      const Sequence sequence = caller.queue.front().call.sequence;
      if (sequence == next_) break;
      const Failure& failure = failures_.at(sequence);
      finish(caller, {.error = failure.error,
                      .left = failure.left,
                      .came = failure.came,
                      .culprits = failure.culprits,
                      .reason = failure.reason});
    }
    all_issued = std::min(all_issued, caller.issued);
  }
  if (!may_get_stale_calls_) failures_.forget_before(all_issued);
}

void CommState::finish(Caller& caller, Finished outcome) {
  const Collective collective = caller.queue.front().call.collective;
  const bool is_last = caller.queue.front().call.is_last_of_its_number();
  const Error error = outcome.error;
  outcome.communicator = id();
  outcome.sequence = caller.queue.front().call.sequence;
  caller.queue.pop_front();
  if (!caller.queue.empty())
    caller.queue.front().expired_in_queue = caller.queue.front().deadline <= context_.now;
  if (collective != Collective::leave && error != Error::none)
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
  const bool holds_links = context_.router.lent_to() == static_cast<std::uint64_t>(id());
  if (holds_links && waits_for_a_stopped_rank()) return context_.now;
  if (!untold_.empty() ||
      (inquest_ ? inquest_->wants_recovery() : attempt_ && attempt_->commit().mismatched()))
    return context_.now;
  Time first = kNever;
  for (const Caller& caller : callers_) {
    if (!caller.queue.empty()) first = std::min(first, caller.queue.front().deadline);
  }
  return first;
}

CommProgress CommState::report(Time surveyed) {
  const Attempt* const last = inquest_ ? nullptr : last_attempt();
  CommProgress progress{
      .next = next_,
      .successes = successes_,
      .some_begun = resumption_ || (attempt_ && attempt_->moves_data()),
      .all_prepared = inquest_ ? inquest_->findings().has_value()
                               : last != nullptr && last->commit().prepared(),
      .commits_an_error = inquest_ || (last != nullptr && last->error() != Error::none),
      .is_last = last != nullptr && !busy()};
  progress.untold = RankList({untold_.begin(), untold_.end()});
  progress.some_came_back = is_pending_subgroup() && context_.came_back;
  progress.was_named = was_named_;
  progress.plans_differ = plans_differ();
  progress.waits_for_a_stopped_rank = waits_for_a_stopped_rank();
  if (batch_) progress.batch = batch_->report();
  const BatchPlace place = batch_ ? batch_->place() : 0;
  std::vector<Rank> between_calls;
  std::map<std::uint64_t, std::vector<Rank>> callers;
  for (const Caller& caller : callers_) {
    progress.some_have_not_called |= caller.queue.empty();
    if (caller.queue.empty()) {
      if (place > 0) between_calls.push_back(caller.rank);
      continue;
    }
    const Queued& first = caller.queue.front();
    const bool is_in_batch = first.call.place || place > 0;
    if (is_in_batch && !progress.batch) progress.batch.emplace();
    callers[is_in_batch ? kAnyCallOfBatch : progress.note_call(caller.rank, first.call)].push_back(
        caller.rank);
    progress.latest_caller =
        std::min(progress.latest_caller, {surveyed - first.issued, caller.rank});
    if (first.deadline <= context_.now) {
      const std::optional halfway(context_.now - first.issued - first.call.deadline.value() / 2);
      progress.missed_deadline = std::max(progress.missed_deadline, halfway);
      progress.overdue = std::max(progress.overdue, context_.now - first.deadline);
      if (is_in_batch) progress.batch->overdue = place;
    }
  }
  for (const auto& [call, ranks] : callers) progress.callers[call] = RankList(ranks);
  if (progress.batch) {
    progress.forms[kAnyCallOfBatch] = {.collective = Collective::batch, .is_in_batch = true};
    if (!between_calls.empty()) progress.batch->between_calls[place] = RankList(between_calls);
    // The first call is forgotten only once all members are known to have made it.
    if (place == 0 || batch_->passed(0) != nullptr) {
      CommProgress first = evidence_at(0);
      progress.batch->first_callers = std::move(first.callers);
      progress.batch->first_refusals = std::move(first.refusals);
      progress.forms.merge(first.forms);
    }
  }
  return progress;
}

std::optional<SplitRecord> CommState::offspring() const {
  if (!attempt_ || !attempt_->commit().prepared() ||
      first_call().issue->collective != Collective::split) {
    return std::nullopt;
  }
  return record_of_split();
}

void CommState::settle(const CommProgress* verdict) {
  if (!verdict) return;
  if (verdict->next > next_ || verdict->all_prepared) {
    if (inquest_) return fail(inquest_->findings().value());
    context_.announce(EventKind::committed, id(), next_);
    succeed();
  } else if (batch_ && verdict->batch && batch_->lags_behind(*verdict->batch)) {
    hand_out_result();
  }
}

void CommState::move_to(const Map& map, const std::vector<NodeId>& newcomers,
                        const CommProgress* verdict, const Failure* spent) {
  if (ended_) return;
  if (verdict && verdict->next == next_ && verdict->some_begun) {
    if (!resumption_) resumption_ = {view_.rank_map};
    if (attempt_) resumption_->execution = std::move(*attempt_).suspend();
  }
  inquest_.reset();
  attempt_.reset();
  early_.clear();
  early_bytes_.give_back();

  std::optional<Failure> failure = change_of_members(*view_.rank_map, map, newcomers);
  said_inviting_ = false;
  if (is_pending_subgroup()) {
    was_named_ = was_named_ || verdict != nullptr;
    if (verdict && verdict->is_put_off() && !spent) {
      std::ranges::copy(verdict->untold.expand(), std::inserter(untold_, untold_.end()));
      verdict = nullptr;
    }
    failure = fate_of_subgroup(failure, map, verdict, spent);
  }
  if (!failure && verdict) failure = failure_in(*verdict, view_.rank_map->members);
  if (failure && failure->error == Error::deadline_missed)
    failure->reason = why_calls_wait(context_, map);
  if (!failure && verdict && verdict->is_deadlocked && is_pending_subgroup()) {
    failure = deadlock(*view_.rank_map, *verdict);
  }
  std::shared_ptr<RankMap> old_map = view_.rank_map;
  const bool stalls = view_.stalls_in == next_ || (verdict && verdict->waits_for_a_stopped_rank);
  if (map != old_map->map) view_ = view_on(context_, map, id(), old_map->roster);
  if (stalls) view_.stalls_in = next_;
  if (failure) return fail(*failure);
  if (!verdict || verdict->next != next_ || !verdict->batch || verdict->batch->reached == 0) return;
  if (!batch_) batch_ = std::make_unique<BatchRun>(context_, view_, next_, patterns_);
  batch_->move_to(std::move(old_map), *verdict->batch);
}

// It goes by the verdict and the map alone, which all members have. A subgroup that was opened
// after every node had reported is unknown to the others, and so waits for the next decision.
std::optional<Failure> CommState::fate_of_subgroup(const std::optional<Failure>& change,
                                                   const Map& map, const CommProgress* verdict,
                                                   const Failure* spent) {
  std::set<Rank> changed;
  const auto add = [&](const RankList& ranks) {
    std::ranges::copy(ranks.expand(), std::inserter(changed, changed.end()));
  };
  if (change) add(change->left), add(change->came);
  if (!verdict) {
    untold_.merge(changed);
    return std::nullopt;
  }
  const RankMap& rank_map = *view_.rank_map;
  const auto fits = [&](const RankList& ranks) {
    return ranks.within(static_cast<int>(rank_map.world_ranks.size()));
  };
  if (spent && spent->error != Error::none && fits(spent->left) && fits(spent->came) &&
      fits(spent->culprits))
    return *spent;
  add(verdict->untold);
  std::vector<Rank> left;
  std::vector<Rank> came;
  for (Rank rank = 0; rank < std::ssize(rank_map.world_ranks); ++rank) {
    const bool is_live = map.live(rank_map.node_of(rank));
    if (changed.contains(rank) || !is_live) left.push_back(rank);
    if (changed.contains(rank) && is_live) came.push_back(rank);
  }
  if (!left.empty()) return Failure{Error::membership_changed, RankList(left), RankList(came)};
  return spent ? std::optional(name_is_spent(rank_map.world_ranks.size())) : std::nullopt;
}

void CommState::end_era(const Map& map) {
  if (ended_) return;
  end_work();
  early_.clear();
  early_bytes_.give_back();
  patterns_.on_change_of_members();
  last_changes_.clear();
  if (map != view_.rank_map->map) view_ = view_on(context_, map, id(), view_.rank_map->roster);
  ++context_.failures;
  context_.announce(EventKind::failed, id(), next_,
                    static_cast<std::uint32_t>(Error::restore_needed));
  ended_ = is_pending_subgroup();
  may_get_stale_calls_ = true;
  next_ = first_number_of(context_.era);
  for (Caller& caller : callers_) {
    while (!caller.queue.empty()) finish(caller, {.error = Error::restore_needed});
    caller.issued = next_;
  }
  hand_out_failures();
}

// A number that had failed before its era ended keeps that failure, which others have been given.
Failure CommState::stale_failure(Sequence sequence) const {
  return failures_.has(sequence) ? failures_.at(sequence) : Failure{Error::restore_needed};
}

void CommState::evict(Error why) {
  end_work();
  for (Caller& caller : callers_) {
    while (!caller.queue.empty()) finish(caller, {.error = why});
  }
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
  set.add(callers_.front());
  if (!attempt_) return;
  set.add(callers_.front().queue.front());
  attempt_->list_working_set(set);
}

}  // namespace gridcast::engine
