// Where nodes listen. The address file has one line a node, in node order:
//
//   10.0.0.7:7100 host=rack1-07
//   rack2-03:7100 east=192.168.4.1:7100 south=[fd00::9]:7100
//
// The first address is for admin requests, and for any neighbour whose side is not named. `east=`
// is the node's own address on the wire to its eastern neighbour. `host=` is what messages call its
// machine, if not the first address. # starts a comment.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "grid/placement.hpp"
#include "grid/shape.hpp"
#include "observe/wording.hpp"

namespace gridcast::config {

inline bool is_ipv6(std::string_view host) { return host.find(':') != std::string_view::npos; }
// Such an IPv6 address ends with a card, as fe80::1%eth2 does.
bool is_link_local(std::string_view host);

struct HostPort {
  std::string host;  // A name, or a numeric address.
  std::uint16_t port = 0;

  std::string text() const;
  auto operator<=>(const HostPort&) const = default;
};

// Another process listens where this one was to.
struct PortTaken : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

struct NodeAddress {
  HostPort main;
  std::map<Direction, HostPort> sides;
  std::string host_name;  // For people only. It may be empty.

  const HostPort& facing(Direction direction) const;
  // What this node calls to reach its neighbour on that side. A link-local address is given this
  // node's card in place of the neighbour's. Throws std::invalid_argument if it has none.
  HostPort way_to(const NodeAddress& neighbour, Direction side) const;
};

// These throw std::invalid_argument, with the file and the line.
std::vector<NodeAddress> read_addresses(const std::filesystem::path& file);
void write_addresses(const std::filesystem::path& file, std::span<const NodeAddress> addresses);

std::string addresses_text(std::span<const NodeAddress> addresses);

// The name of each node's host, or nothing if they all run on one.
observe::Hosts host_names(std::span<const NodeAddress> addresses);
// Nodes share a machine if their hosts are written alike.
Placement machines_of(std::span<const NodeAddress> addresses);

// The default `job-name`, from any text that says where the job listens. No two jobs can listen in
// the same places at once.
std::string job_name_from(std::string_view places);

// For a job on this machine alone. Each node has its own address in a random block of 127/8, so
// jobs need not share out ports, and a restarted node finds its own still free.
std::vector<NodeAddress> loopback_addresses(std::size_t nodes);

}  // namespace gridcast::config
