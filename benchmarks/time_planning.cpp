// What one node spends on planning after a new map: its rank map, its commit trees and its program
// for each step of a workload, with nothing remembered. Then what it spends on the same steps
// with other lengths. It prints milliseconds of CPU.
//
//   time-planning workloads/stratus-forge.toml scale=10 dead=530 forwarding=port
//   time-planning workloads/stratus-forge.toml slow=404-405@60,137-138@5
//   time-planning workloads/replay.toml taken-over=404
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <numeric>
#include <sstream>

#include "engine/problem.hpp"
#include "workload/call_params.hpp"
#include "workload/workload.hpp"

namespace gridcast {
namespace {

constexpr std::size_t kMostTrials = 101;
constexpr std::size_t kNodesInAllTrials = 200'000;

double cpu_milliseconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e3 * static_cast<double>(now.tv_sec) + 1e-6 * static_cast<double>(now.tv_nsec);
}

struct Lap {
  std::string name;
  double milliseconds = 0;
};

std::vector<Lap> plan_afresh(const workload::Workload& workload, NodeId node) {
  std::vector<Lap> laps;
  const auto time = [&](const auto& work) {
    const double start = cpu_milliseconds();
    std::string name = work();
    laps.push_back({std::move(name), cpu_milliseconds() - start});
  };
  std::vector<Rank> world(workload.ranks().size());
  std::iota(world.begin(), world.end(), 0);
  const engine::NodeConfig config{.first_map = workload.map,
                                  .ranks_per_node = workload.ranks().per_node(),
                                  .forwarding = workload.forwarding,
                                  .speed = workload.speed,
                                  .placement = workload.placement};
  std::optional<engine::RankMap> rank_map;
  time([&] {
    rank_map.emplace(config, workload.map, engine::RankList(world));
    rank_map->trees.calls(node);
    rank_map->trees.commits(node);
    return "seating";
  });
  const workload::Script script{.seed = workload.seed, .steps = workload.steps};
  const std::vector<Rank> members = rank_map->members.expand();
  const auto plan = [&](const engine::CollectiveArgs& issue) {
    return rank_map->planner.program(problem_of(issue, *rank_map), node).algorithm;
  };
  std::vector<engine::CollectiveArgs> issues;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    if (!workload.steps[number].moves_data()) continue;
    const workload::CallParams call{script, {.step = number}, {workload.ranks()}, members};
    issues.push_back(call.issue());
    if (workload.checkpoints && workload.checkpoints->replay) issues.back().recorded.emplace();
    time([&] { return plan(issues.back()); });
  }
  time([&] {
    for (engine::CollectiveArgs& issue : issues) {
      issue.count += issue.count / 8;
      for (std::size_t& count : issue.counts) count += count / 8;
      plan(issue);
    }
    return "other lengths";
  });
  return laps;
}

void report(const workload::Workload& workload) {
  std::vector<NodeId> nodes = workload.map.live_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !workload.map.holders().home_held_by(node); });
  std::vector<std::vector<Lap>> trials;
  const std::size_t count = std::min(kNodesInAllTrials / nodes.size(), kMostTrials);
  for (std::size_t trial = 0; trial < count; ++trial) {
    trials.push_back(plan_afresh(workload, nodes[trial * nodes.size() / count]));
  }
  const auto total = [](const std::vector<Lap>& laps) {
    double sum = 0;
    for (const Lap& lap : std::span(laps).first(laps.size() - 1)) sum += lap.milliseconds;
    return sum;
  };
  // The first trial also pays for the process's first touch of its memory and code.
  fmt::print("first {:.2f}", total(trials.front()));
  std::ranges::sort(trials, {}, total);
  fmt::print(", median {:.2f}:", total(trials[count / 2]));
  for (const Lap& lap : trials[count / 2]) fmt::print(" {} {:.2f}", lap.name, lap.milliseconds);
  fmt::print("\n");
}

// The node is dead, and the last one of its row holds its ranks.
void take_over(Map& map, NodeId home) {
  const NodeId spare = map.shape().node(map.shape().row(home), map.shape().columns - 1);
  if (!map.holders().is_spare(spare))
    throw std::invalid_argument("taken-over needs a spare column");
  map.set_live(home, false);
  map.set_holders(Holders(map.holders().spares(), {{home, spare}}));
}

// Reads links with their percentages, as in "404-405@60,137-138@5".
void slow_down(Map& map, const std::string& links) {
  std::istringstream text(links);
  for (std::string link; std::getline(text, link, ',');) {
    std::istringstream fields(link);
    std::size_t one = 0;
    std::size_t other = 0;
    int percent = 0;
    char dash = 0;
    char at = 0;
    fields >> one >> dash >> other >> at >> percent;
    map.rates().set(Link(node_id(one), node_id(other)), step_below(percent / 100.0));
    if (!fields || !map.rates().fits(map.shape()))
      throw std::invalid_argument(fmt::format("{} is not a link like 404-405@60", link));
  }
}

}  // namespace
}  // namespace gridcast

int main(int count, char** words) try {
  if (count < 2) throw std::invalid_argument("usage: time-planning WORKLOAD [SETTING=VALUE]...");
  gridcast::workload::Overrides overrides;
  for (const std::string word : std::span(words + 2, words + count)) {
    const std::size_t equals = word.find('=');
    overrides.settings[word.substr(0, equals)] = word.substr(equals + 1);
  }
  if (const auto scale = overrides.settings.extract("scale")) {
    overrides.scale = std::stoul(scale.mapped());
  }
  const auto slow = overrides.settings.extract("slow");
  const auto lost = overrides.settings.extract("taken-over");
  gridcast::workload::Workload workload = gridcast::workload::read_workload(words[1], overrides);
  if (slow) gridcast::slow_down(workload.map, slow.mapped());
  if (lost) gridcast::take_over(workload.map, gridcast::node_id(std::stoul(lost.mapped())));
  gridcast::report(workload);
} catch (const std::exception& error) {
  fmt::print(stderr, "time-planning: {}\n", error.what());
  return 2;
}
