// Under `gridcast run --mpi` a job's ranks are fixed. The hosts would fail these calls only on
// their root, and leave the other ranks waiting for it.
#include "host.hpp"
#include "over_provider.hpp"

namespace {

using namespace gridcast::mpi;

int refuse(const char* function, MPI_Comm comm, MPI_Comm* made) try {
  if (made != nullptr) *made = MPI_COMM_NULL;
  throw std::runtime_error(std::string(function) + ": the ranks of a job with --mpi are fixed");
} catch (const std::exception&) {
  return raise_current_exception(comm);
}

}  // namespace

// `codes` stays as it is, since only the root knows its length.
GRIDCAST_ENTRY(Comm_spawn)
(const char* command, char* arguments[], int most, MPI_Info info, int root, MPI_Comm comm,
 MPI_Comm* children, int codes[]) {
  if (is_meant_for_provider()) return refuse("MPI_Comm_spawn", comm, children);
  return GRIDCAST_HOST(Comm_spawn)(command, arguments, most, info, root, comm, children, codes);
}

GRIDCAST_ENTRY(Comm_spawn_multiple)
(int count, char* commands[], char** arguments[], const int most[], const MPI_Info infos[],
 int root, MPI_Comm comm, MPI_Comm* children, int codes[]) {
  if (is_meant_for_provider()) return refuse("MPI_Comm_spawn_multiple", comm, children);
  return GRIDCAST_HOST(Comm_spawn_multiple)(count, commands, arguments, most, infos, root, comm,
                                            children, codes);
}

GRIDCAST_ENTRY(Comm_accept)
(const char* port, MPI_Info info, int root, MPI_Comm comm, MPI_Comm* joined) {
  if (is_meant_for_provider()) return refuse("MPI_Comm_accept", comm, joined);
  return GRIDCAST_HOST(Comm_accept)(port, info, root, comm, joined);
}

GRIDCAST_ENTRY(Comm_connect)
(const char* port, MPI_Info info, int root, MPI_Comm comm, MPI_Comm* joined) {
  if (is_meant_for_provider()) return refuse("MPI_Comm_connect", comm, joined);
  return GRIDCAST_HOST(Comm_connect)(port, info, root, comm, joined);
}
