// Runs a host's tasks on its checkpoints' folder (host/disk_watch.hpp), each on a thread.
#pragma once

#include <array>
#include <atomic>

#include "launch/host/disk_watch.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

class DiskWorker {
 public:
  DiskWorker(std::filesystem::path folder, std::shared_ptr<const NamedRun> named)
      : folder_(std::move(folder)), named_(std::move(named)) {}

  void start(const DiskTask& task);
  // Gives it the tasks that have finished, and the time.
  void report_to(DiskWatch& watch, Time now);
  void note_progress() { ++*progress_; }  // A rank has written something.

 private:
  struct Lane {
    storage::DiskThread thread;
    DiskTask::Kind kind{};
    std::shared_ptr<DiskView> view;
  };

  const std::filesystem::path folder_;
  const std::shared_ptr<const NamedRun> named_;
  std::shared_ptr<std::atomic<std::uint64_t>> progress_ =
      std::make_shared<std::atomic<std::uint64_t>>();
  std::array<Lane, 2> lanes_;
};

// It may block, and throw std::runtime_error.
void read_into(DiskView& view, const storage::CheckpointFolder& folder, const NamedRun* named,
               bool lists_parts);

}  // namespace gridcast::launch
