// One disk's folder of a run, whose names docs/checkpoint-format.md lists. Any number of ranks, of
// any attempts, may be using it at once, and none takes a lock. checkpoint/disk_steps.hpp says in
// which order they do. All of these may block, and throw std::runtime_error.
//
// Each task of a disk's thread makes one for itself. So all that the task checks and changes is in
// one folder (open_folder.hpp), and the task checks that this holds its run before any change.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/codec.hpp"
#include "storage/kept_checkpoints.hpp"
#include "storage/part_list.hpp"
#include "storage/run_record.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::storage {

// What the names in a folder say. Zero stands for none.
struct Listing {
  DiskName disk = 0;
  std::uint64_t run = 0;
  AttemptId newest_claim;
  Stamp newest_record;
  std::uint64_t checkpoints = 0;  // Whole or not.
  Stamp newest_run_record;
  DiskName copy_of = 0;      // The disk from which it was copied, while it may answer for that.
  std::uint64_t merged = 0;  // As in FolderNames.
  bool is_founding = false;  // A job that began afresh has claimed it, and has confirmed no record.
  std::uint64_t last_request = 0;  // The number of the last command to go back, however long ago.
  // Only examine() tells these three.
  bool is_copy = false;       // Its newest record was not written here.
  bool may_be_copy = false;   // That record cannot be read, so this is unknown.
  bool holds_backup = false;  // Its record has no checkpoint, but a copy or an older one lies here.

  FolderNames names() const { return {disk, copy_of, merged}; }
  void add_to(Votes& votes) const;
  bool operator==(const Listing&) const = default;
  auto fields() {
    return std::tie(disk, run, newest_claim, newest_record, checkpoints, newest_run_record, copy_of,
                    merged, is_founding, is_copy, may_be_copy, holds_backup, last_request);
  }
};

// One rank's image in one checkpoint. It is stored twice, in files that differ only in name.
struct PartId {
  std::uint64_t run = 0;
  Stamp checkpoint;
  std::uint64_t rank = 0;

  bool operator==(const PartId&) const = default;
  auto fields() { return std::tie(run, checkpoint, rank); }
};

// The lives that a stop at a checkpoint has ended, each with the number of the attempt that
// stopped. See launch/host/run_pause.hpp.
using PausedLives = std::map<std::uint64_t, std::uint64_t>;

class CheckpointFolder {
 public:
  static constexpr std::string_view kReadsInput = "reads-input";  // See launch's input_mark.hpp.

  explicit CheckpointFolder(std::filesystem::path path) : files_(std::move(path)) {}
  const std::filesystem::path& path() const { return files_.path(); }
  const OpenFolder& files() const { return files_; }

  // Within any folder.
  static OpenFolder::Name file_of(const Stamp& record);
  static OpenFolder::Name folder_of(const Stamp& checkpoint);
  static OpenFolder::Name file_of(const PartId& part, bool is_copy = false);
  // The other way round. A name that is not such gives nothing, or 0.
  static std::optional<Stamp> checkpoint_in(std::string_view name);
  static std::set<std::uint64_t> ranks_among(const std::vector<std::string>& names);
  static std::uint64_t run_in(std::string_view name, std::string_view prefix);

  // These change nothing. A folder that does not exist is empty.
  Listing list() const;
  // It also reads the newest record, which shows a copy, and makes up for names that are missing.
  Listing examine() const;
  Listing require_run(std::uint64_t run) const;  // Like list(), but throws if it holds another.
  // Each tries the file and then its copy. What it throws follows the file's name.
  DiskRecord read_record(const Stamp& stamp) const;
  std::vector<DiskRecord> read_records() const;  // All that can be read, the oldest first.
  RunRecord read_run_record(const Stamp& stamp) const;
  base::Bytes read_part(const PartId& part) const;
  bool has_part(const PartId& part, bool is_copy) const;  // By its name alone.
  bool is_provisional(const Stamp& run_record) const;
  PausedLives read_pause() const;
  std::set<std::uint64_t> ranks_in(const Stamp& checkpoint) const;
  PartList list_parts() const;
  // What the last command to go back has named, unless the disk has had a record since. There are
  // several only if commands came at once. See going_back.hpp.
  std::set<Stamp> requested_checkpoints() const;
  // When it was last touched, by the file system's clock, or 0. That changes while its job lives.
  std::int64_t time_of_claim(const AttemptId& attempt) const;
  // In bytes, if it is like the largest that ranks have written here.
  std::uintmax_t room_for_next_checkpoint(const OnProgress& on_progress = {}) const;

  // These return once what they made is synced. Kept checkpoints give way if they lack room.
  //
  // Makes the folder and its name if need be. Throws if a newer attempt has a claim here, or
  // another run. A copy takes a name of its own. The listing is from after the claim.
  Listing claim(std::uint64_t run, const AttemptId& attempt) const;
  // Before the claim of a job that has found no record on any disk.
  void note_founding(std::uint64_t run, const AttemptId& attempt) const;
  // After a claim.
  void write_part(const PartId& part, bool is_copy, std::span<const std::byte> image,
                  const OnProgress& on_progress = {}) const;
  // After write_part(). It does nothing if there is no room. See kept_checkpoints.hpp.
  void keep_parts(std::span<const std::pair<PartId, bool /*is_copy*/>> parts) const;
  // Makes one that lies here a kept one, if it is none yet.
  void keep(const CheckpointDescription& checkpoint) const;
  // Throws unless no newer attempt than the record's has a claim even afterwards, and this is still
  // that disk.
  void write_record(const DiskRecord& record, DiskName disk) const;
  void write_record_if_missing(const DiskRecord& record, DiskName disk) const;
  // Likewise. It then removes the older ones, and older attempts' pauses.
  void write_run_record(const RunRecord& record, DiskName disk) const;
  // Claims the folder, and adds these to what others have written. It throws as write_record()
  // does.
  void write_pause(std::uint64_t run, const AttemptId& attempt,
                   const std::set<std::uint64_t>& lives) const;
  // After the claim of `command`. It throws as write_record() does.
  void write_request(std::uint64_t run, const AttemptId& command, const Stamp& checkpoint) const;
  // A finish is provisional from before it is written until most disks are known to have it.
  void set_provisional(const Stamp& run_record, bool is_so) const;
  // Makes the folder and its name if need be, and throws unless a file can be written there.
  void prove_writable() const;

  // These do what they can. What is left goes with the next.
  // Scratch file systems remove what has long lain untouched, and some files are written only once.
  void touch_lasting_files() const;
  void remove_all_before(const DiskRecord& confirmed, std::uint64_t own_rank) const;
  // Removes every checkpoint before `next` but the confirmed one.
  void make_room_for(const Stamp& next, const DiskRecord& confirmed) const;
  void remove_checkpoint(const Stamp& never_recorded) const;

 private:
  struct Copy {
    std::set<DiskName> originals;
    std::uint64_t origin = 0;  // A checksum of what this machine can tell it by.
  };

  void make_disk() const;
  Listing claim_once(std::uint64_t run, const AttemptId& attempt) const;
  std::set<DiskName> originals_by(const DiskRecord& record) const;
  Copy add_what_the_record_shows(Listing& found) const;
  DiskName name_for_copy(const Stamp& record, std::uint64_t origin, const AttemptId& attempt) const;
  void rename_disk(const std::set<DiskName>& originals, DiskName own) const;
  void write_twice(std::string_view kind, std::uint64_t run, const Stamp& stamp,
                   std::span<const std::byte> header, DiskName disk) const;
  void keep_those_passed_over_by(const DiskRecord& record) const;
  Listing require_newest(std::uint64_t run, const AttemptId& attempt) const;

  OpenFolder files_;
};

}  // namespace gridcast::storage
