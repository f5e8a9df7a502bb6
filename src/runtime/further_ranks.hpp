// A node's ranks beyond the first, which are other processes, and the way to all ranks' buffers.
#pragma once

#include <map>

#include "engine/memory.hpp"
#include "runtime/poller.hpp"
#include "runtime/rank_line.hpp"

namespace gridcast::runtime {

class FurtherRanks final : public engine::LocalMemory {
 public:
  using Order = std::pair<engine::Slot, engine::Command>;

  FurtherRanks(const Settings& settings, Poller& poller) : settings_(settings), poller_(poller) {}

  void attach(engine::Slot slot, pid_t process, Descriptor socket);
  std::vector<Rank> missing() const;

  // The commands that have come. Ends this process if a rank has died.
  std::vector<Order> take_orders();
  bool has_orders() const { return !orders_.empty(); }
  void notify(engine::Slot slot, const engine::Notice& notice);
  // Closes the lines of any ranks that the node has not seen off, which ends them.
  void dismiss() { ranks_.clear(); }

  fabric::Payload read(engine::Slot slot, engine::Address address, std::size_t size) override;
  void write(engine::Slot slot, engine::Address address, const fabric::Payload& payload) override;
  fabric::Payload combine(engine::Slot slot, const engine::Issue& call, const fabric::Payload& left,
                          const fabric::Payload& right) override;

 private:
  struct Attached {
    Attached(pid_t its_process, Descriptor socket, Poller& poller)
        : process(its_process), line(std::move(socket)), watch(poller, line.socket(), EPOLLIN) {}

    pid_t process;
    RankLine line;
    Poller::Watch watch;
  };

  // Reads one message, and gives it if it is the result of a PleaseCombine.
  std::optional<fabric::Bytes> hear(engine::Slot slot);
  [[noreturn]] void lose_buffer(engine::Slot slot) const;

  const pid_t process_ = ::getpid();
  const Settings& settings_;
  Poller& poller_;
  std::map<engine::Slot, Attached> ranks_;
  std::vector<Order> orders_;
};

}  // namespace gridcast::runtime
