// Whoever holds the progress lock drives the node. That is the progress thread, unless the program
// is waiting for the node anyway: its own thread then drives, which saves two wake-ups a
// collective.
//
// Where calls follow each other at once, the next one's packets would wake the progress thread in
// between, only to find the lock taken. So a rank that has a core to itself then keeps the node: it
// leaves the progress thread deaf, to look now and then whether the rank is still calling. Once it
// stops, the node is unattended until the next look. The rank sets no timer meanwhile, since in a
// virtual machine that costs as much as a hop, and all the others wait for it.
//
// If nobody else needs the node, the rank keeps it across a few milliseconds of computing too. The
// packets of a neighbour that calls sooner then take no time from that.
//
// A signal handler on a thread that held the progress lock would silence the node. So signals are
// blocked meanwhile, and when one comes the thread puts the progress lock down before it lets the
// handler run.
#include <csignal>

#include "bootstrap/cores.hpp"
#include "os/blocked_signals.hpp"
#include "os/error_output.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/short_slice.hpp"
#include "runtime/driver.hpp"
#include "runtime/mail_rings.hpp"
#include "runtime/node_client.hpp"

namespace gridcast::runtime {
namespace {

std::atomic<pid_t> silenced_in = 0;  // A child that is forked afterwards may have nodes of its own.

constexpr Duration kShortGap = std::chrono::microseconds(250);  // Between two calls.
constexpr Duration kLongGap = std::chrono::milliseconds(4);     // If nobody else needs the node.

// Each look may take a core from a rank, so they grow rarer as the calls go on.
Duration time_between_looks(Duration kept_for) {
  using namespace std::chrono_literals;
  return std::clamp<Duration>(kept_for / 8, 500us, 2ms);
}

class NodeLeader final : public NodeClient {
 public:
  NodeLeader(bootstrap::JobConfig job, Inbox& inbox)
      : job_(std::move(job)),
        inbox_(inbox),
        driver_(std::make_unique<Driver>(job_, poller_, commands_, inbox)),
        thread_(os::start_library_thread("gridcast-node", [this] { keep_driving(); })) {}

  ~NodeLeader() override { hang_up(); }

  InPlaceBuffers::Heaps heaps() override { return {heap_}; }
  std::shared_ptr<MeetingRoom> meeting_room() override { return meeting_room_; }
  std::shared_ptr<checkpoint::SharedChoice> shared_choice() override { return shared_choice_; }
  std::unique_ptr<MailRings> open_mail_rings() override {
    if (!heap_with_rings_) return nullptr;
    return std::make_unique<MailRings>(heap_with_rings_, job_.settings.ranks_per_node, 0, [this] {
      const os::BlockedSignals blocked;
      poller_.post([] {});
    });
  }

  bool host_second_process(std::span<const engine::Notice> heard) override {
    {
      const os::BlockedSignals blocked;
      const std::lock_guard progress_lock(progress_lock_);
      if (!running()) throw engine::Refused{};
      LocalRanks& ranks = driver_->local_ranks();
      if (!ranks.pass_first_rank_on()) return false;
      // They are for the program, which may need the node in order to act on them.
      for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU})
        std::signal(signal, SIG_IGN);
      for (const engine::Notice& notice : heard) ranks.notify(0, engine::Notice(notice));
      while (auto notice = inbox_.take(Time())) ranks.notify(0, std::move(*notice));
    }
    poller_.post([] {});
    thread_.join();
    return true;
  }

  void hang_up() override {
    if (!thread_.joinable()) return;
    poller_.post([this] { driver_->stop(); });
    thread_.join();
    os::flush_error_output();
  }

  void will_wait() override { will_wait_ = true; }

  void post(engine::Command&& command) noexcept override {
    const bool will_wait = will_wait_.exchange(false);
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    commands_.put(std::move(command));
    const std::unique_lock progress_lock(progress_lock_, std::try_to_lock);
    if (!progress_lock || !running()) return poller_.post([] {});
    const Time came = os::clock_now();
    work();
    // The call may be over already, and then nobody will wait for it.
    if (inbox_.has_notice()) return stop_driving(came);
    gap_ = kShortGap;
    const bool may_compute_on = !will_wait && (came_late_ || came - left_at_.load() >= kShortGap);
    if (!keeps_node_ || !running() || may_compute_on) hand_node_back();
  }

  void help_until(Time latest) noexcept override {
    // The progress thread holds the lock for as long as it waits for local ranks.
    if (!has_started_ || !inbox_.empty()) return;
    while (drive_until(latest) == Stop::for_a_signal) {
    }
  }

  void wake_helper() override {
    poller_.post([] {});
  }

  bool keeps_node() const override { return keeps_node_; }

  void stop_helping() noexcept override {
    if (!keeps_node_) return;
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    const std::unique_lock progress_lock(progress_lock_, std::try_to_lock);
    if (progress_lock && running()) hand_node_back();
  }

  void help_briefly() noexcept override {
    constexpr Duration kGapInLoop = std::chrono::microseconds(50);
    if (!may_spin_ || !has_started_ || inbox_.has_notice()) return;
    const Time came = os::clock_now();
    if (came - std::exchange(tested_at_, came) > kGapInLoop) return stop_helping();
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    const std::unique_lock progress_lock(progress_lock_, std::try_to_lock);
    if (!progress_lock || !running()) return;
    const os::StandardArithmetic arithmetic;
    os::Spinner one_look;
    spin_and_work(came, one_look);
    stop_driving(came);
  }

  // The progress lock may be this very thread's, if the handler of a crash calls exit().
  bool halt(Time latest) override {
    halted_ = true;
    poller_.post([] {});
    return wait_for_halt(latest, [this] {
      const std::unique_lock progress_lock(progress_lock_, std::try_to_lock);
      return progress_lock && (!driver_ || driver_->try_to_let_go_of_buffers());
    });
  }

 private:
  enum class Stop : std::uint8_t { done, for_a_signal };

  bool is_halted() const { return halted_ || silenced_in == process_; }
  bool running() const { return !is_halted() && !lost_ && driver_ && driver_->running(); }

  // An exception in these two may leave the node half changed. It must end the process before the
  // progress lock is let go, or the progress thread would drive that node for a moment more.
  void work() noexcept try {
    const os::StandardArithmetic arithmetic;
    poller_.run_tasks();
    driver_->work();
  } catch (engine::Refused& loss) {
    lose_node(std::move(loss));
  }

  void wait_and_work(Time latest) noexcept try {
    base::WorkingSet set;
    if (caller_drives_) inbox_.list_working_set(set);
    set.add(poller_, driver_);
    driver_->wait_and_work(latest, set);
  } catch (engine::Refused& loss) {
    lose_node(std::move(loss));
  }

  bool spin_and_work(Time latest, os::Spinner& spinner) noexcept try {
    return may_spin_ && (may_spin_while_idle_ || driver_->has_had_ranks()) &&
           driver_->spin_and_work(latest, spinner, inbox_);
  } catch (engine::Refused& loss) {
    lose_node(std::move(loss));
    return true;
  }

  // A local rank has ended, and this one is spared (die_unless_warned). The node is never driven
  // again, and to its neighbours it dies.
  void lose_node(engine::Refused loss) {
    lost_ = std::move(loss);
    poller_.post([] {});
  }

  Stop drive_until(Time latest) {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    std::unique_lock progress_lock(progress_lock_, std::try_to_lock);
    // The progress thread is soon done, and to sleep on the lock would take longer.
    if (!progress_lock && may_spin_) {
      os::Spinner spinner;
      spinner.expect_news(os::clock_now());
      spinner.spin(kNever, [&] { return progress_lock.try_lock(); });
    }
    if (!progress_lock) progress_lock.lock();
    if (!running()) return Stop::done;
    const os::StandardArithmetic arithmetic;
    news_.change(0);
    caller_drives_ = true;
    const Time came = os::clock_now();
    spinner_.begin_wait(came);
    // Short slices cost four system calls, which a short collective would feel.
    const Time long_wait_from = came + std::chrono::milliseconds(2);
    std::optional<os::ShortSlices> short_slices;
    bool signalled = false;
    // Until now the progress thread may have taken the poller's word of a signal.
    bool may_have_missed_signal = true;
    while (!signalled && running() && inbox_.empty()) {
      const Time now = os::clock_now();
      if (now >= latest) break;
      if (now >= long_wait_from && !short_slices) short_slices.emplace();
      const bool has_worked = spin_and_work(latest, spinner_);
      if ((!has_worked || short_slices) && std::exchange(may_have_missed_signal, false))
        signalled = blocked.holds_any_back();
      if (!has_worked && !signalled && inbox_.may_sleep()) wait_and_work(latest);
      inbox_.note_awake();
      signalled = signalled || (signal_watch_.take_fired() && blocked.holds_any_back());
    }
    // A handler may take any time.
    stop_driving(signalled ? kNever : came);
    return signalled ? Stop::for_a_signal : Stop::done;
  }

  void stop_driving(Time came) {
    const bool may_keep = may_spin_ && came != kNever && driver_->has_had_ranks();
    gap_ = may_keep && driver_->only_serves_leader(came) ? kLongGap : kShortGap;
    came_late_ = came - left_at_.load() >= kShortGap;
    const bool keeps = may_keep && came - left_at_.load() < gap_.load();
    // An outcome leaves a little to tidy up, which is not worth waking the progress thread for.
    if (!keeps && running() && driver_->has_work()) work();
    left_at_ = os::clock_now();
    caller_drives_ = false;
    if (keeps && running()) return keep_node();
    hand_node_back();
  }

  void keep_node() {
    keeps_node_ = true;
    news_.change(0);
    if (is_looked_after_.exchange(true)) return;
    kept_since_ = left_at_.load();
    set_next_look(kept_since_);
  }

  void set_next_look(Time now) {
    os::set_timer(alarm_, now + time_between_looks(now - kept_since_.load()));
  }

  // Looks stop in a long call, whose end starts them again. The rank reads the first flag after it
  // has cleared the second, so it never leaves a node that nobody looks after.
  bool is_left_to_caller() {
    if (alarm_watch_.take_fired()) {
      const Time now = os::clock_now();
      const Duration usual = caller_drives_ ? time_between_looks({}) : gap_.load();
      if (keeps_node_ && now - left_at_.load() < usual) return set_next_look(now), true;
      is_looked_after_ = false;
    }
    return caller_drives_;
  }

  void hand_node_back() {
    keeps_node_ = false;
    driver_->set_timer();
    news_.change(EPOLLIN);
  }

  void keep_driving() {
    const os::ShortSlices short_slices;
    std::unique_lock progress_lock(progress_lock_);
    try {
      driver_->start();
    } catch (engine::Refused& loss) {
      lose_node(std::move(loss));
    }
    has_started_ = true;
    while (running()) {
      hand_node_back();
      progress_lock.unlock();
      do {
        idle_.wait(kNever);
      } while (is_left_to_caller());
      progress_lock.lock();
      if (running()) wait_and_work(Time());
    }
    if (is_halted()) return;
    if (!lost_) driver_->finish();
    driver_.reset();
    if (lost_) inbox_.put(*lost_);  // Only now are the buffers and operations out of use.
  }

  const pid_t process_ = ::getpid();
  bootstrap::JobConfig job_;
  Inbox& inbox_;
  LeaderCommands commands_;
  os::Poller poller_;
  os::Descriptor signals_ = os::make_signalfd();
  os::Poller::Watch signal_watch_{poller_, signals_, os::Poller::Watch::kEachSignal};
  // The progress thread sleeps one step removed, so that it can be left asleep without a word.
  os::Poller idle_;
  os::Poller::Watch news_{idle_, poller_.file(), EPOLLIN};
  os::Descriptor alarm_ = os::make_timer();
  os::Poller::Watch alarm_watch_{idle_, alarm_, os::Poller::Watch::kEachSignal};
  const bool may_spin_ = bootstrap::may_spin(job_.settings);
  const bool may_spin_while_idle_ = bootstrap::may_spin_while_idle(job_.settings);
  Time tested_at_;  // The session lets one of the program's threads wait at a time.
  std::mutex progress_lock_;
  // These seven change only under the progress lock.
  os::Spinner spinner_{bootstrap::core_of_rank(job_.settings)};
  std::atomic<bool> caller_drives_ = false;
  std::atomic<bool> keeps_node_ = false;
  std::atomic<Time> left_at_;  // When the program's thread last stopped driving.
  bool came_late_ = false;     // To that wait, after more than a short gap.
  std::atomic<Time> kept_since_;
  std::atomic<Duration> gap_ = kShortGap;      // For so long the node is left to a rank.
  std::atomic<bool> is_looked_after_ = false;  // The alarm is set, or is about to be.
  std::atomic<bool> has_started_ = false;
  std::atomic<bool> will_wait_ = false;
  std::atomic<bool> halted_ = false;
  std::optional<engine::Refused> lost_;  // Under the progress lock.
  std::unique_ptr<Driver> driver_;
  const std::shared_ptr<MeetingRoom> meeting_room_ = driver_->meeting_room();
  const std::shared_ptr<checkpoint::SharedChoice> shared_choice_ = driver_->shared_choice();
  const std::shared_ptr<HeapView> heap_ = driver_->heap();
  const std::shared_ptr<HeapView> heap_with_rings_ = driver_->heap_with_rings();
  std::thread thread_;
};

}  // namespace

void silence_hosted_nodes() { silenced_in = ::getpid(); }

std::unique_ptr<NodeClient> host_node(bootstrap::JobConfig job, Inbox& inbox) {
  return std::make_unique<NodeLeader>(std::move(job), inbox);
}

}  // namespace gridcast::runtime
