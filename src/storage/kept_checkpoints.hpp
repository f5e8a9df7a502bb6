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
// 2. Only a new checkpoint that the run has confirmed makes older ones go, unless room is short.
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
  // Among those of one folder, the order is by this and then by the stamp. It rises whenever stamps
  // do not, as after going back. A file leaves it out if it is 0.
  std::uint64_t turn = 0;

  static CheckpointDescription of(const DiskRecord& record);  // It must have a checkpoint.
  // Of the checkpoint in that folder. None if it is missing or damaged.
  static std::optional<CheckpointDescription> read(const OpenFolder& files,
                                                   const OpenFolder::Name& folder);
  static bool is_named(std::string_view file);
  void write(const OpenFolder& files, const OpenFolder::Name& folder, bool replaces = false) const;
  bool operator==(const CheckpointDescription&) const = default;
  auto fields() { return std::tie(run, checkpoint, ranks, layout, names, kept_at, saved_at, turn); }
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
  std::vector<Stamp> listed() const { return stamps(""); }
  // Of the one that the run has confirmed last, among those that are described.
  std::optional<CheckpointDescription> last() const;

  void begin(const Stamp& stamp) const;  // Makes its partial folder, and syncs that name.
  // Lists it as the last, if it is still partial. Its parts must be synced.
  void complete(const Stamp& stamp, CheckpointDescription description) const;
  // The run has confirmed one that is listed again. This does nothing if that is the last.
  void put_last(const Stamp& checkpoint, UnixSeconds now) const;
  void remove_partial(const Stamp& stamp) const;
  void remove_partial_before(const Stamp& stamp, const std::optional<Stamp>& spared = {}) const;
  // Leaves the last `most`, beside those that are held or `spared`.
  void thin_out(std::size_t most, const std::optional<Stamp>& spared = {}) const;
  void touch_old_files() const;  // Against the purges of scratch file systems.

  // Gives a live part a name that lasts while it is copied to the archive, and returns that. Loans
  // of older checkpoints go. Where there are no hard links, it returns the part's own name.
  Name lend(const Stamp& checkpoint, const Name& part) const;
  void end_loan(const Stamp& checkpoint, const Name& part) const;

  // Removes the oldest that is not held, if the disk has less room than this. Only a run's own
  // writes make kept ones give way, so without some slack the program's would fail first.
  void leave_room(std::uintmax_t bytes) const;
  // The folders that may go for room, with the first to go first.
  std::vector<Name> dispensable() const;
  std::uintmax_t dispensable_bytes() const;  // That no other name keeps in use.
  void remove(const Name& folder) const;     // One of those.

 private:
  std::vector<Stamp> stamps(std::string_view prefix) const;  // Ascending.
  std::vector<Stamp> unheld() const;                         // The oldest first.
  void empty_loan(const Stamp& checkpoint) const;
  std::uint64_t turn_of_next(const Stamp& checkpoint) const;

  const OpenFolder& files_;
  const Name home_;
};

// Gives a file a second name, or copies it where the file system has no hard links. The name is not
// synced. It does nothing if that is taken.
void link_or_copy(const OpenFolder& files, const OpenFolder::Name& from,
                  const OpenFolder::Name& to);

// Likewise for all the parts in a folder, if there is any. It makes `to`, and syncs all.
void link_parts(const OpenFolder& files, const OpenFolder::Name& from, const OpenFolder::Name& to);

bool is_lack_of_room(const std::system_error& error);

// Repeats `write` while it lacks room and a kept checkpoint can go. It goes by a listing from
// before each try, so that ranks which share a full disk all remove the same one.
template <class Write>
auto with_room(const OpenFolder& files, std::uint64_t run, Write write) {
  const KeptCheckpoints kept(files, run);
  for (std::set<OpenFolder::Name> tried;;) {
    std::vector<OpenFolder::Name> folders = kept.dispensable();
    std::erase_if(folders, [&](const OpenFolder::Name& it) { return tried.contains(it); });
    try {
      return write();
    } catch (const std::system_error& error) {
      if (folders.empty() || !is_lack_of_room(error)) throw;
    }
    kept.remove(folders.front());
    tried.insert(folders.front());
    files.sync();  // A journal frees the blocks only with its next commit.
  }
}

}  // namespace gridcast::storage
