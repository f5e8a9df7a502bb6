// A node's ranks beyond the first, which are other processes, and the way to all ranks' buffers.
#pragma once

#include <map>

#include "engine/memory.hpp"
#include "os/poller.hpp"
#include "os/worker.hpp"
#include "runtime/inbox.hpp"
#include "runtime/local_rank_socket.hpp"

namespace gridcast::runtime {

class LocalRanks final : public engine::LocalMemory {
 public:
  using Order = std::pair<engine::Slot, engine::Command>;

  // The node leader's notices go to `inbox`.
  LocalRanks(const config::Settings& settings, os::Poller& poller, Inbox& inbox)
      : settings_(settings), poller_(poller), inbox_(inbox) {}

  void attach(engine::Slot slot, pid_t process, os::Descriptor socket);
  std::vector<Rank> missing() const;
  // Whether some rank will stay missing, since this process had no descriptor for its memory.
  bool lacks_descriptors() const { return lacks_descriptors_; }

  // The commands that have come. Ends this process if a rank has died.
  std::vector<Order> take_orders();
  // A rank hears it only after the custom operations that were started for it have returned.
  void notify(engine::Slot slot, engine::Notice notice);
  // Closes the lines of any ranks that the node has not seen off, which ends them.
  void dismiss() { ranks_.clear(); }
  // Waits until the others have been sent all their notices.
  void finish_seeing_off();

  fabric::Payload read(engine::Slot slot, engine::Address address, std::size_t size) override;
  void write(engine::Slot slot, engine::Address address, const fabric::Payload& payload) override;
  engine::Combined start_combining(engine::Slot slot, const engine::CollectiveArgs& call,
                                   const engine::Operands& operands) override;

 private:
  struct Attached {
    Attached(pid_t its_process, os::Descriptor socket, os::Poller& poller)
        : process(its_process),
          line(std::move(socket), LocalRankSocket::Mode::nonblocking),
          watch(std::in_place, poller, line.socket(), EPOLLIN) {}

    void send(const ToRank& message);
    void flush();

    pid_t process;
    os::Descriptor memory;  // The first thing that the rank sends.
    LocalRankSocket line;
    std::optional<os::Poller::Watch> watch;  // Until the rank has been seen off.
    std::deque<engine::Combined> combining;  // The rank answers in order.
  };

  void hear(engine::Slot slot, std::vector<Order>& orders);
  [[noreturn]] void halt_for(engine::Slot slot);
  [[noreturn]] void lose_buffer(engine::Slot slot) const;

  const pid_t process_ = ::getpid();
  const config::Settings& settings_;
  os::Poller& poller_;
  Inbox& inbox_;
  std::map<engine::Slot, Attached> ranks_;
  std::map<engine::Slot, Attached> seen_off_;
  bool lacks_descriptors_ = false;
  os::Worker first_ranks_operations_{"gridcast-op"};
};

}  // namespace gridcast::runtime
