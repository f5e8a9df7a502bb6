// How ending.cpp makes its calls on the MPI drop-in.
#pragma once

#include <mpi.h>

#include "script.h"

class MpiJob {
 public:
  MpiJob() {
    int provided = 0;
    MPI_Init_thread(nullptr, nullptr, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &size_);
  }
  MpiJob(const MpiJob&) = delete;
  // With a rank gone it would wait for ever.
  ~MpiJob() {
    if (timestep_ >= timesteps_) MPI_Finalize();
  }

  Script begin(int seed) {
    const Script script = script_begin(seed, rank_, size_, 0);
    timesteps_ = script.timesteps;
    return script;
  }

  int timestep() const { return timestep_; }

  // False after any failure, since an MPI job does not outlive a rank.
  bool sum(std::int64_t* buffer, int count) {
    script_dawdle();
    if (MPI_Allreduce(buffer, buffer + count, count, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD) !=
        MPI_SUCCESS) {
      return false;
    }
    script_judge(buffer, nullptr, 0);
    ++timestep_;
    return true;
  }

 private:
  int rank_ = 0;
  int size_ = 0;
  int timestep_ = 0;
  int timesteps_ = 0;
};
