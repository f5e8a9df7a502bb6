#include <fmt/format.h>
#include <poll.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "bootstrap/handshake.hpp"
#include "os/blocked_signals.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/poller.hpp"
#include "os/process_memory.hpp"
#include "runtime/local_rank_socket.hpp"
#include "runtime/node_client.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

// It always gives a line, but Asio needs a result that can be made of nothing.
bootstrap::Coroutine<std::optional<LocalRankSocket>> call_node(const bootstrap::JobConfig& job) {
  const config::Settings& settings = job.settings;
  os::Descriptor memory;
  std::string trouble;
  try {
    memory = os::open_own_memory();
  } catch (const std::system_error& error) {
    if (os::lacks_descriptors(error.code().value())) throw;
    trouble = fmt::format(
        "a node's leader must reach the others' memory, but rank {} cannot open {}; mount /proc "
        "and leave the process dumpable, or use one rank a node",
        settings.rank, error.what());
  }
  const bootstrap::Greeting greeting = bootstrap::RankGreeting{job.terms(), settings.rank, trouble};
  const Time latest = os::clock_now() + settings.timeouts.start;
  // Searching is slow when thousands of ranks start at once, and is seldom needed.
  constexpr int kTriesPerSearch = 16;
  int tries = 0;
  Time last_answer = os::clock_now();
  for (Duration pause = 1ms; os::clock_now() < latest;
       pause = std::min<Duration>(2 * pause, 100ms)) {
    std::optional<LocalRankSocket> line;
    try {
      const bootstrap::Search search = ++tries % kTriesPerSearch == 0
                                           ? bootstrap::Search::all_names
                                           : bootstrap::Search::usual_name;
      bootstrap::Socket socket =
          co_await bootstrap::connect_to_node_here(job.local_name(settings.node()), search);
      const bootstrap::SocketTimeout deadline(socket, latest - os::clock_now());
      const auto welcome = bootstrap::Handshake::understand<bootstrap::Welcome>(
          co_await bootstrap::greet(socket, job.key, greeting));
      if (!welcome.ready) throw std::runtime_error(welcome.refusal);
      line.emplace(os::Descriptor(socket.release()), LocalRankSocket::Mode::blocking);
    } catch (const std::system_error& error) {
      if (os::lacks_descriptors(error.code().value())) throw;
      // Otherwise the node leader has not started yet. One on standby has listened all along.
      if (error.code() != asio::error::connection_refused) last_answer = os::clock_now();
      if (job.neighbours_stand_by && tries % kTriesPerSearch == 0 &&
          os::clock_now() - last_answer >= settings.timeouts.give_up()) {
        throw std::runtime_error(fmt::format("rank {} ended before the job had started",
                                             settings.rank - settings.slot()));
      }
    }
    if (line) {
      line->send_file(memory);
      co_return line;
    }
    co_await bootstrap::pause_for(pause);
  }
  throw std::runtime_error(fmt::format(
      "rank {} waited in vain for rank {}, which must run on the same machine with the same key",
      settings.rank, settings.rank - settings.slot()));
}

// A message cannot be sent or had twice. So if memory runs out with one in hand, the rank dies: the
// others can go on after a death, but not with a rank that has lost a message.
class LocalRank final : public NodeClient {
 public:
  LocalRank(config::Settings settings, LocalRankSocket line, Inbox& inbox)
      : settings_(std::move(settings)),
        line_(std::move(line)),
        inbox_(inbox),
        thread_(os::start_library_thread("gridcast-rank", [this] { listen(); })) {}

  ~LocalRank() override {
    closing_ = true;
    ::shutdown(line_.socket().get(), SHUT_RDWR);
    thread_.join();
  }

  // The node may be waiting for whoever holds one of the locks, so no signal handler runs then.
  void post(engine::Command command) noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    send(std::move(command));
  }
  void collect_notices() noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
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
  void send(const ToNode& message) noexcept {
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
      if (!closing_) die_with_node(settings_, "its node's leader has ended");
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
  config::Settings settings_;
  LocalRankSocket line_;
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

std::unique_ptr<NodeClient> attach_to_node(bootstrap::JobConfig job, Inbox& inbox) {
  asio::io_context context(1);
  auto line = asio::co_spawn(context, call_node(job), asio::use_future);
  context.run();
  return std::make_unique<LocalRank>(std::move(job.settings), line.get().value(), inbox);
}

}  // namespace gridcast::runtime
