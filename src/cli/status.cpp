// The subcommands that ask a running job how it is, and stop it.
#include <fmt/format.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "bootstrap/admin.hpp"
#include "bootstrap/archive_notes.hpp"
#include "bootstrap/attempt_note.hpp"
#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "cli/running_job.hpp"
#include "config/quantities.hpp"
#include "launch/cluster/standby_folder.hpp"
#include "launch/cluster/way_back.hpp"
#include "launch/files/job_locator.hpp"
#include "launch/files/launcher_process.hpp"
#include "launch/files/scratch.hpp"
#include "launch/process/retired_nodes.hpp"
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
  }
  if (std::time_t written = 0;
      std::istringstream(mailbox.read(Mailbox::kNewestOnDisk).value_or("")) >> written) {
    advice.age_on_disk =
        std::chrono::seconds(std::max<std::time_t>(std::time(nullptr) - written, 0));
  }
  if (const auto copied = bootstrap::ArchiveNotes(mailbox).time()) {
    advice.has_archive = true;
    if (*copied != 0)
      advice.age_in_archive =
          std::chrono::seconds(std::max<std::time_t>(std::time(nullptr) - *copied, 0));
  }
  // A shared state folder may lead to no launcher here.
  if (advice.attempt != 0 || !directions.attempt_of.empty())
    advice.on_return = [](const std::string& host) { return "run `gridcast resume` on " + host; };
  return options.json ? status_json(diagnosis, advice) : status_text(diagnosis, advice);
}

// A named run has one folder after another. So `use` is repeated if it fails as those change.
template <class Use>
auto despite_new_folders(const fs::path& given, Use use) {
  const auto folders = [&] {
    return given.empty()
               ? launch::running_launchers()
               : std::vector{launch::read_directions(launch::directions_in(given)).mailbox};
  };
  constexpr int kMostTries = 5;
  for (int tries = 1;; ++tries) {
    const std::vector<fs::path> before = folders();
    try {
      return use();
    } catch (const std::exception&) {
      if (tries == kMostTries || folders() == before) throw;
    }
  }
}

// Metrics that say "down" are a success, or the last ones that said "up" would stay in their place.
int show_status(const StatusOptions& options) {
  std::vector<config::NodeAddress> addresses;
  try {
    const auto ask = [&] {
      StatusOptions job = options;
      locate(job);
      if (!job.only_run) addresses = config::read_addresses(job.addresses);
      return job.only_run ? name_of_run(job) : describe_job(job, addresses);
    };
    fmt::print("{}", options.addresses.empty() ? despite_new_folders(options.folder, ask) : ask());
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

// Each is told, since one that only waits for its reader no longer hears the others.
std::vector<launch::LauncherProcess> launchers_of(const fs::path& given) {
  return despite_new_folders(given, [&] {
    const std::vector<fs::path> folders = folders_of(given);
    std::vector<launch::LauncherProcess> found;
    for (const fs::path& folder : folders) {
      launch::refuse_if_planted(launch::directions_in(folder));
      const fs::path mailbox = launch::read_directions(launch::directions_in(folder)).mailbox;
      if (mailbox.empty()) continue;
      launch::LauncherProcess process(mailbox);
      if (exists(launch::directions_in(mailbox))) found.push_back(std::move(process));
    }
    if (!found.empty()) return found;
    throw std::invalid_argument(fmt::format("{} leads to no launcher here. {}, without a folder",
                                            folders.front().string(), kElsewhere));
  });
}

// Asks in each folder that they have, until they have ended. Each gets `patience`. Returns the
// hosts that the first could not reach, as of the last folder that was asked in.
std::string ask_until_ended(std::vector<launch::LauncherProcess>& launchers,
                            std::optional<Duration> patience,
                            const std::function<void(const Mailbox&)>& ask) {
  fs::path noted = launchers.front().folder();
  std::ifstream absent_note(noted / Mailbox::kAbsent);
  for (const launch::LauncherProcess& process : launchers) ask(Mailbox(process.folder()));
  Time asked = Time::clock::now();
  for (launch::LauncherProcess& process : launchers) {
    for (; process.runs(); std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      if (&process == &launchers.front() &&
          std::exchange(noted, process.folder()) != process.folder()) {
        absent_note = std::ifstream(noted / Mailbox::kAbsent);
        asked = Time::clock::now();
      }
      if (patience && Time::clock::now() - asked > *patience) {
        throw std::runtime_error(
            fmt::format("the launcher of {} does not answer", process.folder().string()));
      }
      ask(Mailbox(process.folder()));  // An abort's order may have held its place.
    }
  }
  std::string absent;
  std::getline(absent_note, absent, '\0');
  return absent;
}

int tell_of_end(const std::string& absent, std::string_view otherwise) {
  if (absent.empty()) {
    fmt::print("{}\n", otherwise);
    return 0;
  }
  fmt::print(
      "The job has ended, but {} could not be reached. If it runs there, stop it there too.\n",
      absent);
  return 1;
}

int stop(const fs::path& given) {
  const auto order =
      bootstrap::StopOrder::stop("`gridcast stop` was run on " + asio::ip::host_name());
  std::vector<launch::LauncherProcess> launchers = launchers_of(given);
  const Mailbox first(launchers.front().folder());
  const Duration patience = std::chrono::seconds(30) +
                            config::parse_time(first.read(Mailbox::kGracePeriod).value_or("0s"));
  const auto ask = [&](const Mailbox& mailbox) { mailbox.order_stop(order); };
  return tell_of_end(ask_until_ended(launchers, patience, ask), "The job has ended.");
}

// A save may be a long way off, so it waits without a limit.
int stop_at_checkpoint(const fs::path& given) {
  std::vector<launch::LauncherProcess> launchers = despite_new_folders(given, [&] {
    std::vector<launch::LauncherProcess> found = launchers_of(given);
    std::erase_if(found,
                  [](const auto& it) { return !Mailbox(it.folder()).read(Mailbox::kSavesToDisk); });
    if (!found.empty()) return found;
    throw std::invalid_argument(
        "no rank that keeps checkpoints on disk has joined under a launcher here, so nothing was "
        "stopped");
  });
  // A save ends all ranks, wherever they are. Only a machine that is of no run ends alone.
  bool is_of_a_run = false;
  const auto ask = [&](const Mailbox& mailbox) {
    const launch::JobLocator directions =
        launch::read_directions(launch::directions_in(mailbox.place_of("")));
    if (!directions.mailbox.empty()) is_of_a_run = directions.run != config::RunId::none;
    if (!mailbox.read(Mailbox::kStopAtCheckpoint)) mailbox.leave(Mailbox::kStopAtCheckpoint);
  };
  // The stop signal asks for the same, but Slurm's job is requeued after that.
  if (const auto verdict = Mailbox(launchers.front().folder()).read(Mailbox::kStopVerdict))
    std::ofstream(*verdict).close();
  for (const launch::LauncherProcess& process : launchers) ask(Mailbox(process.folder()));
  fmt::print("The job ends in its next blocking save.\n");
  std::fflush(stdout);
  const std::string absent = ask_until_ended(launchers, std::nullopt, ask);
  return tell_of_end(is_of_a_run ? "" : absent,
                     "The job has ended here. Its exit code is 75 if it has saved.");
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
