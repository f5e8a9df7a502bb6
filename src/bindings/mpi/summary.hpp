// What GRIDCAST_SUMMARY=1 prints at exit: who ran which calls, and why.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

void start_counting();
// Both strings must be literals.
void count_taken(const char* function);
void count_passed_on(const char* function, const char* reason);
// Collective over the world, if counting. `world` is null where Gridcast was never joined.
void print_summary(const Communicator* world);

}  // namespace gridcast::mpi
