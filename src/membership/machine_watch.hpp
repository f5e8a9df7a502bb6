// Finds out whether the network card that a machine's nodes share is holding the job up.
//
// None of those nodes can judge its own links, whose rates are whatever TCP deals them. So a
// machine's first node watches the card, by the kernel's count of its bytes.
//
// 1. A node whose bytes are waiting to cross to another machine tells both machines' watchers.
// 2. Each puts its own card to an IntakeTest, with padding to a third machine. So a job of two
//    machines names neither, and nor does one in which only the path between two is slow.
//
// Every route to the machine's nodes goes through that card, so the finding makes no map.
#pragma once

#include "grid/placement.hpp"
#include "membership/intake_test.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

class MachineWatch {
 public:
  // `map` is the node's latest, whichever that is at the time.
  MachineWatch(const Map& map, Placement placement, NodeId self, const Timers& timeouts,
               fabric::Router& router)
      : map_(map),
        placement_(std::move(placement)),
        self_(self),
        timeouts_(timeouts),
        router_(router) {}

  // Times are on the node's awake clock.
  void on_heartbeat(Time now);
  void on_backlog(const BacklogBetweenMachines& backlog, Time now);
  void on_new_map() { to_watchers_.clear(); }
  // In bytes a second. 0 unless this node has found the card slow.
  double slow_rate() const { return slow_rate_; }
  void list_working_set(base::WorkingSet& set) const { set.add(slow_rate_); }

 private:
  using InAndOut = std::array<double, 2>;  // In bytes a second.

  void tell_of_backlog(Direction link, Time now);
  const Route& route_to_watcher(std::size_t machine);
  void watch_card(Duration since_backlog, Time now);
  double steady_rate() const;
  std::optional<Route> way_to_third_machine() const;

  const Map& map_;
  Placement placement_;
  NodeId self_;
  const Timers& timeouts_;
  fabric::Router& router_;
  std::array<std::uint64_t, 4> sent_{};       // By link, as of the last heartbeat.
  std::map<std::size_t, Route> to_watchers_;  // By machine.

  // The rest is the watcher's.
  std::optional<Time> backlog_at_;
  std::size_t other_machine_ = 0;  // Of that backlog.
  IntakeTest test_;
  std::array<InAndOut, 6> samples_{};  // The latest last. Half come before a test's padding.
  double slow_rate_ = 0;
};

}  // namespace gridcast::membership
