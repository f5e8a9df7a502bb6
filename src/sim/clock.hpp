// Virtual time, and all that is due in it.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "sim/random.hpp"
#include "sim/wake_thread.hpp"

namespace gridcast::sim {

// Nearly every step wakes a node, so each node has one alarm in a heap, and the rest are closures.
class Clock {
 public:
  Clock(Time start, std::size_t nodes, Duration jitter, std::uint64_t seed);

  Time now() const { return WakeThread::present ? WakeThread::present->turn.time : now_; }
  void at(Time time, std::function<void()> action);
  // As at(), for something that happens in one of the node's processes.
  void at(Time time, NodeId node, std::function<void()> action);
  // Keeps the sooner of this and the node's present alarm.
  void set_alarm(NodeId node, Time time);

  // Nothing happens in the node's processes before then.
  void hold(NodeId node, Time until) { held_until_[index(node)] = until; }
  Time held_until(NodeId node) const { return held_until_[index(node)]; }

  Time next() const;
  // The two nodes that are likely to wake next, for prefetching. Any, if fewer have an alarm.
  std::array<NodeId, 2> upcoming() const;
  // Moves on to next(), and runs the action or returns the node that was due.
  std::optional<NodeId> step();

  // The rest is for ParallelWakes, and for what must not happen beside its threads' work.

  // Runs it at once, or puts it off until the present node has the simulation to itself.
  template <class Action>
  void in_turn(Action&& action) {
    if (!WakeThread::present) return action();
    WakeThread::present->put_off.emplace_back(std::forward<Action>(action));
  }
  // All earlier turns have been taken. The present node's, unless it was woken out of order.
  WakeTurn turn() const { return WakeThread::present ? WakeThread::present->turn : turn_; }
  Time next_action() const { return actions_.empty() ? kNever : actions_.begin()->first; }
  void lend_alarms(std::span<std::atomic<Time>> by_node);
  void take_alarms_back(std::span<const std::atomic<Time>> by_node, Time latest_turn);
  bool is_catching_up() const { return now_ <= ran_ahead_to_; }
  // For what needs every node to be at the present turn.
  void require_turn() {
    if (WakeThread::present || is_catching_up()) spoil();
  }
  void spoil();
  bool is_spoilt() const { return is_spoilt_; }
  // Keeps the simulation on one thread for so long, since more is likely to need its turn.
  void expect_unrest(Duration lasting);
  bool is_calm() const { return now_ > std::max(ran_ahead_to_, calm_from_) && next() > now_; }

 private:
  using Alarm = WakeTurn;
  static constexpr std::size_t kFanOut = 4;
  static constexpr std::uint32_t kUnset = UINT32_MAX;

  void add_action(Time time, std::function<void()> action);
  void place(std::size_t at, Alarm alarm);
  void rise(std::size_t at, Alarm alarm);
  Alarm pop();

  Time now_;
  Duration jitter_;
  Random random_;
  std::multimap<Time, std::function<void()>> actions_;
  std::vector<Alarm> alarms_;
  std::vector<std::uint32_t> places_;
  std::vector<Time> held_until_;
  WakeTurn turn_;
  Time ran_ahead_to_;
  Time calm_from_;
  bool is_spoilt_ = false;
};

}  // namespace gridcast::sim
