// Waiting in Gridcast without starving the host.
//
// The hosts move data only inside their own calls. A rank that slept in a collective with a send
// pending would deadlock with the rank that receives it before making the same collective.
#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <optional>

#include "host.hpp"

namespace gridcast::mpi {

// Calls `wait_for(pause)` until it gives something, and the host in between. The pauses grow,
// because ranks may outnumber cores and a long collective needs those cores.
template <class WaitFor>
auto wait_beside_host(WaitFor wait_for) {
  using std::chrono::microseconds;
  constexpr microseconds kLongestPause{4000};
  constexpr int kTagThatNobodySends = 1;
  for (microseconds pause{250};; pause = std::min(pause * 5 / 4, kLongestPause)) {
    if (auto result = wait_for(pause)) return std::move(*result);
    int found = 0;
    // On a communicator of one rank, MPICH would answer without making progress.
    PMPI_Iprobe(MPI_ANY_SOURCE, kTagThatNobodySends, private_world(), &found, MPI_STATUS_IGNORE);
  }
}

template <class T>
std::optional<T> get_within(std::future<T>& future, std::chrono::microseconds pause) {
  if (future.wait_for(pause) != std::future_status::ready) return std::nullopt;
  return future.get();
}

// For what Gridcast offers only as a blocking call.
template <class Blocking>
auto run_beside_host(Blocking blocking) {
  auto future = std::async(std::launch::async, std::move(blocking));
  return wait_beside_host([&](auto pause) { return get_within(future, pause); });
}

}  // namespace gridcast::mpi
