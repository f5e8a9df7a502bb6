// MPI's blocking collectives: each goes to Gridcast, or else to the host.
#include "collectives.hpp"
#include "summary.hpp"
#include "twins.hpp"

namespace gridcast::mpi {
namespace {

constexpr const char* kNoSuchCollective = "Gridcast has no such collective";

template <class Host>
struct Offer {
  template <class Take, class... Arguments>
  int operator()(Take take, MPI_Comm comm, Arguments... arguments) const {
    if (in_forked_child()) return refuse_forked_child();
    Communicator* twin = twin_of(comm);
    const char* reason = "a communicator that Gridcast does not serve";
    try {
      if (twin != nullptr) {
        take(*twin, arguments...);
        count_taken(function);
        return MPI_SUCCESS;
      }
    } catch (const Declined& declined) {
      reason = declined.reason;
    } catch (...) {
      count_taken(function);
      return raise_current_exception(comm);
    }
    count_passed_on(function, reason);
    return host(arguments..., comm);
  }

  const char* function;
  Host* host;
};

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;

#define GRIDCAST_OFFER(function) \
  Offer<decltype(PMPI_##function)> { #function, GRIDCAST_HOST(function) }

GRIDCAST_ENTRY(Barrier)(MPI_Comm comm) { return GRIDCAST_OFFER(Barrier)(barrier, comm); }

#define ENTRY GRIDCAST_ENTRY
#define OFFER GRIDCAST_OFFER
#define Count int
#define Displacement int
#include "counted_entries.inc"
#undef ENTRY
#undef OFFER
#undef Count
#undef Displacement

#if MPI_VERSION >= 4
#define ENTRY(function) GRIDCAST_ENTRY(function##_c)
#define OFFER(function) GRIDCAST_OFFER(function##_c)
#define Count MPI_Count
#define Displacement MPI_Aint
#include "counted_entries.inc"
#endif

// These are here only so that the summary can show them.

GRIDCAST_ENTRY(Alltoall)
(const void* input, int count, MPI_Datatype type, void* output, int output_count,
 MPI_Datatype output_type, MPI_Comm comm) {
  count_passed_on("Alltoall", kNoSuchCollective);
  return GRIDCAST_HOST(Alltoall)(input, count, type, output, output_count, output_type, comm);
}

GRIDCAST_ENTRY(Alltoallv)
(const void* input, const int counts[], const int offsets[], MPI_Datatype type, void* output,
 const int output_counts[], const int output_offsets[], MPI_Datatype output_type, MPI_Comm comm) {
  count_passed_on("Alltoallv", kNoSuchCollective);
  return GRIDCAST_HOST(Alltoallv)(input, counts, offsets, type, output, output_counts,
                                  output_offsets, output_type, comm);
}

GRIDCAST_ENTRY(Alltoallw)
(const void* input, const int counts[], const int offsets[], const MPI_Datatype types[],
 void* output, const int output_counts[], const int output_offsets[],
 const MPI_Datatype output_types[], MPI_Comm comm) {
  count_passed_on("Alltoallw", kNoSuchCollective);
  return GRIDCAST_HOST(Alltoallw)(input, counts, offsets, types, output, output_counts,
                                  output_offsets, output_types, comm);
}

GRIDCAST_ENTRY(Scan)
(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  count_passed_on("Scan", kNoSuchCollective);
  return GRIDCAST_HOST(Scan)(mine, total, count, type, op, comm);
}

GRIDCAST_ENTRY(Exscan)
(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  count_passed_on("Exscan", kNoSuchCollective);
  return GRIDCAST_HOST(Exscan)(mine, total, count, type, op, comm);
}
