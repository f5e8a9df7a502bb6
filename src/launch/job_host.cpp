#include "launch/job_host.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "config/starters.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/cluster/standby.hpp"
#include "launch/files/job_files.hpp"
#include "launch/named/between_launchers.hpp"
#include "launch/process/warnings.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {

using namespace std::chrono_literals;

namespace {

// For a named run's machine that can make no launcher. Gives an exit code if it is told to stop.
std::optional<int> wait_in_reach_of_stop(const JobSpec& job, const std::string& why, Duration pause,
                                         bool reminds) {
  NamedRun& named = *job.named;
  std::shared_ptr<StandbyFolder> folder;
  try {
    folder = std::make_shared<StandbyFolder>(job, why);
  } catch (const os::Unavailable&) {  // NOLINT(bugprone-empty-catch): only signals reach it then.
  }
  keep_until_next_folder(job, folder);
  if (reminds) say("waiting, because " + why);
  const int stop_signal = given_settings(job).stop_signal;
  for (; pause > 0s; pause -= kBetweenLooks) {
    std::this_thread::sleep_for(kBetweenLooks);
    if (named.order || (folder && folder->stop_order())) {
      say(fmt::format("run {} was stopped here, but not for good", named.command.name));
      return bootstrap::StopOrder::kStopped;
    }
    if (std::ranges::count(warnings_since_last_call(), stop_signal) > 0 ||
        (folder && folder->stops_at_checkpoint() && !named.stops_at_checkpoint)) {
      return end_without_a_save(named);
    }
  }
  return std::nullopt;
}

}  // namespace

JobHost::JobHost(const JobSpec& job)
    : job_(job.cluster.standby.empty() ? job : with_paths_from_settings(job)) {
  catch_warnings();
}

void JobHost::join_pool() {
  try {
    standby_ = std::make_unique<PlaceKeeper>(job_);
  } catch (const config::PortTaken& taken) {
    if (job_.named) refuse_if_resumed_here(job_);
    if (job_.named) throw os::Unavailable(taken.what());
    if (!hand_over_to_earlier_launcher(job_)) throw;
    standby_ = std::make_unique<PlaceKeeper>(job_);
  }
}

JobHost::~JobHost() = default;

int JobHost::in_a_place(const std::function<int(const JobSpec&)>& launch) {
  // The other hosts give this one's place away only once it has been silent for a while.
  const Duration pause = job_.cluster.standby.empty() ? 1s : 15s;
  for (Duration waited{};; waited += pause) {
    try {
      if (job_.cluster.standby.empty()) return launch(job_);
      if (!standby_) join_pool();
      return standby_->run(launch);
    } catch (const os::Unavailable& lack) {
      if (!job_.named) throw;
      standby_.reset();
      if ((job_.cluster.patience_given || config::this_task()) && waited >= job_.cluster.patience) {
        say(fmt::format("no attempt could begin within --patience: {}", lack.what()));
        return bootstrap::StopOrder::kUnavailable;
      }
      const bool reminds = waited % 1min == 0s;
      if (const auto code = wait_in_reach_of_stop(job_, lack.what(), pause, reminds)) return *code;
    }
  }
}

}  // namespace gridcast::launch
