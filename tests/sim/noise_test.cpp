#include "sim/noise.hpp"

#include <gtest/gtest.h>

namespace gridcast::sim {
namespace {

using namespace std::chrono_literals;

TEST(NoisyMachines, AreThoseOfThePlacementOrElseTheRows) {
  const Shape shape{4, 4};
  const Noise noise{.row_intake = 1e6};
  Clock clock(Time(1s), shape.size(), {}, 0);

  NoisyMachines rows(noise, shape, {}, clock, 0);
  EXPECT_EQ(rows.transit(node_id(0), node_id(1), 1000), 0ms);
  EXPECT_EQ(rows.transit(node_id(0), node_id(4), 1000), 1ms);

  NoisyMachines blocks(noise, shape, Placement::blocks(shape, 2, 2), clock, 0);
  EXPECT_EQ(blocks.transit(node_id(0), node_id(4), 1000), 0ms);
  EXPECT_EQ(blocks.transit(node_id(2), node_id(1), 1000), 1ms);
  EXPECT_EQ(blocks.transit(node_id(8), node_id(4), 1000), 2ms);  // Behind the one before.
}

}  // namespace
}  // namespace gridcast::sim
