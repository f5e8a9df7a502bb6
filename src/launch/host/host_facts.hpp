// What passes between a host's state machine and its driver, whether or not it has a place.
// held_place.hpp has the rest.
#pragma once

#include "bootstrap/attempt_note.hpp"
#include "launch/host/gossip.hpp"
#include "launch/host/places.hpp"
#include "launch/job_spec.hpp"
#include "observe/standby_report.hpp"

namespace gridcast::launch {

// Among all hosts and standbys. Silent connections are closed soon, so that all hosts are heard
// again at about the same time once a cut has healed.
using HostGossip = Gossip<HostStanding>;
constexpr Pace kPaceOfHosts{
    .beat_ticks = 8, .silent_ticks_to_close = 40, .passes_on_silence = true};

struct RosterNews {
  std::vector<HeardHost> hosts = {};
  HeardVariables variables{""};
  std::set<std::uint32_t> refused_by = {};
  std::optional<DiskReport> heard_end = {};

  void take_from(const HostGossip& gossip) {
    hosts.resize(gossip.statuses().size());
    for (HostNumber at = 0; at < hosts.size(); ++at) {
      if (hosts[at].standing.beat != gossip.statuses()[at].beat)
        hosts[at].standing = gossip.statuses()[at];
      hosts[at].silent_for = kTick * gossip.silent_ticks(at);
    }
    variables = gossip.variables();
    refused_by = gossip.refused_by();
    heard_end = gossip.heard_end();
  }
};

struct HostFacts {
  Time now;
  // What `gridcast stop` or a rank has left in this host's folder.
  std::optional<bootstrap::StopOrder> order = {};
  bool stops_at_checkpoint = false;
  RosterNews roster = {};
  InputFacts input = {};  // What the first host has for rank 0.
  // The exit status of an MPI rank that has not ended as one does that has saved.
  std::optional<int> unsaved_end = {};
};

// The hosts and standbys of a job that has the latter.
struct Pool {
  std::vector<std::string> names;
  HostNumber self = 0;
  std::vector<std::size_t> nodes;  // How many each place has.
  Duration suspicion_timeout{};
  Duration isolation_timeout{};
  HostStanding first;
  std::string secret = {};  // Of the key on the port of their gossip.
  std::uint16_t port = 0;
};

// For `gridcast status` and `stop`, from a host that has no place.
struct StandbyNotice {
  observe::StandbyReport report;
  std::string awaited;  // Empty while the run has a launcher in reach.
  std::optional<bootstrap::AttemptNote> attempt = {};
};

class HostActions {
 public:
  virtual ~HostActions() = default;

  virtual void say(const std::string& news) = 0;
  virtual void use_disk(const DiskTask& task) = 0;  // For DiskWatch::finish().
  // Leaves the pool, and shows why in a folder, if it can make one.
  virtual void show_lack(const std::string& why) = 0;

  // The rest are for jobs with standbys.
  virtual void stand(const HostStanding& standing) = 0;
  virtual void open_folder(const JobSpec& job, RunId run) = 0;  // It may throw.
  virtual void show(const StandbyNotice& notice) = 0;
  // Whether any node in that job's place is a member of the run. For HostMachine::hear_of_place().
  virtual void ask_place(const JobSpec& job, RunId run) = 0;
};

}  // namespace gridcast::launch
