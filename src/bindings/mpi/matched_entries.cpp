// MPI_Mrecv and MPI_Imrecv. Over any libfabric provider, Open MPI 4.1 and 5.0 receive into a buffer
// of their own if the datatype has gaps, never unpack that, and report success.
#include <algorithm>
#include <climits>
#include <vector>

#include "buffer.hpp"
#include "over_provider.hpp"
#include "summary.hpp"

using namespace gridcast::mpi;

namespace {

bool host_would_lose_it(int count, MPI_Datatype type, const MPI_Message* message) {
  return kForOpenMpi && provided_rank() != nullptr && message != nullptr &&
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
  PMPI_Get_count(status, MPI_PACKED, &size);
  PackedBuffer output(room, {{0, static_cast<std::size_t>(size)}}, Datatype(type));
  std::copy_n(packed.begin(), size, output.room().begin());
  output.deliver();
  return MPI_SUCCESS;
}

}  // namespace

GRIDCAST_ENTRY(Mrecv)
(void* room, int count, MPI_Datatype type, MPI_Message* message, MPI_Status* status) try {
  CountedCall counted("Mrecv", 0, MPI_BYTE);
  counted.pass_on(kPointToPoint);
  const BlockingCall blocking;
  return host_would_lose_it(count, type, message)
             ? receive_and_unpack(room, count, type, message, status)
             : GRIDCAST_HOST(Mrecv)(room, count, type, message, status);
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}

GRIDCAST_ENTRY(Imrecv)
(void* room, int count, MPI_Datatype type, MPI_Message* message, MPI_Request* request) try {
  require(!host_would_lose_it(count, type, message),
          "Open MPI's MPI_Imrecv loses the data of a datatype with gaps: use MPI_Mrecv");
  return GRIDCAST_HOST(Imrecv)(room, count, type, message, request);
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}
