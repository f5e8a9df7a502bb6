#include "runtime/further_ranks.hpp"

#include <fmt/format.h>

#include <cstring>

#include "runtime/forks.hpp"

namespace gridcast::runtime {

using engine::Address;
using engine::Slot;
using fabric::Payload;

void FurtherRanks::attach(Slot slot, pid_t process, Descriptor socket) {
  ranks_.try_emplace(slot, process, std::move(socket), poller_);
}

std::vector<Rank> FurtherRanks::missing() const {
  std::vector<Rank> ranks;
  for (Slot slot = 1; slot < settings_.ranks_per_node; ++slot) {
    if (!ranks_.contains(slot)) ranks.push_back(settings_.rank + static_cast<Rank>(slot));
  }
  return ranks;
}

std::vector<FurtherRanks::Order> FurtherRanks::take_orders() {
  for (auto& [slot, rank] : ranks_) {
    if (rank.watch.take_fired()) hear(slot);
  }
  return std::exchange(orders_, {});
}

void FurtherRanks::notify(Slot slot, const engine::Notice& notice) {
  const auto rank = ranks_.find(slot);
  if (rank == ranks_.end()) return;
  rank->second.line.send(ToRank(notice));
  if (is_last(notice)) ranks_.erase(rank);
}

std::optional<fabric::Bytes> FurtherRanks::hear(Slot slot) {
  std::optional<ToNode> message = ranks_.at(slot).line.receive<ToNode>();
  if (!message) die_with_node(settings_, fmt::format("rank {} has ended", settings_.rank + slot));
  if (auto* const result = std::get_if<fabric::Bytes>(&*message)) return std::move(*result);
  orders_.emplace_back(slot, std::get<engine::Command>(std::move(*message)));
  return std::nullopt;
}

void FurtherRanks::lose_buffer(Slot slot) const {
  die_with_node(settings_, fmt::format("a buffer of rank {} is out of reach: {}",
                                       settings_.rank + slot, std::strerror(errno)));
}

Payload FurtherRanks::read(Slot slot, Address address, std::size_t size) {
  if (slot == 0) return LocalMemory::read(slot, address, size);
  std::span<std::byte> bytes;
  Payload payload = Payload::allocate(size, bytes);
  if (!read_from_process(ranks_.at(slot).process, address, bytes)) lose_buffer(slot);
  return payload;
}

void FurtherRanks::write(Slot slot, Address address, const Payload& payload) {
  if (slot == 0) return LocalMemory::write(slot, address, payload);
  if (!write_to_process(ranks_.at(slot).process, address, payload.bytes())) lose_buffer(slot);
}

Payload FurtherRanks::combine(Slot slot, const engine::Issue& call, const Payload& left,
                              const Payload& right) {
  if (call.op != Op::custom) return LocalMemory::combine(slot, call, left, right);
  if (slot == 0) {
    Payload result = LocalMemory::combine(slot, call, left, right);
    end_if_forked_from(process_);
    return result;
  }
  const auto copy = [](const Payload& payload) {
    return fabric::Bytes(payload.bytes().begin(), payload.bytes().end());
  };
  ranks_.at(slot).line.send(
      ToRank(PleaseCombine{call.combine, left.size / call.element, copy(left), copy(right)}));
  for (;;) {
    if (const std::optional<fabric::Bytes> result = hear(slot)) return Payload::copy(*result);
  }
}

}  // namespace gridcast::runtime
