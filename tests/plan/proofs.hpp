// Makes sites and problems, and has the verifier prove what the planner makes of them.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "plan/algorithm.hpp"
#include "plan/exchange/halo.hpp"
#include "plan/planner.hpp"
#include "verifier/verifier.hpp"

namespace gridcast::plan::proofs {

using MapRandom = std::mt19937_64;

inline constexpr std::array kPlanned = {
    Collective::broadcast, Collective::scatter,   Collective::gather,         Collective::allgather,
    Collective::reduce,    Collective::allreduce, Collective::reduce_scatter, Collective::halo};

inline CommTopology whole(const Map& map) { return {.map = map, .members = map.live_nodes()}; }
inline CommTopology whole(Shape shape) { return whole(Map(shape)); }

// With no placement given, sums would be ordered for a row on each machine.
inline CommTopology on_one_machine(CommTopology topology) {
  topology.placement = Placement::spread(topology.map.shape(), 1);
  return topology;
}

inline CommTopology asking_for(CommTopology topology, Collective collective,
                               std::string_view algorithm) {
  topology.algorithms[collective] = algorithm;
  return topology;
}

// Kills and cuts at random, skipping whatever would part the map.
inline Map damaged(Map map, std::size_t deaths, std::size_t cuts, MapRandom& random) {
  for (std::size_t blow = 0; blow < deaths + cuts; ++blow) {
    Map worse = map;
    const NodeId node = node_id(random() % map.shape().size());
    const Direction direction = kDirections[random() % 4];
    if (blow < deaths) {
      worse.set_live(node, false);
    } else if (map.across(node, direction)) {
      worse.cut(node, direction);
    }
    if (worse.connected()) map = worse;
  }
  return map;
}

// Blocks are even without `random`. With it, a few are large and many are empty.
inline Problem problem_on(const CommTopology& topology, Collective collective, std::size_t elements,
                          NodeId root, MapRandom* random = nullptr) {
  constexpr std::size_t kElement = 8;
  if (collective == Collective::halo) {
    Problem halo = halo_problem(halo_trades(topology), divide_up(elements, 4) * kElement, kElement);
    halo.root = root;
    return halo;
  }
  Problem problem{collective, elements * kElement, kElement, root};
  const bool has_blocks = collective == Collective::scatter || collective == Collective::gather ||
                          collective == Collective::allgather ||
                          collective == Collective::reduce_scatter;
  if (!has_blocks) return problem;
  const std::size_t count = topology.members.size();
  std::vector<std::size_t> ends;
  for (std::size_t i = 1; i < count; ++i) {
    const bool repeats = random != nullptr && i > 1 && (*random)() % 2 == 0;
    const std::size_t end = random == nullptr ? elements * i / count : (*random)() % (elements + 1);
    ends.push_back(repeats ? ends.back() : end);
  }
  ends.push_back(elements);
  std::ranges::sort(ends);
  std::size_t start = 0;
  for (const std::size_t end : ends) {
    problem.blocks.push_back({start * kElement, (end - start) * kElement});
    start = end;
  }
  return problem;
}

struct Proof {
  verifier::Verification verdict;
  Program first;  // Of the first member.
};

inline std::vector<Program> programs_for(const CommTopology& topology, const Problem& problem) {
  Planner planner(topology);
  std::vector<Program> programs;
  programs.reserve(topology.members.size());
  for (const NodeId node : topology.members) programs.push_back(planner.program(problem, node));
  for (const NodeId node : problem.listeners) programs.push_back(planner.program(problem, node));
  return programs;
}

// As members check it among themselves.
inline bool hashes_agree(const std::vector<Program>& programs) {
  std::uint64_t channels = 0;
  for (const Program& program : programs) {
    if (program.flows_hash != programs.front().flows_hash) return false;
    channels ^= program.channels_hash;
  }
  return channels == 0;
}

inline Proof prove(const CommTopology& topology, const Problem& problem) {
  const std::vector<Program> programs = programs_for(topology, problem);
  EXPECT_TRUE(hashes_agree(programs)) << programs.front().algorithm;
  return {verifier::verify(topology, problem, programs), programs.front()};
}

// Every algorithm but the foil, whether or not it would be chosen.
inline void expect_all_right(const CommTopology& topology, const Problem& problem) {
  for (const std::string_view algorithm : algorithm_names(problem.collective)) {
    if (algorithm == "naive") continue;
    const CommTopology asking = asking_for(topology, problem.collective, algorithm);
    if (Planner(asking).explain(problem).candidates.front().algorithm != algorithm) continue;
    const verifier::Verification verdict = prove(asking, problem).verdict;
    EXPECT_TRUE(verdict) << fmt::format(
        "{}, collective {}, {} bytes, root {}, {} members of {} live, {} cuts, {}: {}", algorithm,
        static_cast<int>(problem.collective), problem.bytes, index(problem.root),
        topology.members.size(), topology.map.live_count(), topology.map.cuts().size(),
        topology.map.shape().describe(), verdict.complaint);
  }
}

}  // namespace gridcast::plan::proofs
