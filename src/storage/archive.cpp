#include "storage/archive.hpp"

#include "storage/checkpoint_folder.hpp"

namespace gridcast::storage {
namespace {

OpenStoredFile open_part(const ArchiveRound& round, const PartId& id) try {
  OpenStoredFile part(OpenFolder(round.disk), round.part);
  if (base::decode<PartId>(part.header()) != id)
    throw std::runtime_error("is of another rank or checkpoint");
  return part;
} catch (const std::runtime_error& error) {
  throw std::runtime_error(round.disk + "/" + round.part + " " + error.what());
}

// As after a backup was put back, or after going back, if no attempt since has made a copy.
bool has_run_left(const CheckpointDescription& archived, const ArchiveRound& round) {
  const Stamp& it = archived.checkpoint;
  return it.attempt != round.confirmed.stamp.attempt && it != round.resumed_from &&
         (it > round.resumed_from || it.attempt.number < round.last_request);
}

void take_part(const ArchiveRound& round, ArchiveReport& report) {
  const DiskRecord& record = round.confirmed;
  const PartId id{record.run, record.checkpoint.value(), round.rank};
  const OpenStoredFile part = open_part(round, id);
  const OpenFolder files(round.archive);
  files.make();
  const KeptCheckpoints archive(files, record.run, KeptCheckpoints::kInAnArchive);
  const std::optional<CheckpointDescription> last = archive.last();
  if (last && !has_run_left(*last, round)) report.archived_at = last->kept_at;
  report.was_left_partial = round.copied && !archive.lists(*round.copied);
  if (is_recent(report.archived_at, round.interval, round.now)) return;
  // A round that was slow must not put its state after those of a later attempt.
  const auto is_superseded = [&] {
    return CheckpointFolder(round.disk).list().newest_claim > record.stamp.attempt;
  };
  if (archive.lists(id.checkpoint)) {
    if (!last || last->checkpoint == id.checkpoint || is_superseded()) return;
    archive.put_last(id.checkpoint, round.now);
    report.archived_at = round.now;
    return;
  }
  if (!last) files.sync_those_above();
  archive.remove_partial_before(record.stamp);
  archive.begin(record.stamp);
  const OpenFolder::Name partial = archive.partial_folder_of(record.stamp);
  replace_file(files, partial / CheckpointFolder::file_of(id).filename(),
               [&](const OpenFolder::Name& draft) { part.copy_to(files, draft); });
  report.has_copied = true;
  if (CheckpointFolder::ranks_among(files.names_in(partial)).size() < record.ranks ||
      is_superseded()) {
    return;
  }
  CheckpointDescription description = CheckpointDescription::of(record);
  description.kept_at = round.now;
  archive.complete(record.stamp, description);
  report.archived_at = round.now;
  archive.thin_out(round.most);
}

}  // namespace

bool is_recent(UnixSeconds time, Duration interval, UnixSeconds now) {
  const auto passed = static_cast<double>(now) - static_cast<double>(time);
  return time != 0 && std::abs(passed) < std::chrono::duration<double>(interval).count();
}

ArchiveReport archive_part(const ArchiveRound& round) {
  ArchiveReport report;
  try {
    take_part(round, report);
  } catch (const std::exception& error) {
    report.failure = error.what();
  }
  return report;
}

}  // namespace gridcast::storage
