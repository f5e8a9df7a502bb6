// The diagnosis, on real nodes under the virtual clock.
#include <gmock/gmock.h>

#include "observe/diagnosis.hpp"
#include "sim/simulation.hpp"

namespace gridcast::observe {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kFaultTime = 1s;
constexpr Duration kFirstRound = 2s;
constexpr Duration kSecondRound = 3s;

// Sums over the rows and then over the world, so that one late rank makes its row late as well.
void model(sim::Process& process, const std::function<bool(Rank)>& stalls) {
  Communicator world = process.join();
  Communicator row = world.split_rows().communicator.value();
  for (std::vector<int> field(64);; process.sleep(300ms)) {
    if (process.now() > sim::kStart + kFaultTime && stalls(world.rank())) process.sleep(100s);
    (void)row.allreduce(std::span(field), std::span(field), Op::sum);
    (void)world.barrier();
  }
}

void healthy(sim::Process& process) {
  model(process, [](Rank) { return false; });
}

struct Scene {
  sim::Setup setup{.first_map = Map({6, 6})};
  sim::RankProgram program = healthy;
  std::function<void(sim::Simulation&)> fault = [](sim::Simulation&) {};
  std::vector<NodeId> mute;
  Duration delay{};

  JobStatus survey() const {
    sim::Simulation simulation(setup, program);
    JobStatus taken{setup.first_map, setup.ranks_per_node, setup.speed, setup.timeouts.heartbeat};
    const auto ask = [&](std::vector<Answer>& answers) {
      for (std::size_t node = 0; node < setup.first_map.shape().size(); ++node) {
        answers.push_back({simulation.status(node_id(node))});
      }
      for (const NodeId node : mute) answers[index(node)] = {};
    };
    simulation.after(kFaultTime, [&] { fault(simulation); });
    simulation.after(delay + kFirstRound, [&] { ask(taken.earlier); });
    simulation.after(delay + kSecondRound, [&] {
      ask(taken.latest);
      simulation.stop();
    });
    simulation.run();
    return taken;
  }
};

std::vector<std::string> blamed(const JobStatus& survey) {
  std::vector<std::string> all;
  for (const Culprit& culprit : diagnose(survey).culprits) {
    all.push_back(std::string(name(culprit.kind)) + ' ' +
                  std::to_string(culprit.rank.value_or(static_cast<Rank>(culprit.node))));
    if (culprit.toward) all.back() += '>' + std::to_string(index(*culprit.toward));
  }
  return all;
}

TEST(Delays, AreWhatWasLostBetweenTheRounds) {
  JobStatus survey = Scene().survey();
  survey.earlier[3].status->late = survey.latest[3].status->late = 5s;
  survey.latest[4].status->stolen = 300ms;
  survey.latest[7].status->neighbours.front().sent.backed_up = 800ms;
  EXPECT_THAT(
      diagnose(survey).delays,
      ElementsAre(testing::Field(&Delay::evidence,
                                 testing::StartsWith("link 7>8 was backed up for 800 ms")),
                  testing::Field(&Delay::evidence, testing::HasSubstr("300 ms was stolen"))));
}

TEST(Blame, FindsNobodyInAHealthyJobOnADamagedGrid) {
  Scene scene;
  scene.setup.first_map.set_live(node_id(7), false);
  scene.setup.first_map.cut(node_id(20), Direction::east);
  EXPECT_THAT(blamed(scene.survey()), IsEmpty());
}

TEST(Blame, NamesAPausedNodeAndThenSaysThatItWasLeftOut) {
  Scene scene{.fault = [](sim::Simulation& simulation) { simulation.pause(node_id(14), 60s); },
              .mute = {node_id(14)}};
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("silent_node 14"));
  scene.delay = 10s;
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("left_out 14"));
}

TEST(Blame, SparesANodeThatDoesNotAnswerWhileItsNeighboursHearIt) {
  const JobStatus survey = Scene{.mute = {node_id(14)}}.survey();
  EXPECT_THAT(blamed(survey), IsEmpty());
  EXPECT_THAT(diagnose(survey).unanswered_but_heard, ElementsAre(node_id(14)));
}

TEST(Blame, NamesTheLateRankAndNotTheRowThatItMakesLate) {
  Scene scene{.program = [](sim::Process& process) {
    model(process, [](Rank rank) { return rank == 29; });
  }};
  scene.setup.ranks_per_node = 2;
  const JobStatus survey = scene.survey();
  EXPECT_THAT(blamed(survey), ElementsAre("late_rank 29"));
  EXPECT_THAT(
      diagnose(survey).collectives,
      testing::Contains(testing::Field(&CollectiveProgress::waiting_for, testing::SizeIs(12))));
}

TEST(Blame, NamesTheNodeThatALateRankHasMovedTo) {
  Scene scene{.program = [](sim::Process& process) {
    model(process, [](Rank rank) { return rank == 7; });
  }};
  scene.setup.first_map.set_holders(Holders({node_id(35)}));
  scene.setup.first_map.set_live(node_id(7), false);
  EXPECT_THAT(
      diagnose(scene.survey()).culprits,
      ElementsAre(testing::Field(&Culprit::evidence, testing::StartsWith("rank 7 on node 35"))));
}

TEST(Blame, SparesRanksThatAllCompute) {
  const Scene scene{
      .program = [](sim::Process& process) { model(process, [](Rank) { return true; }); }};
  EXPECT_THAT(blamed(scene.survey()), IsEmpty());
}

TEST(Blame, NamesRanksThatCallTwoCommunicatorsInOppositeOrders) {
  const Scene scene{.setup = {.first_map = Map({1, 2})}, .program = [](sim::Process& process) {
                      Communicator world = process.join();
                      Communicator row = world.split_rows().communicator.value();
                      (void)(world.rank() == 0 ? world : row).barrier();
                      (void)(world.rank() == 0 ? row : world).barrier();
                    }};
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("crossed_calls 0", "crossed_calls 1"));
}

TEST(Blame, NamesTheDirectionOfAOneWayCutEvenAfterTheMapHasDroppedIt) {
  Scene scene{.fault = [](sim::Simulation& simulation) {
    simulation.cut({node_id(9), node_id(8)}, true);
  }};
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("dead_link 9>8"));
  scene.delay = 10s;
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("dead_link 9>8"));
}

TEST(Blame, NamesALossyLinkOnceAndNotAsDead) {
  const Scene scene{.fault = [](sim::Simulation& simulation) {
    simulation.flap({node_id(8), node_id(9)}, 100ms);
  }};
  EXPECT_THAT(blamed(scene.survey()), ElementsAre("lossy_link 8>9"));
}

TEST(Blame, BelievesANodeThatFoundItsLinkSlowWithEmulationOff) {
  JobStatus survey = Scene{.setup = {.first_map = Map({6, 6}), .emulated = false}}.survey();
  survey.latest[3].status.value().neighbours[0].sent.health = LinkHealth::slow;
  EXPECT_THAT(blamed(survey), ElementsAre("slow_link 3>4"));
}

TEST(Blame, NamesALinkThatTurnedSlowAfterADayAtFullSpeed) {
  JobStatus survey = Scene().survey();
  for (auto* answers : {&survey.earlier, &survey.latest}) {
    answers->at(3).status.value().neighbours.at(0).sent = {{125'000'000UL * 86400, 0, 1, 24h}};
  }
  auto& sent = survey.latest[3].status.value().neighbours[0].sent;
  sent.busy += 1s;
  sent.data_bytes += 12'500'000;
  EXPECT_THAT(blamed(survey), ElementsAre("slow_link 3>4"));
}

}  // namespace
}  // namespace gridcast::observe
