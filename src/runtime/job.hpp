// All that a process must know and hold to take its place in a job.
#pragma once

#include <set>

#include "gridcast/gridcast.hpp"
#include "runtime/addresses.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/key.hpp"
#include "runtime/settings.hpp"

namespace gridcast::runtime {

// The settings on which all processes must agree, by name.
using Terms = std::map<std::string, std::string>;

struct Job {
  Settings settings;
  Key key;
  std::map<Direction, HostPort> neighbours;  // Over the links of the first map.
  std::set<Direction> own_wires;      // The sides on which the node has an address of their own.
  std::vector<Descriptor> listeners;  // Only a node's first rank has any.
  bool neighbours_stand_by = false;   // If so, they start their nodes only once they are called.

  // From the address file and the key file. A job of one process needs neither.
  static Job from_files(const Settings& settings);
  // Through another launcher's channel, which all ranks must be using at once.
  static Job from_exchange(const Settings& settings,
                           const decltype(JoinOptions::exchange)& exchange);

  bool shares_memory() const {
    return settings.emulate && settings.transport == Transport::automatic;
  }
  // The usual name of the unix socket on which a node of this machine takes calls.
  std::string local_name(NodeId node) const;

  Terms terms() const;
  // What is wrong with another process's terms, if anything.
  std::optional<std::string> disagreement(const Terms& theirs, const std::string& who) const;

 private:
  // Comes before TCP, so that a neighbour who gets through there finds this socket too.
  void open_local_socket();
};

// The numeric addresses on which a node listens.
std::vector<HostPort> listening_places(const Settings& settings, const NodeAddress& own);
// Keeps other users from an address for as long as it is held, while listen_on() still works for
// this user. Calls are refused as if it were free. Empty if this process has no such address.
// Throws PortTaken if someone else has it.
Descriptor reserve(const HostPort& address);
// Port 0 takes any free one, and is filled in. Throws std::runtime_error.
Descriptor listen_on(HostPort& address);
int family_of(const Descriptor& socket);  // Such as AF_INET.

}  // namespace gridcast::runtime
