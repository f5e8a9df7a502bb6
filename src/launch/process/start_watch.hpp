// Ends a job whose ranks have started and can never all join.
#pragma once

#include "launch/launcher_context.hpp"

namespace gridcast::launch {

class StartWatch {
 public:
  explicit StartWatch(const LauncherContext& launcher) : launcher_(launcher) {}

  // The first map needs every node, so those that wait for it would wait out `start-timeout`.
  std::optional<bootstrap::StopOrder> watch_joining();
  // A job that this machine `rejoins` has the other launchers, and may have run for days. It gets
  // only a warning.
  std::optional<bootstrap::StopOrder> watch_version(bool rejoins);

 private:
  const LauncherContext& launcher_;
  std::size_t ticks_in_vain_ = 0;
  bool has_told_of_version_ = false;
};

}  // namespace gridcast::launch
