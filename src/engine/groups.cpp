#include "engine/groups.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace gridcast::engine {
namespace {

constexpr std::size_t kRecentMaps = 64;

const Progress* verdict_on(const Tally& verdicts, CommunicatorId id) {
  const auto found = verdicts.communicators.find(id);
  return found == verdicts.communicators.end() ? nullptr : &found->second;
}

// See Groups::start_cool_down().
constexpr int kCoolDownPerCost = 8;
// A recovery that lasts longer was held up by some fault, which says nothing about the next one.
constexpr Duration kLongestUsualRecovery = std::chrono::milliseconds(125);

// Whether a communicator asked for this decision while another had a call open.
bool interrupted_a_bystander(const Tally& verdicts) {
  const auto progress = verdicts.communicators | std::views::values;
  return std::ranges::any_of(progress, &Progress::shows_failure) &&
         std::ranges::count_if(progress, &Progress::some_called) > 1;
}

// A newcomer starts after the collective that its own coming fails. Returns false for a
// communicator that its other members have closed.
bool catch_up(Group::Start& start, const membership::Decision& decision, const Tally& verdicts,
              bool has_survivors) {
  const Progress* verdict = verdict_on(verdicts, start.id);
  if (!verdict) {
    // Nobody knows what numbers were used.
    start.next = static_cast<Sequence>(decision.epoch) << 32U;
    return !has_survivors;
  }
  start.next = verdict->next + (verdict->all_prepared ? 1 : 0) + 1;
  start.successes = verdict->successes + (verdict->all_prepared && !verdict->root_gone ? 1 : 0);
  return !verdict->all_prepared || !verdict->is_last;
}

}  // namespace

// No call has begun, so the router passes no data yet (see attempt.hpp).
Groups::Groups(Surroundings& around) : around_(around) {
  around_.router.pass_only(fabric::Label{});
}

// From now on, nodes must pass the data of communicators that they are no members of.
void Groups::share_grid() {
  around_.grid_is_shared = true;
  around_.router.pass_only(std::nullopt);
}

int Groups::world_size() const {
  return static_cast<int>(around_.config.first_map.shape().size() * around_.config.ranks_per_node);
}

Group* Groups::find(CommunicatorId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void Groups::activate(Group& group) {
  if (std::ranges::find(active_, &group) == active_.end()) active_.push_back(&group);
}

void Groups::issue(Slot slot, Issue call) {
  if (std::optional<Finished> failure = open_subgroup(slot, call)) {
    return around_.host.notify(slot, std::move(*failure));
  }
  Group* group = find(call.communicator);
  if (!group)
    return around_.host.notify(slot, Finished{call.communicator, call.sequence, why_out_});
  activate(*group);
  group->issue(slot, std::move(call));
}

// A subgroup has no split. Each member's node opens it when a rank there makes its first call, a
// barrier, so a new map may find it open on some nodes and not on others. That is safe because:
//
// - The barrier cannot be prepared, or be found a mismatch, until every member has called.
// - It moves no data, so there is no plan that a late node would have to keep to.
// - If a member is lost meanwhile, the nodes that had opened the subgroup fail the barrier and
//   forget it. The others fail it here, since they too have held the map that lacked the member.
//
// A rank that has come back fails here too, even if its node was admitted to that very subgroup.
//
// Returns the call's outcome if it fails at once.
std::optional<Finished> Groups::open_subgroup(Slot slot, const Issue& call) {
  if (call.subgroup.empty()) return std::nullopt;
  const Group* world = find(CommunicatorId::world);
  if (!world) return std::nullopt;
  const std::vector<Rank> roster = call.subgroup.expand();
  std::vector<Rank> absent;
  for (Rank rank = 0; rank < std::ssize(roster); ++rank) {
    const NodeId node = node_id(roster[rank] / around_.config.ranks_per_node);
    if (ever_absent_.contains(node)) absent.push_back(rank);
  }
  if (!absent.empty()) {
    return Finished{call.communicator, call.sequence, Error::membership_changed, RankList(absent)};
  }
  if (!subgroups_called_.emplace(call.communicator, slot).second) {
    std::vector<Rank> all(roster.size());
    std::iota(all.begin(), all.end(), 0);
    return Finished{.communicator = call.communicator,
                    .sequence = call.sequence,
                    .error = Error::refused,
                    .culprits = RankList(all),
                    .reason = "this subgroup was opened before; give a new one another name"};
  }
  if (find(call.communicator)) return std::nullopt;
  const auto family = std::make_shared<Family>(Family::subgroup(call.name, call.subgroup));
  open({call.communicator, call.subgroup, family}, world->map());
  replay_for_unborn();
  return std::nullopt;
}

void Groups::close(Slot slot, CommunicatorId id) {
  Group* group = find(id);
  if (!group) return;
  activate(*group);
  group->close(slot);
}

void Groups::close_all(Slot slot) {
  active_.clear();
  for (const auto& group : groups_) {
    active_.push_back(group.get());
    group->close(slot);
  }
}

void Groups::on_packet(fabric::Packet packet) {
  if (Lender::is_for_lender(verb_of(packet))) return around_.lender.on_packet(packet);
  if (Group* group = find(static_cast<CommunicatorId>(packet.label.owner))) {
    return group->on_packet(std::move(packet));
  }
  if (packet.label.sequence == 0) for_unborn_.push_back(std::move(packet));
}

Groups::Needs Groups::advance() {
  Needs needs;
  if (ending_ != Ending::none || frozen_since_) return needs;
  // Communicators take turns to be first at the port.
  if (active_.size() > 1) std::rotate(active_.begin(), active_.begin() + 1, active_.end());
  bool busy = false;
  Time decision_due = kNever;
  for (Group* group : active_) {
    needs.wake_at = std::min(needs.wake_at, group->advance() ? around_.now : kNever);
    decision_due = std::min(decision_due, group->decision_due());
    busy = busy || group->busy();
  }
  decision_due = std::max(decision_due, cool_down_ends_);
  needs.wake_at = std::min(needs.wake_at, decision_due);
  needs.decision = decision_due <= around_.now;
  if (std::ranges::any_of(active_, &Group::has_ended)) drop_ended();
  std::erase_if(active_, [](const Group* group) { return group->idle(); });
  needs.is_between_collectives = std::exchange(just_finished_, false) || !busy;
  return needs;
}

void Groups::drop_ended() {
  std::erase_if(active_, [](const Group* group) { return group->has_ended(); });
  std::erase_if(by_id_, [](const auto& entry) { return entry.second->has_ended(); });
  std::erase_if(groups_, [](const auto& group) { return group->has_ended(); });
}

void Groups::on_outcome(const Group& group, Collective collective, Error error) {
  just_finished_ = true;
  if (group.id() != CommunicatorId::world || collective != Collective::leave) return;
  if (error == Error::none) ending_ = Ending::all_left;
  if (error == Error::mismatch) ending_ = Ending::others_go_on;
}

Group& Groups::open(const Group::Start& start, const Map& map) {
  Keeper& keeper = *this;
  Group& group = *groups_.emplace_back(std::make_unique<Group>(around_, keeper, start, map));
  by_id_[start.id] = &group;
  return group;
}

std::vector<Group::Start> Groups::own_children(const std::shared_ptr<const Family>& family) const {
  const auto is_here = [&](Rank rank) {
    return node_id(rank / around_.config.ranks_per_node) == around_.config.node;
  };
  std::vector<Group::Start> children;
  for (std::size_t i = 0; i < family->rosters.size(); ++i) {
    if (std::ranges::any_of(family->rosters[i].expand(), is_here)) {
      children.push_back({family->child(i), family->rosters[i], family});
    }
  }
  return children;
}

std::map<Slot, Opened> Groups::adopt(Family family, const Map& map) {
  share_grid();
  std::map<Slot, Opened> opened;
  for (const Group::Start& start : own_children(std::make_shared<Family>(std::move(family)))) {
    opened.merge(open(start, map).opened());
  }
  replay_for_unborn();
  return opened;
}

void Groups::replay_for_unborn() {
  for (fabric::Packet& packet : std::exchange(for_unborn_, {})) on_packet(std::move(packet));
}

void Groups::freeze() {
  if (!frozen_since_) frozen_since_ = around_.awake;
  survey_.came = around_.now;
  for_unborn_.clear();
}

fabric::Bytes Groups::report() {
  survey_.answered = around_.now;
  Tally tally{.grid_is_shared = around_.grid_is_shared};
  for (const auto& group : groups_) {
    tally.communicators[group->id()] = group->report(survey_.came);
    if (const auto& family = group->family()) tally.families.emplace(family->child(0), *family);
    if (std::optional<Family> family = group->offspring()) {
      const auto unborn = std::make_shared<Family>(std::move(*family));
      for (const Group::Start& child : own_children(unborn)) tally.communicators[child.id] = {};
      tally.families.emplace(unborn->child(0), *unborn);
    }
  }
  return fabric::encode(tally);
}

fabric::Bytes Groups::merge(const fabric::Bytes& one, const fabric::Bytes& other) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  Tally tally = Tally::decode(one, world_size());
  tally.add(Tally::decode(other, world_size()));
  return fabric::encode(tally);
}

fabric::Bytes Groups::judge(const fabric::Bytes& merged, bool admits_anyone) {
  Tally tally = Tally::decode(merged, world_size());
  // A survey begins and ends at its leader. One that is only joining keeps no such times.
  const Duration survey = frozen_since_ ? survey_.answered - survey_.came : Duration::max();
  tally.conclude(admits_anyone, survey);
  return fabric::encode(tally);
}

void Groups::install(const membership::Decision& decision, const Map& map) {
  if (ending_ != Ending::none) return;
  const Tally verdicts = Tally::decode(decision.verdicts, world_size());
  if (interrupted_a_bystander(verdicts)) start_cool_down();
  frozen_since_.reset();
  around_.epoch = decision.epoch;
  around_.lender.move_to(map);
  if (verdicts.grid_is_shared) share_grid();
  if (recent_maps_.size() == kRecentMaps) recent_maps_.erase(recent_maps_.begin());
  recent_maps_.emplace_back(decision.epoch, around_.now);
  cuts_ = decision.cuts;
  around_.appraiser.on_map(map, around_.now);
  ever_absent_.insert(decision.dead.begin(), decision.dead.end());
  if (decision.epoch != Epoch{1}) {
    ever_absent_.insert(decision.admitted.begin(), decision.admitted.end());
  }
  if (groups_.empty()) return admit(decision, map, verdicts);

  // Communicators that a settled split adds have nothing to settle, but do change maps.
  for (std::size_t i = 0, existing = groups_.size(); i < existing; ++i) {
    groups_[i]->settle(verdict_on(verdicts, groups_[i]->id()));
  }
  for (const auto& group : groups_) {
    group->move_to(map, decision.admitted, verdict_on(verdicts, group->id()));
  }
  drop_ended();
}

// A recovery stops every communicator and drops its packets, so a program that repeats a failing
// call could starve all the others. Each of them loses the recovery's time and the packet that it
// was sending, so the next such recovery waits for several times that. Every node reads the same
// verdicts, so all cool down together.
void Groups::start_cool_down() {
  const Duration frozen_for = around_.awake - frozen_since_.value_or(around_.awake);
  const Duration cost = std::min(frozen_for, kLongestUsualRecovery) +
                        around_.router.transmission(plan::kMaxPacketBytes);
  cool_down_ends_ = around_.now + kCoolDownPerCost * cost;
}

void Groups::admit(const membership::Decision& decision, const Map& map, const Tally& verdicts) {
  std::vector<Rank> everyone(world_size());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::vector<Group::Start> starts;
  for (const auto& [id, family] : verdicts.families) {
    std::ranges::move(own_children(std::make_shared<Family>(family)), std::back_inserter(starts));
  }
  std::ranges::stable_sort(starts, {}, [](const auto& start) { return start.family->sequence; });
  starts.insert(starts.begin(), {CommunicatorId::world, RankList(everyone)});

  const Slot slots = around_.config.ranks_per_node;
  const auto survives = [&](Rank rank) {
    const NodeId node = node_id(rank / slots);
    return map.live(node) && !std::ranges::binary_search(decision.admitted, node);
  };
  const Shape& shape = map.shape();
  const bool job_was_running = decision.epoch != Epoch{1};
  std::vector<Admitted> welcomes(
      slots, {shape.rows, shape.columns, shape.wrap, static_cast<int>(slots), job_was_running});
  for (Group::Start& start : starts) {
    const bool has_survivors = std::ranges::any_of(start.roster.expand(), survives);
    const bool is_open = !job_was_running || catch_up(start, decision, verdicts, has_survivors);
    if (!is_open && start.family) continue;
    start.is_newcomer = job_was_running;
    for (auto& [slot, opened] : open(start, map).opened()) {
      welcomes[slot].communicators.push_back(std::move(opened));
    }
  }
  for (Slot slot = 0; slot < slots; ++slot) around_.host.notify(slot, std::move(welcomes[slot]));
}

void Groups::evict(Error why) {
  why_out_ = why;
  for (const auto& group : groups_) group->evict(why);
  active_.clear();
  by_id_.clear();
  groups_.clear();
  for_unborn_.clear();
  frozen_since_.reset();
}

bool Groups::has_call_from(Slot slot) const {
  return std::ranges::any_of(active_,
                             [&](const Group* group) { return group->has_call_from(slot); });
}

std::vector<Status::Open> Groups::status() const {
  std::vector<Status::Open> all;
  all.reserve(groups_.size());
  for (const auto& group : groups_) all.push_back(group->status());
  std::ranges::sort(all, {}, &Status::Open::id);
  return all;
}

void Groups::list_working_set(fabric::WorkingSet& set) const {
  set.add_bytes(active_.data(), std::span(active_).size_bytes());
  for (const Group* group : active_) group->list_working_set(set);
}

}  // namespace gridcast::engine
