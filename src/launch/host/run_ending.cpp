#include "launch/host/run_ending.hpp"

namespace gridcast::launch {
namespace {

constexpr std::size_t kTicksForOthers = 100;
constexpr std::size_t kTicksForDisk = 400;
constexpr std::size_t kRetryTicks = 40;

}  // namespace

RunEnding::RunEnding(const HeldPlace& launcher, std::uint64_t run, storage::AttemptId attempt,
                     storage::RunState state, bool is_recorded_elsewhere)
    : launcher_(launcher), disk_(launcher.disk), run_(run), attempt_(attempt), state_(state) {
  if (!is_recorded_elsewhere) launcher.job.named->records_the_end = true;
  if (is_recorded_elsewhere) {
    launcher.job.named->state = state;
  } else if (state == storage::RunState::finished) {
    launcher.job.named->unrecorded_finish = {run, attempt};
  }
}

bool RunEnding::is_overtaken() const {
  const HeardOffer* heard = launcher_.gossip.newest_offer();
  const auto has_newer_claim = [this](const LauncherStatus& status) {
    return status.named.disk.listing.run == run_ &&
           status.named.disk.listing.newest_claim > attempt_;
  };
  return (heard && heard->offer.run == run_ && heard->offer.attempt > attempt_) ||
         std::ranges::any_of(launcher_.statuses(), has_newer_claim) ||
         disk_.view().report.listing.newest_claim > attempt_;
}

bool RunEnding::has_written(const LauncherStatus& status) const {
  return status.named.has_ended && status.named.disk.state() == state_;
}

bool RunEnding::is_on_a_majority() const {
  std::vector<bool> written;
  for (const LauncherStatus& status : launcher_.statuses()) {
    if (status.named.is_end_recorded && has_written(status)) return true;
    written.push_back(has_written(status));
  }
  return lack_of_majority(launcher_, written, false, /*is_live=*/true).empty();
}

bool RunEnding::may_write() {
  std::vector<bool> ending;
  storage::Listing newest;
  bool is_written = launcher_.job.named->state == state_;
  for (const LauncherStatus& status : launcher_.statuses()) {
    const DiskReport& disk = status.named.disk;
    ending.push_back(status.named.is_ending);
    is_written = is_written || has_written(status);
    if (disk.listing.newest_claim > newest.newest_claim) newest = disk.listing;
  }
  if (state_ == storage::RunState::stopped && !is_written &&
      (disk_.view().report.command != launcher_.own.named.command ||
       !lack_of_majority(launcher_, ending, false, /*is_live=*/true).empty())) {
    return false;
  }
  if (run_ == 0) std::tie(run_, attempt_) = std::pair(newest.run, newest.newest_claim);
  return true;
}

void RunEnding::note_if_recorded() {
  AttemptStatus& own = launcher_.own.named;
  NamedRun& named = *launcher_.job.named;
  own.is_end_recorded = own.is_end_recorded || is_on_a_majority();
  // An earlier release marks no finish as provisional, so one may be seen not to reach most disks.
  const std::size_t failures = std::ranges::count_if(launcher_.statuses(), [this](const auto& it) {
    return it.named.has_ended && !has_written(it);
  });
  if (state_ == storage::RunState::finished && 2 * failures >= launcher_.statuses().size()) {
    named.state = storage::RunState::open;
    named.unrecorded_finish = {run_, attempt_};
  }
  // Launchers that have stayed in the attempt can tell one that has left it only by their offer.
  const HeardOffer* heard = launcher_.gossip.newest_offer();
  if (own.is_end_recorded || (heard && heard->offer.run == run_ && heard->offer.state == state_))
    named.state = state_;
  const DiskReport& disk = disk_.view().report;
  own.knows_the_end = named.state == state_ && disk.state() == state_ && !disk.is_provisional;
  if (named.state == state_) named.unrecorded_finish.reset();
}

void RunEnding::tick(bool must_end) {
  if (is_over()) return;
  AttemptStatus& own = launcher_.own.named;
  const auto& unrecorded = launcher_.job.named->unrecorded_finish;
  const bool has_insisted = unrecorded && !must_end;
  note_if_recorded();
  // However long that took, a write that is under way gets time.
  if (has_insisted && !unrecorded) ticks_ = std::min(ticks_, kTicksForOthers);
  const bool insists = unrecorded && !must_end;
  const bool is_late = ++ticks_ > kTicksForOthers && !insists;
  bool all_have_written = true;
  for (std::size_t at = 0; at < launcher_.statuses().size(); ++at) {
    const AttemptStatus& status = launcher_.statuses()[at].named;
    if (!status.has_ended && launcher_.gossip.is_in_reach(at)) all_have_written = false;
  }
  if (!disk_.is_idle()) {
    if (ticks_ > kTicksForDisk && !insists) step_ = Step::over;
  } else if (step_ == Step::beginning) {
    launcher_.use_disk({DiskTask::Kind::read});
    step_ = Step::reading;
  } else if (step_ == Step::reading) {
    own.disk = disk_.view().report;
    own.is_ending = true;
    if (may_write()) {
      launcher_.record(run_, attempt_, state_);
      step_ = Step::writing;
    } else if (is_late) {
      step_ = Step::over;
    }
  } else if (step_ == Step::writing) {
    step_ = Step::waiting;
    own.has_ended = true;
    // A record that a newer claim has overtaken counts for nothing.
    if (disk_.view().failure.empty()) own.disk = disk_.view().report;
  } else if (launcher_.job.named->state == storage::RunState::finished &&
             disk_.view().report.is_provisional && !std::exchange(has_confirmed_, true)) {
    launcher_.use_disk(
        {DiskTask::Kind::confirm_finish, {.stamp = disk_.view().report.listing.newest_run_record}});
    ticks_ =
        std::min(ticks_, kTicksForOthers);  // However long it has insisted, the disk gets time.
  } else if ((all_have_written && launcher_.job.named->state == state_) || is_late) {
    step_ = Step::over;
  } else if (insists && ticks_ % kRetryTicks == 0) {
    // Even a write that succeeded may have gone to a bare mount point.
    launcher_.record(run_, attempt_, state_);
    step_ = Step::writing;
  }
}

}  // namespace gridcast::launch
