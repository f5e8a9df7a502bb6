#include "launch/named/run_disk.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "bootstrap/seats_note.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/input/input_mark.hpp"
#include "launch/named/founders.hpp"
#include "launch/named/seats.hpp"
#include "os/machine.hpp"

namespace gridcast::launch {
namespace {

using storage::CheckpointFolder;

constexpr std::size_t kInReachTicks = 50;

std::uint64_t checksum_of_machines(const Cluster& cluster, const JobLayout& layout) {
  if (layout.machines.size() == 1) return os::machine_identity();
  const auto hosts =
      cluster.hosts.empty() ? std::vector<std::string>() : expand_hosts(cluster.hosts);
  return base::checksum(fmt::format("{} {}", fmt::join(hosts, ","), layout.schedulers_job));
}

auto records_in(const storage::Listing& listing) {
  return std::pair(listing.newest_record, listing.newest_run_record);
}

storage::DiskTerms terms_of(const storage::DiskRecord& record, bool is_named, bool lost_disks) {
  return {is_named ? record.run : 0, record.ranks, record.layout, lost_disks};
}

std::set<std::size_t> machines_with_input(const LauncherContext& launcher) {
  const std::vector<LauncherStatus>& statuses = launcher.statuses();
  const std::uint64_t input =
      statuses[home_of_rank_0(launcher.job, launcher.layout)].named.own_input;
  std::set<std::size_t> machines;
  for (std::size_t at = 0; at < statuses.size() && input != 0; ++at) {
    if (statuses[at].named.own_input == input) machines.insert(at);
  }
  return machines;
}

}  // namespace

void read_into(RunDisk::View& view, const CheckpointFolder& folder, const NamedRun* named,
               bool lists_parts) {
  DiskReport& report = view.report;
  report.listing = folder.examine();
  if (lists_parts) report.parts = folder.list_parts();
  if (named != nullptr) report.input = InputMark::read(folder.files());
  if (named != nullptr) report.paused = folder.read_pause();
  report.is_read = true;
  const auto try_to = [&](std::string_view kind, const storage::Stamp& stamp, auto read) {
    try {
      if (stamp != storage::Stamp()) read(stamp);
    } catch (const std::runtime_error& error) {
      view.damage =
          fmt::format("the newest `{}` file in {} {}", kind, folder.path().string(), error.what());
    }
  };
  try_to("confirmed-", report.listing.newest_record, [&](const storage::Stamp& stamp) {
    view.record = folder.read_record(stamp);
    report.has_record = true;
    report.brief = *view.record;
    report.brief.disk_sets.clear();
    report.last_fruitful = view.record->checkpoint.value_or(storage::Stamp()).attempt.number;
  });
  try_to("named-", report.listing.newest_run_record, [&](const storage::Stamp& stamp) {
    view.run_record = folder.read_run_record(stamp);
    report.is_provisional = folder.is_provisional(stamp);
    if (named != nullptr && view.run_record->command == named->command_in_first_form)
      view.run_record->command = named->command;
    report.command = checksum_of(view.run_record->command);
    report.machines = view.run_record->machines;
  });
}

std::uint64_t checksum_of(const storage::RunCommand& command) {
  return base::checksum(base::encode(command)) | 1;
}

bool is_in_reach(const GossipLog& gossip, std::size_t machine) {
  const LauncherStatus& status = gossip.launcher_statuses()[machine];
  return status.beat > 0 && !status.left && gossip.silent_ticks(machine) < kInReachTicks;
}

std::string misfit(const storage::DiskRecord& record, const JobSpec& job) {
  const RankTable ranks = job.ranks();
  std::vector<std::pair<int, int>> homes;
  homes.reserve(ranks.size());
  for (Rank rank = 0; rank < ranks.size(); ++rank)
    homes.emplace_back(ranks.shape().row(ranks.home(rank)), ranks.shape().column(ranks.home(rank)));
  return storage::misfit(record, {.ranks = homes.size(), .layout = storage::layout_of(homes)});
}

std::vector<storage::SeenDisk> disks_of(const LauncherContext& launcher,
                                        const std::vector<bool>& machines) {
  std::vector<storage::SeenDisk> disks;
  for (std::size_t at = 0; at < machines.size(); ++at) {
    disks.push_back(launcher.statuses()[at].named.disk.seen(launcher.layout.machines[at].name));
    disks[at].host = launcher.layout.machines[at].host;
    disks[at].has_ranks = false;
    if (!machines[at]) disks[at].reach = storage::Reach::away;
  }
  for (const NodeId node : launcher.job.map.live_nodes()) {
    if (!launcher.job.map.holders().is_spare(node))
      disks[launcher.layout.machine_of_node[index(node)]].has_ranks = true;
  }
  return disks;
}

LaunchVerdict judge_launch(const LauncherContext& launcher,
                           std::span<const storage::SeenDisk> disks,
                           const storage::DiskRecord& newest) {
  const bool rank_0_has_input = std::ranges::none_of(
      launcher.statuses(), [](const auto& it) { return it.named.had_no_input; });
  const JobSpec& job = launcher.job;
  storage::DiskTerms disk_terms =
      terms_of(newest, job.named != nullptr, job.named && job.named->lost_disks);
  disk_terms.can_hold_all_ranks = [&](const std::vector<bool>& machines) {
    return lack_of_nodes(machines, job, launcher.layout).empty();
  };
  const storage::DiskVerdict verdict = judge_disks(disks, newest, disk_terms);
  const SeatingTerms terms{job.ranks(), job.map.live_nodes(), launcher.layout.machine_of_node,
                           rank_0_has_input, machines_with_input(launcher)};
  return {verdict, seat_ranks(verdict, disks, newest, terms)};
}

void note_seats(const LauncherContext& launcher, const Holders::Moves& moves) {
  if (!bootstrap::SeatsNote{moves}.leave(launcher.mailbox))
    throw std::runtime_error("cannot write in " + launcher.mailbox.place_of("").string());
}

RunDisk::RunDisk(const LauncherContext& launcher)
    : launcher_(launcher), machines_(checksum_of_machines(launcher.job.cluster, launcher.layout)) {}

bool RunDisk::is_idle() {
  if (!next_ || !thread_.wait({})) return !next_;
  view_ = std::move(*std::exchange(next_, nullptr));
  NamedRun& named = *launcher_.job.named;
  const storage::Listing& listing = view_.report.listing;
  named.note_record(listing.newest_record);
  view_.report.is_watched = named.last_attempt > named.has_missed_records_of &&
                            listing.newest_claim >= named.last_attempt &&
                            listing.newest_record == named.newest_record_seen;
  return true;
}

void RunDisk::post(std::function<void(const CheckpointFolder&)> write) {
  next_ = std::make_shared<View>();
  next_->report.is_writable = !write && view_.report.is_writable;
  thread_.post([view = next_, path = launcher_.job.named->folder, named = launcher_.job.named,
                write = std::move(write),
                run = launcher_.own.began ? launcher_.job.named->last_run : 0,
                lists_parts = !launcher_.gossip.offer()] {
    const CheckpointFolder folder(path);
    try {
      if (write) write(folder);
      if (write) view->report.is_writable = true;
    } catch (const std::runtime_error& error) {
      view->failure = error.what();
    }
    try {
      // The machine may have only spares.
      if (run != 0 && folder.list().run == run) folder.touch_lasting_files();
      read_into(*view, folder, named.get(), lists_parts);
      // A rank may have replaced the record, and its parts, between the listing and the reading.
      while ((lists_parts || !view->damage.empty()) &&
             records_in(folder.list()) != records_in(view->report.listing)) {
        *view = {.report = {.is_writable = view->report.is_writable}, .failure = view->failure};
        read_into(*view, folder, named.get(), lists_parts);
      }
      view->claim_touched = folder.time_of_claim(view->report.listing.newest_claim);
    } catch (const std::runtime_error& error) {
      view->failure = error.what();
    }
    if (view->report.listing.disk == 0) view->report.is_writable = false;
  });
}

void RunDisk::read() { post(nullptr); }

// To find a checkpoint's size takes long in a large shared folder, so that waits for a reason.
void RunDisk::prove_writable() {
  post([has_failed = launcher_.job.named->has_failed](const CheckpointFolder& folder) {
    folder.prove_writable();
    if (has_failed && folder.files().available_bytes() < folder.room_for_next_checkpoint())
      throw std::runtime_error(folder.path().string() + " has no room for the next checkpoint");
  });
}

void RunDisk::claim(std::uint64_t run, const storage::AttemptId& attempt) {
  post([=](const CheckpointFolder& folder) { folder.claim(run, attempt); });
}

void RunDisk::record(std::uint64_t run, const storage::AttemptId& attempt,
                     storage::RunState state) {
  const storage::RunRecord record{run, stamp_of(attempt, state), launcher_.job.named->command,
                                  machines_};
  const bool is_provisional =
      state == storage::RunState::finished && launcher_.job.named->state != state;
  post([=](const CheckpointFolder& folder) {
    const storage::DiskName disk = folder.claim(run, attempt).disk;
    if (is_provisional) folder.set_provisional(record.stamp, true);
    folder.write_run_record(record, disk);
  });
}

void RunDisk::record_pause(const std::set<std::uint64_t>& lives) {
  const NamedRun& named = *launcher_.job.named;
  post([lives, run = named.last_run, attempt = named.last_attempt](const CheckpointFolder& folder) {
    folder.write_pause(run, attempt, lives);
  });
}

void RunDisk::confirm_finish() {
  post([finish = view_.report.listing.newest_run_record](const CheckpointFolder& folder) {
    folder.set_provisional(finish, false);
  });
}

void RunDisk::record(const storage::DiskRecord& record) {
  post([record, disk = view_.report.listing.disk](const CheckpointFolder& folder) {
    folder.write_record(record, disk);
  });
}

std::string RunDisk::lack_of_majority(const std::vector<bool>& machines, bool lost_disks,
                                      bool is_live) const {
  if (!view_.record) return "this machine's disk has no record of the run";
  std::vector<storage::SeenDisk> disks = disks_of(launcher_, machines);
  for (storage::SeenDisk& disk : disks) disk.parts.reset();
  storage::DiskTerms terms = terms_of(*view_.record, true, lost_disks);
  terms.is_live = is_live;
  return judge_disks(disks, view_.record, terms).why;
}

}  // namespace gridcast::launch
