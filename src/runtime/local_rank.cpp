#include <fmt/format.h>
#include <poll.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "bootstrap/handshake.hpp"
#include "os/blocked_signals.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/poller.hpp"
#include "os/process_handle.hpp"
#include "os/process_memory.hpp"
#include "runtime/lent_memory.hpp"
#include "runtime/local_rank_socket.hpp"
#include "runtime/node_client.hpp"
#include "runtime/rank_operations.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

struct Leader {
  LocalRankSocket line;
  os::Descriptor process;
  // What both hold of this rank.
  SpillFile spill{os::Descriptor()};
  os::Descriptor memory;
};

// GCC 12 inlines the allocator of the coroutine's frame but not its deleter, and sees a mismatch.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

// It always gives one, but Asio needs a result that can be made of nothing.
bootstrap::Coroutine<std::optional<Leader>> call_node(const bootstrap::JobConfig& job) {
  const config::Settings& settings = job.settings;
  SpillFile spill = SpillFile::make();
  os::Descriptor memory;
  std::string trouble;
  try {
    memory = os::open_own_memory();
  } catch (const std::system_error& error) {
    if (os::lacks_descriptors(error.code().value())) throw;
    trouble = fmt::format(
        "a node's leader must reach the others' memory, but {} cannot open {}; mount /proc "
        "and leave the process dumpable, or use one rank a node",
        settings.who(), error.what());
  }
  const bootstrap::Greeting greeting =
      bootstrap::RankGreeting{job.terms(), settings.process, trouble, settings.run};
  const Time latest = os::clock_now() + settings.timeouts.start;
  // Searching is slow when thousands of ranks start at once, and is seldom needed.
  constexpr int kTriesPerSearch = 16;
  int tries = 0;
  Time last_answer = os::clock_now();
  for (Duration pause = 1ms; os::clock_now() < latest;
       pause = std::min<Duration>(2 * pause, 100ms)) {
    std::optional<Leader> leader;
    try {
      const bootstrap::Search search = ++tries % kTriesPerSearch == 0
                                           ? bootstrap::Search::all_names
                                           : bootstrap::Search::usual_name;
      bootstrap::Socket socket =
          co_await bootstrap::connect_to_node_here(job.local_name(settings.node()), search);
      const bootstrap::SocketTimeout deadline(socket, latest - os::clock_now());
      // Before the handshake, which then shows that the id was still the leader's.
      os::Descriptor process = os::open_process_handle(bootstrap::local_peer(socket));
      const auto welcome = bootstrap::Handshake::understand<bootstrap::Welcome>(
          co_await bootstrap::greet(socket, job.key, greeting));
      if (!welcome.ready) throw std::runtime_error(welcome.refusal);
      LocalRankSocket line(os::Descriptor(socket.release()), LocalRankSocket::Mode::nonblocking);
      leader = Leader{std::move(line), std::move(process)};
    } catch (const std::system_error& error) {
      if (os::lacks_descriptors(error.code().value())) throw;
      // Otherwise the node leader has not started yet. One on standby has listened all along.
      if (error.code() != asio::error::connection_refused) last_answer = os::clock_now();
      if (job.neighbours_stand_by && tries % kTriesPerSearch == 0 &&
          os::clock_now() - last_answer >= settings.timeouts.give_up()) {
        throw std::runtime_error(
            fmt::format("{} ended before the job had started", settings.who(0)));
      }
    }
    if (leader) {
      leader->spill = std::move(spill);
      leader->memory = std::move(memory);
      leader->line.send_file(leader->spill.file());
      leader->line.send_file(leader->memory);
      co_return leader;
    }
    co_await bootstrap::pause_for(pause);
  }
  throw std::runtime_error(
      fmt::format("{} waited in vain for {}, which must run on the same machine with the same key",
                  settings.who(), settings.who(0)));
}

bool is_answered(const engine::Command& command) {
  const auto* const request = std::get_if<engine::NodeRequest>(&command);
  return request != nullptr ? *request != engine::NodeRequest::retire
                            : std::holds_alternative<engine::CollectiveArgs>(command);
}

// What the node reaches into. It is never freed, since a node may do so until it has noticed that
// the rank has hung up.
struct Exposed {
  static Exposed& make() {
    static std::atomic<Exposed*> latest = nullptr;
    auto* const exposed = new Exposed;
    exposed->earlier = latest.exchange(exposed);
    return *exposed;
  }

  std::atomic<Backlog> backlog = Backlog::none;
  LentMemory lent;
  Exposed* earlier = nullptr;
};

// A message cannot be sent or had twice. So if memory runs out with one in hand, the rank dies: the
// others can go on after a death, but not with a rank that has lost a message.
class LocalRank final : public NodeClient {
 public:
  LocalRank(config::Settings settings, Leader leader, Inbox& inbox)
      : settings_(std::move(settings)),
        line_(std::move(leader.line)),
        leader_(std::move(leader.process)),
        spill_(std::move(leader.spill)),
        memory_(std::move(leader.memory)),
        inbox_(inbox),
        operations_(inbox),
        thread_(os::start_library_thread("gridcast-rank", [this] { listen(); })) {
    send(Addresses{reinterpret_cast<engine::Address>(&exposed_.backlog), exposed_.lent.gate()});
  }

  ~LocalRank() override {
    closing_ = true;
    ::shutdown(line_.socket().get(), SHUT_RDWR);
    thread_.join();
  }

  // The node may be waiting for whoever holds one of the locks, so no signal handler runs then.
  void post(engine::Command command) noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    auto* const call = std::get_if<engine::CollectiveArgs>(&command);
    if (call != nullptr && shares_clock_) call->issued_at = os::clock_now();
    if (is_answered(command)) ++answers_owed_;
    if (call != nullptr) {
      const std::lock_guard lock(sending_);
      open_calls_[{call->communicator, call->sequence}] = std::exchange(checked_buffers_, {});
    }
    send(std::move(command));
  }
  void finish_posting() noexcept override {
    if (!holds_any_back_) return;
    const os::BlockedSignals blocked;
    while (!flush() && !has_taken_calls_back_) wait_for_room();
  }
  void help_until(Time latest) override {
    while (holds_any_back_ && inbox_.empty() && os::clock_now() < latest) {
      const os::BlockedSignals blocked;
      if (!flush()) wait_for_room();
    }
  }
  void check_access(std::span<const std::byte> input,
                    std::span<std::byte> output) noexcept override {
    if (os::is_protected_from_reading(input)) die_with_node(settings_, "its input cannot be read");
    if (os::is_protected_from_writing(output)) {
      die_with_node(settings_, "its output cannot be written");
    }
    checked_buffers_ = {input, output};
  }
  void collect_notices() noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    catch_up();
  }

  bool collect_backlog() noexcept override {
    const Backlog backlog = exposed_.backlog;
    if (backlog != Backlog::spilled) return backlog == Backlog::none;
    const os::BlockedSignals blocked;
    const std::lock_guard lock(hearing_);
    for (const SpillFile::Piece& piece : spill_.read()) {
      hear_all();
      line_.read_ahead(piece);
    }
    hear_all();
    return true;
  }

  bool take_calls_back() noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    const std::lock_guard lock(hearing_);
    hear_all();
    if (!listening_) return false;
    // No call is posted meanwhile, since the session is locked.
    std::vector<std::span<const std::byte>> buffers;
    for (const auto& [number, both] : open_calls_)
      buffers.insert(buffers.end(), both.begin(), both.end());
    if (!buffers.empty() && !has_taken_calls_back_) {
      if (!exposed_.lent.take_back(memory_, std::move(buffers))) return false;
      has_taken_calls_back_ = true;
      for (const auto& [number, both] : open_calls_) {
        operations_.notify(engine::Finished{number.first, number.second, Error::evicted});
      }
    }
    answers_forgone_ = answers_owed_;
    return true;
  }

  bool halt(Time latest) override {
    send(Halt{});
    return wait_for_halt(latest, [this] { return flush() && halted_ && operations_.idle(); });
  }

 private:
  void send(const ToNode& message) noexcept {
    const std::lock_guard lock(sending_);
    line_.send(message);
    holds_any_back_ = line_.holds_any_back();
  }

  // Returns whether all has gone.
  bool flush() noexcept {
    const std::lock_guard lock(sending_);
    holds_any_back_ = !line_.flush();
    return !holds_any_back_;
  }

  void wait_for_room() const {
    constexpr int kMilliseconds = 1;
    pollfd file{.fd = line_.socket().get(), .events = POLLOUT};
    ::poll(&file, 1, kMilliseconds);
  }

  // Returns whether the node may say more.
  bool catch_up() {
    const std::lock_guard lock(hearing_);
    hear_all();
    return listening_;
  }

  // An exception may lose a message, so it must end the process before another thread hears the
  // next.
  void hear_all() noexcept {
    while (listening_) {
      std::optional<ToRank> message = line_.receive<ToRank>();
      if (!message) break;
      silence_ = Duration();
      has_told_of_silence_ = false;
      hear(std::move(*message));
    }
    if (listening_ && line_.closed()) lose_leader();
  }

  void lose_leader() {
    if (!closing_ && listening_) {
      operations_.notify(die_unless_warned(settings_, "its node's leader has ended"));
      halted_ = true;
    }
    listening_ = false;
  }

  void listen() {
    // Silence is counted in such waits, so a pause of this process adds one at most.
    constexpr std::chrono::milliseconds kWait = 1s;
    static_assert(kWait > Heartbeat::kPeriod);
    std::array<pollfd, 2> files = {
        {{.fd = line_.socket().get(), .events = POLLIN}, {.fd = leader_.get(), .events = POLLIN}}};
    while (catch_up()) {
      if (files[1].revents != 0) {
        const std::lock_guard lock(hearing_);
        return lose_leader();
      }
      files[0].events = !holds_any_back_ || flush() ? POLLIN : POLLIN | POLLOUT;
      if (::poll(files.data(), files.size(), kWait.count()) == 0) bear_silence(kWait);
    }
  }

  // This rank cannot go on without its leader. It waits for as long as a node does for a majority,
  // and then has its calls fail. If the program still needs the leader after as long again, it
  // ends.
  void bear_silence(Duration more) {
    const membership::Timeouts& timeouts = settings_.timeouts;
    const std::lock_guard lock(hearing_);
    const Duration before = std::exchange(silence_, silence_ + more);
    if (!timeouts.evicts_silent_nodes || answers_owed_ == answers_forgone_) return;
    if (before < timeouts.suspicion + timeouts.isolation) return;
    if (std::exchange(has_told_of_silence_, true) || !has_calls_to_take_back()) {
      die_with_node(settings_, "its node's leader has not run for `isolation-timeout`");
    }
    silence_ = Duration();
    operations_.notify(engine::LeaderIsSilent{});
  }

  bool has_calls_to_take_back() {
    const std::lock_guard lock(sending_);
    return !open_calls_.empty() && !has_taken_calls_back_;
  }

  void hear(ToRank message) {
    if (const auto* const heartbeat = std::get_if<Heartbeat>(&message)) {
      shares_clock_ = heartbeat->clock == clock_;
    } else if (auto* const operation = std::get_if<CustomOperation>(&message)) {
      const auto answer = [this, communicator = operation->communicator](base::Bytes result) {
        send(OperationResult{communicator, std::move(result)});
        finish_posting();
      };
      if (has_taken_calls_back_) return unanswered_.push_back(operation->communicator);
      operations_.run(std::move(*operation), answer);
    } else if (std::holds_alternative<Halt>(message)) {
      listening_ = false;
      halted_ = true;
    } else {
      auto& notice = std::get<engine::Notice>(message);
      if (!std::holds_alternative<engine::Closing>(notice) &&
          !std::holds_alternative<engine::NewEra>(notice)) {
        --answers_owed_;
        answers_forgone_ = std::max(0, answers_forgone_ - 1);
      }
      const auto* const finished = std::get_if<engine::Finished>(&notice);
      if (finished != nullptr && !note_outcome(*finished)) return;
      listening_ = !is_last(notice);
      halted_ = !listening_;  // A node that has seen this rank off answers no more.
      operations_.notify(std::move(notice));
    }
  }

  // Returns false if the rank has had another, since it took the call back.
  bool note_outcome(const engine::Finished& finished) {
    std::unique_lock lock(sending_);
    open_calls_.erase({finished.communicator, finished.sequence});
    if (!has_taken_calls_back_) return true;
    if (!open_calls_.empty()) return false;
    lock.unlock();
    exposed_.lent.lend_again();
    has_taken_calls_back_ = false;
    // The node counts on an answer to each, and now has no use for the bytes.
    for (const engine::CommunicatorId id : std::exchange(unanswered_, {}))
      send(OperationResult{id});
    return false;
  }

  using Buffers = std::array<std::span<const std::byte>, 2>;

  const pid_t process_ = ::getpid();
  const std::uint64_t clock_ = os::clock_identity();
  Exposed& exposed_ = Exposed::make();
  config::Settings settings_;
  LocalRankSocket line_;
  os::Descriptor leader_;
  SpillFile spill_;
  os::Descriptor memory_;
  Inbox& inbox_;
  std::mutex sending_;
  std::mutex hearing_;
  RankOperations operations_;
  Buffers checked_buffers_;  // Of the call that is posted next.
  std::map<std::pair<engine::CommunicatorId, Sequence>, Buffers> open_calls_;  // Under `sending_`.
  std::atomic<bool> holds_any_back_ = false;
  // Until the node has finished them all. Their custom operations must not run meanwhile.
  std::atomic<bool> has_taken_calls_back_ = false;
  std::vector<engine::CommunicatorId> unanswered_;
  int answers_forgone_ = 0;  // Of those that are owed. Nothing waits for them.
  bool listening_ = true;
  Duration silence_{};
  bool has_told_of_silence_ = false;
  std::atomic<int> answers_owed_ = 1;  // The first is admission.
  std::atomic<bool> shares_clock_ = false;
  std::atomic<bool> closing_ = false;
  std::atomic<bool> halted_ = false;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<NodeClient> attach_to_node(bootstrap::JobConfig job, Inbox& inbox) {
  asio::io_context context(1);
  auto leader = asio::co_spawn(context, call_node(job), asio::use_future);
  context.run();
  return std::make_unique<LocalRank>(std::move(job.settings), leader.get().value(), inbox);
}

}  // namespace gridcast::runtime
