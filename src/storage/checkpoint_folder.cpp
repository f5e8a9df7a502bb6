#include "storage/checkpoint_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/checksum.hpp"
#include "os/descriptor.hpp"
#include "storage/attempt_table.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDisk = "disk";
constexpr std::string_view kTable = "disk/attempts";
constexpr std::string_view kCopyOf = "copy-of-";
constexpr std::string_view kFounding = ".founding";
constexpr std::string_view kRun = "run-";
constexpr std::string_view kClaim = "attempt-";
constexpr std::string_view kRecord = "confirmed-";
constexpr std::string_view kRunRecord = "named-";
constexpr std::string_view kProvisional = "provisional-";
constexpr std::string_view kCheckpoint = "checkpoint-";
constexpr std::string_view kTemporary = "temporary-";
constexpr std::string_view kPart = "rank-";
constexpr std::string_view kCopy = ".copy";

std::string name_of(std::string_view kind, const Stamp& stamp) {
  return fmt::format("{}{}-{:016x}-{}", kind, stamp.attempt.number, stamp.attempt.nonce,
                     stamp.call);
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
  const bool is_ours = kind == kTemporary ? rest == kFounding || hexadecimal_in(rest, ".") != 0
                                          : rest.empty() || (is_record && rest == kCopy);
  return is_ours ? std::optional(stamp) : std::nullopt;
}

std::vector<std::string> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    throw std::system_error(error, "cannot read " + folder.string());
  // NFS may give a name twice while the folder changes.
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

// On NFS, one that another machine has just removed is stale.
std::vector<std::string> names_in_checkpoint(const fs::path& folder) try {
  return names_in(folder);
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

// Only its name counts, so no damage to its contents can.
os::Descriptor make_empty_file(const fs::path& file) {
  return os::Descriptor(os::checked(::open(file.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0666),
                                    ("cannot write " + file.string()).c_str()));
}

// A folder's sync need not cover a new file in it. Claims are also in the table, and the run's name
// in its records, but nothing repeats a disk's names.
void make_name(const fs::path& file) {
  os::checked(::fsync(make_empty_file(file).get()), ("cannot write " + file.string()).c_str());
}

// Thousands of ranks may share the file, and one is enough.
void touch(const fs::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) == 0 && status.st_mtime != std::time(nullptr))
    ::utimensat(AT_FDCWD, file.c_str(), nullptr, 0);
}

void make_folder(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) throw std::system_error(error, "cannot make " + folder.string());
}

// No folder can be renamed onto one that holds anything, so of ranks that race, one gives the name.
void propose_name(const fs::path& folder, DiskName name) {
  const fs::path draft = folder.parent_path() / temporary_name({});
  make_folder(draft);
  make_name(draft / fmt::format("{:016x}", name));
  sync_folder(draft);
  std::error_code error;
  fs::rename(draft, folder, error);
  if (error) fs::remove_all(draft, error);
}

template <class Read>
auto file_or_its_copy(fs::path file, Read read) {
  std::string flaw;
  try {
    return read(read_stored_file(file));
  } catch (const std::runtime_error& error) {
    flaw = error.what();
  }
  try {
    return read(read_stored_file(file += kCopy));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}, and its copy {}", flaw, error.what()));
  }
}

template <class Record>
Record read_stamped(const fs::path& name, const Stamp& stamp) {
  return file_or_its_copy(name, [&](const StoredFile& file) {
    const std::optional<Record> record = base::decode<Record>(file.header);
    if (!record || record->stamp != stamp) throw std::runtime_error("is another file");
    return *record;
  });
}

// For a draft that no rank of this attempt will take for litter.
Stamp after_all_of(const AttemptId& attempt) { return {attempt, UINT64_MAX}; }

// Of all the ranks that share a disk, the one whose renaming succeeds does the work.
void remove(const fs::path& entry, const Stamp& now) {
  const fs::path doomed = entry.parent_path() / temporary_name(now);
  std::error_code error;
  fs::rename(entry, doomed, error);
  if (!error) fs::remove_all(doomed, error);
}

}  // namespace

std::uint64_t random_name() {
  std::uint64_t name = 0;
  while (name == 0) os::checked(::getentropy(&name, sizeof name), "getentropy");
  return name;
}

CheckpointFolder CheckpointFolder::resolved() const {
  std::error_code error;
  fs::path real = fs::weakly_canonical(path_, error);
  if (error) throw std::system_error(error, "cannot read " + path_.string());
  return CheckpointFolder(std::move(real));
}

fs::path CheckpointFolder::file_of(const Stamp& record) const {
  return path_ / name_of(kRecord, record);
}

fs::path CheckpointFolder::folder_of(const Stamp& checkpoint) const {
  return path_ / name_of(kCheckpoint, checkpoint);
}

fs::path CheckpointFolder::file_of(const PartId& part) const {
  return folder_of(part.checkpoint) / fmt::format("{}{}", kPart, part.rank);
}

void Listing::add_to(Votes& votes) const {
  votes.folders.insert(names());
  if (newest_record == Stamp() && checkpoints == 0) {
    votes.blank.insert(disk);
    return;
  }
  if (!is_copy) votes.originals.insert(disk);
}

Listing CheckpointFolder::list() const {
  Listing found;
  for (const std::string& name : names_in(path_ / kDisk)) {
    found.disk = std::max(found.disk, hexadecimal_in(name, ""));
    found.copy_of = std::max(found.copy_of, hexadecimal_in(name, kCopyOf));
    found.merged += hexadecimal_in(name, kCopyOf);
  }
  found.merged -= found.copy_of;
  for (const std::string& name : names_in(path_)) {
    const std::uint64_t run = hexadecimal_in(name, kRun);
    if (run != 0 && std::exchange(found.run, run) != 0)
      throw std::runtime_error(path_.string() + " holds the files of two runs");
    found.newest_claim =
        std::max(found.newest_claim, stamp_in(name, kClaim).value_or(Stamp()).attempt);
    found.newest_record = std::max(found.newest_record, stamp_in(name, kRecord).value_or(Stamp()));
    found.is_founding =
        found.is_founding || (stamp_in(name, kTemporary) && name.ends_with(kFounding));
    found.checkpoints += stamp_in(name, kCheckpoint) ? 1 : 0;
    found.newest_run_record =
        std::max(found.newest_run_record, stamp_in(name, kRunRecord).value_or(Stamp()));
  }
  const AttemptTable::Newest told = AttemptTable(path_ / kTable).read();
  found.newest_claim = std::max(found.newest_claim, told.claim);
  if (told.record > found.newest_record && fs::exists(file_of(told.record)))
    found.newest_record = told.record;
  return found;
}

Listing CheckpointFolder::examine() const {
  Listing found = list();
  add_what_the_record_shows(found);
  return found;
}

// It may have been copied into a folder that had a name already, or have taken one of its own
// since. It has several originals only if their folders were merged.
std::set<DiskName> CheckpointFolder::originals_by(const DiskRecord& record) const {
  const auto names = names_in(path_ / kDisk);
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
  if (found.newest_record == Stamp()) return {};
  StoredFile file;
  try {
    file = file_or_its_copy(file_of(found.newest_record), [](StoredFile read) { return read; });
  } catch (const std::runtime_error&) {
    return {};  // Whoever needs the record is told why it cannot be read.
  }
  const DiskRecord record = base::decode<DiskRecord>(file.header).value_or(DiskRecord());
  if (record.stamp != found.newest_record) return {};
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
  found.is_copy = file.is_copy() || is_merged || may_be_one_of_many;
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
  const auto agree_on = [&](const std::string& folder, DiskName proposed) {
    if (names_in(path_ / folder).empty()) propose_name(path_ / folder, proposed);
    for (const std::string& name : names_in(path_ / folder)) {
      if (const DiskName agreed = hexadecimal_in(name, ""); agreed != 0) return agreed;
    }
    throw std::runtime_error("cannot give a name to the copy in " + path_.string());
  };
  const DiskName drawn = agree_on(temporary_name(record, origin), random_name());
  return agree_on(temporary_name(after_all_of(attempt), 1), drawn);
}

// The folder answers for the original at every step.
void CheckpointFolder::rename_disk(const std::set<DiskName>& originals, DiskName own) const {
  const fs::path disk = path_ / kDisk;
  std::set kept = {fmt::format("{:016x}", own)};
  for (const DiskName original : originals) kept.insert(copy_mark(original));
  for (const std::string& name : kept) make_name(disk / name);
  sync_folder(disk);
  for (const std::string_view kind : {kCopyOf, std::string_view()}) {
    for (const std::string& name : names_in(disk)) {
      if (!kept.contains(name) && hexadecimal_in(name, kind) != 0) fs::remove(disk / name);
    }
  }
  sync_folder(disk);
}

DiskRecord CheckpointFolder::read_record(const Stamp& stamp) const {
  return read_stamped<DiskRecord>(file_of(stamp), stamp);
}

RunRecord CheckpointFolder::read_run_record(const Stamp& stamp) const {
  auto record = read_stamped<RunRecord>(path_ / name_of(kRunRecord, stamp), stamp);
  if (stamp.call > static_cast<std::uint64_t>(RunState::finished))
    throw std::runtime_error("tells of a state that needs a later release");
  return record;
}

base::Bytes CheckpointFolder::read_part(const PartId& part) const {
  return file_or_its_copy(file_of(part), [&](StoredFile file) {
    if (base::decode<PartId>(file.header) != part || file.body.empty())
      throw std::runtime_error("is of another rank or checkpoint");
    return std::move(file.body);
  });
}

bool CheckpointFolder::has_part(const PartId& part, bool is_copy) const {
  return fs::exists(file_of(part) += is_copy ? kCopy : "");
}

std::set<std::uint64_t> CheckpointFolder::ranks_in(const Stamp& checkpoint) const {
  std::set<std::uint64_t> ranks;
  for (std::string_view name : names_in_checkpoint(folder_of(checkpoint))) {
    if (std::uint64_t rank = 0; take(name, kPart, rank, 10)) ranks.insert(rank);
  }
  return ranks;
}

PartList CheckpointFolder::list_parts() const {
  PartList parts;
  for (const std::string& name : names_in(path_)) {
    try {
      if (const auto stamp = stamp_in(name, kCheckpoint)) parts.add(*stamp, ranks_in(*stamp));
    } catch (const std::system_error&) {
      continue;  // Other disks may have all that is in it.
    }
  }
  return parts;
}

// NFS asks its server when a file is opened, and may answer a mere stat() from its cache.
std::int64_t CheckpointFolder::time_of_claim(const AttemptId& attempt) const {
  const os::Descriptor claim(
      ::open((path_ / name_of(kClaim, {attempt})).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  return claim && ::fstat(claim.get(), &status) == 0 ? status.st_mtime : 0;
}

void CheckpointFolder::make_disk() const {
  make_folder(path_);
  for (fs::path above = fs::canonical(path_); above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) != 0) break;  // We made nothing there.
    sync_folder(above);
  }
  propose_name(path_ / kDisk, random_name());
}

Listing CheckpointFolder::require_newest(std::uint64_t run, const AttemptId& attempt) const {
  const Listing found = list();
  if (found.run != 0 && found.run != run)
    throw std::runtime_error(path_.string() + " now holds another run, which is left as it is");
  if (found.newest_claim > attempt) {
    throw std::runtime_error(
        fmt::format("a newer job has claimed {} as attempt {}, so this one, attempt {}, must end",
                    path_.string(), found.newest_claim.number, attempt.number));
  }
  return found;
}

Listing CheckpointFolder::claim(std::uint64_t run, const AttemptId& attempt) const {
  const Listing before = require_newest(run, attempt);
  if (before.disk == 0) make_disk();
  Listing examined = before;
  if (before.newest_record.attempt != attempt) {
    const Copy copy = add_what_the_record_shows(examined);
    if (examined.is_copy)
      rename_disk(copy.originals, name_for_copy(before.newest_record, copy.origin, attempt));
  }
  if (before.run == 0) make_empty_file(path_ / fmt::format("{}{:016x}", kRun, run));
  if (const fs::path claim = path_ / name_of(kClaim, {attempt}); !fs::exists(claim))
    make_empty_file(claim);
  sync_folder(path_);
  AttemptTable(path_ / kTable).note_claim(attempt);
  Listing found = require_newest(run, attempt);
  found.is_copy = examined.is_copy;
  if (found.disk == 0)
    throw std::runtime_error((path_ / kDisk).string() + " does not hold a disk's name: remove it");
  return found;
}

void CheckpointFolder::note_founding(const AttemptId& attempt) const {
  make_folder(path_);
  make_empty_file(path_ / name_of(kTemporary, {attempt}) += kFounding);
  sync_folder(path_);
}

void CheckpointFolder::write_part(const PartId& part, bool is_copy,
                                  std::span<const std::byte> image,
                                  const OnProgress& on_progress) const {
  fs::path file = file_of(part);
  if (is_copy) file += kCopy;
  make_folder(file.parent_path());
  write_stored_file(file, base::encode(part), image, on_progress);
  sync_folder(file.parent_path());
  sync_folder(path_);
}

void CheckpointFolder::write_twice(std::string_view kind, std::uint64_t run, const Stamp& stamp,
                                   std::span<const std::byte> header, DiskName disk) const {
  const auto require_right = [&] {
    if (require_newest(run, stamp.attempt).disk != disk)
      throw std::runtime_error(path_.string() + " was emptied or replaced during a save");
  };
  for (const std::string_view ending : {std::string_view(), kCopy}) {
    require_right();
    const fs::path file = path_ / name_of(kind, stamp) += ending;
    if (fs::exists(file)) continue;  // By a rank that shares the disk.
    const fs::path draft =
        path_ / temporary_name(kind == kRecord ? stamp : after_all_of(stamp.attempt));
    try {
      write_sealed_file(draft, header);
      fs::rename(draft, file);
    } catch (const std::system_error&) {
      ::unlink(draft.c_str());  // It may be tried again for days.
      // Another rank may have written it and tidied up. And NFS may deny a renaming that it has
      // done.
      if (::access(file.c_str(), F_OK) != 0) throw;
    }
  }
  if (kind == kRecord) AttemptTable(path_ / kTable).note_record(stamp);
  sync_folder(path_);
  require_right();
}

void CheckpointFolder::write_record(const DiskRecord& record, DiskName disk) const {
  write_twice(kRecord, record.run, record.stamp, base::encode(record), disk);
  touch_lasting_files();
}

void CheckpointFolder::write_record_if_missing(const DiskRecord& record, DiskName disk) const {
  if (!fs::exists(file_of(record.stamp).concat(kCopy))) write_record(record, disk);
}

void CheckpointFolder::write_run_record(const RunRecord& record, DiskName disk) const {
  write_twice(kRunRecord, record.run, record.stamp, base::encode(record), disk);
  for (const std::string& name : names_in(path_)) {
    for (const std::string_view kind : {kRunRecord, kProvisional}) {
      if (stamp_in(name, kind).value_or(record.stamp) < record.stamp)
        ::unlink((path_ / name).c_str());
    }
  }
}

bool CheckpointFolder::is_provisional(const Stamp& run_record) const {
  return fs::exists(path_ / name_of(kProvisional, run_record));
}

void CheckpointFolder::set_provisional(const Stamp& run_record, bool is_so) const {
  const fs::path mark = path_ / name_of(kProvisional, run_record);
  const fs::path record = path_ / name_of(kRunRecord, run_record);
  if (!is_so) {
    fs::remove(mark);
  } else if (::access(record.c_str(), F_OK) != 0) {  // Another machine may share the folder.
    make_name(mark);
  }
  sync_folder(path_);
}

std::uintmax_t CheckpointFolder::room_for_next_checkpoint(const OnProgress& on_progress) const {
  std::uintmax_t largest = 0;
  std::uintmax_t all = 0;
  for (const std::string& name : names_in(path_)) {
    if (!stamp_in(name, kCheckpoint)) continue;
    std::uintmax_t size = 0;
    for (const std::string& part : names_in_checkpoint(path_ / name)) {
      struct stat status {};
      if (::stat((path_ / name / part).c_str(), &status) == 0) size += status.st_blocks * 512;
      if (on_progress) on_progress();
    }
    largest = std::max(largest, size);
    all += size;
  }
  return 2 * largest - std::min(all, 2 * largest);
}

void CheckpointFolder::prove_writable() const {
  const Listing found = list();
  if (found.disk == 0) make_disk();
  const fs::path draft = path_ / temporary_name(after_all_of(found.newest_claim));
  try {
    write_stored_file(draft, {}, {});
  } catch (const std::system_error& error) {
    ::unlink(draft.c_str());
    throw std::system_error(error.code(), "cannot write in " + path_.string());
  }
  ::unlink(draft.c_str());
}

void CheckpointFolder::touch_lasting_files() const {
  for (const std::string& name : names_in(path_ / kDisk)) touch(path_ / kDisk / name);
  for (const std::string& name : names_in(path_)) {
    if (name == kDisk || name.starts_with(kReadsInput) || hexadecimal_in(name, kRun) != 0 ||
        stamp_in(name, kClaim) || stamp_in(name, kRunRecord) || stamp_in(name, kRecord) ||
        stamp_in(name, kProvisional)) {
      touch(path_ / name);
    }
  }
}

void CheckpointFolder::remove_all_before(const DiskRecord& confirmed,
                                         std::uint64_t own_rank) const {
  const Listing found = require_newest(confirmed.run, confirmed.stamp.attempt);
  if (found.newest_record < confirmed.stamp) return;
  // Once a copy is a disk of its own, it says nothing of its original, even if it is dropped later.
  const auto has_own_name = [&](const DiskSet& set) {
    return found.names().place_in(set) == found.disk;
  };
  if (found.copy_of != 0 && std::ranges::all_of(confirmed.disk_sets, has_own_name)) {
    for (const std::string& name : names_in(path_ / kDisk)) {
      if (hexadecimal_in(name, kCopyOf) != 0) ::unlink((path_ / kDisk / name).c_str());
    }
  }
  for (const std::string& name : names_in(path_)) {
    for (const std::string_view kind : {kClaim, kRecord, kCheckpoint, kTemporary}) {
      const std::optional<Stamp> stamp = stamp_in(name, kind);
      const Stamp first_kept = kind == kClaim ? Stamp{confirmed.stamp.attempt} : confirmed.stamp;
      if (!stamp || *stamp >= first_kept) continue;
      if (kind == kCheckpoint) {
        if (stamp == confirmed.checkpoint) continue;
        // Large files are slow to remove, so all ranks help.
        fs::path part = file_of(PartId{confirmed.run, *stamp, own_rank});
        ::unlink(part.c_str());
        ::unlink((part += kCopy).c_str());
      }
      remove(path_ / name, confirmed.stamp);
    }
  }
}

void CheckpointFolder::make_room_for(const Stamp& next, const DiskRecord& confirmed) const {
  for (const std::string& name : names_in(path_)) {
    const std::optional<Stamp> checkpoint = stamp_in(name, kCheckpoint);
    if (checkpoint && checkpoint == confirmed.checkpoint) continue;
    // A death in a removal leaves the rest of a checkpoint under a temporary name. One with no
    // stamp is of a rank that is naming the disk.
    const std::optional<Stamp> stamp = checkpoint ? checkpoint : stamp_in(name, kTemporary);
    if (stamp > Stamp() && stamp < next) remove(path_ / name, next);
  }
}

void CheckpointFolder::remove_checkpoint(const Stamp& never_recorded) const {
  remove(path_ / name_of(kCheckpoint, never_recorded), never_recorded);
}

}  // namespace gridcast::storage
