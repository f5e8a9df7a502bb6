// What the plain MPI programs for provider_test.py share.
#pragma once

#include <mpi.h>

#include <cstdio>
#include <random>
#include <source_location>
#include <vector>

using Ints = std::vector<int>;

inline int rank = 0;
inline int size = 0;
inline int next = 0;
inline int previous = 0;

inline void find_neighbours() {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  next = (rank + 1) % size;
  previous = (rank + size - 1) % size;
}

inline void check(bool holds, std::source_location place = std::source_location::current()) {
  if (holds) return;
  std::fprintf(stderr, "rank %d: wrong in line %u\n", rank, place.line());
  MPI_Abort(MPI_COMM_WORLD, 3);
}

inline void say(const char* text) {
  std::puts(text);
  std::fflush(stdout);
}

// They do not shrink, and differ by rank and by `more`.
inline Ints values_of(int owner, int count, int more = 0) {
  std::minstd_rand random(1 + owner + 1000 * more);
  Ints values(count);
  for (int& value : values) value = static_cast<int>(random());
  return values;
}
