#include "runtime/local_ranks.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <cstring>

#include "base/invariant.hpp"
#include "os/process_memory.hpp"

namespace gridcast::runtime {

using engine::Address;
using engine::Slot;
using fabric::Payload;

void LocalRanks::attach(Slot slot, pid_t process, os::Descriptor socket) {
  ranks_.try_emplace(slot, process, std::move(socket), poller_);
}

std::vector<Rank> LocalRanks::missing() const {
  std::vector<Rank> ranks;
  for (Slot slot = 1; slot < settings_.ranks_per_node; ++slot) {
    const auto rank = ranks_.find(slot);
    if (rank != ranks_.end() && rank->second.memory) continue;
    ranks.push_back(settings_.rank + static_cast<Rank>(slot));
  }
  return ranks;
}

void LocalRanks::Attached::send(const ToRank& message) {
  line.send(message);
  flush();
}

void LocalRanks::Attached::flush() { watch->change(line.flush() ? EPOLLIN : EPOLLIN | EPOLLOUT); }

std::vector<LocalRanks::Order> LocalRanks::take_orders() {
  std::vector<Order> orders;
  for (auto& [slot, rank] : ranks_) {
    if (!rank.watch->take_fired()) continue;
    rank.flush();
    hear(slot, orders);
  }
  return orders;
}

void LocalRanks::notify(Slot slot, engine::Notice notice) {
  if (slot == 0) {
    if (first_ranks_operations_.idle()) return inbox_.put(std::move(notice));
    return first_ranks_operations_.post([this, notice = std::move(notice)] {
      inbox_.put(notice);
      poller_.post([] {});  // The thread that waits for the notice may be asleep in the poller.
    });
  }
  const auto rank = ranks_.find(slot);
  if (rank == ranks_.end()) return;
  const bool was_last = is_last(notice);
  rank->second.send(std::move(notice));
  if (!was_last) return;
  rank->second.watch.reset();
  seen_off_.insert(ranks_.extract(rank));
}

void LocalRanks::finish_seeing_off() {
  for (auto& [slot, rank] : seen_off_) rank.line.finish();
}

void LocalRanks::hear(Slot slot, std::vector<Order>& orders) {
  Attached& rank = ranks_.at(slot);
  std::optional<ToNode> message;
  if (rank.memory) {
    message = rank.line.receive<ToNode>();
  } else if (std::optional<os::Descriptor> memory = rank.line.receive_file()) {
    rank.memory = std::move(*memory);
    lacks_descriptors_ = lacks_descriptors_ || !rank.memory;
  }
  if (rank.line.closed()) {
    die_with_node(settings_, fmt::format("rank {} has ended", settings_.rank + slot));
  }
  if (!message) return;
  if (std::holds_alternative<Halt>(*message)) halt_for(slot);
  if (auto* const command = std::get_if<engine::Command>(&*message)) {
    orders.emplace_back(slot, std::move(*command));
    return;
  }
  GRIDCAST_ASSERT(!rank.combining.empty());
  *rank.combining.front() = Payload::copy(std::get<base::Bytes>(*message));
  rank.combining.pop_front();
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
    pollfd socket{.fd = line.socket().get(), .events = POLLIN};
    ::poll(&socket, 1, kMillisecondsPerLook);
    line.receive<ToNode>();
  }
  die_with_node(settings_,
                fmt::format("rank {} has exited with a call open", settings_.rank + slot));
}

void LocalRanks::lose_buffer(Slot slot) const {
  die_with_node(settings_, fmt::format("a buffer of rank {} is out of reach: {}",
                                       settings_.rank + slot, std::strerror(errno)));
}

Payload LocalRanks::read(Slot slot, Address address, std::size_t size) {
  if (slot == 0) return LocalMemory::read(slot, address, size);
  std::span<std::byte> bytes;
  Payload payload = Payload::allocate(size, bytes);
  if (!os::read_memory(ranks_.at(slot).memory, address, bytes)) lose_buffer(slot);
  return payload;
}

void LocalRanks::write(Slot slot, Address address, const Payload& payload) {
  if (slot == 0) return LocalMemory::write(slot, address, payload);
  if (!os::write_memory(ranks_.at(slot).memory, address, payload.bytes())) lose_buffer(slot);
}

engine::Combined LocalRanks::start_combining(Slot slot, const engine::CollectiveArgs& call,
                                             const engine::Operands& operands) {
  CustomOperation operation = CustomOperation::of(call, operands);
  auto combined = std::make_shared<std::optional<Payload>>();
  if (slot == 0) {
    first_ranks_operations_.post([this, combined, operation = std::move(operation)] {
      poller_.post(
          [combined, result = Payload::copy(operation.run(process_))] { *combined = result; });
    });
  } else {
    ranks_.at(slot).combining.push_back(combined);
    ranks_.at(slot).send(std::move(operation));
  }
  return combined;
}

}  // namespace gridcast::runtime
