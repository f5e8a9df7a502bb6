// The communicators' side of a recovery: their report, and what its verdict does to them.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "engine/comm_table.hpp"
#include "engine/mail.hpp"
#include "engine/takeover_news.hpp"
#include "membership/takeover.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kRecentMaps = 64;

const CommProgress* verdict_on(const RecoveryReport& verdicts, CommunicatorId id) {
  const auto found = verdicts.communicators.find(id);
  return found == verdicts.communicators.end() ? nullptr : &found->second;
}

// See CommTable::start_cool_down().
constexpr int kCoolDownPerCost = 10;
// A recovery that lasts longer was held up by some fault, which says nothing about the next one.
constexpr Duration kLongestUsualRecovery = std::chrono::milliseconds(100);

// Whether a communicator asked for this decision while another had a call open.
bool interrupted_a_bystander(const RecoveryReport& verdicts) {
  const auto progress = verdicts.communicators | std::views::values;
  return std::ranges::any_of(progress, &CommProgress::shows_failure) &&
         std::ranges::count_if(progress, &CommProgress::some_called) > 1;
}

// Whether a call that `ends_job` has succeeded, by this verdict at the latest.
bool has_ended_job(const RecoveryReport& verdicts) {
  const CommProgress* const world = verdict_on(verdicts, CommunicatorId::world);
  return verdicts.has_ended_job || (world && world->all_prepared && world->is_prepared_to_end_job);
}

// A newcomer starts after the collectives that its own coming fails, which is none if it `holds`
// the world. Returns false for a communicator that has ended.
bool catch_up(CommState::Start& start, const membership::Decision& decision,
              const RecoveryReport& verdicts, bool holds) {
  const CommProgress* verdict = verdict_on(verdicts, start.id);
  if (!verdict) {
    // Nobody knows what numbers were used.
    start.next = static_cast<Sequence>(decision.epoch) << 32U;
    if (!start.split_record) return false;
    const auto family = verdicts.families.find(start.split_record->child(0));
    return family != verdicts.families.end() && family->second.children.contains(start.id);
  }
  start.next = verdict->next + (verdict->all_prepared ? 1 : 0) + (holds ? 0 : 1);
  start.successes =
      verdict->successes + (verdict->all_prepared && !verdict->commits_an_error ? 1 : 0);
  return !verdict->all_prepared || !verdict->is_last;
}

}  // namespace

void CommTable::freeze() {
  if (!frozen_since_) frozen_since_ = context_.awake;
  survey_.came = context_.now;
  take_for_unborn();
  register_.freeze();
}

base::Bytes CommTable::report(const base::Bytes& below) {
  survey_.answered = context_.now;
  RecoveryReport recovery{.grid_is_shared = context_.grid_is_shared || context_.wants_shared_grid,
                          .families = register_.families(),
                          .name_history = register_.history(),
                          .era = context_.era,
                          .unheld_homes = static_cast<std::uint32_t>(context_.unheld_homes),
                          .has_ended_job = has_ended_job_,
                          .replay = report_replay()};
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
    if (!comm->is_in_turn()) continue;
    recovery.communicators[comm->id()] = comm->report(survey_.came);
    if (const std::optional<SplitRecord> split_record = comm->split_record())
      recovery.split_records.emplace(split_record->child(0), *split_record);
    if (std::optional<SplitRecord> split_record = comm->offspring()) {
      const auto unborn = std::make_shared<SplitRecord>(std::move(*split_record));
      for (const CommState::Start& child : own_children(unborn))
        recovery.communicators[child.id] = {};
      recovery.split_records.emplace(unborn->child(0), *unborn);
    }
  }
  report_blocked(recovery);
  recovery.heard_below = listening_.report();
  if (asks_to_end_) recovery.staller = context_.config.node;
  if (has_early_leaver_) recovery.early_leavers = RankList({world_rank(*leavers_.begin())});
  for (const CommunicatorId id : invitations_) {
    if (subgroups_.is_spent(id))
      recovery.spent_subgroups[id] = subgroups_.failure_of(id).value_or(Failure{});
  }
  if (!below.empty()) {
    RecoveryReport own = std::exchange(recovery, RecoveryReport::decode(below, world_size()));
    context_.host.keep_in_touch();
    recovery.add(std::move(own));
    context_.host.keep_in_touch();
  }
  for (auto& [id, progress] : recovery.communicators)
    progress.find_late_caller(survey_.answered - survey_.came);
  for (const auto& comm : comms_) {
    if (const CommProgress* subtree = verdict_on(recovery, comm->id()))
      comm->remember_late_caller(*subtree);
  }
  return base::encode(recovery);
}

std::optional<std::uint64_t> CommTable::heard_since() const {
  if (!comms_.empty()) return std::nullopt;
  if (listening_.is_successor()) return membership::kIsSuccessor;
  return context_.heard.has_heard_any() ? context_.heard.since() : std::nullopt;
}

base::Bytes CommTable::merge(const base::Bytes& one, const base::Bytes& other) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  RecoveryReport recovery = RecoveryReport::decode(one, world_size());
  context_.host.keep_in_touch();
  recovery.add(RecoveryReport::decode(other, world_size()));
  context_.host.keep_in_touch();
  return base::encode(recovery);
}

bool CommTable::needs_quicker_survey(const base::Bytes& merged) {
  if (!frozen_since_) return false;
  const RecoveryReport recovery = RecoveryReport::decode(merged, world_size());
  return std::ranges::any_of(recovery.communicators, [&](const auto& entry) {
    return entry.second.may_hide_a_late_rank(survey_.answered - survey_.came);
  });
}

base::Bytes CommTable::judge(const base::Bytes& merged, bool admits_anyone) {
  RecoveryReport recovery = RecoveryReport::decode(merged, world_size());
  // A survey begins and ends at its leader. One that is only joining keeps no such times.
  const Duration survey = frozen_since_ ? survey_.answered - survey_.came : Duration::max();
  recovery.conclude(admits_anyone, survey);
  return base::encode(recovery);
}

void CommTable::install(const membership::Decision& decision, const Map& map) {
  if (ending_ != Ending::none) return;
  const RecoveryReport verdicts = RecoveryReport::decode(decision.verdicts, world_size());
  if (end_job_by(verdicts)) return;
  if (interrupted_a_bystander(verdicts)) start_cool_down();
  tell_of_takeovers(context_, decision, map);
  const auto& newcomers = map.holders().has_spares() ? decision.takers : decision.admitted;
  const std::size_t unheld_homes = awaited_homes(context_.config, map).size();
  const bool needs_states = context_.config.keeps_checkpoints && decision.epoch != Epoch{1} &&
                            (!newcomers.empty() || unheld_homes > verdicts.unheld_homes ||
                             verdicts.replay.wish_to_go_back);
  const bool may_hold = needs_states && verdicts.replay.is_declared && !has_ended_job(verdicts);
  const std::string obstacle = may_hold ? why_not_held(verdicts, map) : "";
  const bool holds = may_hold && obstacle.empty();
  const bool ends_era = needs_states && !holds;
  if (ends_era) tell_why_not_replayed(context_, map, obstacle);
  const Era era = verdicts.era + (ends_era ? 1 : 0);
  asks_to_end_ = false;
  if (verdicts.staller)
    std::tie(staller_, staller_named_at_) = std::pair(verdicts.staller, context_.now);
  if (needs_states) staller_.reset();
  context_.epoch = decision.epoch;
  context_.ranks = context_.config.ranks_on(map);
  context_.unheld_homes = unheld_homes;
  context_.lender.move_to(map);
  context_.mail->move_to(decision, map);
  context_.routes_to_keepers.clear();
  // A rank that leaves takes no part in a mending, and may restore beside the others' steps.
  const bool mends = ends_era && !verdicts.replay.has_leaver && !has_ended_job(verdicts);
  if (verdicts.grid_is_shared || mends) share_grid();
  if (recent_maps_.size() == kRecentMaps) recent_maps_.erase(recent_maps_.begin());
  recent_maps_.emplace_back(decision.epoch, context_.now);
  cuts_ = decision.cuts;
  dead_ = decision.dead;
  context_.slowdown_reporter.on_map(map, context_.now);
  invitations_.clear();
  note_judged(verdicts);
  listening_.install(decision, map, verdict_on(verdicts, CommunicatorId::world));
  // An idle node does not hear of every save.
  const std::optional<Entrusted>& entrusted = context_.heard.entrusted();
  if (comms_.empty() && entrusted && entrusted->save != verdicts.replay.last_save)
    context_.heard.drop_entrusted();
  if (map.holders().home_held_by(context_.config.node)) {
    const bool is_newcomer = comms_.empty();
    if (ends_era || is_newcomer) tell_ranks_of_era(context_, era, map, mends);
    is_newcomer ? admit(decision, map, verdicts, holds) : settle(verdicts);
    if (!is_newcomer && holds) hold_world(decision, map, verdicts);
    if (!is_newcomer && !needs_states) move_to(map, newcomers, verdicts);
  }
  context_.era = era;
  if (ends_era) end_era(map);
  frozen_since_.reset();
  register_.move_to(map, tree_of_all_nodes(map), verdicts.families, verdicts.name_history,
                    holds ? std::optional(verdicts.replay.last_save) : std::nullopt);
  drop_ended();
  if (mends) open_side();
  for (const auto& comm : comms_) {
    if (!register_.lists(comm->id())) comm->on_closed();
  }
  activate_all();
}

bool CommTable::ask_for_turn_to_end() {
  // The one that was named may have changed its mind.
  constexpr Duration kTurn = std::chrono::seconds(10);
  const Duration age = context_.now - staller_named_at_;
  if (frozen_since_ || comms_.empty() || context_.holds_world || comms_.front()->awaits_restore())
    return false;
  if (staller_ && age < 2 * kTurn) return staller_ == context_.config.node && age < kTurn;
  asks_to_end_ = true;
  return false;
}

// Returns whether the job is over for this node, which then takes no ranks.
bool CommTable::end_job_by(const RecoveryReport& verdicts) {
  const std::vector<Rank> early_leavers = verdicts.early_leavers.expand();
  const CommProgress* const world = verdict_on(verdicts, CommunicatorId::world);
  if (!early_leavers.empty()) {
    if (!comms_.empty()) settle(verdicts);
    ending_ = Ending::cut_short;
    if (context_.ranks.holder(early_leavers.front()) == context_.config.node) {
      context_.host.warn(
          fmt::format("the job ends, because rank {} has left it while others still make calls{}",
                      early_leavers.front(),
                      verdicts.era > 0 ? ". No lost rank can be restored without it" : ""));
    }
  } else if (comms_.empty() && needs_every_rank() && world && world->is_last &&
             world->all_prepared) {
    ending_ = Ending::all_left;
  }
  return job_is_over();
}

plan::Branch CommTable::tree_of_all_nodes(const Map& map) const {
  if (map.idle_nodes().empty()) return comms_.front()->call_tree();
  return plan::CommitTrees(map, map.live_nodes()).calls(context_.config.node);
}

void CommTable::settle(const RecoveryReport& verdicts) {
  open_pending_subgroups(verdicts);
  // Communicators that a settled split adds have nothing to settle, but do change maps.
  for (std::size_t i = 0, existing = comms_.size(); i < existing; ++i) {
    context_.host.keep_in_touch();
    comms_[i]->settle(verdict_on(verdicts, comms_[i]->id()));
  }
  // An inner call that has begun keeps its plan, also on nodes whose ranks have yet to make it.
  for (const CommProgress& progress : verdicts.communicators | std::views::values) {
    const CommState* const outer = progress.inner ? find(progress.inner->batch.outer) : nullptr;
    if (outer != nullptr && outer->is_at(progress.inner->batch.sequence))
      open_inner_calls(progress.inner->batch);
  }
}

void CommTable::end_era(const Map& map) {
  listening_.begin_era();
  recalls_.fail_all(Error::restore_needed);
  forget_replays();
  if (CommState* const world = find(CommunicatorId::world)) {
    for (const Slot slot : may_return_) world->take_up_again(slot);
  }
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
    comm->end_era(map);
  }
}

void CommTable::move_to(const Map& map, const std::vector<NodeId>& newcomers,
                        const RecoveryReport& verdicts) {
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
    const auto spent = verdicts.spent_subgroups.find(comm->id());
    comm->move_to(map, newcomers, verdict_on(verdicts, comm->id()),
                  spent == verdicts.spent_subgroups.end() ? nullptr : &spent->second);
  }
}

// A recovery stops every communicator and drops its packets, so a program that repeats a failing
// call could starve all the others. Each of them loses the recovery's time and the packet that it
// was sending, so the next such recovery waits for several times that. Every node reads the same
// verdicts, so all cool down together.
void CommTable::start_cool_down() {
  const Duration frozen_for = context_.awake - frozen_since_.value_or(context_.awake);
  const Duration cost = std::min(frozen_for, kLongestUsualRecovery) +
                        context_.router.transmission(plan::kMaxPacketBytes);
  cool_down_ends_ = context_.now + kCoolDownPerCost * cost;
}

void CommTable::admit(const membership::Decision& decision, const Map& map,
                      const RecoveryReport& verdicts, bool holds) {
  if (holds) context_.era = verdicts.era;
  std::vector<Rank> everyone(world_size());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::vector<CommState::Start> starts;
  std::map<CommunicatorId, SplitRecord> split_records = verdicts.split_records;
  for (const auto& [id, family] : verdicts.families) split_records.emplace(id, family.split_record);
  for (const auto& [id, split_record] : split_records) {
    for (const CommunicatorId above : split_record.ancestors) subgroups_.note_admission(above);
    std::ranges::move(own_children(std::make_shared<SplitRecord>(split_record)),
                      std::back_inserter(starts));
  }
  starts.insert(starts.begin(), {CommunicatorId::world, RankList(everyone)});

  const Slot slots = context_.config.ranks_per_node;
  const Shape& shape = map.shape();
  const bool job_was_running = decision.epoch != Epoch{1};
  context_.came_back = job_was_running;
  has_ended_job_ = has_ended_job(verdicts);
  has_held_ranks_ = !has_ended_job_;
  std::vector<Admitted> welcomes(slots, {shape.rows,
                                         shape.columns,
                                         shape.wrap,
                                         static_cast<int>(slots),
                                         job_was_running,
                                         {},
                                         map.holders().spares()});
  for (CommState::Start& start : starts) {
    const bool is_open = !job_was_running || catch_up(start, decision, verdicts, holds);
    if (!is_open && start.split_record) continue;
    start.is_newcomer = job_was_running && !holds;
    if (start.split_record && start.split_record->is_subgroup())
      subgroups_.note_admission(start.id);
    CommState& comm = open(start, map);
    for (auto& [slot, opened] : comm.opened()) {
      if (start.split_record &&
          !has_name(verdicts.families, *start.split_record, start.id, world_rank(slot))) {
        comm.shut_out(slot);
      } else {
        welcomes[slot].communicators.push_back(std::move(opened));
      }
    }
  }
  if (holds) hold_world(decision, map, verdicts);
  for (Slot slot = 0; slot < slots; ++slot) {
    has_ended_job_ ? give_up_all(slot, std::nullopt)
                   : context_.host.notify(slot, std::move(welcomes[slot]));
  }
}

void CommTable::evict(Error why) {
  why_out_ = why;
  asks_to_end_ = false;
  context_.era = 0;
  recalls_.fail_all(why);
  listening_.evict();
  context_.heard.drop_entrusted();
  last_save_ = 0;
  for (const auto& comm : comms_) comm->evict(why);
  context_.mail->evict(why);
  for (Slot slot = 0; context_.holds_world && slot < context_.config.ranks_per_node; ++slot)
    context_.host.notify(slot, HoldEnded{});
  forget_replays();
  active_.clear();
  by_id_.clear();
  comms_.clear();
  take_for_unborn();
  invitations_.clear();
  register_.forget_unsent_news();
  subgroups_ = {};
  blocked_.clear();
  suspects_deadlock_ = false;
  frozen_since_.reset();
}

}  // namespace gridcast::engine
