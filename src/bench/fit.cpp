#include "bench/fit.hpp"

#include <fmt/core.h>

#include <optional>

#include "observe/wording.hpp"
#include "workload/script.hpp"

namespace gridcast::bench {
namespace {

constexpr double kProcessBytes = 8e6;  // Besides its buffers.
constexpr double kUsableShare = 0.9;
constexpr double kBytesPerCoreSecond = 400e6;  // That one core carries through emulated ports.
constexpr std::size_t kMostScale = 1'000'000'000;

double memory_needed(const workload::Workload& workload, std::size_t processes) {
  return static_cast<double>(
             workload::buffer_bytes(workload, workload::write_script(workload), processes)) +
         workload::checkpoint_bytes(workload, processes) +
         kProcessBytes * static_cast<double>(processes);
}

bool fits(const workload::Workload& workload, std::size_t processes,
          const MachineResources& machine) {
  return memory_needed(workload, processes) <= kUsableShare * static_cast<double>(machine.memory);
}

// Of 1, 2, 5, 10, 20, ...
template <class Test>
std::optional<std::size_t> least_round_scale(Test suits) {
  for (std::size_t decade = 1; decade <= kMostScale; decade *= 10) {
    for (const std::size_t digit : {1, 2, 5}) {
      if (suits(digit * decade)) return digit * decade;
    }
  }
  return std::nullopt;
}

}  // namespace

void check_memory(const WorkloadAtScale& workload, std::size_t scale, std::size_t processes,
                  const MachineResources& machine) {
  if (fits(workload(scale), processes, machine)) return;
  const std::optional<std::size_t> enough = least_round_scale([&](std::size_t larger) {
    return larger > scale && fits(workload(larger), processes, machine);
  });
  throw std::invalid_argument(fmt::format(
      "{} processes need {} of memory, and this machine has {} free; {}, or use --simulate",
      processes, observe::short_size(memory_needed(workload(scale), processes)),
      observe::short_size(static_cast<double>(machine.memory)),
      enough ? fmt::format("--scale {} would fit", *enough)
             : "no --scale would fit: shrink --grid"));
}

std::size_t fitting_scale(const WorkloadAtScale& workload, const MachineResources& machine) {
  const auto suits = [&](std::size_t scale) {
    const workload::Workload scaled = workload(scale);
    const double traffic =
        scaled.speed.bytes_per_second * static_cast<double>(scaled.map.live_count());
    return fits(scaled, scaled.processes(), machine) &&
           traffic <= kBytesPerCoreSecond * static_cast<double>(machine.cores);
  };
  return least_round_scale(suits).value_or(1);
}

}  // namespace gridcast::bench
