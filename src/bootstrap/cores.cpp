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

// Of the nodes below `end`, those on this machine that begin with ranks. Any other does so only in
// the place of one that has died.
std::size_t homes_here(const config::Settings& settings, std::size_t end) {
  const auto is_here = [&](NodeId node) {
    return index(node) < end &&
           (settings.hosts.empty() ||
            settings.hosts[index(node)] == settings.hosts[index(settings.node())]);
  };
  const std::size_t nodes = settings.hosts.empty()
                                ? end
                                : std::ranges::count(std::span(settings.hosts).first(end),
                                                     settings.hosts[index(settings.node())]);
  return nodes - std::ranges::count_if(settings.spares.spares(), is_here);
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
  const std::size_t homes = homes_here(settings, settings.shape.size());
  // A machine of spares alone may come to hold ranks on all of them.
  return !settings.emulate &&
         (homes > 0 ? homes : nodes_here(settings)) * settings.ranks_per_node <= cores_of_job();
}

bool may_spin_while_idle(const config::Settings& settings) {
  return !settings.emulate && nodes_here(settings) * settings.ranks_per_node <= cores_of_job();
}

// A node that seems to be alone may share its machine without knowing it, as in a container.
std::optional<int> core_of_rank(const config::Settings& settings) {
  if (!may_spin(settings) || (nodes_here(settings) == 1 && settings.shape.size() > 1))
    return std::nullopt;
  const std::vector<int> allowed = os::cores_of_this_thread();
  if (allowed.size() < cores_of_job()) return std::nullopt;
  const std::size_t node = index(settings.node());
  if (!may_spin_while_idle(settings)) {
    if (settings.spares.is_spare(settings.node())) return std::nullopt;
    return allowed[(homes_here(settings, node) * settings.ranks_per_node + settings.slot()) %
                   allowed.size()];
  }
  const std::span hosts = settings.hosts;
  const std::size_t before =
      hosts.empty() ? node : std::ranges::count(hosts.first(node), hosts[node]);
  return allowed[(before * settings.ranks_per_node + settings.slot()) % allowed.size()];
}

std::size_t side_streams_of_link(const config::Settings& settings) {
  if (settings.emulate) return 0;
  if (settings.link_streams) return *settings.link_streams;
  const std::size_t cores = cores_of_node(settings);
  if (cores < 2) return 0;
  // Ranks mostly sleep while they wait for the links, so even a full node has room for a few.
  const std::size_t spare = cores - std::min<std::size_t>(cores, settings.ranks_per_node);
  return std::clamp<std::size_t>(spare, std::clamp<std::size_t>(cores / 4, 1, 3), 6);
}

// With fewer cores to spare, the ring alone is as fast. See journal/decisions/short-calls.md.
bool memory_links_want_streams(const config::Settings& settings) {
  constexpr std::size_t kLeastSpare = 3;
  return settings.link_streams || cores_of_node(settings) >= settings.ranks_per_node + kLeastSpare;
}

// Otherwise it has too much else to do, and would keep the others waiting.
bool driver_shares_bulk(const config::Settings& settings) {
  return side_streams_of_link(settings) <= (settings.ranks_per_node == 1 ? 3 : 2);
}

// Ranks are most often on the lowest cores, so these are counted from the top. Nodes may share a
// machine without knowing it, as in containers, so each begins at a place of its own.
std::vector<int> cores_for_streams(const config::Settings& settings) {
  const std::vector<int> allowed = os::cores_of_this_thread();
  const std::size_t own = std::min(cores_of_node(settings), allowed.size());
  if (!may_spin_while_idle(settings) || own <= settings.ranks_per_node) return {};
  const std::size_t usable = allowed.size() - allowed.size() / own * settings.ranks_per_node;
  std::vector<int> cores(std::min(side_streams_of_link(settings), own - settings.ranks_per_node));
  std::size_t place = index(settings.node()) * cores.size();
  for (int& core : cores) core = allowed[allowed.size() - 1 - place++ % usable];
  return cores;
}

}  // namespace gridcast::bootstrap
