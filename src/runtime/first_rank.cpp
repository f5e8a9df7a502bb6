// Whoever holds the baton drives the node. That is the progress thread, unless the program is
// waiting for the node anyway: its own thread then drives, which saves two wake-ups a collective.
#include "runtime/driver.hpp"
#include "runtime/library_thread.hpp"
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
    const std::lock_guard baton(baton_);
    if (!running()) return;
    const StandardArithmetic arithmetic;
    news_.change(0);
    while (running() && inbox_.empty() && clock_now() < latest) driver_->wait_and_work(latest);
    driver_->set_alarm();
    news_.change(EPOLLIN);
  }

 private:
  bool running() const { return driver_ && driver_->running(); }

  void keep_driving() {
    std::unique_lock baton(baton_);
    driver_->start();
    while (running()) {
      driver_->set_alarm();
      baton.unlock();
      idle_.wait(kNever);
      baton.lock();
      if (running()) driver_->wait_and_work(Time());
    }
    driver_->finish();
    driver_.reset();
  }

  Job job_;
  Inbox& inbox_;
  Poller poller_;
  // The progress thread sleeps one step removed, so that it can be left asleep without a word.
  Poller idle_;
  Poller::Watch news_{idle_, poller_.file(), EPOLLIN};
  std::mutex baton_;
  std::unique_ptr<Driver> driver_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<WayToNode> host_node(Job job, Inbox& inbox) {
  return std::make_unique<FirstRank>(std::move(job), inbox);
}

}  // namespace gridcast::runtime
