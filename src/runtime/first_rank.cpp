#include "runtime/driver.hpp"
#include "runtime/endpoints.hpp"
#include "runtime/library_thread.hpp"

namespace gridcast::runtime {
namespace {

class FirstRank final : public client::Endpoint {
 public:
  explicit FirstRank(Job job)
      : job_(std::move(job)),
        driver_(std::make_unique<Driver>(job_, poller_, inbox_)),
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

  std::optional<engine::Notice> receive(bool wait) override { return inbox_.take(wait); }

 private:
  Job job_;
  Poller poller_;
  Inbox inbox_;
  std::unique_ptr<Driver> driver_;  // Tasks run only inside its run().
  std::thread thread_;
};

}  // namespace

std::unique_ptr<client::Endpoint> host_node(Job job) {
  return std::make_unique<FirstRank>(std::move(job));
}

}  // namespace gridcast::runtime
