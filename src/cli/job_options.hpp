// The options of every subcommand that starts processes.
#pragma once

#include <CLI/CLI.hpp>

#include "launch/faults/random_faults.hpp"
#include "launch/job_spec.hpp"

namespace gridcast::cli {

// Fills in the job's cluster, state, restarts, and the settings that no workload file holds.
void add_job_options(CLI::App& command, launch::JobSpec& job);
void add_standby_option(CLI::App& command, launch::JobSpec& job);
// The rest of the settings: those that describe the grid, and choose algorithms.
void add_grid_options(CLI::App& command, launch::JobSpec& job);
// Fills in the first words of the job's program.
void add_wrapper_option(CLI::App& command, launch::JobSpec& job);

CLI::Option* add_time(CLI::App& command, const std::string& flag, Duration& time,
                      const std::string& meaning);

struct RandomFaultOptions {
  bool wanted = false;
  launch::FaultMix mix;
  bool kinds_named = false;
  std::size_t count = SIZE_MAX;

  // Less the kinds that need emulated links, if they are not. Throws if one was named.
  launch::FaultMix mix_for(bool emulated) const;
};
void add_random_fault_options(CLI::App& command, RandomFaultOptions& options);

// A command that is about one collective takes `--algorithm NAME` for `--algorithm OP=NAME`.
void apply_bare_algorithm_to(std::string_view op, std::map<std::string, std::string>& settings);

// The name of a group of options that only --help-all shows.
std::string rare_group(std::string_view name);
// Leaves the rarely needed options out of --help, and adds --help-all for them.
void add_short_help(CLI::App& command);

// Turns `--trace` into `--trace=true`, and likewise for every setting that is a switch, unless the
// next word is a value for it. CLI11 would take any next word, such as a workload's name.
std::vector<std::string> with_bare_switches_on(const CLI::App& app, std::vector<std::string> words);

}  // namespace gridcast::cli
