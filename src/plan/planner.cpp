#include "plan/planner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/invariant.hpp"
#include "plan/estimates.hpp"
#include "plan/exchange/exchange_planner.hpp"
#include "plan/patterns/relayed_rings.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kDecisionsKept = 4;
// About what a broadcast loses by stepping round holes.
constexpr double kWorthAnotherPlan = 1.1;
// Listeners are there in every timestep, and should cost next to nothing.
constexpr double kWorthListenersAsMembers = 1.005;

std::string reason_for(const PlanContext& context, const Problem& problem,
                       const std::vector<Estimate>& estimates, std::string_view asked) {
  const Estimate& winner = estimates.front();
  if (winner.algorithm->name == asked) return "it was asked for";
  const std::string preface = asked.empty() ? "" : fmt::format("{} cannot run here, and ", asked);
  const auto rival =
      std::find_if(estimates.begin() + 1, estimates.end(), [](const Estimate& estimate) {
        return estimate.cost && !estimate.algorithm->only_when_asked;
      });
  if (rival == estimates.end()) return preface + "nothing else can run here";
  if (winner.algorithm->is_only_choice(context)) {
    return preface + "it alone allows for the traffic of other rows and columns";
  }
  if (winner.algorithm->follows_moved_ranks && !rival->algorithm->follows_moved_ranks &&
      is_left_to_rings(context, problem)) {
    return preface + "it loses least when a spare takes over";
  }
  if (rival->score() < winner.score()) {
    return fmt::format("{}it suffers less from a cut than {}, which scores only {:.1f}% lower",
                       preface, rival->algorithm->name,
                       100 * (1 - rival->score() / winner.score()));
  }
  return fmt::format("{}it scores lowest, ahead of {}", preface, rival->algorithm->name);
}

// What all members' programs for one problem have in common.
struct Decision {
  Problem problem;
  Estimate estimate;
  // What the algorithm is told in place of the real map, if it is to leave out some slow links.
  std::shared_ptr<const PlanContext> sparing;
  std::optional<Routing> routing;
  std::optional<std::pair<Map, Routing>> rerouting;  // For the latest other map.
  std::optional<bool> ignores_homes;                 // Once that has been weighed.
  Taps taps;

  bool borrows_on(const CommTopology& topology) const {
    return estimate.cost && estimate.cost->borrows && topology.may_borrow();
  }
};

// What reductions are planned on, and their bids. Neither changes with cuts or rates, so they pass
// from one map's planner to the next for as long as the members stay.
struct Reductions {
  std::shared_ptr<const PlanContext> context;
  std::deque<std::pair<Problem, Estimate>> estimates;  // The latest first.

  const Estimate& estimate(Problem problem) {
    // Or these might have another winner, and other bits.
    problem.is_in_batch = false;
    problem.listeners.clear();
    const auto known = std::ranges::find(estimates, problem, &std::pair<Problem, Estimate>::first);
    if (known != estimates.end()) return known->second;
    if (estimates.size() == kDecisionsKept) estimates.pop_back();
    return estimates.emplace_front(problem, winning_estimate(*context, problem)).second;
  }
};

CommTopology as_they_lie(CommTopology topology, const std::vector<NodeId>& listeners) {
  topology.map.set_holders({});
  topology.members.insert(topology.members.end(), listeners.begin(), listeners.end());
  std::ranges::sort(topology.members);
  return topology;
}

bool are_alike(const PlanContext& one, const PlanContext& other) {
  return one.topology() == other.topology() && one.may_borrow() == other.may_borrow();
}

}  // namespace

struct Planner::State {
  std::shared_ptr<const PlanContext> owned_real;
  const PlanContext& real = *owned_real;
  std::shared_ptr<Reductions> reductions;
  // The real map, with the placement that sums are ordered for. Their totals must lie the same way
  // as the sums do, so only their routes see a placement that was found.
  std::shared_ptr<const PlanContext> real_for_sums;
  std::deque<Decision> decisions;  // The latest first.
  // In a job with spares, all the above are on the grid of homes, and only routes are not.
  std::optional<Homes> homes;
  std::optional<CommTopology> on_holders;
  mutable KnownRoutes routes;  // Over topology().
  ExchangePlanner exchanges;
  // Each is made when it is first needed. In the second, listeners are members.
  std::unique_ptr<Planner> without_homes;
  std::unique_ptr<Planner> with_listeners;

  const CommTopology& topology() const { return on_holders ? *on_holders : real.topology(); }

  const PlanContext& context(const Problem& problem) const {
    return combines(problem.collective) ? *reductions->context : real;
  }

  Decision& decide(const Problem& problem) {
    return homes ? decide_at_homes(homes->at_homes(problem)) : decide_at_homes(problem);
  }

  Decision& decide_at_homes(const Problem& problem) {
    const auto known = std::ranges::find(decisions, problem, &Decision::problem);
    if (known != decisions.end()) return *known;
    if (decisions.size() == kDecisionsKept) decisions.pop_back();
    Decision& decision = decisions.emplace_front(problem, combines(problem.collective)
                                                              ? reductions->estimate(problem)
                                                              : winning_estimate(real, problem));
    if (&context(problem) == &real && !homes && !problem.is_in_batch)
      decision.routing = std::move(decision.estimate.routing);
    lay_taps(decision);
    if (!topology().map.rates().slow_links().empty()) spare_bottlenecks(decision);
    return decision;
  }

  void lay_taps(Decision& decision) const {
    if (decision.problem.listeners.empty()) return;
    Problem problem = decision.problem;
    if (homes) problem.root = homes->holder_of(problem.root);
    if (!topology().map.live(problem.root)) problem.root = topology().members.front();
    const Plan plan = write(decision, topology().members.front(), nullptr);
    decision.taps =
        choose_taps(topology(), problem, plan.demand(), decision.borrows_on(topology()));
    decision.routing.reset();
  }

  Plan write(const Decision& decision, NodeId node, const Routing* routing) const {
    const Problem& problem = decision.problem;
    const NodeId member = host_of(decision.taps, node);
    const PlanContext& unspared = combines(problem.collective) ? *real_for_sums : real;
    const PlanContext& actual = decision.sparing ? *decision.sparing : unspared;
    Plan plan(combines(problem.collective) ? context(problem) : actual, problem,
              decision.estimate.prediction.packet_bytes,
              homes ? homes->place_held_by(member) : member, routing, &actual);
    plan.allow_halvings(decision.estimate.prediction.halvings);
    decision.estimate.algorithm->write(plan);
    if (problem.collective == Collective::reduce_scatter && !problem.listeners.empty())
      plan.gather_for_listeners();
    if (homes) plan.carry_to_holders(*homes);
    if (!decision.taps.empty()) plan.add_taps(decision.taps, node);
    return plan;
  }

  Routing routing_of(const Decision& decision, const Plan& plan) const {
    return routes.route(topology(), plan.demand(), decision.borrows_on(topology()));
  }

  // Over the real map. Returns what the plan takes there.
  Prediction route(Decision& decision) const {
    const CommTopology& topology = this->topology();
    const Plan plan = write(decision, topology.members.front(), nullptr);
    decision.routing = routing_of(decision, plan);
    const RoutingCost routed = take_stock(topology, plan.demand(), *decision.routing);
    return plan::predict(decision.estimate.cost.value(), topology, decision.problem, routed);
  }

  // With its blocks in the order of their holders, and no longer end to end. A listener is a member
  // whose block is empty.
  Problem as_held(Problem problem) const {
    const std::vector<NodeId> listeners = std::exchange(problem.listeners, {});
    const std::vector<Range> by_home = std::exchange(problem.blocks, {});
    if (by_home.empty()) return problem;
    for (const NodeId node : as_they_lie(topology(), listeners).members) {
      problem.blocks.push_back(std::ranges::binary_search(listeners, node)
                                   ? Range{}
                                   : by_home[real.place(homes.value().place_held_by(node))]);
    }
    return problem;
  }

  // A broadcast or an allgather has no order to keep. So where moved ranks' flows or listeners cost
  // it much, it is also planned on the nodes as they lie. Gives the planner for that, if it is the
  // faster.
  Planner* faster_planner(const Problem& problem) {
    const bool is_free =
        problem.collective == Collective::broadcast ||
        (problem.collective == Collective::allgather && !topology().has_four_ports());
    const bool is_heard = !problem.listeners.empty();
    if (!is_free || (topology().map.holders().moves().empty() && !is_heard)) return nullptr;
    Decision& decision = decide(problem);
    const auto rival = [&] {
      std::unique_ptr<Planner>& planner = is_heard ? with_listeners : without_homes;
      CommTopology lying = as_they_lie(topology(), problem.listeners);
      if (!planner || planner->topology().members != lying.members)
        planner = std::make_unique<Planner>(std::move(lying));
      return planner.get();
    };
    if (!decision.ignores_homes) {
      const double score = route(decision).score();
      const double worth = is_heard ? kWorthListenersAsMembers : kWorthAnotherPlan;
      decision.ignores_homes = score > worth * decision.estimate.score() &&
                               rival()->predict(as_held(problem)).score() < score;
    }
    return *decision.ignores_homes ? rival() : nullptr;
  }

  // Where routes alone cannot relieve some slow links, the plan is made again as if those were cut,
  // and the faster one is kept. A reduction keeps its bid, and so its order of combining: just as
  // with real cuts, only its totals go other ways.
  void spare_bottlenecks(Decision& decision) const {
    const double score = decision.routing ? decision.estimate.score() : route(decision).score();
    std::vector<Link> bottlenecks;
    for (const Link& link : decision.routing.value().bottlenecks()) {
      if (const std::optional<Link> seen = homes ? homes->at_homes(link) : link)
        bottlenecks.push_back(*seen);
    }
    if (bottlenecks.empty()) return;
    CommTopology topology =
        (combines(decision.problem.collective) ? *real_for_sums : real).topology();
    topology.map = topology.map.sparing(bottlenecks);
    Decision rival{decision.problem, decision.estimate,
                   std::make_shared<PlanContext>(std::move(topology))};
    if (!combines(rival.problem.collective))
      rival.estimate = winning_estimate(*rival.sparing, rival.problem);
    lay_taps(rival);
    if (route(rival).score() < score) decision = std::move(rival);
  }
};

Planner::Planner(CommTopology topology, const Planner* earlier) {
  topology = as_planned(std::move(topology));
  std::optional<Homes> homes;
  std::optional<CommTopology> on_holders;
  if (topology.map.holders().has_spares()) {
    homes.emplace(topology.map);
    on_holders = std::exchange(topology, homes->at_homes(topology));
  }
  auto ideal = std::make_shared<const PlanContext>(PlanContext::for_reductions(topology));
  auto real = std::make_shared<const PlanContext>(topology);
  topology.placement = ideal->topology().placement;
  topology.assumes_placement = ideal->topology().assumes_placement;
  auto real_for_sums = topology.placement == real->topology().placement
                           ? real
                           : std::make_shared<const PlanContext>(std::move(topology));
  const bool inherits =
      earlier != nullptr && are_alike(*ideal, *earlier->state_->reductions->context);
  auto reductions = inherits ? earlier->state_->reductions
                             : std::make_shared<Reductions>(Reductions{
                                   are_alike(*ideal, *real_for_sums) ? real_for_sums : ideal});
  state_ = std::make_unique<State>(State{.owned_real = std::move(real),
                                         .reductions = std::move(reductions),
                                         .real_for_sums = std::move(real_for_sums),
                                         .homes = std::move(homes),
                                         .on_holders = std::move(on_holders)});
}

Planner::~Planner() = default;

const CommTopology& Planner::topology() const { return state_->topology(); }

Program Planner::program(const Problem& problem, NodeId member) {
  GRIDCAST_ASSERT(problem.bytes > 0 && (std::ranges::binary_search(topology().members, member) ||
                                        std::ranges::binary_search(problem.listeners, member)));
  if (problem.trades) return state_->exchanges.program(topology(), topology(), problem, member);
  if (Planner* faster = state_->faster_planner(problem))
    return faster->program(state_->as_held(problem), member);
  Decision& decision = state_->decide(problem);
  const Estimate& estimate = decision.estimate;
  Plan plan = state_->write(decision, member, decision.routing ? &*decision.routing : nullptr);
  if (!decision.routing) {
    decision.routing = state_->routing_of(decision, plan);
    if (decision.routing->has_forwarders()) return program(problem, member);
  }
  return std::move(plan).finish(estimate.algorithm->name, *decision.routing);
}

Program Planner::rerouted(const Problem& problem, NodeId member, const CommTopology& later) {
  if (Planner* faster = state_->faster_planner(problem))
    return faster->rerouted(state_->as_held(problem), member,
                            as_they_lie(later, problem.listeners));
  const CommTopology now = as_planned(later);
  GRIDCAST_ASSERT(now.members == topology().members);
  if (problem.trades) return state_->exchanges.program(topology(), now, problem, member);
  Decision& decision = state_->decide(problem);
  if (!decision.routing) program(problem, member);
  const Routing& first = decision.routing.value();
  Plan plan = state_->write(decision, member, &first);
  if (!decision.rerouting || decision.rerouting->first != now.map) {
    decision.rerouting.emplace(now.map,
                               first.moved_to(now, plan.demand(), decision.borrows_on(now)));
  }
  return std::move(plan).finish(decision.estimate.algorithm->name, decision.rerouting->second);
}

Load Planner::load(const Problem& problem) {
  if (problem.trades) return state_->exchanges.load(topology(), problem);
  if (Planner* faster = state_->faster_planner(problem))
    return faster->load(state_->as_held(problem));
  const NodeId anyone = topology().members.front();
  program(problem, anyone);
  const Decision& decision = state_->decide(problem);
  const Plan plan = state_->write(decision, anyone, nullptr);
  return {topology(), plan.demand(), decision.routing.value()};
}

Prediction Planner::predict(const Problem& problem) {
  if (problem.trades) return explain(problem).candidates.front().prediction;
  if (Planner* faster = state_->faster_planner(problem))
    return faster->predict(state_->as_held(problem));
  return state_->route(state_->decide(problem));
}

Choice Planner::explain(const Problem& problem) {
  if (problem.trades) return state_->exchanges.explain(topology(), problem);
  if (Planner* faster = state_->faster_planner(problem))
    return faster->explain(state_->as_held(problem));
  const std::vector<Estimate> estimates = all_estimates(
      state_->context(problem), state_->homes ? state_->homes->at_homes(problem) : problem);
  Choice choice{.reason = reason_for(state_->context(problem), problem, estimates,
                                     asked_for(topology(), problem.collective))};
  if (is_unopposed(topology(), problem))
    choice.reason = "so short a message is not worth a contest";
  for (const Estimate& estimate : estimates) {
    choice.candidates.push_back({estimate.algorithm->name, estimate.algorithm->summary,
                                 estimate.cost, estimate.prediction, estimate.score_with_cut});
  }
  return choice;
}

}  // namespace gridcast::plan
