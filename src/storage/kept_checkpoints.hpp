// A run's older checkpoints in one folder: on one of its disks, or in its archive. No attempt ever
// reads them unasked, so they have no part in its votes. Each is a folder, which is renamed:
//
//   partial-checkpoint-STAMP ---> checkpoint-STAMP ---> thinned out, unless it is held
//
// On a disk its parts are hard links to the live ones, so that keeping writes no state again.
// Invariants, which tests/model/kept.pml checks:
//
// 1. Every disk has linked its parts before any has a record of them. So one that is listed on any
//    disk is whole, even if the power fails before the others list it.
// 2. Only a new checkpoint that is listed here makes older ones go, unless room is short.
//
// Any number of ranks may do all of this at once. It may block, and throws std::runtime_error.
#pragma once

#include "storage/open_folder.hpp"
#include "storage/record.hpp"

namespace gridcast::storage {

using UnixSeconds = std::int64_t;
UnixSeconds unix_seconds_now();

// What a record would say of a checkpoint. These fields are stored.
struct CheckpointDescription {
  std::uint64_t run = 0;
  Stamp checkpoint;
  std::uint64_t ranks = 0;
  std::uint64_t layout = 0;
  std::vector<std::byte> names;
  UnixSeconds kept_at = 0;   // By the rank's clock, which a file server's need not agree with.
  UnixSeconds saved_at = 0;  // When its parts were written, or 0 if only they tell.

  static CheckpointDescription of(const DiskRecord& record);  // It must have a checkpoint.
  // Of the checkpoint in that folder. None if it is missing or damaged.
  static std::optional<CheckpointDescription> read(const OpenFolder& files,
                                                   const OpenFolder::Name& folder);
  void write(const OpenFolder& files, const OpenFolder::Name& folder) const;
  auto fields() { return std::tie(run, checkpoint, ranks, layout, names, kept_at, saved_at); }
};

class KeptCheckpoints {
 public:
  using Name = OpenFolder::Name;
  static constexpr std::string_view kOnADisk = "kept-";  // These two go on with the run.
  static constexpr std::string_view kInAnArchive = "archive-";
  static constexpr std::string_view kPartial = "partial-";
  static constexpr std::string_view kHeld = "held";  // An empty file in a checkpoint's folder.

  // `files` must outlive this.
  KeptCheckpoints(const OpenFolder& files, std::uint64_t run, std::string_view kind = kOnADisk);

  Name folder_of(const Stamp& checkpoint) const;
  Name partial_folder_of(const Stamp& stamp) const;
  bool lists(const Stamp& checkpoint) const { return files_.has(folder_of(checkpoint)); }
  bool lists_one_after(const AttemptId& attempt) const;
  UnixSeconds newest_kept_at() const;  // Or 0.

  void begin(const Stamp& stamp) const;  // Makes its partial folder, and syncs that name.
  // Lists it, if it is still partial. Its parts must be synced.
  void complete(const Stamp& stamp, CheckpointDescription description) const;
  void remove_partial(const Stamp& stamp) const;
  void remove_partial_before(const Stamp& stamp, const std::optional<Stamp>& spared = {}) const;
  void thin_out(std::size_t most) const;  // Those that are held do not count.
  void touch_old_files() const;           // Against the purges of scratch file systems.

  // Removes the oldest that is not held, if the disk has less room than this. Only a run's own
  // writes make kept ones give way, so without some slack the program's would fail first.
  void leave_room(std::uintmax_t bytes) const;
  // The folders that may go for room, with the first to go first.
  std::vector<Name> dispensable() const;
  std::uintmax_t dispensable_bytes() const;  // That no other name keeps in use.

 private:
  std::vector<Stamp> stamps(std::string_view prefix) const;  // Ascending.
  std::vector<Stamp> unheld() const;
  void remove(const Name& folder, const Stamp& stamp) const;

  const OpenFolder& files_;
  const Name home_;
};

// Gives a file a second name, or copies it where the file system has no hard links. The name is not
// synced. It does nothing if that is taken.
void link_or_copy(const OpenFolder& files, const OpenFolder::Name& from,
                  const OpenFolder::Name& to);

bool is_lack_of_room(const std::system_error& error);

// Repeats `write` while it lacks room and a kept checkpoint can go. It goes by a listing from
// before each try, so that ranks which share a full disk all remove the same one.
template <class Write>
auto with_room(const OpenFolder& files, std::uint64_t run, Write write) {
  for (std::set<OpenFolder::Name> tried;;) {
    std::vector<OpenFolder::Name> folders = KeptCheckpoints(files, run).dispensable();
    std::erase_if(folders, [&](const OpenFolder::Name& it) { return tried.contains(it); });
    try {
      return write();
    } catch (const std::system_error& error) {
      if (folders.empty() || !is_lack_of_room(error)) throw;
    }
    files.remove_all(folders.front());
    tried.insert(folders.front());
    files.sync();  // A journal frees the blocks only with its next commit.
  }
}

}  // namespace gridcast::storage
