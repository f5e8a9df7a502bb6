// The part of CommTable that holds the world for a replay, and frees it (replay.hpp).
#include <algorithm>

#include "engine/comm_table.hpp"
#include "engine/takeover_news.hpp"

namespace gridcast::engine {

// Its ranks make no call on it before a decision, which finds it on every node or opens it there.
void CommTable::open_side() {
  const CommState* const world = find(CommunicatorId::world);
  if (world == nullptr || find(CommunicatorId::side) != nullptr) return;
  open({.id = CommunicatorId::side,
        .roster = world->rank_map().roster,
        .next = first_side_number_of(context_.replay)},
       world->map());
  replay_for_unborn();
}

std::optional<Failure> CommTable::failure_on_side(const CollectiveArgs& call) {
  if (comms_.empty()) return std::nullopt;
  if (call.era != context_.era) return Failure{Error::restore_needed};
  if (call.replay != context_.replay) return Failure{Error::membership_changed};
  if (find(CommunicatorId::side) != nullptr) return std::nullopt;
  return Failure{.error = Error::refused, .reason = "no timestep has been declared replayable"};
}

void CommTable::withdraw(Slot slot) {
  CommState* const world = find(CommunicatorId::world);
  if (world != nullptr && context_.holds_world) world->withdraw(slot);
}

void CommTable::end_redo(Slot slot, const Redone& redone) {
  CommState* const world = find(CommunicatorId::world);
  if (world == nullptr || redone.era != context_.era || redone.replay != context_.replay) return;
  world->end_redo(slot);
  activate(*world);
}

// A rank that has left takes no part in a replay, which would wait for it for ever.
bool CommTable::wants_to_go_back() const {
  return context_.wish_to_go_back || (context_.holds_world && !leavers_.empty());
}

ReplayProgress CommTable::report_replay() {
  ReplayProgress progress{.number = context_.replay,
                          .is_declared = is_declared_ && find(CommunicatorId::side) != nullptr,
                          .has_leaver = !leavers_.empty()};
  if (wants_to_go_back())
    progress.wish_to_go_back = context_.wish_to_go_back.value_or("a rank has left");
  if (progress.is_declared)
    progress.checkpoint_age = context_.checkpoint_clock.age(context_.now).value_or(Duration());
  if (!comms_.empty()) progress.last_save = std::max(last_save_, comms_.front()->prepared_save());
  return progress;
}

// To hold in vain is safe, since the ranks' survey then asks to go back. So this names only what
// they could not even begin with. It is empty if the world may be held.
std::string CommTable::why_not_held(const RecoveryReport& verdicts, const Map& map) const {
  const auto is_in_batch = [](const auto& entry) {
    return entry.second.inner || (entry.second.batch && entry.first != CommunicatorId::world);
  };
  if (verdicts.replay.wish_to_go_back) return *verdicts.replay.wish_to_go_back;
  if (!map.holders().has_spares()) return "the job has no spares";
  if (!awaited_homes(context_.config, map).empty()) return "no spare is left";
  if (verdicts.replay.has_leaver) return "a rank has left";
  if (std::ranges::any_of(verdicts.communicators, is_in_batch))
    return "a batch had calls on another communicator";
  if (!verdicts.pending_subgroups.empty()) return "a subgroup was being opened";
  return {};
}

// After settle(), or after a newcomer has opened its communicators.
void CommTable::hold_world(const membership::Decision& decision, const Map& map,
                           const RecoveryReport& verdicts) {
  context_.replay = verdicts.replay.number + 1;
  open_side();
  is_declared_ = true;
  context_.holds_world = true;
  context_.replay_log.on_held(context_.now);
  checkpoint_age_ = verdicts.replay.checkpoint_age;
  if (context_.hangs) context_.hangs->pause(checkpoint_age_);
  const Opened world = comms_.front()->opened().begin()->second;
  context_.announce(EventKind::held, CommunicatorId::world, world.next, context_.replay);
  tell_ranks_of_replay(context_, world, decision, map);
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
    comm->hold(map);
  }
  const auto verdict = verdicts.communicators.find(CommunicatorId::world);
  if (verdict != verdicts.communicators.end()) comms_.front()->begin_batch_again(verdict->second);
}

void CommTable::free_world() {
  context_.replay_log.on_freed(context_.now);
  context_.announce(EventKind::freed, CommunicatorId::world,
                    comms_.front()->opened().begin()->second.next, context_.replay);
  context_.holds_world = false;
  tell_names_to_store();  // Rank 0 may be a newcomer.
  let_clocks_run();
}

void CommTable::note_lead(Slot slot, const Ahead& lead) {
  if (lead.is_ahead && context_.holds_world) ahead_.insert(slot);
  if (!lead.is_ahead && ahead_.erase(slot) > 0 && ahead_.empty() && !context_.holds_world)
    let_clocks_run();
}

void CommTable::let_clocks_run() {
  context_.deadlines_begin =
      ahead_.empty() ? Time() : context_.now + longest_wait_for_a_newcomer(checkpoint_age_);
  if (context_.hangs && ahead_.empty()) context_.hangs->resume();
  for (const auto& comm : comms_) {
    comm->begin_deadlines_anew();
    activate(*comm);
  }
}

void CommTable::forget_replays() {
  context_.holds_world = false;
  ahead_.clear();
  context_.deadlines_begin = {};
  if (context_.hangs) context_.hangs->resume();
  is_declared_ = false;
  context_.replay = 0;
  context_.digest_keepers.clear();
  context_.wish_to_go_back.reset();
}

}  // namespace gridcast::engine
