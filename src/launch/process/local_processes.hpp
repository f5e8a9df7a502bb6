// This machine's nodes as processes: starting, pausing, killing and restarting them. Its
// other jobs are in process_ends.cpp, witnesses.cpp and latecomers.cpp.
#pragma once

#include <set>

#include "config/settings.hpp"
#include "grid/casting_votes.hpp"
#include "launch/faults/disks.hpp"
#include "launch/faults/link_faults.hpp"
#include "launch/files/scratch.hpp"
#include "launch/input/input_giver.hpp"
#include "launch/layout.hpp"
#include "launch/process/child.hpp"
#include "launch/process/port_holder.hpp"
#include "launch/process/takeovers.hpp"
#include "os/descriptor.hpp"
#include "os/nameless_file.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {

class MpiRanks;

class LocalProcesses {
 public:
  // `files` names the address file and the key file.
  LocalProcesses(asio::io_context& io, const JobSpec& job, const JobLayout& layout,
                 const ScratchFolder& scratch, const config::SettingTexts& files,
                 LauncherObserver& observer);

  const std::vector<NodeId>& nodes() const { return numbers_; }
  const std::filesystem::path& state() const { return disks_.root(); }
  bool idle() const { return running_ == 0 && !has_postponed_restart(); }
  // Whether a node's processes could not be created, and are to be tried again.
  bool has_postponed_restart() const;
  // Whether any process has finished, so that the job is coming to its end.
  bool finishing() const { return finishing_; }
  bool any_ended() const { return any_ended_; }
  // Whether a node that ended with 0, but without leaving, waits for the others to miss it.
  bool may_yet_restart() const;
  // Only spares and newcomers answered last time, and none of those can miss a node.
  bool has_only_bystanders() const { return has_only_bystanders_; }
  // Whether a node that was never restarted runs, with no rank that is in the job or was evicted.
  bool has_a_first_start_outside() const;
  // Whether the node's running ranks all wait in join(), for one that has ended and is not due to
  // be restarted. Such a node answers no question. `has_ended` is asked of other launchers'
  // processes.
  bool is_incomplete(NodeId number, const std::function<bool(ProcessNumber)>& has_ended) const;
  // Whether a node runs that has no restart left, and one that has been in the job.
  bool has_a_last_life() const;
  bool has_a_survivor() const;
  // Whether each node that runs has a process that is stopped.
  bool has_only_stopped_nodes() const;
  // The nodes that have any process left.
  std::vector<NodeId> running() const;
  std::vector<NodeId> retired() const;
  void ask_status(const std::vector<NodeId>& nodes,
                  const std::function<void(const engine::Status&)>& hear);
  // Once any process has ended anywhere, these two are as the nodes have them.
  // The last map whose casting vote this launcher keeps.
  Epoch latest_casting_vote() const { return casting_votes_->latest_map; }
  Duration isolation_timeout() const { return isolation_timeout_; }
  bool keeps_checkpoints() const { return keeps_checkpoints_; }
  Duration start_timeout() const { return start_timeout_; }
  Duration grace_period() const { return grace_period_; }
  // The first rank that ended for good. That matters only while the job has had no map.
  struct Deserter {
    ProcessInfo process;
    Exit exit;
    bool was_joining;
  };
  const std::optional<Deserter>& deserter() const { return deserter_; }

  InputGiver& input() { return input_; }
  Takeovers& takeovers() { return takeovers_; }
  void use(MpiRanks& mpi) { mpi_ = &mpi; }

  void start(RunId run, const std::vector<NodeId>& retired);  // Those under an earlier launcher.
  void use(const std::vector<config::NodeAddress>& addresses) { errands_.use(addresses); }
  // Returns those nodes. There are none once the job is coming to its end.
  std::vector<NodeId> restart_the_ended();
  // Of a pause, this only does the stopping.
  void strike(const Fault& fault);
  void resume(const Fault& pause);
  // A stopped node that the job has replaced is never woken, since its program would go on writing
  // the files that its replacement has finished. These two are for a job that is finishing.
  void kill_the_replaced();
  void wake_the_stopped();   // But a pause that was asked for lasts its time.
  void pass_on(int signal);  // To every process that has a rank.
  // To every process, and starts none again.
  void end(int signal);
  // Says that `kill` or `restart` faults may come, here and under the other launchers.
  void expect_kills() { expects_kills_ = true; }
  // Says that the job has had its first map, though no rank here may have got in.
  void note_first_map() { job_had_a_map_ = true; }
  bool holds_an_end() const;
  // After SIGCHLD, and often while it holds an end.
  void collect();
  // While this is on, tend() asks some nodes for their map.
  void follow_the_map(bool on);
  // By the latest map that they have given since. False for no nodes.
  bool job_goes_on_without(const std::vector<NodeId>& nodes) const;
  // Likewise, or else those that it cannot reach if it has been cut in two.
  std::size_t nodes_out_of_the_map() const { return std::max(out_of_the_map_.size(), unreached_); }
  // A few times a second.
  void tend(bool job_finishing, bool job_has_ends);

 private:
  struct Slot {
    ProcessInfo process;
    std::size_t group = 0;  // Its place for ScratchFolder::tie_group().
    std::optional<int> core;
    std::unique_ptr<Child> child;
    bool doomed = false;
    std::optional<Time> held_until = {};  // It has been killed, and that has not been reported yet.
    Exit held = {};                       // How it ended then.
    int times_turned_away = 0;            // Since the job began to finish.
    // If `child` is a second process, the first (bootstrap/input_note.hpp). It ends with `child`.
    std::unique_ptr<Child> node_host = {};
    bool is_host_held = false;  // It has been stopped, since `child` is.

    void keep_host_in_step();
  };
  struct Node {
    std::vector<Slot> slots;
    int starts = 0;
    Disk disk = Disk::kept;  // At its last start.
    int restarts_left = 0;
    Time wakes_at{};  // From its longest pause, which a kill ends.
    int times_unadmitted = 0;
    bool lost_its_ranks = false;
    Wish wish = Wish::stay;           // For which it has given them up.
    bool crashed = false;             // Its last death was no fault of the launcher's.
    bool is_out_since_death = false;  // It had got in before `death`, and has not since.
    bool restarts_if_missed = false;  // After an exit with 0 of a rank that had not left.
    std::optional<std::pair<ProcessInfo, Exit>> fails_if_missed;  // Likewise, with `fail_fast`.
    std::optional<std::pair<ProcessInfo, Exit>> death;  // For which `restarts` was last used.
    std::optional<Disk> restart;                        // Due once its processes have ended.
    Time tries_again_at{};                              // If they could not be created then.
    Time gives_up_at = kNever;

    bool running() const;
    bool is_stopped() const;
    bool paused() const { return std::chrono::steady_clock::now() < wakes_at; }
    void signal(int number);
  };

  void start(NodeId number, Node& node, Disk disk);
  void create_processes(NodeId number, Node& node, Disk disk);
  CommandLine command_for(NodeId number, Disk disk);
  std::unique_ptr<Child> create_process(CommandLine command, Slot& slot,
                                        const InputGiver::Start& start);
  void start_second_process(Node& node, Slot& slot);
  void postpone_restart(NodeId number, Node& node, Disk disk, std::string_view why);
  void try_again(NodeId number, Node& node, Disk disk);
  void learn_rank(Slot& slot) const;
  void kill(Node& node);
  void kill_if_replaced_and_stopped(Node& node);
  void wake(Node& node);
  std::optional<Exit> collect(const Node& node, Slot& slot) const;
  void ended(NodeId number, Node& node, Slot& slot, Exit exit);
  void restart_after_death(Node& node);
  void clear_for_restart(Node& node);
  void report_not_made_good(Node& node);
  bool may_yet_fail() const;
  void ask_witnesses();
  void learn_settings(const std::vector<bootstrap::AdminReply>& replies);
  void end_latecomers();
  void end_futile_loops();
  bool has_joined(const Node& node, const engine::Status& status) const;

  asio::io_context& io_;
  const ScratchFolder& scratch_;
  LauncherObserver& observer_;
  std::vector<NodeId> numbers_;
  std::vector<NodeId> all_nodes_;  // Those of other machines too.
  std::map<NodeId, Node> nodes_;
  Disks disks_;
  AdminClient errands_;
  LinkFaults link_faults_;
  PortHolder reserved_ports_;
  os::Descriptor window_table_ = transport::WindowTable::make_file();
  os::Descriptor votes_file_ = os::make_nameless_file("gridcast-votes", sizeof(CastingVotes));
  std::shared_ptr<CastingVotes> casting_votes_ = os::map_whole<CastingVotes>(votes_file_);
  CommandLine command_;
  std::size_t running_ = 0;
  std::size_t times_tended_ = 0;
  Duration isolation_timeout_{};
  bool keeps_checkpoints_ = false;
  Duration start_timeout_{};
  Duration grace_period_{};
  Time ask_witnesses_at_{};
  Time learn_settings_at_{};
  std::optional<Deserter> deserter_;
  std::set<NodeId> out_of_the_map_;
  std::size_t unreached_ = 0;
  bool has_only_bystanders_ = false;
  bool follows_the_map_ = false;
  bool expects_kills_ = false;
  RankTable ranks_;
  bool fail_fast_;
  InputGiver input_;
  Takeovers takeovers_{scratch_.folder()};
  MpiRanks* mpi_ = nullptr;  // In a job with --mpi.
  bool job_had_a_map_ = false;
  bool any_ended_ = false;
  bool finishing_ = false;
  bool ending_ = false;
  bool seeking_latecomers_ = false;
};

}  // namespace gridcast::launch
