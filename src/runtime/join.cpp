#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <iostream>

#include "bootstrap/finish_count.hpp"
#include "bootstrap/input_note.hpp"
#include "bootstrap/mailbox.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "config/log.hpp"
#include "config/starters.hpp"
#include "gridcast/compared_run.hpp"
#include "os/blocked_signals.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/machine.hpp"
#include "os/poller.hpp"
#include "runtime/attendant.hpp"
#include "runtime/checkpoint_settings.hpp"
#include "runtime/code_watch.hpp"
#include "runtime/departure.hpp"
#include "runtime/exit_guard.hpp"
#include "runtime/mail_rings.hpp"
#include "runtime/meetings.hpp"
#include "runtime/node_client.hpp"
#include "runtime/prefault.hpp"
#include "runtime/sleeper.hpp"
#include "runtime/spare_notes.hpp"
#include "runtime/stage.hpp"
#include "runtime/termination.hpp"

namespace gridcast::runtime {
namespace {

// After an eviction every call fails at once, so a loop that ignores them could fill a disk. Beyond
// the first hundred, a line is written only each time the count doubles.
client::Warn warn_of_unchecked_failures(const config::Settings& settings) {
  constexpr std::uint64_t kAllUpTo = 100;
  const auto count = std::make_shared<std::atomic<std::uint64_t>>(0);
  return [log = config::Log(settings), who = settings.who(), count](std::string_view failure) {
    const std::uint64_t number = ++*count;
    if (number > kAllUpTo && !std::has_single_bit(number)) return;
    log.warning(fmt::format("{} never checked a failure ({} so far): {}", who, number, failure));
  };
}

// What a launcher has told this process, whether or not its other settings are right.
struct LaunchedProcess {
  bootstrap::Mailbox launcher;
  ProcessNumber number;

  static std::optional<LaunchedProcess> from_variables() {
    const char* folder = std::getenv("GRIDCAST_MAILBOX");
    const char* rank = std::getenv("GRIDCAST_RANK");
    if (rank == nullptr || *rank == '\0') rank = std::getenv("GRIDCAST_PROCESS");
    if (folder == nullptr || rank == nullptr) return std::nullopt;
    return LaunchedProcess{bootstrap::Mailbox(folder), std::atoi(rank)};
  }
};

void raise_finish_count(const bootstrap::Mailbox& launcher, ProcessNumber process,
                        bootstrap::FinishCount (bootstrap::FinishCount::*next)() const) {
  const std::string note = bootstrap::Mailbox::finishes(process);
  const bootstrap::FinishCount count{launcher.read_number(note).value_or(0)};
  if (const auto raised = (count.*next)(); raised != count)
    launcher.leave_number(note, raised.steps);
}

std::atomic<pid_t> finisher = 0;

// A script passes on its program's death and its next command's crash by the same code. This comes
// after the program's exit handlers and destructors, in which it may still be killed.
[[gnu::destructor]] void note_exit_after_finish() {
  if (const auto own = finisher == ::getpid() ? LaunchedProcess::from_variables() : std::nullopt)
    own->launcher.leave_number(bootstrap::Mailbox::exited(own->number), finisher);
}

[[gnu::constructor]] void note_quick_exit_too() { std::at_quick_exit(note_exit_after_finish); }

class RankEndpoint final : public client::Endpoint {
 public:
  RankEndpoint(bootstrap::JobConfig job, std::shared_ptr<SpareNotes> spare_notes, std::string stage,
               checkpoint::PartnerChoices& choices)
      : has_rank_timeout_(job.settings.timeouts.hang.has_value()),
        spare_notes_(std::move(spare_notes)),
        stage_(std::move(stage)),
        log_(job.settings),
        launcher_(job.settings.mailbox),
        rank_(job.settings.process),
        membership_note_(launcher_.place_of(bootstrap::Mailbox::member(rank_))),
        outsiders_note_(launcher_.place_of(bootstrap::Mailbox::outsider(rank_))),
        left_note_(launcher_.place_of(bootstrap::Mailbox::left(rank_))),
        warn_(warn_of_unchecked_failures(job.settings)),
        code_(job.settings) {
    const auto start = job.hosts_node() ? host_node : attach_to_node;
    const config::Settings settings = job.settings;
    if (job.hosts_node()) prefault_heap(settings.shape);
    node_ = start(std::move(job), inbox_);
    if (auto room = node_->meeting_room()) meetings_.emplace(std::move(room));
    buffers_.use(node_->heaps(), settings.slot() == 0);
    rings_ = node_->open_mail_rings();
    inbox_.also_watch(rings_.get());
    choices.share_with(node_->shared_choice());
    exit_halt_ = std::make_unique<ExitHalt>(settings, *node_, inbox_);
  }

  void post(engine::Command&& command) override {
    tell_of_meetings();
    tell_of_code();
    if (const auto* const call = std::get_if<engine::CollectiveArgs>(&command))
      code_.note_posted(*call);
    node_->post(std::move(command));
  }
  bool holds_meetings() const override { return meetings_.has_value(); }
  bool meet(const client::Meeting& meeting) override {
    tell_of_code();
    if (!code_.has_node_judged()) return false;
    if (meetings_.value().should_tell()) tell_of_meetings();
    if (has_rank_timeout_) show_life();
    return meetings_.value().meet(meeting);
  }
  std::uint64_t count_upsets() const override { return meetings_ ? meetings_->count_upsets() : 0; }
  void expect(client::Awaited what) override { awaited_.store(what, std::memory_order_relaxed); }
  void will_wait() override { node_->will_wait(); }
  client::LocalMail* local_mail() override { return rings_.get(); }
  std::optional<engine::Notice> receive(bool wait) override {
    if (wait) return receive_by(kNever);
    if (rings_ && rings_->has_news()) return take(Time());
    awaited() == client::Awaited::message_by_node ? node_->help_briefly() : node_->stop_helping();
    node_->collect_notices();
    return take(Time());
  }
  std::optional<engine::Notice> receive_within(Duration timeout) override {
    return receive_by(os::clock_now() + timeout);
  }
  std::optional<std::uint64_t> count_notices() override {
    node_->collect_notices();
    return inbox_.count();
  }
  std::uint64_t count_arrived_notices() const override { return inbox_.count(); }
  void wake_receiver() override {
    const os::BlockedSignals blocked;
    inbox_.put(engine::RingsHaveNews{});
    node_->wake_helper();
  }
  void note_leaving(bool is_outsider) override {
    if (spare_notes_) spare_notes_->note_leaving();
    if (membership_note_.empty()) return;
    std::error_code ignored;
    if (is_outsider) std::filesystem::rename(membership_note_, outsiders_note_, ignored);
    std::filesystem::remove(membership_note_, ignored);
  }
  void note_end_of_job(client::JobEnd end, std::span<const Rank> absent) noexcept override {
    using bootstrap::Mailbox;
    if (spare_notes_) spare_notes_->note_leaving();
    if (end == client::JobEnd::finished) {
      note_change(absent, {}, {});
      finisher = ::getpid();
      return raise_finish_count(launcher_, rank_, &bootstrap::FinishCount::after_finish);
    }
    launcher_.leave_number(Mailbox::saw_stop(rank_), 1);
    launcher_.order_stop(bootstrap::StopOrder::at_checkpoint());
  }
  void note_change(std::span<const Rank> left, std::span<const Rank> came,
                   std::span<const Rank> roster) noexcept override try {
    if (spare_notes_) return;  // No call then succeeds without a rank.
    std::string missed;
    for (const Rank rank : left) {
      if (!std::ranges::binary_search(came, rank))
        missed += std::to_string(roster.empty() ? rank : roster[rank]) + ' ';
    }
    launcher_.rewrite(bootstrap::Mailbox::missed_by(rank_), missed, 0);
  } catch (const std::bad_alloc&) {
    // The outcome matters more than the note.
  }
  bool take_calls_back() override { return node_->take_calls_back(); }
  void set_attendant(std::function<bool()> attend) override {
    attendant_.reset();
    if (attend) attendant_.emplace(inbox_, std::move(attend));
  }
  void call_attendant() override { inbox_.summons().call(); }
  void hang_up() override {
    if (!left_note_.empty()) ::mknod(left_note_.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
    node_->hang_up();
  }
  bool may_lend_buffers() override { return runtime::may_lend_buffers(); }
  bool guards_exits() const override { return exit_is_hooked(); }
  void lend(const client::Loan& loan) override { node_->lend(loan); }
  client::ScratchBuffer share(std::size_t size, client::ScratchBuffer spare) override {
    return node_->share(size, std::move(spare));
  }
  std::shared_ptr<client::LibraryBuffer> allocate(std::size_t size) override {
    return buffers_.allocate(size);
  }
  std::shared_ptr<client::ResultView> open_result(std::uint64_t key, std::size_t size) override {
    return buffers_.open_result(key, size);
  }
  void halt() override { exit_halt_->halt(); }
  void warn(std::string_view text) override { log_.warning(text); }
  bool can_copy_buffers() const override { return true; }
  bool may_have_threads() const override { return true; }
  bool times_waits() const override { return has_rank_timeout_; }
  bool follows_input_copies() const override { return true; }
  client::Warn unchecked_failure_log() override { return warn_; }

 private:
  client::Awaited awaited() const { return awaited_.load(std::memory_order_relaxed); }

  void tell_of_meetings() noexcept {
    if (!meetings_ || !meetings_->has_news()) return;
    for (const engine::Met& met : meetings_->take_news()) node_->post(met);
  }

  void tell_of_code() noexcept {
    if (std::vector<LoadedFile> news = code_.take_news(); !news.empty())
      node_->post(engine::LoadedFiles{std::move(news)});
  }

  // A rank that only meets has not hung.
  void show_life() {
    constexpr Duration kBetweenSigns = std::chrono::milliseconds(10);
    const Time now = os::coarse_clock_now();
    if (now - shown_life_at_ < kBetweenSigns) return;
    shown_life_at_ = now;
    post(engine::Met{});
  }

  std::optional<engine::Notice> receive_by(Time latest) {
    const std::chrono::microseconds longest_spin(node_->keeps_node() ? 2 : 20);
    if (awaited() == client::Awaited::message_in_ring && !inbox_.has_notice() &&
        rings_->spin_for_news(longest_spin)) {
      // A notice that is counted but not yet posted gives nothing, which must not end the wait.
      if (std::optional<engine::Notice> notice = take(Time())) return notice;
    }
    node_->help_until(latest);
    return take(latest);
  }

  // Busy rings must not keep the node unheard.
  std::optional<engine::Notice> take(Time latest) {
    constexpr unsigned kTurnsOfRings = 32;
    if (rings_ && ++turns_ % kTurnsOfRings == 0) node_->collect_notices();
    if (rings_ && !inbox_.has_notice() && rings_->has_news()) return engine::RingsHaveNews{};
    return noted(inbox_.take(latest));
  }

  // The program may give up on hearing of another rank's death, and must not be blamed for it.
  std::optional<engine::Notice> noted(std::optional<engine::Notice> notice) {
    if (!stage_.empty() && notice) hear_before_holding_rank(*notice);
    if (notice) code_.hear(*notice);
    if (spare_notes_ && notice) spare_notes_->hear(*notice);
    const auto* const finished = notice ? std::get_if<engine::Finished>(&*notice) : nullptr;
    if (finished != nullptr && finished->error != Error::none && finished->epoch > Epoch{1} &&
        finished->communicator != engine::CommunicatorId::side &&
        noted_.exchange(finished->epoch) != finished->epoch) {
      try {
        launcher_.rewrite(bootstrap::Mailbox::told_of(rank_),
                          std::to_string(static_cast<std::uint32_t>(finished->epoch)), 0);
      } catch (const std::bad_alloc&) {
        // The outcome matters more than the note.
      }
    }
    return notice;
  }

  // The steps of bootstrap/input_note.hpp. It returns only if this process may go on.
  void hear_before_holding_rank(const engine::Notice& notice) {
    using bootstrap::InputNote;
    heard_.push_back(notice);
    const auto* const admitted = std::get_if<engine::Admitted>(&notice);
    if (admitted == nullptr) return;
    const Rank rank = admitted->communicators.front().rank;
    const InputNote note{rank == 0, std::exchange(stage_, {})};
    const std::vector<engine::Notice> heard = std::exchange(heard_, {});
    if (InputNote::own_input_suits(rank)) return;
    try {
      for (bool has_asked = false; !node_->host_second_process(heard);) {
        has_asked = has_asked || note.leave(launcher_, rank_);
        if (InputNote::is_waived(launcher_, rank_)) return;
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      }
    } catch (const engine::Refused&) {
      launcher_.leave(bootstrap::Mailbox::lost_rank(rank_));
      std::raise(SIGKILL);
    }
    while (true) ::pause();
  }

  const bool has_rank_timeout_;
  std::shared_ptr<SpareNotes> spare_notes_;  // Null in a job without spares.
  std::string stage_;  // Its name, for as long as the rank may yet need a second process,
  std::vector<engine::Notice> heard_;  // and what that would have to be told.
  config::Log log_;
  bootstrap::Mailbox launcher_;
  Rank rank_;
  std::filesystem::path membership_note_;  // Made early, since leaving must not need memory.
  std::filesystem::path outsiders_note_;
  std::filesystem::path left_note_;
  std::atomic<Epoch> noted_{};
  client::Warn warn_;
  CodeWatch code_;
  Inbox inbox_;
  std::unique_ptr<NodeClient> node_;
  InPlaceBuffers buffers_;
  std::unique_ptr<MailRings> rings_;
  unsigned turns_ = 0;
  std::atomic<client::Awaited> awaited_{};
  std::optional<Meetings> meetings_;
  Time shown_life_at_;
  std::unique_ptr<ExitHalt> exit_halt_;
  std::optional<Attendant> attendant_;
};

config::Settings settings_to_join_with(const JoinOptions& options) {
  os::hold_standard_descriptors();
  try {
    config::Settings settings = config::read_settings(options.settings, options.defaults);
    if (settings.mailbox.empty() && settings.process == 0) {  // Otherwise the launcher has said it.
      for (const std::string& warning : config::misspelt_variables())
        config::Log(settings).warning(warning);
    }
    if (!options.exchange && settings.ranks().processes() == 1 &&
        config::given_text(options.settings, "grid").empty()) {
      config::refuse_to_be_one_of_many_lone_jobs(program_invocation_name);
    }
    if (options.exchange && settings.spares.has_spares()) {
      throw std::invalid_argument(
          "spares: a job with an `exchange` can have none, since another launcher fixes its ranks");
    }
    // Whatever it joins after the run that it returned to, it founds with the others.
    if (Stage::has_joined_before()) settings.rejoin = config::RunId::none;
    return settings;
  } catch (const std::exception& error) {
    throw JoinError(error.what());
  }
}

bootstrap::JobConfig find_job(const JoinOptions& options, const config::Settings& settings,
                              bool is_second_process = false) try {
  if (!settings.first_map().live(settings.node())) {
    throw std::invalid_argument(settings.shape.describe(settings.node()) +
                                " is declared dead, so it must not be started");
  }
  guard_exits(settings);
  save_recording_on_termination(settings);
  return options.exchange ? bootstrap::JobConfig::from_exchange(settings, options.exchange)
                          : bootstrap::JobConfig::from_files(settings, is_second_process);
} catch (const std::exception& error) {
  throw JoinError(error.what());
}

Communicator await_admission(bootstrap::JobConfig job, std::shared_ptr<SpareNotes> spare_notes = {},
                             std::string stage = {}) {
  std::unique_ptr<client::CheckpointLayer> checkpoints;
  std::unique_ptr<client::Endpoint> endpoint;
  try {
    const auto choices = std::make_shared<checkpoint::PartnerChoices>();
    checkpoints = std::make_unique<checkpoint::CheckpointStore>(
        checkpoint_settings_of(job.settings), checkpoint::ImageMemory::real(), choices);
    endpoint = std::make_unique<RankEndpoint>(std::move(job), std::move(spare_notes),
                                              std::move(stage), *choices);
  } catch (const std::exception& error) {
    throw JoinError(error.what());
  }
  return client::open_world(std::move(endpoint), std::move(checkpoints));
}

[[noreturn]] void end_unneeded(const JoinOptions& options, const std::optional<Stage>& stage) {
  if (stage) stage->note_joined();
  if (options.if_not_needed) options.if_not_needed();
  std::exit(0);
}

// The stage for which this process's script was started a second time, until that has been joined.
std::string stage_of_second_process(const bootstrap::Mailbox& launcher) {
  const char* stage = std::getenv(bootstrap::InputNote::kStageVariable);
  return stage == nullptr || *stage == '\0' || launcher.read(stage) ? "" : stage;
}

// The notes let the launcher see that ranks wait for one that has ended without joining.
Communicator open_world(const JoinOptions& options) {
  const auto own = LaunchedProcess::from_variables();
  if (own) {  // First, since any step may fail.
    raise_finish_count(own->launcher, own->number, &bootstrap::FinishCount::after_join);
    own->launcher.remove(bootstrap::Mailbox::exited(own->number));
  }
  config::Settings settings = settings_to_join_with(options);
  const bootstrap::Mailbox launcher(settings.mailbox);
  if (launcher.is_of_another_version(bootstrap::Mailbox::kState,
                                     bootstrap::Mailbox::kLauncherVersion)) {
    throw JoinError(
        "the gridcast command is of another version than this program's library, and could not "
        "watch over the job. Use the two from one installation");
  }
  // An exchange makes a new key each time, and a job of one rank meets nobody.
  std::optional<Stage> stage;
  if (!options.exchange && settings.ranks().processes() > 1)
    settings.stage = stage.emplace(settings).number();
  const bool is_launched = stage && own && own->number == settings.process;
  const std::string awaited = is_launched ? stage_of_second_process(launcher) : "";
  // The script's earlier programs are over.
  if (!awaited.empty() && awaited != stage->name()) end_unneeded(options, stage);
  launcher.leave(bootstrap::Mailbox::joining(settings.process));
  launcher.take(bootstrap::Mailbox::left(settings.process));
  if (settings.ranks_per_node > 1) {
    launcher.leave(bootstrap::Mailbox::in_join(settings.process),
                   bootstrap::Mailbox::join_of(::getpgrp(), settings.ranks_per_node));
  }
  const auto spare_notes =
      settings.spares.has_spares() ? std::make_shared<SpareNotes>(settings) : nullptr;
  try {
    Communicator world = await_admission(find_job(options, settings, !awaited.empty()), spare_notes,
                                         is_launched && spare_notes ? stage->name() : "");
    launcher.take(bootstrap::Mailbox::in_join(settings.process));
    if (stage) stage->note_joined();
    launcher.leave(bootstrap::Mailbox::member(settings.process));
    launcher.take(bootstrap::Mailbox::outsider(settings.process));  // Of an earlier join().
    if (!launcher.read(bootstrap::Mailbox::kJoined)) launcher.leave(bootstrap::Mailbox::kJoined);
    return world;
  } catch (const JoinError&) {
    launcher.take(bootstrap::Mailbox::in_join(settings.process));
    launcher.take(bootstrap::Mailbox::joining(settings.process));
    if (!spare_notes || !spare_notes->was_not_needed()) throw;
  }
  launcher.leave(bootstrap::Mailbox::left(settings.process));
  end_unneeded(options, stage);
}

}  // namespace
}  // namespace gridcast::runtime

void gridcast::abort(int code) {
  code = code % 256 == 0 ? 1 : static_cast<unsigned char>(code);
  std::cout.flush();
  std::fflush(stdout);
  if (const auto launched = runtime::LaunchedProcess::from_variables()) {
    const auto& [launcher, process] = *launched;
    const int own = launcher.read_number(bootstrap::Mailbox::given_rank(process)).value_or(process);
    const std::string note = launcher.read(bootstrap::Mailbox::told_of(process)).value_or("");
    launcher.order_stop({code, fmt::format("rank {} called abort({})", own, code),
                         static_cast<std::uint32_t>(std::strtoul(note.c_str(), nullptr, 10))});
  }
  runtime::write_last_lines();
  ::_exit(code);
}

gridcast::Preview gridcast::preview(const JoinOptions& options) try {
  const os::StandardArithmetic arithmetic;
  const config::Settings settings = config::read_settings(options.settings, options.defaults);
  const Shape& shape = settings.shape;
  Preview preview{
      .grid = {shape.rows, shape.columns, shape.wrap, static_cast<int>(settings.ranks_per_node)},
      .emulated = settings.emulate,
      .bytes_per_second = settings.speed.bytes_per_second,
      .this_machine = os::machine_identity(),
      .threshold = settings.threshold,
      .summary = settings.summary,
      .ports = static_cast<int>(ports_of(settings.forwarding)),
      .spares = settings.spares.spares().size()};
  for (std::size_t node = 0; settings.placement_given && node < shape.size(); ++node) {
    preview.placement.push_back(settings.placement.machine(node_id(node)));
  }
  return preview;
} catch (const std::exception& error) {
  throw JoinError(error.what());
}

std::optional<std::uint64_t> gridcast::compared_run(const JoinOptions& options) try {
  const os::StandardArithmetic arithmetic;
  const config::Settings settings = config::read_settings(options.settings, options.defaults);
  if (settings.programs_differ) return std::nullopt;
  const config::RunId launched = bootstrap::Mailbox(settings.mailbox).run();
  return static_cast<std::uint64_t>(launched == config::RunId::none ? settings.rejoin : launched);
} catch (const std::exception& error) {
  throw JoinError(error.what());
}

gridcast::Communicator gridcast::join(const JoinOptions& options) {
  const os::StandardArithmetic arithmetic;
  using runtime::LauncherKind;
  runtime::finish_departures();
  Communicator world = runtime::open_world(options);
  runtime::arrange_departure(world, options.exchange ? LauncherKind::other : LauncherKind::own);
  return world;
}

struct gridcast::Standby::State : runtime::Sleeper {
  using Sleeper::Sleeper;
};

gridcast::Standby::Standby(const JoinOptions& options) try {
  const os::StandardArithmetic arithmetic;
  if (!options.exchange) throw std::invalid_argument("a rank on standby needs an `exchange`");
  runtime::finish_departures();
  state_ = std::make_unique<State>(
      runtime::find_job(options, runtime::settings_to_join_with(options)), options.exchange);
} catch (const std::exception& error) {
  throw JoinError(error.what());
}

gridcast::Standby::~Standby() = default;

std::optional<gridcast::Communicator> gridcast::Standby::join_when_woken() try {
  const os::StandardArithmetic arithmetic;
  std::optional<bootstrap::JobConfig> job = state_->sleep();
  if (!job) return std::nullopt;
  Communicator world = runtime::await_admission(std::move(*job));
  runtime::arrange_departure(world, runtime::LauncherKind::other);
  return world;
} catch (const std::runtime_error& error) {
  throw JoinError(error.what());
}

void gridcast::Standby::wake() { state_->wake(); }
void gridcast::Standby::cancel() { state_->cancel(); }
