// What passes between a host's state machine and its launcher, which has the sockets, files and
// processes of one place for one attempt. Facts come in with each tick, and actions go out. No
// action waits for a disk or another machine, and none gives an answer.
#pragma once

#include "bootstrap/attempt_note.hpp"
#include "launch/host/disk_watch.hpp"
#include "launch/host/gossip_log.hpp"

namespace gridcast::launch {

// What the state machine and the launcher's own parts both see.
struct LauncherView {
  const JobSpec& job;
  const JobLayout& layout;
  GossipLog& gossip;
  LauncherStatus& own;  // As the others will next be told it.
  // Says something of the job as a whole, if this launcher is one that reports.
  std::function<void(const std::string&)> tell;

  const std::vector<LauncherStatus>& statuses() const { return gossip.statuses(); }
  bool any(bool LauncherStatus::*flag) const { return std::ranges::any_of(statuses(), flag); }
  // Whether --patience ends a named run's waits. No scheduler brings a task back, but a new job of
  // its may have all of them.
  bool is_impatient() const { return job.cluster.patience_given || layout.tasks; }

  // The names of those for which `test(status, machine)` holds.
  template <class Test>
  std::vector<std::string> machines_that(Test test) const {
    std::vector<std::string> names;
    for (std::size_t machine = 0; machine < layout.machines.size(); ++machine) {
      if (test(statuses()[machine], machine)) names.push_back(layout.machines[machine].name);
    }
    return names;
  }

  // How the identities of those machines that `counts` differ from this one's. Empty if none does.
  std::string differences(const std::function<bool(std::size_t machine)>& counts) const;
};

struct PlaceFacts {
  // These last as long as the launcher.
  std::uint64_t machines = 0;  // As in storage::RunRecord.
  std::uint64_t nonce = 0;     // Random, for an attempt that it founds.
  std::string secret = {};     // Of the key on its port.
  std::string temporary_folder = {};

  bool is_interrupted = false;
  bool awaits_input = false;    // It should not gather yet.
  bool has_no_input = false;    // Rank 0 will have none, and so may begin anywhere.
  std::uint64_t own_input = 0;  // A checksum of this machine's, or 0 if it has none.

  // Of this machine's processes.
  std::vector<NodeId> running = {};
  bool is_idle = false;
  bool is_finishing = false;
  bool may_restart = false;  // Some node that does not run.
  bool is_joining = false;   // Some rank has called join(),
  bool has_joined = false;   // some such call has returned,
  bool has_left = false;     // and some rank has left the job.
  struct Deserter {          // The first rank that ended for good.
    std::string story;
    int status = 0;
    bool was_killed = false;
    bool was_joining = false;
  };
  std::optional<Deserter> deserter = {};
  Duration start_timeout{};

  bool has_finished = false;  // Every rank has, somewhere.

  struct Prepared {  // How the command of --prepare has ended.
    std::uint64_t step = 0;
    std::string failure = {};  // "exited with code 1". Empty if it has printed a step.
  };
  std::optional<Prepared> prepared = {};
};

struct NodeAnswer {
  NodeId node{};
  Health health = Health::unknown;
  Epoch epoch{};                  // Of its map, if it is a member,
  std::vector<NodeId> dead = {};  // and those that are dead there.
};

class PlaceActions {
 public:
  virtual ~PlaceActions() = default;

  // These two leave what `gridcast stop` would, and so come back as HostFacts. The first order
  // stays.
  virtual void order_stop(const bootstrap::StopOrder& order) = 0;
  virtual void ask_to_stop_at_checkpoint() = 0;
  // These two are for `gridcast status` and `stop`.
  virtual void show(const bootstrap::AttemptNote& note) = 0;
  virtual void show_absent(const std::vector<std::string>& machines) = 0;

  virtual void use_newest_build() = 0;
  // For the ranks, just before they start. It may throw, which ends the launcher.
  virtual void note_start(const std::optional<bootstrap::AttemptNote>& attempt,
                          const Holders::Moves& seats) = 0;
  // These three are for jobs with --mpi. These seats take the place of any others.
  virtual void seat_mpi_ranks(const Holders::Moves& seats) = 0;
  virtual void let_ranks_live_until(Time deadline) = 0;  // And the command of --prepare.
  virtual void prepare() = 0;                            // For PlaceFacts::prepared.
  virtual void start_ranks() = 0;
  virtual void stop_ranks() = 0;  // They get the grace period.
  virtual void kill_ranks() = 0;
  virtual void ask_nodes(const std::vector<NodeId>& nodes) = 0;  // For HostMachine::hear_nodes().
};

class PlaceKeeper;

// All that the state machine's parts share while the host has a place.
struct HeldPlace : LauncherView {
  const PlaceFacts& facts;
  PlaceActions& actions;
  const Time& now;
  DiskWatch& disk;
  const PlaceKeeper* standby;  // Null unless the job has standby machines.

  bool is_founder() const { return gossip.offer().value().founders[layout.self] == gossip.life(); }
  // These start a task on the disk.
  void use_disk(DiskTask task) const;
  void record(std::uint64_t run, const storage::AttemptId& attempt, storage::RunState state) const;
};

// How the step before the ranks' start stands.
struct StartVerdict {
  enum class Outcome : std::uint8_t { waiting, begun, given_up, refused };
  Outcome outcome = Outcome::waiting;
  std::string why = {};
};

// "a, b, c", or "a, b, ... and 990 more".
std::string first_few(const std::vector<std::string>& names);

}  // namespace gridcast::launch
