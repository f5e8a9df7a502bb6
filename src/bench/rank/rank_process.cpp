#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "bench/rank/rank_program.hpp"
#include "bench/real_job.hpp"
#include "config/settings.hpp"
#include "os/kernel_counters.hpp"
#include "os/resource_usage.hpp"
#include "runtime/wake_watch.hpp"

namespace gridcast::bench {
namespace {

std::atomic<int> continuations = 0;

// Notices the pauses of a process that hosts no node, and so has no timers of its own.
class PauseWatch {
 public:
  // In a crowd, the shorter period would cause a tenth of all wake-ups.
  explicit PauseWatch(std::size_t processes) : period_(processes > 1024 ? 500 : 100) {}

  std::vector<Statistics::Span> pauses() const {
    const std::lock_guard lock(mutex_);
    // Its thread may not yet have run since a pause ended.
    runtime::WakeWatch wakes = wakes_;
    wakes.woke(due_, std::chrono::steady_clock::now());
    return {wakes.pauses().begin(), wakes.pauses().end()};
  }

 private:
  void watch(const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
      const Time now = std::chrono::steady_clock::now();
      wakes_.woke(due_, now);
      due_ = now + period_;
      std::condition_variable_any().wait_until(lock, stop, due_, [] { return false; });
    }
  }

  const std::chrono::milliseconds period_;
  mutable std::mutex mutex_;
  runtime::WakeWatch wakes_;
  Time due_ = kNever;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

class RankProcess final : public RankEnvironment {
 public:
  explicit RankProcess(const workload::Script& script) : shares_buffers_(script.shared_buffers) {
    if (script.measures_delays && settings_.slot() > 0) pause_watch_.emplace(ranks().processes());
    std::signal(SIGCONT, [](int) { ++continuations; });
  }

  RankTable ranks() const override { return settings_.ranks(); }
  ProcessId process() const override { return {settings_.node(), settings_.slot()}; }
  Communicator join() override { return gridcast::join(); }
  Time now() const override { return std::chrono::steady_clock::now(); }
  void sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  Store& store(std::uint32_t /*step*/) override { return store_; }
  Store& state_store() override { return state_store_; }

  // Ranks that share a core all do this at once, and a recovery that falls between two timesteps is
  // charged to the next. So the work goes to a thread that gives way to the nodes. A thread cannot
  // raise its priority again, and one that has just computed for long is slow to be woken.
  void compute_untimed(const std::function<void()>& work) override {
    constexpr int kNiceness = 5;  // Much more, and other programs would starve it.
    std::async([&, rank_thread = std::this_thread::get_id()] {
      if (std::this_thread::get_id() != rank_thread) std::ignore = ::nice(kNiceness);
      work();
    }).get();
  }

  Duration cpu_time() const override { return os::process_cpu_time(); }
  // It is this thread that drives the node during a blocking call.
  Duration run_queue_wait() const override { return os::run_queue_wait_of_this_thread(); }

  int times_continued() const override { return continuations; }
  std::vector<Statistics::Span> pauses() const override {
    return pause_watch_ ? pause_watch_->pauses() : std::vector<Statistics::Span>();
  }

  // The node's leader maps the same program and the same shared memory.
  std::size_t peak_resident_bytes() const override {
    // No peak tells how much of it was shared. This is asked while a part's buffers are all held.
    if (shares_buffers_) return os::proportional_memory();
    const os::ProcessMemory memory = os::process_memory();
    return settings_.slot() == 0 ? memory.peak : memory.peak - memory.shared;
  }

  void send(RankReport report) override {
    fmt::print("{}\n", to_line(report));
    std::fflush(stdout);
  }

 private:
  const bool shares_buffers_;
  config::Settings settings_ = config::read_settings();
  RealStore store_;
  RealStore state_store_;
  std::optional<PauseWatch> pause_watch_;
};

}  // namespace

void run_rank_process(std::string_view script_line) {
  const std::optional<workload::Script> script = script_from_line(script_line);
  if (!script) throw std::invalid_argument("only `gridcast bench` starts its ranks this way");
  RankProcess process(*script);
  run_rank(*script, process);
}

}  // namespace gridcast::bench
