#include "storage/kept_checkpoints.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <span>

#include "storage/checkpoint_folder.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::storage {
namespace {

using Name = OpenFolder::Name;

constexpr std::string_view kDescription = "description";
constexpr std::string_view kRemoved = "removed-";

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
      const StoredFile file = read_stored_file(files, (folder / kDescription).concat(ending));
      return base::decode<CheckpointDescription>(file.header);
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return std::nullopt;
}

void CheckpointDescription::write(const OpenFolder& files, const Name& folder) const {
  for (const char* ending : {"", ".copy"}) {
    const Name file = (folder / kDescription).concat(ending);
    if (files.has(file)) continue;
    replace_file(files, file, [&](const Name& draft) {
      write_stored_file(files, draft, base::encode(*this), {});
    });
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

bool KeptCheckpoints::lists_one_after(const AttemptId& attempt) const {
  return std::ranges::any_of(stamps(""), [&](const Stamp& it) { return it.attempt > attempt; });
}

UnixSeconds KeptCheckpoints::newest_kept_at() const {
  const std::vector<Stamp> listed = stamps("");
  if (listed.empty()) return 0;
  const auto description = CheckpointDescription::read(files_, folder_of(listed.back()));
  return description ? description->kept_at : 0;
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
    description.write(files_, partial);
    if (!files_.rename(partial, folder_of(description.checkpoint))) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot rename " + files_.path_of(partial).string());
    }
  } catch (const std::system_error&) {
    if (files_.has(partial)) throw;  // Otherwise another rank was first.
  }
  files_.sync(home_);
}

// The renaming settles a race with a rank that completes it, and shows no reader half of one.
void KeptCheckpoints::remove(const Name& folder, const Stamp& stamp) const {
  const Name removed = home_ / with_prefix(kRemoved, stamp);
  files_.rename(folder, removed);
  files_.remove_all(removed);
}

void KeptCheckpoints::remove_partial(const Stamp& stamp) const {
  remove(partial_folder_of(stamp), stamp);
}

void KeptCheckpoints::remove_partial_before(const Stamp& stamp,
                                            const std::optional<Stamp>& spared) const {
  for (const std::string_view prefix : {kRemoved, kPartial}) {
    for (const Stamp& found : stamps(prefix)) {
      if (found < stamp && found != spared) remove_partial(found);
    }
  }
}

std::vector<Stamp> KeptCheckpoints::unheld() const {
  std::vector<Stamp> listed = stamps("");
  std::erase_if(listed, [this](const Stamp& it) { return files_.has(folder_of(it) / kHeld); });
  return listed;
}

void KeptCheckpoints::thin_out(std::size_t most) const {
  const std::vector<Stamp> listed = unheld();
  if (listed.size() <= most) return;
  files_.sync(home_);  // The newest may be listed by a renaming of another rank's.
  for (const Stamp& stamp : std::span(listed).first(listed.size() - most))
    remove(folder_of(stamp), stamp);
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
  const Stamp& oldest = listed.front();
  if (stamps(kRemoved).empty() && files_.available_bytes() < bytes)
    remove(folder_of(oldest), oldest);
} catch (const std::system_error&) {
  return;  // A save may succeed all the same.
}

std::vector<Name> KeptCheckpoints::dispensable() const try {
  std::vector<Name> folders;
  for (const Stamp& stamp : stamps(kRemoved))
    folders.push_back(home_ / with_prefix(kRemoved, stamp));
  for (const Stamp& stamp : unheld()) folders.push_back(folder_of(stamp));
  for (const Stamp& stamp : stamps(kPartial)) folders.push_back(partial_folder_of(stamp));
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

bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace gridcast::storage
