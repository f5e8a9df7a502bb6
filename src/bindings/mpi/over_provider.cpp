#include "over_provider.hpp"

#include <dlfcn.h>

#include <cstdlib>

namespace gridcast::mpi {
namespace {

ofi::ProvidedRank* the_rank = nullptr;

}  // namespace

void find_provider() {
  if (void* const library = ::dlopen("libgridcast-fi.so", RTLD_LAZY | RTLD_NOLOAD)) {
    the_rank = reinterpret_cast<decltype(&gridcast_provided_rank)>(
        ::dlsym(library, "gridcast_provided_rank"))();
  }
  if (the_rank != nullptr) return the_rank->sleep_while(BlockingCall::is_open);
  if (std::getenv("GRIDCAST_MPI") == nullptr) return;
  throw JoinError(
      "this MPI does not use Gridcast's libfabric provider, so its messages would go round the "
      "grid. --mpi needs Open MPI with `mtl ofi`, or MPICH with `ch4:ofi`");
}

ofi::ProvidedRank* provided_rank() { return the_rank; }

}  // namespace gridcast::mpi

// The provider looks for this name.
extern "C" GRIDCAST_API void gridcast_drop_in_is_loaded() {}
