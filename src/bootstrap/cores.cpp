#include "bootstrap/cores.hpp"

#include <unistd.h>

#include <algorithm>

#include "os/cores.hpp"

namespace gridcast::bootstrap {
namespace {

// Hosts have no names if there is only one.
std::size_t nodes_here(const config::Settings& settings) {
  if (settings.hosts.empty()) return settings.shape.size();
  return std::ranges::count(settings.hosts, settings.hosts[index(settings.node())]);
}

}  // namespace

bool may_spin(const config::Settings& settings) {
  return !settings.emulate &&
         nodes_here(settings) * settings.ranks_per_node <= os::cores_of_machine();
}

// A node that may use all its launcher's cores shares them with the others. One that is bound to
// fewer may have those to itself.
std::size_t side_streams_of_link(const config::Settings& settings) {
  if (settings.emulate) return 0;
  if (settings.link_streams) return *settings.link_streams;
  const std::size_t own = os::available_cores();
  const std::size_t of_job = std::max(own, os::available_cores(::getppid()));
  const std::size_t cores = std::min(own, of_job / nodes_here(settings));
  return cores < 2 ? 0 : std::clamp<std::size_t>(cores / 4, 1, 3);
}

}  // namespace gridcast::bootstrap
