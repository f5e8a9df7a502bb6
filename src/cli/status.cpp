// The subcommands that ask a running job how it is, and stop it.
#include <fmt/format.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "bootstrap/admin.hpp"
#include "bootstrap/attempt_note.hpp"
#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "cli/running_job.hpp"
#include "config/quantities.hpp"
#include "launch/job_locator.hpp"
#include "launch/launcher_process.hpp"
#include "launch/retired_nodes.hpp"
#include "launch/scratch.hpp"
#include "launch/standby.hpp"
#include "launch/way_back.hpp"
#include "observe/status_formats.hpp"

namespace gridcast::cli {
namespace {

namespace fs = std::filesystem;
using bootstrap::Mailbox;

struct StatusOptions : JobToAsk {
  bool only_run = false;
  bool json = false;
  bool prometheus = false;
};

std::vector<observe::Answer> answers(Replies replies) {
  std::vector<observe::Answer> all;
  for (auto& reply : replies) all.push_back({std::move(reply.status), std::move(reply.problem)});
  return all;
}

observe::RunAdvice advice_for(const launch::JobLocator& directions, config::RunId run) {
  if (run == config::RunId::none)
    return {"", [](const auto& host) { return "start the ranks on " + host; }};
  if (directions.run == config::RunId::none) {
    return {run_text(run), [run](const auto& host) {
              return fmt::format("start the ranks on {} with GRIDCAST_REJOIN={}", host,
                                 run_text(run));
            }};
  }
  const launch::WaysBack ways = launch::read_ways_back(bootstrap::Mailbox(directions.mailbox));
  return {run_text(run),
          [=](const auto& host) { return launch::advice_on_return(ways, host, run); },
          launch::read_standby_report(directions.mailbox)};
}

std::string name_of_run(const StatusOptions& options) {
  const launch::JobLocator directions = launch::read_directions(options.addresses);
  // A launcher that runs here knows it, whatever its nodes are doing.
  const config::RunId run =
      directions.mailbox.empty()
          ? settings_told(options, ask_all(options, config::read_addresses(options.addresses)))
                .rejoin
          : directions.run;
  if (run == config::RunId::none) throw std::runtime_error("the run has not begun");
  return run_text(run) + '\n';
}

std::string describe_job(const StatusOptions& options,
                         const std::vector<config::NodeAddress>& addresses) {
  const Time second_round = std::chrono::steady_clock::now() + options.patience;
  Replies earlier = ask_all(options, addresses);
  const config::Settings job = settings_told(options, earlier);
  if (job.shape.size() != addresses.size()) {
    throw std::invalid_argument(fmt::format("{} does not list the nodes of a {}",
                                            options.addresses.string(), job.shape.describe()));
  }
  std::this_thread::sleep_until(second_round);
  const launch::JobLocator directions = launch::read_directions(options.addresses);
  const bootstrap::Mailbox mailbox(directions.mailbox);
  const observe::JobStatus survey{.first_map = job.first_map(),
                                  .ranks_per_node = job.ranks_per_node,
                                  .speed = job.speed,
                                  .heartbeat = job.timeouts.heartbeat,
                                  .earlier = answers(std::move(earlier)),
                                  .latest = answers(ask_all(options, addresses)),
                                  .hosts = config::host_names(addresses),
                                  .retired = launch::read_retired_nodes(mailbox)};
  const observe::Diagnosis diagnosis = observe::diagnose(survey);
  if (options.prometheus) return observe::status_metrics(survey, diagnosis);
  observe::RunAdvice advice = advice_for(directions, job.rejoin);
  if (const auto attempt = bootstrap::AttemptNote::read(mailbox)) {
    advice.run = attempt->name;
    advice.attempt = attempt->number;
    advice.on_return = [](const std::string& host) { return "run `gridcast resume` on " + host; };
  }
  return options.json ? status_json(diagnosis, advice) : status_text(diagnosis, advice);
}

// Metrics that say "down" are a success, or the last ones that said "up" would stay in their place.
int show_status(StatusOptions& options) {
  std::vector<config::NodeAddress> addresses;
  try {
    locate(options);
    if (!options.only_run) addresses = config::read_addresses(options.addresses);
    fmt::print("{}", options.only_run ? name_of_run(options) : describe_job(options, addresses));
  } catch (const std::exception& silence) {
    if (options.json) fmt::print("{}", observe::json_of_silent_job(silence.what()));
    if (!options.prometheus) throw;
    fmt::print(stderr, "gridcast: {}\n", silence.what());
    fmt::print("{}", observe::metrics_of_silent_job(addresses.size()));
  }
  return 0;
}

constexpr auto kElsewhere = "Run this on any machine of the job";

std::vector<fs::path> folders_of(const fs::path& given) {
  return given.empty() ? launch::launchers_of_only_job(kElsewhere) : std::vector{given};
}

fs::path mailbox_of(const fs::path& folder) {
  launch::refuse_if_planted(launch::directions_in(folder));
  return launch::read_directions(launch::directions_in(folder)).mailbox;
}

int stop(const fs::path& given) {
  using namespace std::chrono_literals;
  const std::vector<fs::path> folders = folders_of(given);
  const auto order =
      bootstrap::StopOrder::stop("`gridcast stop` was run on " + asio::ip::host_name());
  // Each is told, since one that only waits for its reader no longer hears the others.
  std::vector<launch::LauncherProcess> told;
  std::ifstream absent_note;
  for (const fs::path& folder : folders) {
    launch::LauncherProcess process(mailbox_of(folder));
    if (told.empty()) absent_note = std::ifstream(process.folder() / Mailbox::kAbsent);
    if (Mailbox(process.folder()).order_stop(order) || process.runs())
      told.push_back(std::move(process));
  }
  if (told.empty()) {
    throw std::invalid_argument(fmt::format("{} leads to no launcher here. {}, without a folder",
                                            folders.front().string(), kElsewhere));
  }
  fs::path noted = told.front().folder();
  const Duration patience =
      30s + config::parse_time(Mailbox(noted).read(Mailbox::kGracePeriod).value_or("0s"));
  Time latest = Time::clock::now() + patience;
  for (launch::LauncherProcess& process : told) {
    for (; process.runs(); std::this_thread::sleep_for(50ms)) {
      if (&process == &told.front() && std::exchange(noted, process.folder()) != process.folder()) {
        absent_note = std::ifstream(noted / Mailbox::kAbsent);
        latest = Time::clock::now() + patience;
      }
      if (Time::clock::now() > latest) {
        throw std::runtime_error(
            fmt::format("the launcher of {} does not answer", process.folder().string()));
      }
      Mailbox(process.folder()).order_stop(order);  // An abort's order may have held its place.
    }
  }
  std::string absent;
  if (!std::getline(absent_note, absent, '\0') || absent.empty()) {
    fmt::print("The job has ended.\n");
    return 0;
  }
  fmt::print(
      "The job has ended, but {} could not be reached. If it runs there, stop it there too.\n",
      absent);
  return 1;
}

// A save may be a long way off, so it waits without a limit.
int stop_at_checkpoint(const fs::path& given) {
  std::vector<launch::LauncherProcess> told;
  for (const fs::path& folder : folders_of(given)) {
    launch::LauncherProcess process(mailbox_of(folder));
    const Mailbox mailbox(process.folder());
    if (mailbox.read(Mailbox::kSavesToDisk) && mailbox.leave(Mailbox::kStopAtCheckpoint))
      told.push_back(std::move(process));
  }
  if (told.empty()) {
    throw std::invalid_argument(
        "no rank that keeps checkpoints on disk has joined under a launcher here, so nothing was "
        "stopped");
  }
  fmt::print("The job ends in its next blocking save.\n");
  std::fflush(stdout);
  for (launch::LauncherProcess& process : told) {
    for (; process.runs(); std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      const Mailbox mailbox(process.folder());
      if (!mailbox.read(Mailbox::kStopAtCheckpoint)) mailbox.leave(Mailbox::kStopAtCheckpoint);
    }
  }
  fmt::print("The job has ended here. Its exit code is 75 if it has saved.\n");
  return 0;
}

}  // namespace

Action define_stop(CLI::App& command) {
  const auto folder = std::make_shared<fs::path>();
  add_job_folder(command, *folder);
  const CLI::Option* saves =
      command.add_flag("--at-checkpoint")
          ->description("Let the job save to disk first, so that it can be resumed.");
  return [folder, saves] { return *saves ? stop_at_checkpoint(*folder) : stop(*folder); };
}

Action define_status(CLI::App& command) {
  const auto options = std::make_shared<StatusOptions>();
  add_running_job(command, *options);
  add_time(command, "--patience", options->patience, "For an answer, and between the two rounds.");
  // These two gain a form that programs can read. Off because people read the usual output. Turn
  // them on for scripts and for monitoring. Nothing was measured, and they have no journal entry.
  CLI::Option* json = command.add_flag("--json", options->json, "Print JSON.");
  CLI::Option* metrics =
      command.add_flag("--prometheus", options->prometheus, "Print metrics.")->excludes(json);
  command.add_flag("--run", options->only_run, "Print only the run's name, for --rejoin.")
      ->excludes(json, metrics);
  return [options] { return show_status(*options); };
}

}  // namespace gridcast::cli
