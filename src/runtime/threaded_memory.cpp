#include "runtime/threaded_memory.hpp"

#include "base/invariant.hpp"

namespace gridcast::runtime {

using fabric::Payload;
using transport::LinkThread;

void ThreadedMemory::await_writes(engine::Address address, std::size_t size) {
  std::erase_if(writes_, [&](const Write& write) {
    if (write.address < address + size && address < write.address + write.size)
      write.thread->await(write.ticket);
    return write.thread->has_done(write.ticket);
  });
}

Payload ThreadedMemory::read(engine::Slot slot, engine::Address address, std::size_t size) {
  await_writes(address, size);
  return LocalMemory::read(slot, address, size);
}

void ThreadedMemory::write(engine::Slot slot, engine::Address address, const Payload& payload,
                           std::size_t output_size) {
  await_writes(address, payload.size);
  LinkThread* const thread = threads_.holder_of(payload);
  if (thread == nullptr) return LocalMemory::write(slot, address, payload, output_size);
  const auto task = [=] { engine::copy_to_output(payload.bytes(), address, output_size); };
  writes_.push_back({address, payload.size, thread, thread->post(task)});
}

Payload ThreadedMemory::decode_to_output(const Payload& coded, const engine::RankBytes& place,
                                         std::size_t output_size) {
  await_writes(place.address, place.size);
  return LocalMemory::decode_to_output(coded, place, output_size);
}

Payload ThreadedMemory::combine(engine::Slot slot, const engine::CollectiveArgs& call, Payload left,
                                Payload right) {
  Payload& cached = threads_.holder_of(left) != nullptr ? left : right;
  LinkThread* const thread = threads_.holder_of(cached);
  if (thread == nullptr || call.op == Op::custom)
    return LocalMemory::combine(slot, call, std::move(left), std::move(right));
  GRIDCAST_ASSERT(left.size == right.size && left.size % call.element == 0);
  std::span<std::byte> room = cached.reuse();
  Payload result = room.empty() ? Payload::allocate(left.size, room, thread->number()) : cached;
  result.block->begin_making();
  thread->post([type = call.type, op = call.op, room, result, left = std::move(left),
                right = std::move(right)] {
    const auto start_of = [&](const Payload& operand) {
      return operand.block == result.block ? room.data() : operand.bytes().data();
    };
    engine::combine_built_in(type, op, room, start_of(left), start_of(right));
    result.block->end_making();
  });
  return result;
}

Payload ThreadedMemory::join(std::span<const Payload> parts) {
  std::size_t size = 0;
  for (const Payload& part : parts) size += part.size;
  std::span<std::byte> room;
  Payload whole = Payload::allocate(size, room, size > 0 ? parts[0].thread() : fabric::kNoThread);
  if (size > 0) fill(whole, parts);
  return whole;
}

void ThreadedMemory::fill(Payload whole, std::span<const Payload> parts) {
  const auto copy = [next = const_cast<std::byte*>(whole.base)](const Payload& part) mutable {
    next = fabric::copy_bytes(part.bytes(), next);
  };
  LinkThread* const thread = threads_.holder_of(parts.front());
  if (thread == nullptr) return void(std::ranges::for_each(parts, copy));
  whole.block->begin_making();
  thread->post([=, whole = std::move(whole), held = std::vector(parts.begin(), parts.end())] {
    std::ranges::for_each(held, copy);
    whole.block->end_making();
    thread->wake_driver();
  });
}

}  // namespace gridcast::runtime
