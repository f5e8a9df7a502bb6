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
bool DiskSteps::objects_to_archiving() {
  if (settings_.archive.empty()) return true;
  if (!state_.last_round) return false;
  const Duration passed = os::clock_now() - *state_.last_round;
  if (state_.archive_thread.wait({}))
    return passed < std::min(settings_.archive_interval, kLongestPauseOfArchive);
  if (passed > settings_.disk_timeout && !std::exchange(state_.has_told_of_slow_round, true)) {
    settings_.log_warning(
        fmt::format("a copy to {} has not finished in `disk-timeout`. Nothing is archived until it "
                    "has",
                    settings_.archive.string()));
  }
  return true;
}

// About what one checkpoint takes of this disk. Each rank looks before each of its two parts, so
// half of that stays free.
std::uintmax_t DiskSteps::room_to_leave() const {
  return 2 * std::reduce(store_.sizes.begin(), store_.sizes.end()) / ranks_ * state_.ranks_on_disk;
}

void DiskSteps::archive_if_due() noexcept {
  // Only the rank that completes a round sees that at once.
  if (!settings_.archive.empty() &&
      std::exchange(state_.told_archived_at, all_.archived_at) != all_.archived_at) {
    settings_.on_archived(all_.archived_at);
  }
  if (all_.objects_to_archiving != 0 || !state_.record->checkpoint || !state_.is_complete ||
      storage::is_recent(all_.archived_at, settings_.archive_interval, all_.now)) {
    return;
  }
  state_.last_round = os::clock_now();
  state_.has_told_of_slow_round = false;
  const storage::ArchiveRound round{.disk = settings_.folder,
                                    .archive = settings_.archive,
                                    .rank = static_cast<std::uint64_t>(self_),
                                    .confirmed = *state_.record,
                                    .resumed_from = state_.resumed_from,
                                    .last_request = all_.last_request,
                                    .most = std::max<std::size_t>(settings_.keep, 1),
                                    .interval = settings_.archive_interval,
                                    .now = all_.now};
  state_.archive_thread.post([round = round, older = state_.older,
                              archive_part = settings_.archive_part,
                              on_archived = settings_.on_archived,
                              warn = settings_.log_warning]() mutable {
    const storage::Stamp checkpoint = round.confirmed.checkpoint.value();
    const auto part = storage::CheckpointFolder::file_of({0, checkpoint, round.rank});
    const std::uint64_t run = round.confirmed.run;
    // The run may replace the checkpoint meanwhile, however slow the archive is.
    round.part =
        storage::KeptCheckpoints(storage::OpenFolder(round.disk), run).lend(checkpoint, part);
    round.copied = older->copied;
    const storage::ArchiveReport report = archive_part(round);
    storage::KeptCheckpoints(storage::OpenFolder(round.disk), run).end_loan(checkpoint, part);
    if (report.archived_at != 0 || report.failure.empty()) older->archived_at = report.archived_at;
    on_archived(report.archived_at);
    older->copied = report.has_copied ? std::optional(checkpoint) : std::nullopt;
    if (report.was_left_partial && round.rank == 0) {
      warn(
          fmt::format("the last checkpoint that was sent to {} lacks some ranks there. Do all "
                      "machines share that folder?",
                      round.archive));
    }
    if (!report.failure.empty())
      warn(fmt::format("a checkpoint was not archived in {}: {}", round.archive, report.failure));
  });
}

// Gives what the thread is to do once the record is confirmed, and what it replaces is removed.
std::function<void(const storage::CheckpointFolder&)> DiskSteps::thinning_out() const {
  const storage::DiskRecord& record = *state_.record;
  // A restore may write its state again, and that is no other checkpoint.
  const auto save = state_.saves.find(record.checkpoint.value_or(storage::Stamp()));
  const bool is_new = save != state_.saves.end() && save->second != 0;
  return [record, most = is_new ? settings_.keep : 0, older = state_.older,
          on_confirmed = settings_.on_confirmed,
          self = static_cast<std::uint64_t>(self_)](const storage::CheckpointFolder& folder) {
    const storage::KeptCheckpoints kept(folder.files(), record.run);
    const std::optional<storage::CheckpointDescription> last = kept.last();
    older->kept_at = last ? last->kept_at : 0;
    if (!record.checkpoint) return;
    const storage::Stamp& stamp = *record.checkpoint;
    const storage::PartId own{record.run, stamp, self};
    if (const auto status = folder.files().status(storage::CheckpointFolder::file_of(own)))
      on_confirmed(status->st_mtime);
    if (most > 0) kept.thin_out(most, stamp);
    if (last && last->checkpoint != stamp) kept.put_last(stamp, last->kept_at);
  };
}

}  // namespace gridcast::checkpoint
