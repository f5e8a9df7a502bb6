#include "launch/host/founders.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/host/seats.hpp"
#include "observe/wording.hpp"

namespace gridcast::launch {
namespace {

storage::DiskTerms terms_of(const storage::DiskRecord& record, bool is_named, bool lost_disks) {
  return {is_named ? record.run : 0, record.ranks, record.layout, lost_disks};
}

std::set<std::size_t> machines_with_input(const LauncherView& launcher) {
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

std::vector<NodeId> nodes_outside(const std::vector<bool>& machines, const JobSpec& job,
                                  const JobLayout& layout) {
  std::vector<NodeId> nodes = job.map.live_nodes();
  std::erase_if(nodes, [&](NodeId node) { return machines[layout.machine_of_node[index(node)]]; });
  return nodes;
}

std::string lack_of_nodes(const std::vector<bool>& machines, const JobSpec& job,
                          const JobLayout& layout) {
  if (std::ranges::count(machines, false) == 0) return "";
  if (machines.size() > job.map.shape().size()) return "with a task for each rank, all are needed";
  Map map = job.map;
  for (const NodeId node : nodes_outside(machines, job, layout)) map.set_live(node, false);
  const std::size_t spares = map.holders().spares().size();
  if (const std::size_t away = map.dead_nodes().size(); away > spares) {
    return fmt::format("the job lacks {} and has {}", observe::counted(away, "node"),
                       observe::counted(spares, "spare"));
  }
  return map.connected() ? "" : "the rest of the grid is in pieces";
}

std::size_t home_of_rank_0(const JobSpec& job, const JobLayout& layout) {
  for (const NodeId node : job.map.live_nodes()) {
    if (!job.map.holders().is_spare(node)) return layout.machine_of_node[index(node)];
  }
  return 0;
}

std::string misfit(const storage::DiskRecord& record, const JobSpec& job, bool any_grid,
                   bool was_torus) {
  const RankTable ranks = job.ranks();
  std::vector<std::pair<int, int>> homes;
  homes.reserve(ranks.size());
  for (Rank rank = 0; rank < ranks.size(); ++rank)
    homes.emplace_back(ranks.shape().row(ranks.home(rank)), ranks.shape().column(ranks.home(rank)));
  const std::uint64_t layout = storage::layout_of(homes, ranks.shape().wrap);
  return storage::misfit(
      record,
      {.ranks = homes.size(), .layout = layout, .any_grid = any_grid, .was_torus = was_torus});
}

std::vector<storage::SeenDisk> disks_of(const LauncherView& launcher,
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

LaunchVerdict judge_launch(const LauncherView& launcher, std::span<const storage::SeenDisk> disks,
                           const storage::DiskRecord& newest) {
  const bool rank_0_has_input = std::ranges::none_of(
      launcher.statuses(), [](const auto& it) { return it.named.had_no_input; });
  const JobSpec& job = launcher.job;
  storage::DiskTerms disk_terms =
      terms_of(newest, job.named != nullptr, job.named && job.named->lost_disks);
  disk_terms.heeds_requests = job.named != nullptr;
  disk_terms.can_hold_all_ranks = [&](const std::vector<bool>& machines) {
    return lack_of_nodes(machines, job, launcher.layout).empty();
  };
  const storage::DiskVerdict verdict = judge_disks(disks, newest, disk_terms);
  const SeatingTerms terms{job.ranks(), job.map.live_nodes(), launcher.layout.machine_of_node,
                           rank_0_has_input, machines_with_input(launcher)};
  return {verdict, seat_ranks(verdict, disks, verdict.gone_back.value_or(newest), terms)};
}

std::string lack_of_majority(const HeldPlace& launcher, const std::vector<bool>& machines,
                             bool lost_disks, bool is_live) {
  const std::optional<storage::DiskRecord>& record = launcher.disk.view().record;
  if (!record) return "this machine's disk has no record of the run";
  std::vector<storage::SeenDisk> disks = disks_of(launcher, machines);
  for (storage::SeenDisk& disk : disks) disk.parts.reset();
  storage::DiskTerms terms = terms_of(*record, true, lost_disks);
  terms.is_live = is_live;
  return judge_disks(disks, record, terms).why;
}

}  // namespace gridcast::launch
