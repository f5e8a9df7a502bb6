#include <fmt/format.h>

#include <bit>

#include "client/endpoint.hpp"
#include "runtime/departure.hpp"
#include "runtime/exit_guard.hpp"
#include "runtime/log.hpp"
#include "runtime/poller.hpp"
#include "runtime/prefault.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {
namespace {

// After an eviction every call fails at once, so a loop that ignores them could fill a disk. Beyond
// the first hundred, a line is written only each time the count doubles.
client::Warn warn_of_unchecked_failures(const Settings& settings) {
  constexpr std::uint64_t kAllUpTo = 100;
  const auto count = std::make_shared<std::atomic<std::uint64_t>>(0);
  return [log = Log(settings), rank = settings.rank, count](std::string_view failure) {
    const std::uint64_t number = ++*count;
    if (number > kAllUpTo && !std::has_single_bit(number)) return;
    log.warning(
        fmt::format("rank {} never checked a failure ({} so far): {}", rank, number, failure));
  };
}

class RankEndpoint final : public client::Endpoint {
 public:
  explicit RankEndpoint(Job job)
      : hosts_node_(job.settings.slot() == 0),
        log_(job.settings),
        warn_(warn_of_unchecked_failures(job.settings)) {
    const auto start = hosts_node_ ? host_node : attach_to_node;
    const Settings settings = job.settings;
    if (settings.slot() == 0) prefault_heap(settings.shape);
    node_ = start(std::move(job), inbox_);
    exit_halt_ = std::make_unique<ExitHalt>(settings, *node_, inbox_);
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
  bool may_lend_buffers() override { return runtime::may_lend_buffers(); }
  void halt() override { exit_halt_->halt(); }
  void warn(std::string_view text) override { log_.warning(text); }
  std::size_t longest_input_to_copy() const override { return 64 << 10; }
  bool hosts_node() const override { return hosts_node_; }
  client::Warn unchecked_failure_log() override { return warn_; }

 private:
  std::optional<engine::Notice> receive_by(Time latest) {
    node_->help_until(latest);
    return inbox_.take(latest);
  }

  bool hosts_node_;
  Log log_;
  client::Warn warn_;
  Inbox inbox_;
  std::unique_ptr<WayToNode> node_;
  std::unique_ptr<ExitHalt> exit_halt_;
};

std::unique_ptr<client::Endpoint> open_endpoint(const JoinOptions& options) {
  try {
    const Settings settings = read_settings(options.settings);
    if (!settings.first_map().live(settings.node())) {
      throw std::invalid_argument(settings.shape.describe(settings.node()) +
                                  " is declared dead, so it must not be started");
    }
    guard_exits(settings);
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
