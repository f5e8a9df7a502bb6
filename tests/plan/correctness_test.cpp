#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

// Shorter than the grid, odd, and long enough for several rounds.
constexpr std::array<std::size_t, 4> kElements = {1, 13, 4099, 300'007};

void expect_every_collective_right(const CommTopology& topology, MapRandom& random) {
  for (const Collective collective : kPlanned) {
    for (const std::size_t elements : kElements) {
      const NodeId root = topology.members[random() % topology.members.size()];
      MapRandom* skew = random() % 2 == 0 ? &random : nullptr;
      expect_all_right(topology, problem_on(topology, collective, elements, root, skew));
    }
  }
}

Shape small_shape(MapRandom& random) {
  const int rows = 1 + static_cast<int>(random() % 7);
  const int columns = 1 + static_cast<int>(random() % 7);
  return {rows, columns, random() % 2 == 0};
}

TEST(Plans, AreRightOnEveryHealthyShape) {
  MapRandom random(1);
  for (const bool wrap : {true, false}) {
    for (const int rows : {1, 2, 3, 4, 7}) {
      for (const int columns : {1, 2, 3, 4, 7}) {
        expect_every_collective_right(whole(Shape{rows, columns, wrap}), random);
      }
    }
  }
}

TEST(Plans, AreRightFromEveryRoot) {
  for (const bool wrap : {true, false}) {
    const CommTopology topology = whole(Shape{4, 5, wrap});
    for (const NodeId root : topology.members) {
      for (const Collective collective :
           {Collective::broadcast, Collective::reduce, Collective::scatter, Collective::gather}) {
        expect_all_right(topology, problem_on(topology, collective, 50'001, root));
      }
    }
  }
}

TEST(Plans, AreRightOnLongThinTori) {
  MapRandom random(2);
  expect_every_collective_right(whole(Shape{40, 3}), random);
  expect_every_collective_right(whole(Shape{3, 40}), random);
}

TEST(Plans, AreRightOnATorusWideEnoughForBandsAndTwoWayColumns) {
  const CommTopology topology = whole(Shape{49, 66});
  for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
    const verifier::Verification verdict =
        prove(topology, problem_on(topology, collective, 500'001, node_id(99))).verdict;
    EXPECT_TRUE(verdict) << verdict.complaint;
  }
}

TEST(Plans, AreRightOnDamagedMaps) {
  MapRandom random(3);
  for (int trial = 0; trial < 60; ++trial) {
    const Map map(small_shape(random));
    const std::size_t deaths = trial % 3 == 0 ? 0 : random() % 8;
    expect_every_collective_right(whole(damaged(map, deaths, random() % 20, random)), random);
  }
}

TEST(Plans, AreRightForScatteredMembers) {
  MapRandom random(4);
  for (int trial = 0; trial < 60; ++trial) {
    CommTopology topology =
        whole(damaged(Map(small_shape(random)), random() % 3, random() % 6, random));
    std::ranges::shuffle(topology.members, random);
    topology.members.resize(1 + random() % topology.members.size());
    std::ranges::sort(topology.members);
    expect_every_collective_right(topology, random);
  }
}

TEST(Plans, AreRightForRectanglesOfMembers) {
  MapRandom random(5);
  for (int trial = 0; trial < 40; ++trial) {
    CommTopology topology = whole(damaged(Map(small_shape(random)), 0, trial % 3, random));
    const Shape& shape = topology.map.shape();
    const std::array corner = {random() % shape.rows, random() % shape.columns};
    const std::array extent = {random() % shape.rows, random() % shape.columns};
    std::erase_if(topology.members, [&](NodeId node) {
      return (shape.row(node) + corner[0]) % shape.rows > extent[0] ||
             (shape.column(node) + corner[1]) % shape.columns > extent[1];
    });
    expect_every_collective_right(topology, random);
  }
}

TEST(Plans, AreRightWithEmulationOff) {
  MapRandom random(6);
  for (int trial = 0; trial < 20; ++trial) {
    CommTopology topology = whole(damaged(Map(small_shape(random)), trial % 2, trial % 3, random));
    topology.forwarding = Forwarding::port;
    expect_every_collective_right(topology, random);
  }
}

TEST(Plans, AreRightBeyondFourGibibytes) {
  MapRandom random(7);
  for (const bool wrap : {true, false}) {
    const CommTopology topology = whole(Shape{3, 3, wrap});
    for (const Collective collective : kPlanned) {
      expect_all_right(topology,
                       problem_on(topology, collective, (1ULL << 29U) + 3, node_id(4), &random));
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
