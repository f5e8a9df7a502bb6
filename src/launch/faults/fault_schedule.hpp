// Strikes the faults that were asked for, each at its time. launcher.hpp describes these calls.
#pragma once

#include "launch/launcher_context.hpp"

namespace gridcast::launch {

class FaultSchedule {
 public:
  FaultSchedule(const LauncherContext& launcher, LauncherObserver& observer)
      : launcher_(launcher), observer_(observer) {}

  // Just before this machine's processes start, and just after.
  void note_start() { started_at_ = Time::clock::now(); }
  void open();
  void close() { is_closed_ = true; }

  void after(Duration delay, std::function<void()> action);
  void strike(const Fault& fault);
  void strike(const Fault& fault, Time due);
  void strike_at(Duration age, const Fault& fault);
  void strike_at_random(const FaultMix& mix, std::size_t count, Duration from_age);

  Time run_began() const;
  bool has_restart_due() const { return restarts_due_ > 0 || observer_.has_restart_due(); }

 private:
  void strike_next(const std::shared_ptr<RandomFaults>& faults, Time previous);

  const LauncherContext& launcher_;
  LauncherObserver& observer_;
  std::vector<std::pair<Duration, std::function<void()>>> postponed_;
  Time started_at_;
  std::size_t faults_timed_ = 0;
  std::size_t restarts_due_ = 0;  // Of those.
  bool is_open_ = false;
  bool is_closed_ = false;
};

}  // namespace gridcast::launch
