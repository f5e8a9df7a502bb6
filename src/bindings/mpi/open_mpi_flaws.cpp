#include "open_mpi_flaws.hpp"

#include <algorithm>
#include <climits>
#include <utility>

#include "buffer.hpp"
#include "cancels.hpp"
#include "over_provider.hpp"
#include "summary.hpp"

namespace gridcast::mpi {
namespace {

bool host_would_lose_it(int count, MPI_Datatype type, const MPI_Message* message) {
  // A program of sessions alone has no provided_rank().
  return kForOpenMpi && is_meant_for_provider() && message != nullptr &&
         *message != MPI_MESSAGE_NO_PROC && bytes_in(count, type) > 0 && !Datatype(type).dense();
}

int receive_and_unpack(void* room, int count, MPI_Datatype type, MPI_Message* message,
                       MPI_Status* status) {
  std::vector<std::byte> packed(bytes_in(count, type));
  require(packed.size() <= INT_MAX, "MPI_Mrecv: a datatype with gaps may hold 2 GiB at most");
  MPI_Status own{};
  if (status == MPI_STATUS_IGNORE) status = &own;
  int size = static_cast<int>(packed.size());
  const int code = GRIDCAST_HOST(Mrecv)(packed.data(), size, MPI_PACKED, message, status);
  if (code != MPI_SUCCESS) return code;
  GRIDCAST_HOST(Get_count)(status, MPI_PACKED, &size);
  PackedBuffer output(room, {{0, static_cast<std::size_t>(size)}}, Datatype(type));
  std::copy_n(packed.begin(), size, output.room().begin());
  output.deliver();
  return MPI_SUCCESS;
}

int make_completed_request(const MPI_Status& status, MPI_Request* request) {
  const auto query = [](void* kept, MPI_Status* out) {
    *out = *static_cast<MPI_Status*>(kept);
    return MPI_SUCCESS;
  };
  const auto free = [](void* kept) {
    delete static_cast<MPI_Status*>(kept);
    return MPI_SUCCESS;
  };
  const auto cancel = [](void* /*kept*/, int /*is_complete*/) { return MPI_SUCCESS; };
  const int code =
      GRIDCAST_HOST(Grequest_start)(query, free, cancel, new MPI_Status(status), request);
  return code == MPI_SUCCESS ? GRIDCAST_HOST(Grequest_complete)(*request) : code;
}

}  // namespace

bool is_open_mpi_4_over_provider() {
  static const bool is_4 = host_version().starts_with("Open MPI v4.");
  return is_4 && is_meant_for_provider();
}

}  // namespace gridcast::mpi

using namespace gridcast::mpi;

bool gridcast_mends_this_call() { return MendedCall::is_open(); }

GRIDCAST_ENTRY(Mrecv)
(void* room, int count, MPI_Datatype type, MPI_Message* message, MPI_Status* status) try {
  CountedCall counted("Mrecv", 0, MPI_BYTE);
  counted.pass_on(kPointToPoint);
  const BlockingCall blocking;
  const MendedCall mended;
  return host_would_lose_it(count, type, message)
             ? receive_and_unpack(room, count, type, message, status)
             : GRIDCAST_HOST(Mrecv)(room, count, type, message, status);
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}

GRIDCAST_ENTRY(Imrecv)
(void* room, int count, MPI_Datatype type, MPI_Message* message, MPI_Request* request) try {
  const MendedCall mended;
  if (!host_would_lose_it(count, type, message))
    return StartingRequest::note_matched(GRIDCAST_HOST(Imrecv)(room, count, type, message, request),
                                         request);
  // The message is on its way already, so this waits for no call of the sender's in particular.
  MPI_Status status{};
  const int code = receive_and_unpack(room, count, type, message, &status);
  return code == MPI_SUCCESS ? make_completed_request(status, request) : code;
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}
