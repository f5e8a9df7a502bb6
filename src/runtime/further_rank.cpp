#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "runtime/blocked_signals.hpp"
#include "runtime/forks.hpp"
#include "runtime/handshake.hpp"
#include "runtime/library_thread.hpp"
#include "runtime/poller.hpp"
#include "runtime/rank_line.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

Task<Descriptor> call_node(const Job& job) {
  const Settings& settings = job.settings;
  std::byte probe{};
  const Greeting greeting =
      RankCall{job.terms(), settings.rank, reinterpret_cast<engine::Address>(&probe)};
  const Time latest = clock_now() + settings.timeouts.start;
  // Searching is slow when thousands of ranks start at once, and is seldom needed.
  constexpr int kTriesPerSearch = 16;
  int tries = 0;
  for (Duration pause = 1ms; clock_now() < latest; pause = std::min<Duration>(2 * pause, 100ms)) {
    try {
      const Search search = ++tries % kTriesPerSearch == 0 ? Search::all_names : Search::usual_name;
      Socket socket = co_await connect_to_node_here(job.local_name(settings.node()), search);
      const Deadline deadline(socket, latest - clock_now());
      // Lets the node reach this rank's buffers under Yama, and fails harmlessly without it.
      ::prctl(PR_SET_PTRACER, local_peer(socket));
      const auto welcome =
          Handshake::understand<Welcome>(co_await greet(socket, job.key, greeting));
      if (!welcome.ready) throw std::runtime_error(welcome.refusal);
      co_return Descriptor(socket.release());
    } catch (const std::system_error& error) {
      if (lacks_descriptors(error.code().value())) throw;
      // Otherwise the first rank has not started yet.
    }
    co_await pause_for(pause);
  }
  throw std::runtime_error(fmt::format(
      "rank {} waited in vain for rank {}, which must run on the same machine with the same key",
      settings.rank, settings.rank - settings.slot()));
}

class FurtherRank final : public WayToNode {
 public:
  FurtherRank(Settings settings, Descriptor socket, Inbox& inbox)
      : settings_(std::move(settings)),
        line_(std::move(socket), RankLine::Mode::blocking),
        inbox_(inbox),
        thread_(start_library_thread("gridcast-rank", [this] { listen(); })) {}

  ~FurtherRank() override {
    closing_ = true;
    ::shutdown(line_.socket().get(), SHUT_RDWR);
    thread_.join();
  }

  // The node may be waiting for whoever holds one of the locks, so no signal handler runs then.
  void post(engine::Command command) override {
    const BlockedSignals blocked;
    end_if_forked_from(process_);
    send(std::move(command));
  }
  void collect_notices() override {
    const BlockedSignals blocked;
    end_if_forked_from(process_);
    // A custom operation may take any time, and may even be waiting for this thread. Whatever the
    // node said before it asked for the operation is in the inbox already.
    std::unique_lock lock(hearing_, std::defer_lock);
    for (; !lock.try_lock(); std::this_thread::yield()) {
      if (in_operation_) return;
    }
    catch_up(lock);
  }

  bool halt(Time latest) override {
    send(Halt{});
    return wait_for_halt(latest, [this] { return halted_.load(); });
  }

 private:
  void send(const ToNode& message) {
    const std::lock_guard lock(sending_);
    line_.send(message);
  }

  bool has_news(int milliseconds) const {
    pollfd socket{.fd = line_.socket().get(), .events = POLLIN};
    return ::poll(&socket, 1, milliseconds) > 0;
  }

  // Returns whether the node may say more.
  bool catch_up(const std::unique_lock<std::mutex>& /*hearing*/) {
    while (listening_ && has_news(0)) hear();
    return listening_;
  }

  void listen() {
    while (catch_up(std::unique_lock(hearing_))) has_news(-1);
  }

  void hear() {
    std::optional<ToRank> message = line_.receive<ToRank>();
    if (!message) {
      if (!closing_) die_with_node(settings_, "its node's first rank has ended");
      listening_ = false;
    } else if (const auto* const operation = std::get_if<CustomOperation>(&*message)) {
      in_operation_ = true;
      send(operation->run(process_));
      in_operation_ = false;
    } else if (std::holds_alternative<Halt>(*message)) {
      listening_ = false;
      halted_ = true;
    } else {
      auto& notice = std::get<engine::Notice>(*message);
      listening_ = !is_last(notice);
      halted_ = !listening_;  // A node that has seen this rank off answers no more.
      inbox_.put(std::move(notice));
    }
  }

  const pid_t process_ = ::getpid();
  Settings settings_;
  RankLine line_;
  Inbox& inbox_;
  std::mutex sending_;
  std::mutex hearing_;
  bool listening_ = true;
  std::atomic<bool> in_operation_ = false;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> halted_ = false;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<WayToNode> attach_to_node(Job job, Inbox& inbox) {
  asio::io_context context(1);
  std::future<Descriptor> socket = asio::co_spawn(context, call_node(job), asio::use_future);
  context.run();
  return std::make_unique<FurtherRank>(std::move(job.settings), socket.get(), inbox);
}

}  // namespace gridcast::runtime
