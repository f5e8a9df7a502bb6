#include "storage/going_back.hpp"

#include <fmt/format.h>

namespace gridcast::storage {
namespace {

using Name = OpenFolder::Name;

// Disks that had the same record get the same stamp, and one that was behind stays behind.
Stamp stamp_after(Stamp last) {
  constexpr std::uint64_t kPastEveryCall = std::uint64_t{1} << 63U;
  last.call = last.call < kPastEveryCall ? last.call + kPastEveryCall : last.call + 1;
  return last;
}

void link_parts(const OpenFolder& files, const Name& from, const Name& to) {
  files.make_folder(to);
  for (const std::string& name : files.names_in(from)) {
    if (!CheckpointFolder::ranks_among({name}).empty()) link_or_copy(files, from / name, to / name);
  }
  files.sync(to);
  files.sync(to.parent_path());
}

void keep(const CheckpointDescription& description, const OpenFolder& files) {
  const KeptCheckpoints kept(files, description.run);
  const Stamp& stamp = description.checkpoint;
  if (kept.lists(stamp)) return;
  kept.begin(stamp);
  link_parts(files, CheckpointFolder::folder_of(stamp), kept.partial_folder_of(stamp));
  kept.complete(stamp, description);
}

}  // namespace

CheckpointDescription checkpoint_on_disk(const CheckpointFolder& disk, std::string_view name) {
  const Stamp stamp = CheckpointFolder::checkpoint_in(name).value();
  const KeptCheckpoints kept(disk.files(), disk.list().run);
  if (const auto description = CheckpointDescription::read(disk.files(), kept.folder_of(stamp)))
    return *description;
  // The power may have failed before this disk listed it.
  for (const DiskRecord& record : disk.read_records()) {
    if (record.checkpoint == stamp) return CheckpointDescription::of(record);
  }
  throw std::invalid_argument(fmt::format(
      "--source: {} has no {}, and nothing was changed. If other disks have all its parts, give "
      "this one the same command without --source",
      disk.path().string(), name));
}

void go_back_to(const CheckpointDescription& older, const CheckpointFolder& disk,
                const AttemptId& writer) {
  const OpenFolder& files = disk.files();
  const Name folder = KeptCheckpoints(files, older.run).folder_of(older.checkpoint);
  // Before any write, since one that lacks room removes the oldest that is not held.
  if (files.has(folder)) hold_checkpoint(files.path_of(folder));
  const Listing found = disk.claim(older.run, writer);
  const std::vector<DiskRecord> records = disk.read_records();
  if (records.empty() || records.back().stamp != found.newest_record) {
    throw std::runtime_error(disk.path().string() +
                             " has no newest `confirmed-` file that can be read");
  }
  // The newest record may never have been confirmed, and then the one before counts.
  for (const DiskRecord& record : records) {
    if (record.checkpoint) keep(CheckpointDescription::of(record), files);
  }
  keep(older, files);
  hold_checkpoint(files.path_of(folder));
  link_parts(files, folder, CheckpointFolder::folder_of(older.checkpoint));
  DiskRecord record = records.back();
  record.stamp = stamp_after(record.stamp);
  record.checkpoint = older.checkpoint;
  record.ranks = older.ranks;
  record.layout = older.layout;
  record.names = older.names;
  disk.write_record(record, found.disk, writer);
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
