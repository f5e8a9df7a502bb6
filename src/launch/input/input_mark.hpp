// An empty file in a named run's folder, whose name holds what is known of rank 0's standard input.
// So that outlives a power cut, and no damage to a file's bytes can change it.
#pragma once

#include <memory>

#include "launch/host/named_run.hpp"
#include "launch/input/input_facts.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

class InputMark {
 public:
  // Both wait for the disk, and may throw std::system_error.
  static InputFacts read(const storage::OpenFolder& folder);
  static void write(const storage::OpenFolder& folder, const InputFacts& facts);

  explicit InputMark(std::shared_ptr<const NamedRun> named) : named_(std::move(named)) {}

  void tend(const InputFacts& known);  // Once a tick. It never waits.

 private:
  std::shared_ptr<const NamedRun> named_;
  InputFacts tended_for_;
  Time next_try_{};
  storage::DiskThread thread_;
};

}  // namespace gridcast::launch
