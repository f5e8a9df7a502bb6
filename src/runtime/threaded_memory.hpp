// Leaves each sum and copy to the link thread that has the bytes in its cache, if one has (see
// transport/link_threads.hpp). The engine cannot tell: it gets payloads whose bytes are still being
// made, and whatever looks at those waits for them.
#pragma once

#include <vector>

#include "engine/memory.hpp"
#include "transport/link_threads.hpp"

namespace gridcast::runtime {

class ThreadedMemory : public engine::LocalMemory {
 public:
  using Payload = fabric::Payload;

  explicit ThreadedMemory(transport::LinkThreads& threads) : threads_(threads) {}

  Payload read(engine::Slot slot, engine::Address address, std::size_t size) override;
  void write(engine::Slot slot, engine::Address address, const Payload& payload,
             std::size_t output_size) override;
  Payload decode_to_output(const Payload& coded, const engine::RankBytes& place,
                           std::size_t output_size) override;
  Payload combine(engine::Slot slot, const engine::CollectiveArgs& call, Payload left,
                  Payload right) override;
  Payload join(std::span<const Payload> parts) override;

  // Fills `whole`, which is new, with the parts. If that is left to a thread, it wakes the driver
  // when it has finished.
  void fill(Payload whole, std::span<const Payload> parts);

 private:
  struct Write {
    engine::Address address = 0;
    std::size_t size = 0;
    transport::LinkThread* thread = nullptr;
    transport::LinkThread::Ticket ticket = 0;
  };

  void await_writes(engine::Address address, std::size_t size);

  transport::LinkThreads& threads_;
  std::vector<Write> writes_;  // That may not be done yet.
};

}  // namespace gridcast::runtime
