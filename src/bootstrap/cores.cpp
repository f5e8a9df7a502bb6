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

// Those that its launcher may use, since a rank may be bound to a part of them.
std::size_t cores_of_job() {
  return std::max(os::available_cores(), os::available_cores(::getppid()));
}

std::size_t cores_of_node(const config::Settings& settings) {
  return std::min(os::available_cores(), cores_of_job() / nodes_here(settings));
}

}  // namespace

bool may_spin(const config::Settings& settings) {
  return !settings.emulate && nodes_here(settings) * settings.ranks_per_node <= cores_of_job();
}

std::size_t side_streams_of_link(const config::Settings& settings) {
  if (settings.emulate) return 0;
  if (settings.link_streams) return *settings.link_streams;
  const std::size_t cores = cores_of_node(settings);
  return cores < 2 ? 0 : std::clamp<std::size_t>(cores / 4, 1, 3);
}

// Ranks are most often on the lowest cores, so these are counted from the top. Nodes may share a
// machine without knowing it, as in containers, so each begins at a place of its own.
std::vector<int> cores_for_streams(const config::Settings& settings) {
  constexpr std::size_t kFewest = 3;
  const std::vector<int> allowed = os::cores_of_this_thread();
  const std::size_t own = std::min(cores_of_node(settings), allowed.size());
  if (!may_spin(settings) || own < settings.ranks_per_node + kFewest) return {};
  const std::size_t nodes = std::min(settings.shape.size(), allowed.size() / (kFewest + 1));
  const std::size_t sharers = allowed.size() / own;
  const std::size_t usable = allowed.size() - sharers * settings.ranks_per_node;
  const std::size_t first = index(settings.node()) * (usable / nodes);
  std::vector<int> cores;
  for (std::size_t turn = 0; turn < own - settings.ranks_per_node; ++turn)
    cores.push_back(allowed[allowed.size() - 1 - (first + turn) % usable]);
  return cores;
}

}  // namespace gridcast::bootstrap
