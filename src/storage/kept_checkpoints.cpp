#include "storage/kept_checkpoints.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <ranges>
#include <span>

#include "storage/checkpoint_folder.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::storage {
namespace {

using Name = OpenFolder::Name;

constexpr std::string_view kDescription = "description";
constexpr std::string_view kRemoved = "removed-";
constexpr std::string_view kLent = "lent-";

Name with_prefix(std::string_view prefix, const Stamp& stamp) {
  return std::string(prefix) + CheckpointFolder::folder_of(stamp).string();
}

}  // namespace

UnixSeconds unix_seconds_now() { return std::time(nullptr); }

CheckpointDescription CheckpointDescription::of(const DiskRecord& record) {
  return {record.run,   record.checkpoint.value(), record.ranks, record.layout,
          record.names, unix_seconds_now()};
}

std::optional<CheckpointDescription> CheckpointDescription::read(const OpenFolder& files,
                                                                 const Name& folder) {
  for (const char* ending : {"", ".copy"}) {
    try {
      StoredFile file = read_stored_file(files, (folder / kDescription).concat(ending));
      if (auto description = base::decode<CheckpointDescription>(file.header)) return description;
      file.header.push_back({});
      return base::decode<CheckpointDescription>(file.header);
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return std::nullopt;
}

bool CheckpointDescription::is_named(std::string_view file) {
  return file == kDescription || file == fmt::format("{}.copy", kDescription);
}

void CheckpointDescription::write(const OpenFolder& files, const Name& folder,
                                  bool replaces) const {
  base::Bytes header = base::encode(*this);
  if (turn == 0) header.pop_back();
  for (const char* ending : {"", ".copy"}) {
    const Name file = (folder / kDescription).concat(ending);
    if (!replaces && files.has(file)) continue;
    replace_file(files, file,
                 [&](const Name& draft) { write_stored_file(files, draft, header, {}); });
  }
  files.sync(folder);
}

KeptCheckpoints::KeptCheckpoints(const OpenFolder& files, std::uint64_t run, std::string_view kind)
    : files_(files), home_(fmt::format("{}{:016x}", kind, run)) {}

Name KeptCheckpoints::folder_of(const Stamp& checkpoint) const {
  return home_ / with_prefix("", checkpoint);
}

Name KeptCheckpoints::partial_folder_of(const Stamp& stamp) const {
  return home_ / with_prefix(kPartial, stamp);
}

std::vector<Stamp> KeptCheckpoints::stamps(std::string_view prefix) const {
  std::vector<Stamp> found;
  for (const std::string_view name : files_.names_in(home_)) {
    if (!name.starts_with(prefix)) continue;
    if (const auto stamp = CheckpointFolder::checkpoint_in(name.substr(prefix.size())))
      found.push_back(*stamp);
  }
  std::ranges::sort(found);
  return found;
}

std::optional<CheckpointDescription> KeptCheckpoints::last() const {
  std::optional<CheckpointDescription> last;
  for (const Stamp& stamp : listed()) {
    auto description = CheckpointDescription::read(files_, folder_of(stamp));
    if (description && (!last || description->turn >= last->turn)) last = std::move(description);
  }
  return last;
}

std::uint64_t KeptCheckpoints::turn_of_next(const Stamp& checkpoint) const {
  const std::optional<CheckpointDescription> before = last();
  return before ? before->turn + (before->checkpoint > checkpoint ? 1 : 0) : 0;
}

void KeptCheckpoints::begin(const Stamp& stamp) const {
  files_.make_folder(home_);
  files_.make_folder(partial_folder_of(stamp));
  files_.sync(home_);
  files_.sync();
}

void KeptCheckpoints::complete(const Stamp& stamp, CheckpointDescription description) const {
  const Name partial = partial_folder_of(stamp);
  if (!files_.has(partial)) return;
  try {
    for (const std::string& name : files_.names_in(partial)) {
      if (description.saved_at != 0 || CheckpointFolder::ranks_among({name}).empty()) continue;
      if (const auto part = files_.status(partial / name)) description.saved_at = part->st_mtime;
    }
    description.turn = turn_of_next(description.checkpoint);
    description.write(files_, partial);
    if (!files_.rename(partial, folder_of(description.checkpoint))) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot rename " + files_.path_of(partial).string());
    }
  } catch (const std::system_error&) {
    // Otherwise another rank was first.
    if (files_.has(partial) && !lists(description.checkpoint)) throw;
  }
  files_.sync(home_);
}

void KeptCheckpoints::put_last(const Stamp& checkpoint, UnixSeconds now) const {
  auto description = CheckpointDescription::read(files_, folder_of(checkpoint));
  if (!description || last().value_or(*description).checkpoint == checkpoint) return;
  description->turn = turn_of_next(checkpoint);
  description->kept_at = now;
  description->write(files_, folder_of(checkpoint), /*replaces=*/true);
}

// A copy that hangs has its part open, and only this then frees the room. Some file systems count
// no links, so it also looks for the part's other names.
void KeptCheckpoints::empty_loan(const Stamp& checkpoint) const {
  for (const Name& other : {CheckpointFolder::folder_of(checkpoint), partial_folder_of(checkpoint),
                            folder_of(checkpoint)}) {
    if (files_.has(other)) return;
  }
  const Name loan = home_ / with_prefix(kLent, checkpoint);
  for (const std::string& part : files_.names_in(loan)) {
    if (const auto status = files_.status(loan / part); status && status->st_nlink == 1)
      files_.open(loan / part, O_WRONLY | O_TRUNC);
  }
}

// The renaming settles a race with a rank that completes it, and shows no reader half of one.
void KeptCheckpoints::remove(const Name& folder) const {
  const std::string name = folder.filename();
  const Stamp stamp =
      CheckpointFolder::checkpoint_in(name.substr(name.find("checkpoint-"))).value();
  if (name.starts_with(kLent)) empty_loan(stamp);
  const Name removed = home_ / with_prefix(kRemoved, stamp);
  // On a full disk there may be no room for a name. Without its description it is not listed.
  if (!files_.rename(folder, removed) && errno != ENOENT) {
    for (const char* ending : {"", ".copy"}) files_.unlink((folder / kDescription).concat(ending));
    files_.remove_all(folder);
  }
  files_.remove_all(removed);
}

void KeptCheckpoints::remove_partial(const Stamp& stamp) const { remove(partial_folder_of(stamp)); }

Name KeptCheckpoints::lend(const Stamp& checkpoint, const Name& part) const try {
  for (const Stamp& other : stamps(kLent)) {
    if (other != checkpoint) remove(home_ / with_prefix(kLent, other));
  }
  const Name loan = home_ / with_prefix(kLent, checkpoint) / part.filename();
  files_.make_folder(home_);
  files_.make_folder(loan.parent_path());
  files_.unlink(loan);
  return files_.link(part, loan) ? loan : part;
} catch (const std::system_error&) {
  return part;
}

void KeptCheckpoints::end_loan(const Stamp& checkpoint, const Name& part) const {
  files_.unlink(home_ / with_prefix(kLent, checkpoint) / part.filename());
}

void KeptCheckpoints::remove_partial_before(const Stamp& stamp,
                                            const std::optional<Stamp>& spared) const {
  for (const std::string_view prefix : {kRemoved, kPartial}) {
    for (const Stamp& found : stamps(prefix)) {
      if (found < stamp && found != spared) remove_partial(found);
    }
  }
  for (const Stamp& lent : stamps(kLent)) {
    if (lent.attempt < stamp.attempt && lent != spared) remove(home_ / with_prefix(kLent, lent));
  }
}

// One whose description cannot be read stays where its stamp puts it.
std::vector<Stamp> KeptCheckpoints::unheld() const {
  std::set<std::pair<std::uint64_t, Stamp>> ordered;
  std::uint64_t turn = 0;
  for (const Stamp& stamp : listed()) {
    if (const auto description = CheckpointDescription::read(files_, folder_of(stamp)))
      turn = description->turn;
    if (!files_.has(folder_of(stamp) / kHeld)) ordered.emplace(turn, stamp);
  }
  const auto in_order = std::views::values(ordered);
  return {in_order.begin(), in_order.end()};
}

void KeptCheckpoints::thin_out(std::size_t most, const std::optional<Stamp>& spared) const {
  std::vector<Stamp> older = unheld();
  std::erase(older, spared);
  if (older.size() <= most) return;
  files_.sync(home_);  // The newest may be listed by a renaming of another rank's.
  for (const Stamp& stamp : std::span(older).first(older.size() - most)) remove(folder_of(stamp));
}

// A folder's own time stands for its files', of which there may be thousands.
void KeptCheckpoints::touch_old_files() const try {
  const auto touch_if_old = [this](const Name& folder) {
    constexpr UnixSeconds kHalfADay = UnixSeconds{12} * 3600;
    const std::optional<struct stat> status = files_.status(folder);
    return status && status->st_mtime < unix_seconds_now() - kHalfADay && files_.touch(folder);
  };
  touch_if_old(home_);
  for (const Stamp& stamp : stamps("")) {
    if (!touch_if_old(folder_of(stamp))) continue;
    for (const std::string& name : files_.names_in(folder_of(stamp)))
      files_.touch(folder_of(stamp) / name);
  }
} catch (const std::system_error&) {
  return;  // Another rank may be removing one.
}

// It looks again after the listing, so that ranks which share the disk all remove the same one.
void KeptCheckpoints::leave_room(std::uintmax_t bytes) const try {
  if (files_.available_bytes() >= bytes) return;
  const std::vector<Stamp> listed = unheld();
  if (listed.empty()) return;
  files_.sync(home_);  // A journal frees the blocks only with its next commit.
  if (stamps(kRemoved).empty() && files_.available_bytes() < bytes)
    remove(folder_of(listed.front()));
} catch (const std::system_error&) {
  return;  // A save may succeed all the same.
}

std::vector<Name> KeptCheckpoints::dispensable() const try {
  std::vector<Name> folders;
  for (const Stamp& stamp : stamps(kRemoved))
    folders.push_back(home_ / with_prefix(kRemoved, stamp));
  for (const Stamp& stamp : unheld()) folders.push_back(folder_of(stamp));
  for (const Stamp& stamp : stamps(kPartial)) folders.push_back(partial_folder_of(stamp));
  for (const Stamp& stamp : stamps(kLent)) folders.push_back(home_ / with_prefix(kLent, stamp));
  return folders;
} catch (const std::system_error&) {
  return {};  // A save may succeed all the same.
}

std::uintmax_t KeptCheckpoints::dispensable_bytes() const {
  std::uintmax_t bytes = 0;
  for (const Name& folder : dispensable()) {
    for (const std::string& name : files_.names_in(folder)) {
      const std::optional<struct stat> status = files_.status(folder / name);
      if (status && status->st_nlink == 1) bytes += status->st_blocks * 512;
    }
  }
  return bytes;
}

void link_or_copy(const OpenFolder& files, const Name& from, const Name& to) {
  if (files.link(from, to) || errno == EEXIST) return;
  replace_file(files, to,
               [&](const Name& draft) { OpenStoredFile(files, from).copy_to(files, draft); });
}

void link_parts(const OpenFolder& files, const Name& from, const Name& to) {
  files.make_folder(to);
  for (const std::string& name : files.names_in(from)) {
    if (!CheckpointFolder::ranks_among({name}).empty()) link_or_copy(files, from / name, to / name);
  }
  files.sync(to);
  files.sync(to.parent_path());
}

bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace gridcast::storage
