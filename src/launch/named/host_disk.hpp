// What a host knows of its own disk. That may hang, so nothing waits long.
#pragma once

#include "launch/cluster/places.hpp"
#include "launch/job_spec.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

class HostDisk {
 public:
  explicit HostDisk(const JobSpec& job);

  // Call it a few times a second. It `is_wanted` once a run has begun, and then even a folder
  // without a run is written to.
  const DiskCondition& look(bool is_wanted);
  // In its place while ranks use the disk. A short write may wait long behind their checkpoints. So
  // it has all of `disk-timeout`, unless neither they nor the device complete any write at all.
  bool hangs();
  // An early sign of that, as of the last look. If all disks pause at once, each host has heard
  // this of the others by the time that its own hangs.
  bool stalls() const;
  void forget();  // After a launcher has used it.
  // Copies the end of a named run from another host's disk, if it can.
  void record_ending(const DiskReport& other);

 private:
  struct Finding {
    DiskCondition condition;
    std::optional<std::uintmax_t> room_needed;
    // Known after a write. It is 0 unless the kernel counted that, which it may not be set to do.
    std::optional<dev_t> device = {};
  };

  void count_writes(Time now);

  const std::shared_ptr<NamedRun> named_;
  std::filesystem::path folder_;  // Empty if the job uses none.
  Duration timeout_{};
  storage::DiskThread thread_;
  std::shared_ptr<Finding> next_;
  Finding known_;
  Time asked_at_;
  std::optional<std::uint64_t> writes_;  // That the device had completed,
  std::uint64_t progress_ = 0;           // and NamedRun::disk_progress,
  Time counted_at_;                      // by then.
  int idle_counts_ = 0;                  // In a row, while a write of ours waited.
};

}  // namespace gridcast::launch
