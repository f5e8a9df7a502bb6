#include "launch/launcher.hpp"
#include "config/spares_text.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>
#include <csignal>

#include "bootstrap/seats_note.hpp"
#include "config/quantities.hpp"
#include "launch/cluster/host_watch.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/cluster/lost_machines.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/files/job_files.hpp"
#include "launch/files/job_locator.hpp"
#include "launch/files/launcher_process.hpp"
#include "launch/files/spool.hpp"
#include "launch/host/remembered_run.hpp"
#include "launch/job_host.hpp"
#include "launch/mpi/idle_nodes.hpp"
#include "launch/mpi/mpi_ranks.hpp"
#include "launch/mpi/preparation.hpp"
#include "launch/named/archivist.hpp"
#include "launch/named/errand_runner.hpp"
#include "launch/named/noted_records.hpp"
#include "launch/process/capacity.hpp"
#include "launch/process/held_program.hpp"
#include "launch/process/retired_nodes.hpp"
#include "launch/process/signals.hpp"
#include "launch/process/stranded_watch.hpp"
#include "os/machine.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::Mailbox;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kTendTicks = 2;
constexpr std::size_t kFinishTicks = 10;
constexpr std::size_t kMostTicksForInput = ticks_in(std::chrono::seconds(30));
constexpr std::size_t kBuildTicks = 20;

// The first letter of each published line says whom it is for.
constexpr char kForObserver = 'o';
constexpr char kWayBack = 'w';
constexpr char kRetired = 'r';
constexpr char kFence = 'f';
constexpr char kTakeover = 't';

std::shared_ptr<ScratchFolder> scratch_if_it_fits(const JobLayout& layout) {
  check_capacity(layout.ranks.size());
  return std::make_shared<ScratchFolder>();
}

// Made from the job's name too, so that a launcher of another job with the same key is not heard.
std::string launchers_secret(const JobSpec& job, const config::SettingTexts& files) {
  const config::Digest secret = config::Key::read(files.at("key-file"))
                                    .derive(job.named ? "attempts" : "launchers",
                                            std::as_bytes(std::span(files.at("job-name"))));
  return {secret.begin(), secret.end()};
}

std::uint64_t checksum_of_machines(const Cluster& cluster, const JobLayout& layout) {
  if (layout.machines.size() == 1) return os::machine_identity();
  const auto hosts =
      cluster.hosts.empty() ? std::vector<std::string>() : expand_hosts(cluster.hosts);
  return base::checksum(fmt::format("{} {}", fmt::join(hosts, ","), layout.schedulers_job));
}

NodeAnswer answer_in(const engine::Status& status) {
  if (!status.member) return {status.node, Health::has_no_member};
  const Health health = status.recovering ? Health::unknown : Health::well;
  return {status.node, status.needs_majority ? Health::lacks_majority : health, status.epoch,
          status.dead};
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

// Gives the host's state machine the facts of one place, and carries out its actions. Each further
// job has a part of its own.
class Launcher::Parts : private PlaceActions {
 public:
  Parts(JobSpec job, LauncherObserver& observer)
      : job_(std::move(job)),
        observer_(observer),
        own_driver_(job_.host == nullptr ? std::make_unique<JobHost>(job_) : nullptr),
        layout_(job_),
        scratch_(scratch_if_it_fits(layout_)),
        files_(write_job_files(job_, layout_, scratch_->folder())),
        share_(io_, job_, layout_, *scratch_, files_, observer) {
    if (layout_.machines.size() > 1)
      network_.listen(layout_.listening_address(),
                      std::bind_front(&GossipLog::answer, &gossip_log_));
    note_run(layout_.rejoin);
    if (layout_.machines.size() > 1 || job_.named) accept_reruns(job_, mailbox_);
    if (job_.named || job_.cluster.seat) LauncherProcess::leave_note(mailbox_);
    if (mailbox_.leave(Mailbox::kLauncherVersion))
      mailbox_.leave(Mailbox::kState, share_.state().string());
    mailbox_.leave(Mailbox::kGracePeriod, config::time_text(share_.grace_period()));
    mailbox_.open_stop_pipe();
    show_absent({});
    if (given_settings(job_).checkpoints_on_disk) mailbox_.leave(Mailbox::kSavesToDisk);
    if (job_.named && !job_.named->verdicts.empty())
      mailbox_.leave(Mailbox::kStopVerdict, absolute(job_.named->verdicts / "stop").string());
    if (job_.named)
      nodes_.emplace(io_, layout_.addresses, config::Key::read(files_.at("key-file")));
    if (job_.mpi != MpiHost::none) {
      share_.use(mpi_.emplace(io_, job_, layout_, scratch_->folder(),
                              [this](const std::string& it) { gossip_log_.publish(kFence + it); }));
    }
    facts_.start_timeout = share_.start_timeout();
    driver_.look(&mailbox_);
    host_.take_place(context_, facts_, *this);
    // Last, since commands come by them. The share has made the state folder, and checked who
    // controls it.
    leave_all_directions();
  }

  const JobLayout& layout() const { return layout_; }
  LocalProcesses& share() { return share_; }
  FaultSchedule& faults() { return faults_; }
  void publish(std::string line) { gossip_log_.publish(kForObserver + std::move(line)); }
  bool catching_up() const { return gossip_log_.came_back() && !has_started_; }
  HostMachine& host() const { return host_; }

  Ending run() {
    if (job_.spools_output) spool_standard_streams();
    signals_.listen();
    tick();
    io_.run();
    signals_.stop_listening();
    if (job_.named && has_started_)
      job_.named->loaded =
          own_.joined ? bootstrap::LoadedCode() : bootstrap::LoadedCode::read(mailbox_);
    Ending ending = host_.ending();
    ending.signal = signals_.interruption();
    if (stranded_)
      std::tie(ending.stranded, ending.had_finished) =
          std::tie(stranded_->why, stranded_->had_finished);
    ending.too_late = own_.saw_the_end && rejoins_ && !layout_.ranks.empty() && !ending.order &&
                      (!stranded_ || share_.finishing()) && !mailbox_.any_joined();
    if (is_stop(own_.order) || is_stop(mailbox_.stop_order()) || is_interrupted()) {
      give_up_on_stalled_readers();
    } else if (job_.spools_output) {
      stay_within_reach_of_stop();
    }
    if (!host_.refusal().empty()) throw std::invalid_argument(host_.refusal());
    return ending;
  }

 private:
  bool is_interrupted() const { return signals_.interruption() != 0; }
  bool is_closing() const { return host_.state() >= HostState::closing; }

  void tell(const std::string& news) const {
    if (host_.reports()) fmt::print(stderr, "gridcast: {}\n", news);
  }

  void deliver() { gossip_log_.deliver(std::bind_front(&Parts::hear, this)); }

  void hear(std::size_t machine, std::string_view line) {
    if (line.starts_with(kWayBack)) lost_machines_.note_way_back(machine, line.substr(1));
    if (line.starts_with(kRetired)) retired_nodes_.hear(machine, line.substr(1));
    if (line.starts_with(kFence) && mpi_) mpi_->hear(line.substr(1));
    if (line.starts_with(kTakeover)) share_.takeovers().hear(line.substr(1));
    if (line.starts_with(kForObserver)) observer_.heard(machine, line.substr(1));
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
    scratch_->keep();  // It must never put back an earlier run, attempt or address.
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

  void tick() {
    ++ticks_;
    if (scratch_->keep_now_and_then()) mailbox_.open_stop_pipe();
    if (signals_.tick()) host_.hear_stop_signal();
    if (owes_stop_note_) ask_to_stop_at_checkpoint();
    facts_.is_interrupted = is_interrupted();
    take_orders();
    if (!is_closing() && !is_interrupted()) answer_reruns();
    // Once a tick at most: thousands of processes may end at once, and each time all are looked at.
    if (signals_.take_news_of_children() || share_.holds_an_end()) share_.collect();
    if (mpi_) take_orders();  // A rank's end may have left one, and no other rank.
    if (!is_closing()) {
      if (!is_interrupted()) host_watch_.tick(host_.standby());
      tend_input();
      has_started_ ? tend_ranks() : tend_start();
    }
    facts_.is_interrupted = is_interrupted();
    driver_.look(&mailbox_);
    host_.tick();
    if (host_.state() == HostState::displaced) throw PlaceLost();
    if (is_closing()) faults_.close();
    if (host_.state() != HostState::closed)
      return context_.at(Clock::now() + kTick, [this] { tick(); });
    deliver();
    io_.stop();
  }

  void take_orders() {
    driver_.look(&mailbox_);
    host_.take_orders();
  }

  void tend_input() {
    // A disk may be another run's, so none is taken at its word until there is an attempt.
    const std::optional<AttemptOffer>& offer = gossip_log_.offer();
    const std::uint64_t run = offer ? offer->run : own_.named.disk.listing.run;
    InputFacts heard;
    InputFacts stored;
    for (const LauncherStatus& status : context_.statuses()) {
      if (!remembers_another_run(context_, status)) heard.add(status.input);
      if (status.named.disk.listing.run == run) stored.add(status.named.disk.input);
    }
    if (offer) heard.add(stored);
    if (host_.standby() != nullptr && heard.state < InputFacts::State::empty) {
      InputFacts offered = host_.standby()->input_of_a_standby();
      offered.since = heard.since;
      if (offered.state >= InputFacts::State::empty) heard.add(offered);
    }
    own_.input = share_.input().tick(heard);
    stored.add(own_.input);
    if (job_.named) own_.named.input = share_.input().supply(stored);
    if (job_.named && own_.began) note_lack_of_input();
  }

  void note_lack_of_input() {
    const auto has_refused = [&](const LauncherStatus& it, std::size_t at) {
      return it.named.input == InputSupply::refused && at != home_of_rank_0(job_, layout_);
    };
    job_.named->has_lacked_input = !context_.machines_that(has_refused).empty();
  }

  void answer_reruns() {
    if (!came_back_in_vain()) {
      launch::answer_reruns(mailbox_, [this] {
        return has_started_ ? share_.restart_the_ended() : std::vector<NodeId>();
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
    return rejoins_ && share_.any_ended() && !share_.finishing() && !own_.stopped &&
           !mailbox_.any_joined();
  }

  // Before its ranks start.
  void tend_start() {
    if (preparation_ && !facts_.prepared) facts_.prepared = preparation_->collect();
    facts_.awaits_input = !own_.stopped && !is_interrupted() &&
                          ticks_for_input_ < kMostTicksForInput && share_.input().is_late();
    if (facts_.awaits_input && ++ticks_for_input_ == kMostTicksForInput / 30)
      tell("waiting for rank 0's standard input");
    if (facts_.awaits_input) return;
    facts_.has_no_input = share_.input().has_none_to_give();
    facts_.own_input = share_.input().checksum();
    if (host_.state() == HostState::seeking && seeking_ticks_++ % kBuildTicks == 0) {
      HeldProgram::named(job_.program.at(0)).look_again();
      own_.identity = identity_of(job_, layout_, gossip_log_.variables().own());
    }
  }

  void tend_ranks() {
    errands_.tick();
    archivist_.tick();
    if (mpi_) idle_nodes_.tick(*mpi_, own_.stopped || is_interrupted());
    if (own_.joined) share_.note_first_map();
    if (ticks_ % kTendTicks == 0)
      share_.tend(context_.any(&LauncherStatus::finishing),
                  context_.any(&LauncherStatus::any_ended));
    if (const auto verdict = job_.named ? std::nullopt : stranded_watch_.tick();
        verdict && !stranded_) {
      stranded_ = verdict;
      host_.stop();
    }
    watch_version();
    if (!own_.stopped && !is_interrupted()) lost_machines_.tick();
    if (const auto line = retired_nodes_.take_news()) gossip_log_.publish(kRetired + *line);
    for (const std::string& line : share_.takeovers().take_news(share_.nodes()))
      gossip_log_.publish(kTakeover + line);
    if (share_.idle() && !own_.idle) observer_.idle();
    deliver();
    if (share_.finishing() && !share_.idle() && ticks_ % kFinishTicks == 0) tend_finish();
    look_at_ranks();
  }

  void look_at_ranks() {
    facts_.is_idle = share_.idle();
    facts_.is_finishing = share_.finishing();
    facts_.has_joined = own_.joined || mailbox_.any_joined();
    facts_.is_joining = !own_.joined && mailbox_.any_joining();
    if (const auto& first = share_.deserter(); first && !facts_.deserter) {
      facts_.deserter = {first->process.name() + " " + first->exit.describe(), first->exit.status(),
                         first->exit.signal == SIGKILL, first->was_joining};
    }
    if (!job_.named) return;
    facts_.running = share_.running();
    facts_.may_restart = share_.may_yet_restart() || share_.has_postponed_restart();
    facts_.start_timeout = share_.start_timeout();
    facts_.has_finished = observer_.has_finished();
    if (const auto note = mailbox_.read(Mailbox::kDiskProgress);
        std::exchange(disk_progress_, note) != note)
      driver_.note_disk_progress();
    const auto has_left = [this](Rank process) {
      return mailbox_.read(Mailbox::left(process)).has_value();
    };
    if (ticks_ % kFinishTicks == 0) facts_.has_left = std::ranges::any_of(layout_.ranks, has_left);
  }

  // A job that this machine rejoins has the other launchers, and may have run for days. It gets
  // only a warning.
  void watch_version() {
    if (has_told_of_version_ || !mailbox_.read(Mailbox::kEarlierLibraryJoined)) return;
    has_told_of_version_ = true;
    const std::string why = fmt::format(
        "the program's library on {} is of another version than the gridcast command, which "
        "cannot watch over it. Use the two from one installation",
        layout_.machines[layout_.self].name);
    if (rejoins_) return tell("warning: " + why);
    order_stop({2, why});
    take_orders();  // At once, since no later tick would if all ranks have ended.
  }

  // A process that is stopped cannot find out that the job has gone on without it.
  void tend_finish() {
    share_.kill_the_replaced();
    if (share_.has_only_stopped_nodes()) observer_.stands_still();
    // Word of a takeover may come from another machine than word of the finish.
    if (observer_.awaits_no_rank() && ++times_finished_ > 2) share_.wake_the_stopped();
    const auto is_busy = [&](const LauncherStatus& it, auto at) {
      return at != layout_.self && !it.idle;
    };
    if (context_.machines_that(is_busy).empty() && !mailbox_.read(Mailbox::kFinishesLast))
      mailbox_.leave(Mailbox::kFinishesLast);
  }

  void order_stop(const bootstrap::StopOrder& order) override { mailbox_.order_stop(order); }
  // The folder may have no room for the note, so each tick tries again until it is there.
  void ask_to_stop_at_checkpoint() override {
    owes_stop_note_ = !mailbox_.leave(Mailbox::kStopAtCheckpoint);
  }
  void show(const bootstrap::AttemptNote& note) override { note.leave(mailbox_); }
  void use_newest_build() override { HeldProgram::named(job_.program.at(0)).use_newest(); }
  void kill_ranks() override { share_.end(SIGKILL); }

  void show_absent(const std::vector<std::string>& machines) override {
    const std::string names = first_few(machines);
    if (std::exchange(absent_, names) != names) mailbox_.rewrite(Mailbox::kAbsent, names);
  }

  void note_start(const std::optional<bootstrap::AttemptNote>& attempt,
                  const Holders::Moves& seats) override {
    const std::string trouble = "cannot write in " + mailbox_.place_of("").string();
    const auto leave_place = [this](Rank process) {
      return gossip_log_.came_back() ||
             bootstrap::AttemptNote::leave_founders_place(mailbox_, process);
    };
    if (attempt && !(attempt->leave(mailbox_) && std::ranges::all_of(layout_.ranks, leave_place)))
      throw os::Unavailable(trouble);
    if (!mpi_ && !bootstrap::SeatsNote{seats}.leave(mailbox_)) throw os::Unavailable(trouble);
  }

  void seat_mpi_ranks(const Holders::Moves& seats) override {
    if (!bootstrap::SeatsNote{seats}.leave(mailbox_))
      throw os::Unavailable("cannot write in " + mailbox_.place_of("").string());
    if (!gossip_log_.came_back()) mpi_.value().seat(seats, gossip_log_.run());
  }

  // No rank has started yet, so the first one's place is free.
  void prepare() override {
    preparation_.emplace(io_, job_.named->prepare, gossip_log_.offer().value().run);
    scratch_->tie_group(0, preparation_->group());
  }

  void let_ranks_live_until(Time deadline) override { scratch_->let_groups_live_until(deadline); }

  void warn_of_few_spares() const {
    const std::string warning =
        config::warning_of_few_spares(job_.map, layout_.real_machines, [this](NodeId node) {
          return layout_.machines[layout_.machine_of_node[index(node)]].name;
        });
    if (!warning.empty()) tell(warning);
  }

  void start_ranks() override {
    tend_input();  // The attempt may have been offered in this very tick.
    const RunId run = gossip_log_.run();
    rejoins_ = gossip_log_.came_back() && context_.any(&LauncherStatus::joined);
    if (rejoins_ && !job_.named) tell("this machine rejoins the running job");
    if (rejoins_) share_.note_first_map();
    if (preparation_)
      mpi_.value().check_end_with(preparation_->check_of_end(), gossip_log_.offer().value().run);
    if (!gossip_log_.came_back()) warn_of_few_spares();
    faults_.note_start();
    deliver();  // What is heard before the start is old, and the rest is news.
    observer_.beginning(!gossip_log_.came_back());
    has_started_ = true;
    note_run(run);
    errands_.begin();
    archivist_.begin();
    leave_all_directions();
    if (!gossip_log_.came_back() && !layout_.tasks && !job_.own_command.empty())
      gossip_log_.publish(kWayBack + way_back(job_.own_command, job_.named ? RunId::none : run));
    stranded_watch_.name_run(run);
    share_.start(run, retired_nodes_.of_this_host());
    // srun sends the input to every task, and stops for all if one does not read it.
    if (!layout_.schedulers_job.empty()) StandardInput::of_this_process().drain();
    faults_.open();
  }

  void stop_ranks() override {
    preparation_.reset();
    // An MPI program saves for itself, if at all, when it has that signal.
    if (const int signal = given_settings(job_).stop_signal;
        mpi_ && signal != 0 && own_.order &&
        own_.order->kind == bootstrap::StopOrder::Kind::at_checkpoint) {
      return signals_.end_processes(signal);
    }
    signals_.end_processes(own_.order == bootstrap::StopOrder::at_checkpoint() ? SIGCONT : SIGTERM);
  }

  void ask_nodes(const std::vector<NodeId>& nodes) override {
    nodes_->name_run(gossip_log_.run());
    std::vector<bootstrap::AdminQuestion> questions;
    questions.reserve(nodes.size());
    for (const NodeId node : nodes) questions.push_back({node});
    nodes_->ask(std::move(questions), [this](const auto& replies) {
      std::vector<NodeAnswer> answers;
      for (const bootstrap::AdminReply& reply : replies) {
        if (reply.status) answers.push_back(answer_in(*reply.status));
      }
      host_.hear_nodes(answers);
    });
  }

  JobSpec job_;
  LauncherObserver& observer_;
  const std::unique_ptr<JobHost> own_driver_;
  JobHost& driver_ = own_driver_ ? *own_driver_ : *job_.host;
  HostMachine& host_ = driver_.machine();
  JobLayout layout_;
  std::shared_ptr<ScratchFolder> scratch_;
  Mailbox mailbox_{scratch_->folder()};
  config::SettingTexts files_;
  asio::io_context io_;
  NotedRecords noted_records_{job_, layout_, scratch_->folder()};  // It outlasts the ranks.
  LocalProcesses share_;
  PlaceFacts facts_{job_.named ? checksum_of_machines(job_.cluster, layout_) : 0,
                    storage::random_name(), launchers_secret(job_, files_),
                    ScratchFolder::parent()};
  const config::Key key_{std::as_bytes(std::span(facts_.secret))};
  Switchboard network_{io_, key_, [this](std::size_t at) { return layout_.machines[at].address; },
                       /*looks_up=*/false};
  GossipLog gossip_log_{network_, layout_, storage::random_name(),
                        launchers_variables(layout_, key_),
                        [this] { asio::post(io_, [this] { deliver(); }); }};
  LauncherStatus own_{
      .identity = identity_of(job_, layout_, gossip_log_.variables().own()),
      .port = base::checksum(fmt::format("{} {}", os::machine_identity(),
                                         layout_.machines[layout_.self].address.text()))};
  LauncherContext context_{{job_, layout_, gossip_log_, own_, std::bind_front(&Parts::tell, this)},
                           io_,
                           mailbox_,
                           share_};
  Signals signals_{context_};
  FaultSchedule faults_{context_, observer_};
  StrandedWatch stranded_watch_{context_, faults_, config::Key::read(files_.at("key-file"))};
  LostMachines lost_machines_{context_};
  ErrandRunner errands_{context_};
  Archivist archivist_{context_};
  RetiredNodes retired_nodes_{context_};
  HostWatch host_watch_{context_, std::bind_front(&Parts::move_machine, this)};
  IdleNodes idle_nodes_{context_};
  std::optional<MpiRanks> mpi_;
  std::optional<Preparation> preparation_;
  std::optional<AdminClient> nodes_;  // In a named run.
  std::optional<StrandedWatch::Verdict> stranded_;
  std::optional<std::string> absent_;
  bool owes_stop_note_ = false;
  std::optional<std::string> disk_progress_;
  std::size_t ticks_ = 0;
  std::size_t ticks_for_input_ = 0;
  std::size_t seeking_ticks_ = 0;
  std::size_t times_finished_ = 0;
  bool has_started_ = false;
  bool has_told_of_version_ = false;
  bool rejoins_ = false;  // It came back to a run that has had its first map.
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
bool Launcher::reports() const { return parts_->host().reports(); }
bool Launcher::output_is_joined() const { return parts_->layout().tasks; }
observe::Hosts Launcher::hosts() const { return config::host_names(parts_->layout().addresses); }
Ending Launcher::run() { return parts_->run(); }
void Launcher::strike(const Fault& fault) { parts_->faults().strike(fault); }
void Launcher::publish(std::string line) { parts_->publish(std::move(line)); }
void Launcher::stop() { parts_->host().stop(); }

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
