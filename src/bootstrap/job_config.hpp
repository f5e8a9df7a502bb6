// All that a process must know and hold to take its place in a job.
#pragma once

#include <set>

#include "config/addresses.hpp"
#include "config/key.hpp"
#include "config/settings.hpp"
#include "gridcast/gridcast.hpp"
#include "os/descriptor.hpp"

namespace gridcast::bootstrap {

// The settings on which all processes must agree, by name.
using AgreedSettings = std::map<std::string, std::string>;

// See standby_lifelines.hpp. They must not outlast the node's listeners.
struct StandbyLifelines {
  std::map<Direction, os::Descriptor> own;
  std::map<Direction, os::Descriptor> of_neighbours;
};

struct JobConfig {
  config::Settings settings;
  config::Key key;
  std::map<Direction, config::HostPort> neighbours;  // Over the links of the first map.
  // It holds the node's first rank, but another hosts the node (input_note.hpp).
  bool is_second_process = false;
  bool hosts_node() const { return settings.slot() == 0 && !is_second_process; }
  std::set<Direction> own_wires;  // The sides on which the node has an address of their own.
  std::vector<os::Descriptor> listeners;  // Only a node's leader has any.
  bool neighbours_stand_by = false;  // If so, they start their nodes only once they are called.
  std::string listening_host = {};   // Only from an exchange.
  StandbyLifelines standby_lifelines = {};
  // A process handle for each local rank that its leader has woken from standby. It may be empty.
  std::map<Rank, os::Descriptor> woken_ranks = {};

  std::filesystem::file_time_type addresses_written = {};  // The file that gave `neighbours`.

  // Digests, which are among the terms(). Every way into a job leads through a comparison of those.
  std::string command = {};  // These three are empty if programs may differ.
  std::string build = {};
  std::string modules = {};    // See modules.hpp.
  std::string variables = {};  // Those that have changed since the launcher (config/variables.hpp),
  std::string launchers_variables = {};  // and its own.
  // What tells the programs of one script apart, alike on every rank.
  std::string program() const { return settings.job_name + '\n' + command; }

  // From the address file and the key file. A job of one process needs neither.
  static JobConfig from_files(const config::Settings& given, bool is_second_process = false);
  // Through another launcher's channel, which all ranks must be using at once.
  static JobConfig from_exchange(const config::Settings& settings,
                                 const decltype(JoinOptions::exchange)& exchange);

  // The usual name of the unix socket on which a node of this machine takes calls.
  std::string local_name(NodeId node) const;

  AgreedSettings terms() const;
  // What is wrong with another process's terms, if anything.
  std::optional<std::string> disagreement(const AgreedSettings& theirs,
                                          const std::string& who) const;

 private:
  // Comes before TCP, so that a neighbour who gets through there finds this socket too.
  void open_local_socket();
  void listen_at(const config::NodeAddress& own);
};

// This program's name and a checksum of its arguments. Its folder may differ from machine to
// machine, and so may that of the `#!` script which it interprets.
std::string own_command_digest();
std::string own_variables_digest(const config::Settings& settings, const config::Key& key);

// The numeric addresses on which a node listens.
std::vector<config::HostPort> listening_places(const config::Settings& settings,
                                               const config::NodeAddress& own);
// Keeps other users from an address for as long as it is held, while listen_on() still works for
// this user. Calls are refused as if it were free. Empty if this process has no such address.
// Throws PortTaken if someone else has it.
os::Descriptor reserve(const config::HostPort& address);
// Whether this machine lacks the address for now, as that of a card with no carrier.
bool is_absent(const config::HostPort& address);
enum class Absence : std::uint8_t { is_an_error, passes };
// Port 0 takes any free one, and is filled in. Throws std::runtime_error.
os::Descriptor listen_on(config::HostPort& address, Absence absence = Absence::is_an_error);
int family_of(const os::Descriptor& socket);  // Such as AF_INET.

}  // namespace gridcast::bootstrap
