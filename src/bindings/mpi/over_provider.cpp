#include "over_provider.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

ofi::ProvidedRank* the_rank = nullptr;

}  // namespace

bool is_meant_for_provider() {
  static const bool is_meant = std::getenv("GRIDCAST_MPI") != nullptr;
  return is_meant || the_rank != nullptr;
}

void require_host_with_libfabric() {
  if (kForOpenMpi || !is_meant_for_provider()) return;
  const std::string version = host_version();
  const std::size_t device = version.find("ch4:");
  if (device != std::string::npos && version.find("ofi", device) < version.find('\n', device))
    return;
  fmt::print(stderr, "gridcast: --mpi mpich needs an MPICH with `ch4:ofi`, and {} has none\n",
             host_library());
  gridcast::abort(kBadInput);
}

void find_provider() {
  if (void* const library = ::dlopen("libgridcast-fi.so", RTLD_LAZY | RTLD_NOLOAD)) {
    the_rank = reinterpret_cast<decltype(&gridcast_provided_rank)>(
        ::dlsym(library, "gridcast_provided_rank"))();
  }
  if (the_rank != nullptr) {
    int level = 0;
    GRIDCAST_HOST(Query_thread)(&level);
    return the_rank->sleep_while(BlockingCall::is_open, level == MPI_THREAD_MULTIPLE);
  }
  if (!is_meant_for_provider()) return;
  throw JoinError(
      "this MPI does not use Gridcast's libfabric provider, so its messages would go round the "
      "grid. --mpi needs Open MPI with `mtl ofi`, or MPICH with `ch4:ofi`");
}

ofi::ProvidedRank* provided_rank() { return the_rank; }

void end_attempt_after_a_loss(const Outcome& outcome) {
  const Error error = outcome.error();
  const bool is_the_programs = error == Error::none || error == Error::mismatch ||
                               error == Error::refused || error == Error::deadline_missed;
  if (the_rank != nullptr && !is_the_programs) the_rank->end_attempt(outcome);
}

}  // namespace gridcast::mpi
