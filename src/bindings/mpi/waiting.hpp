// Waiting in Gridcast without starving the host.
//
// The hosts move data only inside their own calls. A rank that slept in a collective with a send
// pending would deadlock with the rank that receives it before making the same collective.
#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <optional>
#include <utility>

namespace gridcast::mpi {

// Lets the host move what it can, and says whether that seems to have been anything.
bool nudge_host();

// Calls `wait_for(pause)` until it gives something, and the host in between. Pauses are long unless
// the host is at work, because ranks may outnumber cores and the collective needs those cores.
template <class WaitFor>
auto wait_beside_host(WaitFor wait_for) {
  using std::chrono::microseconds;
  constexpr microseconds kShortest{20};
  constexpr microseconds kSecondLook{100};
  constexpr microseconds kLongest{16'000};
  microseconds pause{1000};
  // Cold caches look like work too, so it takes two looks in a row to shorten the pause.
  for (bool worked = false;;) {
    if (auto result = wait_for(worked ? std::min(pause, kSecondLook) : pause)) {
      return std::move(*result);
    }
    const bool worked_before = std::exchange(worked, nudge_host());
    if (!worked) pause = std::min(2 * pause, kLongest);
    if (worked && worked_before) pause = kShortest;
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
