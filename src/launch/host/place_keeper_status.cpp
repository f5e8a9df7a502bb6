// What a host of a job with standbys shows to `gridcast status`, and says of its wait.
#include <fmt/format.h>

#include <algorithm>

#include "launch/host/held_place.hpp"
#include "launch/host/place_keeper.hpp"

namespace gridcast::launch {

void PlaceKeeper::tend_folder() {
  if (own_.run != RunId::none) follow_holders();
  // `gridcast stop` may be able to watch only this folder.
  const bool is_watched = own_.order || own_.stops_at_checkpoint;
  auto& in_folder = waiting_.in_folder;
  if (!in_folder || (!is_watched && in_folder != std::pair(own_.run, holders_))) {
    in_folder = {own_.run, holders_};
    actions_.open_folder(job_in(0), own_.run);
  }
  std::vector<std::string> unreached = missing_hosts();
  if (is_watched && in_folder->first == RunId::none) {  // Only a run's launchers take it up.
    unreached = names_;
    std::erase(unreached, names_[self_]);
  }
  const bool is_heeded = places_.launchers_in(own_.run) > 0 || (is_watched && expects_launchers());
  StandbyNotice notice{report(), first_few(is_heeded ? silent_with_ranks(false) : unreached)};
  if (job_.named) {
    notice.attempt = {.name = job_.named->command.name,
                      .waits_because = own_.run == RunId::none ? why_waiting() : "",
                      .number = own_.attempt};
  }
  actions_.show(notice);
}

std::string PlaceKeeper::describe_run() const {
  return job_.named ? fmt::format("attempt {} of run {}", own_.attempt, job_.named->command.name)
                    : "run " + run_text(own_.run);
}

std::vector<std::string> PlaceKeeper::silent_with_ranks(bool only_replaced) const {
  std::vector<std::string> names;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& last = places_.hosts()[host].standing;
    if (places_.is_alive(host) || !last.has_begun || last.exit_code) continue;
    if (!only_replaced || std::ranges::count(holders_, host) == 0) names.push_back(names_[host]);
  }
  return names;
}

bool PlaceKeeper::knows_the_end(const std::string& host) const {
  const auto name = std::ranges::find(names_, host);
  if (name == names_.end()) return false;
  const auto number = static_cast<HostNumber>(name - names_.begin());
  const HostStanding& last = places_.hosts()[number].standing;
  const bool shares_this_disk = places_.is_alive(number) && last.disk.report.listing.run != 0 &&
                                last.disk.report.listing.disk == own_.disk.report.listing.disk;
  return (last.exit_code || !last.has_begun) &&
         (shares_this_disk || last.disk.report.state() != storage::RunState::open);
}

std::vector<std::string> PlaceKeeper::missing_hosts() const {
  std::vector<std::string> missing;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (!places_.is_alive(host) || places_.hosts()[host].standing.run != own_.run)
      missing.push_back(names_[host]);
  }
  return missing;
}

std::string PlaceKeeper::why_waiting() const {
  std::vector<std::string> refusing;
  for (const HostNumber host : facts_.roster.refused_by) {
    if (!places_.is_alive(host)) refusing.push_back(names_[host]);
  }
  if (!refusing.empty()) {
    return fmt::format(
        "the command on {} answers, but has another key or version of Gridcast, or other --hosts, "
        "--standby, --port or --job-name",
        first_few(refusing));
  }
  if (own_.run != RunId::none)
    return fmt::format("no launcher of run {} answers", run_text(own_.run));
  if (const RunId earlier = places_.largest_run(); earlier != RunId::none) {
    return fmt::format(
        "a run has begun without this machine, and this command founds a new one. To stand by for "
        "that run, add `--rejoin {}`",
        run_text(earlier));
  }
  const std::vector<std::string> missing = missing_hosts();
  if (missing.empty()) {
    for (HostNumber host = 0; host < names_.size(); ++host) {
      if (places_.hosts()[host].standing.disk.fitness == Fitness::unknown)
        return fmt::format("the disk of {} has not answered yet", names_[host]);
    }
    return "the machines that have the places have not begun: they say why";
  }
  return fmt::format(
      "these machines have not come: {}. Any {} will do, if they are most of the {}. Each needs "
      "the same key, version of Gridcast, --hosts, --standby and --port",
      first_few(missing), holders_.size(), names_.size());
}

observe::StandbyReport PlaceKeeper::report() const {
  observe::StandbyReport report;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (host < holders_.size() && holders_[host] != host)
      report.stand_ins[names_[host]] = names_[holders_[host]];
    if (std::ranges::count(holders_, host) > 0) continue;
    const bool is_ready = places_.is_alive(host) && places_.hosts()[host].standing.run == own_.run;
    (is_ready ? report.ready : report.missing).push_back(names_[host]);
  }
  return report;
}

}  // namespace gridcast::launch
