// Chooses and lays out schedules. Every node plans for itself, and all arrive at the same plan.
#pragma once

#include <memory>

#include "plan/program.hpp"

namespace gridcast::plan {

// Remembers what it has worked out about its site, so that later problems cost little. Nodes in one
// process may share one.
class Planner {
 public:
  explicit Planner(Site site);
  ~Planner();

  const Site& site() const;
  Program program(const Problem& problem, NodeId member);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace gridcast::plan
