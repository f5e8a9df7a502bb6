#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "grid/paths.hpp"

namespace gridcast {
namespace {

TEST(Shape, DimensionsOfOneAndTwoHaveNoWrapLink) {
  const Shape shape{2, 1, true};
  EXPECT_EQ(shape.neighbour(node_id(0), Direction::south), node_id(1));
  EXPECT_FALSE(shape.neighbour(node_id(0), Direction::north));
  EXPECT_FALSE(shape.neighbour(node_id(0), Direction::east));
}

TEST(Shape, RejectsWhatIsNotRowsByColumns) {
  for (const char* text : {"", "4", "x4", "4x", "0x4", "4x-1", "4x4x4", "9999x9999"}) {
    EXPECT_FALSE(Shape::parse(text, true)) << text;
  }
  EXPECT_EQ(Shape::parse("3x5", false), (Shape{3, 5, false}));
}

TEST(Map, ACutTakesBothDirections) {
  Map map(Shape{1, 3, false});
  map.cut({node_id(1), node_id(0)});
  EXPECT_FALSE(map.across(node_id(0), Direction::east));
  EXPECT_FALSE(map.connected());
  EXPECT_TRUE(map.without_cuts().connected());
}

TEST(Rates, ALinkHasOneShareFromEitherEndAndAFullShareLeavesNoTrace) {
  const Map healthy(Shape{3, 3, true});
  Map map = healthy;
  map.rates().set({node_id(1), node_id(0)}, step_below(0.667));
  map.rates().set(node_id(4), step_below(0.49));
  EXPECT_EQ(map.rates().of({node_id(0), node_id(1)}), Share{60});
  EXPECT_EQ(map.rates().describe(), "link 0-1 at 60%, port 4 at 50%");
  EXPECT_NE(map, healthy);
  EXPECT_EQ(map.at_full_rates(), healthy);
  map.rates().set({node_id(0), node_id(1)}, step_below(1.2));
  map.rates().set(node_id(4), step_below(0.98));
  EXPECT_EQ(map, healthy);
}

TEST(Rates, ThoseOfALinkThatDoesNotExistOrOfNoShareDoNotFit) {
  const auto fits = [](int one, int other, Share share) {
    Rates rates;
    rates.set({node_id(one), node_id(other)}, share);
    return rates.fits(Shape{3, 3, false});
  };
  EXPECT_TRUE(fits(0, 1, step_below(0)));
  EXPECT_FALSE(fits(0, 2, Share{50}));
  EXPECT_FALSE(fits(8, 11, Share{50}));
  EXPECT_FALSE(fits(0, 1, Share{0}));
}

TEST(Route, LongRunsSurviveReversalAndForwarding) {
  Route route(Direction::east, 130);
  route.append(Direction::south);
  EXPECT_EQ(route.reversed().front(), Direction::north);
  EXPECT_EQ(route.reversed().reversed(), route);
  for (int hop = 0; hop < 130; ++hop) route.pop_front();
  EXPECT_EQ(route, Route(Direction::south));
}

TEST(Route, AStopPartsTwoRunsAndIsNoHop) {
  Route route(Direction::east, 64);
  route.append_stop();
  route.append(Direction::east, 2);
  EXPECT_EQ(route.stages(), (std::vector{Route(Direction::east, 64), Route(Direction::east, 2)}));
  EXPECT_EQ(route.reversed(), Route(Direction::west, 66));
  for (int hop = 0; hop < 64; ++hop) route.pop_front();
  EXPECT_TRUE(route.is_at_stop());
  route.leave_stop();
  EXPECT_EQ(route, Route(Direction::east, 2));
}

TEST(Paths, StepAroundADeadNode) {
  Map map(Shape{3, 3, false});
  map.set_live(node_id(4), false);
  EXPECT_EQ(Paths(map, node_id(3)).route(node_id(5)).hops(), 4U);
}

TEST(Map, SparesEachLinkInTurnFromTheSlowestUnlessThatWouldPartIt) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    Map map(Shape{2 + trial % 5, 3 + trial % 4, trial % 3 != 0});
    map.set_live(node_id(0), trial % 2 == 0);
    if (trial % 7 == 0 && map.shape().rows > 2) map.cut(node_id(1), Direction::south);
    for (int blow = 0; blow < trial; ++blow) {
      const NodeId node = node_id(random() % map.shape().size());
      if (const auto other = map.shape().neighbour(node, kDirections[random() % 4]))
        map.rates().set({node, *other}, Share(10 + random() % 3 * 20));
    }
    std::vector<Link> slow;
    for (const auto& [link, share] : map.rates().slow_links()) slow.push_back(link);
    const Map spared = map.sparing(slow);
    std::ranges::stable_sort(slow, {}, [&](Link link) { return map.rates().of(link); });
    for (const Link& link : slow) {
      Map without = map;
      without.cut(link);
      if (without.connected()) map = without;
    }
    EXPECT_EQ(spared, map) << trial;
  }
}

TEST(Map, GivesTheSameNeighboursAllAtOnceAsOneByOne) {
  for (const Shape shape : {Shape{1, 5}, Shape{2, 2}, Shape{5, 7}, Shape{7, 5, false}}) {
    Map map(shape);
    map.set_live(node_id(shape.size() / 2), false);
    map.cut(node_id(shape.size() / 4 - 1), Direction::east);
    for (std::size_t i = 0; i < shape.size(); ++i) {
      const NodeId node = node_id(i);
      for (const Direction way : kDirections) {
        EXPECT_EQ(map.around(node)[index(way)], map.across(node, way).value_or(node));
      }
    }
  }
}

}  // namespace
}  // namespace gridcast
