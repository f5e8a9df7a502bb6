// How much work a node gives a real port in advance.
//
// A port goes on with what it holds while its node is stopped, so a long lead hides a late wake-up.
// But what the port holds can no longer be overtaken. So the lead is long only while the node keeps
// waking late, and never while calls of several owners overlap: a short one would queue behind a
// long one at every hop. See journal/decisions/noisy-hosts.md.
#pragma once

#include <array>
#include <optional>

#include "fabric/packet.hpp"

namespace gridcast::fabric {

class Lead {
 public:
  // Enough to hide a late wake-up on a quiet host.
  static constexpr Duration kUsual = std::chrono::milliseconds(4);
  // Hosts take a core away for about 20 ms at a time.
  static constexpr Duration kLong = std::chrono::milliseconds(30);
  // So long after the last sign of lateness, or of calls that overlap, it is forgotten.
  static constexpr Duration kMemory = std::chrono::minutes(1);

  // At a rate that nothing has borne out, a long lead might last many times as long.
  void set_rate_is_sure(bool is_sure) { rate_is_sure_ = is_sure; }
  // The node had a packet for the port, and came back for its turn this much too late.
  void on_turn(Duration late, Time now);
  // Of every packet of a call that leaves this node.
  void on_packet(const Label& call, bool is_data, Time now);
  Duration at(Time now) const;

 private:
  struct Call {
    std::uint64_t owner = 0;
    std::uint32_t sequence = 0;
  };

  bool rate_is_sure_ = false;
  Time lateness_lapses_;
  Time overlap_lapses_;
  // The last call of each of the last few owners, newest first.
  std::array<std::optional<Call>, 4> calls_;
};

}  // namespace gridcast::fabric
