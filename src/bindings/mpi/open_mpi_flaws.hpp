// What Open MPI gets wrong over any libfabric provider, and so under `gridcast run --mpi`:
//
// 1. Before 4.1.6 it sends the wrong bytes from a persistent request whose datatype has no gaps and
//    does not begin at 0, such as a row of a subarray (its issue 11751), and reports success. Its
//    all-to-alls and one-sided calls make such requests too.
// 2. MPI_Mrecv and MPI_Imrecv receive into a buffer of its own if the datatype has gaps. It never
//    unpacks that, and reports success. That is so in 4.1 and 5.0.
// 3. In 4.1, MPI_Cancel of a send crashes.
//
// A program can reach the host without passing the drop-in, as by dlsym() or static linking. So the
// provider ends the job if Open MPI starts, or receives a probed message, outside a MendedCall.
#pragma once

#include <utility>

namespace gridcast::mpi {

class MendedCall {
 public:
  MendedCall() = default;
  MendedCall(const MendedCall&) = delete;
  ~MendedCall() { is_open_ = before_; }

  static bool is_open() { return is_open_; }

 private:
  static inline thread_local bool is_open_ = false;
  bool before_ = std::exchange(is_open_, true);
};

// After the host's MPI_Init. The calls of 2 and 3 are mended as they come.
void mend_persistent_sends();

}  // namespace gridcast::mpi
