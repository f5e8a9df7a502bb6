// Three threads can hear the node and make a rank's moves (see stage_sheet.hpp):
//
//   the program's own   whenever it waits for a call, which saves waking another
//   the mover           while a staged call is open, and the program is not waiting
//   the listener        only hears. It sleeps on the socket, and so sees the leader end or stop.
//
// Whoever does so holds one lock, with its signals blocked.
#include <poll.h>
#include <sys/socket.h>

#include "bootstrap/cores.hpp"
#include "os/blocked_signals.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/poller.hpp"
#include "os/touched_buffers.hpp"
#include "runtime/leader_line.hpp"
#include "runtime/mail_rings.hpp"
#include "runtime/meetings.hpp"
#include "runtime/node_client.hpp"
#include "runtime/rank_loans.hpp"
#include "runtime/rank_operations.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

bool is_answered(const engine::Command& command) {
  const auto* const request = std::get_if<engine::NodeRequest>(&command);
  return request != nullptr ? *request != engine::NodeRequest::retire
                            : std::holds_alternative<engine::CollectiveArgs>(command) ||
                                  std::holds_alternative<engine::OfferToLeave>(command);
}

// A message cannot be sent or had twice. So if memory runs out with one in hand, the rank dies: the
// others can go on after a death, but not with a rank that has lost a message.
class LocalRank final : public NodeClient {
 public:
  LocalRank(config::Settings settings, LeaderLine leader, Inbox& inbox)
      : settings_(std::move(settings)), leader_(std::move(leader)), inbox_(inbox) {
    mover_ = os::start_library_thread("gridcast-mover", [this] { move_meanwhile(); });
    try {
      listener_ = os::start_library_thread("gridcast-rank", [this] { listen(); });
    } catch (...) {
      stop_mover();
      throw;
    }
    inbox_.also_ring(&seat_.bell);
  }

  ~LocalRank() override {
    stop_mover();
    ::shutdown(leader_.socket.socket().get(), SHUT_RDWR);
    listener_.join();
    inbox_.also_ring(nullptr);
  }

  client::ScratchBuffer share(std::size_t size, client::ScratchBuffer spare) override {
    return loans_.share(size, std::move(spare));
  }
  InPlaceBuffers::Heaps heaps() override { return {leader_.nodes_heap, leader_.own_heap}; }
  std::shared_ptr<checkpoint::SharedChoice> shared_choice() override {
    if (node_.board.shared_choice == 0) return nullptr;
    return {leader_.nodes_heap,
            &node_.heap.as<checkpoint::SharedChoice>(node_.board.shared_choice)};
  }
  std::shared_ptr<MeetingRoom> meeting_room() override {
    if (node_.board.meeting_room == 0) return nullptr;
    return {leader_.nodes_heap, &node_.heap.as<MeetingRoom>(node_.board.meeting_room)};
  }
  std::unique_ptr<MailRings> open_mail_rings() override {
    if (node_.board.mail_rings == 0) return nullptr;
    return std::make_unique<MailRings>(leader_.nodes_heap, settings_.ranks_per_node,
                                       settings_.slot(), [this] { os::ring(leader_.wake_fd); });
  }
  void lend(const client::Loan& loan) override { next_loan_ = loan; }

  void post(engine::Command&& command) noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    const Lock lock = enter();
    if (is_answered(command)) ++answers_owed_;
    if (const auto* const waits = std::get_if<engine::MessageWaits>(&command)) {
      const Time now = os::clock_now();
      awaits_message_until_ = !waits->lasting.empty() ? kNever : waits->tested ? now + 2s : now;
    }
    if (auto* const call = std::get_if<engine::CollectiveArgs>(&command)) {
      if (shares_clock_) call->issued_at = os::clock_now();
      loans_.open(*call, std::exchange(next_loan_, {}));
    }
    send(std::move(command));
  }

  // Signals get through every 5 ms, and during a sleep. Their handlers may throw out of this.
  void help_until(Time latest) override {
    spinner_.begin_wait(os::clock_now());
    while (inbox_.empty()) {
      os::BlockedSignals blocked;
      os::end_if_forked_from(process_);
      seat_.is_attended = true;
      const std::optional<std::uint32_t> ticket = work_until(
          std::min(latest, os::clock_now() + 5ms), spinner_, [this] { return !inbox_.empty(); });
      const bool is_over = !inbox_.empty() || os::clock_now() >= latest;
      if (is_over) stop_attending();
      blocked.end();
      if (is_over) return;
      if (ticket) seat_.bell.sleep(*ticket, latest);
    }
    collect_notices();
  }

  void collect_notices() noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    stop_attending();
  }

  bool take_calls_back() noexcept override {
    const os::BlockedSignals blocked;
    os::end_if_forked_from(process_);
    const Lock lock = enter();
    hear_all();
    if (!listening_) return false;
    // No call is posted meanwhile, since the session is locked.
    if (!loans_.empty() && !std::exchange(has_taken_calls_back_, true)) {
      for (engine::Finished& outcome : loans_.take_back()) operations_.notify(std::move(outcome));
    }
    answers_forgone_ = answers_owed_;
    return true;
  }

  // The launcher ends the node's host as soon as this process ends, and a later join() needs its
  // addresses. The node closes this line last of all.
  void hang_up() override {
    constexpr std::chrono::milliseconds kLongestWait = 5s;
    pollfd line{.fd = leader_.socket.socket().get(), .events = POLLRDHUP};
    if (settings_.slot() == 0 && halted_) ::poll(&line, 1, kLongestWait.count());
  }

  // The lock may be this very thread's, if the handler of a crash calls exit().
  bool halt(Time latest) override {
    is_halting_ = true;
    const auto tell_node = [this] {
      const Lock lock(mutex_, std::try_to_lock);
      if (lock) loans_.take_back(), send(Halt{});
      return lock.owns_lock();
    };
    return wait_for_halt(latest, tell_node) &&
           wait_for_halt(latest, [this] { return halted_ && operations_.idle(); });
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // A thread that makes moves takes the lock again at once, so it must be asked to give way.
  Lock enter() {
    Lock lock(mutex_, std::try_to_lock);
    if (lock) return lock;
    ++entering_;
    lock.lock();
    --entering_;
    return lock;
  }

  void send(const ToNode& message) noexcept {
    const std::lock_guard lock(sending_);
    leader_.outgoing->encode(message);
    node_.ring_node();
  }

  // Returns whether there was anything to do.
  bool work() noexcept {
    if (entering_ > 0) return std::this_thread::yield(), true;
    const Lock lock(mutex_);
    const bool has_heard = hear_all();
    has_stages_.store(loans_.has_stages(), std::memory_order_relaxed);
    return (!is_halting_ && loans_.make_moves()) || has_heard;
  }

  // The node wakes its ranks one by one. If the first gave up before the last had been woken and
  // had called, all would sleep through every call from then on. So a fuller node's ranks spin
  // longer.
  template <class Condition>
  bool spin(Time latest, os::Spinner& spinner, Condition has_news) const {
    constexpr std::size_t kWakesPerSpin = 4;
    for (std::size_t woken = 0; woken <= settings_.ranks_per_node; woken += kWakesPerSpin) {
      if (spinner.spin(latest, has_news)) return true;
      if (has_stages_) break;  // In a long call, the links' threads need the cores.
    }
    return false;
  }

  // Gives a ticket to sleep with, if it ran out of work before it was done or the time had come.
  template <class Done>
  std::optional<std::uint32_t> work_until(Time latest, os::Spinner& spinner, Done done) {
    const auto has_news = [&] { return work() || done(); };
    do {
      if (node_.board.ranks_may_spin ? spin(latest, spinner, has_news) : has_news()) continue;
      if (node_.board.ranks_may_spin && spinner.stays_awake(os::clock_now())) continue;
      const std::uint32_t ticket = seat_.bell.arm();
      if (!has_news()) return ticket;
    } while (!done() && os::clock_now() < latest);
    return std::nullopt;
  }

  // What the node says from now on, it tells the listener of.
  void stop_attending() noexcept {
    seat_.is_attended = false;
    const Lock lock = enter();
    hear_all();
    if (loans_.has_stages()) movers_bell_.ring();
  }

  bool needs_mover() {
    const Lock lock = enter();
    return loans_.has_stages() && !seat_.is_attended && !is_halting_;
  }

  void move_meanwhile() {
    os::Spinner spinner;
    while (true) {
      const std::uint32_t idle = movers_bell_.arm();
      if (closing_) return;
      if (!needs_mover()) {
        movers_bell_.sleep(idle, kNever);
        continue;
      }
      movers_bell_.disarm();
      const auto ticket =
          work_until(kNever, spinner, [this] { return closing_ || !needs_mover(); });
      if (ticket) seat_.bell.sleep(*ticket, kNever);
    }
  }

  void stop_mover() {
    closing_ = true;
    movers_bell_.ring();
    seat_.bell.ring();
    mover_.join();
  }

  // An exception may lose a message, so it must end the process before another thread hears the
  // next. Returns whether there was any.
  bool hear_all() noexcept {
    bool has_heard = false;
    while (listening_) {
      const std::optional<std::span<const std::byte>> bytes = incoming_.pop();
      if (!bytes) break;
      has_heard = true;
      hear(base::decode<ToRank>(*bytes).value());
    }
    return has_heard;
  }

  void lose_leader() {
    if (!closing_ && listening_) {
      loans_.take_back();
      operations_.notify(die_unless_warned(settings_, "its node's leader has ended", has_moved_));
      halted_ = true;
    }
    listening_ = false;
  }

  void listen() {
    // Silence is counted in such waits, so a pause of this process adds one at most.
    constexpr std::chrono::milliseconds kWait = 1s;
    static_assert(kWait > kRankHeartbeat);
    const std::lock_guard alive(seat_.life);
    std::array<pollfd, 2> files = {{{.fd = leader_.socket.socket().get(), .events = POLLIN},
                                    {.fd = leader_.process.get(), .events = POLLIN}}};
    for (Time next_doubt; true;) {
      const bool is_silent = ::poll(files.data(), files.size(), kWait.count()) == 0;
      const bool was_nudged = leader_.socket.take_nudges();
      const Lock lock = enter();
      if (hear_all() || was_nudged) silence_ = Duration(), has_told_of_silence_ = false;
      if (leader_.socket.closed() || files[1].revents != 0) lose_leader();
      if (!listening_) return;
      if (is_silent) bear_silence(kWait);
      if (loans_.has_stages() && !seat_.is_attended) movers_bell_.ring();
      // The program's thread may be in a signal handler. If not, it soon says so again.
      if (const Time now = os::clock_now(); now >= next_doubt) {
        seat_.is_attended = false;
        next_doubt = now + kRankHeartbeat / 2;
      }
    }
  }

  // This rank cannot go on without its leader. It waits for as long as a node does for a majority,
  // and then has its calls fail. If the program still needs the leader after as long again, it
  // ends.
  void bear_silence(Duration more) {
    const Timeouts& timeouts = settings_.timeouts;
    const Duration before = std::exchange(silence_, silence_ + more);
    const bool awaits_message = os::clock_now() < awaits_message_until_;
    const bool waits = awaits_message || answers_owed_ != answers_forgone_;
    if (!timeouts.evicts_silent_nodes || !waits) return;
    if (before < timeouts.suspicion + timeouts.isolation) return;
    const bool has_call = awaits_message || !loans_.empty();
    if (std::exchange(has_told_of_silence_, true) || !has_call || has_taken_calls_back_) {
      die_with_node(settings_, "its node's leader has not run for `isolation-timeout`");
    }
    silence_ = Duration();
    operations_.notify(engine::LeaderIsSilent{});
  }

  void hear(ToRank message) {
    if (const auto* const staged = std::get_if<Staged>(&message)) {
      loans_.on_staged(*staged);
    } else if (auto* const operation = std::get_if<CustomOperation>(&message)) {
      const auto answer = [this, communicator = operation->communicator](base::Bytes result) {
        send(OperationResult{communicator, std::move(result)});
      };
      if (has_taken_calls_back_) return unanswered_.push_back(operation->communicator);
      operations_.run(std::move(*operation), answer);
    } else if (std::holds_alternative<HasMoved>(message)) {
      has_moved_ = true;
    } else if (std::holds_alternative<Halt>(message)) {
      listening_ = false;
      halted_ = true;
    } else {
      auto& notice = std::get<engine::Notice>(message);
      if (!std::holds_alternative<engine::Closing>(notice) &&
          !std::holds_alternative<engine::NamesRestored>(notice) &&
          !std::holds_alternative<engine::NamesToStore>(notice) &&
          !std::holds_alternative<engine::Delivered>(notice) &&
          !std::holds_alternative<engine::NewLife>(notice) &&
          !std::holds_alternative<engine::NewEra>(notice) &&
          !std::holds_alternative<engine::TakeoverNews>(notice) &&
          !std::holds_alternative<engine::HoldEnded>(notice) &&
          !std::holds_alternative<engine::GridDamage>(notice)) {
        --answers_owed_;
        answers_forgone_ = std::max(0, answers_forgone_ - 1);
      }
      const auto* const finished = std::get_if<engine::Finished>(&notice);
      if (finished != nullptr && !note_outcome(*finished)) return;
      listening_ = !is_last(notice);
      halted_ = !listening_;  // A node that has seen this rank off answers no more.
      if (!listening_) loans_.take_back();
      operations_.notify(std::move(notice));
    }
  }

  // Returns false if the rank has had another, since it took the call back.
  bool note_outcome(const engine::Finished& finished) {
    if (is_halting_) loans_.take_back();
    loans_.close(finished);
    if (!has_taken_calls_back_) return true;
    if (!loans_.empty()) return false;
    has_taken_calls_back_ = false;
    // The node counts on an answer to each, and now has no use for the bytes.
    for (const engine::CommunicatorId id : std::exchange(unanswered_, {}))
      send(OperationResult{id});
    return false;
  }

  const pid_t process_ = ::getpid();
  const config::Settings settings_;
  LeaderLine leader_;
  Inbox& inbox_;
  const NodeReach node_{*leader_.nodes_heap, leader_.nodes_heap->as<NodeBoard>(0),
                        &leader_.wake_fd};
  NodeBoard::Seat& seat_ = node_.board.seat(settings_.slot());
  const bool shares_clock_ = node_.board.clock == os::clock_identity();
  client::Loan next_loan_;  // Under the session's lock.
  // The session lets one of the program's threads wait at a time.
  os::Spinner spinner_{bootstrap::core_of_rank(settings_)};
  os::Bell movers_bell_;
  std::atomic<int> entering_ = 0;
  std::atomic<bool> has_stages_ = false;  // As of the last work().
  std::atomic<bool> closing_ = false;
  std::atomic<bool> is_halting_ = false;
  std::atomic<bool> halted_ = false;

  std::mutex sending_;

  std::mutex mutex_;  // For all that follows.
  QueueReader incoming_{node_.heap, seat_.messages};
  RankLoans loans_{*leader_.own_heap, node_, seat_};
  // Until the node has finished them all. Their custom operations must not run meanwhile.
  bool has_taken_calls_back_ = false;
  std::vector<engine::CommunicatorId> unanswered_;
  int answers_owed_ = 1;     // The first is admission.
  int answers_forgone_ = 0;  // Of those that are owed. Nothing waits for them.
  Time awaits_message_until_;
  bool listening_ = true;
  bool has_moved_ = false;
  Duration silence_{};
  bool has_told_of_silence_ = false;
  RankOperations operations_{inbox_};

  std::thread mover_;
  std::thread listener_;
};

}  // namespace

std::unique_ptr<NodeClient> attach_to_node(bootstrap::JobConfig job, Inbox& inbox) {
  LeaderLine leader = call_leader(job);
  os::report_protected_buffers("gridcast: " + job.settings.who() + " ends, because ");
  return std::make_unique<LocalRank>(std::move(job.settings), std::move(leader), inbox);
}

}  // namespace gridcast::runtime
