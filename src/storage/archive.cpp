#include "storage/archive.hpp"

#include "storage/checkpoint_folder.hpp"

namespace gridcast::storage {
namespace {

OpenStoredFile open_part(const ArchiveRound& round, const OpenFolder::Name& part) try {
  return {OpenFolder(round.disk), part};
} catch (const std::runtime_error& error) {
  throw std::runtime_error((round.disk / part).string() + " " + error.what());
}

}  // namespace

bool is_recent(UnixSeconds time, Duration interval) {
  const auto passed = static_cast<double>(unix_seconds_now()) - static_cast<double>(time);
  return time != 0 && std::abs(passed) < std::chrono::duration<double>(interval).count();
}

void archive_part(const ArchiveRound& round, ArchiveProgress& progress,
                  const std::function<void()>& on_partial) {
  const DiskRecord& record = round.confirmed;
  const PartId id{record.run, record.checkpoint.value(), round.rank};
  const OpenFolder::Name name = CheckpointFolder::file_of(id);
  // Once it is open, the run may replace the checkpoint, however slow the archive is.
  const OpenStoredFile part = open_part(round, name);
  if (base::decode<PartId>(part.header()) != id)
    throw std::runtime_error((round.disk / name).string() + " is of another rank or checkpoint");

  const OpenFolder files(round.archive);
  files.make();
  const KeptCheckpoints archive(files, record.run, KeptCheckpoints::kInAnArchive);
  const UnixSeconds newest = archive.newest_kept_at();
  progress.archived_at = newest;
  if (const auto last = std::exchange(progress.copied, {}); last && !archive.lists(*last))
    on_partial();
  if (is_recent(newest, round.interval) || archive.lists(id.checkpoint)) return;
  // The copy would count as the oldest, and be thinned out at once.
  if (archive.lists_one_after(record.stamp.attempt)) {
    throw std::runtime_error(
        "it has a later attempt's, as after a backup was put back. Give the run another archive");
  }
  if (newest == 0) files.sync_those_above();
  archive.remove_partial_before(record.stamp);
  archive.begin(record.stamp);
  const OpenFolder::Name partial = archive.partial_folder_of(record.stamp);
  replace_file(files, partial / name.filename(),
               [&](const OpenFolder::Name& draft) { part.copy_to(files, draft); });
  progress.copied = id.checkpoint;
  if (CheckpointFolder::ranks_among(files.names_in(partial)).size() < record.ranks) return;
  archive.complete(record.stamp, CheckpointDescription::of(record));
  archive.thin_out(round.most);
  progress.archived_at = unix_seconds_now();
}

}  // namespace gridcast::storage
