// Calls that the host always runs. They come here only so that the summary can count them, and the
// provider can tell those that block.
#include "cancels.hpp"
#include "open_mpi_flaws.hpp"
#include "over_provider.hpp"
#include "summary.hpp"

using namespace gridcast::mpi;

namespace {

// MPI_Win_flush and MPI_Win_unlock do too, but on shared memory they wait for no message.
consteval bool blocks(std::string_view function) {
  for (const std::string_view start :
       {"Send", "Ssend", "Rsend", "Recv", "Probe", "Mprobe", "Wait", "Neighbor", "Win_fence"}) {
    if (function.starts_with(start)) return true;
  }
  return false;
}

}  // namespace

// `sent` of `sent_type` is what the summary counts as the call's bytes.
#define SUMMARIZED(reason, function, ...) \
  SUMMARIZED_CALL(GRIDCAST_HOST(function), reason, function, __VA_ARGS__)
#define SUMMARIZED_CALL(call, reason, function, sent, sent_type, parameters, ...) \
  GRIDCAST_ENTRY(function) parameters {                                           \
    CountedCall counted(#function, sent, sent_type);                              \
    counted.pass_on(reason);                                                      \
    const BlockingCall blocking(blocks(#function));                               \
    return call(__VA_ARGS__);                                                     \
  }

#define SENDS(function, ...) SUMMARIZED(kPointToPoint, function, count, type, __VA_ARGS__)
#define WAITS(function, ...) SUMMARIZED(kPointToPoint, function, 0, MPI_BYTE, __VA_ARGS__)
#define OTHER(...) SUMMARIZED(kNeverOffered, __VA_ARGS__)

#define SEND(function)                                                                          \
  SENDS(function,                                                                               \
        (const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm), data, \
        count, type, to, tag, comm)
#define ISEND(function)                                                                  \
  SENDS(function,                                                                        \
        (const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm, \
         MPI_Request* request),                                                          \
        data, count, type, to, tag, comm, request)

SEND(Send)
SEND(Ssend)
SEND(Bsend)
SEND(Rsend)
ISEND(Isend)
ISEND(Issend)
ISEND(Ibsend)
ISEND(Irsend)
SENDS(Sendrecv,
      (const void* data, int count, MPI_Datatype type, int to, int tag, void* room, int room_count,
       MPI_Datatype room_type, int from, int room_tag, MPI_Comm comm, MPI_Status* status),
      data, count, type, to, tag, room, room_count, room_type, from, room_tag, comm, status)
SENDS(Sendrecv_replace,
      (void* data, int count, MPI_Datatype type, int to, int tag, int from, int room_tag,
       MPI_Comm comm, MPI_Status* status),
      data, count, type, to, tag, from, room_tag, comm, status)

// A message's bytes are counted once, where it is sent.
WAITS(Recv,
      (void* room, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
       MPI_Status* status),
      room, count, type, from, tag, comm, status)
SUMMARIZED_CALL(start_receive, kPointToPoint, Irecv, 0, MPI_BYTE,
                (void* room, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
                 MPI_Request* request),
                room, count, type, from, tag, comm, request)
WAITS(Probe, (int from, int tag, MPI_Comm comm, MPI_Status* status), from, tag, comm, status)
WAITS(Iprobe, (int from, int tag, MPI_Comm comm, int* found, MPI_Status* status), from, tag, comm,
      found, status)
WAITS(Mprobe, (int from, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status), from,
      tag, comm, message, status)
WAITS(Wait, (MPI_Request * request, MPI_Status* status), request, status)
WAITS(Waitall, (int count, MPI_Request* requests, MPI_Status* statuses), count, requests, statuses)
WAITS(Waitany, (int count, MPI_Request* requests, int* which, MPI_Status* status), count, requests,
      which, status)
WAITS(Waitsome, (int count, MPI_Request* requests, int* done, int* which, MPI_Status* statuses),
      count, requests, done, which, statuses)
WAITS(Test, (MPI_Request * request, int* done, MPI_Status* status), request, done, status)
WAITS(Testall, (int count, MPI_Request* requests, int* done, MPI_Status* statuses), count, requests,
      done, statuses)
WAITS(Testany, (int count, MPI_Request* requests, int* which, int* done, MPI_Status* status), count,
      requests, which, done, status)
WAITS(Testsome, (int count, MPI_Request* requests, int* done, int* which, MPI_Status* statuses),
      count, requests, done, which, statuses)
SUMMARIZED_CALL(start_request, kPointToPoint, Start, 0, MPI_BYTE, (MPI_Request * request), request)
SUMMARIZED_CALL(start_requests, kPointToPoint, Startall, 0, MPI_BYTE,
                (int count, MPI_Request* requests), count, requests)

OTHER(Ibarrier, 0, MPI_BYTE, (MPI_Comm comm, MPI_Request* request), comm, request)
OTHER(Ibcast, count, type,
      (void* data, int count, MPI_Datatype type, int root, MPI_Comm comm, MPI_Request* request),
      data, count, type, root, comm, request)
OTHER(Iallreduce, count, type,
      (const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm,
       MPI_Request* request),
      mine, total, count, type, op, comm, request)
OTHER(Neighbor_alltoall, count, type,
      (const void* data, int count, MPI_Datatype type, void* room, int room_count,
       MPI_Datatype room_type, MPI_Comm comm),
      data, count, type, room, room_count, room_type, comm)
OTHER(Put, count, type,
      (const void* data, int count, MPI_Datatype type, int rank, MPI_Aint at, int their_count,
       MPI_Datatype their_type, MPI_Win window),
      data, count, type, rank, at, their_count, their_type, window)
OTHER(Get, count, type,
      (void* room, int count, MPI_Datatype type, int rank, MPI_Aint at, int their_count,
       MPI_Datatype their_type, MPI_Win window),
      room, count, type, rank, at, their_count, their_type, window)
SUMMARIZED_CALL(gridcast::mpi::accumulate, kNeverOffered, Accumulate, count, type,
                (const void* data, int count, MPI_Datatype type, int rank, MPI_Aint at,
                 int their_count, MPI_Datatype their_type, MPI_Op op, MPI_Win window),
                data, count, type, rank, at, their_count, their_type, op, window)
OTHER(Win_fence, 0, MPI_BYTE, (int hints, MPI_Win window), hints, window)
OTHER(Win_flush, 0, MPI_BYTE, (int rank, MPI_Win window), rank, window)
OTHER(Win_unlock, 0, MPI_BYTE, (int rank, MPI_Win window), rank, window)
