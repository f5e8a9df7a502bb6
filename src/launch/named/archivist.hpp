// Copies the ranks' parts to the archive, in processes that nobody waits for.
//
// A write to a file system that hangs may outlast even SIGKILL. In a rank it would keep the rank's
// ports and memory, so that the job could neither end nor restart it. So ranks only leave notes:
//
//   rank --- round, call ---> launcher --- starts ---> `gridcast archivist` --- report ---> rank
//
// bootstrap/archive_notes.hpp has the notes, and the rank's share.
#pragma once

#include <sys/types.h>

#include <map>

#include "launch/launcher_context.hpp"

namespace gridcast::launch {

class Archivist {
 public:
  explicit Archivist(const LauncherContext& launcher) : launcher_(launcher) {}
  Archivist(const Archivist&) = delete;
  Archivist& operator=(const Archivist&) = delete;
  ~Archivist();  // It kills its processes.

  void begin() const;  // Just before the ranks start.
  void tick();         // From then on.

 private:
  using Rounds = std::map<Rank, std::uint64_t>;  // By process, the name of its round.

  void fail(const Rounds& rounds, const std::string& why) const;

  const LauncherContext& launcher_;
  std::map<pid_t, Rounds> running_;
};

// What such a process does.
void archive_rounds_in_standard_input();

}  // namespace gridcast::launch
