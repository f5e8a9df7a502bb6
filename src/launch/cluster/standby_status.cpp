// What a host of a job with standbys shows to `gridcast status`, and says of its wait.
#include <fmt/format.h>

#include <algorithm>

#include "base/printable.hpp"
#include "launch/cluster/standby.hpp"
#include "launch/files/spool.hpp"
#include "launch/launcher_context.hpp"

namespace gridcast::launch {

std::optional<observe::StandbyReport> read_standby_report(const std::filesystem::path& mailbox) {
  return base::from_printable<observe::StandbyReport>(
      bootstrap::Mailbox(mailbox).read(bootstrap::Mailbox::kStandby).value_or(""));
}

void PlaceKeeper::tend_folder(const Places& places) {
  if (job_.named && !own_.order) own_.order = job_.named->order;
  if (folder_ && !own_.order) own_.order = folder_->stop_order();
  if (own_.order) give_up_on_stalled_readers();
  own_.stops_at_checkpoint = has_had_stop_signal_ || (folder_ && folder_->stops_at_checkpoint());
  if (own_.run != RunId::none) follow_holders(places);
  // `gridcast stop` may be able to watch only this folder.
  const bool is_watched = own_.order || own_.stops_at_checkpoint;
  if (!folder_ || (!is_watched && in_folder_ != std::pair(own_.run, holders_))) {
    in_folder_ = {own_.run, holders_};
    folder_ = std::make_unique<StandbyFolder>(job_in(0), own_.run);
    if (job_.spools_output) listen_for_stop_while_finishing(nullptr);  // A launcher's folder goes.
  }
  std::vector<std::string> unreached = missing_hosts(places);
  if (is_watched && in_folder_.first == RunId::none) {  // Only a run's launchers take it up.
    unreached = names_;
    std::erase(unreached, names_[self_]);
  }
  const bool is_heeded =
      places.launchers_in(own_.run) > 0 || (is_watched && expects_launchers(places));
  folder_->show(report(), first_few(is_heeded ? silent_with_ranks(false) : unreached));
  if (!job_.named) return;
  folder_->show({.name = job_.named->command.name,
                 .waits_because = own_.run == RunId::none ? why_waiting(places) : "",
                 .number = own_.attempt});
}

std::string PlaceKeeper::describe_run() const {
  return job_.named ? fmt::format("attempt {} of run {}", own_.attempt, job_.named->command.name)
                    : "run " + run_text(own_.run);
}

std::vector<std::string> PlaceKeeper::silent_with_ranks(bool only_replaced) const {
  const Places places(roster_->heard(), nodes_, lost_after_);
  std::vector<std::string> names;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& last = places.hosts()[host].standing;
    if (places.is_alive(host) || !last.has_begun || last.exit_code) continue;
    if (!only_replaced || std::ranges::count(holders_, host) == 0) names.push_back(names_[host]);
  }
  return names;
}

bool PlaceKeeper::knows_the_end(const std::string& host) const {
  const auto name = std::ranges::find(names_, host);
  if (name == names_.end()) return false;
  const Places places(roster_->heard(), nodes_, lost_after_);
  const auto number = static_cast<HostNumber>(name - names_.begin());
  const HostStanding& last = places.hosts()[number].standing;
  const bool shares_this_disk = places.is_alive(number) && last.disk.report.listing.run != 0 &&
                                last.disk.report.listing.disk == own_.disk.report.listing.disk;
  return (last.exit_code || !last.has_begun) &&
         (shares_this_disk || last.disk.report.state() != storage::RunState::open);
}

std::vector<std::string> PlaceKeeper::missing_hosts(const Places& places) const {
  std::vector<std::string> missing;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (!places.is_alive(host) || places.hosts()[host].standing.run != own_.run)
      missing.push_back(names_[host]);
  }
  return missing;
}

std::string PlaceKeeper::why_waiting(const Places& places) const {
  std::vector<std::string> refusing;
  for (const HostNumber host : roster_->refused_by()) {
    if (!places.is_alive(host)) refusing.push_back(names_[host]);
  }
  if (!refusing.empty()) {
    return fmt::format(
        "the command on {} answers, but has another key or version of Gridcast, or other --hosts, "
        "--standby, --port or "
        "--job-name",
        first_few(refusing));
  }
  if (own_.run != RunId::none)
    return fmt::format("no launcher of run {} answers", run_text(own_.run));
  if (const RunId earlier = places.largest_run(); earlier != RunId::none) {
    return fmt::format(
        "a run has begun without this machine, and this command founds a new one. To stand by for "
        "that run, add `--rejoin {}`",
        run_text(earlier));
  }
  const std::vector<std::string> missing = missing_hosts(places);
  if (missing.empty()) {
    for (HostNumber host = 0; host < names_.size(); ++host) {
      if (places.hosts()[host].standing.disk.fitness == Fitness::unknown)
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
  const Places places(roster_->heard(), nodes_, lost_after_);
  observe::StandbyReport report;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (host < holders_.size() && holders_[host] != host)
      report.stand_ins[names_[host]] = names_[holders_[host]];
    if (std::ranges::count(holders_, host) > 0) continue;
    const bool is_ready = places.is_alive(host) && places.hosts()[host].standing.run == own_.run;
    (is_ready ? report.ready : report.missing).push_back(names_[host]);
  }
  return report;
}

}  // namespace gridcast::launch
