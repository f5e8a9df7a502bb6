// Bounds the data that a node holds on its way to others.
//
// Credit runs from end to end, and thousands of an all-to-all's streams may cross one node. If the
// next node pauses, all their windows would gather here. Credit for each link could deadlock, since
// routes form cycles. So a node takes every packet, but if it has no room it keeps only the header.
// That waits in the packet's place, and its reader asks for the bytes again (see LinkSession). So
// nothing is sent again until the way is open.
//
// Invariants:
//
// 1. A node holds at most kMostBytes, and beyond that one packet for each call and link.
// 2. A call that has nothing waiting for a link gets its next packet in, unless the neighbour is
//    behind. So data that waits for another call to end can never keep that call from ending.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "fabric/packet.hpp"

namespace gridcast::fabric {

class TransitAccount {
 public:
  static constexpr std::size_t kMostBytes = 8 << 20;

  // What waits in the router and its port. The wire may hold more.
  std::size_t bytes() const { return bytes_; }
  bool has_waiting(const Label& call, Direction link) { return find(call, link) != calls_.end(); }

  void charge(Packet& packet, Direction link) {
    auto entry = find(packet.label, link);
    if (entry == calls_.end()) entry = calls_.insert(entry, {packet.label, link});
    entry->bytes += packet.payload.size;
    bytes_ += packet.payload.size;
    packet.is_in_transit = true;
  }
  // For any packet that leaves the router or loses its payload.
  void discharge(Packet& packet, Direction link) {
    if (!std::exchange(packet.is_in_transit, false)) return;
    const auto entry = find(packet.label, link);
    if (entry == calls_.end()) return;
    bytes_ -= packet.payload.size;
    entry->bytes -= packet.payload.size;
    if (entry->bytes == 0) calls_.erase(entry);
  }

 private:
  struct Entry {
    Label call;
    Direction link{};
    std::size_t bytes = 0;
  };
  using Entries = boost::container::small_vector<Entry, 4>;

  Entries::iterator find(const Label& call, Direction link) {
    return std::ranges::find_if(calls_, [&](const Entry& entry) {
      return entry.link == link && entry.call.sequence == call.sequence &&
             entry.call.owner == call.owner && entry.call.check == call.check;
    });
  }

  std::size_t bytes_ = 0;
  Entries calls_;
};

}  // namespace gridcast::fabric
