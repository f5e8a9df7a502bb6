#pragma once

#include <array>

#include "fabric/payload.hpp"
#include "grid/route.hpp"

namespace gridcast::fabric {

enum class Kind : std::uint8_t {
  // These four are never numbered or sent again. All but the last two kinds use the control lane.
  hello,    // Between neighbours, even over a link that is down.
  nack,     // Asks the neighbour to send again all that has not been acknowledged.
  probe,    // Asks or tells a neighbour about the link to it. It is routed whatever the map.
  padding,  // Loads the links on its route, whatever the map, and is dropped at the end.
  // These arrive once and in order for as long as their link's session lasts (see LinkSession).
  agreement,  // Between neighbours, whatever the map.
  control,    // Routed over one epoch's map.
  data,       // Routed over one epoch's map, from port to port.
  relayed,    // Data that takes the port of every node on its way.
};

// The sender's own words. The fabric only compares the first three, which name a call, to lend a
// node's links to one owner or to one call.
struct Label {
  std::uint64_t owner = 0;
  std::uint64_t check = 0;
  std::uint32_t sequence = 0;
  std::uint32_t tag = 0;
  std::uint32_t amount = 0;
  std::uint32_t opcode = 0;
};

// A packet's bytes cross to the next process as its transmission is scheduled, with the times at
// which they count as arriving. The next node acts on them no sooner.
struct Packet {
  Kind kind = Kind::hello;
  // Data of a long call over real links. A driver may trade its latency for throughput, and may
  // keep a view of a rank's buffer until that rank next hears from the node.
  bool is_bulk = false;
  // With four ports: how far its stream has come, in 256ths. Relays let those behind go first.
  std::uint8_t progress = 0;
  bool is_in_transit = false;  // Within one node: its TransitAccount counts the payload.
  // These three are written afresh for each link that the packet crosses (see LinkSession).
  std::uint32_t session = 0;
  std::uint32_t number = 0;
  std::uint32_t acknowledged = 0;
  Epoch epoch{};
  NodeId source{};
  NodeId port{};  // Whose port sent it last: the source, unless it was relayed.
  // When its first and last bits reach the far end of the link. A driver whose neighbour has
  // another clock sends both as distances from its own present.
  Time head;
  Time tail;
  Label label;
  Route route;  // The hops after this link.
  Payload payload;
};

// What a packet pays in bandwidth besides its route and its payload.
inline constexpr std::size_t kHeaderBytes = 64;
inline constexpr std::size_t kMaxRouteBytes = 1 << 16;
inline constexpr std::size_t kMaxPayloadBytes = 16 << 20;

inline std::size_t wire_size(const Packet& packet) {
  return kHeaderBytes + packet.route.bytes().size() + packet.payload.size;
}

// What is left of a lost data packet is as short as a control packet, and pays like one.
inline bool has_data(const Packet& packet) {
  return packet.kind >= Kind::data && packet.payload.size > 0;
}

// Whether the node at the end of this link passes it on without its port.
inline bool cuts_through(const Packet& packet) {
  return packet.kind != Kind::relayed && !packet.route.empty() && !packet.route.is_at_stop();
}

inline bool is_numbered(const Packet& packet) { return packet.kind >= Kind::agreement; }

// A request for a second connection over a link that delivers nothing.
struct Redial {
  std::uint32_t stuck_packet = 0;  // The number of the oldest that is unacknowledged.
  bool replaces = false;           // Otherwise it only tests the path.
};

// What the fabric asks of a driver.
class Wire {
 public:
  virtual ~Wire() = default;

  // Carries the packet to the neighbour in order, or loses it. It never blocks and never refuses:
  // credits and the TransitAccount bound what can pile up. The neighbour has no use for the packet
  // before `needed_by`, so a driver need not wake it sooner.
  virtual void transmit(Direction direction, Packet packet, Time needed_by) = 0;
  // Of all that has been transmitted, what a real transport may still hold.
  virtual std::size_t unacknowledged_bytes() const { return 0; }
  virtual std::size_t unacknowledged_bytes_on(Direction /*link*/) const { return 0; }
  // What waits in this node's own memory, because the neighbour or the network is behind.
  virtual std::size_t backlog_bytes_on(Direction /*link*/) const { return 0; }
  // The most bytes a second that a real link has lately been seen to deliver, or 0.
  virtual double measured_rate() const { return 0; }
  // How many threads share the work on a fast link's bulk packets, each with a stream of its own.
  virtual std::size_t side_streams() const { return 0; }
  // What has come of the link's next packet, which cannot be had until it is whole.
  virtual std::size_t bytes_arriving(Direction /*link*/) const { return 0; }
  // If the link's connection still holds that packet, tries to make another. Should the neighbour's
  // machine answer, the driver reports LinkChange::reachable.
  virtual void redial(Direction /*link*/, Redial /*request*/) {}
  // Whether the link is one of several connections that compete for a machine's network.
  virtual bool shares_network(Direction /*link*/) const { return false; }
  // The bytes a second that this network has taken in, and sent, since the last sample, for all of
  // the machine's programs.
  virtual std::array<double, 2> sample_shared_network() { return {}; }
};

}  // namespace gridcast::fabric
