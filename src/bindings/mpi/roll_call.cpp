#include "roll_call.hpp"

#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <thread>

#include "host.hpp"
#include "launcher_exchange.hpp"

namespace gridcast::mpi {
namespace {

// Ranks leave the host's MPI_Init together, and publish their names at once.
constexpr std::chrono::seconds kPatience(20);
constexpr const char* kNoPort = "none";

class ErrorsReturn {
 public:
  explicit ErrorsReturn(MPI_Comm comm) : comm_(comm) {
    GRIDCAST_HOST(Comm_get_errhandler)(comm_, &usual_);
    GRIDCAST_HOST(Comm_set_errhandler)(comm_, MPI_ERRORS_RETURN);
  }
  ErrorsReturn(const ErrorsReturn&) = delete;
  ErrorsReturn& operator=(const ErrorsReturn&) = delete;
  ~ErrorsReturn() {
    GRIDCAST_HOST(Comm_set_errhandler)(comm_, usual_);
    GRIDCAST_HOST(Errhandler_free)(&usual_);
  }

 private:
  MPI_Comm comm_;
  MPI_Errhandler usual_ = MPI_ERRHANDLER_NULL;
};

// Several jobs may share one name service.
std::string name_of(int rank) {
  const char* job = std::getenv("PMIX_NAMESPACE");
  return fmt::format("gridcast-{}-{}", job == nullptr ? "" : job, rank);
}

void find(int rank) {
  std::array<char, MPI_MAX_PORT_NAME> port{};
  // Only our own sleep counts, so that a pause of the whole job uses none of the patience.
  std::chrono::microseconds slept(0);
  // With hydra_nameserver, the lookup of a missing name succeeds, and gives an empty port.
  while (GRIDCAST_HOST(Lookup_name)(name_of(rank).c_str(), MPI_INFO_NULL, port.data()) !=
             MPI_SUCCESS ||
         std::string_view(port.data()) != kNoPort) {
    if (slept > kPatience) {
      throw std::runtime_error(fmt::format(
          "rank {} has not loaded the drop-in, which every rank needs. Give LD_PRELOAD and the "
          "settings to each program of the job, and install the library on each machine",
          rank));
    }
    const auto pause = slept / 8 + std::chrono::milliseconds(1);
    std::this_thread::sleep_for(pause);
    slept += pause;
  }
}

void tell(int rank) { GRIDCAST_HOST(Send)(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD); }

void await(int rank) {
  GRIDCAST_HOST(Recv)(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

}  // namespace

void require_drop_in_on_all_ranks() {
  if (world_size() == 1) return;
  const int own = world_rank();
  const int parent = (own - 1) / 2;
  std::vector<int> children = {2 * own + 1, 2 * own + 2};
  std::erase_if(children, [](int child) { return child >= world_size(); });
  {
    const ErrorsReturn before_mpi_4(MPI_COMM_WORLD);
    const ErrorsReturn from_mpi_4(MPI_COMM_SELF);
    if (GRIDCAST_HOST(Publish_name)(name_of(own).c_str(), MPI_INFO_NULL, kNoPort) != MPI_SUCCESS)
      return;
    if (own != 0) find(parent);
    for (const int child : children) find(child);
  }
  if (should_exchange_through_launcher()) return;  // That has a barrier, and sends nothing.
  for (const int child : children) await(child);
  if (own != 0) {
    tell(parent);
    await(parent);
  }
  for (const int child : children) tell(child);
}

}  // namespace gridcast::mpi
