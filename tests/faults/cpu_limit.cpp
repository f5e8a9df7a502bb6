#include "cpu_limit.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <ctime>
#include <mutex>

namespace gridcast::faults {
namespace {

using Seconds = std::chrono::duration<double>;

// Schedules on 16x16 and more took 7 to 22 us a packet, on a crowded machine.
constexpr Seconds kForEachPacket = std::chrono::microseconds(30);

Seconds cpu_time() { return Seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC); }

}  // namespace

CpuLimit::CpuLimit(std::chrono::milliseconds slack)
    : watcher_([slack, began = cpu_time(), before = packets_.load()](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stopped;
        const auto must_stop = [&] { return stop.stop_requested(); };
        while (!stopped.wait_for(lock, stop, std::chrono::milliseconds(100), must_stop)) {
          const Seconds used = cpu_time() - began;
          const std::uint64_t packets = packets_ - before;
          if (used <= slack + static_cast<double>(packets) * kForEachPacket) continue;
          fmt::print(stderr, "{:.0f} s of CPU time for only {} packets\n", used.count(), packets);
          std::_Exit(1);
        }
      }) {}

}  // namespace gridcast::faults
