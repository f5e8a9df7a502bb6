// MPI's blocking collectives: each goes to Gridcast, or else to the host.
#include <fmt/format.h>

#include "collectives.hpp"
#include "summary.hpp"
#include "twins.hpp"

namespace gridcast::mpi {
namespace {

// Returns null once `take` has run the call on Gridcast, or else why the host is to run it.
// Whichever way it ends, all ranks have used the same numbers of the twin.
template <class Take>
const char* take_or_decline(Communicator& twin, const char* function, Collective collective,
                            Take take) {
  try {
    take();
  } catch (const Declined& declined) {
    agree_to_pass_on(twin, function, declined.reason);
    return declined.reason;
  } catch (const Failed&) {
    throw;
  } catch (const std::bad_alloc&) {
    refuse(twin, collective, fmt::format("MPI_{}: out of memory", function));
  } catch (const std::exception& error) {
    refuse(twin, collective, fmt::format("MPI_{}: {}", function, error.what()));
  }
  return nullptr;
}

template <class Host>
struct Offer {
  template <class Take, class... Arguments>
  int operator()(Take take, MPI_Comm comm, Arguments... arguments) const {
    if (in_forked_child()) return refuse_forked_child();
    const char* reason = "a communicator that Gridcast does not serve";
    try {
      if (Communicator* twin = twin_of(comm)) {
        reason = take_or_decline(*twin, function, collective, [&] { take(*twin, arguments...); });
      }
    } catch (...) {
      count_taken(function);
      return raise_current_exception(comm);
    }
    if (reason == nullptr) {
      count_taken(function);
      return MPI_SUCCESS;
    }
    count_passed_on(function, reason);
    return host(arguments..., comm);
  }

  const char* function;
  Collective collective;  // What a refusal of it is called.
  Host* host;
};

constexpr auto kDecline = [](auto&&... /*arguments*/) {
  throw Declined{"Gridcast has no such collective"};
};

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;

#define GRIDCAST_OFFER(function, collective)                             \
  Offer<decltype(PMPI_##function)> {                                     \
#function, gridcast::Collective::collective, GRIDCAST_HOST(function) \
  }

GRIDCAST_ENTRY(Barrier)(MPI_Comm comm) { return GRIDCAST_OFFER(Barrier, barrier)(barrier, comm); }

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
#define OFFER(function, collective) GRIDCAST_OFFER(function##_c, collective)
#define Count MPI_Count
#define Displacement MPI_Aint
#include "counted_entries.inc"
#endif

// The host runs these, once all ranks are known to be making such a call.
#define PASS_ON(function, ...) GRIDCAST_OFFER(function, barrier)(kDecline, comm, __VA_ARGS__)

GRIDCAST_ENTRY(Alltoall)
(const void* input, int count, MPI_Datatype type, void* output, int output_count,
 MPI_Datatype output_type, MPI_Comm comm) {
  return PASS_ON(Alltoall, input, count, type, output, output_count, output_type);
}

GRIDCAST_ENTRY(Alltoallv)
(const void* input, const int counts[], const int offsets[], MPI_Datatype type, void* output,
 const int output_counts[], const int output_offsets[], MPI_Datatype output_type, MPI_Comm comm) {
  return PASS_ON(Alltoallv, input, counts, offsets, type, output, output_counts, output_offsets,
                 output_type);
}

GRIDCAST_ENTRY(Alltoallw)
(const void* input, const int counts[], const int offsets[], const MPI_Datatype types[],
 void* output, const int output_counts[], const int output_offsets[],
 const MPI_Datatype output_types[], MPI_Comm comm) {
  return PASS_ON(Alltoallw, input, counts, offsets, types, output, output_counts, output_offsets,
                 output_types);
}

GRIDCAST_ENTRY(Scan)
(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return PASS_ON(Scan, mine, total, count, type, op);
}

GRIDCAST_ENTRY(Exscan)
(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return PASS_ON(Exscan, mine, total, count, type, op);
}
