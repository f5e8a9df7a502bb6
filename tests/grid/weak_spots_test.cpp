#include "grid/weak_spots.hpp"

#include <gmock/gmock.h>

namespace gridcast {
namespace {

using testing::ElementsAre;

class WeakSpots : public testing::Test {
 protected:
  void slow(int one, int other, double share) {
    map.rates().set({node_id(one), node_id(other)}, step_below(share));
  }

  std::vector<std::string> told(const Placement& placement = {}) const {
    std::vector<std::string> texts;
    for (const WeakSpot& spot : weak_spots(map, declared, placement))
      texts.push_back(spot.describe({}, [](NodeId node) { return std::to_string(index(node)); }));
    return texts;
  }

  const Shape shape{4, 4};
  Map declared{shape};
  Map map{shape};
};

TEST_F(WeakSpots, LeaveOutWhatWasDeclaredOrIsDead) {
  declared.cut({node_id(0), node_id(1)});
  map = declared;
  map.cut({node_id(14), node_id(15)});
  slow(5, 6, 0.5);
  slow(8, 9, 0.6);
  map.set_live(node_id(6), false);
  EXPECT_THAT(told(), ElementsAre("the link from 8 to 9 carries 60% of its rate (75 MB/s)",
                                  "the link from 14 to 15 is cut"));
}

TEST_F(WeakSpots, TellANodesLinksFromItsPort) {
  for (const int other : {1, 4, 6}) slow(5, other, other == 1 ? 0.7 : 0.5);
  map.cut({node_id(5), node_id(9)});
  map.rates().set(node_id(15), step_below(0.2));
  EXPECT_THAT(
      told(),
      ElementsAre(
          "at 5, 1 link is cut and 3 links carry 50 to 70% of their rate (62.5 MB/s at worst)",
          "the port of 15 carries 20% of its rate (25 MB/s)"));
}

TEST_F(WeakSpots, NameAMachineOrAPairOfThemOnce) {
  const Placement rows = Placement::row_on_each_machine(shape);
  for (int node = 4; node < 8; ++node) slow(node, node + 4, 0.3);
  EXPECT_THAT(
      told(rows),
      ElementsAre(
          "between the machines that run 4 and 8, 4 links carry 30% of their rate (37.5 MB/s)"));
  for (int node = 4; node < 8; ++node) slow(node, node - 4, 0.3);
  EXPECT_THAT(
      told(rows),
      ElementsAre("on the machine that runs 4, 8 links carry 30% of their rate (37.5 MB/s)"));
}

}  // namespace
}  // namespace gridcast
