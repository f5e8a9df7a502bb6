#include "launch/host/rank_lease.hpp"

#include "launch/host/founders.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

// After a longer gap between ticks, what comes within so long may have waited in a socket.
constexpr Duration kLongestUsualGap = kWaitForLeases - kLease;
constexpr Duration kBetweenRenewals = 250ms;
constexpr Duration kBetweenReads = 1s;

}  // namespace

std::size_t machines_needed(const HeldPlace& launcher) {
  std::vector<std::size_t> nodes(launcher.layout.machines.size());  // By place.
  for (const std::size_t at : launcher.layout.machine_of_node) ++nodes[at];
  const std::size_t needed = launcher.job.ranks().size() / launcher.job.ranks_per_node;
  return (needed + std::ranges::max(nodes) - 1) / std::ranges::max(nodes);
}

// A scheduler may start the run again on other machines, even if it had only one.
void RankLease::begin(std::vector<bool> has_ranks) {
  const JobLayout& layout = launcher_.layout;
  has_ranks_ = std::move(has_ranks);
  is_needed_ = has_ranks_[layout.self] &&
               (layout.machines.size() > 1 || !layout.pool.empty() || layout.tasks);
  tick(false);
}

void RankLease::listen() {
  const Time now = launcher_.now;
  if (now - std::exchange(ticked_at_, now) > kLongestUsualGap)
    hears_old_news_until_ = now + kLongestUsualGap;
  if (!launcher_.gossip.offer()) return;
  for (std::size_t at = 0; at < heard_.size(); ++at) {
    const LauncherStatus& status = launcher_.statuses()[at];
    const bool is_news = std::exchange(heard_[at].beat, status.beat) < status.beat;
    if (at == launcher_.layout.self || (is_news && !status.left && now >= hears_old_news_until_))
      heard_[at].at = now;
  }
}

// Standbys are never heard.
Time RankLease::when_too_few_were_silent() const {
  std::vector<Time> times(std::max(launcher_.layout.pool.size(), heard_.size()), Time::min());
  std::ranges::transform(heard_, times.begin(), &Heard::at);
  const auto last_needed =
      times.begin() + static_cast<std::ptrdiff_t>(machines_needed(launcher_) - 1);
  std::ranges::nth_element(times, last_needed);
  return *last_needed;
}

Time RankLease::when_all_was_well(bool may_use_disk) {
  const DiskWatch& disk = launcher_.disk;
  if (disk.is_idle() && reading_since_) {
    if (disk.view().failure.empty() &&
        disk.view().report.listing.newest_claim == launcher_.gossip.offer().value().attempt)
      read_at_ = *reading_since_;
    reading_since_.reset();
  } else if (disk.is_idle() && may_use_disk && read_at_ < launcher_.now - kBetweenReads) {
    reading_since_ = launcher_.now;
    launcher_.use_disk({DiskTask::Kind::read});
  }
  Time since = read_at_;
  for (std::size_t at = 0; at < heard_.size(); ++at) {
    if (has_ranks_[at]) since = std::min(since, heard_[at].at);
  }
  if (since < launcher_.now - kLease || (until_ && since + kLease <= *until_)) return Time::min();
  std::vector<bool> heard(heard_.size());
  for (std::size_t at = 0; at < heard_.size(); ++at) heard[at] = heard_[at].at >= since;
  return lack_of_majority(launcher_, heard, false, /*is_live=*/true).empty() ? since : Time::min();
}

void RankLease::tick(bool may_use_disk) {
  const Time now = launcher_.now;
  listen();
  has_lapsed_ = has_lapsed_ || (until_ && now >= *until_);
  if (!is_needed_ || has_lapsed_ || (until_ && *until_ > now + kLease - kBetweenRenewals)) return;
  Time since = when_too_few_were_silent();
  if (since < now - kBetweenReads) since = std::max(since, when_all_was_well(may_use_disk));
  // A first lease must be worth having.
  if (until_ ? since <= *until_ - kLease : since < now - kLease / 2) return;
  until_ = since + kLease;
  launcher_.actions.let_ranks_live_until(*until_);
}

}  // namespace gridcast::launch
