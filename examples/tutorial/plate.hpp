// The model of docs/tutorial.md: a plate with one heater and a thermostat.
#pragma once

#include <array>
#include <csignal>
#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <string>

struct Plate {
  int step = 0;
  double temperature = 0;  // Of this rank's tile.
  double mean = 0;         // Of all tiles.

  gridcast::Outcome timestep(gridcast::Communicator& world) {
    std::array<double, 4> mine{};  // East, south, west and north.
    std::array<double, 4> theirs{};
    mine.fill(temperature);
    gridcast::Outcome outcome = world.halo(mine, theirs);
    if (!outcome) return outcome;

    for (const double neighbour : theirs) temperature += (neighbour - mine[0]) / 16;
    temperature *= 0.99;
    if (world.rank() == 0 && mean < 20) temperature += 3;

    std::array share{temperature / world.size()};
    outcome = world.allreduce(share, std::span(&mean, 1), gridcast::Op::exact);
    if (!outcome) return outcome;

    // To rehearse a crash: if there is a file crash-R, rank R removes it and dies in step 150.
    const std::string order = "crash-" + std::to_string(world.rank());
    if (++step == 150 && std::remove(order.c_str()) == 0) std::raise(SIGKILL);
    return outcome;
  }
};
