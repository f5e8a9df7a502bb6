// Plans for links whose rate nobody has given.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

CommTopology with_guessed_rate(const Map& map) {
  CommTopology topology = whole(map);
  topology.forwarding = Forwarding::port;
  topology.speed.is_guess = true;
  return topology;
}

TEST(AGuessedRate, GivesLargePacketsThatHalveToAboutThoseOfTheSameRateGiven) {
  for (const Collective collective : {Collective::allreduce, Collective::broadcast}) {
    CommTopology topology = with_guessed_rate(Map(Shape{2, 2}));
    // `halving` has no pipeline to fill, and its packets follow from no rate.
    if (collective == Collective::allreduce) topology = asking_for(topology, collective, "ring");
    const Problem problem = problem_on(topology, collective, 125'000, NodeId{});
    const Program guessed = Planner(topology).program(problem, NodeId{});
    topology.speed.is_guess = false;
    const Program given = Planner(topology).program(problem, NodeId{});
    EXPECT_EQ(given.halvings, 0);
    if (collective == Collective::allreduce) {
      EXPECT_GT(guessed.packet_bytes, 200'000);
    } else {
      // The best for a chain of three hops, if each packet costs as much as 64 KiB. It is rounded
      // so that its halves hold whole elements.
      EXPECT_NEAR(guessed.packet_bytes, std::sqrt(problem.bytes * 65536.0 / 3),
                  problem.element << guessed.halvings);
    }
    EXPECT_LT(given.packet_bytes, 100'000);
    EXPECT_GE(guessed.packet_bytes, 3 * given.packet_bytes);
    EXPECT_NEAR(std::log2(guessed.packet_bytes >> guessed.halvings), std::log2(given.packet_bytes),
                0.6);
  }
}

TEST(AGuessedRate, GivesALineWholeSegmentsWhoseWindowsFitEvenRoundCuts) {
  Map map(Shape{8, 8});
  for (int cuts = 0; cuts < 3; map.cut(node_id(++cuts), Direction::east)) {
    for (const Collective collective : {Collective::allreduce, Collective::reduce}) {
      CommTopology topology = asking_for(with_guessed_rate(map), collective, "line");
      topology.members.resize(5);
      const Problem problem = problem_on(topology, collective, 16'000'000, NodeId{});
      const std::vector<Program> programs = programs_for(topology, problem);
      EXPECT_NEAR(programs.front().packet_bytes, 259'500, 500);
      const verifier::Verification verdict = verifier::verify(topology, problem, programs);
      EXPECT_TRUE(verdict) << cuts << " cuts: " << verdict.complaint;
    }
  }
}

TEST(AGuessedRate, GivesPacketsOfWholeElementsHoweverLargeThoseAre) {
  const CommTopology topology = with_guessed_rate(Map(Shape{3, 1}));
  for (std::size_t element = 8; element <= kMaxPacketBytes; element += 1000) {
    for (const std::size_t count : {3, 27, 200}) {
      const Problem problem{
          .collective = Collective::allreduce, .bytes = count * element, .element = element};
      const Prediction packets = predict(
          {.port_bytes = 2.0 * static_cast<double>(problem.bytes), .depth = 2}, topology, problem);
      ASSERT_GE(packets.packet_bytes >> packets.halvings, element) << count;
      ASSERT_EQ(packets.packet_bytes % (element << packets.halvings), 0) << element;
    }
  }
}

TEST(AGuessedRate, GivesPlansThatAreRightInWholeAndInHalvedPackets) {
  MapRandom random(1);
  std::size_t halved = 0;
  for (int trial = 0; trial < 40; ++trial) {
    const Shape shape{1 + static_cast<int>(random() % 5), 2 + static_cast<int>(random() % 5),
                      trial % 3 > 0};
    const CommTopology any =
        with_guessed_rate(damaged(Map(shape), random() % 2, random() % 3, random));
    for (const Collective collective : kPlanned) {
      const Problem problem = problem_on(any, collective, 1 + random() % (1 << (8 + random() % 12)),
                                         any.members[random() % any.members.size()], &random);
      std::vector<std::string_view> names = algorithm_names(collective);
      std::erase(names, "naive");
      const CommTopology topology = asking_for(any, collective, names[random() % names.size()]);
      std::vector<Program> programs = programs_for(topology, problem);
      for (const bool halves : {false, true}) {
        for (Program& program : programs) {
          ASSERT_EQ(program.packet_bytes % (problem.element << program.halvings), 0);
          if (halves) program.packet_bytes >>= program.halvings;
          halved += program.halvings;
        }
        const verifier::Verification verdict = verifier::verify(topology, problem, programs);
        EXPECT_TRUE(verdict) << programs.front().algorithm << ", trial " << trial << ": "
                             << verdict.complaint;
      }
    }
  }
  EXPECT_GT(halved, 1000);
}

}  // namespace
}  // namespace gridcast::plan::proofs
