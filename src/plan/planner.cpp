#include "plan/planner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "grid/invariant.hpp"
#include "plan/bidding.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kDecisionsKept = 4;

std::string reason_for(const Ground& ground, const std::vector<Bid>& bids, std::string_view asked) {
  const Bid& winner = bids.front();
  if (winner.algorithm->name == asked) return "it was asked for";
  const std::string preface = asked.empty() ? "" : fmt::format("{} cannot run here, and ", asked);
  const auto rival = std::find_if(bids.begin() + 1, bids.end(), [](const Bid& bid) {
    return bid.cost && !bid.algorithm->only_when_asked;
  });
  if (rival == bids.end()) return preface + "nothing else can run here";
  if (winner.algorithm->is_unrivalled(ground)) {
    return preface + "it alone allows for the traffic of other rows and columns";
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
  Bid bid;
  // What the algorithm is told in place of the real map, if it is to leave out some slow links.
  std::shared_ptr<const Ground> sparing;
  std::optional<Routing> routing;
  std::optional<std::pair<Map, Routing>> rerouting;  // For the latest other map.

  bool borrows_on(const Site& site) const {
    return bid.cost && bid.cost->borrows && site.may_borrow();
  }
};

// What reductions are planned on, and their bids. Neither changes with cuts or rates, so they pass
// from one map's planner to the next for as long as the members stay.
struct Reductions {
  std::shared_ptr<const Ground> ground;
  std::deque<std::pair<Problem, Bid>> bids;  // The latest first.

  const Bid& bid(const Problem& problem) {
    const auto known = std::ranges::find(bids, problem, &std::pair<Problem, Bid>::first);
    if (known != bids.end()) return known->second;
    if (bids.size() == kDecisionsKept) bids.pop_back();
    return bids.emplace_front(problem, winning_bid(*ground, problem)).second;
  }
};

bool are_alike(const Ground& one, const Ground& other) {
  return one.site() == other.site() && one.may_borrow() == other.may_borrow();
}

}  // namespace

struct Planner::State {
  std::shared_ptr<const Ground> owned_real;
  const Ground& real = *owned_real;
  std::shared_ptr<Reductions> reductions;
  std::deque<Decision> decisions;  // The latest first.

  const Ground& ground(const Problem& problem) const {
    return combines(problem.collective) ? *reductions->ground : real;
  }

  Decision& decide(const Problem& problem) {
    const auto known = std::ranges::find(decisions, problem, &Decision::problem);
    if (known != decisions.end()) return *known;
    if (decisions.size() == kDecisionsKept) decisions.pop_back();
    Decision& decision =
        decisions.emplace_front(problem, combines(problem.collective) ? reductions->bid(problem)
                                                                      : winning_bid(real, problem));
    if (&ground(problem) == &real) decision.routing = std::move(decision.bid.routing);
    if (!real.map().rates().slow_links().empty()) spare_bottlenecks(decision);
    return decision;
  }

  Plan write(const Decision& decision, NodeId member, const Routing* routing) const {
    const Ground& actual = decision.sparing ? *decision.sparing : real;
    const Problem& problem = decision.problem;
    Plan plan(combines(problem.collective) ? ground(problem) : actual, problem,
              decision.bid.prediction.packet_bytes, member, routing, &actual);
    decision.bid.algorithm->write(plan);
    return plan;
  }

  // Over the real map. Returns what the plan takes there.
  Prediction route(Decision& decision) const {
    const Site& site = real.site();
    const Plan plan = write(decision, site.members.front(), nullptr);
    decision.routing.emplace(site, plan.demand(), decision.borrows_on(site));
    const Routed routed = take_stock(site, plan.demand(), *decision.routing);
    return plan::predict(decision.bid.cost.value(), site, decision.problem, routed);
  }

  // Where routes alone cannot relieve some slow links, the plan is made again as if those were cut,
  // and the faster one is kept. A reduction keeps its bid, and so its order of combining: just as
  // with real cuts, only its totals go other ways.
  void spare_bottlenecks(Decision& decision) const {
    const double score = decision.routing ? decision.bid.score() : route(decision).score();
    const std::vector<Link>& bottlenecks = decision.routing.value().bottlenecks();
    if (bottlenecks.empty()) return;
    Site site = real.site();
    site.map = site.map.sparing(bottlenecks);
    Decision rival{decision.problem, decision.bid, std::make_shared<Ground>(std::move(site))};
    if (!combines(rival.problem.collective)) rival.bid = winning_bid(*rival.sparing, rival.problem);
    if (route(rival).score() < score) decision = std::move(rival);
  }
};

Planner::Planner(Site site, const Planner* earlier) {
  site = as_planned(std::move(site));
  auto ideal = std::make_shared<const Ground>(Ground::for_reductions(site));
  auto real = std::make_shared<const Ground>(std::move(site));
  const bool inherits =
      earlier != nullptr && are_alike(*ideal, *earlier->state_->reductions->ground);
  auto reductions =
      inherits ? earlier->state_->reductions
               : std::make_shared<Reductions>(Reductions{are_alike(*ideal, *real) ? real : ideal});
  state_ = std::make_unique<State>(
      State{.owned_real = std::move(real), .reductions = std::move(reductions)});
}

Planner::~Planner() = default;

const Site& Planner::site() const { return state_->real.site(); }

Program Planner::program(const Problem& problem, NodeId member) {
  GRIDCAST_ASSERT(problem.bytes > 0 && state_->real.is_member(member));
  Decision& decision = state_->decide(problem);
  const Bid& bid = decision.bid;
  Plan plan = state_->write(decision, member, decision.routing ? &*decision.routing : nullptr);
  if (!decision.routing) {
    decision.routing.emplace(site(), plan.demand(), decision.borrows_on(site()));
    if (decision.routing->has_couriers()) return program(problem, member);
  }
  return std::move(plan).finish(bid.algorithm->name, *decision.routing);
}

Program Planner::rerouted(const Problem& problem, NodeId member, const Site& later) {
  const Site now = as_planned(later);
  GRIDCAST_ASSERT(now.members == site().members);
  Decision& decision = state_->decide(problem);
  if (!decision.routing) program(problem, member);
  const Routing& first = decision.routing.value();
  Plan plan = state_->write(decision, member, &first);
  if (!decision.rerouting || decision.rerouting->first != now.map) {
    decision.rerouting.emplace(now.map,
                               first.moved_to(now, plan.demand(), decision.borrows_on(now)));
  }
  return std::move(plan).finish(decision.bid.algorithm->name, decision.rerouting->second);
}

Load Planner::load(const Problem& problem) {
  const NodeId anyone = site().members.front();
  program(problem, anyone);
  const Decision& decision = state_->decide(problem);
  const Plan plan = state_->write(decision, anyone, nullptr);
  return {site(), plan.demand(), decision.routing.value()};
}

Prediction Planner::predict(const Problem& problem) {
  return state_->route(state_->decide(problem));
}

Choice Planner::explain(const Problem& problem) {
  const std::vector<Bid> bids = all_bids(state_->ground(problem), problem);
  Choice choice{
      .reason = reason_for(state_->ground(problem), bids, asked_for(site(), problem.collective))};
  if (is_unopposed(site(), problem)) choice.reason = "so short a message is not worth a contest";
  for (const Bid& bid : bids) {
    choice.candidates.push_back({bid.algorithm->name, bid.algorithm->summary, bid.cost,
                                 bid.prediction, bid.score_with_cut});
  }
  return choice;
}

}  // namespace gridcast::plan
