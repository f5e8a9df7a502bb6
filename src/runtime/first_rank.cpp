#include "runtime/driver.hpp"
#include "runtime/library_thread.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {
namespace {

class FirstRank final : public WayToNode {
 public:
  FirstRank(Job job, Inbox& inbox)
      : job_(std::move(job)),
        driver_(std::make_unique<Driver>(job_, poller_, inbox)),
        thread_(start_library_thread("gridcast-node", [this] {
          driver_->run();
          driver_.reset();
        })) {}

  ~FirstRank() override {
    poller_.post([this] { driver_->stop(); });
    thread_.join();
  }

  void post(engine::Command command) override {
    poller_.post([this, command = std::move(command)]() mutable {
      driver_->command(0, std::move(command));
    });
  }

 private:
  Job job_;
  Poller poller_;
  std::unique_ptr<Driver> driver_;  // Tasks run only inside its run().
  std::thread thread_;
};

}  // namespace

std::unique_ptr<WayToNode> host_node(Job job, Inbox& inbox) {
  return std::make_unique<FirstRank>(std::move(job), inbox);
}

}  // namespace gridcast::runtime
