#include "cli/job_options.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/quantities.hpp"
#include "runtime/settings.hpp"

namespace gridcast::cli {
namespace {

constexpr std::string_view kOfTheGrid[] = {
    "grid", "wrap", "ranks-per-node", "ports",     "forwarding",       "bandwidth", "latency",
    "dead", "cut",  "algorithms",     "placement", "machine-bandwidth"};
constexpr std::string_view kOfTheLauncher[] = {"rank", "addresses", "key-file", "state",
                                               "window-table"};

void add_settings(CLI::App& command, launch::Job& job, bool of_the_grid) {
  for (const runtime::Setting& setting : runtime::setting_table()) {
    if (std::ranges::count(kOfTheLauncher, setting.name) > 0) continue;
    if ((std::ranges::count(kOfTheGrid, setting.name) > 0) != of_the_grid) continue;
    const std::string name(setting.name);
    command
        .add_option_function<std::string>(
            "--" + name, [&job, name](const std::string& text) { job.settings[name] = text; },
            std::string(setting.meaning))
        ->default_str(std::string(setting.fallback))
        ->group(of_the_grid ? "Grid" : "Settings");
  }
}

void add_cluster_options(CLI::App& command, launch::Cluster& cluster) {
  for (CLI::Option* option : {
           command.add_option(
               "--hosts", cluster.hosts,
               "The job's machines: a,b or n[0-31], or a file. Slurm gives its own."),
           command.add_option("--machine", cluster.machine,
                              "Which of the hosts this is, by name or number, if it cannot tell."),
           command.add_option("--key-file", cluster.key_file, "The same secret on every machine.")
               ->envname("GRIDCAST_KEY_FILE"),
           command.add_option("--wiring", cluster.wiring,
                              "A file of each node's own addresses. It turns emulation off."),
           command
               .add_option("--port", cluster.first_port,
                           "The first of one port for each machine and node. On many: 7100.")
               ->check(CLI::Range(1, 65535)),
           add_time(command, "--patience", cluster.patience, "For a machine that has not come."),
       }) {
    option->group("Many machines");
  }
}

}  // namespace

CLI::Option* add_time(CLI::App& command, const std::string& flag, Duration& time,
                      const std::string& meaning) {
  const auto read = [&time, flag](const std::string& text) {
    try {
      time = runtime::parse_time(text);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, read, meaning)
      ->type_name("TIME")
      ->default_str(fmt::format("{}s", std::chrono::duration<double>(time).count()));
}

void add_job_options(CLI::App& command, launch::Job& job) {
  command.add_option("--state", job.state, "Keep the nodes' state folders here, and not in /tmp.")
      ->envname("GRIDCAST_STATE");
  command.add_option("--restarts", job.restarts, "Restart each node that dies, this many times.")
      ->check(CLI::NonNegativeNumber);
  add_cluster_options(command, job.cluster);
  add_settings(command, job, false);
}

void add_grid_options(CLI::App& command, launch::Job& job) { add_settings(command, job, true); }

void add_wrapper_option(CLI::App& command, launch::Job& job) {
  const auto read = [&job](const std::string& text) {
    for (const std::string_view word : runtime::words(text, " ")) job.program.emplace_back(word);
  };
  command
      .add_option_function<std::string>("--wrapper", read,
                                        "Start each rank's command with these words.")
      ->type_name("COMMAND");
}

launch::FaultMix RandomFaultOptions::mix_for(bool emulated) const {
  launch::FaultMix possible = mix;
  if (!emulated && !kinds_named) std::erase(possible.kinds, launch::FaultKind::slow);
  for (const launch::FaultKind kind : possible.kinds) launch::require_possible(kind, emulated);
  return possible;
}

void add_random_fault_options(CLI::App& command, RandomFaultOptions& options) {
  const auto read_seed = [&options](std::uint64_t seed) {
    options.wanted = true;
    options.mix.seed = seed;
  };
  const auto read_kinds = [&options](const std::vector<std::string>& names) {
    options.mix.kinds.clear();
    options.kinds_named = true;
    for (const std::string& name : names) {
      const auto* const found = std::ranges::find(launch::kFaultKindNames, name);
      options.mix.kinds.push_back(
          static_cast<launch::FaultKind>(found - launch::kFaultKindNames.begin()));
    }
  };
  CLI::Option* seed = command
                          .add_option_function<std::uint64_t>("--random-faults", read_seed,
                                                              "Strike a survivable mix of faults.")
                          ->type_name("SEED")
                          ->group("Faults");
  for (CLI::Option* option : {
           add_time(command, "--fault-gap", options.mix.mean_gap, "The mean time between them."),
           add_time(command, "--longest-pause", options.mix.longest_pause,
                    "Of a random pause or stall."),
           command.add_option("--fault-count", options.count, "Stop after this many."),
           command
               .add_option_function<std::vector<std::string>>("--fault-kinds", read_kinds,
                                                              "Draw only these.")
               ->delimiter(',')
               ->allow_extra_args(false)
               ->check(CLI::IsMember({"kill", "pause", "restart", "cut", "reset", "corrupt", "slow",
                                      "stall", "flap"})),
       }) {
    option->needs(seed)->group("Faults");
  }
}

}  // namespace gridcast::cli
