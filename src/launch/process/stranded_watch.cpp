#include "launch/process/stranded_watch.hpp"

#include <fmt/format.h>

namespace gridcast::launch {

StrandedWatch::StrandedWatch(const LauncherContext& launcher, const FaultSchedule& faults,
                             const config::Key& key)
    : launcher_(launcher),
      faults_(faults),
      census_(launcher.io, launcher.layout.addresses, key, launcher.job.map) {}

std::optional<StrandedWatch::Verdict> StrandedWatch::tick() {
  constexpr std::size_t kCensusTicks = 10;
  LauncherStatus& own = launcher_.own;
  const auto is_vacant = [this](const auto&, auto at) { return launcher_.gossip.vacant(at); };
  own.any_ended = launcher_.processes.any_ended() || !launcher_.machines_that(is_vacant).empty();
  own.casting_vote = launcher_.processes.latest_casting_vote();
  if (++ticks_ % kCensusTicks == 0 && !own.stopped && launcher_.any(&LauncherStatus::any_ended)) {
    take_census();
    if (launcher_.job.map.holders().has_spares() || launcher_.processes.keeps_checkpoints())
      watch_spares();
  }
  own.census = census_.report();
  for (const LauncherStatus& other : launcher_.statuses()) {
    if (!own.stranded) own.stranded = other.stranded;
  }
  return own.stranded ? std::optional(explain(*own.stranded)) : std::nullopt;
}

StrandedWatch::Verdict StrandedWatch::explain(const NodeCount& count) const {
  if (count.epoch == Epoch{} && launcher_.any(&LauncherStatus::finishing)) {
    return {
        "the job was ended, because some ranks have finished, and those that wait in join() are "
        "too few to begin again",
        true};
  }
  if (!count.lacks_majority()) {
    return {fmt::format(
        "the job was ended, because no majority can ever form again: {}",
        count.epoch == Epoch{}
            ? "every node that had a vote has ended, and a restarted node has none"
            : "the nodes that have ended cut the rest into pieces that are all too small")};
  }
  return {fmt::format(
      "the job was ended, because no majority can ever form again: only {} of the {} nodes of "
      "map {} can still vote. The rest have ended, and a restarted node has no vote{}",
      count.voters, count.map_size, static_cast<std::uint32_t>(count.epoch),
      2 * count.voters == count.map_size && !count.has_lowest
          ? ". Exactly half can go on only with the map's lowest node, or its launcher"
          : "")};
}

// The tasks of mpirun or Slurm only found.
bool StrandedWatch::takes_reruns() const {
  return launcher_.layout.machines.size() > 1 && !launcher_.layout.tasks &&
         !launcher_.any(&LauncherStatus::finishing);
}

// Most of those of --restarts are made at once, and so are never awaited.
bool StrandedWatch::expects_restarts() const {
  const LocalProcesses& processes = launcher_.processes;
  if (faults_.has_restart_due() || processes.has_postponed_restart()) return true;
  // Ranks that ended with 0 may have finished the job, and then nobody will come to repair it.
  if (processes.may_yet_restart()) return !processes.has_only_bystanders();
  const auto& deserter = processes.deserter();
  return takes_reruns() && !(deserter && deserter->exit.status() == 0 &&
                             !deserter->exit.lost_its_rank && processes.has_only_bystanders());
}

// A first map needs every node. Before the job's own, the start timeout names what is missing,
// and at its end restarted latecomers are no failure.
std::size_t StrandedWatch::fewest_to_begin(bool has_incomplete_node) const {
  const LocalProcesses& processes = launcher_.processes;
  const bool is_settled =
      launcher_.own.joined && !faults_.has_restart_due() && !processes.has_postponed_restart() &&
      (!processes.finishing() || has_incomplete_node || processes.has_a_first_start_outside());
  return is_settled ? launcher_.job.map.live_count() : 0;
}

// A job that is out of spares waits for a repair. Where nobody can make one, it waits only as long
// as it would for a majority, since a node that is paused or cut off may still come back.
void StrandedWatch::watch_spares() {
  LocalProcesses& processes = launcher_.processes;
  processes.follow_the_map(!expects_restarts());
  const std::size_t spares = launcher_.job.map.holders().spares().size();
  const std::size_t lost = processes.nodes_out_of_the_map();
  const Time now = std::chrono::steady_clock::now();
  out_of_spares_since_ = lost > spares ? std::min(out_of_spares_since_, now) : kNever;
  if (lost <= spares || now - out_of_spares_since_ < processes.isolation_timeout()) return;
  launcher_.mailbox.order_stop(
      {1,
       fmt::format("it had lost {} nodes and has only {}, and {}", lost,
                   observe::counted(spares, "spare"),
                   processes.finishing() ? "no node is restarted once a rank has finished"
                                         : "nothing here restarts a node (see --restarts)"),
       0, bootstrap::StopOrder::Kind::out_of_spares});
}

// If all nodes still run, each will time out and be restarted, and they can then begin afresh. But
// a node that was already in its last life when the survivors began to wait will be gone by then.
bool StrandedWatch::may_begin_afresh(const NodeCount& count) {
  if (launcher_.job.restarts == 0 || count.nodes != launcher_.job.map.live_count()) return false;
  if (std::exchange(last_without_voters_, count.epoch) != count.epoch)
    launcher_.own.had_a_last_life = launcher_.processes.has_a_last_life();
  launcher_.own.has_a_survivor = launcher_.processes.has_a_survivor();
  return expects_restarts() || !launcher_.any(&LauncherStatus::had_a_last_life) ||
         !launcher_.any(&LauncherStatus::has_a_survivor);
}

void StrandedWatch::take_census() {
  const JobSpec& job = launcher_.job;
  const JobLayout& layout = launcher_.layout;
  const GossipLog& gossip = launcher_.gossip;
  std::vector<MajorityReport> reports;
  for (std::size_t machine = 0; machine < layout.machines.size(); ++machine) {
    const LauncherStatus& status = launcher_.statuses()[machine];
    if (!status.idle && !gossip.vacant(machine)) {
      reports.push_back(gossip.lost(machine) ? MajorityReport() : status.census);
    }
  }
  Epoch map{};
  for (const MajorityReport& report : reports) map = std::max(map, report.count.epoch);
  const auto keeps_casting_vote = [&](const LauncherStatus& status, auto machine) {
    return status.casting_vote == map && !gossip.vacant(machine);
  };
  if (!launcher_.machines_that(keeps_casting_vote).empty()) {
    for (MajorityReport& report : reports) report.count.has_lowest = true;
  }
  std::vector<NodeId> running = launcher_.processes.running();
  const auto has_ended = [&](ProcessNumber process) {
    return layout.machines.size() == job.ranks().processes() && launcher_.statuses()[process].idle;
  };
  const std::size_t incomplete = std::erase_if(
      running, [&](NodeId node) { return launcher_.processes.is_incomplete(node, has_ended); });
  std::optional<NodeCount> stranded =
      census_.judge(reports, expects_restarts(), fewest_to_begin(incomplete > 0));
  const bool is_patient = launcher_.processes.isolation_timeout() <= kTolerableWait;
  if (stranded && is_patient && (stranded->voters > 0 || may_begin_afresh(*stranded)))
    stranded.reset();
  if (!is_patient && census_.awaits_half() && takes_reruns() &&
      std::exchange(told_of_half_, map) != map) {
    launcher_.tell(fmt::format(
        "half of the nodes have ended, and the rest wait for them until `isolation-timeout`. Run "
        "the "
        "job's command with `--rejoin {}` where they ran, or end the job with `gridcast stop`",
        run_text(gossip.run())));
  }
  if (stranded && stranded->leaving == 0) launcher_.own.stranded = stranded;
  if (stranded) census_.release_those_leaving(running);
  // A launcher has whole nodes, or a single rank. A node runs in its first rank.
  census_.take(running, incomplete,
               layout.ranks.empty() || job.ranks().process(layout.ranks.front()).slot == 0);
}

}  // namespace gridcast::launch
