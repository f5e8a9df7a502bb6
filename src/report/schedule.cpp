#include "report/schedule.hpp"

#include <ctime>

#include "engine/problem.hpp"
#include "grid/second_partners.hpp"
#include "workload/bound.hpp"
#include "workload/exchange_peers.hpp"

namespace gridcast::report {
namespace {

constexpr std::size_t kMostBytes = 64e12;
constexpr std::size_t kMostTrades = 1 << 18;

std::vector<workload::RankGroup> groups(const workload::Workload& workload, workload::Over over) {
  std::map<std::uint32_t, workload::RankGroup> by_id;
  for (const NodeId node : workload.map.live_nodes()) {
    const std::optional<Rank> rank = workload.ranks().rank_of({node});
    if (!rank) continue;
    const auto group = workload::RankGroup::holding(*rank, workload.ranks(), over);
    by_id.emplace(group.id(), group);
  }
  std::vector<workload::RankGroup> all;
  all.reserve(by_id.size());
  for (const auto& [id, group] : by_id) all.push_back(group);
  return all;
}

engine::RankList roster_of(const workload::RankGroup& group) {
  std::vector<Rank> world_ranks(group.size());
  for (Rank rank = 0; rank < group.size(); ++rank) {
    world_ranks[rank] = group.world_rank(rank);
  }
  return engine::RankList(world_ranks);
}

plan::Problem problem_of(const workload::CallParams& call, const engine::RankMap& rank_map,
                         bool is_recorded) {
  if (call.step().op != workload::StepOp::exchange) {
    engine::CollectiveArgs issue = call.issue();
    if (is_recorded) issue.recorded.emplace();
    return engine::problem_of(issue, rank_map);
  }
  const Holders& holders = rank_map.map.holders();
  std::vector<plan::Trade> list;
  workload::ExchangePeers(call).for_each_trade(
      call.members, [&](NodeId from, NodeId to, std::size_t elements) {
        if (list.size() == kMostTrades)
          throw std::invalid_argument("an all-to-all of over 512 nodes is too long to verify");
        list.push_back({holders.holder(from), holders.holder(to), elements});
      });
  const bool is_named = call.step().collective() == Collective::exchange;
  return engine::problem_of(
      call.issue(), std::make_shared<plan::Trades>(plan::Trades::of(std::move(list), is_named)),
      rank_map.table.per_node());
}

double time_planning(const plan::CommTopology& topology, const plan::Problem& problem) {
  const std::clock_t start = std::clock();
  plan::Planner(topology).program(problem, topology.members.front());
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

verifier::Verification verify_all(plan::Planner& planner, const plan::Problem& problem) {
  std::vector<plan::Program> programs;
  for (const NodeId node : planner.topology().members)
    programs.push_back(planner.program(problem, node));
  for (const NodeId node : problem.listeners) programs.push_back(planner.program(problem, node));
  return verifier::verify(planner.topology(), problem, programs);
}

// An algorithm may have dozens of channels over the same links, which to a reader are one flow.
std::vector<verifier::Traffic::Flow> merged(const std::vector<verifier::Traffic::Flow>& flows) {
  std::vector<verifier::Traffic::Flow> all;
  std::map<std::tuple<NodeId, std::string, bool>, std::size_t> places;
  for (const verifier::Traffic::Flow& flow : flows) {
    const auto [place, is_new] =
        places.try_emplace({flow.from, flow.route.bytes(), flow.relayed}, all.size());
    if (is_new) {
      all.push_back(flow);
    } else {
      all[place->second].bytes += flow.bytes;
      all[place->second].stage = std::min(all[place->second].stage, flow.stage);
    }
  }
  return all;
}

// None of the plans borrows a link, so no link gains a second sender.
void add(verifier::Traffic& all, const verifier::Traffic& more) {
  all.flows.insert(all.flows.end(), more.flows.begin(), more.flows.end());
  all.relayed_bytes += more.relayed_bytes;
  all.fragments += more.fragments;
  for (std::size_t node = 0; node < more.nodes.size(); ++node) {
    all.nodes[node].sent += more.nodes[node].sent;
    all.nodes[node].received += more.nodes[node].received;
    for (const Direction direction : kDirections) {
      verifier::Traffic::Link& link = all.nodes[node].links[index(direction)];
      const verifier::Traffic::Link& added = more.nodes[node].links[index(direction)];
      link = {link.bytes + added.bytes, std::max(link.flows, added.flows)};
    }
  }
}

engine::NodeConfig config_of(const workload::Workload& workload, const Algorithms& algorithms) {
  return {.first_map = workload.map,
          .ranks_per_node = static_cast<engine::Slot>(workload.ranks_per_node),
          .forwarding = workload.forwarding,
          .speed = workload.speed,
          .algorithms = algorithms,
          .placement = workload.placement};
}

}  // namespace

Schedule rehearse(const workload::Workload& workload, workload::CallIndex cue,
                  const Algorithms& algorithms) {
  if (workload.steps[cue.step].bytes() > kMostBytes / workload.processes()) {
    throw std::invalid_argument("that is over 64 TB on all nodes together, and too long to verify");
  }
  const workload::Script script{.seed = workload.seed, .steps = workload.steps};
  workload::Bound bound(workload.map, workload.speed, workload.forwarding);
  Schedule schedule{
      .map = workload.map, .placement = workload.placement, .step = workload.steps[cue.step]};
  schedule.ports = ports_of(workload.forwarding);
  schedule.verdict.traffic.nodes.resize(workload.map.shape().size());
  const engine::NodeConfig config = config_of(workload, algorithms);
  const bool is_recorded = workload.checkpoints && workload.checkpoints->replay &&
                           schedule.step.over == workload::Over::all;
  for (const workload::RankGroup& group : groups(workload, schedule.step.over)) {
    engine::RankMap rank_map(config, config.first_map, roster_of(group));
    const std::vector<Rank> ranks = rank_map.members.expand();
    const workload::CallParams call{script, cue, group, ranks};
    const plan::Problem problem = problem_of(call, rank_map, is_recorded);
    plan::Planner& planner = rank_map.planner;
    if (schedule.choice.candidates.empty()) {
      schedule.planning_seconds = time_planning(planner.topology(), problem);
      schedule.choice = planner.explain(problem);
      if (schedule.step.rooted()) schedule.root = problem.root;
    }
    const verifier::Verification verdict = verify_all(planner, problem);
    add(schedule.verdict.traffic, verdict.traffic);
    if (schedule.verdict) {
      schedule.verdict.flaw = verdict.flaw;
      schedule.verdict.complaint = verdict.complaint;
    }
    schedule.verdict.combining_order ^= verdict.combining_order;
    schedule.bound_seconds = std::max(schedule.bound_seconds, bound.seconds(call));
  }
  schedule.verdict.traffic.flows = merged(schedule.verdict.traffic.flows);
  return schedule;
}

std::optional<Schedule> rehearse_save(const workload::Workload& workload) {
  const RankTable ranks = workload.ranks();
  if (!workload.checkpoints || workload.checkpoints->bytes == 0) return std::nullopt;
  engine::RankMap rank_map(config_of(workload, {}), workload.map, roster_of({ranks}));
  if (std::ssize(rank_map.by_node) < ranks.size()) return std::nullopt;
  const std::size_t ports = ports_of(workload.forwarding);
  const std::vector<Rank> partners = choose_partners(ranks, workload.placement, ports);
  const std::size_t bytes = workload.checkpoints->bytes * ranks.per_node();
  std::vector<plan::Trade> copies;
  for (Rank rank = 0; rank < ranks.size(); rank += workload.ranks_per_node)
    copies.push_back({ranks.holder(rank), ranks.holder(partners[rank]), bytes});
  for (const auto [of, keeper] : choose_second_partners(ranks, workload.placement, partners)) {
    if (ranks.slot(of) == 0) copies.push_back({ranks.holder(of), ranks.holder(keeper), bytes});
  }
  const plan::Problem problem = engine::problem_of(
      {.collective = Collective::exchange, .element = 1},
      std::make_shared<plan::Trades>(plan::Trades::of(std::move(copies), true)), ranks.per_node());
  return Schedule{.map = workload.map,
                  .placement = workload.placement,
                  .choice = rank_map.planner.explain(problem),
                  .verdict = verify_all(rank_map.planner, problem),
                  .ports = ports};
}

std::vector<Crossing> crossings(const Schedule& schedule) {
  const Shape& shape = schedule.map.shape();
  const Placement& placement = schedule.placement;
  std::vector<Crossing> all(placement.machines());
  for (std::size_t node = 0; node < shape.size(); ++node) {
    for (const Direction direction : kDirections) {
      const auto next = shape.neighbour(node_id(node), direction);
      if (!next || !placement.separates(node_id(node), *next)) continue;
      const std::uint64_t bytes =
          schedule.verdict.traffic.nodes[node].links[index(direction)].bytes;
      all[placement.machine(node_id(node))].out += bytes;
      all[placement.machine(*next)].in += bytes;
    }
  }
  return all;
}

}  // namespace gridcast::report
