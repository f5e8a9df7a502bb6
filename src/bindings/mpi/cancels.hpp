// Over the provider, both hosts go wrong in a cancel that cannot succeed. MPI lets any cancel fail,
// so the drop-in keeps those from the host:
//
// - Open MPI 4.1 crashes in that of a send. In that of an MPI_Imrecv it reads fields that were
// never
//   set.
// - MPICH 5.0 frees a receive from any rank twice if that has had its message. Two later calls then
//   share one request, and a receive succeeds with no message. So the drop-in first withdraws the
//   receive in the provider, and tells MPICH only if that was in time.
//
// The hosts use a request's handle again, so each call that starts a receive is noted.
#pragma once

#include "host.hpp"

namespace gridcast::mpi {

// It begins before the host's call that starts a request, which may be a receive.
class StartingRequest {
 public:
  StartingRequest();
  // These return the host's `code`.
  int note(int code, const MPI_Request* request) const;
  static int note_matched(int code, const MPI_Request* request);

 private:
  bool asks_provider_;
};

// MPI_Irecv.
int start_receive(void* room, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
                  MPI_Request* request);

}  // namespace gridcast::mpi
