// Which of a job's nodes have retired, for `gridcast status`. To the other nodes that looks like a
// death, so only launchers know. Each publishes its own list whenever that changes.
#pragma once

#include <map>

#include "launch/launcher_context.hpp"

namespace gridcast::launch {

class RetiredNodes {
 public:
  explicit RetiredNodes(const LauncherContext& launcher) : launcher_(launcher) {}

  // A line to publish, if this machine's list has changed.
  std::optional<std::string> take_news();
  void hear(std::size_t machine, std::string_view line);
  // As it was last published. A launcher that comes back to its run must not start them.
  const std::vector<NodeId>& of_this_host() const { return of_this_host_; }

 private:
  void tell_commands();
  const std::string& own_host() const {
    return launcher_.layout.machines[launcher_.layout.self].host;
  }

  const LauncherContext& launcher_;
  std::optional<std::string> unwritten_;
  std::vector<NodeId> published_;
  std::vector<NodeId> of_this_host_;
  std::map<std::size_t, std::vector<NodeId>> by_machine_;
};

std::vector<NodeId> read_retired_nodes(const bootstrap::Mailbox& mailbox);

}  // namespace gridcast::launch
