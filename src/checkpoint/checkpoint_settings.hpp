// The settings of checkpoints that only a rank needs. docs/settings.md explains them.
#pragma once

#include <filesystem>
#include <functional>

#include "base/time.hpp"
#include "checkpoint/idle_disks.hpp"
#include "checkpoint/image_memory.hpp"
#include "checkpoint/save_timer.hpp"
#include "grid/placement.hpp"
#include "os/poller.hpp"
#include "storage/archive.hpp"

namespace gridcast::checkpoint {

struct CheckpointSettings {
  Placement racks;  // Each counts as one "machine".
  bool near_partners = false;
  SaveTiming timing;
  bool saves_shared_results = true;
  ImageMemory* record_memory = &ImageMemory::real();  // It must reach the buffers of calls.
  std::filesystem::path folder;                       // Empty if they are kept only in memory.
  Duration disk_interval{};
  Duration disk_timeout = std::chrono::minutes(10);
  bool lost_disks = false;
  bool any_grid = false;
  std::size_t keep = 0;
  Duration keep_interval{};
  std::filesystem::path archive;  // Empty if there is none.
  Duration archive_interval{};
  // It is called on a thread of its own, and may block for ever.
  std::function<storage::ArchiveReport(const storage::ArchiveRound&)> archive_part =
      storage::archive_part;
  // Hears when the archive's last copy was begun, or 0, on any thread.
  std::function<void(storage::UnixSeconds)> on_archived = [](storage::UnixSeconds /*at*/) {};
  // Of a named run, whose launchers have claimed this attempt. Otherwise these are zero.
  std::uint64_t named_run = 0;
  storage::AttemptId attempt;
  IdleDisks idle;
  storage::OnProgress on_disk_progress;  // It is called on the disk's thread.
  // So is this, once a record is synced on the rank's disk, and before that is confirmed.
  std::function<void(const storage::Stamp&)> on_record = [](const storage::Stamp& /*record*/) {};
  // And this, once that is confirmed, with the time at which its checkpoint was written.
  std::function<void(std::time_t)> on_confirmed = [](std::time_t /*written*/) {};
  // If any rank is asked in a blocking save, all flush it, leave the job and get `stopped`.
  std::function<bool()> is_asked_to_stop = [] { return false; };
  std::function<void(std::string_view)> log_info = [](std::string_view /*line*/) {};
  std::function<void(std::string_view)> log_warning = [](std::string_view /*line*/) {};
  // Whether the launcher knows of a confirmed checkpoint. A restore that succeeds tells it of one.
  std::function<bool()> launcher_knows_of_one = [] { return false; };
  std::function<void()> on_restored = [] {};
  // In a named run it ends the attempt, and does not return.
  std::function<void(std::string_view)> leave_to_next_attempt = [](std::string_view /*why*/) {};
  std::function<Time()> now = os::clock_now;  // For the timing of saves.

  bool uses_disks() const { return !folder.empty(); }
};

}  // namespace gridcast::checkpoint
