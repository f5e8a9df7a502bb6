#include "observe/replay_prospect.hpp"

#include <fmt/format.h>

#include <limits>

#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

// A node that came later has missed some of the past, and a newcomer the start of its own replay.
void add_past(ReplayProspect& all, const engine::ReplayStatus& node) {
  all.held_for = std::max(all.held_for, node.held_for);
  if (node.replays + node.goings_back > all.replays + all.goings_back) {
    all.replays = node.replays;
    all.goings_back = node.goings_back;
    all.last = node.last;
  }
}

}  // namespace

std::optional<ReplayProspect> find_replay_prospect(const JobStatus& survey, const Map& map) {
  ReplayProspect found;
  std::optional<Sequence> base;
  std::map<std::string, int> obstacles;
  for (const Answer& answer : survey.latest) {
    if (!answer.status || !answer.status->member) continue;
    const engine::ReplayStatus& node = answer.status->replay;
    add_past(found, node);
    if (!node.outlook) continue;
    if (!node.outlook->obstacle.empty()) ++obstacles[node.outlook->obstacle];
    base = std::max(base, {node.outlook->base});
  }
  if (!base) return std::nullopt;
  // Most nodes may know only that some other has found a cause.
  for (int fewest = std::numeric_limits<int>::max(); const auto& [obstacle, nodes] : obstacles) {
    if (nodes < fewest) std::tie(found.obstacle, fewest) = std::pair(obstacle, nodes);
  }
  const std::vector<NodeId> idle = map.idle_nodes();
  for (const NodeId node : idle) {
    const std::optional<engine::Status>& status = survey.latest[index(node)].status;
    if (!status) continue;
    const std::optional<Sequence> since = status->replay.heard_since;
    if (!since || since > base) continue;
    found.ready.push_back(node);
    found.record_bytes = std::max(found.record_bytes, status->replay.record_bytes);
  }
  if (idle.empty()) {
    found.obstacle = map.holders().has_spares() ? "no spare is left" : "the job has no spares";
  } else if (found.obstacle.empty() && found.ready.empty()) {
    found.obstacle = "no spare has heard all results since the last save";
  }
  return found;
}

std::vector<std::string> describe(const ReplayProspect& prospect) {
  std::vector<std::string> lines;
  if (prospect.held_for) {
    lines.push_back(fmt::format("under way: the other ranks have waited for {}",
                                short_time(*prospect.held_for)));
  } else if (prospect.obstacle.empty()) {
    lines.push_back(fmt::format("a death now would be replayed: {} can, with {} of results",
                                counted(prospect.ready.size(), "spare"),
                                short_size(static_cast<double>(prospect.record_bytes))));
  } else {
    lines.push_back("a death now would send all ranks back, since " + prospect.obstacle);
  }
  if (!prospect.last) return lines;
  const auto& [age, cost, why_not] = *prospect.last;
  lines.push_back(why_not ? fmt::format("the last takeover, {} ago, sent all back by {}, since {}",
                                        short_time(age), short_time(cost), *why_not)
                          : fmt::format("the last takeover, {} ago, was replayed in {}",
                                        short_time(age), short_time(cost)));
  lines.push_back(fmt::format("so far {} replayed, and {} sent all back", prospect.replays,
                              prospect.goings_back));
  return lines;
}

}  // namespace gridcast::observe
