#include "waiting.hpp"

#include <ctime>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

// Not the wall clock, since an idle host may yield the core.
std::chrono::nanoseconds cpu_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

// On a communicator of one rank, MPICH would answer without making progress.
void probe() {
  constexpr int kTagThatNobodySends = 1;
  int found = 0;
  PMPI_Iprobe(MPI_ANY_SOURCE, kTagThatNobodySends, private_world(), &found, MPI_STATUS_IGNORE);
}

}  // namespace

// MPI cannot be asked whether it has work, so the time that it takes has to tell.
bool nudge_host() {
  constexpr std::chrono::microseconds kLongerThanIdle{15};
  const auto before = cpu_time();
  probe();
  return cpu_time() - before > kLongerThanIdle;
}

}  // namespace gridcast::mpi
