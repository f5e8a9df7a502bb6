// A node's ranks beyond the first, which are other processes, and the way to all ranks' buffers.
#pragma once

#include <map>

#include "engine/memory.hpp"
#include "runtime/inbox.hpp"
#include "runtime/poller.hpp"
#include "runtime/rank_line.hpp"
#include "runtime/worker.hpp"

namespace gridcast::runtime {

class FurtherRanks final : public engine::LocalMemory {
 public:
  using Order = std::pair<engine::Slot, engine::Command>;

  // The first rank's notices go to `inbox`.
  FurtherRanks(const Settings& settings, Poller& poller, Inbox& inbox)
      : settings_(settings), poller_(poller), inbox_(inbox) {}

  void attach(engine::Slot slot, pid_t process, Descriptor socket);
  std::vector<Rank> missing() const;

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
  engine::Combined start_combining(engine::Slot slot, const engine::Issue& call,
                                   const engine::Operands& operands) override;

 private:
  struct Attached {
    Attached(pid_t its_process, Descriptor socket, Poller& poller)
        : process(its_process),
          line(std::move(socket), RankLine::Mode::nonblocking),
          watch(std::in_place, poller, line.socket(), EPOLLIN) {}

    void send(const ToRank& message);
    void flush();

    pid_t process;
    RankLine line;
    std::optional<Poller::Watch> watch;      // Until the rank has been seen off.
    std::deque<engine::Combined> combining;  // The rank answers in order.
  };

  void hear(engine::Slot slot, std::vector<Order>& orders);
  [[noreturn]] void halt_for(engine::Slot slot);
  [[noreturn]] void lose_buffer(engine::Slot slot) const;

  const pid_t process_ = ::getpid();
  const Settings& settings_;
  Poller& poller_;
  Inbox& inbox_;
  std::map<engine::Slot, Attached> ranks_;
  std::map<engine::Slot, Attached> seen_off_;
  Worker first_ranks_operations_{"gridcast-op"};
};

}  // namespace gridcast::runtime
