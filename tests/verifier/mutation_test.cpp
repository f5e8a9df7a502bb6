// The planner's own plans, with one thing wrong on one node.
#include "../plan/proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

// Each says whether it found anything to spoil. None of them can leave a plan right.
using Mutation = bool (*)(Step&);
constexpr std::array<Mutation, 5> kMutations = {
    [](Step& step) { return std::exchange(step.keep, false); },
    [](Step& step) { return !step.sinks.empty() && (step.sinks.pop_back(), true); },
    [](Step& step) { return step.sources.size() > 1 && (step.sources.pop_back(), true); },
    [](Step& step) { return step.keep && (step.range.offset += 8, true); },
    [](Step& step) { return step.range.size -= 8, true; },
};

std::vector<Step*> working_steps(Program& program) {
  std::vector<Step*> steps;
  for (Lane& lane : program.lanes) {
    for (Step& step : lane.steps) {
      if (lane.rounds > 0 && step.in_round(0).size > 0 && step.in_round(0) == step.range) {
        steps.push_back(&step);
      }
    }
  }
  return steps;
}

// Returns how many were tried.
int expect_mutants_rejected(const CommTopology& topology, const Problem& problem,
                            MapRandom& random) {
  const std::vector<Program> sound = programs_for(topology, problem);
  int tried = 0;
  for (int draw = 0; draw < 200; ++draw) {
    std::vector<Program> programs = sound;
    const std::vector<Step*> steps = working_steps(programs[random() % programs.size()]);
    const std::size_t kind = draw % kMutations.size();
    if (steps.empty() || !kMutations.at(kind)(*steps[random() % steps.size()])) continue;
    const verifier::Flaw flaw = verifier::verify(topology, problem, programs).flaw;
    EXPECT_TRUE(flaw != verifier::Flaw::none && flaw != verifier::Flaw::link_conflict)
        << "mutation " << kind << " of " << sound.front().algorithm;
    ++tried;
  }
  return tried;
}

TEST(Mutation, EverySpoiltStepOfEveryAlgorithmIsRejected) {
  MapRandom random(1);
  int tried = 0;
  for (const Map& map : {Map({4, 4}), damaged(Map({5, 4}), 2, 2, random)}) {
    for (const Collective collective : kPlanned) {
      for (const std::string_view algorithm : algorithm_names(collective)) {
        const CommTopology topology = asking_for(whole(map), collective, algorithm);
        const Problem problem = problem_on(topology, collective, 40'000, topology.members[5]);
        tried += expect_mutants_rejected(topology, problem, random);
      }
    }
  }
  EXPECT_GT(tried, 1000);
  RecordProperty("mutants", tried);
}

TEST(Mutation, TreeConflictsOnceItStopsAwaitingDelivery) {
  const CommTopology topology = asking_for(whole(Shape{8, 8}), Collective::broadcast, "tree");
  const Problem problem = problem_on(topology, Collective::broadcast, 1, node_id(0));
  std::vector<Program> programs = programs_for(topology, problem);
  ASSERT_TRUE(verifier::verify(topology, problem, programs));
  for (Step* step : working_steps(programs.front())) step->await_delivery = false;
  EXPECT_EQ(verifier::verify(topology, problem, programs).flaw, verifier::Flaw::link_conflict);
}

}  // namespace
}  // namespace gridcast::plan::proofs
