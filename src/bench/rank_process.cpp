#include <fmt/core.h>

#include <thread>

#include "bench/host.hpp"
#include "bench/rank_program.hpp"
#include "bench/real_job.hpp"
#include "runtime/kernel_counters.hpp"
#include "runtime/settings.hpp"

namespace gridcast::bench {
namespace {

class RankProcess final : public Surroundings {
 public:
  Grid grid() const override { return grid_of(settings_.shape, settings_.ranks_per_node); }
  Rank rank() const override { return settings_.rank; }
  Communicator join() override { return gridcast::join(); }
  Time now() const override { return std::chrono::steady_clock::now(); }
  void sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  Store& store(std::uint32_t /*step*/) override { return store_; }

  Duration cpu_time() const override { return runtime::process_cpu_time(); }
  // It is this thread that drives the node during a blocking call.
  Duration run_queue_wait() const override { return runtime::run_queue_wait_of_this_thread(); }

  // The node's first rank maps the same program and the same shared memory.
  std::size_t peak_resident_bytes() const override {
    const ProcessMemory memory = process_memory();
    return settings_.slot() == 0 ? memory.peak : memory.peak - memory.shared;
  }

  void send(Report report) override {
    fmt::print("{}\n", to_line(report));
    std::fflush(stdout);
  }

 private:
  runtime::Settings settings_ = runtime::read_settings();
  RealStore store_;
};

}  // namespace

void run_rank_process(std::string_view script_line) {
  const std::optional<Script> script = script_from_line(script_line);
  if (!script) throw std::invalid_argument("only `gridcast bench` starts its ranks this way");
  RankProcess process;
  run_rank(*script, process);
}

}  // namespace gridcast::bench
