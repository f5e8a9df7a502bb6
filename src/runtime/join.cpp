#include "client/endpoint.hpp"
#include "runtime/departure.hpp"
#include "runtime/poller.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {
namespace {

class RankEndpoint final : public client::Endpoint {
 public:
  explicit RankEndpoint(Job job) {
    const auto start = job.settings.slot() == 0 ? host_node : attach_to_node;
    node_ = start(std::move(job), inbox_);
  }

  void post(engine::Command command) override { node_->post(std::move(command)); }
  std::optional<engine::Notice> receive(bool wait) override {
    if (wait) return receive_by(kNever);
    node_->collect_notices();
    return inbox_.take(Time());
  }
  std::optional<engine::Notice> receive_within(Duration timeout) override {
    node_->collect_notices();
    return receive_by(clock_now() + timeout);
  }
  void hang_up() override { node_->hang_up(); }

 private:
  std::optional<engine::Notice> receive_by(Time latest) {
    node_->help_until(latest);
    return inbox_.take(latest);
  }

  Inbox inbox_;
  std::unique_ptr<WayToNode> node_;
};

std::unique_ptr<client::Endpoint> open_endpoint(const JoinOptions& options) {
  try {
    const Settings settings = read_settings(options.settings);
    if (!settings.first_map().live(settings.node())) {
      throw std::invalid_argument(settings.shape.describe(settings.node()) +
                                  " is declared dead, so it must not be started");
    }
    Job job = options.exchange ? Job::from_exchange(settings, options.exchange)
                               : Job::from_files(settings);
    return std::make_unique<RankEndpoint>(std::move(job));
  } catch (const std::exception& error) {
    throw JoinError(error.what());
  }
}

}  // namespace
}  // namespace gridcast::runtime

gridcast::Communicator gridcast::join(const JoinOptions& options) {
  using runtime::Launcher;
  runtime::finish_departures();
  Communicator world = client::open_world(runtime::open_endpoint(options));
  runtime::arrange_departure(world, options.exchange ? Launcher::other : Launcher::own);
  return world;
}
