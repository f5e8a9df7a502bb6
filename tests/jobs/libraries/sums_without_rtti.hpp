#pragma once

#include <gridcast/gridcast.hpp>

struct Velocity {
  float east, north;
};

// These are made in a shared library that is compiled with -fno-rtti, and hides its other symbols.
__attribute__((visibility("default"))) gridcast::Reduction<Velocity> librarys_sum_of_velocities();
__attribute__((visibility("default"))) gridcast::Reduction<double> librarys_sum_of_doubles();
