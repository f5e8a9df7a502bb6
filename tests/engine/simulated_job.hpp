// Runs a rank program on a simulated grid, and insists that it ends and that no link saw a
// conflict.
#pragma once

#include <gtest/gtest.h>

#include "sim/simulation.hpp"

namespace gridcast {

inline void expect_no_conflict(const Communicator& world) {
  for (const Statistics::Link& link : world.statistics().links) EXPECT_EQ(link.conflicts, 0U);
}

inline void simulate(const sim::Setup& setup, const std::function<void(Communicator&)>& program) {
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    program(world);
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace gridcast
