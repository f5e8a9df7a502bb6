#include "runtime/job.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <set>

#include "runtime/checksum.hpp"
#include "runtime/local_socket.hpp"
#include "runtime/machine.hpp"
#include "runtime/placement_text.hpp"
#include "runtime/quantities.hpp"
#include "sources.hpp"

namespace gridcast::runtime {
namespace {

Key read_key(const Settings& settings) {
  if (!settings.key_file.empty()) return Key::read(settings.key_file);
  if (settings.ranks() > 1) {
    throw std::invalid_argument(
        "a job of several processes needs a key-file; `gridcast run` makes one by itself");
  }
  const Digest secret = random_digest();
  return Key(std::as_bytes(std::span(secret)));
}

// A machine's own name often resolves to a loopback address, or at first to nothing.
std::string interface_for(const std::string& host) {
  in6_addr ignored{};
  if (host == "localhost") return "127.0.0.1";
  const bool numeric = ::inet_pton(AF_INET, host.c_str(), &ignored) == 1 ||
                       ::inet_pton(AF_INET6, host.c_str(), &ignored) == 1;
  return numeric ? host : "0.0.0.0";
}

std::string shortened(const std::string& text) {
  constexpr std::size_t kLongest = 80;
  if (text.empty()) return "none";
  if (text.size() <= kLongest) return text;
  return fmt::format("{:.40}... (checksum {:x})", text, checksum(std::as_bytes(std::span(text))));
}

}  // namespace

std::vector<HostPort> listening_places(const Settings& settings, const NodeAddress& own) {
  std::set<HostPort> places;
  const auto add = [&](const HostPort& place) {
    places.insert(
        {settings.listen.empty() ? interface_for(place.host) : settings.listen, place.port});
  };
  add(own.main);
  for (const auto& [side, place] : own.sides) add(place);
  std::vector<HostPort> needed;
  for (const HostPort& place : places) {
    const bool covered = place.host != "0.0.0.0" && place.host.find(':') == std::string::npos &&
                         places.contains({"0.0.0.0", place.port});
    if (!covered) needed.push_back(place);
  }
  return needed;
}

Job Job::from_files(const Settings& settings) {
  Job job{.settings = settings, .key = read_key(settings)};
  if (settings.addresses.empty()) {
    if (settings.shape.size() > 1) {
      throw std::invalid_argument(fmt::format(
          "a {} needs `addresses`; `gridcast run` sets them by itself", settings.shape.describe()));
    }
    job.open_local_socket();
    return job;
  }
  const std::vector<NodeAddress> addresses = read_addresses(settings.addresses);
  if (addresses.size() != settings.shape.size()) {
    throw std::invalid_argument(fmt::format("{} lists {} nodes, but the {} has {}",
                                            settings.addresses.string(), addresses.size(),
                                            settings.shape.describe(), settings.shape.size()));
  }
  if (settings.job_name.empty()) job.settings.job_name = job_name_from(addresses_text(addresses));
  job.settings.hosts = host_names(addresses);
  const NodeAddress& own = addresses[index(settings.node())];
  const Map map = settings.first_map();
  for (const Direction side : kDirections) {
    if (const std::optional<NodeId> neighbour = map.across(settings.node(), side)) {
      job.neighbours[side] = addresses[index(*neighbour)].facing(opposite(side));
    }
    if (own.facing(side).host != own.main.host) job.own_wires.insert(side);
  }
  job.open_local_socket();
  if (settings.slot() == 0) {
    for (HostPort place : listening_places(settings, own))
      job.listeners.push_back(listen_on(place));
  }
  return job;
}

void Job::open_local_socket() {
  const bool wanted = settings.ranks_per_node > 1 || (shares_memory() && settings.shape.size() > 1);
  if (wanted && settings.slot() == 0)
    listeners.push_back(listen_locally(local_name(settings.node())));
}

std::string Job::local_name(NodeId node) const {
  const std::string facts =
      fmt::format("local {} {} {}", settings.job_name, index(node), clock_name());
  const Digest digest = key.sign(std::as_bytes(std::span(facts)));
  return '\0' + fmt::format("gridcast-{:02x}", fmt::join(std::span(digest).first(16), ""));
}

Terms Job::terms() const {
  const Map map = settings.first_map();
  const std::set<NodeId> dead(settings.dead.begin(), settings.dead.end());
  std::string algorithms;
  for (const auto& [collective, algorithm] : settings.algorithms) {
    algorithms += fmt::format("{}={} ", name(collective), algorithm);
  }
  return {{"version", GRIDCAST_SOURCES},
          {"grid", settings.shape.describe()},
          {"ranks-per-node", std::to_string(settings.ranks_per_node)},
          {"emulate", settings.emulate ? "true" : "false"},
          {"forwarding", std::string(name(settings.forwarding))},
          {"bandwidth", rate_text(settings.speed.bytes_per_second)},
          {"latency", time_text(settings.speed.latency)},
          {"placement", shortened(placement_text(settings.placement, settings.shape))},
          {"machine-bandwidth", rate_text(settings.placement.bytes_per_second(settings.speed))},
          {"dead", shortened(nodes_text(std::vector(dead.begin(), dead.end())))},
          {"cut", shortened(links_text(map.cuts()))},
          {"algorithms", shortened(algorithms)},
          {"encrypt", settings.encrypt ? "true" : "false"},
          {"job-name", shortened(settings.job_name)},
          {"heartbeat", time_text(settings.timeouts.heartbeat)},
          {"evict-silent", settings.timeouts.evicts_silent_nodes ? "true" : "false"},
          {"suspicion-timeout", time_text(settings.timeouts.suspicion)}};
}

std::optional<std::string> Job::disagreement(const Terms& theirs, const std::string& who) const {
  for (const auto& [setting, mine] : terms()) {
    const auto found = theirs.find(setting);
    if (found != theirs.end() && found->second == mine) continue;
    return fmt::format("`{}` must be the same everywhere, but rank {} has {} and {} has {}",
                       setting, settings.rank, mine, who,
                       found == theirs.end() ? "none" : found->second);
  }
  return std::nullopt;
}

}  // namespace gridcast::runtime
