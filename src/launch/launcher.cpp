#include "launch/launcher.hpp"

#include <fmt/format.h>

#include <csignal>

#include "config/quantities.hpp"
#include "launch/cluster/gathering.hpp"
#include "launch/cluster/host_watch.hpp"
#include "launch/cluster/lost_machines.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/cluster/standby.hpp"
#include "launch/files/job_files.hpp"
#include "launch/files/job_locator.hpp"
#include "launch/files/launcher_process.hpp"
#include "launch/files/spool.hpp"
#include "launch/named/attempt.hpp"
#include "launch/named/errand_runner.hpp"
#include "launch/named/founders.hpp"
#include "launch/named/noted_records.hpp"
#include "launch/process/capacity.hpp"
#include "launch/process/retired_nodes.hpp"
#include "launch/process/signals.hpp"
#include "launch/process/start_watch.hpp"
#include "launch/process/stranded_watch.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::Mailbox;
using Clock = std::chrono::steady_clock;

// For the others to hear how this machine's share ended. By then they would take it for lost.
constexpr Duration kLongestFarewell = std::chrono::seconds(15);
// For one that was interrupted, or started nothing.
constexpr Duration kHurriedFarewell = std::chrono::seconds(2);
constexpr std::size_t kTendTicks = 2;
constexpr std::size_t kFinishTicks = 10;
constexpr std::size_t kMostTicksForInput = std::chrono::seconds(30) / GossipLog::kTick;

// The first letter of each published line says whom it is for.
constexpr char kForObserver = 'o';
constexpr char kWayBack = 'w';
constexpr char kRetired = 'r';

std::shared_ptr<ScratchFolder> scratch_if_it_fits(const JobLayout& layout) {
  check_capacity(layout.ranks.size());
  return std::make_shared<ScratchFolder>();
}

// Made from the job's name too, so that a launcher of another job with the same key is not heard.
config::Digest launchers_secret(const JobSpec& job, const config::SettingTexts& files) {
  return config::Key::read(files.at("key-file"))
      .derive(job.named ? "attempts" : "launchers", std::as_bytes(std::span(files.at("job-name"))));
}

config::Key launchers_key(const JobSpec& job, const config::SettingTexts& files) {
  const config::Digest secret = launchers_secret(job, files);
  return config::Key(std::as_bytes(std::span(secret)));
}

}  // namespace

std::string ProcessInfo::name() const {
  return rank == kNoRank ? fmt::format("process {}", number) : fmt::format("rank {}", rank);
}

std::string ProcessInfo::label() const {
  return rank == kNoRank ? fmt::format("spare {}", index(node)) : std::to_string(rank);
}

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

// Takes a launcher through its three phases, and leaves each further job to a part of its own.
class Launcher::Parts {
 public:
  Parts(JobSpec job, LauncherObserver& observer)
      : job_(std::move(job)),
        observer_(observer),
        layout_(job_),
        scratch_(scratch_if_it_fits(layout_)),
        files_(write_job_files(job_, layout_, scratch_->folder())),
        share_(io_, job_, layout_, *scratch_, files_, observer),
        gossip_log_(io_, layout_, launchers_key(job_, files_), std::bind_front(&Parts::hear, this),
                    launchers_variables(layout_, launchers_key(job_, files_))),
        own_(first_status(job_, layout_, gossip_log_)) {
    note_run(layout_.rejoin);
    if (layout_.machines.size() > 1 || job_.named) accept_reruns(job_, mailbox_);
    if (job_.named || job_.cluster.seat) LauncherProcess::leave_note(mailbox_);
    if (mailbox_.leave(Mailbox::kLauncherVersion))
      mailbox_.leave(Mailbox::kState, share_.state().string());
    mailbox_.leave(Mailbox::kGracePeriod, config::time_text(share_.grace_period()));
    mailbox_.open_stop_pipe();
    note_absent({});
    if (given_settings(job_).checkpoints_on_disk) mailbox_.leave(Mailbox::kSavesToDisk);
    if (job_.named) attempt_.emplace(context_);
    // Last, since commands come by them. The share has made the state folder, and checked who
    // controls it.
    leave_all_directions();
  }

  const JobLayout& layout() const { return layout_; }
  LocalProcesses& share() { return share_; }
  FaultSchedule& faults() { return faults_; }
  void publish(std::string line) { gossip_log_.publish(kForObserver + std::move(line)); }
  bool catching_up() const { return gossip_log_.came_back() && phase_ == Phase::gathering; }

  bool reports() const {
    // A signal to every task leaves the report with the first, and so does giving up.
    const bool leaves_too = is_interrupted() || !ending_.never_came.empty();
    const auto before = [&](const LauncherStatus& it, std::size_t machine) {
      return machine < layout_.self && it.beat > 0 &&
             (!gossip_log_.lost(machine) || (it.left && leaves_too));
    };
    return !layout_.tasks || context_.machines_that(before).empty();
  }

  Ending run() {
    if (job_.spools_output) spool_standard_streams();
    signals_.listen();
    gathering_.begin();
    tick();
    io_.run();
    signals_.stop_listening();
    ending_.signal = signals_.interruption();
    if (attempt_) attempt_->pass_on_requests(has_only_heard_of_stop_);
    if (attempt_ && (own_.began || job_.named->records_the_end) && !job_.cluster.seat &&
        !layout_.tasks)
      write_end_letter();
    if (attempt_) ending_.gave_up = attempt_->why_given_up();
    if (is_stop(own_.order) || is_stop(mailbox_.stop_order()) || is_interrupted()) {
      give_up_on_stalled_readers();
    } else if (job_.spools_output) {
      stay_within_reach_of_stop();
    }
    if (!refusal_.empty()) throw std::invalid_argument(refusal_);
    return ending_;
  }

  void stop() {
    if (std::exchange(own_.stopped, true)) return;
    signals_.end_processes(own_.order == bootstrap::StopOrder::at_checkpoint() ? SIGCONT : SIGTERM);
  }

 private:
  enum class Phase : std::uint8_t { gathering, running, closing };

  bool is_interrupted() const { return signals_.interruption() != 0; }
  // The next is then not held up for a silent machine, whose results nobody needs.
  bool has_failed_attempt() const {
    return attempt_ && own_.order && own_.order->ends_only_an_attempt();
  }
  bool has_given_up() const { return attempt_ && !attempt_->why_given_up().empty(); }

  void tell(const std::string& news) const {
    if (reports()) fmt::print(stderr, "gridcast: {}\n", news);
  }

  void hear(std::size_t machine, std::string_view line) {
    if (line.starts_with(kWayBack)) lost_machines_.note_way_back(machine, line.substr(1));
    if (line.starts_with(kRetired)) retired_nodes_.hear(machine, line.substr(1));
    if (line.starts_with(kForObserver)) observer_.heard(machine, line.substr(1));
  }

  // A machine that shares this one's folder reads the end there.
  void write_end_letter() const {
    const DiskReport& disk = own_.named.disk;
    const bool is_pause = job_.named->state == storage::RunState::open;
    if ((is_pause && !job_.named->is_paused) || disk.state() != job_.named->state) return;
    const config::Digest secret = launchers_secret(job_, files_);
    EndLetter letter{job_.named->folder,
                     disk.listing.newest_run_record,
                     {},
                     {secret.begin(), secret.end()},
                     GossipLog::news_of_end(disk)};
    for (std::size_t at = 0; at < layout_.machines.size(); ++at) {
      const AttemptStatus& other = context_.statuses()[at].named;
      if (at == layout_.self) continue;
      if (other.disk.listing.disk == disk.listing.disk) return;
      if (is_pause ? disk.paused.contains(job_.named->lives_heard[at]) : !other.has_ended)
        letter.ports[layout_.machines[at].host] = layout_.machines[at].address.port;
    }
    if (!letter.ports.empty()) job_.named->letter = std::move(letter);
  }

  // The command may yet wait for its reader for ever, and `gridcast stop` finds it by this folder.
  void stay_within_reach_of_stop() {
    refuse_reruns(mailbox_);
    mailbox_.forget_stop_order();  // That of an abort would stand in the way.
    listen_for_stop_while_finishing(
        [folder = scratch_, mailbox = std::make_shared<Mailbox>(std::move(mailbox_))] {
          return mailbox->stop_order().has_value();
        });
  }

  // Without this note, ranks would take themselves for started by hand.
  void note_run(RunId run) const {
    mailbox_.rewrite(Mailbox::kRun, run == RunId::none ? "" : run_text(run));
    if (mailbox_.run() != run)
      throw std::runtime_error("cannot write in " + scratch_->folder().string());
  }

  void leave_all_directions() const {
    const std::filesystem::path& own = scratch_->folder();
    const std::filesystem::path& key = job_.cluster.key_file;
    leave_directions(own, layout_.addresses, {files_.at("key-file"), gossip_log_.run(), own});
    leave_directions(share_.state(), layout_.addresses,
                     {key.empty() ? key : absolute(key), gossip_log_.run(), own});
  }

  // Nodes read the address file again before their next call.
  void move_machine(std::size_t machine, const std::string& host, const std::string& address) {
    const std::string before = layout_.machines[machine].host;
    layout_.move(machine, host, address);
    gossip_log_.hang_up_on(machine);
    mailbox_.leave(Mailbox::kAddresses, config::addresses_text(layout_.addresses));
    leave_all_directions();
    share_.use(layout_.addresses);
    tell(host == before ? fmt::format("{} is now at {}", layout_.machines[machine].name, address)
                        : fmt::format("{} takes the place of {}", host, before));
  }

  // For `gridcast status` and `stop`.
  void note_absent(const std::vector<std::string>& machines) {
    const std::string names = first_few(machines);
    if (std::exchange(absent_, names) != names) mailbox_.rewrite(Mailbox::kAbsent, names);
  }

  void tick() {
    ++ticks_;
    signals_.tick();
    // First, so that the ends that follow an abort are known to be no failures of their own.
    if (phase_ != Phase::closing) take_orders();
    // Once a tick at most: thousands of processes may end at once, and each time all are looked at.
    if (signals_.take_news_of_children() || share_.holds_an_end()) share_.collect();
    if (phase_ != Phase::closing && !is_interrupted()) host_watch_.tick();
    if (phase_ != Phase::closing) tend_input();
    if (attempt_ && own_.began) note_lack_of_input();
    if (phase_ == Phase::gathering) gather();
    if (phase_ == Phase::running) supervise();
    // Should this launcher be ended now, only those that have answered are known to have its order.
    const bool may_end_early = ending_.order && (phase_ == Phase::running || is_interrupted() ||
                                                 (attempt_ && !own_.began));
    std::vector<std::string> absent =
        context_.machines_that([&](const LauncherStatus& it, auto at) {
          const bool is_untold =
              left_untold_ || (may_end_early && !it.stopped && at != layout_.self);
          return !it.idle && !it.left && (it.beat == 0 || gossip_log_.lost(at) || is_untold);
        });
    if (job_.cluster.seat && ending_.order) {
      const PlaceKeeper& keeper = *job_.cluster.seat->keeper;
      std::erase_if(absent, [&](const std::string& host) { return keeper.knows_the_end(host); });
      std::ranges::copy(keeper.silent_with_ranks(true), std::back_inserter(absent));
    }
    note_absent(absent);
    gossip_log_.tick();
    if (phase_ != Phase::closing || !(gossip_log_.finished() || farewell_is_over())) {
      return context_.at(Clock::now() + GossipLog::kTick, [this] { tick(); });
    }
    gossip_log_.deliver();
    // Then the others have ended with 1, or will.
    if (own_.saw_the_end && ending_.lost.empty() && gossip_log_.was_given_up()) {
      ending_.lost = {layout_.machines[layout_.self].name + " (this one, which was frozen)"};
    }
    io_.stop();
  }

  void tend_input() {
    // A disk may be another run's, so none is taken at its word until there is an attempt.
    const std::optional<AttemptOffer>& offer = gossip_log_.offer();
    const std::uint64_t run = offer ? offer->run : own_.named.disk.listing.run;
    InputFacts heard;
    InputFacts stored;
    for (const LauncherStatus& status : context_.statuses()) {
      heard.add(status.input);
      if (status.named.disk.listing.run == run) stored.add(status.named.disk.input);
    }
    if (offer) heard.add(stored);
    if (job_.cluster.seat && heard.state < InputFacts::State::empty) {
      InputFacts offered = job_.cluster.seat->keeper->input_of_a_standby();
      offered.since = heard.since;
      if (offered.state >= InputFacts::State::empty) heard.add(offered);
    }
    own_.input = share_.input().tick(heard);
    stored.add(own_.input);
    if (attempt_) own_.named.input = share_.input().supply(stored);
  }

  void note_lack_of_input() {
    const auto has_refused = [&](const LauncherStatus& it, std::size_t at) {
      return it.named.input == InputSupply::refused && at != home_of_rank_0(job_, layout_);
    };
    job_.named->has_lacked_input = !context_.machines_that(has_refused).empty();
  }

  bool farewell_is_over() const {
    const bool hurried = is_interrupted() || has_given_up() || has_failed_attempt() ||
                         gossip_log_.run() == RunId::none;
    return Clock::now() > closed_at_ + (hurried ? kHurriedFarewell : kLongestFarewell);
  }

  void take_orders() {
    if (!own_.stopped) own_.order = mailbox_.stop_order();
    for (const LauncherStatus& other : context_.statuses()) {
      const std::optional<bootstrap::StopOrder>& order = other.order;
      if (order && (!own_.order || order->precedes(*own_.order))) own_.order = order;
    }
    ending_.order = own_.order;
    own_.cut_short = own_.cut_short || (own_.order && !own_.idle);
    if (own_.order) stop();
    if (is_interrupted()) return;
    if (!came_back_in_vain()) {
      answer_reruns(mailbox_, [this] {
        return phase_ == Phase::running ? share_.restart_the_ended() : std::vector<NodeId>();
      });
    } else if (take_rerun(mailbox_)) {
      tell(
          "none of this launcher's ranks got in, so it gives way to the command that was run "
          "again");
      signals_.take(SIGTERM);
    }
  }

  // Its settings or its environment may be what keeps them out, and a restart would have the same.
  bool came_back_in_vain() const {
    return phase_ == Phase::running && rejoins_ && share_.any_ended() && !share_.finishing() &&
           !own_.stopped && !mailbox_.any_joined();
  }

  void gather() {
    if (is_interrupted()) return leave();
    if (!own_.stopped && ticks_for_input_ < kMostTicksForInput && share_.input().is_late()) {
      if (++ticks_for_input_ == kMostTicksForInput / 30)
        tell("waiting for rank 0's standard input");
      return;
    }
    const auto [outcome, why] = attempt_ ? attempt_->gather() : gathering_.tick();
    if (outcome == Gathering::Outcome::waiting) return;
    if (outcome == Gathering::Outcome::begun) return start();
    (outcome == Gathering::Outcome::refused ? refusal_ : ending_.never_came) = why;
    leave();
  }

  void start() {
    tend_input();  // The attempt may have been offered in this very tick.
    const RunId run = gossip_log_.run();
    rejoins_ = gossip_log_.came_back() && context_.any(&LauncherStatus::joined);
    if (rejoins_ && !attempt_) tell("this machine rejoins the running job");
    if (rejoins_) share_.note_first_map();
    faults_.note_start();
    gossip_log_.deliver();  // What is heard before the start is old, and the rest is news.
    observer_.beginning(!gossip_log_.came_back());
    phase_ = Phase::running;
    own_.began = true;
    note_run(run);
    errands_.begin();
    leave_all_directions();
    if (!gossip_log_.came_back() && !layout_.tasks && !job_.own_command.empty()) {
      gossip_log_.publish(kWayBack + way_back(job_.own_command, attempt_ ? RunId::none : run));
    }
    stranded_watch_.name_run(run);
    if (job_.cluster.seat) job_.cluster.seat->keeper->note_begun(run);
    share_.start(run, retired_nodes_.of_this_host());
    // srun sends the input to every task, and stops for all if one does not read it.
    if (!layout_.schedulers_job.empty()) StandardInput::of_this_process().drain();
    faults_.open();
  }

  void pass_on_stop_at_checkpoint() {
    if (own_.stops_at_checkpoint) return;
    const std::optional<GivenPlace>& seat = job_.cluster.seat;
    const bool is_asked_elsewhere = context_.any(&LauncherStatus::stops_at_checkpoint) ||
                                    (job_.named && job_.named->record_at_request) ||
                                    (seat && seat->keeper->a_standby_stops_at_checkpoint());
    if (is_asked_elsewhere && !mailbox_.read(Mailbox::kStopAtCheckpoint))
      has_only_heard_of_stop_ = mailbox_.leave(Mailbox::kStopAtCheckpoint);
    own_.stops_at_checkpoint = mailbox_.read(Mailbox::kStopAtCheckpoint).has_value();
  }

  // A process that is stopped cannot find out that the job has gone on without it.
  void tend_finish() {
    if (share_.has_only_stopped_nodes()) observer_.stands_still();
    if (observer_.awaits_no_rank()) share_.wake_the_stopped();
    const auto is_busy = [&](const LauncherStatus& it, auto at) {
      return at != layout_.self && !it.idle;
    };
    if (context_.machines_that(is_busy).empty() && !mailbox_.read(Mailbox::kFinishesLast))
      mailbox_.leave(Mailbox::kFinishesLast);
  }

  void supervise() {
    errands_.tick();
    if (context_.any(&LauncherStatus::stopped)) stop();
    if (ticks_ % kTendTicks == 0)
      share_.tend(context_.any(&LauncherStatus::finishing),
                  context_.any(&LauncherStatus::any_ended));
    if (ticks_ % kTendTicks == 0) pass_on_stop_at_checkpoint();
    if (attempt_) {
      if (!is_interrupted()) attempt_->supervise(observer_.has_finished());
      if (has_given_up()) share_.end(SIGKILL);
    } else if (const auto verdict = stranded_watch_.tick(); verdict && ending_.stranded.empty()) {
      ending_.stranded = verdict->why;
      ending_.had_finished = verdict->had_finished;
      stop();
    }
    for (const auto& order : {start_watch_.watch_joining(), start_watch_.watch_version(rejoins_)}) {
      // At once, since no later tick would if all ranks have ended.
      if (order && mailbox_.order_stop(*order)) take_orders();
    }
    if (!own_.stopped && !is_interrupted()) lost_machines_.tick();
    if (const auto line = retired_nodes_.take_news()) gossip_log_.publish(kRetired + *line);
    if (share_.idle() && !own_.idle) observer_.idle();
    gossip_log_.deliver();
    own_.idle = share_.idle();
    own_.finishing = share_.finishing();
    if (own_.finishing && !own_.idle && ticks_ % kFinishTicks == 0) tend_finish();
    if (is_interrupted()) return own_.idle ? leave() : void();
    const bool is_recording_end = attempt_ && attempt_->is_recording_end(observer_.has_finished());
    if (has_given_up() && !is_recording_end) return own_.idle ? leave() : void();
    gossip_log_.stand(own_);
    if (is_recording_end) return;

    const auto busy = [&](const LauncherStatus& it, auto at) {
      return !it.idle &&
             (has_failed_attempt() ? is_in_reach(gossip_log_, at) : !gossip_log_.lost(at));
    };
    if (context_.machines_that(busy).empty() && !gossip_log_.is_thawing()) end_run();
  }

  void end_run() {
    ending_.lost = context_.machines_that([](const LauncherStatus& it, auto) { return !it.idle; });
    // An order that found every machine idle ended nothing, and some may never hear of it.
    const bool is_over = ending_.lost.empty() && !(job_.named && job_.named->unrecorded_finish);
    if (is_stop(ending_.order) && is_over && !context_.any(&LauncherStatus::cut_short))
      ending_.order.reset();
    ending_.too_late = rejoins_ && !layout_.ranks.empty() && !ending_.order &&
                       (ending_.stranded.empty() || share_.finishing()) && !mailbox_.any_joined();
    for (std::uint32_t machine = 0; machine < layout_.machines.size(); ++machine) {
      if (!context_.statuses()[machine].idle) own_.ended_without.push_back(machine);
    }
    own_.saw_the_end = true;
    if (job_.cluster.seat) job_.cluster.seat->keeper->note_end();
    gossip_log_.stand(own_);
    close();
  }

  // A run goes on without this machine. Founders that have met it give up.
  void leave() {
    LauncherStatus last = context_.statuses()[layout_.self];
    last.left = true;
    last.order = own_.order;
    left_untold_ = !last.order;
    gossip_log_.stand(last);
    close();
  }

  void close() {
    phase_ = Phase::closing;
    closed_at_ = Clock::now();
    faults_.close();
    gossip_log_.finish();
  }

  JobSpec job_;
  LauncherObserver& observer_;
  JobLayout layout_;
  std::shared_ptr<ScratchFolder> scratch_;
  Mailbox mailbox_{scratch_->folder()};
  config::SettingTexts files_;
  asio::io_context io_;
  NotedRecords noted_records_{job_, layout_, scratch_->folder()};  // It outlasts the ranks.
  LocalProcesses share_;
  GossipLog gossip_log_;
  LauncherStatus own_;
  LauncherContext context_{io_,    job_,        layout_, mailbox_,
                           share_, gossip_log_, own_,    std::bind_front(&Parts::tell, this)};
  Signals signals_{context_};
  Gathering gathering_{context_};
  FaultSchedule faults_{context_, observer_};
  StartWatch start_watch_{context_};
  StrandedWatch stranded_watch_{context_, faults_, config::Key::read(files_.at("key-file"))};
  LostMachines lost_machines_{context_};
  ErrandRunner errands_{context_};
  RetiredNodes retired_nodes_{context_};
  HostWatch host_watch_{context_, std::bind_front(&Parts::move_machine, this)};
  std::optional<NamedAttempt> attempt_;
  Phase phase_ = Phase::gathering;
  Time closed_at_;
  Ending ending_;
  std::string refusal_;
  std::optional<std::string> absent_;
  std::size_t ticks_ = 0;
  std::size_t ticks_for_input_ = 0;
  bool has_only_heard_of_stop_ = false;  // At a checkpoint, from another machine.
  bool rejoins_ = false;                 // It came back to a run that has had its first map.
  bool left_untold_ = false;  // It has left, so a stop order would no longer reach the others.
};

Launcher::Launcher(const JobSpec& given, LauncherObserver& observer) {
  const JobSpec job = with_paths_from_settings(given);
  // `gridcast stop` finds this job by its last folder, until there is the next.
  const bool follows_same_job = job.named || job.cluster.seat;
  if (job.spools_output && !follows_same_job) listen_for_stop_while_finishing(nullptr);
  if (job.named) refuse_if_resumed_here(job);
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
  } catch (const std::exception& error) {
    // What has served for one attempt is no bad input for the next.
    const bool may_pass = dynamic_cast<const std::invalid_argument*>(&error) == nullptr ||
                          dynamic_cast<const config::PortTaken*>(&error) != nullptr;
    if (job.named && (may_pass || job.named->last_attempt.number != 0))
      throw os::Unavailable(error.what());
    // Its ports are taken if an earlier launcher runs. But a full disk stops it before it knows.
    if (job.named || !hand_over_to_earlier_launcher(job)) throw;
    parts_ = make_parts();
  }
  if (job.spools_output) listen_for_stop_while_finishing(nullptr);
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
void Launcher::strike(const Fault& fault) { parts_->faults().strike(fault); }
void Launcher::publish(std::string line) { parts_->publish(std::move(line)); }
void Launcher::stop() { parts_->stop(); }

const std::string& Launcher::machine_name(std::size_t machine) const {
  return parts_->layout().machines.at(machine).name;
}

const Placement& Launcher::placement() const { return parts_->layout().placement; }
const std::vector<std::size_t>& Launcher::machine_of_node() const {
  return parts_->layout().machine_of_node;
}

void Launcher::after(Duration delay, std::function<void()> action) {
  parts_->faults().after(delay, std::move(action));
}

void Launcher::strike(const Fault& fault, Time due) { parts_->faults().strike(fault, due); }
void Launcher::ask_status(const std::vector<NodeId>& nodes,
                          const std::function<void(const engine::Status&)>& hear) {
  parts_->share().ask_status(nodes, hear);
}

bool Launcher::catching_up() const { return parts_->catching_up(); }
Time Launcher::run_began() const { return parts_->faults().run_began(); }

void Launcher::strike_at(Duration age, const Fault& fault) {
  parts_->faults().strike_at(age, fault);
}

void Launcher::strike_at_random(const FaultMix& mix, std::size_t count, Duration from_age) {
  parts_->faults().strike_at_random(mix, count, from_age);
}

}  // namespace gridcast::launch
