#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "cli/named_run.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "launch/files/event_log.hpp"
#include "launch/files/spool.hpp"
#include "launch/host/named_run.hpp"
#include "launch/job_host.hpp"
#include "launch/mpi/variables.hpp"
#include "launch/process/child.hpp"
#include "launch/process/rank_ends.hpp"
#include "observe/story.hpp"
#include "workload/workload.hpp"

namespace gridcast::cli {
namespace {

struct RunOptions {
  launch::JobSpec job;
  RandomFaultOptions random;
  std::filesystem::path faults;
  std::filesystem::path event_log;
  bool follows_an_attempt = false;
  bool unlabelled = false;
  bool needs_every_rank = false;
};

// A plain MPI program that `mpirun` did not start is a job of one rank, so each copy would do all
// of the work and end well. An executable names the libraries that it needs near its beginning.
void warn_of_plain_mpi(const std::string& program) {
  constexpr std::streamsize kBeginning = 1 << 20;
  std::string bytes(kBeginning, '\0');
  std::ifstream(launch::find_program(program), std::ios::binary).read(bytes.data(), kBeginning);
  const auto needs = [&](const std::string& library) {
    return bytes.find('\0' + library) != std::string::npos;
  };
  if (!bytes.starts_with("\177ELF") || !needs("libmpi") || needs("libgridcast.so")) return;
  fmt::print(
      stderr,
      "gridcast: {} is an MPI program, and each copy will be an MPI job of one rank. For one "
      "job, add --mpi openmpi or --mpi mpich (docs/mpi-models.md)\n",
      program);
}

bool output_and_errors_are_one_file() {
  struct stat out {};
  struct stat errors {};
  return ::fstat(STDOUT_FILENO, &out) == 0 && ::fstat(STDERR_FILENO, &errors) == 0 &&
         out.st_dev == errors.st_dev && out.st_ino == errors.st_ino;
}

class Run : public launch::LauncherObserver {
 public:
  explicit Run(const RunOptions& options)
      : options_(options), log_(options.event_log), launcher_(options.job, *this) {}

  int run() {
    if (!options_.faults.empty()) {
      for (const auto& due : workload::read_fault_file(options_.faults, options_.job.map)) {
        launch::require_possible(due.fault.kind, emulated());
        launcher_.strike_at(due.after, due.fault);
      }
    }
    if (options_.random.wanted)
      launcher_.strike_at_random(options_.random.mix_for(emulated()), options_.random.count);
    const launch::Ending ending = launcher_.run();
    if (!options_.job.named || ending.signal != 0) return conclude(ending);
    if (ends_.saw_finish()) options_.job.named->failure_after_finish = failure_after_finish(ending);
    return conclude_attempt(*options_.job.named, ending, ends_, has_finished(),
                            launcher_.reports());
  }

  bool has_finished() const override {
    if (ends_.saw_finish()) return options_.job.named || ends_.failures().empty();
    return std::cmp_equal(ends_.finished(), options_.job.ranks().size());
  }

  void beginning(bool job_is_new) override {
    log_.beginning(job_is_new && !options_.follows_an_attempt);
  }

  void started(const launch::ProcessInfo& process) override {
    if (!began_) began_ = std::chrono::steady_clock::now();
    log_.started(process);
    ends_.started(process.rank);
  }

  void wrote(const launch::ProcessInfo& process, launch::OutputStream stream,
             std::string_view line) override {
    print(process, stream, line, true);
  }

  void wrote_part(const launch::ProcessInfo& process, launch::OutputStream stream,
                  std::string_view part) override {
    print(process, stream, part, false);
  }

  void wrote_last(const launch::ProcessInfo& process, launch::OutputStream stream,
                  std::string_view line) override {
    // Only if whatever follows there is sure to pass through print().
    const bool is_exact = options_.unlabelled && stream == launch::OutputStream::out &&
                          !launcher_.output_is_joined() && !output_and_errors_are_one_file();
    print(process, stream, line, !is_exact);
    if (!is_exact) return;
    amid_output_.reset();
    owes_newline_ = true;
  }

  bool has_room(launch::OutputStream stream) const override {
    return launch::spool_has_room(stream == launch::OutputStream::out ? STDOUT_FILENO
                                                                      : STDERR_FILENO);
  }

  void ended(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    log_.ended(process, exit);
    ends_.ended(exit);
    if (exit.lost_its_rank) {
      if (exit.wish == Wish::retire && options_.job.ranks().process(process.number).slot == 0) {
        return say(fmt::format("node {0} has retired. `gridcast restart {0}` brings it back",
                               index(process.node)));
      }
      if (!exit.restarting || exit.expected) return;
      return say(
          fmt::format("node {} {}, and is being restarted as a spare", index(process.node),
                      exit.wish == Wish::stay ? "had been left out" : "has given its ranks back"));
    }
    if (exit.status() == 0 && exit.restarting && !exit.expected) {
      return say(fmt::format("{} exited with a call open, and is being restarted", process.name()));
    }
    if (exit.may_restart && exit.status() == 0) {
      say(fmt::format("{} exited without leaving, and will be restarted if the job goes on",
                      process.name()));
    }
    if (exit.never_got_back) say(story_of(process, exit.describe() + " before it had rejoined"));
    if (exit.status() != 0) return exit.expected ? void() : failed(process, exit, exit.describe());
    if (options_.job.fail_fast && exit.had_a_call_open && !exit.expected) {
      return failed(process, exit, "exited with a call open");
    }
    // A program may exit with 0 on SIGTERM, and its run must then go on.
    // So may a script whose program is away.
    const launch::NamedRun* named = options_.job.named.get();
    if (named == nullptr ||
        !(exit.expected || exit.had_not_left || (named->has_checkpoint && !exit.had_left)))
      ends_.succeeded(process, exit, story_of(process, kWasMissed));
  }

  void found_dead(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    failed(process, exit, kWasMissed);
  }

  void restarted_in_vain(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    failed(process, exit, exit.describe() + ", and did not come back in time");
  }

  void striking(const launch::Fault& fault) override {
    log_.striking(fault);
    if (launcher_.reports()) say(fault.describe());
  }

  void idle() override {
    if (std::string line = ends_.successes(); !line.empty()) launcher_.publish(std::move(line));
  }

  void stands_still() override { idle(); }

  bool awaits_no_rank() const override {
    const Rank ranks = options_.job.ranks().size();
    for (Rank rank = 0; rank < ranks; ++rank) {
      if (!ends_.is_done_with(rank)) return false;
    }
    return true;
  }

  void heard(std::size_t machine, std::string_view line) override {
    const std::optional<launch::RankFailure> failure = ends_.hear(machine, line);
    if (!failure || failure->restarting) return;
    // What is heard before the start is old: this machine has come back.
    const bool is_news =
        began_ && (machine == launcher_.machine() || !launcher_.output_is_joined());
    if (is_news && ++failures_told_ <= kFailuresTold) say(failure->story);
  }

 private:
  std::string failure_after_finish(const launch::Ending& ending) const {
    if (const auto failures = ends_.failures(); !failures.empty()) return failures.front().story;
    return ending.order && ending.order->ends_only_an_attempt() ? ending.order->why : "";
  }

  std::string story_of(const launch::ProcessInfo& process, std::string_view how) const {
    return fmt::format("{} on {} {}", process.name(),
                       observe::describe_node(options_.job.map.shape(), process.node, hosts_), how);
  }

  void failed(const launch::ProcessInfo& process, launch::Exit exit, const std::string& how) {
    // If its node is missed and not restarted, the rank that it was killed with is found dead.
    const bool follows_another = exit.may_restart && exit.status() != 0;
    if (exit.status() == 0) exit.code = 1;
    const std::string story = story_of(process, how);
    const bool ends_the_others = options_.job.fail_fast && !follows_another && !exit.restarting &&
                                 !exit.finishes.has_finished();
    launcher_.publish(ends_.failed(process, exit, story, ends_the_others));
    if (exit.restarting) return say(story + ", and is being restarted");
    if (ends_the_others) launcher_.stop();
  }

  bool emulated() const {
    const launch::JobSpec& job = options_.job;
    const auto asked = job.settings.find("emulate");
    if (asked != job.settings.end()) return config::parse_switch(asked->second);
    return job.cluster.wiring.empty() && config::read_settings(job.settings).emulate;
  }

  static constexpr std::size_t kFailuresTold = 10;
  static constexpr const char* kWasMissed = "exited without leaving, while the others went on";

  // Another rank's line cannot wait for a long one's end, which may in turn be waiting for that
  // rank.
  void print(const launch::ProcessInfo& process, launch::OutputStream stream, std::string_view text,
             bool ends_line) {
    const bool is_out = stream == launch::OutputStream::out;
    std::FILE* out = is_out ? stdout : stderr;
    if (is_out && std::exchange(owes_newline_, false)) fmt::print(out, "\n");
    const std::optional<launch::ProcessInfo> unfinished = std::exchange(
        is_out ? amid_output_ : amid_errors_, ends_line ? std::nullopt : std::optional(process));
    const bool goes_on = unfinished && unfinished->number == process.number;
    if (unfinished && !goes_on) {
      fmt::print(out, "\n");
      say(fmt::format("{}'s line of over 16 MiB is broken here, for one of {}'s",
                      unfinished->name(), process.name()));
    }
    const std::string label =
        options_.unlabelled || goes_on ? "" : fmt::format("[{}] ", process.label());
    fmt::print(out, "{}{}{}", label, text, ends_line ? "\n" : "");
  }

  void say(const std::string& news) const {
    const Time now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> elapsed = now - began_.value_or(now);
    fmt::print(stderr, "gridcast: {:.2f} s: {}\n", elapsed.count(), news);
  }

  // Temporary state folders are about to go, and the flight recordings with them.
  void begin_story() const try {
    const auto lines =
        observe::tell_story(observe::load_recordings({&launcher_.state(), 1}).readable, hosts_);
    for (std::size_t line = 0; line < std::min(lines.size(), kFailuresTold); ++line) {
      fmt::print(stderr, "gridcast: {}\n", lines[line]);
    }
    if (lines.size() > kFailuresTold) {
      fmt::print(stderr, "gridcast: for the whole story, use --state and then `gridcast story`\n");
    }
  } catch (const std::filesystem::filesystem_error& error) {
    fmt::print(stderr, "gridcast: the story cannot be told: {}\n", error.what());
  }

  int conclude(const launch::Ending& ending) {
    if (ending.signal != 0) return kBySignal + ending.signal;
    const auto fail = [this](int code, const std::string& reason) {
      if (launcher_.reports()) fmt::print(stderr, "gridcast: {}\n", reason);
      return code;
    };
    const int code = ending.trouble().empty() ? 0 : fail(1, ending.trouble());
    const bool is_out_of_spares =
        ending.order && ending.order->kind == bootstrap::StopOrder::Kind::out_of_spares;
    if (ending.order && !is_out_of_spares) return ending.order->code;
    // Spares have then made good whatever was lost.
    const RankTable ranks = options_.job.ranks();
    if (ranks.holders().has_spares() && has_finished() && !is_out_of_spares) return 0;
    if (ends_.saw_finish() && has_finished()) return 0;
    const bool is_lost_by_deaths =
        !ends_.saw_finish() &&
        (is_out_of_spares || (!ending.stranded.empty() && !ending.had_finished));
    if (const auto deaths = ends_.deaths(); is_lost_by_deaths && !deaths.empty()) {
      return fail(deaths.front().code, "first, " + deaths.front().story);
    }
    if (const auto failures = ends_.failures(); !failures.empty()) {
      if (options_.job.state.empty() && launcher_.reports()) begin_story();
      return fail(failures.front().code,
                  fmt::format("{} failed; first, {}", observe::counted(failures.size(), "rank"),
                              failures.front().story));
    }
    if (code != 0) return code;
    if (!ends_.any_finished()) return fail(1, "faults left no rank to finish");
    if (!options_.needs_every_rank || has_finished()) return 0;
    return fail(1, fmt::format("the job is unfinished: only {} of its {} ranks exited with 0",
                               ends_.finished(), ranks.size()));
  }

  const RunOptions& options_;
  launch::EventLog log_;
  launch::Launcher launcher_;
  observe::Hosts hosts_ = launcher_.hosts();
  std::optional<Time> began_;
  launch::RankEnds ends_;
  std::size_t failures_told_ = 0;
  // The rank whose line has been printed only in part.
  std::optional<launch::ProcessInfo> amid_output_;
  std::optional<launch::ProcessInfo> amid_errors_;
  bool owes_newline_ = false;  // To standard output, but only if more follows.
};

std::shared_ptr<RunOptions> add_run_options(CLI::App& command) {
  auto options = std::make_shared<RunOptions>();
  command.add_option("program", options->job.program, "With its arguments, after --.")->required();
  command.positionals_at_end();
  // Gains output just as the program wrote it. Off so that each line says whose it is. Turn it on
  // when another program reads the output. Nothing was measured, and it has no journal entry.
  command.add_flag("--no-labels", options->unlabelled, "Do not put [RANK] before each line.");
  // Gains an end at the first failure, as under mpirun. Off because the other ranks can go on
  // without a dead one. Turn it on for a program that cannot. The time saved was not measured. See
  // journal/bugs/fail-fast-ignores-a-death-with-zero.md.
  command.add_flag("--fail-fast", options->job.fail_fast, "End the job once any rank fails.");
  command
      .add_option_function<std::string>(
          "--mpi",
          [&job = options->job](const std::string& name) {
            job.mpi = name == "openmpi" ? launch::MpiHost::openmpi : launch::MpiHost::mpich;
          },
          "Start an MPI program as one job, whose messages Gridcast carries.")
      ->check(CLI::IsMember({"openmpi", "mpich"}));
  const auto point_to_grid = [](const std::string& /*count*/) {
    throw std::invalid_argument("the grid sets the number of ranks: for 6, use --grid 2x3");
  };
  command.add_option_function<std::string>("-n,--np", point_to_grid)->group("");  // As for mpirun.
  add_grid_options(command, options->job);
  add_job_options(command, options->job);
  add_standby_option(command, options->job);
  command.add_option("--faults", options->faults, "A TOML file of [[fault]] tables.")
      ->group("Faults");
  add_random_fault_options(command, options->random);
  command
      .add_option("--event-log", options->event_log, "Write faults, starts and ends as JSON lines.")
      ->group("Faults");
  return options;
}

void check_mpi(const launch::JobSpec& job) {
  if (!job.named && job.restarts > 0) {
    throw std::invalid_argument(
        "--restarts: an MPI job ends with any of its ranks. To go on, make it a named run");
  }
  if (job.map.dead_nodes().size() > job.map.holders().spares().size()) {
    throw std::invalid_argument(
        "--mpi: such a job needs every rank, so a node that is declared dead needs a spare");
  }
  if (std::ranges::count(job.program, ":") > 0) {
    throw std::invalid_argument(
        "--mpi starts one program, and would not take `:` as mpirun does. For several, give "
        "--programs-differ and a script that chooses by OMPI_COMM_WORLD_RANK or PMI_RANK");
  }
  launch::mpi_variables(job.mpi);  // These two say what this installation lacks.
  if (job.mpi == launch::MpiHost::openmpi) launch::pmix_program();
}

void check_and_complete(RunOptions& options) {
  const config::Settings settings = config::read_settings(options.job.settings);
  if (options.job.mpi != launch::MpiHost::none) options.job.fail_fast = false;  // It always does.
  const bool moves_ranks = settings.keeps_checkpoints && settings.spares.has_spares();
  if (settings.timeouts.retire_below > 0 && !moves_ranks) {
    throw std::invalid_argument(
        "retire-below: a node retires in a save, so the job needs `checkpoints` and `spares`");
  }
  if (settings.timeouts.checkpoint_window && !settings.keeps_checkpoints) {
    throw std::invalid_argument("checkpoint-window: the job needs `checkpoints` too");
  }
  if (options.job.fail_fast && settings.spares.has_spares()) {
    throw std::invalid_argument(
        "--fail-fast would end the job before any spare took over: leave out one of the two");
  }
  // With no `checkpoints` here, the program may still choose `disk` as it joins.
  if (settings.keeps_checkpoints && !settings.checkpoints_on_disk &&
      !settings.checkpoint_folder.empty()) {
    fmt::print(stderr, "gridcast: nothing is saved in {}, since `checkpoints` is not `disk`\n",
               settings.checkpoint_folder.string());
  }
  options.needs_every_rank = settings.keeps_checkpoints || settings.spares.has_spares() ||
                             options.job.mpi != launch::MpiHost::none;
  options.job.map = settings.first_map();
  options.job.ranks_per_node = static_cast<int>(settings.ranks_per_node);
  if (options.job.state.empty()) options.job.state = settings.state;
  options.job.terminal_output = true;
  if (options.job.mpi != launch::MpiHost::none) {
    check_mpi(options.job);
  } else if (options.job.map.shape().size() * settings.ranks_per_node > 1) {
    warn_of_plain_mpi(options.job.program.front());
  }
}

int run_job(RunOptions options) {
  return launch::JobHost(options.job).run([&](const launch::JobSpec& job) {
    options.job = job;
    const int code = Run(options).run();
    options.follows_an_attempt = true;
    return code;
  });
}

}  // namespace

Action define_run(CLI::App& command) {
  return [options = add_run_options(command)] {
    check_and_complete(*options);
    return run_job(*options);
  };
}

// It takes all that `resume` does, so that the two commands differ in one word.
Action define_create(CLI::App& command) {
  const auto options = add_run_options(command);
  add_resume_options(command, options->job);
  const CLI::Option* adopts =
      command.add_flag("--from-checkpoint")
          ->description("Record this command for the run in the folder, even one that has ended.");
  const auto sources = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--source", *sources,
                  "Go back to the checkpoint of this name, on each of the run's disks. Or begin a "
                  "new run from the checkpoint in this folder, such as an archive or a copy.")
      ->type_name("NAME|FOLDER")
      ->allow_extra_args(false)
      ->needs("--from-checkpoint");
  return [options, adopts, sources] {
    name_the_run(options->job);
    check_and_complete(*options);
    launch::find_program(options->job.program.front());  // Before a typo is in the record.
    create_run(options->job, adopts->count() > 0, *sources);
    return 0;
  };
}

Action define_resume(CLI::App& command) {
  const auto options = add_run_options(command);
  add_resume_options(command, options->job);
  return [options, patience = command.get_option("--give-up-after")] {
    if (options->job.mpi != launch::MpiHost::none && patience->count() == 0)
      options->job.named->give_up_after = launch::kMpiGivesUpAfter;
    name_the_run(options->job);
    check_and_complete(*options);
    const int last_code = run_job(*options);
    tell_those_away_of_end(*options->job.named);
    return last_code;
  };
}

}  // namespace gridcast::cli
