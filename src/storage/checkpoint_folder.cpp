#include "storage/checkpoint_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <numeric>
#include <thread>

#include "base/checksum.hpp"
#include "os/descriptor.hpp"
#include "storage/anchors.hpp"
#include "storage/attempt_table.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::storage {
namespace {

using Name = OpenFolder::Name;

constexpr std::string_view kDisk = "disk";
constexpr std::string_view kCopyOf = "copy-of-";
constexpr std::string_view kFounding = ".founding";
constexpr std::string_view kRun = "run-";
constexpr std::string_view kClaim = "attempt-";
constexpr std::string_view kRecord = "confirmed-";
// These sort before records, and so are removed first: none may outlast its record.
constexpr std::string_view kAnchor = "anchor-";
constexpr std::string_view kRunRecord = "named-";
constexpr std::string_view kProvisional = "provisional-";
constexpr std::string_view kPause = "paused-";
constexpr std::string_view kRequest = "going-back-";
constexpr std::string_view kCheckpoint = "checkpoint-";
constexpr std::string_view kTemporary = "temporary-";
constexpr std::string_view kPart = "rank-";
constexpr std::string_view kCopy = ".copy";

std::string name_of(std::string_view kind, const Stamp& stamp) {
  return std::string(kind) + text_of(stamp);
}

std::string copy_mark(DiskName original) { return fmt::format("{}{:016x}", kCopyOf, original); }

// It goes once a later record is confirmed. By default, no other process uses it.
std::string temporary_name(const Stamp& stamp, std::uint64_t ending = random_name()) {
  return fmt::format("{}.{:016x}", name_of(kTemporary, stamp), ending);
}

// Takes `prefix` and a number off the front of `text`.
bool take(std::string_view& text, std::string_view prefix, std::uint64_t& number, int base) {
  if (!text.starts_with(prefix)) return false;
  const auto [end, error] =
      std::from_chars(text.data() + prefix.size(), text.data() + text.size(), number, base);
  text.remove_prefix(end - text.data());
  return error == std::errc();
}

std::uint64_t hexadecimal_in(std::string_view name, std::string_view kind) {
  std::uint64_t number = 0;
  return name.size() == kind.size() + 16 && take(name, kind, number, 16) && name.empty() ? number
                                                                                         : 0;
}

// A name is ours only if we would spell it so. A person's "checkpoint-01-09-2027" is not.
std::optional<Stamp> stamp_in(std::string_view name, std::string_view kind) {
  Stamp stamp;
  std::string_view rest = name;
  if (!take(rest, kind, stamp.attempt.number, 10) || !take(rest, "-", stamp.attempt.nonce, 16) ||
      !take(rest, "-", stamp.call, 10) ||
      name.substr(0, name.size() - rest.size()) != name_of(kind, stamp)) {
    return std::nullopt;
  }
  const bool is_record = kind == kRecord || kind == kRunRecord;
  const bool has_number = hexadecimal_in(rest, ".") != 0;
  bool is_ours = rest.empty() || (is_record && rest == kCopy);
  if (kind == kTemporary) is_ours = has_number || rest == kFounding;
  if (kind == kPause || kind == kAnchor) is_ours = has_number;
  if (kind == kRequest) is_ours = rest.starts_with('.');
  return is_ours ? std::optional(stamp) : std::nullopt;
}

// On NFS, one that another machine has just removed is stale.
std::vector<std::string> names_in_checkpoint(const OpenFolder& files, const Name& folder) try {
  return files.names_in(folder);
} catch (const std::system_error& error) {
  if (error.code().value() != ESTALE) throw;
  return {};
}

std::set<DiskName> voters_among(const std::vector<std::string>& names, std::string_view kind,
                                const DiskSet& set) {
  std::set<DiskName> voters;
  for (const std::string& name : names) {
    const DiskName disk = hexadecimal_in(name, kind);
    if (std::ranges::binary_search(set, disk)) voters.insert(disk);
  }
  return voters;
}

// Passes on that a call of OpenFolder has worked, or throws.
void require_written(bool has_worked, const OpenFolder& files, const Name& file) {
  if (has_worked) return;
  const std::error_code error(errno, std::generic_category());
  throw std::system_error(error, "cannot write " + files.path_of(file).string());
}

// Only its name counts, so no damage to its contents can.
os::Descriptor make_empty_file(const OpenFolder& files, const Name& file) {
  os::Descriptor made = files.open(file, O_RDONLY | O_CREAT);
  require_written(static_cast<bool>(made), files, file);
  return made;
}

// A folder's sync need not cover a new file in it. Claims are also in the table, and the run's name
// in its records, but nothing repeats a disk's names.
void make_name(const OpenFolder& files, const Name& file) {
  require_written(::fsync(make_empty_file(files, file).get()) == 0, files, file);
}

void remove_name(const OpenFolder& files, const Name& file) {
  require_written(files.unlink(file) || errno == ENOENT, files, file);
}

// Thousands of ranks may share the file, and one is enough.
void touch(const OpenFolder& files, const Name& file) {
  const std::optional<struct stat> status = files.status(file);
  if (status && status->st_mtime != std::time(nullptr)) files.touch(file);
}

// No folder can be renamed onto one that holds anything, so of ranks that race, one gives the name.
void propose_name(const OpenFolder& files, const Name& folder, DiskName name) {
  const Name draft = temporary_name({});
  files.make_folder(draft);
  make_name(files, draft / fmt::format("{:016x}", name));
  files.sync(draft);
  if (!files.rename(draft, folder)) files.remove_all(draft);
}

template <class Read>
auto file_or_its_copy(const OpenFolder& files, Name file, Read read) {
  std::string flaw;
  try {
    return read(read_stored_file(files, file));
  } catch (const std::runtime_error& error) {
    flaw = error.what();
  }
  try {
    return read(read_stored_file(files, file += kCopy));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}, and its copy {}", flaw, error.what()));
  }
}

template <class Record>
std::optional<Record> record_in(base::Bytes header) {
  std::optional<Record> record = base::decode<Record>(header);
  if (record || !std::is_same_v<Record, DiskRecord>) return record;
  header.push_back({});  // The length of no names, which write_record() leaves out.
  return base::decode<Record>(header);
}

template <class Record>
std::pair<Record, StoredFile> read_stamped(const OpenFolder& files, std::string_view kind,
                                           const Stamp& stamp) {
  return file_or_its_copy(files, name_of(kind, stamp), [&](const StoredFile& file) {
    const std::optional<Record> record = record_in<Record>(file.header);
    if (!record || record->stamp != stamp) throw std::runtime_error("is another file");
    return std::pair(*record, file);
  });
}

// For a draft that no rank of this attempt will take for litter.
Stamp after_all_of(const AttemptId& attempt) { return {attempt, UINT64_MAX}; }

// Of all the ranks that share a disk, the one whose renaming succeeds does the work.
void remove(const OpenFolder& files, const Name& entry, const Stamp& now) {
  const Name doomed = temporary_name(now);
  if (files.rename(entry, doomed)) files.remove_all(doomed);
}

// A person's own files may have such names too.
bool is_of_a_backup(const OpenFolder& files, const std::string& name) {
  for (const std::string_view kind : {KeptCheckpoints::kOnADisk, KeptCheckpoints::kInAnArchive}) {
    if (const std::uint64_t run = hexadecimal_in(name, kind); run != 0)
      return !KeptCheckpoints(files, run, kind).listed().empty();
  }
  return (CheckpointDescription::is_named(name) ||
          !CheckpointFolder::ranks_among({name}).empty()) &&
         may_be_stored_file(files, name);
}

constexpr auto kFirstWaitForRoom = std::chrono::milliseconds(25);
constexpr auto kLastWaitForRoom = std::chrono::milliseconds(400);

template <class Write>
bool has_room_for(Write write) try {
  write();
  return true;
} catch (const std::system_error& error) {
  if (!is_lack_of_room(error)) throw;
  return false;
}

// Another rank may still be removing what its make_room_for() has renamed. To help it in every save
// would be slow in a large shared folder.
void finish_removals(const OpenFolder& files, const Stamp& next) {
  for (const std::string& name : files.names_in()) {
    if (stamp_in(name, kTemporary) == next) files.remove_all(name);
  }
  files.sync();
}

}  // namespace

Name CheckpointFolder::file_of(const Stamp& record) { return name_of(kRecord, record); }

Name CheckpointFolder::folder_of(const Stamp& checkpoint) { return checkpoint_name(checkpoint); }

Name CheckpointFolder::file_of(const PartId& part, bool is_copy) {
  return folder_of(part.checkpoint) / fmt::format("{}{}{}", kPart, part.rank, is_copy ? kCopy : "");
}

std::optional<Stamp> CheckpointFolder::checkpoint_in(std::string_view name) {
  return stamp_in(name, kCheckpoint);
}

std::set<std::uint64_t> CheckpointFolder::ranks_among(const std::vector<std::string>& names) {
  std::set<std::uint64_t> ranks;
  for (const std::string& name : names) {
    std::string_view rest = name;
    std::uint64_t rank = 0;
    if (take(rest, kPart, rank, 10) && name == file_of({.rank = rank}, !rest.empty()).filename())
      ranks.insert(rank);
  }
  return ranks;
}

std::uint64_t CheckpointFolder::run_in(std::string_view name, std::string_view prefix) {
  return hexadecimal_in(name, prefix);
}

void Listing::add_to(Votes& votes) const {
  votes.folders.insert(names());
  if (newest_record == Stamp() && checkpoints == 0) {
    votes.blank.insert(disk);
    return;
  }
  if (!is_copy && !may_be_copy) votes.originals.insert(disk);
}

Listing CheckpointFolder::list() const {
  Listing found;
  for (const std::string& name : files_.names_in(kDisk)) {
    found.disk = std::max(found.disk, hexadecimal_in(name, ""));
    found.copy_of = std::max(found.copy_of, hexadecimal_in(name, kCopyOf));
    found.merged += hexadecimal_in(name, kCopyOf);
  }
  found.merged -= found.copy_of;
  for (const std::string& name : files_.names_in()) {
    const std::uint64_t run = hexadecimal_in(name, kRun);
    if (run != 0 && std::exchange(found.run, run) != 0)
      throw std::runtime_error(path().string() + " holds the files of two runs");
    found.newest_claim =
        std::max(found.newest_claim, stamp_in(name, kClaim).value_or(Stamp()).attempt);
    found.newest_record = std::max(found.newest_record, stamp_in(name, kRecord).value_or(Stamp()));
    found.is_founding =
        found.is_founding || (stamp_in(name, kTemporary) && name.ends_with(kFounding));
    found.last_request =
        std::max(found.last_request, stamp_in(name, kRequest).value_or(Stamp()).attempt.number);
    found.checkpoints += stamp_in(name, kCheckpoint) ? 1 : 0;
    found.newest_run_record =
        std::max(found.newest_run_record, stamp_in(name, kRunRecord).value_or(Stamp()));
  }
  const AttemptTable::Newest told = AttemptTable(files_).read();
  found.newest_claim = std::max(found.newest_claim, told.claim);
  if (told.record > found.newest_record && files_.has(file_of(told.record)))
    found.newest_record = told.record;
  return found;
}

Listing CheckpointFolder::examine() const {
  for (Listing found = list();;) {
    add_what_the_record_shows(found);
    // A live run may have replaced the record since the listing.
    if (!found.may_be_copy) return found;
    const Listing now = list();
    if (now.newest_record == found.newest_record) return found;
    found = now;
  }
}

// It may have been copied into a folder that had a name already, or have taken one of its own
// since. It has several originals only if their folders were merged.
std::set<DiskName> CheckpointFolder::originals_by(const DiskRecord& record) const {
  const auto names = files_.names_in(kDisk);
  for (auto set = record.disk_sets.rbegin(); set != record.disk_sets.rend(); ++set) {
    std::set<DiskName> own = voters_among(names, "", *set);
    std::set<DiskName> former = voters_among(names, kCopyOf, *set);
    // A renaming marks all the old names before it removes any.
    if (former.size() > own.size()) return former;
    if (!own.empty()) return own;
  }
  // A disk has its first record before any lists it.
  const Listing found = list();
  if (found.disk == 0) return {};
  return {found.copy_of != 0 ? found.copy_of : found.disk};
}

CheckpointFolder::Copy CheckpointFolder::add_what_the_record_shows(Listing& found) const {
  StoredFile file;
  DiskRecord record;
  try {
    if (found.newest_record != Stamp())
      std::tie(record, file) = read_stamped<DiskRecord>(files_, kRecord, found.newest_record);
  } catch (const std::runtime_error&) {
    found.may_be_copy = true;  // Whoever needs the record is told why it cannot be read.
    return {};
  }
  found.holds_backup =
      !record.checkpoint && std::ranges::any_of(files_.names_in(), [this](const std::string& name) {
        return is_of_a_backup(files_, name);
      });
  if (found.newest_record == Stamp()) return {};
  if (found.run == 0) found.run = record.run;
  found.newest_claim = std::max(found.newest_claim, record.stamp.attempt);
  const std::set<DiskName> originals = originals_by(record);
  // The folder that was merged into it may be no voter's, and have the higher name.
  const bool is_merged = originals.size() > 1 || (found.copy_of == 0 && !originals.empty() &&
                                                  !originals.contains(found.disk));
  // Copies of a run's only disk would otherwise keep one name for ever. The original loses nothing
  // by taking a new one, since it is all of the run's disks.
  const bool may_be_one_of_many = file.body.empty() && record.checkpoint &&
                                  record.disk_sets.size() == 1 && record.disk_sets[0].size() == 1;
  const bool has_moved = file.is_copy() && !is_anchored(files_, name_of(kAnchor, record.stamp));
  found.is_copy = has_moved || is_merged || may_be_one_of_many;
  if (!found.is_copy) return {};
  found.copy_of = originals.empty() ? 0 : *originals.rbegin();
  found.merged = std::reduce(originals.begin(), originals.end()) - found.copy_of;
  const FileOrigin& origin = file.origin;
  return {originals, base::checksum(fmt::format("{} {} {} {} {}", name_of(kRecord, record.stamp),
                                                found.copy_of, origin.inode, origin.birth,
                                                origin.folders_birth)) |
                         1};
}

// The name is random, since copies on two machines may have the same inode, and no birth time. A
// copy keeps it through attempts that confirm nothing, as their records may list it. But machines
// that share a folder may be told different inodes, so in each attempt the first decides for all.
DiskName CheckpointFolder::name_for_copy(const Stamp& record, std::uint64_t origin,
                                         const AttemptId& attempt) const {
  const auto agree_on = [&](const std::string& folder, DiskName proposed) -> DiskName {
    if (proposed != 0 && files_.names_in(folder).empty()) propose_name(files_, folder, proposed);
    for (const std::string& name : files_.names_in(folder)) {
      if (const DiskName found = hexadecimal_in(name, ""); found != 0) return found;
    }
    return 0;
  };
  // A rank that is past both steps may remove the first one's folder as litter.
  const DiskName drawn = agree_on(temporary_name(record, origin), random_name());
  const DiskName agreed = agree_on(temporary_name(after_all_of(attempt), 1), drawn);
  if (agreed == 0) throw std::runtime_error("cannot give a name to the copy in " + path().string());
  return agreed;
}

// The folder answers for the original at every step.
void CheckpointFolder::rename_disk(const std::set<DiskName>& originals, DiskName own) const {
  const Name disk = kDisk;
  std::set kept = {fmt::format("{:016x}", own)};
  for (const DiskName original : originals) kept.insert(copy_mark(original));
  for (const std::string& name : kept) make_name(files_, disk / name);
  files_.sync(disk);
  for (const std::string_view kind : {kCopyOf, std::string_view()}) {
    for (const std::string& name : files_.names_in(disk)) {
      if (!kept.contains(name) && hexadecimal_in(name, kind) != 0) remove_name(files_, disk / name);
    }
  }
  files_.sync(disk);
}

DiskRecord CheckpointFolder::read_record(const Stamp& stamp) const {
  return read_stamped<DiskRecord>(files_, kRecord, stamp).first;
}

std::vector<DiskRecord> CheckpointFolder::read_records() const {
  std::set<Stamp> stamps;
  for (const std::string& name : files_.names_in()) {
    if (const std::optional<Stamp> stamp = stamp_in(name, kRecord)) stamps.insert(*stamp);
  }
  std::vector<DiskRecord> records;
  for (const Stamp& stamp : stamps) {
    try {
      records.push_back(read_record(stamp));
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return records;
}

RunRecord CheckpointFolder::read_run_record(const Stamp& stamp) const {
  auto record = read_stamped<RunRecord>(files_, kRunRecord, stamp).first;
  if (stamp.call > static_cast<std::uint64_t>(RunState::finished))
    throw std::runtime_error("tells of a state that needs a later release");
  return record;
}

base::Bytes CheckpointFolder::read_part(const PartId& part) const {
  return file_or_its_copy(files_, file_of(part), [&](StoredFile file) {
    if (base::decode<PartId>(file.header) != part || file.body.empty())
      throw std::runtime_error("is of another rank or checkpoint");
    return std::move(file.body);
  });
}

bool CheckpointFolder::has_part(const PartId& part, bool is_copy) const {
  return files_.has(file_of(part, is_copy));
}

std::set<std::uint64_t> CheckpointFolder::ranks_in(const Stamp& checkpoint) const {
  return ranks_among(names_in_checkpoint(files_, folder_of(checkpoint)));
}

PartList CheckpointFolder::list_parts() const {
  PartList parts;
  for (const std::string& name : files_.names_in()) {
    const std::optional<Stamp> stamp = stamp_in(name, kCheckpoint);
    if (!stamp) continue;
    try {
      parts.add(*stamp, ranks_in(*stamp));
    } catch (const std::system_error& error) {
      parts.add_unread(*stamp, error.what());
    }
  }
  return parts;
}

std::set<Stamp> CheckpointFolder::requested_checkpoints() const {
  std::set<Stamp> checkpoints;
  Stamp last;
  Stamp newest_record;
  for (const std::string_view name : files_.names_in()) {
    newest_record = std::max(newest_record, stamp_in(name, kRecord).value_or(Stamp()));
    const std::optional<Stamp> command = stamp_in(name, kRequest);
    if (!command || *command < last) continue;
    const std::optional<Stamp> checkpoint = checkpoint_in(name.substr(name.find('.') + 1));
    if (!checkpoint) continue;
    if (std::exchange(last, *command) != *command) checkpoints.clear();
    checkpoints.insert(*checkpoint);
  }
  return last > newest_record ? checkpoints : std::set<Stamp>();
}

// NFS asks its server when a file is opened, and may answer a mere stat() from its cache.
std::int64_t CheckpointFolder::time_of_claim(const AttemptId& attempt) const {
  const os::Descriptor claim = files_.open(name_of(kClaim, {attempt}), O_RDONLY);
  struct stat status {};
  return claim && ::fstat(claim.get(), &status) == 0 ? status.st_mtime : 0;
}

void CheckpointFolder::make_disk() const {
  files_.sync_those_above();
  propose_name(files_, kDisk, random_name());
}

Listing CheckpointFolder::require_run(std::uint64_t run) const {
  const Listing found = list();
  if (found.run != 0 && found.run != run)
    throw std::runtime_error(path().string() + " now holds another run, which is left as it is");
  return found;
}

Listing CheckpointFolder::require_newest(std::uint64_t run, const AttemptId& attempt) const {
  const Listing found = require_run(run);
  if (found.newest_claim > attempt) {
    throw std::runtime_error(
        fmt::format("a newer job has claimed {} as attempt {}, so this one, attempt {}, must end",
                    path().string(), found.newest_claim.number, attempt.number));
  }
  return found;
}

Listing CheckpointFolder::claim(std::uint64_t run, const AttemptId& attempt) const {
  return with_room(files_, run, [&] { return claim_once(run, attempt); });
}

Listing CheckpointFolder::claim_once(std::uint64_t run, const AttemptId& attempt) const {
  files_.make();
  const Listing before = require_newest(run, attempt);
  if (before.disk == 0) make_disk();
  Listing examined = before;
  if (before.newest_record.attempt != attempt) {
    const Copy copy = add_what_the_record_shows(examined);
    if (examined.is_copy)
      rename_disk(copy.originals, name_for_copy(before.newest_record, copy.origin, attempt));
  }
  if (before.run == 0) make_empty_file(files_, fmt::format("{}{:016x}", kRun, run));
  if (const Name claim = name_of(kClaim, {attempt}); !files_.has(claim))
    make_empty_file(files_, claim);
  files_.sync();
  AttemptTable(files_).note_claim(attempt);
  Listing found = require_newest(run, attempt);
  found.is_copy = examined.is_copy;
  found.may_be_copy = examined.may_be_copy;
  if (found.disk == 0)
    throw std::runtime_error(files_.path_of(kDisk).string() +
                             " does not hold a disk's name: remove it");
  return found;
}

void CheckpointFolder::note_founding(std::uint64_t run, const AttemptId& attempt) const {
  files_.make();
  require_run(run);
  make_empty_file(files_, name_of(kTemporary, {attempt}) += kFounding);
  files_.sync();
}

void CheckpointFolder::write_part(const PartId& part, bool is_copy,
                                  std::span<const std::byte> image,
                                  const OnProgress& on_progress) const {
  const auto write = [&] {
    files_.make_folder(folder_of(part.checkpoint));
    write_stored_file(files_, file_of(part, is_copy), base::encode(part), image, on_progress);
  };
  const auto write_after_removals = [&] {
    if (has_room_for(write)) return;
    finish_removals(files_, part.checkpoint);
    write();
  };
  const auto write_with_room = [&] { with_room(files_, part.run, write_after_removals); };
  // A file's name goes before its room does, and only the rank that removes it waits for that.
  for (auto pause = kFirstWaitForRoom; !has_room_for(write_with_room); pause *= 4) {
    std::this_thread::sleep_for(pause);
    if (pause < kLastWaitForRoom) continue;
    write_with_room();
    break;
  }
  files_.sync(folder_of(part.checkpoint));
  files_.sync();
}

void CheckpointFolder::keep_parts(std::span<const std::pair<PartId, bool>> parts) const {
  if (parts.empty()) return;
  const PartId& first = parts.front().first;
  const KeptCheckpoints kept(files_, first.run);
  const Name partial = kept.partial_folder_of(first.checkpoint);
  try {
    with_room(files_, first.run, [&] {
      kept.begin(first.checkpoint);
      for (const auto& [part, is_copy] : parts)
        link_or_copy(files_, file_of(part, is_copy), partial / file_of(part, is_copy).filename());
      files_.sync(partial);
    });
  } catch (const std::system_error& error) {
    // Another rank that lacks room may have removed it.
    if (!is_lack_of_room(error) && error.code().value() != ENOENT) throw;
  } catch (const std::runtime_error&) {
    return;  // A part has gone. The next poll finds that, and the checkpoint is written again.
  }
}

void CheckpointFolder::keep(const CheckpointDescription& checkpoint) const {
  const KeptCheckpoints kept(files_, checkpoint.run);
  const Stamp& stamp = checkpoint.checkpoint;
  with_room(files_, checkpoint.run, [&] {
    if (kept.lists(stamp)) return;
    try {
      kept.begin(stamp);
      link_parts(files_, folder_of(stamp), kept.partial_folder_of(stamp));
      kept.complete(stamp, checkpoint);
    } catch (const std::runtime_error&) {
      if (!kept.lists(stamp)) throw;  // Otherwise another that shares the disk was first.
    }
  });
}

// Only going back leads to a record whose checkpoint is older than an earlier record's. The newest
// record here may never have been confirmed, so those before it count too.
void CheckpointFolder::keep_those_passed_over_by(const DiskRecord& record) const try {
  const auto is_passed_over = [&](const std::optional<Stamp>& it) {
    return record.checkpoint && it > record.checkpoint && it < Stamp{record.stamp.attempt};
  };
  const std::vector<std::string> names = files_.names_in();
  if (std::ranges::none_of(names, is_passed_over, checkpoint_in)) return;
  std::set<std::optional<Stamp>> read = {std::nullopt};
  for (const DiskRecord& earlier : read_records()) {
    read.insert(earlier.stamp);
    if (is_passed_over(earlier.checkpoint) && files_.has(folder_of(*earlier.checkpoint)))
      keep(CheckpointDescription::of(earlier));
  }
  if (std::ranges::all_of(names, [&](auto& it) { return read.contains(stamp_in(it, kRecord)); }))
    return;
  // One that cannot be read may name any of them, and another disk may describe that.
  const KeptCheckpoints kept(files_, record.run);
  for (const std::string& name : names) {
    const std::optional<Stamp> stamp = checkpoint_in(name);
    if (!stamp || !is_passed_over(stamp) || !files_.has(name)) continue;
    kept.begin(*stamp);
    link_parts(files_, name, kept.folder_of(*stamp));
  }
} catch (const std::system_error& error) {
  if (!is_lack_of_room(error)) throw;
}

void CheckpointFolder::write_twice(std::string_view kind, std::uint64_t run, const Stamp& stamp,
                                   std::span<const std::byte> header, DiskName disk) const {
  const auto require_right = [&] {
    if (require_newest(run, stamp.attempt).disk != disk)
      throw std::runtime_error(path().string() + " was emptied or replaced during a save");
  };
  for (const std::string_view ending : {std::string_view(), kCopy}) {
    require_right();
    const Name file = name_of(kind, stamp) += ending;
    if (files_.has(file)) continue;  // By a rank that shares the disk.
    if (kind == kRecord && ending.empty()) drop_anchor(files_, name_of(kAnchor, stamp));
    const Name draft = temporary_name(kind == kRecord ? stamp : after_all_of(stamp.attempt));
    try {
      write_sealed_file(files_, draft, header);
      require_written(files_.rename(draft, file), files_, file);
    } catch (const std::system_error&) {
      files_.unlink(draft);  // It may be tried again for days.
      // Another rank may have written it and tidied up. And NFS may deny a renaming that it has
      // done.
      if (!files_.status(file)) throw;
    }
  }
  if (kind == kRecord) AttemptTable(files_).note_record(stamp);
  files_.sync();
  require_right();
}

void CheckpointFolder::write_record(const DiskRecord& record, DiskName disk) const {
  require_newest(record.run, record.stamp.attempt);
  keep_those_passed_over_by(record);
  base::Bytes header = base::encode(record);
  if (record.names.empty()) header.pop_back();
  with_room(files_, record.run,
            [&] { write_twice(kRecord, record.run, record.stamp, header, disk); });
  touch_lasting_files();
}

void CheckpointFolder::write_record_if_missing(const DiskRecord& record, DiskName disk) const {
  if (!files_.has(file_of(record.stamp).concat(kCopy))) write_record(record, disk);
}

void CheckpointFolder::write_run_record(const RunRecord& record, DiskName disk) const {
  with_room(files_, record.run,
            [&] { write_twice(kRunRecord, record.run, record.stamp, base::encode(record), disk); });
  for (const std::string& name : files_.names_in()) {
    for (const std::string_view kind : {kRunRecord, kProvisional, kPause}) {
      if (stamp_in(name, kind).value_or(record.stamp) < record.stamp) files_.unlink(name);
    }
  }
}

void CheckpointFolder::write_request(std::uint64_t run, const AttemptId& command,
                                     const Stamp& checkpoint) const {
  const Name request = name_of(kRequest, {command}) + '.' + name_of(kCheckpoint, checkpoint);
  with_room(files_, run, [&] { make_name(files_, request); });
  files_.sync();
  for (const std::string& name : files_.names_in()) {
    if (stamp_in(name, kRequest).value_or(Stamp{command}).attempt < command) files_.unlink(name);
  }
  require_newest(run, command);
}

// Each life is a name of its own, so that the lists of launchers that share the folder add up.
void CheckpointFolder::write_pause(std::uint64_t run, const AttemptId& attempt,
                                   const std::set<std::uint64_t>& lives) const {
  claim(run, attempt);
  for (const std::uint64_t life : lives) {
    const Name mark = fmt::format("{}.{:016x}", name_of(kPause, {attempt}), life);
    if (!files_.has(mark)) make_name(files_, mark);
  }
  files_.sync();
  require_newest(run, attempt);
}

PausedLives CheckpointFolder::read_pause() const {
  PausedLives lives;
  for (const std::string_view name : files_.names_in()) {
    const std::optional<Stamp> stamp = stamp_in(name, kPause);
    if (!stamp) continue;
    std::uint64_t& attempt = lives[hexadecimal_in(name.substr(name.find('.')), ".")];
    attempt = std::max(attempt, stamp->attempt.number);
  }
  return lives;
}

bool CheckpointFolder::is_provisional(const Stamp& run_record) const {
  return files_.has(name_of(kProvisional, run_record));
}

void CheckpointFolder::set_provisional(const Stamp& run_record, bool is_so) const {
  const Name mark = name_of(kProvisional, run_record);
  if (!is_so) {
    remove_name(files_, mark);
  } else if (!files_.status(name_of(kRunRecord, run_record))) {  // Another may share the folder.
    make_name(files_, mark);
  }
  files_.sync();
}

std::uintmax_t CheckpointFolder::room_for_next_checkpoint(const OnProgress& on_progress) const {
  std::uintmax_t largest = 0;
  std::uintmax_t all = 0;
  for (const std::string& name : files_.names_in()) {
    // One from `create` has all ranks' parts, and so says nothing of this disk's share.
    if (stamp_in(name, kCheckpoint).value_or(Stamp()).attempt.number == 0) continue;
    std::uintmax_t size = 0;
    for (const std::string& part : names_in_checkpoint(files_, name)) {
      if (const auto status = files_.status(Name(name) / part)) size += status->st_blocks * 512;
      if (on_progress) on_progress();
    }
    largest = std::max(largest, size);
    all += size;
  }
  return 2 * largest - std::min(all, 2 * largest);
}

void CheckpointFolder::prove_writable() const {
  files_.make();
  const Listing found = list();
  if (found.disk == 0) make_disk();
  const Name draft = temporary_name(after_all_of(found.newest_claim));
  try {
    with_room(files_, found.run, [&] { write_stored_file(files_, draft, {}, {}); });
  } catch (const std::system_error& error) {
    files_.unlink(draft);
    throw std::system_error(error.code(), "cannot write in " + path().string());
  }
  files_.unlink(draft);
}

void CheckpointFolder::touch_lasting_files() const {
  for (const std::string& name : files_.names_in(kDisk)) touch(files_, Name(kDisk) / name);
  for (const std::string& name : files_.names_in()) {
    if (name == kDisk || name.starts_with(kReadsInput) || hexadecimal_in(name, kRun) != 0 ||
        stamp_in(name, kClaim) || stamp_in(name, kRunRecord) || stamp_in(name, kRecord) ||
        stamp_in(name, kProvisional) || stamp_in(name, kRequest)) {
      touch(files_, name);
    }
    if (const std::uint64_t run = run_in(name, KeptCheckpoints::kOnADisk); run != 0)
      KeptCheckpoints(files_, run).touch_old_files();
  }
}

void CheckpointFolder::remove_all_before(const DiskRecord& confirmed,
                                         std::uint64_t own_rank) const {
  const Listing found = require_newest(confirmed.run, confirmed.stamp.attempt);
  if (found.newest_record < confirmed.stamp) return;
  keep_those_passed_over_by(confirmed);
  // Once a copy is a disk of its own, it says nothing of its original, even if it is dropped later.
  const auto has_own_name = [&](const DiskSet& set) {
    return found.names().place_in(set) == found.disk;
  };
  if (found.copy_of != 0 && std::ranges::all_of(confirmed.disk_sets, has_own_name)) {
    for (const std::string& name : files_.names_in(kDisk)) {
      if (hexadecimal_in(name, kCopyOf) != 0) files_.unlink(Name(kDisk) / name);
    }
  }
  for (const std::string& name : files_.names_in()) {
    for (const std::string_view kind : {kAnchor, kClaim, kRecord, kCheckpoint, kTemporary}) {
      const std::optional<Stamp> stamp = stamp_in(name, kind);
      const Stamp first_kept = kind == kClaim ? Stamp{confirmed.stamp.attempt} : confirmed.stamp;
      if (!stamp || *stamp >= first_kept) continue;
      if (kind == kCheckpoint) {
        if (stamp == confirmed.checkpoint) continue;
        // Large files are slow to remove, so all ranks help.
        for (const bool is_copy : {false, true})
          files_.unlink(file_of(PartId{confirmed.run, *stamp, own_rank}, is_copy));
      }
      remove(files_, name, confirmed.stamp);
    }
  }
  const KeptCheckpoints kept(files_, confirmed.run);
  if (confirmed.checkpoint)
    kept.complete(*confirmed.checkpoint, CheckpointDescription::of(confirmed));
  kept.remove_partial_before(confirmed.stamp, confirmed.checkpoint);
}

void CheckpointFolder::make_room_for(const Stamp& next, const DiskRecord& confirmed) const {
  keep_those_passed_over_by(confirmed);
  for (const std::string& name : files_.names_in()) {
    const std::optional<Stamp> checkpoint = stamp_in(name, kCheckpoint);
    if (checkpoint && checkpoint == confirmed.checkpoint) continue;
    // A death in a removal leaves the rest of a checkpoint under a temporary name. One with no
    // stamp is of a rank that is naming the disk.
    const std::optional<Stamp> stamp = checkpoint ? checkpoint : stamp_in(name, kTemporary);
    if (stamp > Stamp() && stamp < next) remove(files_, name, next);
  }
}

void CheckpointFolder::remove_checkpoint(const Stamp& never_recorded) const {
  remove(files_, folder_of(never_recorded), never_recorded);
  KeptCheckpoints(files_, list().run).remove_partial(never_recorded);
}

}  // namespace gridcast::storage
