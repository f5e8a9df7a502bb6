#include "open_mpi.hpp"

#include <dlfcn.h>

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

bool host_needs_remote_memory() {
  return host_is_open_mpi() && !host_version_starts_with("Open MPI v4.");
}

std::optional<Tag> forgotten_acknowledgement(Tag tag) {
  // Its tags have these bits where a provider has remote data (mtl_ofi_types.h).
  constexpr Tag kSynchronous = Tag{1} << 32U;
  constexpr Tag kAcknowledgement = Tag{1} << 33U;
  static const bool forgets = host_version_starts_with("Open MPI v4.");
  if (!forgets || (tag & kSynchronous) == 0) return std::nullopt;
  return (tag | kAcknowledgement) & ~kSynchronous;
}

}  // namespace gridcast::ofi
