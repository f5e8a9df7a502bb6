#include "bench/simulated_job.hpp"

#include <algorithm>
#include <ctime>

#include "bench/rank/provenance_store.hpp"
#include "bench/rank/rank_program.hpp"
#include "os/resource_usage.hpp"
#include "sim/simulation.hpp"

namespace gridcast::bench {
namespace {

using launch::FaultKind;

// A simulation's shared results all have real bytes, or none has.
bool reserves_results(const workload::Workload& workload,
                      const std::set<std::uint32_t>& too_large) {
  return workload.shared_buffers && std::ranges::any_of(too_large, [&](std::uint32_t step) {
           workload::WorkloadStep apart = workload.steps[step];
           apart.in_place = false;  // As run_simulated() makes it.
           return apart.may_share_result();
         });
}

// The smallest steps keep their real bytes, for as long as they fit.
std::set<std::uint32_t> steps_too_large(const BenchConfig& config, std::size_t memory) {
  std::multimap<double, std::uint32_t> by_size;
  const workload::Workload& workload = config.workload;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    workload::Script alone = config.script;
    for (workload::Part& part : alone.parts) {
      std::erase_if(part.runs, [&](const workload::Part::Run& run) { return run.step != number; });
    }
    by_size.emplace(workload::buffer_bytes(workload, alone, workload.processes()), number);
  }
  std::set<std::uint32_t> too_large;
  double held = 0;
  for (const auto& [bytes, number] : by_size) {
    held += bytes;
    const bool has_payload = workload.steps[number].count > 0;
    if (has_payload && held > static_cast<double>(memory)) too_large.insert(number);
  }
  if (!reserves_results(workload, too_large)) return too_large;
  for (std::uint32_t number = 0; number < workload.steps.size(); ++number) {
    if (workload.steps[number].may_share_result()) too_large.insert(number);
  }
  return too_large;
}

class SimulatedJob final : public JobControls {
 public:
  SimulatedJob(const BenchConfig& config, const SimulationOptions& options,
               std::set<std::uint32_t> steps_without_bits)
      : config_(config),
        options_(options),
        steps_without_bits_(std::move(steps_without_bits)),
        simulation_(setup(), [this](sim::Process& process) { play(process); }),
        runner_(config, *this) {
    simulation_.observe([this](NodeId node, const Event& event) {
      if (event.kind == EventKind::moved && static_cast<Wish>(event.detail) == Wish::retire)
        retired_.insert(node);
    });
  }

  Result run() {
    if (const auto complaint = simulation_.run()) runner_.hear({.problems = {*complaint}});
    runner_.hear({.loads = {.memory = {{0, {os::process_memory().peak}}}}});
    return runner_.conclude(
        {.simulated = true, .processes = 1, .steps_without_bits = steps_without_bits_});
  }

  Time now() const override { return simulation_.now(); }
  void after(Duration delay, std::function<void()> action) override {
    simulation_.after(delay, std::move(action));
  }
  std::vector<NodeId> running_nodes() const override { return {running_.begin(), running_.end()}; }
  void ask_spares(const std::vector<NodeId>& nodes) override {
    for (const NodeId node : nodes) {
      if (const auto status = simulation_.status(node)) runner_.hear(conflicts_in(*status));
    }
  }
  void stop() override { simulation_.stop(); }

  void strike(const launch::Fault& fault, Time /*due*/) override {
    runner_.striking(fault);
    for (const NodeId node : fault.nodes) {
      if (fault.kind == FaultKind::kill) simulation_.kill(node);
      if (fault.kind == FaultKind::restart) simulation_.restart(node);
      if (fault.kind == FaultKind::pause) simulation_.pause(node, fault.duration);
      if (fault.kind == FaultKind::restart) retired_.erase(node);
      if (fault.kind == FaultKind::slow) simulation_.slow_port(node, fault.share);
      if (fault.kind == FaultKind::heal) simulation_.slow_port(node, 1);
    }
    for (const Link& link : fault.links) {
      if (fault.kind == FaultKind::cut) simulation_.cut(link, fault.one_way);
      if (fault.kind == FaultKind::heal) simulation_.heal(link);
      if (fault.kind == FaultKind::reset) simulation_.abort(link);
      if (fault.kind == FaultKind::corrupt) simulation_.corrupt(link, fault.share);
      if (fault.kind == FaultKind::slow) simulation_.slow(link, fault.share);
      if (fault.kind == FaultKind::stall) simulation_.stall(link, fault.duration);
      if (fault.kind == FaultKind::flap) simulation_.flap(link, fault.duration);
    }
  }

  void strike_at_random(const launch::FaultMix& mix, std::size_t count, Time /*from*/) override {
    random_faults_.emplace(config_.workload.map, mix, count);
    strike_next();
  }

 private:
  class Fiber;

  bool state_has_bits() const {
    return workload::checkpoint_bytes(config_.workload, config_.workload.processes()) <=
           static_cast<double>(options_.memory);
  }

  sim::Setup setup() {
    const workload::Workload& workload = config_.workload;
    return {
        .first_map = workload.map,
        .ranks_per_node = static_cast<engine::Slot>(workload.ranks_per_node),
        .emulated = config_.emulated,
        .forwarding = workload.forwarding,
        .speed = workload.speed,
        .timeouts = config_.timeouts,
        .algorithms = config_.algorithms,
        .placement = workload.placement,
        .keeps_checkpoints = workload.checkpoints.has_value(),
        .near_partners = workload.near_partners,
        .compresses = workload.compresses,
        .record_bytes = workload.record_bytes,
        .threads = options_.threads,
        .seed = workload.seed,
        .jitter = options_.late,
        .noise = options_.noise,
        .patience = std::chrono::hours(24 * 365),  // The conductor watches for hangs.
        .memory = &pool_.provenance,
        .image_memory = state_has_bits() ? nullptr : &pool_.provenance,
        .reserves_results = reserves_results(workload, steps_without_bits_),
        .warn = [this](std::string_view text) { runner_.hear({.notices = {std::string(text)}}); }};
  }

  void strike_next() {
    const std::optional<launch::TimedFault> next = random_faults_->next();
    if (!next) return;
    after(next->after, [this, fault = next->fault] {
      if (!runner_.finishing()) strike(fault, now());
      strike_next();
    });
  }

  void play(sim::Process& process);

  const BenchConfig& config_;
  const SimulationOptions& options_;
  std::set<std::uint32_t> steps_without_bits_;
  ProvenancePool pool_;
  std::multiset<NodeId> running_;
  std::set<NodeId> retired_;
  std::optional<launch::RandomFaults> random_faults_;
  sim::Simulation simulation_;
  BenchRunner runner_;
};

class SimulatedJob::Fiber final : public RankEnvironment {
 public:
  Fiber(SimulatedJob& job, sim::Process& process)
      : job_(job),
        workload_(job.config_.workload),
        process_(process),
        provenance_(job.pool_),
        state_provenance_(job.pool_),
        entry_(job.running_.insert(process.id().node)) {}
  Fiber(const Fiber&) = delete;
  ~Fiber() override { job_.running_.erase(entry_); }

  RankTable ranks() const override { return workload_.ranks(); }
  ProcessId process() const override { return process_.id(); }
  Communicator join() override {
    if (workload_.checkpoints)
      process_.checkpoints.timing = {workload_.window, workload_.checkpoints->every,
                                     workload_.record_bytes};
    process_.checkpoints.saves_shared_results = false;
    if (!job_.steps_without_bits_.empty())
      process_.checkpoints.record_memory = &job_.pool_.provenance;
    return process_.join();
  }
  void lost_rank() override { has_lost_rank_ = true; }
  bool has_lost_rank() const { return has_lost_rank_; }
  Outcome run(Communicator& communicator, const Call& call) override {
    return job_.options_.run(communicator, call);
  }
  Time now() const override { return process_.now(); }
  void sleep(Duration duration) override { process_.sleep(duration); }
  Store& store(std::uint32_t step) override {
    return job_.steps_without_bits_.contains(step) ? static_cast<Store&>(provenance_) : real_;
  }
  Store& state_store() override {
    return job_.state_has_bits() ? static_cast<Store&>(real_state_) : state_provenance_;
  }
  // An equal share of the one process's.
  Duration cpu_time() const override {
    return std::clock() * (Duration(std::chrono::seconds(1)) / CLOCKS_PER_SEC) /
           static_cast<int>(workload_.processes());
  }
  std::size_t peak_resident_bytes() const override { return 0; }
  void send(RankReport report) override { job_.runner_.hear(std::move(report)); }

 private:
  SimulatedJob& job_;
  const workload::Workload& workload_;
  sim::Process& process_;
  RealStore real_;
  ProvenanceStore provenance_;
  RealStore real_state_;
  ProvenanceStore state_provenance_;
  std::multiset<NodeId>::iterator entry_;
  bool has_lost_rank_ = false;
};

void SimulatedJob::play(sim::Process& process) {
  Fiber fiber(*this, process);
  run_rank(config_.script, fiber);
  const NodeId node = process.id().node;
  if (fiber.has_lost_rank() && running_.count(node) == 1 && !retired_.contains(node))
    after({}, [this, node] { simulation_.restart(node); });
}

}  // namespace

void fill_in_placement(workload::Workload& workload, const sim::Noise& noise) {
  if (workload.placement_given || noise.row_intake == 0) return;
  workload.placement =
      workload.placement.with_machines_of(Placement::row_on_each_machine(workload.map.shape()));
}

Result run_simulated(BenchConfig config, const SimulationOptions& options) {
  fill_in_placement(config.workload, options.noise);
  const std::set<std::uint32_t> too_large = steps_too_large(config, options.memory);
  // Nothing can copy provenance, as a call in place may have to.
  for (const std::uint32_t step : too_large) {
    config.script.steps[step].in_place = false;
    if (config.script.steps[step].is_exact_sum())
      throw std::invalid_argument(
          "an exact sum needs real bytes, and these do not fit: give a larger --scale");
  }
  return SimulatedJob(config, options, too_large).run();
}

}  // namespace gridcast::bench
