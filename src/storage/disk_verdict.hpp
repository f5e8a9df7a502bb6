// What a run's disks mean: begin afresh, wait, refuse, or restore with these seats. Launchers and
// ranks both ask here, and nothing here does I/O. tests/model/seats.pml checks that:
//
// 1. No job begins afresh, or from an older checkpoint, once one is confirmed.
// 2. A job that is told to restore can: the disks at its seats have every rank's part.
// 3. A checkpoint is refused only if no disk that might yet come would make it whole.
#pragma once

#include "storage/checkpoint_folder.hpp"
#include "storage/going_back.hpp"
#include "storage/part_list.hpp"
#include "storage/voter_change.hpp"

namespace gridcast::storage {

enum class Reach : std::uint8_t { away, unreadable, here };

// One machine's folder, or one rank's. Several may be the same disk.
struct SeenDisk {
  std::string owner;  // For messages: a machine's name, or "rank 3".
  Reach reach = Reach::here;
  Listing listing = {};                // From examine().
  bool has_record = false;             // It can read the listing's newest.
  std::optional<PartList> parts = {};  // None: nobody has looked, so it may have any.
  bool has_ranks = true;               // Even if it is given no seat.
  std::string host = {};
  // Only launchers know these three.
  bool has_begun = false;   // Its newest record of the run is an attempt's, and not from `create`.
  bool is_watched = false;  // As in Votes.
  std::vector<BackRequest> requests = {};
};

// The first that fits is a disk's state. Only the last four are read or counted.
enum class FolderState : std::uint8_t {
  away,
  unreadable,
  foreign,  // It holds another run.
  empty,    // It has no record.
  copy,     // Its newest record was written elsewhere.
  stale,    // Another disk has a newer record.
  current
};

struct DiskTerms {
  std::uint64_t named_run = 0;  // Or 0. A named run passes over foreign disks, and needs a record.
  std::uint64_t ranks = 0;      // These two are the job's, as in a DiskRecord.
  std::uint64_t layout = 0;
  bool lost_disks = false;  // It needs no majority, and an empty folder will stay so.
  bool is_live = false;     // It has claimed the disks already. See lack_of_majority().
  // For a named run's next attempt: whether the machines of these disks have nodes for all ranks.
  std::function<bool(const std::vector<bool>&)> can_hold_all_ranks = {};
  bool any_grid = false;        // The program's state does not depend on where its ranks are.
  bool heeds_requests = false;  // It is to found an attempt, and so decides on going back.
  bool was_torus = true;        // For a record that lacks_wrap().
};

struct DiskVerdict {
  // A job that cannot wait is refused instead, for the same reason.
  enum class Kind : std::uint8_t { afresh, wait, refuse, restore };

  Kind kind = Kind::wait;
  std::string why = {};  // Of a wait or a refusal.
  // The disks at which a rank should begin, since only ranks read parts. A listing does not show
  // damage, so these are all that have any. The first `needed` have the record, and every part
  // once.
  std::vector<std::size_t> seats = {};
  std::size_t needed = 0;
  VoterChange change = {};  // Of a named run. It holds once these disks have all been claimed.
  // If the run is to go back: the record with that checkpoint, to which the seats then belong.
  std::optional<DiskRecord> gone_back = {};

  bool may_begin() const { return kind == Kind::afresh || kind == Kind::restore; }
};

// It follows a folder's name. See Listing::holds_backup.
inline constexpr std::string_view kHoldsABackup =
    "holds a copy, an archive or kept checkpoints, but no record of a run that has them. To go on "
    "from one, use `gridcast create --from-checkpoint --source FOLDER`. To begin afresh, choose "
    "another folder";

// Each rank's home, as its row and column, and whether the edges are neighbours.
std::uint64_t layout_of(const std::vector<std::pair<int, int>>& homes, bool wraps);
// Why a job cannot restore that record's checkpoint, whatever disks it has. Empty if it can.
std::string misfit(const DiskRecord& record, const DiskTerms& terms);
// Whether it is of that layout, but from before 0.4.0, which did not tell a mesh from a torus.
bool lacks_wrap(const DiskRecord& record, std::uint64_t layout);

// Whether several hosts are here, and all show one disk. If that is the senior of two, the junior
// was a bare mount point, which none will show again. So it counts as for a live job.
bool is_one_shared_folder(std::span<const SeenDisk> disks);
std::vector<FolderState> states_of(std::span<const SeenDisk> disks, std::uint64_t named_run);
// The first disk that can read the run's newest record. It is long, so only one is asked for it.
std::optional<std::size_t> teller_among(std::span<const SeenDisk> disks, std::uint64_t named_run);
// Whether the disks' requests to go back stand, by the rules in going_back.hpp.
bool requests_stand(std::span<const SeenDisk> disks, const DiskRecord& newest);
// `newest` is the teller's record, if there is a teller.
DiskVerdict judge_disks(std::span<const SeenDisk> disks, const std::optional<DiskRecord>& newest,
                        const DiskTerms& terms);

}  // namespace gridcast::storage
