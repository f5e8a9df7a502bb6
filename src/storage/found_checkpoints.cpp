#include "storage/found_checkpoints.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace gridcast::storage {
namespace {

namespace fs = std::filesystem;
using File = FoundCheckpoint::File;
using Kind = FoundCheckpoint::Kind;

bool may_exist(const fs::path& file) {
  std::error_code error;
  return fs::exists(file, error) || error;
}

// What the folder of this name holds, if it is one of KeptCheckpoints.
std::optional<Kind> kind_within(std::string_view name) {
  if (CheckpointFolder::run_in(name, KeptCheckpoints::kOnADisk) != 0) return Kind::kept;
  if (CheckpointFolder::run_in(name, KeptCheckpoints::kInAnArchive) != 0) return Kind::archived;
  return std::nullopt;
}

Kind kind_of_folder(const fs::path& checkpoint) {
  return kind_within(fs::canonical(checkpoint).parent_path().filename().string())
      .value_or(Kind::copied);
}

// One disk may describe a checkpoint of which another only has parts, so parts are sought last.
class Search {
 public:
  explicit Search(const std::vector<fs::path>& folders) {
    for (const fs::path& folder : folders) look_in(folder);
  }

  void look_in(const fs::path& given) {
    const OpenFolder files(given);
    if (!files.has({})) throw std::invalid_argument(given.string() + " is no folder");
    if (const auto kind = kind_within(fs::canonical(given).filename().string())) {
      look_among_kept(given, *kind);
    } else {
      look_at_disk(given);
    }
    look_for_copy(files);
  }

  std::vector<FoundCheckpoint> finish() {
    std::vector<FoundCheckpoint> all;
    for (auto& [key, checkpoint] : found_ | std::views::reverse) {
      if (newest_.contains(key.first) && key.second == newest_[key.first].second)
        checkpoint.kinds.insert(Kind::newest);
      checkpoint.is_requested = requested_.contains(key.second);
      if (checkpoint.kinds.empty()) continue;  // Only a disk that is behind has it as its newest.
      std::map<std::uint64_t, std::uintmax_t> sizes;
      for (const Folder& folder : folders_) {
        if (folder.checkpoint == key.second) add_parts(checkpoint, folder, sizes);
      }
      for (const auto& [rank, size] : sizes) checkpoint.bytes += size;
      all.push_back(std::move(checkpoint));
    }
    order_the_archived(all);
    // After going back, a run's newest is not its last. But a disk may be stale, and then an
    // archive or a copy has one that was written after its record.
    std::map<std::uint64_t, Stamp> elsewhere;  // By run, the last.
    for (const FoundCheckpoint& it : all) {
      if (it.kinds.contains(Kind::archived) || it.kinds.contains(Kind::copied))
        elsewhere.emplace(it.description.run, it.description.checkpoint);
    }
    std::ranges::stable_partition(all, [&](const FoundCheckpoint& it) {
      const std::uint64_t run = it.description.run;
      return newest_.contains(run) && elsewhere[run] > newest_.at(run).first
                 ? it.description.checkpoint == elsewhere[run]
                 : it.kinds.contains(Kind::newest);
    });
    return all;
  }

  // After finish(): whatever may hide a checkpoint that is newer than `chosen`.
  std::vector<std::string> doubts_of(const FoundCheckpoint* chosen) const {
    std::vector<std::string> lines;
    for (const auto& [stamp, line] : unread_records_) {
      const auto is_as_new = [&stamp = stamp](const auto& it) { return it.second.first >= stamp; };
      if (std::ranges::none_of(newest_, is_as_new)) lines.push_back(line);
    }
    if (chosen != nullptr && chosen->kinds.contains(Kind::newest)) return lines;
    // Only descriptions tell where stamps do not give the order.
    const bool do_stamps_tell =
        std::ranges::none_of(turns_, [](auto& it) { return it.second > 0; });
    for (const auto& [stamp, line] : undescribed_) {
      const auto is_it = [&stamp = stamp](const auto& it) { return it.first.second == stamp; };
      const bool is_older = chosen != nullptr && do_stamps_tell && stamp != Stamp() &&
                            stamp < chosen->description.checkpoint;
      if (!is_older && std::ranges::none_of(found_, is_it)) lines.push_back(line);
    }
    return lines;
  }

  std::vector<std::string> flaws() const {
    std::vector<std::string> lines;
    for (const auto* kind : {&unread_records_, &undescribed_}) {
      for (const auto& [stamp, line] : *kind) lines.push_back(line);
    }
    return lines;
  }

 private:
  struct Folder {
    fs::path path;
    Stamp checkpoint;
  };

  void note(const CheckpointDescription& description, std::optional<Kind> kind) {
    FoundCheckpoint& checkpoint = found_[{description.run, description.checkpoint}];
    if (checkpoint.kinds.empty()) checkpoint.description = description;
    if (kind) checkpoint.kinds.insert(*kind);
    if (kind == Kind::archived) turns_[description.checkpoint] = description.turn;
  }

  // They change places only among themselves.
  void order_the_archived(std::vector<FoundCheckpoint>& all) {
    auto places = all | std::views::filter([this](const FoundCheckpoint& it) {
                    return turns_.contains(it.description.checkpoint);
                  });
    std::vector<FoundCheckpoint> archived(places.begin(), places.end());
    std::ranges::stable_sort(archived, std::greater(), [this](const FoundCheckpoint& it) {
      return std::pair(it.description.run, turns_[it.description.checkpoint]);
    });
    std::ranges::move(archived, places.begin());
  }

  // A folder may be a copy, and a run's disk or an archive as well.
  void look_for_copy(const OpenFolder& files) {
    const std::vector<std::string> names = files.names_in();
    const auto description = CheckpointDescription::read(files, {});
    if (!description) {
      const auto is_one = [&](const std::string& name) {
        return CheckpointDescription::is_named(name) && may_be_stored_file(files, name);
      };
      if (std::ranges::any_of(names, is_one))
        undescribed_.emplace(Stamp(), files.path().string() + " has no whole description");
      return;
    }
    note(*description, kind_of_folder(files.path()));
    folders_.push_back({files.path(), description->checkpoint});
    const auto is_of_another_run = [&](const std::string& name) {
      const std::uint64_t run =
          std::max(CheckpointFolder::run_in(name, "run-"),
                   CheckpointFolder::run_in(name, KeptCheckpoints::kInAnArchive));
      return run != 0 && run != description->run;
    };
    if (std::ranges::any_of(names, is_of_another_run))
      found_[{description->run, description->checkpoint}].is_stray = true;
  }

  void look_at_disk(const fs::path& given) {
    const CheckpointFolder disk(given);
    const std::optional<DiskRecord> record = newest_record_in(disk);
    if (record && record->checkpoint) {
      note(CheckpointDescription::of(*record), {});
      newest_[record->run] = std::max(newest_[record->run], {record->stamp, *record->checkpoint});
    }
    requested_.merge(disk.requested_checkpoints());
    for (const std::string& name : disk.files().names_in()) {
      if (const auto stamp = CheckpointFolder::checkpoint_in(name))
        folders_.push_back({given / name, *stamp});
      const std::optional<Kind> kind = kind_within(name);
      if (kind == Kind::kept && disk.list().newest_record == Stamp())
        unread_records_.emplace(Stamp(),
                                given.string() + " has no `confirmed-` file that can be read");
      if (kind && fs::is_directory(given / name)) look_among_kept(given / name, *kind);
    }
  }

  // A live run may replace it between the listing and the reading.
  std::optional<DiskRecord> newest_record_in(const CheckpointFolder& disk) {
    Stamp tried;
    std::string flaw;
    for (Stamp stamp; (stamp = disk.list().newest_record) != tried; tried = stamp) {
      try {
        return disk.read_record(stamp);
      } catch (const std::runtime_error& error) {
        flaw = (disk.path() / CheckpointFolder::file_of(stamp)).string() + " " + error.what();
      }
    }
    if (tried != Stamp()) unread_records_.emplace(tried, flaw);
    return std::nullopt;
  }

  void look_among_kept(const fs::path& home, Kind kind) {
    const OpenFolder files(home);
    for (const std::string& name : files.names_in()) {
      const bool is_partial = name.starts_with(KeptCheckpoints::kPartial);
      const std::optional<Stamp> stamp = CheckpointFolder::checkpoint_in(
          std::string_view(name).substr(is_partial ? KeptCheckpoints::kPartial.size() : 0));
      if (!stamp) continue;
      folders_.push_back({home / name, *stamp});
      if (is_partial) continue;
      if (const auto description = CheckpointDescription::read(files, name)) {
        note(*description, kind);
      } else if (files.has(name)) {
        undescribed_.emplace(*stamp, (home / name).string() + " has no whole description");
      }
    }
  }

  static void add_parts(FoundCheckpoint& checkpoint, const Folder& folder,
                        std::map<std::uint64_t, std::uintmax_t>& sizes) try {
    const OpenFolder files(folder.path);
    FoundCheckpoint::Place place{folder.path, {}};
    for (const std::string& name : files.names_in()) {
      checkpoint.is_held = checkpoint.is_held || name == KeptCheckpoints::kHeld;
      for (const std::uint64_t rank : CheckpointFolder::ranks_among({name})) {
        const std::optional<struct stat> status = files.status(name);
        if (!status && errno != ENOENT)
          throw std::system_error(errno, std::generic_category(),
                                  "cannot read " + files.path_of(name).string());
        if (!status || rank >= checkpoint.description.ranks) continue;
        place.ranks.insert(rank);
        sizes[rank] = status->st_size;
        if (checkpoint.description.saved_at == 0)
          checkpoint.description.saved_at = status->st_mtime;
      }
    }
    checkpoint.places.push_back(std::move(place));
  } catch (const std::system_error& error) {
    // On NFS, one that a live run has just removed is stale.
    if (error.code().value() != ESTALE) checkpoint.unread.emplace_back(error.what());
  }

  std::map<std::pair<std::uint64_t, Stamp>, FoundCheckpoint> found_;  // By run and stamp.
  std::map<std::uint64_t, std::pair<Stamp, Stamp>> newest_;  // By run: a record, and what it names.
  std::vector<Folder> folders_;
  std::multimap<Stamp, std::string> unread_records_;
  std::multimap<Stamp, std::string> undescribed_;
  std::map<Stamp, std::uint64_t> turns_;  // Of those in an archive.
  std::set<Stamp> requested_;
};

std::vector<std::uint64_t> ranks_outside(const std::set<std::uint64_t>& here, std::uint64_t ranks) {
  std::vector<std::uint64_t> missing;
  for (std::uint64_t rank = 0; rank < ranks; ++rank) {
    if (!here.contains(rank)) missing.push_back(rank);
  }
  return missing;
}

}  // namespace

std::vector<std::uint64_t> FoundCheckpoint::missing_ranks() const {
  std::set<std::uint64_t> here;
  for (const Place& place : places) here.insert(place.ranks.begin(), place.ranks.end());
  return ranks_outside(here, description.ranks);
}

std::vector<fs::path> FoundCheckpoint::files_of(std::uint64_t rank) const {
  std::vector<fs::path> files;
  for (const Place& place : places) {
    if (!place.ranks.contains(rank)) continue;
    for (const bool is_copy : {false, true}) {
      fs::path file = place.folder / CheckpointFolder::file_of({.rank = rank}, is_copy).filename();
      if (may_exist(file)) files.push_back(std::move(file));
    }
  }
  return files;
}

std::vector<File> FoundCheckpoint::open_files_of(std::uint64_t rank) const {
  const PartId id{description.run, description.checkpoint, rank};
  std::vector<File> files;
  for (const fs::path& path : files_of(rank)) {
    try {
      OpenStoredFile part(OpenFolder(path.parent_path()), path.filename());
      if (base::decode<PartId>(part.header()) != id)
        throw std::runtime_error("is of another rank or checkpoint");
      files.push_back({path, std::move(part), {}});
    } catch (const std::runtime_error& error) {
      if (may_exist(path)) files.push_back({path, {}, error.what()});
    }
  }
  return files;
}

void FoundCheckpoint::use_part_among(std::span<const File> files, std::uint64_t rank,
                                     const std::function<void(const OpenStoredFile&)>& use) const {
  std::string flaw = unread.empty() ? "no file of it is here" : unread.front();
  for (const File& file : files) {
    try {
      if (!file.open) throw std::runtime_error(file.flaw);
      return use(*file.open);
    } catch (const std::system_error&) {
      throw;
    } catch (const std::runtime_error& error) {
      flaw = fmt::format("{} {}", file.path.string(), error.what());
    }
  }
  throw std::runtime_error(
      fmt::format("rank {}'s part of {} is not whole: {}", rank, name(), flaw));
}

std::vector<FoundCheckpoint> find_checkpoints(const std::vector<fs::path>& folders,
                                              std::vector<std::string>* flaws) {
  Search search(folders);
  std::vector<FoundCheckpoint> found = search.finish();
  if (flaws != nullptr) *flaws = search.flaws();
  return found;
}

FoundCheckpoint choose_checkpoint(const std::vector<fs::path>& folders, std::string_view name) {
  Search search(folders);
  std::vector<FoundCheckpoint> found = search.finish();
  if (name.empty()) {
    if (!std::ranges::all_of(found, &FoundCheckpoint::is_stray))
      std::erase_if(found, std::mem_fn(&FoundCheckpoint::is_stray));
    const auto flaws = search.doubts_of(found.empty() ? nullptr : &found.front());
    if (!flaws.empty())
      throw std::invalid_argument(flaws.front() +
                                  ", so the newest is not known. Name a checkpoint");
  }
  std::erase_if(found,
                [&](const FoundCheckpoint& it) { return !name.empty() && it.name() != name; });
  const std::string where = folders.size() == 1 ? folders.front().string() : "those folders";
  if (found.empty()) {
    throw std::invalid_argument(
        fmt::format("there is no {} in {}", name.empty() ? "checkpoint" : name, where));
  }
  const auto run_of = [](const FoundCheckpoint& it) { return it.description.run; };
  if (std::ranges::count(found, run_of(found.front()), run_of) != std::ssize(found)) {
    throw std::invalid_argument(fmt::format(
        "there are checkpoints of several runs in {}. Name the folder of one, which `gridcast "
        "checkpoints` shows",
        where));
  }
  return std::move(found.front());
}

OpenCheckpoint::OpenCheckpoint(const std::vector<fs::path>& folders, FoundCheckpoint found,
                               bool may_take_next)
    : found_(std::move(found)) {
  constexpr int kMostTries = 100;
  const bool follows = may_take_next && found_.kinds.contains(Kind::newest);
  for (int tries = 1; !open_files() && tries < kMostTries; ++tries) {
    std::vector<FoundCheckpoint> now = find_checkpoints(folders);
    const auto same = std::ranges::find_if(now, [&](const FoundCheckpoint& it) {
      return it.description.run == found_.description.run &&
             (follows ? it.kinds.contains(Kind::newest) : it.name() == found_.name());
    });
    if (same == now.end()) throw CheckpointRemoved(found_.name() + " has just been removed");
    if (same->places == found_.places) return;
    found_ = std::move(*same);
  }
}

// Returns whether each rank has one.
bool OpenCheckpoint::open_files() {
  files_.clear();
  bool has_all = true;
  for (std::uint64_t rank = 0; rank < found_.description.ranks; ++rank) {
    std::vector<File> files = found_.open_files_of(rank);
    has_all = has_all && !files.empty();
    if (!files.empty()) files_[rank] = std::move(files);
  }
  return has_all;
}

std::vector<std::string> OpenCheckpoint::flaws() const {
  std::vector<std::string> lines = found_.unread;
  for (const std::uint64_t rank : std::views::iota(std::uint64_t{0}, found_.description.ranks)) {
    const auto has_it = [rank](const auto& place) { return place.ranks.contains(rank); };
    if (!files_.contains(rank) && std::ranges::any_of(found_.places, has_it))
      lines.push_back(fmt::format("rank {}'s part has gone", rank));
  }
  for (const auto& [rank, files] : files_) {
    for (const File& file : files) {
      try {
        if (!file.open) throw std::runtime_error(file.flaw);
        file.open->read_body([](std::span<const std::byte> /*piece*/) {});
      } catch (const std::runtime_error& error) {
        lines.push_back(fmt::format("{} {}", file.path.string(), error.what()));
      }
    }
  }
  return lines;
}

void OpenCheckpoint::use_part(std::uint64_t rank,
                              const std::function<void(const OpenStoredFile&)>& use) const {
  const auto files = files_.find(rank);
  found_.use_part_among(files == files_.end() ? std::span<const File>() : files->second, rank, use);
}

void OpenCheckpoint::copy_parts(const OpenFolder& files, const OpenFolder::Name& folder,
                                const CheckpointDescription& as) const {
  std::string flaw;
  for (const std::uint64_t rank : files_ | std::views::keys) {
    const PartId id{as.run, as.checkpoint, rank};
    try {
      use_part(rank, [&](const OpenStoredFile& part) {
        replace_file(
            files, folder / CheckpointFolder::file_of(id).filename(),
            [&](const OpenFolder::Name& draft) { part.copy_to(files, draft, base::encode(id)); });
      });
    } catch (const std::system_error&) {
      throw;
    } catch (const std::runtime_error& error) {
      flaw = error.what();  // Another disk may add that part, and lack the rest.
    }
  }
  files.sync(folder);
  if (!flaw.empty()) throw std::runtime_error(flaw);
}

// The description comes first, so that a copy that is cut short shows what it lacks.
std::vector<std::uint64_t> OpenCheckpoint::copy_out(const fs::path& folder) const {
  CheckpointDescription description = found_.description;
  description.turn = 0;
  const OpenFolder files(folder);
  files.make();
  const auto is_draft = [](std::string_view name) { return name.starts_with(kDraftPrefix); };
  // In this order, since another machine may be adding its own parts.
  const bool was_empty = std::ranges::all_of(files.names_in(), is_draft);
  const std::optional<CheckpointDescription> there = CheckpointDescription::read(files, {});
  if (there ? there->run != description.run || there->checkpoint != description.checkpoint
            : !was_empty) {
    throw std::invalid_argument(fmt::format("{} holds something else than {}. Nothing was changed",
                                            folder.string(), found_.name()));
  }
  files.sync_those_above();
  description.write(files, {});
  copy_parts(files, {}, description);
  std::vector<std::uint64_t> missing =
      ranks_outside(CheckpointFolder::ranks_among(files.names_in()), description.ranks);
  if (!missing.empty() && !found_.unread.empty()) throw std::runtime_error(found_.unread.front());
  return missing;
}

void hold_checkpoint(const fs::path& folder) {
  const OpenFolder files(folder);
  if (kind_of_folder(folder) == Kind::copied || files.has(KeptCheckpoints::kHeld)) return;
  os::checked(files.open(KeptCheckpoints::kHeld, O_RDONLY | O_CREAT).get(),
              files.path_of(KeptCheckpoints::kHeld).c_str());
  files.sync();
}

bool release_checkpoint(const FoundCheckpoint& checkpoint) {
  bool has_changed = false;
  for (const FoundCheckpoint::Place& place : checkpoint.places) {
    if (!fs::remove(place.folder / KeptCheckpoints::kHeld)) continue;
    OpenFolder(place.folder).sync();
    has_changed = true;
  }
  return has_changed;
}

}  // namespace gridcast::storage
