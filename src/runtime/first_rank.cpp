// Whoever holds the baton drives the node. That is the progress thread, unless the program is
// waiting for the node anyway: its own thread then drives, which saves two wake-ups a collective.
//
// A signal handler on a thread that held the baton would silence the node. So signals are blocked
// meanwhile, and when one comes the thread puts the baton down before it lets the handler run.
#include "runtime/blocked_signals.hpp"
#include "runtime/driver.hpp"
#include "runtime/forks.hpp"
#include "runtime/library_thread.hpp"
#include "runtime/short_slice.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {
namespace {

class FirstRank final : public WayToNode {
 public:
  FirstRank(Job job, Inbox& inbox)
      : job_(std::move(job)),
        inbox_(inbox),
        driver_(std::make_unique<Driver>(job_, poller_, inbox)),
        thread_(start_library_thread("gridcast-node", [this] { keep_driving(); })) {}

  ~FirstRank() override { hang_up(); }

  void hang_up() override {
    if (!thread_.joinable()) return;
    poller_.post([this] { driver_->stop(); });
    thread_.join();
  }

  void post(engine::Command command) noexcept override {
    const BlockedSignals blocked;
    end_if_forked_from(process_);
    const std::unique_lock baton(baton_, std::try_to_lock);
    if (!baton || !running()) {
      return poller_.post([this, command = std::move(command)]() mutable {
        driver_->command(0, std::move(command));
      });
    }
    const StandardArithmetic arithmetic;
    poller_.run_tasks();
    driver_->command(0, std::move(command));
    driver_->work();
    driver_->set_alarm();
  }

  void help_until(Time latest) noexcept override {
    if (!inbox_.empty()) return;
    while (drive_until(latest) == Stop::for_a_signal) {
    }
  }

  // The baton may be this very thread's, if the handler of a crash calls exit().
  bool halt(Time latest) override {
    halted_ = true;
    poller_.post([] {});
    return wait_for_halt(latest,
                         [this] { return std::unique_lock(baton_, std::try_to_lock).owns_lock(); });
  }

 private:
  enum class Stop : std::uint8_t { done, for_a_signal };

  bool running() const { return !halted_ && driver_ && driver_->running(); }

  void wait_and_work(Time latest) {
    fabric::WorkingSet set;
    set.add(inbox_);
    set.add(poller_, driver_);
    driver_->wait_and_work(latest, set);
  }

  Stop drive_until(Time latest) {
    const BlockedSignals blocked;
    end_if_forked_from(process_);
    const std::lock_guard baton(baton_);
    if (!running()) return Stop::done;
    const StandardArithmetic arithmetic;
    news_.change(0);
    // Until now the progress thread may have taken the poller's word of a signal.
    bool signalled = blocked.holds_any_back();
    // Short slices cost four system calls, which a short collective would feel.
    const Time long_wait_from = clock_now() + std::chrono::milliseconds(2);
    std::optional<ShortSlices> short_slices;
    while (!signalled && running() && inbox_.empty()) {
      const Time now = clock_now();
      if (now >= latest) break;
      if (now >= long_wait_from && !short_slices) short_slices.emplace();
      wait_and_work(latest);
      signalled = signal_watch_.take_fired() && blocked.holds_any_back();
    }
    driver_->set_alarm();
    news_.change(EPOLLIN);
    return signalled ? Stop::for_a_signal : Stop::done;
  }

  void keep_driving() {
    const ShortSlices short_slices;
    std::unique_lock baton(baton_);
    driver_->start();
    while (running()) {
      driver_->set_alarm();
      baton.unlock();
      idle_.wait(kNever);
      baton.lock();
      if (running()) wait_and_work(Time());
    }
    if (halted_) return;
    driver_->finish();
    driver_.reset();
  }

  const pid_t process_ = ::getpid();
  Job job_;
  Inbox& inbox_;
  Poller poller_;
  Descriptor signals_ = make_signalfd();
  Poller::Watch signal_watch_{poller_, signals_, Poller::Watch::kEachSignal};
  // The progress thread sleeps one step removed, so that it can be left asleep without a word.
  Poller idle_;
  Poller::Watch news_{idle_, poller_.file(), EPOLLIN};
  std::mutex baton_;
  std::atomic<bool> halted_ = false;
  std::unique_ptr<Driver> driver_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<WayToNode> host_node(Job job, Inbox& inbox) {
  return std::make_unique<FirstRank>(std::move(job), inbox);
}

}  // namespace gridcast::runtime
