#include "sim/clock.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::sim {

Clock::Clock(Time start, std::size_t nodes, Duration jitter, std::uint64_t seed)
    : now_(start), jitter_(jitter), random_(seed), places_(nodes, kUnset), held_until_(nodes) {}

void Clock::add_action(Time time, std::function<void()> action) {
  in_turn([this, time, action = std::move(action)]() mutable {
    actions_.emplace(std::max(time, now_), std::move(action));
  });
}

void Clock::at(Time time, std::function<void()> action) {
  if (WakeThread::present || std::max(time, now_) <= ran_ahead_to_) spoil();
  add_action(time, std::move(action));
}

void Clock::at(Time time, NodeId node, std::function<void()> action) {
  add_action(time + random_.up_to(jitter_), [this, node, action = std::move(action)] {
    if (held_until(node) > now_) return at(held_until(node), node, action);
    action();
  });
}

void Clock::set_alarm(NodeId node, Time time) {
  if (time == kNever) return;
  if (WakeThread* const thread = WakeThread::present) {
    if (node == thread->turn.node || time >= thread->window_end)
      return thread->set_alarm(node, std::max(time, now()));
    return in_turn([this, node, time] { set_alarm(node, time); });
  }
  const Alarm alarm{std::max(time, now_) + random_.up_to(jitter_), node};
  const std::uint32_t at = places_[index(node)];
  if (at == kUnset) {
    alarms_.emplace_back();
    rise(alarms_.size() - 1, alarm);
  } else if (alarm < alarms_[at]) {
    rise(at, alarm);
  }
}

Time Clock::next() const {
  return std::min(next_action(), alarms_.empty() ? kNever : alarms_.front().time);
}

std::array<NodeId, 2> Clock::upcoming() const {
  if (alarms_.size() <= kFanOut) return {};
  return {alarms_[0].node, std::min_element(&alarms_[1], &alarms_[1] + kFanOut)->node};
}

std::optional<NodeId> Clock::step() {
  now_ = next();
  if (!actions_.empty() && actions_.begin()->first == now_) {
    turn_ = std::max(turn_, {now_});
    actions_.extract(actions_.begin()).mapped()();
    return std::nullopt;
  }
  const NodeId node = pop().node;
  turn_ = std::max(turn_, {now_, node});
  if (held_until(node) <= now_) return node;
  set_alarm(node, held_until(node));
  return std::nullopt;
}

void Clock::lend_alarms(std::span<std::atomic<Time>> by_node) {
  for (std::size_t node = 0; node < places_.size(); ++node) {
    const std::uint32_t at = std::exchange(places_[node], kUnset);
    by_node[node].store(at == kUnset ? kNever : alarms_[at].time, std::memory_order_relaxed);
  }
  alarms_.clear();
}

void Clock::take_alarms_back(std::span<const std::atomic<Time>> by_node, Time latest_turn) {
  for (std::size_t node = 0; node < by_node.size(); ++node) set_alarm(node_id(node), by_node[node]);
  ran_ahead_to_ = std::max(ran_ahead_to_, latest_turn);
}

void Clock::spoil() {
  in_turn([this] { is_spoilt_ = true; });
}

void Clock::expect_unrest(Duration lasting) {
  in_turn([this, lasting] { calm_from_ = std::max(calm_from_, now_ + lasting); });
}

void Clock::place(std::size_t at, Alarm alarm) {
  alarms_[at] = alarm;
  places_[index(alarm.node)] = at;
}

void Clock::rise(std::size_t at, Alarm alarm) {
  while (at > 0 && alarm < alarms_[(at - 1) / kFanOut]) {
    place(at, alarms_[(at - 1) / kFanOut]);
    at = (at - 1) / kFanOut;
  }
  place(at, alarm);
}

Clock::Alarm Clock::pop() {
  const Alarm first = alarms_.front();
  const Alarm last = alarms_.back();
  alarms_.pop_back();
  std::size_t at = 0;
  for (std::size_t child = 1; child < alarms_.size(); child = at * kFanOut + 1) {
    const Alarm* children = &alarms_[child];
    const Alarm* soonest =
        std::min_element(children, children + std::min(kFanOut, alarms_.size() - child));
    if (last < *soonest) break;
    place(at, *soonest);
    at = soonest - alarms_.data();
  }
  if (!alarms_.empty()) place(at, last);
  places_[index(first.node)] = kUnset;
  return first;
}

}  // namespace gridcast::sim
