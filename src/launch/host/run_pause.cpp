#include "launch/host/run_pause.hpp"

#include "launch/host/place_keeper.hpp"

namespace gridcast::launch {
namespace {

constexpr std::size_t kTicksForOthers = 100;
constexpr std::size_t kTicksForDisk = 400;

bool has_order(const LauncherStatus& status) {
  return status.order && status.order->kind == bootstrap::StopOrder::Kind::at_checkpoint;
}

}  // namespace

bool find_pause(NamedRun& named, const DiskReport& disk) {
  const auto found = disk.paused.find(named.life);
  if (found != disk.paused.end() && found->second >= named.newest_attempt_followed)
    named.is_paused = true;
  return named.is_paused;
}

bool find_pause(const HeldPlace& launcher) {
  NamedRun& named = *launcher.job.named;
  for (const LauncherStatus& status : launcher.statuses()) find_pause(named, status.named.disk);
  if (named.heard_end) find_pause(named, *named.heard_end);
  return find_pause(named, launcher.disk.view().report);
}

bool shows_pause_of(const DiskReport& disk, std::uint64_t attempt) {
  return std::ranges::any_of(disk.paused, [=](const auto& it) { return it.second >= attempt; });
}

void RunPause::listen() {
  NamedRun& named = *launcher_.job.named;
  launcher_.own.named.life = named.life;
  for (std::size_t at = 0; at < launcher_.statuses().size(); ++at) {
    if (const std::uint64_t life = launcher_.statuses()[at].named.life; life != 0)
      named.lives_heard[at] = life;
  }
  if (has_order(launcher_.own)) named.is_paused = true;
}

bool RunPause::is_any_in_reach_untold() const {
  const auto is_untold = [this](const LauncherStatus& status, std::size_t at) {
    return !has_order(status) && launcher_.gossip.is_in_reach(at);
  };
  return !launcher_.machines_that(is_untold).empty();
}

void RunPause::note_lives() {
  lives_.clear();
  if (launcher_.standby != nullptr) {
    for (const HeardHost& host : launcher_.standby->places().hosts())
      lives_.push_back(host.standing.life);
  }
  for (const auto& [machine, life] : launcher_.job.named->lives_heard) lives_.push_back(life);
}

std::set<std::uint64_t> RunPause::untold_lives() const {
  std::set<std::uint64_t> lives(lives_.begin(), lives_.end());
  for (const LauncherStatus& status : launcher_.statuses()) {
    if (has_order(status)) lives.erase(status.named.life);
  }
  lives.erase(launcher_.job.named->life);
  lives.erase(0);
  return lives;
}

void RunPause::tick() {
  if (lives_.empty() || (!has_order_ && !launcher_.gossip.is_thawing())) note_lives();
  has_order_ = has_order_ || has_order(launcher_.own);
  if (!is_recording()) return;
  ++ticks_;
  if (step_ == Step::waiting && ticks_ <= kTicksForOthers && is_any_in_reach_untold()) return;
  if (step_ == Step::waiting && untold_lives().empty()) {
    step_ = Step::over;
  } else if (!disk_.is_idle()) {
    if (ticks_ > kTicksForDisk) step_ = Step::over;
  } else if (step_ == Step::waiting) {
    const NamedRun& named = *launcher_.job.named;
    launcher_.use_disk({.kind = DiskTask::Kind::record_pause,
                        .run_record = {named.last_run, {named.last_attempt}},
                        .lives = untold_lives()});
    step_ = Step::writing;
  } else {
    launcher_.own.named.disk = disk_.view().report;
    if (const std::string& why = disk_.view().failure; !why.empty())
      launcher_.tell("warning: machines that are away may not hear of this stop: " + why);
    step_ = Step::over;
  }
}

}  // namespace gridcast::launch
