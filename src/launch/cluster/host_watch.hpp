// Follows a host's name to another computer, as when a dead machine's name is given to its
// replacement. Only launchers look names up, and only those of machines that are lost or have been
// started again. A name that does not resolve keeps its last address. It also follows a place to
// the standby machine that takes it.
#pragma once

#include <asio/thread_pool.hpp>

#include "launch/launcher_context.hpp"
#include "observe/standby_report.hpp"

namespace gridcast::launch {

class HostWatch {
 public:
  // `moved` is given a machine, its host and its new address, on the launcher's thread.
  using Moved = std::function<void(std::size_t, const std::string&, const std::string&)>;
  HostWatch(const LauncherContext& launcher, Moved moved)
      : launcher_(launcher), moved_(std::move(moved)) {}

  void tick(const PlaceKeeper* standby);

 private:
  const LauncherContext& launcher_;
  Moved moved_;
  std::map<std::size_t, std::uint64_t> lives_;
  std::map<std::size_t, Time> watched_until_;
  Time next_look_;
  std::vector<std::string> hosts_;  // By place, at the last look.
  std::size_t ticks_ = 0;
  std::optional<observe::StandbyReport> noted_;  // In the mailbox.
  std::optional<asio::thread_pool> worker_;      // A name server may take seconds.
};

}  // namespace gridcast::launch
