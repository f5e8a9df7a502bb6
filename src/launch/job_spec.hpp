// What to start, and where. Every machine of a job is given the same one.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "grid/rank_table.hpp"

namespace gridcast::launch {

class JobHost;

// In a job with standby machines: the place that this one has been given (host/places.hpp).
struct GivenPlace {
  std::vector<std::string> hosts;  // By place.
  std::size_t place = 0;
};

// How the command line names the machines. With none of it, and outside Slurm and mpirun, the whole
// job runs on this machine.
struct Cluster {
  std::string hosts;    // "a,b,c", "a[0-31]", or a file with a host on each line.
  std::string machine;  // This one's name or number. Empty: find out.
  std::filesystem::path key_file;
  std::filesystem::path wiring;  // Each node's own address, for a grid with real links.
  int first_port = 0;  // 0: any free ports on one machine, and layout.cpp's choice on many.
  Duration patience = std::chrono::seconds(120);  // For a machine that has not come yet.
  bool patience_given = false;  // If not, it counts from the end of any earlier run on these hosts.
  std::string standby;          // Further hosts, in the same forms.
  std::optional<GivenPlace> seat;
};

struct NamedRun;

// The MPI that a program is linked to, if the launcher is to start it as an MPI job (mpi/).
enum class MpiHost : std::uint8_t { none, openmpi, mpich };
inline const char* name_of(MpiHost host) { return host == MpiHost::openmpi ? "openmpi" : "mpich"; }

struct JobSpec {
  Map map;  // The grid, less the nodes that never start and the links that never work.
  int ranks_per_node = 1;
  RankTable ranks() const { return {map, static_cast<std::size_t>(ranks_per_node)}; }
  std::vector<std::string> program;             // With its arguments.
  std::map<std::string, std::string> settings;  // For every rank, by the names in the table.
  MpiHost mpi = MpiHost::none;
  // If there are any, these must be the same on every machine, instead of `program`.
  std::string terms;
  // The launcher's own words, from which the others say how to bring its machine back.
  std::vector<std::string> own_command;
  Cluster cluster;
  std::shared_ptr<NamedRun> named;  // If the job is an attempt of one.
  JobHost* host = nullptr;      // That has given this place. With none, the launcher makes its own.
  std::filesystem::path state;  // Holds the nodes' state folders. Empty: temporary.
  // Gives up address space randomization if the job stays on loopback. Processes that share a core
  // then share its branch predictions too, which saves a tenth of the CPU.
  // The main job took 64.7 CPU seconds a timestep against 71.0. Off because it weakens a user's
  // program against attack. Turn it on only for our own ranks, as `bench` does. See
  // journal/decisions/cpu-per-packet.md.
  bool fixed_addresses = false;
  // Whether standard output is a terminal, to which programs write each line at once.
  // That gains prompt lines, which was not measured and has no journal entry of its own. Off
  // because each takes a pseudo-terminal. Turn it on for a user's program, as `run` does.
  bool terminal_output = false;
  // Whether the launcher may take over this process's standard streams (launch/files/spool.hpp).
  // That gains whole output behind a slow reader, and no speed was measured. Off because the
  // streams belong to whoever embeds a launcher, such as a test. Turn it on in a command, as ours
  // do. See journal/bugs/slow-reader-loses-output.md.
  bool spools_output = false;
  int restarts = 0;  // How often each node is restarted if it dies by itself.
  // Gains an end at the first failure, as under mpirun. Off because the other ranks can go on
  // without a dead one. Turn it on for a program that cannot. The time saved was not measured. See
  // journal/bugs/fail-fast-ignores-a-death-with-zero.md, and journal/decisions/stranded-jobs.md for
  // when a job is ended without it.
  bool fail_fast = false;
};

}  // namespace gridcast::launch
