#include <fmt/format.h>

#include <algorithm>

#include "bench/fit.hpp"
#include "bench/real_job.hpp"
#include "bench/results/summary.hpp"
#include "bench/simulated_job.hpp"
#include "cli/bench_options.hpp"
#include "cli/commands.hpp"
#include "cli/named_run.hpp"
#include "cli/output_file.hpp"
#include "launch/files/log_file.hpp"
#include "launch/host/named_run.hpp"
#include "launch/job_host.hpp"
#include "launch/process/capacity.hpp"
#include "os/cores.hpp"
#include "os/read_text.hpp"
#include "workload/first_form.hpp"

namespace gridcast::cli {
namespace {

config::SettingTexts given_settings(const BenchOptions& options) {
  config::SettingTexts texts = options.job.settings;
  if (!options.job.cluster.wiring.empty()) texts.emplace("emulate", "false");
  return texts;
}

bench::WorkloadAtScale workload_source(const BenchOptions& options) {
  if (options.file.empty()) {
    config::SettingTexts texts = given_settings(options);
    if (config::read_settings({{"dead", ""}, {"cut", ""}, {"placement", "auto"}}).shape.size() ==
        1) {
      texts.emplace("grid", kSweepGrid);
    }
    return [&sweep = options.sweep, grid = config::read_settings(texts)](std::size_t scale) {
      return sweep.workload(grid, scale);
    };
  }
  return [&options, text = os::read_text(options.file)](std::size_t scale) {
    return workload::parse_workload(
        text, options.file,
        {scale, options.timesteps, options.seed, given_settings(options), options.window,
         options.drops_faults});
  };
}

std::string transport_name(const config::Settings& settings, const bench::RunInfo& venue) {
  if (venue.simulated) return "simulated";
  const bool is_by_default =
      settings.transport == config::Transport::automatic && venue.machines == 1;
  if (!settings.shares_memory() && !is_by_default) return "tcp";
  return venue.machines > 1 ? "shared memory and tcp" : "shared memory";
}

class Bench {
 public:
  explicit Bench(const BenchOptions& options)
      : options_(options),
        source_(workload_source(options)),
        scale_(options.scale ? *options.scale : bench::fitting_scale(source_, machine_)) {
    production_.workload = source_(scale_);
    settings_ = config::read_settings(settings_for_the_workload());
    if (!config::given_text(options.job.settings, "compress").empty())
      production_.workload.compresses = settings_.compress;
    if (settings_.encrypt) production_.workload.compresses = false;
    const bool naive = std::ranges::any_of(
        settings_.algorithms, [](const auto& asked) { return asked.second == "naive"; });
    production_.script = workload::write_script(production_.workload, naive || sweeping());
    production_.script.keeps_history = !options.history.empty();
    production_.script.measures_delays =
        !options.simulate && !sweeping() && workload::steps_are_long(production_.workload);
    production_.timeouts = settings_.timeouts;
    production_.is_attempt = options.creates || options.resumes;
    if (production_.workload.checkpoints) {
      keep_checkpoints();
    } else if (settings_.checkpoints_on_disk || production_.is_attempt) {
      throw std::invalid_argument("a workload needs a [checkpoint] to save to disk");
    }
    production_.algorithms = settings_.algorithms;
    production_.emulated = settings_.emulate;
    const bool can_slow_links = settings_.emulate || options.simulate;
    for (const workload::ScheduledFault& scheduled : production_.workload.faults) {
      launch::require_possible(scheduled.fault.kind, can_slow_links);
    }
    production_.patience = options.hang_timeout;
    if (options.random.wanted) production_.random_faults = options.random.mix_for(can_slow_links);
    production_.random_fault_count = options.random.count;
  }

  int run() {
    if (options_.simulate) return conclude(simulate());
    launch::JobSpec job = bench::job_of_benchmark(options_.job, production_);
    if (production_.is_attempt) {
      job.named = std::make_shared<launch::NamedRun>();
      name_the_run(job);
      if (const auto script = workload::line_in_first_form(production_.script)) {
        job.named->program_in_first_form = job.program;
        job.named->program_in_first_form.back() = *script;
      }
    }
    if (options_.creates) return create_run(job, false), 0;
    return launch::JobHost(job).run(std::bind_front(&Bench::run_in_place, this));
  }

 private:
  // A broken promise ends a named run here, or its next attempt would hide that.
  int run_in_place(const launch::JobSpec& job) {
    const bench::Result result = launch(job);
    const bool reports = result.is_to_report;
    const int code = reports ? conclude(result) : result.interrupted;
    if (!job.named || result.ending.signal != 0 || !result.promises_held()) return code;
    return conclude_attempt(*job.named, result.ending, {}, result.has_finished, reports);
  }

  int conclude(bench::Result result) {
    if (result.interrupted != 0 && result.timesteps.empty()) {
      bench::print_verdict(result);
      return result.interrupted;
    }
    result.run_info.transport = transport_name(settings_, result.run_info);
    if (sweeping()) {
      options_.sweep.print_foot(production_.workload, result);
    } else {
      bench::print_summary(production_.workload, result);
    }
    bench::print_verdict(result);
    // A job that found no timestep left on its disk must not replace the result of one that ran.
    const bool is_from_disk = settings_.checkpoints_on_disk || production_.is_attempt;
    const bool did_nothing = is_from_disk && result.timesteps.empty() && result.promises_held();
    if (!options_.json.empty() && !did_nothing) save(result);
    if (result.interrupted != 0) return result.interrupted;
    return result.promises_held() ? 0 : 1;
  }

  bool sweeping() const { return options_.file.empty(); }

  void keep_checkpoints() {
    const workload::Workload& workload = production_.workload;
    Timeouts& timeouts = production_.timeouts;
    if (timeouts.retire_below == 0 && !options_.job.settings.contains("retire-below"))
      timeouts.retire_below = 0.5;
    if (workload.window && !workload.checkpoints->replay)
      timeouts.checkpoint_window = *workload.window * workload.checkpoints->every;
    if (settings_.checkpoints_on_disk && options_.simulate)
      throw std::invalid_argument("--simulate has no disks: leave out `--checkpoints disk`");
    if (options_.history.empty()) return;
    throw std::invalid_argument("--history: a workload with a [checkpoint] keeps none");
  }

  config::SettingTexts settings_for_the_workload() const {
    config::SettingTexts texts = given_settings(options_);
    texts.merge(workload::grid_settings(production_.workload.map.shape()));
    return texts;
  }

  bench::Result simulate() {
    bench::fill_in_placement(production_.workload, options_.noise);
    prepare();
    announce();
    production_.on_begin(true);
    return bench::run_simulated(
        production_, {.memory = std::min(bench::SimulationOptions().memory, machine_.memory / 4),
                      .late = options_.late,
                      .noise = options_.noise,
                      .threads = options_.threads});
  }

  bench::Result launch(const launch::JobSpec& job) {
    return bench::run_on_processes(production_, job, [this](const bench::MachineShare& share) {
      bench::check_memory(source_, scale_, share.processes, machine_);
      production_.workload.placement = share.placement;
      prepare();
      if (share.reports) announce();
    });
  }

  void prepare() {
    if (const auto& mix = production_.random_faults) {
      launch::RandomFaults(production_.workload.map, *mix, 1);
    }
    check_writable("--json", options_.json);
    check_writable("--history", options_.history);
    check_writable("--timestep-log", options_.timestep_log);
    production_.on_begin = [this](bool job_is_new) {
      if (history_file_) history_file_->begin(job_is_new);
      if (timestep_file_) timestep_file_->begin(job_is_new && !production_.is_attempt);
    };
    if (options_.history.empty()) return;
    history_.rdbuf(&history_file_.emplace(options_.history));
    production_.history = &history_;
  }

  void announce() {
    const workload::Workload& workload = production_.workload;
    for (const std::string& notice : workload.notices) fmt::print(stderr, "gridcast: {}\n", notice);
    if (!options_.scale) {
      fmt::print("Scale {} suits this machine's {} and {} of free memory.\n", scale_,
                 observe::counted(machine_.cores, "core"),
                 observe::short_size(static_cast<double>(machine_.memory)));
    }
    bench::print_heading(workload, options_.simulate, sweeping() ? "# " : "");
    production_.progress =
        sweeping() ? options_.sweep.printer(workload, production_.script, production_.emulated)
                   : bench::timestep_printer(workload, production_.script);
    production_.on_strike = bench::print_strike;
    if (!options_.timestep_log.empty()) log_timesteps();
  }

  void log_timesteps() {
    timestep_log_.rdbuf(&timestep_file_.emplace(options_.timestep_log));
    production_.progress = [this, print = production_.progress](
                               workload::PartNumber number, const bench::TimestepResult& timestep) {
      print(number, timestep);
      if ((number + 1) % production_.script.parts.size() == 0)
        bench::write_json_line(timestep_log_, production_.workload, timestep);
    };
  }

  void save(const bench::Result& result) const {
    write_file(options_.json,
               [&](std::ostream& out) { bench::write_json(out, production_.workload, result); });
  }

  const BenchOptions& options_;
  bench::MachineResources machine_{launch::available_memory(), os::available_cores()};
  bench::WorkloadAtScale source_;
  std::size_t scale_;
  config::Settings settings_;
  std::optional<launch::LogFile> history_file_;
  std::ostream history_{nullptr};
  std::optional<launch::LogFile> timestep_file_;
  std::ostream timestep_log_{nullptr};
  bench::BenchConfig production_;
};

}  // namespace

Action define_bench(CLI::App& command) {
  const auto options = std::make_shared<BenchOptions>();
  add_bench_options(command, *options);
  return [options, restarts = command.get_option("--restarts")] {
    if (options->resumes && restarts->count() == 0)
      options->job.restarts = launch::kRestartsInANamedRun;
    if (options->file.empty() && !options->sweeps) {
      throw std::invalid_argument("bench needs a workload file, or --op for a sweep (see --help)");
    }
    if (options->sweeps) {
      apply_bare_algorithm_to(
          workload::kOpNames.at(static_cast<std::size_t>(options->sweep.step.op)),
          options->job.settings);
    }
    return Bench(*options).run();
  };
}

Action define_bench_rank(CLI::App& command) {
  const auto script = std::make_shared<std::string>();
  command.add_option("script", *script)->required();
  return [script] {
    bench::run_rank_process(*script);
    return 0;
  };
}

}  // namespace gridcast::cli
