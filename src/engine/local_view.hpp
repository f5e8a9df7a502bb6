// One node's place in a communicator, under one map: its branches of the two trees, and its
// programs for the calls that were made lately.
#pragma once

#include "engine/planned.hpp"
#include "engine/rank_map.hpp"

namespace gridcast::engine {

// Of all the arguments on which a call's ranks must agree.
std::uint64_t fingerprint(const CollectiveArgs& call);

using PlannedProgram = Planned<plan::Program>;

// What members compare, to be sure that their programs belong to one plan (see plan_hashes.hpp).
struct PlanHashes {
  std::uint32_t common = 0;    // The same on every member.
  std::uint32_t channels = 0;  // All members' together cancel out, by exclusive or.
};

struct LocalView {
  LocalView(CommunicatorId id, std::shared_ptr<RankMap> rank_map, NodeId self);
  static LocalView of_listener(std::shared_ptr<RankMap> world, NodeId self);
  // If the call is heard, the same with the listeners as leaves of both trees (listening.hpp).
  LocalView& for_call(const CollectiveArgs& call);
  bool is_alone() const { return !calls.parent && calls.children.empty(); }
  PlannedProgram program(const std::shared_ptr<const plan::Problem>& problem, Host& host);
  // That of an earlier map, with this one's routes. A batch may need the same one many times.
  PlannedProgram rerouted(const std::shared_ptr<RankMap>& planned_on, const plan::Problem& problem,
                          Host& host);

  struct Rerouting {
    std::weak_ptr<RankMap> planned_on;
    plan::Problem problem;
    PlannedProgram::weak_type program;
  };

  CommunicatorId id;
  std::shared_ptr<RankMap> rank_map;
  NodeId self;
  plan::Branch calls;
  plan::Branch commits;
  std::optional<std::vector<plan::Partners>> rounds;
  std::vector<Route> listeners;               // Those of its children that are.
  std::shared_ptr<LocalView> with_listeners;  // Made by the first call that is heard.
  std::optional<Sequence> stalls_in;          // A number that borrows no more (see link_lease.hpp).
  // Each with all that it was planned from. The latest first. Copies of a view share them.
  using Programs = std::vector<std::pair<std::shared_ptr<const plan::Problem>, PlannedProgram>>;
  std::shared_ptr<Programs> programs = std::make_shared<Programs>();
  std::vector<Rerouting> reroutings;
};

}  // namespace gridcast::engine
