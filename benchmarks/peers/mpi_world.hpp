// Any MPI, as the library under test of collectives.cpp.
#pragma once

#include <mpi.h>

#include <span>

class World {
 public:
  World() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(all_, &rank_);
    MPI_Comm_size(all_, &size_);
  }
  World(const World&) = delete;
  ~World() { MPI_Finalize(); }

  int rank() const { return rank_; }
  int size() const { return size_; }
  void barrier() { MPI_Barrier(all_); }
  void broadcast(std::span<double> data) {
    MPI_Bcast(data.data(), static_cast<int>(data.size()), MPI_DOUBLE, 0, all_);
  }
  void allreduce(std::span<double> mine, std::span<double> total) {
    MPI_Allreduce(mine.data(), total.data(), static_cast<int>(mine.size()), MPI_DOUBLE, MPI_SUM,
                  all_);
  }

 private:
  MPI_Comm all_ = MPI_COMM_WORLD;
  int rank_ = 0;
  int size_ = 0;
};
