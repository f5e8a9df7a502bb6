// Decides which of a node's streams and bodies run. There may be any number of them, so one that
// waits for a packet costs no time, nor does one that waits in line for the port.
#pragma once

#include <memory>

#include "engine/opcodes.hpp"
#include "fabric/router.hpp"

namespace gridcast::engine {

// The owner in the labels of all mail. No links are ever lent to it.
inline constexpr auto kMailOwner = static_cast<std::uint64_t>(kBodies);

class MailTask : public std::enable_shared_from_this<MailTask> {
 public:
  // The driver advances the node once the port or the ranks are ready.
  enum class Awaits : std::uint8_t { packet, port, ranks, nothing };

  virtual ~MailTask() = default;
  virtual Awaits run() = 0;
  virtual Direction first_hop() const = 0;  // Of one that awaits the port.

 private:
  friend class MailTurns;
  bool is_in_line_ = false;
};

class MailTurns {
 public:
  explicit MailTurns(fabric::Router& router) : router_(router) {}

  bool empty() const { return woken_.empty() && polled_.empty() && at_port_.empty(); }
  bool has_woken() const { return !woken_.empty(); }
  void wake(MailTask& task);
  // Routes have changed, so those at the port run again.
  void on_new_map();
  // Returns whether more could be done at once.
  bool advance();

 private:
  using Place = std::weak_ptr<MailTask>;

  void run(MailTask& task);

  fabric::Router& router_;
  base::Fifo<Place> woken_;
  std::vector<Place> polled_;  // They run in every advance.
  fabric::Outboxes<Place> at_port_;
  std::vector<std::pair<Direction, Place>> to_port_;  // They join those once the port is served.
  bool has_more_ = false;
};

}  // namespace gridcast::engine
