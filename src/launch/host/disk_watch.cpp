#include "launch/host/disk_watch.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenProbes = 2s;
constexpr Duration kHungAfter = 3s;
// Before a run has begun, all disks may just be pausing, and a standby's has not been tried. So one
// that does not answer is given about as long as a machine that has not come.
constexpr Duration kHungAfterAtFounding = 12s;
// It goes by counts, so a launcher that was frozen has not waited meanwhile.
constexpr Duration kBetweenCounts = 500ms;
constexpr Duration kLeastIdleTime = 5s;
// Without the device's count, a rank's last sync shows no progress, nor do other programs' writes.
// And such a folder may be shared by all machines. So probes are rarer, and it may idle longer.
constexpr int kSlackWithoutCounts = 2;
constexpr int kIdleTimesInATimeout = 120;

}  // namespace

DiskWatch::DiskWatch(std::shared_ptr<NamedRun> named, std::optional<Duration> timeout,
                     std::function<void(const DiskTask&)> start)
    : named_(std::move(named)),
      timeout_(timeout ? std::max(*timeout, kHungAfter) : timeout),
      start_(std::move(start)) {
  forget();
}

void DiskWatch::forget() {
  if (!is_probing_ || condition_.fitness != Fitness::unfit)
    condition_ = {.fitness = timeout_ ? Fitness::unknown : Fitness::fit};
  view_ = probed_ = {};
  is_busy_ = is_probing_ = false;
  asked_at_.reset();
}

void DiskWatch::tick(Time now, std::uint64_t activity) {
  now_ = now;
  if (now < counted_at_ + kBetweenCounts) return;
  const bool is_idle = std::exchange(activity_, activity) == activity;
  idle_counts_ = is_probing_ && asked_at_ <= counted_at_ && is_idle ? idle_counts_ + 1 : 0;
  counted_at_ = now;
}

void DiskWatch::finish(DiskTask::Kind kind, DiskView view) {
  if (kind == DiskTask::Kind::probe) {
    if (!std::exchange(is_probing_, false)) return;
    probed_ = std::move(view);
    condition_ = {probed_.report, probed_.failure.empty() ? Fitness::fit : Fitness::unfit};
    return;
  }
  if (!std::exchange(is_busy_, false)) return;
  if (kind == DiskTask::Kind::read) view.report.is_writable = view_.report.is_writable;
  view_ = std::move(view);
  const storage::Listing& listing = view_.report.listing;
  if (listing.disk == 0) view_.report.is_writable = false;
  NamedRun& named = *named_;
  named.note_record(listing.newest_record);
  view_.report.is_watched = named.last_attempt > named.has_missed_records_of &&
                            listing.newest_claim >= named.last_attempt &&
                            listing.newest_record == named.newest_record_seen;
}

void DiskWatch::start(const DiskTask& task) {
  is_busy_ = true;
  start_(task);
}

const DiskCondition& DiskWatch::probe(bool is_wanted) {
  if (!timeout_) return condition_;
  const Duration patience = is_wanted ? kHungAfter : std::min(kHungAfterAtFounding, *timeout_);
  if (is_probing_ && now_ - patience > asked_at_) condition_.fitness = Fitness::unfit;
  if (is_probing_ || now_ - kBetweenProbes < asked_at_) return condition_;
  asked_at_ = now_;
  idle_counts_ = 0;
  is_probing_ = true;
  start_({.kind = DiskTask::Kind::probe,
          .is_before_run = !is_wanted,
          .room_needed = probed_.room_needed});
  return condition_;
}

bool DiskWatch::stalls() const {
  return is_probing_ && (idle_counts_ > 0 || now_ - *timeout_ / 4 > asked_at_);
}

bool DiskWatch::hangs() {
  const int slack = probed_.device == 0 ? kSlackWithoutCounts : 1;
  const Duration timeout = timeout_.value();
  if (is_probing_ || now_ - std::min(slack * kBetweenProbes, timeout / 4) > asked_at_) probe(true);
  const Duration most_idle = slack * std::max(kLeastIdleTime, timeout / kIdleTimesInATimeout);
  return is_probing_ && (idle_counts_ * kBetweenCounts >= most_idle || now_ - timeout > asked_at_);
}

}  // namespace gridcast::launch
