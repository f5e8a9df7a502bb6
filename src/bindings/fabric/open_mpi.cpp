#include "open_mpi.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <cstdlib>

#include "ending.hpp"
#include "gridcast/provided_rank.hpp"

namespace gridcast::ofi {
namespace {

bool host_version_starts_with(std::string_view start) {
  using GetVersion = int (*)(char*, int*);
  const auto get = reinterpret_cast<GetVersion>(dlsym(RTLD_DEFAULT, "PMPI_Get_library_version"));
  if (get == nullptr) return false;
  std::string version(1 << 16, '\0');  // The hosts disagree on how long it may be.
  int length = 0;
  get(version.data(), &length);
  return version.starts_with(start);
}

}  // namespace

bool host_is_open_mpi() { return host_version_starts_with("Open MPI"); }

void require_drop_in_for(std::string_view call) {
  static const bool is_needed = [] {
    const char* const launched = std::getenv("GRIDCAST_MPI");  // A static host shows no names.
    return host_is_open_mpi() || (launched != nullptr && std::string_view(launched) == "openmpi");
  }();
  if (!is_needed) return;
  static const auto mends = reinterpret_cast<decltype(&gridcast_mends_this_call)>(
      dlsym(RTLD_DEFAULT, "gridcast_mends_this_call"));
  if (mends == nullptr)
    refuse_job("Open MPI needs libgridcast_openmpi.so in LD_PRELOAD, which --mpi has put there");
  if (mends()) return;
  refuse_job(
      fmt::format("{} has gone straight to Open MPI, which loses data over libfabric unless "
                  "libgridcast_openmpi.so sees that call. Link MPI as a shared library, and call "
                  "it by name or through dlsym(RTLD_DEFAULT), or use --mpi mpich",
                  call));
}

bool host_needs_remote_memory() {
  return host_is_open_mpi() && !host_version_starts_with("Open MPI v4.");
}

std::optional<Tag> forgotten_acknowledgement(Tag tag, bool is_claimed, bool is_cut_off) {
  // Its tags have these bits where a provider has remote data (mtl_ofi_types.h).
  constexpr Tag kSynchronous = Tag{1} << 32U;
  constexpr Tag kAcknowledgement = Tag{1} << 33U;
  static const bool is_open_mpi = host_is_open_mpi();
  static const bool is_4 = host_version_starts_with("Open MPI v4.");
  const bool forgets = (is_open_mpi && is_cut_off) || (is_4 && is_claimed);
  if (!forgets || (tag & kSynchronous) == 0) return std::nullopt;
  return (tag | kAcknowledgement) & ~kSynchronous;
}

}  // namespace gridcast::ofi
