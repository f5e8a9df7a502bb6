#include "storage/going_back.hpp"

namespace gridcast::storage {

using Name = OpenFolder::Name;

std::vector<BackRequest> requests_on(const CheckpointFolder& disk) {
  std::vector<BackRequest> requests;
  for (const Stamp& checkpoint : disk.requested_checkpoints())
    requests.push_back({checkpoint, description_on(disk, checkpoint)});
  return requests;
}

std::optional<CheckpointDescription> description_on(const CheckpointFolder& disk,
                                                    const Stamp& checkpoint) {
  const KeptCheckpoints kept(disk.files(), disk.list().run);
  if (auto description = CheckpointDescription::read(disk.files(), kept.folder_of(checkpoint)))
    return description;
  // The power may have failed before this disk listed it.
  for (const DiskRecord& record : disk.read_records()) {
    if (record.checkpoint == checkpoint) return CheckpointDescription::of(record);
  }
  return std::nullopt;
}

void hold_source(const Stamp& checkpoint, const CheckpointFolder& disk, std::uint64_t run) {
  const OpenFolder& files = disk.files();
  const KeptCheckpoints kept(files, run);
  const Name folder = kept.folder_of(checkpoint);
  // Before any write, since one that lacks room removes the oldest that is not held.
  if (files.has(folder)) hold_checkpoint(files.path_of(folder));
  if (const auto description = description_on(disk, checkpoint)) disk.keep(*description);
  // Another disk may describe what is only partial here.
  const Name parts = files.has(folder) ? folder : kept.partial_folder_of(checkpoint);
  if (files.has(parts)) {
    hold_checkpoint(files.path_of(parts));
    with_room(files, run,
              [&] { link_parts(files, parts, CheckpointFolder::folder_of(checkpoint)); });
  }
}

void request_going_back(const Stamp& checkpoint, const CheckpointFolder& disk, std::uint64_t run,
                        const AttemptId& command) {
  const std::vector<DiskRecord> records = disk.read_records();
  const bool is_read = !records.empty() && records.back().stamp == disk.list().newest_record;
  if (is_read && !records.back().checkpoint) {
    throw std::invalid_argument(
        "--source: the run in " + disk.path().string() +
        " has no checkpoint yet, and nothing was changed. To begin from an "
        "archive or a copy, give its folder, and an empty --checkpoint-folder");
  }
  const bool is_newest = is_read && records.back().checkpoint == checkpoint;
  // The first keeps the claim from taking its room, and the second is safe from an older attempt.
  if (!is_newest) hold_source(checkpoint, disk, run);
  disk.claim(run, command);
  if (!is_newest) hold_source(checkpoint, disk, run);
  disk.write_request(run, command, checkpoint);
}

void begin_run_from(const OpenCheckpoint& source, const CheckpointFolder& disk,
                    const AttemptId& writer) {
  const Listing found = disk.list();
  CheckpointDescription first = source.found().description;
  first.run = found.run;
  first.checkpoint = {writer, found.newest_record.call + 1};
  const Name folder = CheckpointFolder::folder_of(first.checkpoint);
  disk.files().remove_all(folder);
  disk.files().make_folder(folder);
  source.copy_parts(disk.files(), folder, first);
  disk.files().sync();
  disk.write_record({first.run,
                     {writer, first.checkpoint.call + 1},
                     first.checkpoint,
                     first.ranks,
                     first.layout,
                     {{found.disk}},
                     first.names},
                    found.disk);
}

}  // namespace gridcast::storage
