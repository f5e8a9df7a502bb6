#include "engine/hang_watch.hpp"

#include <algorithm>
#include <set>

namespace gridcast::engine {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenWords = 1s;

}  // namespace

void HangWatch::on_command(Slot slot, const Command& command, Time now) {
  Local& rank = ranks_[slot];
  if (const auto* wait = std::get_if<RequestWait>(&command)) {
    rank.threads_waiting = wait->threads;
    if (wait->is_test) rank.tested_at = now;
  } else if (const auto* messages = std::get_if<MessageWaits>(&command)) {
    rank.silent_for = {};
    if (messages->has_progressed) rank.waited = {};
  } else if (std::holds_alternative<CollectiveArgs>(command) ||
             std::holds_alternative<Met>(command)) {
    rank.silent_for = {};
  }
}

void HangWatch::pause(Duration checkpoint_age) {
  if (!before_pause_) before_pause_ = ranks_;
  timeout_ = longest_wait_for_a_newcomer(checkpoint_age, config_.timeouts.hang.value());
}

// A count that began anew meanwhile keeps no more than it had before.
void HangWatch::resume() {
  const std::optional<std::vector<Local>> before = std::exchange(before_pause_, std::nullopt);
  for (Slot slot = 0; before && slot < ranks_.size(); ++slot) {
    Local& rank = ranks_[slot];
    rank.silent_for = std::min(rank.silent_for, (*before)[slot].silent_for);
    rank.waited = {};
  }
  timeout_ = config_.timeouts.hang.value();
}

void HangWatch::note(LastSeen& seen, std::uint64_t key, Time when) {
  const auto [entry, is_new] = seen.emplace(key, when);
  entry->second = std::max(entry->second, when);
  has_news_ = has_news_ || is_new;
}

void HangWatch::hear(const membership::Stuck& word, Time now) {
  for (const auto& [node, age] : word.nodes) note(stuck_nodes_, node, now - age);
  for (const auto& [id, age] : word.communicators) note(stuck_communicators_, id, now - age);
}

std::optional<membership::Stuck> HangWatch::sample(const Sample& sample, Time now) {
  // No rank can have hung for the time in which it was stopped with its node.
  const Duration passed = std::min(now - std::exchange(sampled_at_, now),
                                   std::max(kBetweenWords, 2 * config_.timeouts.heartbeat));
  const bool has_succeeded = std::exchange(successes_, sample.successes) != sample.successes;
  if (has_succeeded) stuck_nodes_ = stuck_communicators_ = {};
  // For which a word counts. Each hop may keep it for a second.
  const Shape& shape = sample.map.shape();
  const Duration lasts = std::min(kBetweenWords * (shape.rows + shape.columns), timeout_ / 4) + 3s;
  const bool has_ranks = sample.map.holders().home_held_by(config_.node).has_value();
  for (Slot slot = 0; slot < ranks_.size(); ++slot) {
    Local& rank = ranks_[slot];
    const bool awaits_requests =
        rank.threads_waiting > 0 || (rank.tested_at && now - *rank.tested_at < kBetweenWords);
    std::vector<std::uint64_t> awaited;
    for (const OpenCall& call : sample.calls) {
      if (call.slot != slot) continue;
      const auto id = static_cast<std::uint64_t>(call.communicator);
      if (call.is_request) rank.requests[id] = now;
      if (!call.is_request || awaits_requests) awaited.push_back(id);
    }
    std::erase_if(rank.requests,
                  [&](const auto& seen) { return now - seen.second > timeout_ + lasts; });
    const bool is_excused = !has_ranks || sample.asked[slot] == NodeRequest::leave;
    rank.silent_for = is_excused || !awaited.empty() ? Duration() : rank.silent_for + passed;
    // A rank may do something else before it repeats a call that has missed its deadline.
    if (has_succeeded || is_excused || rank.silent_for > timeout_ / 4) rank.waited = {};
    for (const std::uint64_t id : awaited) {
      if (!has_succeeded) rank.waited[id] += passed;
      if (rank.waited[id] < timeout_) continue;
      note(stuck_nodes_, index(config_.node), now);
      note(stuck_communicators_, id, now);
    }
  }
  membership::Stuck word;
  for (const auto& [seen, ages] : {std::pair(&stuck_nodes_, &word.nodes),
                                   std::pair(&stuck_communicators_, &word.communicators)}) {
    std::erase_if(*seen, [&](const auto& entry) { return now - entry.second > lasts; });
    for (const auto& [key, when] : *seen) ages->emplace_back(key, now - when);
  }
  const Duration between = std::exchange(has_news_, false) ? kBetweenWords / 5 : kBetweenWords;
  if (word.nodes.empty() || now - told_at_ < between) return std::nullopt;
  told_at_ = now;
  return word;
}

bool HangWatch::is_stuck(const Local& rank) const {
  return std::ranges::any_of(rank.waited, [this](const auto& it) { return it.second >= timeout_; });
}

bool HangWatch::most_are_stuck(const Map& map, const Local& but) const {
  const bool mate_is_stuck = std::ranges::any_of(
      ranks_, [&](const Local& rank) { return &rank != &but && is_stuck(rank); });
  const auto half_of = [&](const auto& nodes, std::size_t least) {
    std::size_t peers = ranks_.size() > 1 ? 1 : 0;
    std::size_t stuck = mate_is_stuck ? 1 : 0;
    for (const NodeId node : nodes) {
      if (node == config_.node || !map.holders().home_held_by(node)) continue;
      ++peers;
      stuck += stuck_nodes_.count(index(node));
    }
    return stuck >= least && 2 * stuck >= peers;
  };
  std::set<NodeId> neighbours;
  for (const Direction side : kDirections) {
    if (const std::optional<NodeId> node = map.across(config_.node, side)) neighbours.insert(*node);
  }
  return half_of(neighbours, 2) || half_of(map.live_nodes(), 1);
}

std::optional<HangWatch::Hung> HangWatch::hung_rank(const Map& map,
                                                    const IsMember& is_member) const {
  for (Slot slot = 0; slot < ranks_.size(); ++slot) {
    const Local& rank = ranks_[slot];
    const auto lacks_it = [&](const auto& stuck) {
      return is_member(slot, CommunicatorId{stuck.first}) && !rank.requests.contains(stuck.first);
    };
    if (rank.silent_for >= timeout_ && std::ranges::any_of(stuck_communicators_, lacks_it) &&
        most_are_stuck(map, rank)) {
      return Hung{config_.ranks_on(map).rank_of({config_.node, slot}).value(), rank.silent_for};
    }
  }
  return std::nullopt;
}

}  // namespace gridcast::engine
