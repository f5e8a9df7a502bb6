// An empty file in a named run's folder, which says that rank 0 reads standard input. After a power
// cut, nothing else tells that to a machine that has none, if the one that had it stays away.
#pragma once

#include <atomic>
#include <filesystem>

#include "launch/standard_input.hpp"
#include "storage/checkpoint_folder.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

class InputMark {
 public:
  explicit InputMark(const std::filesystem::path& folder)
      : file_(folder / storage::CheckpointFolder::kReadsInput) {}

  // Once a tick. It reads the mark while nothing is known, and else makes it agree with what is.
  void tend(InputFacts::State known);
  bool was_found() const { return *is_there_; }

 private:
  std::filesystem::path file_;
  std::shared_ptr<std::atomic<bool>> is_there_ = std::make_shared<std::atomic<bool>>(false);
  InputFacts::State tended_for_ = InputFacts::State::unknown;
  Time next_try_{};
  storage::DiskThread thread_;
};

}  // namespace gridcast::launch
