#include "cli/named_run.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/files/launcher_process.hpp"
#include "launch/files/spool.hpp"
#include "launch/host/founders.hpp"
#include "launch/input/input_mark.hpp"
#include "launch/named/disk_worker.hpp"
#include "launch/named/end_letter.hpp"
#include "observe/wording.hpp"
#include "storage/going_back.hpp"

namespace gridcast::cli {
namespace {

// Those that say what the ranks are, or can change the order of a sum. They are stored as they were
// given, since a later release may write the same value in another way.
constexpr const char* kRecordedSettings[] = {
    "grid",       "wrap",      "ranks-per-node", "spares",     "emulate",   "ports",
    "forwarding", "bandwidth", "latency",        "algorithms", "placement", "machine-bandwidth"};

bool was_torus(const std::optional<storage::RunRecord>& run) {
  return !run || !run->command.settings.contains("wrap") ||
         config::parse_switch(run->command.settings.at("wrap"));
}

void require_fit(const storage::DiskRecord& record, const launch::JobSpec& job,
                 bool was_torus = true) {
  const bool any_grid = config::read_settings(job.settings).any_grid;
  if (const std::string why = launch::misfit(record, job, any_grid, was_torus); !why.empty())
    throw std::invalid_argument("--from-checkpoint: " + why);
}

void require_fit(const storage::CheckpointDescription& it, const launch::JobSpec& job) {
  require_fit(
      storage::DiskRecord{.checkpoint = it.checkpoint, .ranks = it.ranks, .layout = it.layout},
      job);
}

// What --source says: a checkpoint's name, folders, or both.
struct Source {
  explicit Source(const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (!storage::CheckpointFolder::checkpoint_in(word)) {
        folders.emplace_back(word);
      } else if (!std::exchange(name, word).empty()) {
        throw std::invalid_argument("--source names two checkpoints");
      }
    }
  }

  std::string name;
  std::vector<std::filesystem::path> folders;
};

// The source is held first, so that its own run cannot remove it once this has succeeded.
storage::OpenCheckpoint open_and_hold(const Source& source, const launch::JobSpec& job) {
  allow_a_descriptor_for_each_part();
  storage::OpenCheckpoint open(
      source.folders, storage::choose_checkpoint(source.folders, source.name), source.name.empty());
  const storage::FoundCheckpoint& found = open.found();
  require_fit(found.description, job);
  if (const std::vector<std::uint64_t> missing = found.missing_ranks(); !missing.empty()) {
    if (!found.unread.empty()) throw std::runtime_error(found.unread.front());
    throw std::invalid_argument(
        fmt::format("--source: {} lacks {} there. Add a --source for each folder that has some",
                    found.name(), observe::listed("rank", {missing.begin(), missing.end()})));
  }
  for (const storage::FoundCheckpoint::Place& place : found.places) {
    try {
      storage::hold_checkpoint(place.folder);
    } catch (const std::system_error& error) {
      fmt::print(stderr, "gridcast: the source is not held: {}\n", error.what());
    }
  }
  return open;
}

// Commands that come at once to a shared folder each find the claim of the first. If they say the
// same they share it, since a newer one would make the others begin again.
storage::AttemptId next_attempt(const storage::CheckpointFolder& folder,
                                const storage::RunCommand& command,
                                const std::optional<storage::Stamp>& source) {
  const storage::Listing found = folder.list();
  const storage::AttemptId& last = found.newest_claim;
  const storage::Stamp recorded = stamp_of(last, storage::RunState::open);
  const std::set<storage::Stamp> requested = folder.requested_checkpoints();
  const bool is_a_commands = last.number > 0 && last.nonce == found.run &&
                             found.newest_record.attempt < last &&
                             found.newest_run_record != storage::Stamp();
  launch::DiskView view;
  if (is_a_commands && found.newest_run_record == recorded)
    launch::read_into(view, folder, nullptr, false);
  const bool says_the_same = (found.newest_run_record < recorded ||
                              (view.run_record && view.run_record->stamp == recorded &&
                               view.run_record->command == command)) &&
                             (!source || requested.empty() || requested == std::set{*source});
  // So it is the same on each of the run's disks, if they are up to date.
  return {last.number + (is_a_commands && says_the_same ? 0 : 1), found.run};
}

// It begins again if another command or an attempt has come in between.
void record_anew(const storage::CheckpointFolder& folder, std::uint64_t run,
                 const storage::RunCommand& command, const std::optional<storage::Stamp>& source) {
  constexpr int kMostTries = 100;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const storage::Listing before = folder.list();
    const storage::AttemptId attempt{next_attempt(folder, command, source).number, run};
    const storage::Stamp stamp = stamp_of(attempt, storage::RunState::open);
    try {
      if (source) storage::request_going_back(*source, folder, run, attempt);
      const storage::DiskName disk = folder.claim(run, attempt).disk;
      storage::with_room(folder.files(), run, [&] {
        launch::InputMark::write(folder.files(), {.since = attempt.number});
      });
      folder.write_run_record({run, stamp, command}, disk);
      if (folder.read_run_record(stamp).command == command &&
          (!source || folder.requested_checkpoints() == std::set{*source})) {
        return;
      }
    } catch (const std::runtime_error&) {
      const storage::Listing now = folder.list();
      if (now.newest_claim <= attempt && now.disk == before.disk) throw;
    }
  }
  throw std::runtime_error("other commands keep changing " + folder.path().string());
}

// The run's record comes last. So if the power fails before, the same command can be repeated.
void record_first(const storage::CheckpointFolder& folder, std::uint64_t run,
                  const storage::RunCommand& command,
                  const std::optional<storage::OpenCheckpoint>& source) {
  const storage::AttemptId attempt{0, run};
  const storage::DiskName disk = folder.claim(run, attempt).disk;
  if (source) storage::begin_run_from(*source, folder, attempt);
  if (!source) folder.write_record({.run = run, .stamp = {attempt}, .disk_sets = {{disk}}}, disk);
  folder.write_run_record({run, stamp_of(attempt, storage::RunState::open), command}, disk);
}

void check_going_on(const storage::CheckpointFolder& folder, const launch::JobSpec& job,
                    const std::optional<storage::Stamp>& source) {
  launch::DiskView view;  // A record that cannot be read here may be whole on another disk.
  launch::read_into(view, folder, nullptr, false);
  if (!source) return require_fit(view.report.brief, job, was_torus(view.run_record));
  if (const auto description = storage::description_on(folder, *source))
    return require_fit(*description, job);
  if (job.cluster.hosts.empty() && view.record && view.record->disk_sets.size() == 1 &&
      view.record->disk_sets[0].size() == 1) {
    throw std::invalid_argument(
        fmt::format("--source: {} is the run's only disk, and has no {}. Nothing was changed",
                    folder.path().string(), storage::checkpoint_name(*source)));
  }
}

void tell_of_requests(const storage::CheckpointFolder& folder) {
  for (const storage::BackRequest& request : storage::requests_on(folder)) {
    fmt::print("It is asked to go back to {}, {}. Every machine needs that --source.\n",
               storage::checkpoint_name(request.checkpoint),
               request.description ? "which this disk holds" : "which this disk lacks");
  }
}

}  // namespace

void add_resume_options(CLI::App& command, launch::JobSpec& job) {
  job.named = std::make_shared<launch::NamedRun>();
  job.restarts = launch::kRestartsInANamedRun;
  command.get_option("--restarts")->default_val(job.restarts);
  command.get_option("--patience")->default_str("for ever");
  command
      .add_option("--attempts", job.named->most_fruitless_attempts,
                  "Give up once so many attempts in a row have failed early, or saved nothing.")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--prepare", job.named->prepare,
                  "With --mpi: runs before each attempt, chooses the restart files, and prints "
                  "their step.")
      ->type_name("COMMAND")
      ->needs("--mpi");
  command
      .add_option("--verdicts", job.named->verdicts,
                  "A folder in which to leave an empty file, named by the run's exit code.")
      ->envname("GRIDCAST_VERDICTS")
      ->group("");
  add_time(command, "--give-up-after", job.named->give_up_after,
           "How long an attempt may lack a majority, before the next begins from disk.");
}

void name_the_run(launch::JobSpec& job) {
  launch::NamedRun& named = *job.named;
  if (config::given_text(job.settings, "checkpoints").empty()) job.settings["checkpoints"] = "disk";
  const config::Settings settings = config::read_settings(job.settings);
  if (settings.job_name.empty() || settings.checkpoint_folder.empty())
    throw std::invalid_argument("a named run needs a --job-name and a --checkpoint-folder");
  if (!settings.checkpoints_on_disk)
    throw std::invalid_argument("checkpoints: a named run keeps them on `disk`");
  if (settings.rejoin != config::RunId::none)
    throw std::invalid_argument("rejoin: `gridcast resume` finds the run by its name");
  if (job.mpi != launch::MpiHost::none && !settings.archive.empty())
    throw std::invalid_argument("archive: with --mpi, the restart files are the program's own");
  named.command = {settings.job_name, job.program, {}};
  for (const char* setting : kRecordedSettings) {
    if (std::string text = config::given_text(job.settings, setting); !text.empty())
      named.command.settings[setting] = std::move(text);
  }
  if (job.mpi != launch::MpiHost::none) named.command.settings["mpi"] = name_of(job.mpi);
  if (!named.prepare.empty()) named.command.settings["prepare"] = named.prepare;
  named.command_in_first_form = named.command;
  // --wiring turns emulation off too, unless a flag says otherwise.
  const bool is_emulated =
      settings.emulate && (job.cluster.wiring.empty() || job.settings.contains("emulate"));
  named.command.settings[launch::NamedRun::kLinks] = is_emulated ? "emulated" : "real";
  named.folder =
      std::filesystem::absolute(settings.checkpoint_folder / "").lexically_normal().parent_path();
  named.lost_disks = settings.lost_disks;
  // Ranks must use this very folder, wherever their script goes. They hear of lost disks from the
  // attempt, since a machine that joins later may not have been told.
  job.settings["checkpoint-folder"] = named.folder;
  job.settings["lost-disks"] = "false";
}

void create_run(const launch::JobSpec& job, bool from_checkpoint,
                const std::vector<std::string>& sources) try {
  const Source source(sources);
  const launch::NamedRun& named = *job.named;
  launch::refuse_if_in_use_here(named);
  const storage::CheckpointFolder folder(named.folder);
  const storage::Listing found = folder.examine();
  // Parts with no more than this are of a `create` with a source that was cut short.
  const bool is_used = found.newest_run_record != storage::Stamp() ||
                       found.newest_claim.number > 0 || found.newest_record.attempt.number > 0 ||
                       (found.checkpoints > 0 && (source.folders.empty() || found.run == 0));
  if (is_used && !source.folders.empty()) {
    throw std::invalid_argument(fmt::format(
        "{} holds a run already, and nothing was changed. A --source that is a folder begins a new "
        "run, in another --checkpoint-folder. To go back within this one, give a checkpoint's name",
        named.folder.string()));
  }
  if (is_used && !from_checkpoint) {
    throw std::invalid_argument(fmt::format(
        "{} holds a run already, and nothing was changed. Use `gridcast resume`, or another "
        "folder, or --from-checkpoint to go on from its checkpoint with this command",
        named.folder.string()));
  }
  if (!is_used && found.holds_backup && source.folders.empty())
    throw std::invalid_argument(
        fmt::format("{} {}", named.folder.string(), storage::kHoldsABackup));
  if (from_checkpoint && source.folders.empty() && (!is_used || found.run == 0))
    throw std::invalid_argument("--from-checkpoint: " + named.folder.string() + " holds no run");

  const std::uint64_t run = found.run != 0 ? found.run : storage::random_name();
  if (is_used) {
    const auto older = storage::CheckpointFolder::checkpoint_in(source.name);
    check_going_on(folder, job, older);
    record_anew(folder, run, named.command, older);
    tell_of_requests(folder);
  } else {
    std::optional<storage::OpenCheckpoint> copied;
    if (!source.folders.empty()) copied = open_and_hold(source, job);
    record_first(folder, run, named.command, copied);
    if (copied) fmt::print("It begins from a copy of {}.\n", copied->found().name());
  }
  fmt::print(
      "The run {} is recorded in {}. Now run this command on every machine, with `resume` in place "
      "of `create{}`.\n",
      named.command.name, named.folder.string(),
      from_checkpoint ? (sources.empty() ? " --from-checkpoint" : " --from-checkpoint --source ...")
                      : "");
} catch (const std::runtime_error& error) {
  // So that a disk that fails to record a source is not taken for a wrong name.
  if (!sources.empty()) throw;
  throw std::invalid_argument(error.what());
}

void allow_a_descriptor_for_each_part() {
  rlimit files{};
  if (::getrlimit(RLIMIT_NOFILE, &files) != 0) return;
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

int conclude_attempt(launch::NamedRun& named, const launch::Ending& ending,
                     const launch::RankEnds& ends, bool has_finished, bool reports) {
  std::vector<launch::RankDeath> deaths;
  for (const launch::RankFailure& death : ends.deaths())
    deaths.push_back({death.code, death.story});
  const auto [code, news] =
      launch::conclusion_of(named, ending, deaths, has_finished, Time::clock::now());
  // For tools/gridcast-resume.sbatch. A launcher that is interrupted or killed never comes here.
  if (code != launch::kTryAgain && !named.verdicts.empty())
    std::ofstream(named.verdicts / std::to_string(code)).close();
  if (named.state == storage::RunState::finished && !named.verdicts.empty())
    std::ofstream(named.verdicts / "finished").close();
  if (reports && !news.empty())
    fmt::print(stderr, "gridcast: run {} {}\n", named.command.name, news);
  return code;
}

void tell_those_away_of_end(const launch::NamedRun& named) {
  if (!named.letter) return;
  std::vector<std::string> hosts;
  for (const auto& [host, port] : named.letter->ports) hosts.push_back(host);
  // systemd kills whatever a service's main process leaves behind. But one that stayed after a
  // pause could not be started again.
  const char* const service = std::getenv("SYSTEMD_EXEC_PID");
  if (service == nullptr || std::to_string(::getpid()) != service ||
      named.state == storage::RunState::open) {
    return launch::send_messenger_with(*named.letter);
  }
  fmt::print(stderr, "gridcast: staying for up to a day, to tell {}\n", launch::first_few(hosts));
  launch::listen_for_stop_while_finishing(nullptr);
  launch::LauncherProcess::count_as_ended();
  launch::deliver(*named.letter);
}

Action define_messenger(CLI::App& /*command*/) {
  return [] {
    launch::deliver_letter_in_standard_input();
    return 0;
  };
}

}  // namespace gridcast::cli
