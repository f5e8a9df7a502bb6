// When a checkpoint is also kept, or sent to the archive. storage/kept_checkpoints.hpp and
// storage/archive.hpp say how.
//
// Either happens unless some rank objects in the poll, so all ranks choose the same checkpoints,
// and one with a new disk follows those that remember. Neither adds a collective or a wait.
#include <numeric>

#include "checkpoint/disk_steps.hpp"
#include "storage/archive.hpp"

namespace gridcast::checkpoint {

// After a round that may have been left partial.
constexpr Duration kLongestPauseOfArchive = std::chrono::minutes(1);

bool DiskSteps::objects_to_keeping() const {
  return settings_.keep == 0 || storage::is_recent(state_.older->kept_at, settings_.keep_interval);
}

// So the ranks of one attempt are all in the same round, however slow some are.
bool DiskSteps::objects_to_archiving() const {
  const Duration pause = std::min(settings_.archive_interval, kLongestPauseOfArchive);
  return settings_.archive.empty() || !state_.archive_thread.wait({}) ||
         (state_.last_round && os::clock_now() < *state_.last_round + pause) ||
         storage::is_recent(state_.older->archive.archived_at, settings_.archive_interval);
}

// About what one checkpoint takes of this disk. Each rank looks before each of its two parts, so
// half of that stays free.
std::uintmax_t DiskSteps::room_to_leave() const {
  return 2 * std::reduce(store_.sizes.begin(), store_.sizes.end()) / ranks_ * state_.ranks_on_disk;
}

void DiskSteps::archive_if_due() noexcept {
  if (all_.objects_to_archiving != 0 || !state_.record->checkpoint || !state_.is_complete) return;
  state_.last_round = os::clock_now();
  const storage::ArchiveRound round{settings_.folder,
                                    settings_.archive,
                                    *state_.record,
                                    static_cast<std::uint64_t>(self_),
                                    std::max<std::size_t>(settings_.keep, 1),
                                    settings_.archive_interval};
  state_.archive_thread.post([round, older = state_.older, warn = settings_.log_warning] {
    try {
      storage::archive_part(round, older->archive, [&] {
        if (round.rank != 0) return;
        warn(
            fmt::format("the last checkpoint that was sent to {} lacks some ranks there. Do all "
                        "machines share that folder?",
                        round.archive.string()));
      });
    } catch (const std::exception& error) {
      warn(fmt::format("a checkpoint was not archived in {}: {}", round.archive.string(),
                       error.what()));
    }
  });
}

// Gives what the thread is to do once the record is confirmed, and what it replaces is removed.
std::function<void(const storage::CheckpointFolder&)> DiskSteps::thinning_out() const {
  return [record = *state_.record, most = settings_.keep, older = state_.older,
          on_confirmed = settings_.on_confirmed,
          self = static_cast<std::uint64_t>(self_)](const storage::CheckpointFolder& folder) {
    const storage::KeptCheckpoints kept(folder.files(), record.run);
    older->kept_at = kept.newest_kept_at();
    if (!record.checkpoint) return;
    const storage::Stamp& stamp = *record.checkpoint;
    const storage::PartId own{record.run, stamp, self};
    if (const auto status = folder.files().status(storage::CheckpointFolder::file_of(own)))
      on_confirmed(status->st_mtime);
    if (most > 0 && stamp.attempt == record.stamp.attempt && kept.lists(stamp)) kept.thin_out(most);
  };
}

}  // namespace gridcast::checkpoint
