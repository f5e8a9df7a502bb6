#include "persistent_sends.hpp"

#include <utility>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

// Every send of Open MPI 4 goes through the table `mca_pml`, of ompi/mca/pml/pml.h.
using MakeRequest = int (*)(const void* data, std::size_t count, MPI_Datatype type, int to, int tag,
                            int mode, MPI_Comm comm, MPI_Request* request);
constexpr std::size_t kPlaceInTable = 9;
MakeRequest hosts_own = nullptr;

int make_request(const void* data, std::size_t count, MPI_Datatype type, int to, int tag, int mode,
                 MPI_Comm comm, MPI_Request* request) {
  MPI_Aint first = 0;
  MPI_Aint span = 0;
  PMPI_Type_get_true_extent(type, &first, &span);
  if (first == 0 || span <= 0) return hosts_own(data, count, type, to, tag, mode, comm, request);
  const MPI_Aint back = -first;
  MPI_Datatype shifted = MPI_DATATYPE_NULL;
  PMPI_Type_create_hindexed_block(1, 1, &back, type, &shifted);
  PMPI_Type_commit(&shifted);
  const int code = hosts_own(static_cast<const std::byte*>(data) + first, count, shifted, to, tag,
                             mode, comm, request);
  PMPI_Type_free(&shifted);  // The request keeps it.
  return code;
}

}  // namespace

void mend_persistent_sends() {
  if (!host_version().starts_with("Open MPI v4.")) return;
  auto* const table = static_cast<MakeRequest*>(::dlsym(RTLD_DEFAULT, "mca_pml"));
  require(table != nullptr, "this Open MPI was built to hide `mca_pml`, which --mpi needs");
  hosts_own = std::exchange(table[kPlaceInTable], make_request);
}

}  // namespace gridcast::mpi
