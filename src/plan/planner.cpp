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
  std::optional<Routing> routing;
  std::optional<std::pair<Map, Routing>> rerouting;  // For the latest other map.

  bool borrows_on(const Site& site) const {
    return bid.cost && bid.cost->borrows && site.may_borrow();
  }
};

}  // namespace

struct Planner::State {
  Ground real;
  std::optional<Ground> ideal;     // For reductions, unless it would be the same.
  std::deque<Decision> decisions;  // The latest first.

  const Ground& ground(const Problem& problem) const {
    return combines(problem.collective) && ideal ? *ideal : real;
  }

  Decision& decide(const Problem& problem) {
    const auto known = std::ranges::find(decisions, problem, &Decision::problem);
    if (known != decisions.end()) return *known;
    if (decisions.size() == kDecisionsKept) decisions.pop_back();
    Decision& decision = decisions.emplace_front(problem, winning_bid(ground(problem), problem));
    if (&ground(problem) == &real) decision.routing = std::move(decision.bid.routing);
    return decision;
  }
};

Planner::Planner(Site site) {
  Ground ideal = Ground::for_reductions(site);
  state_ = std::make_unique<State>(State{Ground(std::move(site))});
  const Ground& real = state_->real;
  if (ideal.site() != real.site() || ideal.may_borrow() != real.may_borrow()) {
    state_->ideal = std::move(ideal);
  }
}

Planner::~Planner() = default;

const Site& Planner::site() const { return state_->real.site(); }

Program Planner::program(const Problem& problem, NodeId member) {
  GRIDCAST_ASSERT(problem.bytes > 0 && state_->real.is_member(member));
  Decision& decision = state_->decide(problem);
  const Bid& bid = decision.bid;
  Plan plan(state_->ground(problem), problem, bid.prediction.packet_bytes, member,
            decision.routing ? &*decision.routing : nullptr, &state_->real);
  bid.algorithm->write(plan);
  if (!decision.routing) {
    decision.routing.emplace(site(), plan.demand(), decision.borrows_on(site()));
    if (decision.routing->has_couriers()) return program(problem, member);
  }
  return std::move(plan).finish(bid.algorithm->name, *decision.routing);
}

Program Planner::rerouted(const Problem& problem, NodeId member, const Site& now) {
  GRIDCAST_ASSERT(now.members == site().members);
  Decision& decision = state_->decide(problem);
  if (!decision.routing) program(problem, member);
  const Routing& first = decision.routing.value();
  Plan plan(state_->ground(problem), problem, decision.bid.prediction.packet_bytes, member, &first,
            &state_->real);
  decision.bid.algorithm->write(plan);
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
  Plan plan(state_->ground(problem), problem, decision.bid.prediction.packet_bytes, anyone, nullptr,
            &state_->real);
  decision.bid.algorithm->write(plan);
  return {site(), plan.demand(), decision.routing.value()};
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
