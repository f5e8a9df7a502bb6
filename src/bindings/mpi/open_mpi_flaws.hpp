// What Open MPI gets wrong over any libfabric provider, and so under `gridcast run --mpi`:
//
// 1. Before 4.1.6 it sends the wrong bytes from a persistent request whose datatype has no gaps and
//    does not begin at 0, such as a row of a subarray (its issue 11751), and reports success. Its
//    all-to-alls and one-sided calls make such requests too.
// 2. MPI_Mrecv and MPI_Imrecv receive into a buffer of its own if the datatype has gaps. It never
//    unpacks that, and reports success. That is so in 4.1 and 5.0.
// 3. Some cancels crash: see cancels.hpp.
// 4. A request of MPI_Bsend_init sends its first data at each later start, in 4.1. If its last
//    message has not left, it also takes its bytes for a count, and sends what lies behind them.
// 5. A thread that completes a send goes on using its request. If another thread starts that again
//    meanwhile, it sends too much likewise. If another frees it, it is freed twice.
// 6. A blocking send polls only libfabric, so the rank's nonblocking collectives stand still.
// 7. In 4.1, the target of an MPI_Get_accumulate that takes more than one message swaps two
//    datatypes. If its own has gaps or does not begin at 0, it fetches and changes other cells.
// 8. In 4.1, the target of an MPI_Accumulate takes the lower bound of a datatype without gaps for
//    its first cell. So it adds to the first row of a subarray, whichever was meant.
//
// A program can reach the host without passing the drop-in, as by dlsym() or static linking. So the
// job ends if Open MPI starts, receives a probed message or makes a request for buffered sends,
// outside a MendedCall.
#pragma once

#include <utility>

#include "host.hpp"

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

bool is_open_mpi_4_over_provider();

// After the host's MPI_Init, for 1 and 6. The other calls are mended as they come.
void mend_sends();
// MPI_Accumulate, MPI_Start and MPI_Startall, under any host.
int accumulate(const void* data, int count, MPI_Datatype type, int rank, MPI_Aint at,
               int their_count, MPI_Datatype their_type, MPI_Op op, MPI_Win window);
int start_request(MPI_Request* request);
int start_requests(int count, MPI_Request* requests);

}  // namespace gridcast::mpi
