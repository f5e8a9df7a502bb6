#include "cli/bench_options.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "config/quantities.hpp"

namespace gridcast::cli {
namespace {

using Text = const std::string&;

// For a `read` that throws std::invalid_argument.
CLI::Option* add(CLI::App& command, Text flags, Text meaning, std::function<void(Text)> read) {
  const auto checked = [flags, read = std::move(read)](Text text) {
    try {
      read(text);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(flags, error.what());
    }
  };
  return command.add_option_function<std::string>(flags, checked, meaning);
}

std::uint32_t count_from(std::size_t least, Text text) {
  const std::size_t count = config::parse_count(text);
  if (count >= least && count <= INT32_MAX) return count;
  throw std::invalid_argument(fmt::format("{} is not from {} to {}", text, least, INT32_MAX));
}

std::size_t choice(std::span<const std::string_view> names, Text text) {
  const auto found = std::ranges::find(names, text);
  if (found != names.end()) return found - names.begin();
  throw std::invalid_argument(fmt::format("\"{}\" is none of {}", text, fmt::join(names, ", ")));
}

Type sweep_type(Text text) {
  constexpr std::array<std::string_view, 8> kNames = {"f64",    "f32",   "i64",   "i32",
                                                      "double", "float", "int64", "int32"};
  return workload::kTypes.at(choice(kNames, text) % workload::kTypes.size());
}

void add_sweep_options(CLI::App& command, BenchOptions& options) {
  bench::SizeSweep& sweep = options.sweep;
  const auto collectives = std::span(workload::kOpNames).first(workload::kOpNames.size() - 1);
  CLI::Option* op =
      add(command, "--op", fmt::format("Sweep this collective, on {} unless --grid.", kSweepGrid),
          [&, collectives](Text text) {
            sweep.step.op = static_cast<workload::StepOp>(choice(collectives, text));
            options.sweeps = true;
          });
  op->group("Sweep")->excludes("file")->excludes("--timesteps");
  for (CLI::Option* option : {
           add(command, "-b,--minbytes", "The first size: 8.",
               [&](Text text) { sweep.least_bytes = config::parse_size(text); }),
           add(command, "-e,--maxbytes", "The last size: 32M.",
               [&](Text text) { sweep.most_bytes = config::parse_size(text); }),
           add(command, "--bytes", "Only this size.",
               [&](Text text) { sweep.least_bytes = sweep.most_bytes = config::parse_size(text); }),
           add(command, "-f,--stepfactor", "Multiply the size by this: 2.",
               [&](Text text) { sweep.factor = count_from(2, text); }),
           add(command, "-i,--stepbytes", "Add this to the size instead.",
               [&](Text text) { sweep.increment = config::parse_size(text); }),
           add(command, "-n,--iters", "Timed calls of each size: 5.",
               [&](Text text) { sweep.iterations = count_from(1, text); }),
           add(command, "-w,--warmup_iters", "Untimed calls before those: 1.",
               [&](Text text) { sweep.warm_ups = count_from(0, text); }),
           add(command, "-d,--datatype", "double, float, int64 or int32.",
               [&](Text text) { sweep.step.type = sweep_type(text); }),
           add(command, "-o,--redop", "sum, prod, min or max.",
               [&](Text text) {
                 sweep.step.reduce = workload::kReductions.at(choice(workload::kReduceNames, text));
                 if (sweep.step.reduce == Op::exact)
                   throw std::invalid_argument("an exact sum is timed by a workload's step");
               }),
           add(command, "-r,--root", "The root's rank: 0.",
               [&](Text text) { sweep.step.root = static_cast<Rank>(count_from(0, text)); }),
       }) {
    option->needs(op)->group("Sweep");
  }
}

void add_workload_options(CLI::App& command, BenchOptions& options) {
  command.add_option("file", options.file, "A workload, as workloads/FORMAT.md defines it.");
  add(command, "--scale", "Divide sizes and bandwidth by N. `auto` suits it to this machine.",
      [&](Text text) {
        options.scale = text == "auto" ? std::nullopt : std::optional(count_from(1, text));
      })
      ->type_name("N");
  add(command, "--timesteps", "Instead of the file's.", [&](Text text) {
    options.timesteps = count_from(1, text);
  })->type_name("N");
  add(command, "--seed", "Instead of the file's.", [&](Text text) {
    options.seed = config::parse_count(text);
  })->type_name("N");
  add(command, "--window", "Instead of the file's.", [&](Text text) {
    options.window = config::parse_time(text);
  })->type_name("TIME");
  command.add_flag("--no-faults", options.drops_faults, "Leave out the file's faults.");
}

void add_noise_options(CLI::App& command, BenchOptions& options) {
  sim::Noise& noise = options.noise;
  const auto add_time = [&](Text flags, Text meaning, Duration& time) {
    return add(command, flags, meaning, [&](Text text) { time = config::parse_time(text); })
        ->type_name("TIME");
  };
  const auto read_percent = [&](Text text) {
    const std::size_t percent = config::parse_count(text);
    if (percent >= 100) throw std::invalid_argument(fmt::format("{} is not below 100", text));
    noise.stolen_share = static_cast<double>(percent) / 100;
  };
  for (CLI::Option* option : {
           add_time("--late", "Make each wake-up late by an even draw of up to this.",
                    options.late),
           add(command, "--steal", "Stop each core of four nodes for this share of the time.",
               read_percent)
               ->type_name("PERCENT"),
           add_time("--steal-burst", "For so long at once: 20ms.", noise.stolen_burst),
           add(command, "--steal-rows", "In so many rows: 8.",
               [&](Text text) { noise.stolen_rows = count_from(1, text); })
               ->type_name("N"),
           add(command, "--row-intake", "The most that a row takes in from the other rows.",
               [&](Text text) { noise.row_intake = config::parse_rate(text); })
               ->type_name("RATE"),
           add_time("--row-delay", "Delay each packet between rows by up to this.",
                    noise.row_delay),
           add_time("--row-stall", "Stall two rows' links for 2% of the time: so long on average.",
                    noise.row_stall),
       }) {
    option->needs("--simulate")
        ->group(rare_group("Simulated noise, with a machine for each row or as --placement says"));
  }
}

}  // namespace

void add_bench_options(CLI::App& command, BenchOptions& options) {
  add_workload_options(command, options);
  // Gains the links' own times on any machine, within 10% of real ones where the links set those.
  // Off because it charges nothing for CPU, and is far out where that is the limit. Turn it on with
  // few cores, or for times that repeat exactly. See journal/measurements/figures-measured.md.
  command.add_flag("--simulate", options.simulate, "Run on a virtual clock, in one process.");
  // Gains most of the time that goes to packets, which is most of a large grid's. Off because the
  // threads wait for each other all the time, and are slower than one unless each has a core. Turn
  // it on from a thousand nodes up, on idle cores. See journal/decisions/simulating-on-threads.md.
  add(command, "--threads", "Simulate on so many idle cores, with the same results: 1.",
      [&](Text text) { options.threads = count_from(1, text); })
      ->type_name("N")
      ->needs("--simulate");
  add_noise_options(command, options);
  command.add_option("--json", options.json, "Write the result here.")->type_name("FILE");
  command
      .add_option("--timestep-log", options.timestep_log,
                  "Write each timestep's result here as it ends, which a killed job keeps.")
      ->type_name("FILE")
      ->excludes("--simulate");
  command.add_flag("--create", options.creates, "Record it as a named run, and start nothing.")
      ->excludes("--simulate");
  command.add_flag("--resume", options.resumes, "Join that run, or start its next attempt.")
      ->excludes("--simulate", "--create");
  command.add_option("--history", options.history, "Write this machine's calls for check-history.")
      ->type_name("FILE")
      ->group(rare_group("For tests"));
  add(command, "--hang-timeout", "Give up when no collective has succeeded for this long.",
      [&](Text text) { options.hang_timeout = config::parse_time(text); })
      ->type_name("TIME");
  add_wrapper_option(command, options.job);
  options.job.fixed_addresses = true;
  // Gains the usual defence against attack. Off because the main job then took 71.0 CPU seconds a
  // timestep against 64.7. Turn it on where untrusted users share the machine, or to time ranks as
  // `run` starts them. See journal/decisions/cpu-per-packet.md.
  command
      .add_flag_callback(
          "--randomize-addresses", [&] { options.job.fixed_addresses = false; },
          "Leave address space randomization on, which a job on loopback gives up for speed.")
      ->group(rare_group("Further settings"));
  add_sweep_options(command, options);
  add_grid_options(command, options.job);
  add_job_options(command, options.job);
  add_standby_option(command, options.job);
  add_random_fault_options(command, options.random);
}

}  // namespace gridcast::cli
