#include "launch/process/capacity.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

#include "launch/host/gossip_log.hpp"

#include "os/cores.hpp"
#include "runtime/prefault.hpp"

namespace gridcast::launch {
namespace {

// The number after `label`, or with no label the first. A limit of "max" counts as none.
std::optional<std::size_t> number_in(const std::filesystem::path& file,
                                     std::string_view label = "") {
  std::ifstream in(file);
  for (std::string word; word != label && in >> word;) {
  }
  std::size_t number = 0;
  return in >> number ? std::optional(number) : std::nullopt;
}

std::size_t raise_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(resource, &limit);
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

std::size_t files_needed(std::size_t processes) {
  constexpr std::size_t kSpare = 64 + GossipLog::kMostUnprovenCallers;
  return 3 * processes + kSpare;
}

std::size_t most_threads() {
  std::size_t most = ::geteuid() == 0 ? SIZE_MAX : raise_limit(RLIMIT_NPROC);
  most = std::min(most, number_in("/proc/sys/kernel/pid_max").value_or(SIZE_MAX));
  for (const auto& group : os::control_groups()) {
    most = std::min(most, number_in(group / "pids.max").value_or(SIZE_MAX));
  }
  return most;
}

}  // namespace

std::size_t available_memory() {
  std::size_t bytes = number_in("/proc/meminfo", "MemAvailable:").value_or(0) * 1024;
  for (const auto& group : os::control_groups()) {
    const std::size_t limit = number_in(group / "memory.max").value_or(SIZE_MAX);
    const std::size_t used = number_in(group / "memory.stat", "anon").value_or(0);
    bytes = std::min(bytes, limit - std::min(limit, used));
  }
  return bytes;
}

void check_capacity(std::size_t processes) {
  const std::size_t process_bytes = 2'500'000 + runtime::prefaulted_bytes(processes);
  const auto need = [&](std::size_t wanted, std::size_t limit, const char* what, const char* cure) {
    if (wanted <= limit) return;
    throw std::invalid_argument(
        fmt::format("{} processes need {} {}, and this machine allows {}; {}use a smaller grid, or "
                    "spread it over more machines with --hosts",
                    processes, wanted, what, limit, cure));
  };
  need(files_needed(processes), raise_limit(RLIMIT_NOFILE), "open files", "raise `ulimit -Hn`, ");
  need(3 * processes, most_threads(), "threads", "raise `ulimit -Hu` or kernel.pid_max, ");
  need(processes * process_bytes / 1'000'000, available_memory() / 1'000'000, "MB of memory", "");
}

std::size_t files_to_spare(std::size_t processes) {
  const std::size_t limit = raise_limit(RLIMIT_NOFILE);
  return limit - std::min(limit, files_needed(processes));
}

}  // namespace gridcast::launch
