#include "cli/job_options.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "os/command_line.hpp"

namespace gridcast::cli {
namespace {

constexpr std::string_view kOfTheGrid[] = {
    "grid",       "wrap",      "ranks-per-node",   "ports", "forwarding",
    "bandwidth",  "latency",   "spares",           "dead",  "cut",
    "algorithms", "placement", "machine-bandwidth"};
constexpr std::string_view kOfTheLauncher[] = {"rank",     "process", "addresses",
                                               "key-file", "state",   "window-table",
                                               "mailbox",  "modules", "casting-votes"};
constexpr std::string_view kOfEveryDay[] = {
    "emulate", "encrypt",      "log",         "settings",
    "trace",   "grace-period", "checkpoints", "checkpoint-folder"};
constexpr std::string_view kOfTheRun[] = {"rejoin", "job-name", "programs-differ", "may-differ"};
// Options in a group whose name ends so are shown only by --help-all.
constexpr std::string_view kRare = "(rarely needed)";
constexpr const char* kSwitchType = "[on|off]";

std::string group_of(const config::Setting& setting, bool of_the_grid) {
  if (of_the_grid) return "Grid";
  if (std::ranges::count(kOfTheRun, setting.name) > 0) return "Many machines";
  if (std::ranges::count(kOfEveryDay, setting.name) > 0) return "Settings";
  return rare_group(setting.meaning.starts_with("For tests") ? "For tests" : "Further settings");
}

bool is_switch_value(std::string_view word) {
  try {
    config::parse_switch(word);
    return true;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

bool is_switch(const config::Setting& setting) {
  return setting.fallback == "true" || setting.fallback == "false";
}

void add_settings(CLI::App& command, launch::JobSpec& job, bool of_the_grid) {
  for (const config::Setting& setting : config::setting_table()) {
    if (std::ranges::count(kOfTheLauncher, setting.name) > 0) continue;
    if ((std::ranges::count(kOfTheGrid, setting.name) > 0) != of_the_grid) continue;
    const std::string name(setting.name);
    CLI::Option* option =
        command
            .add_option_function<std::string>(
                name == "algorithms" ? "--algorithm,--algorithms" : "--" + name,
                [&job, name](const std::string& text) { job.settings[name] = text; },
                std::string(setting.meaning))
            ->default_str(std::string(setting.fallback))
            ->group(group_of(setting, of_the_grid));
    if (name == "algorithms")
      option->multi_option_policy(CLI::MultiOptionPolicy::Join)->delimiter(',');
    // A script whose `--rejoin "$(cat run)"` found no file must not found a run instead.
    if (name == "rejoin") {
      option->check([](const std::string& run) {
        return config::parse_run(run) == config::RunId::none ? "it names no run" : "";
      });
    }
    if (is_switch(setting)) option->type_name(kSwitchType);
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
           add_time(command, "--patience", cluster.patience, "For a machine that has not come.")
               ->each([&cluster](const std::string&) { cluster.patience_given = true; }),
       }) {
    option->group("Many machines");
  }
}

}  // namespace

void apply_bare_algorithm_to(std::string_view op, std::map<std::string, std::string>& settings) {
  const auto asked = settings.find("algorithms");
  if (asked == settings.end() || asked->second.empty()) return;
  if (asked->second.find('=') == std::string::npos) asked->second.insert(0, fmt::format("{}=", op));
}

std::string rare_group(std::string_view name) { return fmt::format("{} {}", name, kRare); }

void add_short_help(CLI::App& command) {
  const auto rare = [](CLI::Option* option) { return option->get_group().ends_with(kRare); };
  if (command.get_options(rare).empty()) return;
  command.set_help_flag();
  const auto add = [&](const char* flags, const char* meaning, bool all) {
    const auto show = [&command, rare, all] {
      for (CLI::Option* option : command.get_options(rare)) {
        if (!all) option->group("");
      }
      throw CLI::CallForHelp();
    };
    command.add_flag_callback(flags, show, meaning)->trigger_on_parse();
  };
  add("-h,--help", "Print the usual options.", false);
  add("--help-all", "Print all, with timeouts and those for tests.", true);
}

std::vector<std::string> with_bare_switches_on(const CLI::App& app,
                                               std::vector<std::string> words) {
  const auto commands = app.get_subcommands(
      [&](const CLI::App* command) { return !words.empty() && command->check_name(words[0]); });
  if (commands.empty()) return words;
  for (std::size_t at = 1; at < words.size() && words[at] != "--"; ++at) {
    if (!words[at].starts_with('-')) {
      if (commands[0]->get_positionals_at_end()) break;  // The rest is the user's program's.
      continue;
    }
    const CLI::Option* option = commands[0]->get_option_no_throw(words[at]);
    if (option == nullptr || option->get_items_expected_min() == 0) continue;
    const bool has_value = option->get_type_name() != kSwitchType ||
                           (at + 1 < words.size() && is_switch_value(words[at + 1]));
    if (has_value) {
      ++at;
    } else {
      words[at] += "=true";
    }
  }
  return words;
}

CLI::Option* add_time(CLI::App& command, const std::string& flag, Duration& time,
                      const std::string& meaning) {
  const auto read = [&time, flag](const std::string& text) {
    try {
      time = config::parse_time(text);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, read, meaning)
      ->type_name("TIME")
      ->default_str(fmt::format("{}s", std::chrono::duration<double>(time).count()));
}

void add_job_options(CLI::App& command, launch::JobSpec& job) {
  config::read_settings_files_once();
  job.spools_output = true;
  job.own_command = os::command_line();
  command.add_option("--state", job.state, "Keep the nodes' state folders here, and not in /tmp.")
      ->envname("GRIDCAST_STATE");
  // Gains a dead node's place back. What that saves was not measured. Off because a program that
  // starts again must catch up with the others. Turn it on for one that heeds rejoined(). See
  // journal/bugs/death-with-zero-stops-restarts.md.
  command.add_option("--restarts", job.restarts, "Restart each node that dies, this many times.")
      ->check(CLI::NonNegativeNumber);
  add_cluster_options(command, job.cluster);
  add_settings(command, job, false);
}

void add_standby_option(CLI::App& command, launch::JobSpec& job) {
  command
      .add_option("--standby", job.cluster.standby,
                  "Further machines, which run the same command and take a lost one's place.")
      ->group("Many machines");
}

void add_grid_options(CLI::App& command, launch::JobSpec& job) { add_settings(command, job, true); }

void add_wrapper_option(CLI::App& command, launch::JobSpec& job) {
  const auto read = [&job](const std::string& text) {
    for (const std::string_view word : config::words(text, " ")) job.program.emplace_back(word);
  };
  command
      .add_option_function<std::string>("--wrapper", read,
                                        "Start each rank's command with these words.")
      ->type_name("COMMAND")
      ->group(rare_group("For tests"));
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
  // Gains a rehearsal of faults, and no speed, so there is no figure. Off because it harms the job.
  // Turn it on to test that a program survives. See journal/measurements/checking.md.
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
    option->needs(seed)->group(rare_group("For tests"));
  }
}

}  // namespace gridcast::cli
