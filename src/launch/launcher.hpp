// Starts this machine's share of a job, strikes faults at it, and hears how the other shares fare.
// It is on no collective's path, and runs on the caller's thread alone.
#pragma once

#include <functional>
#include <memory>

#include "bootstrap/admin.hpp"
#include "bootstrap/finish_count.hpp"
#include "bootstrap/mailbox.hpp"
#include "grid/movers.hpp"
#include "grid/placement.hpp"
#include "launch/faults/random_faults.hpp"
#include "launch/host/conclusion.hpp"
#include "launch/job_spec.hpp"
#include "observe/wording.hpp"

namespace gridcast::launch {

struct ProcessInfo {
  static constexpr Rank kNoRank = -1;

  ProcessNumber number = 0;
  NodeId node{};
  Rank rank = number;  // With spares, as far as the launcher has heard.
  int start = 0;       // How many times this launcher had started the node before.
  int pid = 0;

  std::string name() const;   // "rank 5", or "process 7" if it has none.
  std::string label() const;  // For its lines: "5", or "spare 7" with its node.
};

struct Exit {
  int code = 0;
  int signal = 0;
  bool expected = false;  // The launcher ended it: by a fault, with its node, or with the job.
  bool restarting = false;
  bool never_got_back = false;   // After a restart. Its node's earlier death counts instead.
  bool had_a_call_open = false;  // That is a death, whatever the code.
  bool had_not_left = false;     // It was in the job, or had been left out, or never got in.
  bool had_left = false;         // Neither holds if no process of the job has called join().
  bootstrap::FinishCount finishes;
  bool outlived_its_program = false;  // It is a script, whose program had exited after finish().
  // It had code 0 and had not left, or was killed with such a rank. It restarts if the job goes on.
  bool may_restart = false;
  bool lost_its_rank = false;  // In a job with spares, a map had left it out.
  Wish wish = Wish::stay;      // Or its node had gone for this reason.
  bool never_got_in = false;   // The job had begun, and its join() failed or was never called.
  Epoch told_of{};  // On several machines: the latest map under which a call of its had failed.
  bool fails_if_missed = false;  // With `fail_fast`: it had code 0, but had not left.
  std::vector<Rank> missed;      // A call of its had failed for want of these.

  int status() const;            // As a shell gives it.
  std::string describe() const;  // "exited with code 4", "was ended by SIGSEGV"
};

enum class OutputStream : std::uint8_t { out, error };

// Called from inside Launcher::run(), and free to call the launcher.
class LauncherObserver {
 public:
  virtual ~LauncherObserver() = default;
  // Before this machine's first process starts. The job is not new if the machine has come back.
  virtual void beginning(bool /*job_is_new*/) {}
  virtual void started(const ProcessInfo& /*process*/) {}
  // One whole line, without its newline. All of a process's lines come before its end.
  virtual void wrote(const ProcessInfo& /*process*/, OutputStream /*stream*/,
                     std::string_view /*line*/) {}
  // A piece of a line that is too long to hold. The last piece, even an empty one, goes to wrote().
  virtual void wrote_part(const ProcessInfo& process, OutputStream stream, std::string_view part) {
    wrote(process, stream, part);
  }
  // In place of wrote(), for a line that the process did not end.
  virtual void wrote_last(const ProcessInfo& process, OutputStream stream, std::string_view line) {
    wrote(process, stream, line);
  }
  // While there is none, processes that write to this stream are made to wait.
  virtual bool has_room(OutputStream /*stream*/) const { return true; }
  virtual void ended(const ProcessInfo& /*process*/, const Exit& /*exit*/) {}
  // With JobSpec::fail_fast: a process that ended with 0, but without leaving, and will not be
  // restarted, has been missed by another rank's call.
  virtual void found_dead(const ProcessInfo& /*process*/, const Exit& /*exit*/) {}
  // The node was to be restarted for this death, and never came back into the job.
  virtual void restarted_in_vain(const ProcessInfo& /*process*/, const Exit& /*exit*/) {}
  // Just before any fault strikes, whichever machine its nodes are on.
  virtual void striking(const Fault& /*fault*/) {}
  // Instead, for one that was due before this machine came back.
  virtual void missed(const Fault& /*fault*/) {}
  // Whether it has set a time for a restart, other than with Launcher::strike_at().
  virtual bool has_restart_due() const { return false; }
  // Whether every rank has exited with 0 by itself, somewhere. That ends a named run for good.
  virtual bool has_finished() const { return false; }
  // This machine's last process has ended. What is published now still reaches the others.
  virtual void idle() {}
  // The job is finishing, and each node that is left here has a process that is stopped.
  virtual void stands_still() {}
  // Whether each rank has finished, or another has finished without it.
  virtual bool awaits_no_rank() const { return false; }
  // What a machine published, this one included: once, and in that machine's order.
  virtual void heard(std::size_t /*machine*/, std::string_view /*line*/) {}
};

class Launcher {
 public:
  // Throws std::invalid_argument for a job that cannot run here. Nothing starts before run().
  // Throws HandedOver if this machine's earlier launcher has restarted its nodes instead.
  Launcher(const JobSpec& given, LauncherObserver& observer);
  ~Launcher();

  std::size_t machines() const;
  std::size_t machine() const;
  const std::string& machine_name(std::size_t machine) const;
  const std::vector<std::size_t>& machine_of_node() const;
  const Placement& placement() const;  // That the nodes plan with.
  // Whether to report on the job as a whole. Where Slurm or mpirun joins the launchers' output,
  // only the first one in reach does.
  bool reports() const;
  bool output_is_joined() const;  // As it is there.
  observe::Hosts hosts() const;
  // This machine's, without the dead.
  const std::vector<NodeId>& nodes() const;
  const std::filesystem::path& state() const;  // Holds their state folders.

  // Returns once no machine in reach has a process left. Pending timers are dropped.
  // Throws std::invalid_argument, with nothing started, if the machines were given different jobs.
  Ending run();
  // Before the processes start, delays count from then.
  void after(Duration delay, std::function<void()> action);

  // Does this machine's part of the fault, so every machine strikes every fault. A cut lasts until
  // its heal, whatever is restarted.
  void strike(const Fault& fault);
  // These count from the start of the run. A machine that comes back does not strike what was due
  // before, but its links are left as those faults left them.
  void strike_at(Duration age, const Fault& fault);
  // Until the job ends, or `count` faults have struck and been repaired.
  void strike_at_random(const FaultMix& mix, std::size_t count = SIZE_MAX, Duration from_age = {});
  // For a fault whose time, on this machine's clock, has come.
  void strike(const Fault& fault, Time due);
  // Whether this machine has come back, and is hearing what was published before.
  bool catching_up() const;
  Time run_began() const;  // Once processes start, or anything is heard.

  // Of those nodes that run here, and answer.
  void ask_status(const std::vector<NodeId>& nodes,
                  const std::function<void(const engine::Status&)>& hear);

  // Tells every machine, even one that comes later or comes back. All that is published is kept
  // until the job ends, so publish summaries.
  void publish(std::string line);
  // Ends the job's processes, on every machine.
  void stop();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gridcast::launch
