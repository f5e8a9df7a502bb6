#include "open_mpi_layouts.hpp"

#include <sys/uio.h>

#include <array>
#include <mutex>
#include <span>

namespace gridcast::mpi {
namespace {

// Of opal/datatype/opal_convertor.h.
using Create = void* (*)(std::int32_t architecture, std::int32_t mode);
using Prepare = std::int32_t (*)(void* convertor, MPI_Datatype type, std::size_t count,
                                 const void* start);
using Describe = std::int32_t (*)(void* convertor, iovec* stretches, std::uint32_t* count,
                                  std::size_t* bytes);  // Returns 1 with the last ones.

}  // namespace

void for_each_stretch(std::size_t count, MPI_Datatype type,
                      const std::function<bool(MPI_Aint offset, std::size_t bytes)>& visit) {
  // Only a macro destroys a convertor, so one serves for good.
  static void* const convertor =
      kept<Create, "opal_convertor_create">()(*kept<std::int32_t*, "opal_local_arch">(), 0);
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  kept<Prepare, "opal_convertor_prepare_for_send">()(convertor, type, count, nullptr);
  for (bool is_last = false; !is_last;) {
    std::array<iovec, 16> stretches{};
    std::uint32_t found = stretches.size();
    std::size_t bytes = 0;
    is_last =
        kept<Describe, "opal_convertor_raw">()(convertor, stretches.data(), &found, &bytes) != 0;
    for (const iovec& it : std::span(stretches).first(found)) {
      if (!visit(reinterpret_cast<MPI_Aint>(it.iov_base), it.iov_len)) return;
    }
  }
}

}  // namespace gridcast::mpi
