#include "launch/launcher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>
#include <set>

#include "launch/capacity.hpp"
#include "launch/gossip_log.hpp"
#include "launch/job_locator.hpp"
#include "launch/local_processes.hpp"
#include "launch/rerun.hpp"
#include "launch/return_check.hpp"
#include "launch/spool.hpp"
#include "os/machine.hpp"

namespace gridcast::launch {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kGrace = std::chrono::seconds(2);  // Between asking to end, and SIGKILL.
// For the others to hear how this machine's share ended. By then they would take it for lost.
constexpr Duration kLongestFarewell = std::chrono::seconds(15);
// Launchers of no run cannot tell one command from the next. So those that end without one stay
// this long, which is well beyond their farewells, before a script can start its next command.
constexpr Duration kLeastStayWithoutARun = 2 * kGrace;
// A waiting launcher that has been silent for this long, which is several beats, may be dead.
constexpr std::size_t kMaybeDeadTicks = 60;
constexpr std::size_t kTendTicks = 2;
constexpr std::size_t kCensusTicks = 10;
// When to say which machines are awaited: after 2 s, and then every 20.
constexpr std::size_t kFirstReminderTick = 40;
constexpr std::size_t kReminderTicks = 400;
// For word from other machines that the job has had its first map after all.
constexpr std::size_t kDeserterTicks = 30;
// A rank that died inside join() may have voted first, so that map may still be on its way.
constexpr std::size_t kDeadJoinerTicks = 200;

std::size_t checked_size(const JobLayout& layout) {
  check_capacity(layout.ranks.size());
  return layout.ranks.size();
}

config::SettingTexts write_files(const JobSpec& job, const JobLayout& layout,
                                 const ScratchFolder& scratch) {
  const std::filesystem::path& given = job.cluster.key_file;
  if (given.empty() && layout.machines.size() > 1) {
    throw std::invalid_argument(
        "several machines or tasks need the same --key-file; make one with: "
        "(umask 077; head -c 32 /dev/urandom > job.key)");
  }
  // Ranks read copies, so that restarts still work if the user's files are replaced.
  const std::filesystem::path key = scratch.folder() / "key";
  if (given.empty()) {
    config::Key::create_file(key);
  } else {
    config::Key::read(given);
    std::filesystem::copy_file(given, key);
  }
  const std::filesystem::path addresses = scratch.folder() / "addresses";
  config::write_addresses(addresses, layout.addresses);
  config::SettingTexts files = {{"key-file", key},
                                {"addresses", addresses},
                                {"mailbox", scratch.folder()},
                                {"job-name", layout.job_name}};
  if (const std::string settings = config::given_text(job.settings, "settings");
      !settings.empty()) {
    files["settings"] = scratch.folder() / "settings.toml";
    // /dev/null will do. A pipe is refused, since an earlier read has emptied it.
    if (std::filesystem::is_character_file(settings)) {
      files["settings"] = settings;
    } else {
      std::filesystem::copy_file(settings, files["settings"]);
    }
  }
  return files;
}

// The launcher overrides these two for its ranks, so it must heed the settings file itself.
JobSpec with_paths_from_settings(JobSpec job) {
  if (job.state.empty()) job.state = config::given_text(job.settings, "state");
  if (job.cluster.key_file.empty())
    job.cluster.key_file = config::given_text(job.settings, "key-file");
  return job;
}

// Made from the job's name too, so that a launcher of another job with the same key is not heard.
config::Key launchers_key(const config::SettingTexts& files) {
  return config::Key::read(files.at("key-file"))
      .subkey("launchers", std::as_bytes(std::span(files.at("job-name"))));
}

// Paths and addresses may differ from machine to machine, so they are left out.
std::uint64_t fingerprint(const JobSpec& job) {
  return std::hash<std::string>()(fmt::format(
      "{} {} {} {} {}", job.map.shape().describe(), config::nodes_text(job.map.live_nodes()),
      config::links_text(job.map.cuts()), job.ranks_per_node, job.terms));
}

// The program's folder may differ from machine to machine too, but not from life to life of one.
std::uint64_t command_fingerprint(const JobSpec& job, bool with_folder) {
  if (!job.terms.empty()) return 0;  // Those say all that matters.
  const std::filesystem::path program = job.program.at(0);
  return std::hash<std::string>()(fmt::format("{}\n{}",
                                              (with_folder ? program : program.filename()).string(),
                                              fmt::join(std::span(job.program).subspan(1), "\n")));
}

std::uint64_t port_fingerprint(const JobLayout& layout) {
  return std::hash<std::string>()(
      fmt::format("{} {}", os::machine_identity(), layout.machines[layout.self].address.text()));
}

bool is_stop(const std::optional<bootstrap::StopOrder>& order) {
  return order && order->code == Exit{.signal = SIGTERM}.status();
}

std::string first_few(const std::vector<std::string>& names) {
  constexpr std::size_t kMost = 32;
  if (names.size() <= kMost) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMost), ", "),
                     names.size() - kMost);
}

}  // namespace

int Exit::status() const { return signal == 0 ? code : 128 + signal; }

std::string Exit::describe() const {
  return signal == 0 ? fmt::format("exited with code {}", code)
                     : "was ended by " + observe::signal_name(signal);
}

std::string Ending::trouble() const {
  if (order) {
    return "the job was ended, because " + order->why +
           (lost.empty() ? "" : ". These machines were out of reach: " + first_few(lost));
  }
  if (!never_came.empty()) return "nothing was started, because " + never_came;
  if (too_late) return "this machine came back to a run that ended before any of its ranks got in";
  if (lost.empty()) return stranded;
  return fmt::format("{}these machines were lost, and did not come back: {}",
                     stranded.empty() ? "" : stranded + "; ", fmt::join(lost, ", "));
}

class Launcher::Parts {
 public:
  Parts(JobSpec job, LauncherObserver& observer)
      : job_(std::move(job)),
        observer_(observer),
        layout_(job_),
        scratch_(std::make_shared<ScratchFolder>(checked_size(layout_))),
        files_(write_files(job_, layout_, *scratch_)),
        share_(io_, job_, layout_, *scratch_, files_, observer),
        gossip_log_(io_, layout_, launchers_key(files_),
                    [&observer](std::size_t machine, auto line) { observer.heard(machine, line); }),
        census_(io_, layout_.addresses, config::Key::read(files_.at("key-file")), job_.map),
        returns_(io_, job_.map, layout_, config::Key::read(files_.at("key-file")), gossip_log_),
        launcher_status_{.job = fingerprint(job_),
                         .command = command_fingerprint(job_, true),
                         .command_less_folder = command_fingerprint(job_, false),
                         .port = port_fingerprint(layout_)} {
    if (layout_.machines.size() > 1) {
      accept_reruns(job_, mailbox_);
      mailbox_.leave(bootstrap::Mailbox::kSeveralMachines);
    }
    // By now the share has made the state folder, and checked who controls it.
    leave_all_directions();
    if (mailbox_.leave(bootstrap::Mailbox::kLauncherVersion))
      mailbox_.leave(bootstrap::Mailbox::kState, share_.state().string());
    mailbox_.open_stop_pipe();
    note_absent({});
  }

  const JobSpec& job() const { return job_; }
  const JobLayout& layout() const { return layout_; }
  const LocalProcesses& share() const { return share_; }
  GossipLog& gossip_log() { return gossip_log_; }

  bool reports() const {
    // A signal to every task leaves the report with the first, and so does giving up.
    const bool leaves_too = ending_.signal != 0 || !ending_.never_came.empty();
    const auto before = [&](const LauncherStatus& it, std::size_t machine) {
      return machine < layout_.self && it.beat > 0 &&
             (!gossip_log_.lost(machine) || (it.left && leaves_too));
    };
    return !layout_.tasks || machines_that(before).empty();
  }

  Ending run() {
    if (job_.spools_output) spool_standard_streams();
    for (const int signal : {SIGCHLD, SIGINT, SIGTERM}) listen_for(signal);
    if (!ignores_hangups()) listen_for(SIGHUP);
    await_signal();
    give_up_at_ = Clock::now() + job_.cluster.patience;
    tick();
    io_.run();
    signals_.clear();
    if (is_stop(ending_.order) || is_stop(mailbox_.stop_order()) || ending_.signal != 0) {
      give_up_on_stalled_readers();
    } else if (job_.spools_output) {
      stay_within_reach_of_stop();
    }
    if (!refusal_.empty()) throw std::invalid_argument(refusal_);
    return ending_;
  }

  // Delays count from when the processes start, which is at one time on all machines.
  void after(Duration delay, std::function<void()> action) {
    if (phase_ == Phase::gathering) return postponed_.push_back({delay, std::move(action)});
    at(Clock::now() + delay, [this, action = std::move(action)] {
      if (phase_ == Phase::running) action();
    });
  }

  void strike(const Fault& fault) {
    if (launcher_status_.stopped) return;
    observer_.striking(fault);
    share_.strike(fault);
    if (fault.kind == FaultKind::pause) after(fault.duration, [=, this] { share_.resume(fault); });
  }

  void strike(const Fault& fault, Time due) {
    if (!gossip_log_.came_back() || due >= started_at_) return strike(fault);
    observer_.missed(fault);
    if (strikes_links(fault.kind) && !passes(fault.kind)) share_.strike(fault);
  }

  // Timers that are due together fire in any order, so each is a nanosecond after the one before.
  void strike_at(Duration age, const Fault& fault) {
    if (fault.kind == FaultKind::restart) ++restarts_due_;
    if (fault.kind == FaultKind::kill || fault.kind == FaultKind::restart) share_.expect_kills();
    after({}, [=, this, place = Duration(faults_timed_++)] {
      const Time due = run_began() + age;
      at(due + place, [=, this] {
        if (fault.kind == FaultKind::restart) --restarts_due_;
        if (phase_ == Phase::running) strike(fault, due);
      });
    });
  }

  bool catching_up() const { return gossip_log_.came_back() && phase_ == Phase::gathering; }
  Time run_began() const { return gossip_log_.came_back() ? gossip_log_.began() : started_at_; }

  // Times are kept from the first, so that machines do not drift apart.
  void strike_next(const std::shared_ptr<RandomFaults>& faults, Time previous) {
    share_.expect_kills();
    std::optional<TimedFault> next = faults->next();
    if (!next) return;
    const Time due = previous + next->after;
    after(due - Clock::now(), [this, faults, due, fault = std::move(next->fault)] {
      if (fault.kind == FaultKind::heal || !share_.finishing()) strike(fault, due);
      strike_next(faults, due);
    });
  }

  void stop() {
    if (std::exchange(launcher_status_.stopped, true)) return;
    end_processes(SIGTERM);
  }

 private:
  enum class Phase : std::uint8_t { gathering, running, closing };

  std::string run_name() const { return launch::run_name(layout_.job_name, gossip_log_.run()); }

  // The command may yet wait for its reader for ever, and `gridcast stop` finds it by this folder.
  void stay_within_reach_of_stop() {
    refuse_reruns(mailbox_);
    mailbox_.forget_stop_order();  // That of an abort would stand in the way.
    listen_for_stop_while_finishing(
        [folder = scratch_, mailbox = std::make_shared<bootstrap::Mailbox>(std::move(mailbox_))] {
          return mailbox->stop_order().has_value();
        });
  }

  void leave_all_directions() const {
    const std::filesystem::path& own = scratch_->folder();
    const std::filesystem::path& key = job_.cluster.key_file;
    leave_directions(own, layout_.addresses, files_.at("key-file"), own, run_name());
    leave_directions(share_.state(), layout_.addresses, key.empty() ? key : absolute(key), own,
                     run_name());
  }

  void at(Time time, std::function<void()> action) {
    auto timer = std::make_shared<asio::steady_timer>(io_, time);
    timer->async_wait([timer, action = std::move(action)](asio::error_code) { action(); });
  }

  // Whoever started this process may have left the signal blocked.
  void listen_for(int signal) {
    signals_.add(signal);
    sigset_t one;
    ::sigemptyset(&one);
    ::sigaddset(&one, signal);
    ::pthread_sigmask(SIG_UNBLOCK, &one, nullptr);
  }

  void await_signal() {
    signals_.async_wait([this](asio::error_code error, int signal) {
      if (error) return;
      await_signal();
      children_ended_ = true;
      if (signal == SIGCHLD) return;
      if (signal == SIGINT && ending_.signal == 0 && phase_ == Phase::running &&
          layout_.machines.size() > 1 && !layout_.tasks) {
        tell("only this machine leaves the job. To end it all, run `gridcast stop` on any other");
      }
      end_processes(ending_.signal == 0 ? signal : SIGKILL);
      ending_.signal = signal;
    });
  }

  void end_processes(int signal) {
    share_.end(signal);
    at(Clock::now() + kGrace, [this] { share_.end(SIGKILL); });
  }

  void tick() {
    ++ticks_;
    // First, so that the ends that follow an abort are known to be no failures of their own.
    if (phase_ != Phase::closing) take_orders();
    // Once a tick at most: thousands of processes may end at once, and each time all are looked at.
    if (std::exchange(children_ended_, false) || share_.holds_an_end()) share_.collect();
    if (phase_ == Phase::gathering) gather();
    if (phase_ == Phase::running) supervise();
    // Should this launcher be ended now, only those that have answered are known to have its order.
    const bool may_end_early = ending_.order && (phase_ == Phase::running || ending_.signal != 0);
    note_absent(machines_that([&](const LauncherStatus& it, auto at) {
      const bool is_untold = left_untold_ || (may_end_early && !it.stopped && at != layout_.self);
      return !it.idle && !it.left && (it.beat == 0 || gossip_log_.lost(at) || is_untold);
    }));
    gossip_log_.tick();
    const bool has_closed =
        phase_ == Phase::closing && (gossip_log_.finished() || farewell_is_over());
    if (has_closed && holds_back_the_next_command()) {
      gossip_log_.fall_silent();
    } else if (has_closed) {
      gossip_log_.deliver();
      // Then the others have ended with 1, or will.
      if (saw_the_end_ && ending_.lost.empty() && gossip_log_.was_given_up()) {
        ending_.lost = {layout_.machines[layout_.self].name + " (this one, which was frozen)"};
      }
      return io_.stop();
    }
    at(Clock::now() + GossipLog::kTick, [this] { tick(); });
  }

  bool farewell_is_over() const {
    const bool hurried = ending_.signal != 0 || gossip_log_.run() == RunId::none;
    return Clock::now() > closed_at_ + (hurried ? kGrace : kLongestFarewell);
  }

  // mpirun and Slurm wait for all tasks anyway.
  bool holds_back_the_next_command() const {
    const auto has_met = [this](const LauncherStatus& it, std::size_t machine) {
      return machine != layout_.self && it.beat > 0;
    };
    return !run_has_begun() && ending_.signal == 0 && !layout_.tasks &&
           Clock::now() < closed_at_ + kLeastStayWithoutARun && !machines_that(has_met).empty();
  }

  void take_orders() {
    if (!launcher_status_.stopped) launcher_status_.order = mailbox_.stop_order();
    for (const LauncherStatus& launcher_status : gossip_log_.launcher_statuses()) {
      const std::optional<bootstrap::StopOrder>& order = launcher_status.order;
      if (order && (!launcher_status_.order || order->precedes(*launcher_status_.order))) {
        launcher_status_.order = order;
      }
    }
    ending_.order = launcher_status_.order;
    if (launcher_status_.order && !launcher_status_.stopped && !gossip_log_.note_stop()) {
      tell(fmt::format(
          "warning: no note of this stop can be left in {}. Before the next job, see that this one "
          "has ended on every machine",
          ScratchFolder::parent().string()));
    }
    if (launcher_status_.order) stop();
    if (ending_.signal != 0) return;
    if (!came_back_in_vain()) {
      answer_reruns(mailbox_, [this] {
        return phase_ == Phase::running ? share_.restart_the_ended() : std::vector<NodeId>();
      });
    } else if (take_rerun(mailbox_)) {
      tell(
          "none of this launcher's ranks got in, so it gives way to the command that was run "
          "again");
      end_processes(SIGTERM);
      ending_.signal = SIGTERM;
    }
  }

  // Its settings or its environment may be what keeps them out, and a restart would have the same.
  bool came_back_in_vain() const {
    return phase_ == Phase::running && rejoins_ && share_.any_ended() && !share_.finishing() &&
           !launcher_status_.stopped && !mailbox_.any_joined();
  }

  template <class Test>
  std::vector<std::string> machines_that(Test test) const {
    std::vector<std::string> names;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      if (test(gossip_log_.launcher_statuses()[machine], machine)) {
        names.push_back(layout_.machines[machine].name);
      }
    }
    return names;
  }

  void tell(const std::string& news) const {
    if (reports()) fmt::print(stderr, "gridcast: {}\n", news);
  }

  // For `gridcast status` and `stop`.
  void note_absent(const std::vector<std::string>& machines) {
    const std::string names = first_few(machines);
    if (std::exchange(absent_, names) != names)
      mailbox_.rewrite(bootstrap::Mailbox::kAbsent, names);
  }

  // Empty once all have come.
  std::string absence() const {
    if (const auto others = gossip_log_.other_runs(); !others.empty() && !run_has_begun()) {
      const auto& [machine, why] = *others.begin();
      return fmt::format(
          "the launcher on {} is of an earlier run, which this machine {}. If that run is over, "
          "end it there with `gridcast stop`",
          layout_.machines[machine].name,
          why.empty() ? "has asked to rejoin" : "cannot rejoin, since " + why);
    }
    auto absent = machines_that([](const LauncherStatus& it, auto) { return it.beat == 0; });
    if (absent.empty() && !run_has_begun()) {
      absent = machines_that([](const LauncherStatus& it, auto) { return it.left; });
    }
    std::set<std::size_t> refusers;
    for (const LauncherStatus& it : gossip_log_.launcher_statuses())
      refusers.insert(it.refused_by.begin(), it.refused_by.end());
    const auto refusing = machines_that(
        [&](const LauncherStatus& it, auto at) { return it.beat == 0 && refusers.contains(at); });
    if (!refusing.empty()) {
      return fmt::format(
          "the launcher on {} answers, but has another key, or other --hosts or --port. A running "
          "job keeps the key that it began with, as {}/gridcast-*/key on each machine",
          first_few(refusing), scratch_->folder().parent_path().string());
    }
    return absent.empty() ? "" : not_come(absent);
  }

  bool run_has_begun() const { return gossip_log_.run() != RunId::none; }

  std::string not_come(const std::vector<std::string>& absent) const {
    return fmt::format(
        "these machines {}: {}. Run the same command there. If it runs, check that TCP ports from "
        "{} up are open, and that it is this version of Gridcast",
        Clock::now() < give_up_at_ ? "have not come yet" : "never came", first_few(absent),
        layout_.machines.front().address.port);
  }

  void gather() {
    launcher_status_.refused_by.assign(gossip_log_.refused_by().begin(),
                                       gossip_log_.refused_by().end());
    gossip_log_.stand(launcher_status_);
    if (ending_.signal != 0) return leave();
    if (const std::string absent = absence(); !absent.empty()) return wait_because(absent);
    const auto others =
        machines_that([&](auto it, auto) { return it.job != launcher_status_.job; });
    if (!others.empty()) {
      refusal_ = fmt::format(
          "the grid, the ranks on a node, or the workload and its options differ from those given "
          "on {}. Run the same command on every machine",
          first_few(others));
      return close();
    }
    // If a run began with a dead launcher, that machine's next one might be kept out of it.
    const auto silent = machines_that([this](const LauncherStatus&, std::size_t machine) {
      return gossip_log_.silent_ticks(machine) > kMaybeDeadTicks;
    });
    if (!run_has_begun() && !layout_.tasks && !silent.empty())
      return wait_because(not_come(silent));
    // One that was frozen until its patience had run out is not of the job that it finds then.
    const bool in_time = layout_.machines.size() == 1 || Clock::now() < give_up_at_;
    if (layout_.self == 0 && !run_has_begun() && in_time) gossip_log_.begin_run();
    if (!run_has_begun()) return wait_because(not_come({layout_.machines.front().name}));
    start();
  }

  void wait_because(const std::string& why) {
    if (Clock::now() >= give_up_at_ || launcher_status_.stopped) {
      ending_.never_came = why;
      // Those that wait longer must not count this machine as having come.
      return run_has_begun() || launcher_status_.stopped ? close() : leave();
    }
    if (ticks_ % kReminderTicks != kFirstReminderTick) return;
    const auto left = std::chrono::ceil<std::chrono::seconds>(give_up_at_ - Clock::now());
    tell(fmt::format("waiting up to {} s more, because {}", left.count(), why));
  }

  void start() {
    const auto odd = machines_that([&](auto it, auto) {
      return it.command_less_folder != launcher_status_.command_less_folder;
    });
    if (!odd.empty() && !layout_.tasks) {
      tell(fmt::format("warning: the program or its arguments differ on {}", first_few(odd)));
    }

    rejoins_ = std::ranges::any_of(gossip_log_.launcher_statuses(), &LauncherStatus::joined);
    if (rejoins_) {
      tell("this machine rejoins the running job");
      share_.note_first_map();
    }
    started_at_ = Clock::now();
    gossip_log_.deliver();  // What is heard before the start is old, and the rest is news.
    observer_.beginning(!rejoins_ && !gossip_log_.came_back());
    phase_ = Phase::running;
    launcher_status_.began = true;
    leave_all_directions();
    census_.name_job(run_name());
    returns_.name_job(run_name());
    share_.start(run_name());
    for (auto& [delay, action] : std::exchange(postponed_, {})) after(delay, std::move(action));
  }

  void supervise() {
    const std::vector<LauncherStatus>& launcher_statuses = gossip_log_.launcher_statuses();
    if (std::ranges::any_of(launcher_statuses, &LauncherStatus::stopped)) stop();
    if (ticks_ % kTendTicks == 0)
      share_.tend(std::ranges::any_of(launcher_statuses, &LauncherStatus::finishing));
    watch_majority();
    watch_joining();
    watch_version();
    if (!launcher_status_.stopped && ending_.signal == 0) watch_machines();
    if (share_.idle() && !launcher_status_.idle) observer_.idle();
    gossip_log_.deliver();
    launcher_status_.idle = share_.idle();
    launcher_status_.finishing = share_.finishing();
    if (ending_.signal != 0) return launcher_status_.idle ? leave() : void();
    gossip_log_.stand(launcher_status_);
    returns_.tick();

    const auto busy = [&](const LauncherStatus& it, auto at) {
      return !it.idle && !gossip_log_.lost(at);
    };
    if (!machines_that(busy).empty()) return;
    ending_.lost = machines_that([](const LauncherStatus& it, auto) { return !it.idle; });
    ending_.too_late = came_too_late();
    for (std::uint32_t machine = 0; machine < launcher_statuses.size(); ++machine) {
      if (!launcher_statuses[machine].idle) launcher_status_.ended_without.push_back(machine);
    }
    gossip_log_.stand(launcher_status_);
    saw_the_end_ = true;
    close();
  }

  // Then that run's result is not this command's, which may well have been meant as a new job.
  bool came_too_late() const {
    return rejoins_ && !layout_.ranks.empty() && !ending_.order &&
           (ending_.stranded.empty() || share_.finishing()) && !mailbox_.any_joined();
  }

  // An interrupted machine is lost to the job, and the others go on.
  void leave() {
    LauncherStatus last = gossip_log_.launcher_statuses()[layout_.self];
    last.left = true;
    last.order = launcher_status_.order;
    left_untold_ = !last.order;
    gossip_log_.stand(last);
    close();
  }

  std::vector<NodeId> nodes_on(std::size_t machine) const {
    std::vector<NodeId> nodes;
    for (std::size_t node = 0; node < layout_.machine_of_node.size(); ++node) {
      if (layout_.machine_of_node[node] == machine) nodes.push_back(node_id(node));
    }
    return nodes;
  }

  // No launcher is left to report the ranks that die with theirs. But silence alone is not enough,
  // since a paused launcher's ranks run on.
  void fail_fast_for_machines() {
    bool any_silent = false;
    const auto gone = machines_that([&](const LauncherStatus& it, std::size_t machine) {
      const auto former = lives_with_ranks_.extract(machine);
      if (former && former.mapped() != it.life) return true;
      if (it.idle || !it.began) return false;
      lives_with_ranks_[machine] = it.life;
      if (gossip_log_.vacant(machine)) return true;
      if (!gossip_log_.lost(machine)) return false;
      any_silent = true;
      return gossip_log_.port_is_closed(machine) || share_.job_goes_on_without(nodes_on(machine));
    });
    share_.follow_the_map(any_silent);
    if (gone.empty()) return;
    mailbox_.order_stop(
        {1, fmt::format("--fail-fast was given, and the ranks on {} were lost", first_few(gone))});
  }

  void watch_machines() {
    if (job_.fail_fast) fail_fast_for_machines();
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      const LauncherStatus& launcher_status = gossip_log_.launcher_statuses()[machine];
      const std::string& name = layout_.machines[machine].name;
      if (!gossip_log_.lost(machine)) {
        if (missed_.erase(machine) > 0) tell(name + " is back");
      } else if (!launcher_status.idle && missed_.insert(machine).second) {
        const std::vector<NodeId> nodes = nodes_on(machine);
        const std::string with = nodes.empty() ? "" : ", with " + observe::listed_nodes(nodes);
        // This machine may be the one that is cut off, so silence does not show that the other is
        // down.
        tell(launcher_status.left
                 ? fmt::format("{} was interrupted{}. To bring it back, run the same command there",
                               name, with)
                 : fmt::format("{} has fallen silent{}. If it went down, run the same command "
                               "there again. If not, check the network",
                               name, with));
      }
    }
  }

  // The first map needs every node, so those that wait for it would wait out `start-timeout`.
  void watch_joining() {
    const std::vector<LauncherStatus>& launcher_statuses = gossip_log_.launcher_statuses();
    // Each repeats it, so that it is not forgotten with the machine that said it first.
    if (std::ranges::any_of(launcher_statuses, &LauncherStatus::joined)) {
      launcher_status_.joined = true;
      share_.note_first_map();
    }
    if (launcher_status_.stopped || launcher_status_.joined) return;
    launcher_status_.joined = mailbox_.any_joined();
    launcher_status_.joining = mailbox_.any_joining();
    const auto& deserter = share_.deserter();
    const bool in_vain =
        deserter && std::ranges::any_of(launcher_statuses, &LauncherStatus::joining);
    ticks_in_vain_ = in_vain ? ticks_in_vain_ + 1 : 0;
    if (!deserter || launcher_status_.joined) return;
    const auto [rank, exit, was_joining] = *deserter;
    if (ticks_in_vain_ != (was_joining ? kDeadJoinerTicks : kDeserterTicks)) return;
    mailbox_.order_stop(
        {std::max(exit.status(), 1),
         fmt::format("rank {} {} before it joined, and the others cannot start without it", rank,
                     exit.describe())});
  }

  // A job that this machine comes back to has the other launchers, and may have run for days.
  void watch_version() {
    if (has_told_of_version_ || !mailbox_.read(bootstrap::Mailbox::kEarlierLibraryJoined)) return;
    has_told_of_version_ = true;
    const std::string why = fmt::format(
        "the program's library on {} is of another version than the gridcast command, which "
        "cannot watch over it. Use the two from one installation",
        layout_.machines[layout_.self].name);
    if (rejoins_) return tell("warning: " + why);
    mailbox_.order_stop({2, why});
    take_orders();  // If all ranks have ended, no later tick would.
  }

  void watch_majority() {
    const std::vector<LauncherStatus>& launcher_statuses = gossip_log_.launcher_statuses();
    launcher_status_.any_ended = share_.any_ended() || !machines_that([this](const auto&, auto at) {
                                                          return gossip_log_.vacant(at);
                                                        }).empty();
    if (!launcher_status_.stopped && ticks_ % kCensusTicks == 0 &&
        std::ranges::any_of(launcher_statuses, &LauncherStatus::any_ended)) {
      take_census();
    }
    launcher_status_.census = census_.report();
    for (const LauncherStatus& launcher_status : launcher_statuses) {
      if (!launcher_status_.stranded) launcher_status_.stranded = launcher_status.stranded;
    }
    if (!launcher_status_.stranded || !ending_.stranded.empty()) return;
    const NodeCount& count = *launcher_status_.stranded;
    if (count.epoch == Epoch{} &&
        std::ranges::any_of(launcher_statuses, &LauncherStatus::finishing)) {
      ending_.stranded =
          "the job was ended, because some ranks have finished, and those that wait in join() are "
          "too few to begin again";
      ending_.had_finished = true;
      return stop();
    }
    if (!count.lacks_majority()) {
      ending_.stranded = fmt::format(
          "the job was ended, because no majority can ever form again: {}",
          count.epoch == Epoch{}
              ? "every node that had a vote has ended, and a restarted node has none"
              : "the nodes that have ended cut the rest into pieces that are all too small");
      return stop();
    }
    ending_.stranded = fmt::format(
        "the job was ended, because no majority can ever form again: only {} of the {} nodes of "
        "map {} can still vote. The rest have ended, and a restarted node has no vote{}",
        count.voters, count.map_size, static_cast<std::uint32_t>(count.epoch),
        2 * count.voters == count.map_size && !count.has_lowest
            ? ". Exactly half can go on only with the map's lowest node"
            : "");
    stop();
  }

  // Nobody is at hand to run the command again for a task of mpirun or Slurm.
  bool takes_reruns() const {
    return layout_.machines.size() > 1 && !layout_.tasks && !returns_.refuses_a_half() &&
           std::ranges::none_of(gossip_log_.launcher_statuses(), &LauncherStatus::finishing);
  }

  // Most of those of --restarts are made at once, and so are never awaited.
  bool expects_restarts() const {
    return takes_reruns() || restarts_due_ > 0 || observer_.has_restart_due() ||
           share_.may_yet_restart() || share_.has_postponed_restart();
  }

  // A first map needs every node. Before the job's own, the start timeout names what is missing,
  // and at its end restarted latecomers are no failure.
  std::size_t fewest_to_begin() const {
    const bool is_settled = launcher_status_.joined && restarts_due_ == 0 &&
                            !observer_.has_restart_due() && !share_.has_postponed_restart() &&
                            (!share_.finishing() || share_.has_a_first_start_outside());
    return is_settled ? job_.map.live_count() : 0;
  }

  void take_census() {
    std::vector<MajorityReport> reports;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      const LauncherStatus& launcher_status = gossip_log_.launcher_statuses()[machine];
      // The nodes of a machine that is out of reach may be well.
      if (!launcher_status.idle && !gossip_log_.vacant(machine))
        reports.push_back(gossip_log_.lost(machine) ? MajorityReport() : launcher_status.census);
    }
    Epoch map{};
    for (const MajorityReport& report : reports) map = std::max(map, report.count.epoch);
    std::optional<NodeCount> stranded =
        census_.judge(reports, expects_restarts(), fewest_to_begin());
    const bool is_patient = share_.isolation_timeout() <= kTolerableWait;
    // If all nodes still run, each will time out and be restarted, and they can then begin afresh.
    const bool may_begin_afresh =
        stranded && job_.restarts > 0 && stranded->nodes == job_.map.live_count();
    if (stranded && is_patient && (stranded->voters > 0 || may_begin_afresh)) stranded.reset();
    if (!is_patient && census_.awaits_half() && takes_reruns() &&
        std::exchange(told_of_half_, map) != map) {
      tell(
          "half of the nodes have ended, and the rest wait for them until `isolation-timeout`. "
          "Run the same command again where they ran, or end the job with `gridcast stop`");
    }
    if (stranded && stranded->leaving == 0) launcher_status_.stranded = stranded;
    if (stranded) census_.release_those_leaving(share_.running());
    // A launcher has whole nodes, or a single rank. A node runs in its first rank.
    census_.take(share_.running(),
                 layout_.ranks.empty() || job_.ranks().process(layout_.ranks.front()).slot == 0);
  }

  void close() {
    phase_ = Phase::closing;
    closed_at_ = Clock::now();
    gossip_log_.finish();
  }

  JobSpec job_;
  LauncherObserver& observer_;
  JobLayout layout_;
  std::shared_ptr<ScratchFolder> scratch_;
  bootstrap::Mailbox mailbox_{scratch_->folder()};
  config::SettingTexts files_;
  asio::io_context io_;
  asio::signal_set signals_{io_};
  LocalProcesses share_;
  GossipLog gossip_log_;
  MajorityCheck census_;
  ReturnCheck returns_;
  LauncherStatus launcher_status_;
  Phase phase_ = Phase::gathering;
  Time give_up_at_;
  Time started_at_;
  Time closed_at_;
  std::vector<std::pair<Duration, std::function<void()>>> postponed_;
  Ending ending_;
  std::string refusal_;
  std::optional<std::string> absent_;
  std::set<std::size_t> missed_;                           // Machines whose loss has been told.
  std::map<std::size_t, std::uint64_t> lives_with_ranks_;  // By machine, when last looked at.
  std::size_t ticks_ = 0;
  std::size_t ticks_in_vain_ = 0;
  std::size_t faults_timed_ = 0;
  std::size_t restarts_due_ = 0;  // Of those.
  bool children_ended_ = false;
  bool rejoins_ = false;
  bool has_told_of_version_ = false;
  bool saw_the_end_ = false;
  Epoch told_of_half_{};      // The map.
  bool left_untold_ = false;  // It has left, so a stop order would no longer reach the others.
};

Launcher::Launcher(const JobSpec& given, LauncherObserver& observer) {
  const JobSpec job = with_paths_from_settings(given);
  if (job.spools_output) listen_for_stop_while_finishing(nullptr);  // An earlier job's folder goes.
  const auto make_parts = [&] {
    constexpr int kMostPicks = 100;
    for (int picks = 1;; ++picks) {
      try {
        return std::make_unique<Parts>(job, observer);
      } catch (const config::PortTaken&) {
        if (picks == kMostPicks || !JobLayout(job).has_picked_ports) throw;
      }
    }
  };
  try {
    parts_ = make_parts();
  } catch (const std::exception&) {
    // Its ports are taken if an earlier launcher runs. But a full disk stops it before it knows.
    if (!hand_over_to_earlier_launcher(job)) throw;
    parts_ = make_parts();
  }
}

Launcher::~Launcher() = default;

std::size_t Launcher::machines() const { return parts_->layout().machines.size(); }
std::size_t Launcher::machine() const { return parts_->layout().self; }
const std::vector<NodeId>& Launcher::nodes() const { return parts_->share().nodes(); }
const std::filesystem::path& Launcher::state() const { return parts_->share().state(); }
bool Launcher::reports() const { return parts_->reports(); }
bool Launcher::output_is_joined() const { return parts_->layout().tasks; }
observe::Hosts Launcher::hosts() const { return config::host_names(parts_->layout().addresses); }
Ending Launcher::run() { return parts_->run(); }
void Launcher::strike(const Fault& fault) { parts_->strike(fault); }
void Launcher::publish(std::string line) { parts_->gossip_log().publish(std::move(line)); }
void Launcher::stop() { parts_->stop(); }

const std::string& Launcher::machine_name(std::size_t machine) const {
  return parts_->layout().machines.at(machine).name;
}

const Placement& Launcher::placement() const { return parts_->layout().placement; }
const std::vector<std::size_t>& Launcher::machine_of_node() const {
  return parts_->layout().machine_of_node;
}

void Launcher::after(Duration delay, std::function<void()> action) {
  parts_->after(delay, std::move(action));
}

void Launcher::strike(const Fault& fault, Time due) { parts_->strike(fault, due); }
bool Launcher::catching_up() const { return parts_->catching_up(); }
Time Launcher::run_began() const { return parts_->run_began(); }

void Launcher::strike_at(Duration age, const Fault& fault) { parts_->strike_at(age, fault); }

void Launcher::strike_at_random(const FaultMix& mix, std::size_t count, Duration from_age) {
  after({},
        [this, from_age, faults = std::make_shared<RandomFaults>(parts_->job().map, mix, count)] {
          parts_->strike_next(faults, run_began() + from_age);
        });
}

}  // namespace gridcast::launch
