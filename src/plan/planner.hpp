// Chooses and lays out schedules. Every node plans for itself, and all arrive at the same plan.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "plan/cost.hpp"
#include "plan/load.hpp"
#include "plan/program.hpp"

namespace gridcast::plan {

// One algorithm's bid for a problem.
struct Candidate {
  std::string_view algorithm;
  std::string_view summary;
  std::optional<Cost> cost;  // Nothing if it cannot run on this site.
  Prediction prediction;
  std::optional<double> score_with_cut;  // For a reduction that had a close rival.
};

struct Choice {
  std::vector<Candidate> candidates;  // The chosen one, and then the rest from the cheapest.
  std::string reason;
};

// Remembers what it has worked out about its site, so that later problems cost little. Nodes in one
// process may share one. While one thread uses it, another may only ask for its topology(), and
// give it as the `earlier` one.
class Planner {
 public:
  // `earlier` may be the planner of the map before. It only saves time, and changes no plan.
  explicit Planner(CommTopology topology, const Planner* earlier = nullptr);
  ~Planner();

  const CommTopology& topology() const;  // See as_planned().
  // For a member, or one of the problem's listeners.
  Program program(const Problem& problem, NodeId member);
  // The same lanes and channels as program() gives, with routes for another map that has the same
  // members. A collective that is under way goes on with this.
  Program rerouted(const Problem& problem, NodeId member, const CommTopology& later);
  // What all the members' programs carry, over the real routes. It must not outlive the planner.
  Load load(const Problem& problem);
  // Over the real routes and at the real rates, which the bids of a reduction may not look at.
  Prediction predict(const Problem& problem);
  Choice explain(const Problem& problem);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace gridcast::plan
