// How much work a node gives its port in advance.
//
// A port goes on with what it holds while its node is stopped, so a long lead hides a late wake-up.
// But what the port holds can no longer be overtaken. So the lead is only as long as the node has
// lately needed, and there is none for lateness while calls of several owners run at once: a short
// one would queue behind a long one at every hop. See journal/decisions/noisy-hosts.md.
#pragma once

#include <array>
#include <optional>

#include "fabric/packet.hpp"

namespace gridcast::fabric {

class Lead {
 public:
  // Hosts take a core away for about 20 ms at a time.
  static constexpr Duration kLongest = std::chrono::milliseconds(30);
  // So long after the last sign of lateness, or of calls that overlap, it is forgotten.
  static constexpr Duration kMemory = std::chrono::minutes(1);

  void on_wake_up(Time asked_for, Time now);
  // Of every packet of a call that leaves this node.
  void on_packet(const Label& call, bool is_data, Time now);
  Duration for_lateness(Time now) const;

 private:
  struct Call {
    std::uint64_t owner = 0;
    std::uint32_t sequence = 0;
  };

  Duration lateness_{};  // The worst of late.
  Time lateness_lapses_;
  Time overlap_lapses_;
  // The last call of each of the last few owners, newest first.
  std::array<std::optional<Call>, 4> calls_;
};

}  // namespace gridcast::fabric
