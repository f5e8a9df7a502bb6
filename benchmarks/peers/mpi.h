// Just enough of MPI's names, on Gridcast's own API, to compile tools/mpi_timestep.cpp unchanged.
// Both libraries are then timed and checked by the same code.
#pragma once

#include <cstdlib>

#include "gridcast/gridcast.hpp"

using MPI_Comm = int;
inline constexpr int MPI_COMM_WORLD = 0;
inline constexpr double MPI_DOUBLE = 0;
inline constexpr long MPI_LONG = 0;
inline constexpr gridcast::Op MPI_SUM = gridcast::Op::sum;
inline constexpr gridcast::Op MPI_MAX = gridcast::Op::max;
inline constexpr void* MPI_IN_PLACE = nullptr;

inline std::optional<gridcast::Communicator> world;

inline void require(const gridcast::Outcome& outcome) {
  if (!outcome) throw std::runtime_error(outcome.message());
}

inline void MPI_Init(int*, char***) { world = gridcast::join(); }
inline void MPI_Finalize() { world.reset(); }
inline void MPI_Abort(MPI_Comm, int code) { std::exit(code); }
inline void MPI_Comm_rank(MPI_Comm, int* rank) { *rank = world->rank(); }
inline void MPI_Comm_size(MPI_Comm, int* size) { *size = world->size(); }
inline void MPI_Barrier(MPI_Comm) { require(world->barrier()); }

inline double MPI_Wtime() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline void MPI_Bcast(double* data, std::size_t count, double, int root, MPI_Comm) {
  require(world->broadcast(std::span(data, count), root));
}

inline void MPI_Scatter(double* blocks, std::size_t count, double, double* mine, std::size_t,
                        double, int root, MPI_Comm) {
  const std::size_t all = world->rank() == root ? count * world->size() : 0;
  require(world->scatter(std::span(blocks, all), std::span(mine, count), root));
}

inline void MPI_Gather(double* mine, std::size_t count, double, double* blocks, std::size_t, double,
                       int root, MPI_Comm) {
  const std::size_t all = world->rank() == root ? count * world->size() : 0;
  require(world->gather(std::span(mine, count), std::span(blocks, all), root));
}

template <class T>
void MPI_Allreduce(void* mine, T* total, std::size_t count, T, gridcast::Op op, MPI_Comm) {
  const T* input = mine == MPI_IN_PLACE ? total : static_cast<T*>(mine);
  require(world->allreduce(std::span(input, count), std::span(total, count), op));
}
