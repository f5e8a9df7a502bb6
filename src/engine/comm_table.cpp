#include "engine/comm_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include "engine/takeover_news.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kRecentMaps = 64;
// A wait for a blocked rank is judged once two looks have seen it. A brief one costs no recovery.
constexpr Duration kBetweenLooks = std::chrono::milliseconds(500);

const CommProgress* verdict_on(const RecoveryReport& verdicts, CommunicatorId id) {
  const auto found = verdicts.communicators.find(id);
  return found == verdicts.communicators.end() ? nullptr : &found->second;
}

bool needs_every_rank(const NodeConfig& config) {
  return config.keeps_checkpoints || config.first_map.holders().has_spares();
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

// A newcomer starts after the collective that its own coming fails. Returns false for a
// communicator that has ended.
bool catch_up(CommState::Start& start, const membership::Decision& decision,
              const RecoveryReport& verdicts) {
  const CommProgress* verdict = verdict_on(verdicts, start.id);
  if (!verdict) {
    // Nobody knows what numbers were used.
    start.next = static_cast<Sequence>(decision.epoch) << 32U;
    if (!start.split_record) return false;
    const auto family = verdicts.families.find(start.split_record->child(0));
    return family != verdicts.families.end() && family->second.children.contains(start.id);
  }
  start.next = verdict->next + (verdict->all_prepared ? 1 : 0) + 1;
  start.successes =
      verdict->successes + (verdict->all_prepared && !verdict->commits_an_error ? 1 : 0);
  return !verdict->all_prepared || !verdict->is_last;
}

}  // namespace

// No call has begun, so the router passes no data yet (see link_lease.hpp).
CommTable::CommTable(NodeContext& context, Register::Send send_register_news)
    : context_(context),
      register_(context.config.first_map.shape(), context.config.ranks_per_node, context.generation,
                std::move(send_register_news)) {
  context_.router.pass_only(fabric::Label{});
  if (context_.ranks.holders().has_spares()) share_grid();
}

// From now on, nodes must pass the data of communicators that they are no members of.
void CommTable::share_grid() {
  context_.grid_is_shared = true;
  context_.router.pass_only(std::nullopt);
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
  context_.called_under = context_.epoch;
  if (const std::optional<Failure> failure = failure_at_once(slot, call)) {
    return context_.host.notify(slot, Finished{.communicator = call.communicator,
                                               .sequence = call.sequence,
                                               .error = failure->error,
                                               .left = failure->left,
                                               .came = failure->came,
                                               .culprits = failure->culprits,
                                               .reason = failure->reason});
  }
  CommState* comm = find(call.communicator);
  if (!comm)
    return context_.host.notify(slot, Finished{call.communicator, call.sequence, why_out_});
  activate(*comm);
  comm->issue(slot, std::move(call));
}

std::optional<Failure> CommTable::failure_at_once(Slot slot, const CollectiveArgs& call) {
  if (call.era == context_.era || comms_.empty()) return open_subgroup(slot, call);
  const CommState* const comm = call.subgroup.empty() ? find(call.communicator) : nullptr;
  return comm ? comm->stale_failure(call.sequence) : Failure{Error::restore_needed};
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
    const auto split_record = std::make_shared<SplitRecord>(SplitRecord::subgroup(
        above.ancestors, above.id, path_below(above.path, call.name), call.subgroup));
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
    if (find(id) || subgroups_.is_spent(id) || !verdict_on(verdicts, id)) continue;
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

void CommTable::on_register_news(Direction from, const base::Bytes& bytes) {
  if (frozen_since_) return;
  const std::optional<CommunicatorId> closed = register_.on_news(from, bytes);
  if (CommState* comm = closed ? find(*closed) : nullptr) {
    activate(*comm);
    comm->on_closed();
  }
}

void CommTable::note_met(Slot slot, const Met& met) {
  if (CommState* comm = find(met.communicator)) comm->note_met(slot, met.next);
}

void CommTable::give_up(Slot slot, const GiveUp& word) {
  CommState* comm = find(word.communicator);
  if (!comm) return;
  activate(*comm);
  comm->give_up(slot);
  if (!word.closes) return;
  comm->on_closed();
  // At once, so that the news goes ahead of the rank's next call.
  frozen_since_ ? closed_while_frozen_.push_back(comm->id()) : register_.close(comm->id());
}

// It closes nothing, since the others may go on without this rank.
void CommTable::give_up_all(Slot slot) {
  leavers_.insert(slot);
  activate_all();
  for (const auto& comm : comms_) comm->give_up(slot);
}

void CommTable::on_packet(fabric::Packet&& packet) {
  if (Lender::is_for_lender(opcode_of(packet))) return context_.lender.on_packet(packet);
  if (CommState* comm = find(static_cast<CommunicatorId>(packet.label.owner))) {
    if (comm->is_at_rest()) activate(*comm);
    return comm->on_packet(std::move(packet));
  }
  if (opcode_of(packet) == Opcode::inviting) {
    invitations_.insert(static_cast<CommunicatorId>(packet.label.owner));
    return;
  }
  if (packet.label.sequence == 0) for_unborn_.push_back(std::move(packet));
}

CommTable::Needs CommTable::advance() {
  Needs needs;
  if (ending_ != Ending::none || frozen_since_) return needs;
  context_.lender.advance();
  // Communicators take turns to be first at the port.
  if (active_.size() > 1) std::rotate(active_.begin(), active_.begin() + 1, active_.end());
  bool busy = false;
  Time decision_due = kNever;
  bool has_more = false;
  // NOLINTNEXTLINE(modernize-loop-convert): a split that commits may add its children.
  for (std::size_t i = 0; i < active_.size(); ++i) {
    CommState* const comm = active_[i];
    context_.host.keep_in_touch();
    has_more = comm->advance() || has_more;
    decision_due = std::min(decision_due, comm->decision_due());
    busy = busy || comm->busy();
    needs.wake_at = std::min(needs.wake_at, comm->wake_at());
    needs.awaits_plan = needs.awaits_plan || comm->awaits_plan();
  }
  needs.wake_at = std::min({needs.wake_at, has_more ? context_.now : kNever, look_at_blocked()});
  if (suspects_deadlock_ ||
      std::ranges::any_of(invitations_, [&](CommunicatorId id) { return must_decline(id); })) {
    decision_due = context_.now;
  }
  decision_due = std::max(decision_due, cool_down_ends_);
  needs.wake_at = std::min(needs.wake_at, decision_due);
  needs.decision = decision_due <= context_.now || has_early_leaver_;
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
  std::erase_if(active_, [](const CommState* comm) { return comm->has_ended(); });
  std::erase_if(by_id_, [](const auto& entry) { return entry.second->has_ended(); });
  std::erase_if(comms_, [](const auto& comm) { return comm->has_ended(); });
}

void CommTable::on_outcome(const CommState& comm, Collective collective, Error error) {
  just_finished_ = true;
  if (collective != Collective::leave) return;
  if (error == Error::none && comm.id() == CommunicatorId::world) ending_ = Ending::all_left;
  // The others may never call on the world again, and would repeat this failure for ever.
  const auto is_member = [&](Slot leaver) { return comm.opened().contains(leaver); };
  if (error != Error::mismatch || std::ranges::none_of(leavers_, is_member)) return;
  has_early_leaver_ = needs_every_rank(context_.config);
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
  for (fabric::Packet& packet : std::exchange(for_unborn_, {})) on_packet(std::move(packet));
}

void CommTable::freeze() {
  if (!frozen_since_) frozen_since_ = context_.awake;
  survey_.came = context_.now;
  for_unborn_.clear();
}

base::Bytes CommTable::report() {
  survey_.answered = context_.now;
  RecoveryReport recovery{.grid_is_shared = context_.grid_is_shared,
                          .families = register_.families(),
                          .era = context_.era};
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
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
  if (has_early_leaver_) recovery.early_leavers = RankList({world_rank(*leavers_.begin())});
  for (const CommunicatorId id : invitations_) {
    if (subgroups_.is_spent(id))
      recovery.spent_subgroups[id] = subgroups_.failure_of(id).value_or(Failure{});
  }
  return base::encode(recovery);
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
  const bool ends_era = context_.config.keeps_checkpoints && decision.epoch != Epoch{1} &&
                        (!newcomers.empty() || unheld_homes > context_.unheld_homes);
  const Era era = verdicts.era + (ends_era ? 1 : 0);
  context_.epoch = decision.epoch;
  context_.ranks = context_.config.ranks_on(map);
  context_.unheld_homes = unheld_homes;
  context_.lender.move_to(map);
  if (verdicts.grid_is_shared) share_grid();
  if (recent_maps_.size() == kRecentMaps) recent_maps_.erase(recent_maps_.begin());
  recent_maps_.emplace_back(decision.epoch, context_.now);
  cuts_ = decision.cuts;
  dead_ = decision.dead;
  context_.slowdown_reporter.on_map(map, context_.now);
  invitations_.clear();
  note_judged(verdicts);
  if (map.holders().home_held_by(context_.config.node)) {
    const bool is_newcomer = comms_.empty();
    if (ends_era || is_newcomer) tell_ranks_of_era(context_, era);
    is_newcomer ? admit(decision, map, verdicts) : settle(verdicts);
    if (!is_newcomer && !ends_era) move_to(map, newcomers, verdicts);
  }
  context_.era = era;
  if (ends_era) end_era(map);
  frozen_since_.reset();
  register_.move_to(map, tree_of_all_nodes(map), verdicts.families);
  drop_ended();
  for (const CommunicatorId id : std::exchange(closed_while_frozen_, {})) register_.close(id);
  for (const auto& comm : comms_) {
    if (!register_.lists(comm->id())) comm->on_closed();
  }
  activate_all();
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
  } else if (comms_.empty() && needs_every_rank(context_.config) && world && world->is_last &&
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
}

void CommTable::end_era(const Map& map) {
  for (const auto& comm : comms_) {
    context_.host.keep_in_touch();
    if (comm->is_pending_subgroup()) subgroups_.forget(comm->id());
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
                      const RecoveryReport& verdicts) {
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
  has_held_ranks_ = true;
  std::vector<Admitted> welcomes(slots, {shape.rows,
                                         shape.columns,
                                         shape.wrap,
                                         static_cast<int>(slots),
                                         job_was_running,
                                         {},
                                         map.holders().spares()});
  for (CommState::Start& start : starts) {
    const bool is_open = !job_was_running || catch_up(start, decision, verdicts);
    if (!is_open && start.split_record) continue;
    start.is_newcomer = job_was_running;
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
  for (Slot slot = 0; slot < slots; ++slot) context_.host.notify(slot, std::move(welcomes[slot]));
}

void CommTable::evict(Error why) {
  why_out_ = why;
  context_.era = 0;
  for (const auto& comm : comms_) comm->evict(why);
  active_.clear();
  by_id_.clear();
  comms_.clear();
  for_unborn_.clear();
  invitations_.clear();
  closed_while_frozen_.clear();
  subgroups_ = {};
  blocked_.clear();
  suspects_deadlock_ = false;
  frozen_since_.reset();
}

bool CommTable::has_call_from(Slot slot) const {
  return std::ranges::any_of(active_,
                             [&](const CommState* comm) { return comm->has_call_from(slot); });
}

std::vector<Status::Open> CommTable::status() const {
  std::vector<Status::Open> all;
  all.reserve(comms_.size());
  for (const auto& comm : comms_) all.push_back(comm->status());
  std::ranges::sort(all, {}, &Status::Open::id);
  return all;
}

void CommTable::list_working_set(base::WorkingSet& set) const {
  set.add(*this, active_);
  set.add(invitations_, ending_);
  set.add_bytes(active_.data(), std::span(active_).size_bytes());
  for (const CommState* comm : active_) comm->list_working_set(set);
}

}  // namespace gridcast::engine
