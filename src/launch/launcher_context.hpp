// What the parts of one launcher share. All of them run on its one thread, once a tick.
#pragma once

#include <algorithm>

#include "launch/cluster/gossip_log.hpp"
#include "launch/process/local_processes.hpp"

namespace gridcast::launch {

struct LauncherContext {
  asio::io_context& io;
  const JobSpec& job;
  const JobLayout& layout;
  bootstrap::Mailbox& mailbox;
  LocalProcesses& processes;
  GossipLog& gossip;
  LauncherStatus& own;  // As the others will next be told it.
  // Says something of the job as a whole, if this launcher is one that reports.
  std::function<void(const std::string&)> tell;

  const std::vector<LauncherStatus>& statuses() const { return gossip.launcher_statuses(); }
  bool any(bool LauncherStatus::*flag) const { return std::ranges::any_of(statuses(), flag); }
  // Whether --patience ends a named run's waits. No scheduler brings a task back, but a new job of
  // its may have all of them.
  bool is_impatient() const { return job.cluster.patience_given || layout.tasks; }

  // The names of those for which `test(status, machine)` holds.
  template <class Test>
  std::vector<std::string> machines_that(Test test) const {
    std::vector<std::string> names;
    for (std::size_t machine = 0; machine < layout.machines.size(); ++machine) {
      if (test(statuses()[machine], machine)) names.push_back(layout.machines[machine].name);
    }
    return names;
  }

  // How the identities of those machines that `counts` differ from this one's. Empty if none does.
  std::string differences(const std::function<bool(std::size_t machine)>& counts) const;

  void at(Time time, std::function<void()> action) const;
};

// "a, b, c", or "a, b, ... and 990 more".
std::string first_few(const std::vector<std::string>& names);

}  // namespace gridcast::launch
