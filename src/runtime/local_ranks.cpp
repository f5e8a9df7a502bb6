#include "runtime/local_ranks.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <cstring>

#include "base/invariant.hpp"
#include "config/log.hpp"
#include "os/process_handle.hpp"
#include "os/process_memory.hpp"
#include "runtime/lent_memory.hpp"

namespace gridcast::runtime {

using engine::Address;
using engine::Slot;
using fabric::Payload;

void LocalRanks::attach(Slot slot, pid_t process, os::Descriptor socket) {
  ranks_.try_emplace(slot, process, std::move(socket), poller_).first->second.send(heartbeat_);
}

LocalRanks::Attached::Attached(pid_t its_process, os::Descriptor socket, os::Poller& poller)
    : process(os::open_process_handle(its_process)),
      line(std::move(socket), LocalRankSocket::Mode::nonblocking),
      watch(std::in_place, poller, line.socket(), EPOLLIN) {
  if (process) end_watch.emplace(poller, process, EPOLLIN);
}

std::vector<Rank> LocalRanks::missing() const {
  std::vector<Rank> ranks;
  for (Slot slot = 1; slot < settings_.ranks_per_node; ++slot) {
    const auto rank = ranks_.find(slot);
    if (rank != ranks_.end() && rank->second.memory) continue;
    ranks.push_back(settings_.ranks().number({settings_.node(), slot}));
  }
  return ranks;
}

void LocalRanks::Attached::send(const ToRank& message) {
  line.send(message);
  flush();
  if (!line.holds_any_back() || !std::holds_alternative<engine::Notice>(message)) return;
  const bool is_spilled = backlog != Backlog::not_spilled && spill && line.spill(*spill);
  flag_backlog(is_spilled ? Backlog::spilled : Backlog::not_spilled);
}

void LocalRanks::Attached::flush() {
  const bool all_has_gone = line.flush();
  watch->change(all_has_gone ? EPOLLIN : EPOLLIN | EPOLLOUT);
  if (!all_has_gone) return;
  flag_backlog(Backlog::none);
  if (spill) spill->clear();
}

// If that fails the rank has ended, which is noticed elsewhere.
void LocalRanks::Attached::flag_backlog(Backlog state) {
  if (addresses.backlog == 0 || std::exchange(backlog, state) == state) return;
  os::write_memory(memory, addresses.backlog, std::as_bytes(std::span(&state, 1)));
}

std::vector<LocalRanks::Order> LocalRanks::take_orders(Time now) {
  // After a pause, the poller's word may be older than what a recovery has brought meanwhile, and a
  // call that was left in its socket would count as not made.
  constexpr Duration kPause = std::chrono::milliseconds(10);
  constexpr int kMostAtOnce = 1024;
  const bool reads_all = now - last_read_all_ >= kPause;
  if (reads_all) last_read_all_ = now;
  const bool looks = now >= next_look_;
  if (looks) next_look_ = now + Heartbeat::kPeriod;
  std::vector<Order> orders;
  for (auto& [slot, rank] : ranks_) {
    if (rank.end_watch && rank.end_watch->take_fired()) lose_rank(slot);
    if (looks) look_after(slot);
    if (!rank.watch->take_fired() && !reads_all) continue;
    rank.flush();
    for (int left = reads_all ? kMostAtOnce : 1; left > 0 && hear(slot, orders);) --left;
  }
  return orders;
}

// Only its memory tells of an exec() whose socket a child keeps open. That goes early in a death
// too, and the launcher should see the rank end first. So it counts at the second look.
void LocalRanks::look_after(Slot slot) {
  Attached& rank = ranks_.at(slot);
  if (rank.memory_had_gone) lose_rank(slot);
  rank.memory_had_gone = rank.memory && os::memory_has_gone(rank.memory);
  if (!rank.line.all_is_read()) return note_silence(slot);
  rank.silence = {};
  rank.send(heartbeat_);
}

// A thread of the library reads the rank's line, whatever its program does. Silence is counted in
// looks, so a pause of this process adds one at most.
void LocalRanks::note_silence(Slot slot) {
  const membership::Timeouts& timeouts = settings_.timeouts;
  Duration& silence = ranks_.at(slot).silence;
  const Duration before = std::exchange(silence, silence + Heartbeat::kPeriod);
  if (timeouts.evicts_silent_nodes || before > timeouts.suspicion ||
      silence <= timeouts.suspicion) {
    return;
  }
  config::Log::of_node(settings_).warning(
      fmt::format("{} is silent, and may be stopped; calls that need it wait for as long as "
                  "it takes",
                  settings_.who(slot)));
}

bool LocalRanks::is_behind(Slot slot, engine::CommunicatorId communicator) const {
  return combining_.contains({slot, communicator});
}

std::optional<Time> LocalRanks::operation_began(Slot slot,
                                                engine::CommunicatorId communicator) const {
  const auto found = combining_.find({slot, communicator});
  return found == combining_.end() ? std::nullopt : std::optional(found->second.first_began);
}

void LocalRanks::notify(Slot slot, engine::Notice notice) {
  if (slot == 0) return first_ranks_operations_.notify(std::move(notice));
  const auto rank = ranks_.find(slot);
  if (rank == ranks_.end()) return;
  const bool was_last = is_last(notice);
  rank->second.send(std::move(notice));
  if (!was_last) return;
  rank->second.watch.reset();
  rank->second.end_watch.reset();
  seen_off_.insert(ranks_.extract(rank));
}

void LocalRanks::finish_seeing_off() {
  for (auto& [slot, rank] : seen_off_) rank.line.finish();
}

bool LocalRanks::hear(Slot slot, std::vector<Order>& orders) {
  Attached& rank = ranks_.at(slot);
  std::optional<ToNode> message;
  if (rank.memory) {
    message = rank.line.receive<ToNode>();
  } else if (std::optional<os::Descriptor> file = rank.line.receive_file()) {
    lacks_descriptors_ = lacks_descriptors_ || !*file;
    if (rank.spill) {
      rank.memory = std::move(*file);
    } else {
      rank.spill.emplace(std::move(*file));
    }
  }
  if (rank.line.closed()) lose_rank(slot);
  if (!message) return false;
  rank.silence = {};
  if (std::holds_alternative<Halt>(*message)) halt_for(slot);
  if (auto* const command = std::get_if<engine::Command>(&*message)) {
    orders.emplace_back(slot, std::move(*command));
  } else if (const auto* const addresses = std::get_if<Addresses>(&*message)) {
    rank.addresses = *addresses;
  } else {
    take_result(slot, std::get<OperationResult>(*message));
  }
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

void LocalRanks::lose_rank(Slot slot) const {
  throw die_unless_warned(settings_, fmt::format("{} has ended", settings_.who(slot)));
}

// The rank's process should end first, so that the launcher blames it and lets it finish its exit.
// The wait is bounded, since the node's other ranks are held up meanwhile.
void LocalRanks::halt_for(Slot slot) {
  constexpr Duration kLongestExit = std::chrono::seconds(10);
  constexpr int kMillisecondsPerLook = 10;
  LocalRankSocket& line = ranks_.at(slot).line;
  line.send(ToRank(Halt{}));
  for (const Time latest = os::clock_now() + kLongestExit;
       !line.closed() && os::clock_now() < latest;) {
    line.flush();
    std::array<pollfd, 2> files = {{{.fd = line.socket().get(), .events = POLLIN},
                                    {.fd = ranks_.at(slot).process.get(), .events = POLLIN}}};
    ::poll(files.data(), files.size(), kMillisecondsPerLook);
    if (files[1].revents != 0) break;
    line.receive<ToNode>();
  }
  throw die_unless_warned(settings_,
                          fmt::format("{} has exited with a call open", settings_.who(slot)));
}

void LocalRanks::lose_buffer(Slot slot) const {
  throw die_unless_warned(settings_, fmt::format("a buffer of {} is out of reach: {}",
                                                 settings_.who(slot), std::strerror(errno)));
}

Payload LocalRanks::read(Slot slot, Address address, std::size_t size) {
  if (slot == 0) return LocalMemory::read(slot, address, size);
  std::span<std::byte> bytes;
  Payload payload = Payload::allocate(size, bytes);
  const Attached& rank = ranks_.at(slot);
  if (!LentMemory::read(rank.memory, rank.addresses.gate, address, bytes)) lose_buffer(slot);
  return payload;
}

void LocalRanks::write(Slot slot, Address address, const Payload& payload) {
  if (slot == 0) return LocalMemory::write(slot, address, payload);
  const Attached& rank = ranks_.at(slot);
  if (!LentMemory::write(rank.memory, rank.addresses.gate, address, payload.bytes()))
    lose_buffer(slot);
}

engine::Combined LocalRanks::start_combining(Slot slot, const engine::CollectiveArgs& call,
                                             const engine::Operands& operands) {
  CustomOperation operation = CustomOperation::of(call, operands);
  auto combined = std::make_shared<std::optional<Payload>>();
  Combining& combining = combining_[{slot, call.communicator}];
  if (combining.results.empty()) combining.first_began = os::clock_now();
  combining.results.push_back(combined);
  if (slot == 0) {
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
