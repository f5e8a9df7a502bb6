// This node's ends of its four links: the session of each, and how much it has been given.
// Every packet reaches the wire through here, whichever port has timed it.
#pragma once

#include "fabric/link_session.hpp"
#include "fabric/transit_account.hpp"

namespace gridcast::fabric {

class LinkEnds {
 public:
  explicit LinkEnds(Wire& wire) : wire_(wire) {}

  // For a packet that crosses the link for the first time. The receiver may put it off for as long
  // as `patience`.
  void transmit(Direction link, Packet&& packet, Duration patience = {}) {
    session(link).send(packet);
    transit_.discharge(packet, link);
    put_on_wire(link, std::move(packet), patience);
  }
  // For one that has its number.
  void put_on_wire(Direction link, Packet&& packet, Duration patience = {}) {
    const Time needed_by = cuts_through(packet) ? packet.head : packet.tail + patience;
    bytes_given_[index(link)] += wire_size(packet);
    wire_.transmit(link, std::move(packet), needed_by);
  }

  TransitAccount& transit() { return transit_; }
  // At most so much of what that has let go is still in this node's memory.
  std::size_t transit_on_wire(Direction link) const {
    const std::size_t bytes = session(link).unacknowledged_bytes_in_transit();
    return bytes == 0 ? 0 : std::min(bytes, wire_.backlog_bytes_on(link));
  }

  Wire& wire() const { return wire_; }
  LinkSession& session(Direction link) { return sessions_[index(link)]; }
  const LinkSession& session(Direction link) const { return sessions_[index(link)]; }
  // To the wire, with headers.
  std::uint64_t bytes_given(Direction link) const { return bytes_given_[index(link)]; }

 private:
  Wire& wire_;
  TransitAccount transit_;
  std::array<std::uint64_t, kDirections.size()> bytes_given_{};
  std::array<LinkSession, kDirections.size()> sessions_;
};

}  // namespace gridcast::fabric
