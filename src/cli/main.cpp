#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "config/settings.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/files/spool.hpp"
#include "os/standard_streams.hpp"

namespace gridcast::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

struct Command {
  const char* name;
  const char* summary;  // Empty for one that only Gridcast itself starts.
  Action (*define)(CLI::App&);
};

constexpr Command kCommands[] = {
    {"run", "Start a program on every node of a grid", define_run},
    {"create", "Record a named run, which outlives power cuts and time limits", define_create},
    {"resume", "Join a named run, or start its next attempt from disk", define_resume},
    {"checkpoints", "List, verify or copy the checkpoints on disk", define_checkpoints},
    {"messenger", "", define_messenger},
    {"archivist", "", define_archivist},
    {"spare", "", define_spare},
    {"check", "Measure a job's links and machines before it runs", define_check},
    {"check-probe", "", define_check_probe},
    {"plan", "Draw and verify a schedule, and say why it was chosen", define_plan},
    {"report", "Make a web page of one benchmark result, or of two side by side", define_report},
    {"status", "Ask a running job what it is doing, and who is holding it up", define_status},
    {"retire", "Take nodes out of a running job, in its next save", define_retire},
    {"restart", "Start nodes of a running job again, after a repair", define_restart},
    {"stop", "End a running job, on all its machines", define_stop},
    {"story", "Tell what failed, where and when, from a job's flight recordings", define_story},
    {"trace", "Turn a job's flight recordings into a trace for Perfetto", define_trace},
    {"bench", "Run a workload, or sweep one collective over sizes", define_bench},
    {"bench-rank", "", define_bench_rank},
};

int dispatch(int count, char** arguments) {
  CLI::App app("Collectives for clusters wired as a mesh or torus.", "gridcast");
  app.set_version_flag("--version", "gridcast " GRIDCAST_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const Command& command : kCommands) {
    CLI::App* parser = app.add_subcommand(command.name, command.summary);
    if (*command.summary == '\0') parser->group("");
    actions[parser] = command.define(*parser);
    add_short_help(*parser);
  }
  try {
    std::vector<std::string> words = with_bare_switches_on(app, {arguments + 1, arguments + count});
    std::ranges::reverse(words);  // As CLI11 wants them.
    app.parse(words);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    throw std::invalid_argument(fmt::format("{} (see --help)", error.what()));
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kBadInput;
  }
  // The job's own processes would each say it again.
  if (!app.get_subcommands().front()->get_group().empty()) {
    for (const std::string& warning : config::misspelt_variables()) {
      fmt::print(stderr, "gridcast: {}\n", warning);
    }
  }
  return actions.at(app.get_subcommands().front())();
}

int exit_code_of(int count, char** arguments) {
  // Unlike fmt, this does not throw if standard error cannot be written.
  const auto say = [](const std::exception& news, int code) {
    std::fprintf(stderr, "gridcast: %s\n", news.what());
    return code;
  };
  try {
    return dispatch(count, arguments);
  } catch (const launch::HandedOver& done) {
    return say(done, 0);
  } catch (const std::invalid_argument& error) {
    return say(error, kBadInput);
  } catch (const std::exception& error) {
    return say(error, kFailed);
  }
}

}  // namespace
}  // namespace gridcast::cli

int main(int count, char** arguments) {
  gridcast::os::plug_closed_standard_streams();
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails, as on a full disk.
  const int code = gridcast::cli::exit_code_of(count, arguments);
  const bool all_written = gridcast::launch::finish_output();
  return code == 0 && !all_written ? gridcast::cli::kFailed : code;
}
