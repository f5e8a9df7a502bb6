// A temporary folder and a list of process groups, none of which outlives this process even if it
// is killed: a watcher process waits for that, then kills the groups and removes the folder.
#pragma once

#include <filesystem>
#include <span>

namespace gridcast::launch {

class Scratch {
 public:
  explicit Scratch(std::size_t groups);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  const std::filesystem::path& folder() const { return folder_; }
  // Shared with the watcher. 0 is no group.
  std::span<int> groups() const { return groups_; }

 private:
  [[noreturn]] void watch(int lifeline);

  std::filesystem::path folder_;
  std::span<int> groups_;
  int lifeline_ = -1;
  int watcher_ = 0;
};

}  // namespace gridcast::launch
