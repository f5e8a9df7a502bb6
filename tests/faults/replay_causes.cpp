#include "replay_causes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "engine/commands.hpp"

namespace gridcast::faults {
namespace {

// Survivors find that only once the world is free, as they redo their calls.
constexpr std::string_view kRandomInBatch = "random_inputs_in_the_open_batch";

Sequence era_of(Sequence number) { return number / engine::first_number_of(1); }

}  // namespace

ReplayCauses::ReplayCauses(const ReplayScript& script, RankTable first, bool is_record_short,
                           Verdict& verdict, KeptOn kept_on)
    : script_(script),
      first_(std::move(first)),
      is_record_short_(is_record_short),
      verdict_(verdict),
      kept_on_(std::move(kept_on)) {
  for (Rank rank = 0; rank < first_.size(); ++rank)
    home_held_by_[first_.home(rank)] = first_.home(rank);
}

void ReplayCauses::on_struck(NodeId node) { lose(node, false); }

void ReplayCauses::lose(NodeId node, bool is_move) {
  idle_since_.erase(node);
  const auto held = home_held_by_.extract(node);
  if (held) losses_.push_back({held.mapped(), is_move, kept_on_(node)});
}

void ReplayCauses::on_event(NodeId node, const Event& event, Time now) {
  const std::pair replay(era_of(event.number), event.detail);
  switch (event.kind) {
    case EventKind::admitted:
      if (!home_held_by_.contains(node)) idle_since_[node] = now;
      return;
    case EventKind::moved:
      // A mover says so under its last map, maybe after another node has gone back by the next.
      if (last_complaint_ && last_complaint_->epoch > event.epoch &&
          last_complaint_->spares_left-- == 0)
        std::erase(verdict_.complaints, last_complaint_->text);
      return lose(node, true);
    case EventKind::took_ranks:
      return on_taken(node, node_id(event.subject), event.epoch);
    case EventKind::held:
      replays_.emplace(replay, event.epoch);
      return;
    case EventKind::freed:
      return on_freed(replays_.at(replay));
    case EventKind::committed:
      if (event.subject == 0) {
        std::erase_if(in_open_call_,
                      [&](const Loss& loss) { return loss.taken_in <= event.epoch; });
      }
      return;
    case EventKind::failed:
      if (event.subject == 0 && static_cast<Error>(event.detail) == Error::restore_needed)
        on_going_back(era_of(event.number), event.epoch);
      return;
    default:
      return;
  }
}

void ReplayCauses::on_taken(NodeId node, NodeId home, Epoch epoch) {
  // A holder that was struck before it had said so took the ranks with it.
  if (epoch > Epoch{1} && std::ranges::none_of(losses_, [&](const Loss& loss) {
        return loss.home == home && !loss.taken_in;
      })) {
    losses_.push_back({home});
  }
  const auto idle = idle_since_.extract(node);
  for (Loss& loss : losses_) {
    if (loss.home != home || loss.taken_in) continue;
    loss.taken_in = epoch;
    loss.was_heard = idle && base_ && idle.mapped() <= base_->began;
  }
  std::erase_if(home_held_by_, [&](const auto& held) { return held.second == home; });
  home_held_by_[node] = home;
}

void ReplayCauses::on_freed(Epoch epoch) {
  const std::size_t mended = std::erase_if(losses_, [&](const Loss& loss) {
    const bool is_mended = loss.taken_in && loss.taken_in <= epoch;
    if (!is_mended) return false;
    ++verdict_.tally[loss.is_move ? "moves.replayed" : "deaths.replayed"];
    in_open_call_.push_back(loss);
    return true;
  });
  if (mended > 1) ++verdict_.tally["replays.of_several_deaths"];
}

void ReplayCauses::on_going_back(Sequence era, Epoch epoch) {
  if (era < era_) return;
  const std::string_view why = cause();
  if (why.empty()) {
    verdict_.complaints.push_back(
        fmt::format("all went back in era {} for no cause, with {} lost, from a base at step {}",
                    era, losses_.size(), base_.value().step));
    last_complaint_ = {epoch, spares_to_spare(), verdict_.complaints.back()};
  }
  ++verdict_.tally[fmt::format("went_back.{}", why)];
  for (const Loss& loss : std::exchange(in_open_call_, {})) {
    if (why != kRandomInBatch) continue;
    --verdict_.tally[loss.is_move ? "moves.replayed" : "deaths.replayed"];
    losses_.push_back(loss);
  }
  era_ = era + 1;
  is_restored_ = false;
  base_.reset();
  beginnings_.clear();
  latest_ = {};
}

void ReplayCauses::note_keepers(NodeId node, const std::vector<Rank>& keepers, Time now) {
  if (!home_held_by_.contains(node)) return;
  for (const Rank keeper : keepers) keepers_[home_held_by_.at(node)][first_.home(keeper)] = now;
}

void ReplayCauses::on_beginning(int step, Time now) {
  if (is_restored_) beginnings_.emplace(step, now);
}

void ReplayCauses::on_spoiling(int step) {
  if (is_restored_) latest_.spoilt = std::max(latest_.spoilt, step);
}

void ReplayCauses::on_random_number(int step, bool is_provisional) {
  int& latest = is_provisional ? latest_.had_provisional_number : latest_.had_random_number;
  if (is_restored_) latest = std::max(latest, step);
}

void ReplayCauses::on_begun(int step, const Outcome& outcome) {
  if (!outcome.saved() || era_of(outcome.sequence()) != era_ || !beginnings_.contains(step)) return;
  if (base_ && base_->step >= step) return;
  base_ = {step, outcome.sequence(), beginnings_.at(step)};
  for (auto& [home, keepers] : keepers_)
    std::erase_if(keepers, [this](const auto& seen) { return seen.second < base_->began; });
  std::erase_if(keepers_, [](const auto& of_home) { return of_home.second.empty(); });
}

// A replay's restore comes when the era has had its own.
void ReplayCauses::on_restored(const Outcome& outcome) {
  if (is_restored_ || era_of(outcome.sequence()) != era_) return;
  if (outcome.error() == Error::state_lost && lost_homes().size() < 2)
    verdict_.complaints.emplace_back("the checkpoint was lost with one node's ranks");
  if (!outcome) return;
  is_restored_ = true;
  std::erase_if(losses_, [&](const Loss& loss) {
    if (loss.taken_in) ++verdict_.tally[loss.is_move ? "moves.restored" : "deaths.restored"];
    return loss.taken_in.has_value();
  });
}

// Those that excuse least come last, so the tally shows what a replay could never have done.
std::string_view ReplayCauses::cause() const {
  if (!base_) return "no_timestep_had_saved";
  if (beginnings_.contains(static_cast<int>(script_.timesteps.size())))
    return "the_timesteps_were_over";
  const std::optional<Rank> random = script_.rank_with_random_inputs;
  const auto is_random = [&](const Loss& loss) { return loss.home == first_.home(*random); };
  if (latest_.had_provisional_number > latest_.had_random_number &&
      std::ranges::any_of(in_open_call_, is_random))
    return kRandomInBatch;
  if (losses_.empty()) return {};
  if (latest_.spoilt >= base_->step) return "a_timestep_was_spoilt";
  if (script_.calls_after_restore) return "a_call_after_the_restore";
  if (script_.changes_state_after_restore) return "a_change_after_the_restore";
  if (std::max(latest_.had_random_number, latest_.had_provisional_number) >= base_->step &&
      std::ranges::any_of(losses_, is_random))
    return "random_inputs";
  if (spares_to_spare() < 0) return "no_spare_was_left";
  if (listeners_to_spare() < 0) return "no_spare_had_listened";
  if (traded_blocks(lost_homes())) return "a_sender_died_too";
  if (has_lost_a_keeper()) return "a_keeper_died_too";
  return is_record_short_ ? "the_record_was_at_its_bound" : "";
}

std::set<NodeId> ReplayCauses::lost_homes() const {
  std::set<NodeId> homes;
  for (const Loss& loss : losses_) homes.insert(loss.home);
  return homes;
}

std::ptrdiff_t ReplayCauses::spares_to_spare() const {
  const auto has_no_taker = [](const Loss& loss) { return !loss.taken_in; };
  return std::ssize(idle_since_) - std::ranges::count_if(losses_, has_no_taker);
}

// A spare that came later may copy what it lacks, but need not have done so yet.
std::ptrdiff_t ReplayCauses::listeners_to_spare() const {
  const auto listeners = std::ranges::count_if(
      idle_since_, [this](const auto& idle) { return idle.second <= base_.value().began; });
  const auto needs_one = [](const Loss& loss) { return !loss.was_heard && !loss.is_move; };
  return listeners - std::ranges::count_if(losses_, needs_one);
}

bool ReplayCauses::has_lost_a_keeper() const {
  const std::set<NodeId> homes = lost_homes();
  return std::ranges::any_of(losses_, [&](const Loss& loss) {
    return std::ranges::any_of(loss.kept, [&](Rank rank) {
      return first_.home(rank) != loss.home && homes.contains(first_.home(rank));
    });
  });
}

bool ReplayCauses::traded_blocks(const std::set<NodeId>& homes) const {
  using enum Collective;
  const auto trades = [&](const TimestepCall& call) {
    if (call.collective == scatter || call.collective == gather)
      return homes.contains(first_.home(call.root));
    return call.collective == halo || call.collective == exchange || call.collective == alltoall ||
           call.collective == alltoallv;
  };
  return homes.size() > 1 && std::ranges::any_of(timesteps_since_base(), [&](const auto& step) {
           return std::ranges::any_of(step.calls, trades);
         });
}

std::span<const DrawnTimestep> ReplayCauses::timesteps_since_base() const {
  const int first = base_.value().step;
  return std::span(script_.timesteps).subspan(first, beginnings_.rbegin()->first + 1 - first);
}

std::optional<NodeId> ReplayCauses::holder_of(NodeId home) const {
  for (const auto& [node, held] : home_held_by_) {
    if (held == home) return node;
  }
  return std::nullopt;
}

std::vector<NodeId> ReplayCauses::holders() const {
  const auto nodes = home_held_by_ | std::views::keys;
  return {nodes.begin(), nodes.end()};
}

std::vector<NodeId> ReplayCauses::idle_nodes() const {
  const auto nodes = idle_since_ | std::views::keys;
  return {nodes.begin(), nodes.end()};
}

std::vector<NodeId> ReplayCauses::newcomers() const {
  std::vector<NodeId> nodes;
  for (const NodeId home : lost_homes()) {
    if (const std::optional<NodeId> node = holder_of(home)) nodes.push_back(*node);
  }
  return nodes;
}

std::vector<NodeId> ReplayCauses::keepers_of_the_lost() const {
  std::vector<NodeId> nodes;
  for (const NodeId home : lost_homes()) {
    if (!keepers_.contains(home)) continue;
    if (const auto node = holder_of(keepers_.at(home).begin()->first)) nodes.push_back(*node);
  }
  return nodes;
}

}  // namespace gridcast::faults
