// A temporary folder and a list of process groups, none of which outlives this process even if it
// is killed: a watcher process waits for that, then kills the groups and removes the folder.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "os/descriptor.hpp"

namespace gridcast::launch {

class ScratchFolder {
 public:
  // The folder in which they are made.
  static std::filesystem::path parent();
  explicit ScratchFolder(std::size_t groups);
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  // Whether the process that made `folder` still runs. A machine that crashes leaves it behind.
  static bool in_use(const std::filesystem::path& folder);

  const std::filesystem::path& folder() const { return folder_; }
  // Shared with the watcher. 0 is no group.
  std::span<int> groups() const { return groups_; }
  // After each is listed. A process that began later than the last of these calls leads none.
  void note_new_leader() const;

 private:
  [[noreturn]] void watch(int lifeline);

  std::filesystem::path folder_;
  os::Descriptor lock_;
  std::span<int> groups_;
  std::int64_t* latest_start_ = nullptr;  // Shared too. In clock ticks since the machine's boot.
  int lifeline_ = -1;
  int watcher_ = 0;
};

}  // namespace gridcast::launch
