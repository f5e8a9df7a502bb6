#include "sums_without_rtti.hpp"

gridcast::Reduction<Velocity> librarys_sum_of_velocities() {
  return gridcast::custom<Velocity>([](Velocity a, Velocity b) {
    return Velocity{a.east + b.east, a.north + b.north};
  });
}

gridcast::Reduction<double> librarys_sum_of_doubles() {
  return gridcast::custom<double>(std::plus());
}
