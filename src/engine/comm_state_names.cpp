// The part of CommState that knows where a communicator came from, and sees to its opening and its
// closing (register.hpp, subgroup_ledger.hpp).
#include <algorithm>
#include <numeric>

#include "base/invariant.hpp"
#include "engine/comm_state.hpp"

namespace gridcast::engine {

std::optional<SplitRecord> CommState::split_record() const {
  if (!split_record_) return std::nullopt;
  return is_pending_subgroup() && attempt_ ? dated(*split_record_) : *split_record_;
}

SplitRecord CommState::dated(SplitRecord split_record) const {
  split_record.generation = attempt_->commit().generation();
  split_record.last_save = first_call().issue->moment.save;
  return split_record;
}

SplitRecord CommState::record_of_split() const {
  return dated(
      split_record_of(first_call(), *view_.rank_map, split_record_.get(), context_.host.memory()));
}

std::string CommState::path() const {
  if (inside_) return inside_->path;
  if (id() == CommunicatorId::side) return "replay";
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

void CommState::shut_out(Slot slot) {
  if (Caller* caller = caller_in(slot)) caller->owes_reason = true;
  give_up(slot);
}

Sequence CommState::issued_by(Slot slot) {
  const Caller* const caller = caller_in(slot);
  return caller != nullptr ? caller->issued : next_;
}

bool CommState::has_call_from_number(Sequence first) const {
  return next_ >= first && std::ranges::any_of(callers_, &Caller::has_own_call);
}

Sequence CommState::prepared_save() const {
  if (!attempt_ || !attempt_->commit().prepared()) return 0;
  const CollectiveArgs& call = *first_call().issue;
  return call.settles_names() ? call.moment.save : 0;
}

bool CommState::is_given_up_by(Slot slot) {
  const Caller* const caller = caller_in(slot);
  return caller != nullptr && caller->has_given_up;
}

void CommState::on_closed() {
  if (!split_record_ || is_pending_subgroup() || !std::exchange(owes_closing_, false)) return;
  for (const Caller& caller : callers_) {
    if (!caller.has_given_up) context_.host.notify(caller.slot, Closing{id()});
  }
}

void CommState::tell_neighbours_in_tree(Opcode opcode) {
  std::vector<Route> routes = view_.calls.children;
  if (view_.calls.parent) routes.push_back(*view_.calls.parent);
  const fabric::Label label = labelled(label_of(id(), next_, 0), opcode);
  for (const Route& route : routes) {
    context_.router.send_control({.kind = fabric::Kind::control, .label = label, .route = route});
  }
}

// A communicator begins only once all nodes list it, and ends only once this one no longer does.
// A save or a restore ends only once they have all heard what this node's ranks had dropped.
bool CommState::is_register_ready() {
  Register& known = keeper_.job_register();
  if (!busy()) return !known.lists(id());
  if (first_call().issue->settles_names()) return known.has_been_heard();
  if (!announced_) {
    announced_ = known.open(is_pending_subgroup() ? dated(*split_record_) : record_of_split());
  }
  return known.is_known_to_all(*announced_);
}

}  // namespace gridcast::engine
