// What every rank of a benchmark runs. It uses the public API alone, and is the same blocking code
// in a real process and in a simulation.
#pragma once

#include "bench/rank/store.hpp"
#include "bench/results/rank_report.hpp"
#include "grid/rank_table.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::bench {

// What a rank has for an operating system.
class RankEnvironment {
 public:
  virtual ~RankEnvironment() = default;

  // All that a process knows before it has joined.
  virtual RankTable ranks() const = 0;
  virtual ProcessId process() const = 0;
  virtual Communicator join() = 0;
  // The process is about to end, and its node is to be restarted as a spare. A launcher knows that.
  virtual void lost_rank() {}
  // Every collective of a step goes through here, so that a test can spoil one.
  virtual Outcome run(Communicator& communicator, const Call& call) {
    return communicator.run(call);
  }

  // For filling and checking buffers, between timed regions. Returns once the work is done.
  virtual void compute_untimed(const std::function<void()>& work) { work(); }

  virtual Time now() const = 0;
  virtual void sleep(Duration duration) = 0;
  virtual Store& store(std::uint32_t step) = 0;
  virtual Store& state_store() = 0;
  virtual Duration cpu_time() const = 0;
  // These three are asked only if the script measures delays.
  virtual Duration run_queue_wait() const { return {}; }
  virtual int times_continued() const { return 0; }  // By SIGCONT.
  // Of a node's local rank, whose pauses the node does not notice.
  virtual std::vector<Statistics::Span> pauses() const { return {}; }
  // Without what it shares with its node's leader.
  virtual std::size_t peak_resident_bytes() const = 0;
  virtual void send(RankReport report) = 0;
};

void run_rank(const workload::Script& script, RankEnvironment& environment);

}  // namespace gridcast::bench
