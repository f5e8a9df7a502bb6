// Where everything in a job is. Every machine works out the same one from the same JobSpec.
#pragma once

#include "config/addresses.hpp"
#include "config/key.hpp"
#include "config/run_id.hpp"
#include "config/settings.hpp"
#include "grid/placement.hpp"
#include "launch/host/identity.hpp"
#include "launch/job_spec.hpp"

namespace gridcast::launch {

using config::RunId;

// One launcher and its share of the ranks. Under Slurm or mpirun that is one task, so a host may
// hold several.
struct Machine {
  std::string name;
  config::HostPort address;  // Numeric.
  std::string host;          // As it was written.
};

config::Settings given_settings(const JobSpec& job);

struct JobLayout {
  JobLayout() = default;
  // Throws std::invalid_argument.
  explicit JobLayout(const JobSpec& job);

  // A machine's name has come to mean this numeric address, or another host has its place.
  void move(std::size_t machine, const std::string& host, const std::string& address);
  config::HostPort listening_address() const;
  config::HostPort roster_address() const;  // With standby machines.

  std::vector<Machine> machines;
  std::size_t self = 0;
  std::vector<std::string> pool;  // With standby machines: the hosts, and then those.
  std::size_t self_in_pool = 0;
  bool tasks = false;  // Slurm or mpirun started the launchers, and joins their output.
  bool has_picked_ports =
      false;  // They were free, but others may take them until they are reserved.
  std::vector<config::NodeAddress> addresses;  // By NodeId.
  std::vector<std::size_t> machine_of_node;    // That of its leader.
  std::vector<Rank> ranks;                     // This machine's, without those of dead nodes.
  // What plans are made for. Unless the user gave it, each host is one of its machines, however
  // many tasks it has.
  Placement placement;
  Placement real_machines;  // Whatever placement was given.
  std::string job_name;
  std::string schedulers_job;  // Empty unless srun or mpirun started this launcher among others.
  RunId rejoin = RunId::none;  // These three are the settings.
  bool programs_differ = false;
  std::string may_differ;
  // Debian gives a machine's own name a loopback address, which the others cannot reach. It then
  // listens on this, which is 0.0.0.0 or ::. Otherwise this is empty.
  std::string everywhere;

 private:
  void give_nodes_addresses(const std::vector<std::string>& hosts, std::size_t first_port,
                            const std::string& listen);
};

// The digest of its variables (config/variables.hpp), with the working folder.
std::string launchers_variables(const JobLayout& layout, const config::Key& key);
Identity identity_of(const JobSpec& job, const JobLayout& layout, const std::string& variables);

}  // namespace gridcast::launch
