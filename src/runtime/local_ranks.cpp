#include "runtime/local_ranks.hpp"

#include <fmt/format.h>
#include <poll.h>

#include "base/invariant.hpp"
#include "base/working_set.hpp"
#include "bootstrap/cores.hpp"
#include "config/log.hpp"
#include "os/process_handle.hpp"
#include "runtime/mail_rings.hpp"

namespace gridcast::runtime {

using engine::Slot;
using fabric::Payload;

LocalRanks::LocalRanks(const config::Settings& settings, os::Poller& poller,
                       transport::LinkThreads& threads, Inbox& inbox)
    : ThreadedMemory(threads),
      settings_(settings),
      poller_(poller),
      first_ranks_operations_(inbox) {
  first_ranks_operations_.reserve_thread();
  if (settings.ranks_per_node == 1) return;
  Shared& shared = shared_.emplace(settings.ranks_per_node, poller, *this);
  shared.board.ranks_may_spin = bootstrap::may_spin(settings);
  if (const std::size_t bytes = MailRings::bytes_for(settings.ranks_per_node)) {
    shared.mail_rings = shared.heap->allocate(bytes);
    shared.board.mail_rings = shared.mail_rings->offset;
  }
  if (settings.keeps_checkpoints) {
    const auto block = shared.heap->allocate(checkpoint::SharedChoice::bytes_for(settings.ranks()));
    shared.choice = {block, new (block->bytes.data()) checkpoint::SharedChoice(settings.ranks())};
    shared.board.shared_choice = block->offset;
  }
  if (settings.emulate || settings.trace) return;  // A trace shows each call.
  const auto block = shared.heap->allocate(MeetingRoom::bytes_for(settings.ranks_per_node));
  shared.room = {block, new (block->bytes.data()) MeetingRoom{}};
  shared.room->ranks_share_cores = !shared.board.ranks_may_spin;
  shared.board.meeting_room = block->offset;
}

LocalRanks::Shared::Shared(Slot slots, os::Poller& poller, ThreadedMemory& memory)
    : first_block(heap->allocate(NodeBoard::bytes_for(slots))),
      board(*new (first_block->bytes.data()) NodeBoard{.clock = os::clock_identity()}),
      wake_watch(poller, wake_fd, os::Poller::Watch::kEachSignal),
      stages(*heap, board, slots, memory) {
  board.ipc = ipc_identity();
  std::uninitialized_default_construct_n(&board.seat(0), slots);
}

void LocalRanks::attach(Slot slot, pid_t process, os::Descriptor socket) {
  if (!shared_) shared_.emplace(1, poller_, *this);
  if (slot == 0) shared_->board.first_rank_is_local = true;
  ranks_.try_emplace(slot, process, std::move(socket), poller_, *shared_, slot);
}

bool LocalRanks::pass_first_rank_on() {
  has_first_rank_ = !ranks_.contains(0);
  return !has_first_rank_;
}

LocalRanks::Attached::Attached(pid_t its_process, os::Descriptor socket, os::Poller& poller,
                               Shared& shared, Slot slot)
    : process(os::open_process_handle(its_process)),
      line(std::move(socket)),
      seat(shared.board.seat(slot)),
      shares_core(!shared.board.ranks_may_spin),
      outgoing(*shared.heap),
      watch(std::in_place, poller, line.socket(), EPOLLIN, &shared.has_line_fired) {
  if (process) end_watch.emplace(poller, process, EPOLLIN, &shared.has_line_fired);
  seat.messages = outgoing.start();
  line.send_file(shared.heap->file());
  line.send_file(shared.wake_fd);
}

std::vector<Rank> LocalRanks::missing() const {
  std::vector<Rank> ranks;
  for (Slot slot = 1; slot < settings_.ranks_per_node; ++slot) {
    const auto rank = ranks_.find(slot);
    if (rank != ranks_.end() && rank->second.heap) continue;
    ranks.push_back(settings_.ranks().number({settings_.node(), slot}));
  }
  return ranks;
}

// An outcome is of no use to a rank until its program asks for it.
void LocalRanks::Attached::send(const ToRank& message) {
  outgoing.encode(message);
  // A rank that shares its core is woken for a stage's first moves, and hears of it then.
  const bool has_no_moves_yet = shares_core && std::holds_alternative<Staged>(message);
  has_no_moves_yet ? std::atomic_thread_fence(std::memory_order_seq_cst) : seat.bell.ring();
  const auto* const notice = std::get_if<engine::Notice>(&message);
  const bool can_wait =
      notice != nullptr && (std::holds_alternative<engine::Finished>(*notice) ||
                            std::holds_alternative<engine::Delivered>(*notice) ||
                            std::holds_alternative<engine::NamesToStore>(*notice) ||
                            std::holds_alternative<engine::GridDamage>(*notice));
  if (!can_wait && !seat.is_attended) line.nudge();
}

std::span<LocalRanks::Order> LocalRanks::take_orders(Time now) {
  constexpr int kMostAtOnce = 1024;
  if (!shared_) return {};
  orders_.clear();
  shared_->stages.tidy();
  const bool looks = now >= next_look_;
  if (!std::exchange(shared_->has_line_fired, false) && !looks && is_quiet()) return {};
  shared_->quiet_ticket.reset();
  if (shared_->board.moves_are_done) shared_->board.moves_are_done = false;
  if (looks) next_look_ = now + kRankHeartbeat, may_have_silent_ranks_ = false;
  for (auto& [slot, rank] : ranks_) {
    if (rank.end_watch && rank.end_watch->take_fired()) lose_rank(slot);
    if (rank.watch->take_fired()) read_socket(slot);
    if (looks) look_after(slot);
    int left = kMostAtOnce;
    while (left > 0 && hear(slot, rank)) --left;
  }
  return orders_;
}

bool LocalRanks::has_news() const {
  if (!shared_) return false;
  return shared_->board.moves_are_done || std::ranges::any_of(ranks_, [](const auto& rank) {
           return rank.second.incoming && rank.second.incoming->has_news();
         });
}

void LocalRanks::ask_for_wake_up() {
  if (!shared_ || is_quiet()) return;
  shared_->quiet_ticket = shared_->board.bell.arm();
  if (!has_news()) return;
  shared_->quiet_ticket.reset();
  poller_.wake();
}

bool LocalRanks::is_quiet() const {
  return shared_->quiet_ticket && !shared_->board.bell.has_changed(*shared_->quiet_ticket);
}

void LocalRanks::stay_awake() {
  if (shared_) shared_->board.bell.disarm();
}

void LocalRanks::read_socket(Slot slot) {
  Attached& rank = ranks_.at(slot);
  if (rank.heap) {
    rank.line.take_nudges();
  } else if (std::optional<os::Descriptor> file = rank.line.receive_file()) {
    lacks_descriptors_ = lacks_descriptors_ || !*file;
    if (*file) rank.incoming.emplace(rank.heap.emplace(std::move(*file)), 0);
  }
  if (rank.line.closed()) lose_rank(slot);
}

// Only its life sign tells of an exec() whose socket a child keeps open. That goes early in a death
// too, and the launcher should see the rank end first. So it counts at the second look.
void LocalRanks::look_after(Slot slot) {
  Attached& rank = ranks_.at(slot);
  if (rank.had_gone) lose_rank(slot);
  rank.had_gone = rank.seat.life.has_gone_out();
  if (!rank.line.all_is_read()) return note_silence(slot);
  rank.silence = {};
  rank.line.nudge();
}

// A thread of the library reads the rank's line, whatever its program does. Silence is counted in
// looks, so a pause of this process adds one at most.
void LocalRanks::note_silence(Slot slot) {
  const Timeouts& timeouts = settings_.timeouts;
  Duration& silence = ranks_.at(slot).silence;
  const Duration before = std::exchange(silence, silence + kRankHeartbeat);
  may_have_silent_ranks_ = true;
  if (timeouts.evicts_silent_nodes || before > timeouts.suspicion ||
      silence <= timeouts.suspicion) {
    return;
  }
  config::Log::of_node(settings_).warning(
      fmt::format("{} is silent, and may be stopped; calls that need it wait for as long as "
                  "it takes",
                  settings_.who(slot)));
}

void LocalRanks::observe(const Event& happened) {
  using enum EventKind;
  const EventKind event = happened.kind;
  if (event == moved && happened.number != kBetweenSaves) {
    has_moved_ = true;
    for (auto& [slot, rank] : ranks_) rank.send(HasMoved{});
  }
  if (event == failed || event >= frozen) count_upset();
}

void LocalRanks::count_upset() {
  if (shared_ && shared_->room) ++shared_->room->upsets;
}

bool LocalRanks::is_silent(Slot slot) const {
  if (!may_have_silent_ranks_) return false;
  const auto rank = ranks_.find(slot);
  return rank != ranks_.end() && rank->second.silence >= 2 * kRankHeartbeat;
}

bool LocalRanks::is_behind(Slot slot, engine::CommunicatorId communicator) const {
  return combining_.contains({slot, communicator});
}

std::optional<Time> LocalRanks::operation_began(Slot slot,
                                                engine::CommunicatorId communicator) const {
  const auto found = combining_.find({slot, communicator});
  return found == combining_.end() ? std::nullopt : std::optional(found->second.first_began);
}

void LocalRanks::notify(Slot slot, engine::Notice&& notice) {
  // A restore that the program makes of its own accord follows no failure.
  if (std::holds_alternative<engine::NamesRestored>(notice)) count_upset();
  if (slot == 0 && has_first_rank_) return first_ranks_operations_.notify(std::move(notice));
  const auto rank = ranks_.find(slot);
  if (rank == ranks_.end()) return;
  const bool was_last = is_last(notice);
  rank->second.send(std::move(notice));
  if (!was_last) return;
  rank->second.watch.reset();
  rank->second.end_watch.reset();
  seen_off_.insert(ranks_.extract(rank));
}

bool LocalRanks::hear(Slot slot, Attached& rank) {
  const auto bytes = rank.incoming ? rank.incoming->pop() : std::nullopt;
  if (!bytes) return false;
  std::optional<ToNode> message = base::decode<ToNode>(*bytes);
  if (!message) lose_rank(slot);
  rank.silence = {};
  if (std::holds_alternative<Halt>(*message)) halt_for(slot);
  if (const auto* const result = std::get_if<OperationResult>(&*message)) {
    take_result(slot, *result);
    return true;
  }
  auto& command = std::get<engine::Command>(*message);
  if (auto* const call = std::get_if<engine::CollectiveArgs>(&command); call && call->loan == 0) {
    for (engine::Address* const buffer : {&call->input, &call->output})
      *buffer = reinterpret_cast<engine::Address>(rank.heap.value().at(*buffer));
    // They are in another core's cache, and can travel while the node waits for the other ranks.
    base::prefetch_start(reinterpret_cast<const std::byte*>(call->input),
                         kDirections.size() * call->count * call->element);
  }
  orders_.emplace_back(slot, std::move(command));
  return true;
}

void LocalRanks::take_result(Slot slot, const OperationResult& result) {
  const auto found = combining_.find({slot, result.communicator});
  GRIDCAST_ASSERT(found != combining_.end());
  Combining& combining = found->second;
  *combining.results.front() = Payload::copy(result.bytes);
  combining.results.pop_front();
  combining.first_began = os::clock_now();
  if (combining.results.empty()) combining_.erase(found);
}

// A process that only hosts the node lives on, or its script would go on beside the rank's.
void LocalRanks::lose_node(const std::string& why) const {
  throw has_first_rank_ ? die_unless_warned(settings_, why, has_moved_) : engine::Refused{why};
}

void LocalRanks::lose_rank(Slot slot) const {
  lose_node(fmt::format("{} has ended", settings_.who(slot)));
}

// The rank's process should end first, so that the launcher blames it and lets it finish its exit.
// The wait is bounded, since the node's other ranks are held up meanwhile.
void LocalRanks::halt_for(Slot slot) {
  constexpr Duration kLongestExit = std::chrono::seconds(10);
  constexpr int kMillisecondsPerLook = 10;
  LocalRankSocket& line = ranks_.at(slot).line;
  ranks_.at(slot).send(Halt{});
  line.nudge();
  for (const Time latest = os::clock_now() + kLongestExit;
       !line.closed() && os::clock_now() < latest;) {
    std::array<pollfd, 2> files = {{{.fd = line.socket().get(), .events = POLLIN},
                                    {.fd = ranks_.at(slot).process.get(), .events = POLLIN}}};
    ::poll(files.data(), files.size(), kMillisecondsPerLook);
    if (files[1].revents != 0) break;
    line.take_nudges();
  }
  lose_node(fmt::format("{} has exited with a call open", settings_.who(slot)));
}

std::unique_ptr<engine::Staging> LocalRanks::open_staging(std::span<const engine::LocalCall> calls,
                                                          bool combines, std::size_t output_size) {
  const auto announce = [this](Slot slot, const Staged& staged) { ranks_.at(slot).send(staged); };
  return shared_.value().stages.open(calls, combines, output_size, announce);
}

engine::Combined LocalRanks::start_combining(Slot slot, const engine::CollectiveArgs& call,
                                             const engine::Operands& operands) {
  CustomOperation operation = CustomOperation::of(call, operands);
  auto combined = std::make_shared<std::optional<Payload>>();
  Combining& combining = combining_[{slot, call.communicator}];
  if (combining.results.empty()) combining.first_began = os::clock_now();
  combining.results.push_back(combined);
  if (slot == 0 && has_first_rank_) {
    const auto answer = [this, communicator = call.communicator](base::Bytes bytes) {
      poller_.post([this, result = OperationResult{communicator, std::move(bytes)}] {
        take_result(0, result);
      });
    };
    first_ranks_operations_.run(std::move(operation), answer);
  } else {
    ranks_.at(slot).send(std::move(operation));
  }
  return combined;
}

}  // namespace gridcast::runtime
