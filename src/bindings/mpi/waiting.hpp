// Waiting in Gridcast without starving the host.
//
// The hosts move data only inside their own calls. A rank that slept in a collective with a send
// pending would deadlock with the rank that receives it before making the same collective.
#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <optional>

namespace gridcast::mpi {

// Lets the host move what it can, and says whether that seems to have been anything.
bool nudge_host();

// Calls `wait_for(pause)` until it gives something, and the host in between. Pauses are long unless
// the host is at work, because ranks may outnumber cores and the collective needs those cores.
template <class WaitFor>
auto wait_beside_host(WaitFor wait_for) {
  using std::chrono::microseconds;
  constexpr microseconds kShortest{20};
  constexpr microseconds kFirst{1000};
  constexpr microseconds kLongest{4000};
  for (microseconds pause = kFirst;;) {
    if (auto result = wait_for(pause)) return std::move(*result);
    pause = nudge_host() ? kShortest : std::min(2 * pause, kLongest);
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
