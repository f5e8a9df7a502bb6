// Where one rank stands in writing checkpoints to disk. See disk_steps.hpp.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "gridcast/gridcast.hpp"
#include "storage/archive.hpp"
#include "storage/disk_errand.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::checkpoint {

enum class DiskPhase : std::uint8_t { idle, claiming, writing, recording };

struct DiskWork {
  DiskWork() = default;
  DiskWork(const DiskWork&) = delete;
  ~DiskWork() { finish_removal(); }

  // Before the process ends. Whatever is left after this time goes with the next job's checkpoint.
  void finish_removal() const {
    if (is_removing) thread.wait(std::chrono::seconds(5));
    archive_thread.wait(std::chrono::seconds(5));
  }
  // A rank that has been out knows none of the run, but its thread may still be at work.
  void forget() {
    record.reset();
    confirmed_call = 0;
    phase = DiskPhase::idle;
    abandoned.reset();  // The others may have gone on to record it.
    may_replace = false;
    parts.clear();
    last_confirmed.reset();
  }
  bool is_record_confirmed() const { return record->stamp.call == confirmed_call; }

  // These four change only with an outcome, so all ranks that have a record have the same.
  std::optional<storage::DiskRecord> record;  // The last that this attempt has begun to write.
  std::uint64_t confirmed_call = 0;           // In the stamp of the last that it has confirmed.
  DiskPhase phase = DiskPhase::idle;
  storage::Stamp writing;

  // Which save made the checkpoints that it has last begun to write. No file says so, since names
  // last only as long as an attempt. See CheckpointShare::save.
  std::map<storage::Stamp, Sequence> saves;
  base::Bytes names;  // Of the one that it is writing. Rank 0 tells the others before the record.
  std::optional<storage::Stamp> abandoned;  // Its parts are to be removed.
  bool has_unwritten_checkpoint = false;
  // It has restored or written the record's checkpoint, and no restore has been refused since.
  bool may_replace = false;
  // When the record was begun, its checkpoint was on all the disks in use, and needed no other.
  bool is_complete = false;
  // What it last began to write, and whether each is a copy.
  std::vector<std::pair<storage::PartId, bool>> parts;
  std::shared_ptr<bool> late_look;        // See DiskSteps::has_lost_parts().
  std::optional<Outcome> untold_refusal;  // Of a flush that the program did not call.
  std::optional<Time> last_write;
  storage::DiskThread thread;
  bool is_removing = false;  // The thread's last task is to remove what a record has replaced.
  Time timed_from;           // For the thread's present work.
  std::shared_ptr<storage::FolderNames> disk;  // Known once a write or a claim has finished.

  // See disk_keeping.cpp. The threads note these.
  struct Older {
    std::atomic<storage::UnixSeconds> kept_at = 0;      // Of the newest, or 0.
    std::atomic<storage::UnixSeconds> archived_at = 0;  // Likewise.
    std::atomic<std::uint64_t> last_request = 0;        // As in Listing.
    std::optional<storage::Stamp> copied;  // As in ArchiveRound. Only its thread uses it.
  };
  const std::shared_ptr<Older> older = std::make_shared<Older>();
  std::size_t ranks_on_disk = 1;  // This one's, when they last told each other of their disks.
  bool is_keeping = false;        // The checkpoint that it last began to write.
  storage::DiskThread archive_thread;
  std::optional<Time> last_round;
  std::optional<storage::UnixSeconds> told_archived_at;
  bool has_told_of_slow_round = false;
  storage::Stamp resumed_from;  // As in ArchiveRound.

  // These three are of the present phases, and the same on all ranks.
  storage::Votes ranks_votes;
  std::vector<std::uint64_t> idle_machines;
  bool has_waited_for_voters = false;
  // Only rank 0 has the rest.
  bool owes_idle_a_record = false;         // They may still have the parts that it replaces.
  storage::DiskErrand errand;              // Its last.
  std::set<std::uint64_t> live_at_errand;  // Machines. See DiskSteps::live_machines().
  std::set<std::uint64_t> retired;         // Those that reply, though they have no live node.
  std::optional<storage::DiskRecord> last_confirmed;
};

}  // namespace gridcast::checkpoint
