#include "launch/faults/fault_schedule.hpp"

namespace gridcast::launch {

void FaultSchedule::open() {
  is_open_ = true;
  for (auto& [delay, action] : std::exchange(postponed_, {})) after(delay, std::move(action));
}

// Delays count from when the processes start, which is at one time on all machines.
void FaultSchedule::after(Duration delay, std::function<void()> action) {
  if (!is_open_) return postponed_.push_back({delay, std::move(action)});
  launcher_.at(Time::clock::now() + delay, [this, action = std::move(action)] {
    if (!is_closed_) action();
  });
}

void FaultSchedule::strike(const Fault& fault) {
  if (launcher_.own.stopped) return;
  observer_.striking(fault);
  launcher_.processes.strike(fault);
  if (fault.kind == FaultKind::pause) {
    after(fault.duration, [=, this] { launcher_.processes.resume(fault); });
  }
}

void FaultSchedule::strike(const Fault& fault, Time due) {
  if (!launcher_.gossip.came_back() || due >= started_at_) return strike(fault);
  observer_.missed(fault);
  if (strikes_links(fault.kind) && !passes(fault.kind)) launcher_.processes.strike(fault);
}

// Timers that are due together fire in any order, so each is a nanosecond after the one before.
void FaultSchedule::strike_at(Duration age, const Fault& fault) {
  if (fault.kind == FaultKind::restart) ++restarts_due_;
  if (fault.kind == FaultKind::kill || fault.kind == FaultKind::restart) {
    launcher_.processes.expect_kills();
  }
  after({}, [=, this, place = Duration(faults_timed_++)] {
    const Time due = run_began() + age;
    launcher_.at(due + place, [=, this] {
      if (fault.kind == FaultKind::restart) --restarts_due_;
      if (!is_closed_) strike(fault, due);
    });
  });
}

void FaultSchedule::strike_at_random(const FaultMix& mix, std::size_t count, Duration from_age) {
  after({},
        [this, from_age, faults = std::make_shared<RandomFaults>(launcher_.job.map, mix, count)] {
          strike_next(faults, run_began() + from_age);
        });
}

// Times are kept from the first, so that machines do not drift apart.
void FaultSchedule::strike_next(const std::shared_ptr<RandomFaults>& faults, Time previous) {
  launcher_.processes.expect_kills();
  std::optional<TimedFault> next = faults->next();
  if (!next) return;
  const Time due = previous + next->after;
  after(due - Time::clock::now(), [this, faults, due, fault = std::move(next->fault)] {
    if (fault.kind == FaultKind::heal || !launcher_.processes.finishing()) strike(fault, due);
    strike_next(faults, due);
  });
}

Time FaultSchedule::run_began() const {
  return launcher_.gossip.came_back() ? launcher_.gossip.began() : started_at_;
}

}  // namespace gridcast::launch
