// A temporary folder and some process groups, none of which outlives this process even if it is
// killed: a watcher process waits for that, then kills the groups and removes the folder.
//
// By then a group's number may be another's. So the watcher holds a pipe that the group owns, with
// SIGKILL as its signal for input (F_SETOWN in fcntl(2)). An owner is the group, not its number.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

#include "launch/files/folder_memory.hpp"
#include "launch/files/fuse.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

class ScratchFolder {
 public:
  // The folder in which they are made.
  static std::filesystem::path parent();
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  // Whether the process that made `folder` still runs. A machine that crashes leaves it behind.
  static bool in_use(const std::filesystem::path& folder);

  const std::filesystem::path& folder() const { return folder_; }
  // For a group whose leader has not been reaped. It replaces the last one that had this `place`.
  void tie_group(std::size_t place, int group) const;
  // Each group that is tied after the first call also dies at the deadline of the last.
  void let_groups_live_until(Time deadline);
  // Notes what the folder holds, or puts that back if it has been emptied, and then returns true.
  bool keep();
  // Likewise, but so seldom that it takes a small share of the time. For each tick.
  bool keep_now_and_then();

 private:
  bool make_again();
  [[noreturn]] void watch(int socket);

  std::filesystem::path folder_;
  os::Descriptor lock_;
  os::Descriptor to_watcher_;
  int watcher_ = 0;
  std::unique_ptr<Fuse> fuse_;
  FolderMemory memory_{folder_};
  std::chrono::steady_clock::time_point next_look_;
};

}  // namespace gridcast::launch
