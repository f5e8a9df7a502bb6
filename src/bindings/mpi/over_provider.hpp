// Under `gridcast run --mpi`, the host's own messages are Gridcast's too (bindings/fabric). The
// rank has then joined inside the host's MPI_Init, and the drop-in only shares its node.
#pragma once

#include "gridcast/provided_rank.hpp"

namespace gridcast::mpi {

bool is_meant_for_provider();  // By the launcher.
// Before the host's MPI_Init. Ends the job if the launcher means an MPICH to use the provider, and
// it cannot. Its own complaint would not say what to do.
void require_host_with_libfabric();
// After the host's MPI_Init. Throws JoinError if the launcher meant the host to use the provider,
// and it does not.
void find_provider();
ofi::ProvidedRank* provided_rank();  // Null under any other launcher.
// Over the provider, ends the attempt if the call failed for a lost node. To the launcher, an error
// that the program heard of would be the program's own failure.
void end_attempt_after_a_loss(const Outcome& outcome);

// While one lasts, this thread is in a call of the host's that blocks, so the provider may sleep.
class BlockingCall {
 public:
  explicit BlockingCall(bool blocks = true) : before_(blocks_) { blocks_ = blocks; }
  BlockingCall(const BlockingCall&) = delete;
  ~BlockingCall() { blocks_ = before_; }

  static bool is_open() { return blocks_; }

 private:
  static inline thread_local bool blocks_ = false;
  bool before_;
};

}  // namespace gridcast::mpi
