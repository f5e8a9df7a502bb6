// A launcher's share of storage/disk_errand.hpp. It passes on its own rank 0's errand and the
// replies, and does other machines' errands on its disk. That may hang, so nothing waits for it.
#pragma once

#include "launch/launcher_context.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

class ErrandRunner {
 public:
  explicit ErrandRunner(const LauncherContext& launcher) : launcher_(launcher) {}

  void begin();  // Just before the ranks start.
  void tick();   // From then on.

 private:
  struct Task {
    std::size_t sender = 0;
    std::size_t began_at = 0;  // A tick.
    std::uint64_t errand = 0;
    std::shared_ptr<storage::DiskReply> reply;
  };

  bool is_away(std::size_t machine) const;
  const storage::DiskErrand* errand_of(std::size_t sender) const;
  storage::DiskReply reply_of(std::size_t machine) const;
  void pass_on();
  void finish_task();
  void begin_task(std::size_t sender, bool is_repeated);

  const LauncherContext& launcher_;
  std::filesystem::path folder_;  // Empty if the job can have no errands.
  storage::DiskThread thread_;
  std::optional<Task> task_;
  std::vector<storage::DiskReply> noted_;
  std::map<std::size_t, std::size_t> repeat_at_;  // By sender, a tick.
  std::size_t ticks_ = 0;
};

}  // namespace gridcast::launch
