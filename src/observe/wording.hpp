// Numbers and sets, in the few words that a person wants.
#pragma once

#include <string>
#include <vector>

#include "grid/map.hpp"

namespace gridcast::observe {

// For conflicts with emulation off. Nothing could have counted one, so 0 would claim too much.
inline constexpr const char* kNotMeasured = "not measured";

std::string counted(std::size_t count, std::string_view noun);  // "1 node", "3 nodes"
std::string short_time(Duration time);                          // "20 us", "1.52 s"
std::string short_size(double bytes);                           // "256 MB"
// "46% of 2 GB was sent".
std::string share_sent_text(std::uint64_t sent_bytes, std::uint64_t plain_bytes);
// "rank 7", "ranks 0-31, 40", or the first few runs and "... (900 in all)".
std::string listed(std::string_view noun, std::vector<int> numbers);
std::string listed_nodes(const std::vector<NodeId>& nodes);

// The name of each node's host, by NodeId. Empty for a job on one host, or if they are not known.
using Hosts = std::vector<std::string>;
// Drops the names if they are all the same, since they would then only lengthen every message.
Hosts unless_all_one(Hosts hosts);
// "node 5 at (1,1)", and then " of HOST" if that is known.
std::string describe_node(const Shape& shape, NodeId node, const Hosts& hosts);

std::string signal_name(int signal);  // "SIGTERM"
// "4x4 torus without node 5, with links 0-1, 8-9 cut".
std::string describe_damage(const Map& map);

std::string_view health_name(LinkHealth health);  // "slow"

inline double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration duration_of(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace gridcast::observe
