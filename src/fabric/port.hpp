// When packets move. The router decides where each one goes, and leaves all timing to this.
//
//   EmulatedPort   The node's ports and its links are queues with clocks, all of them here.
//   RealPort       The queues are the kernel's and the network's, out of sight.
//
// Invariants:
//
// 1. A link's control packets reach the wire in the order in which they were given, and so does the
//    data of any one sending port.
// 2. Only next_turn() refuses. Whatever is given is taken, since its callers bound what can pile
// up.
// 3. A port reads no clock, and knows nothing of epochs, labels or the rest of a route.
#pragma once

#include <span>

#include "fabric/link_ends.hpp"
#include "fabric/link_queue.hpp"
#include "fabric/outboxes.hpp"

namespace gridcast::fabric {

class Port {
 public:
  virtual ~Port() = default;

  // Outward. In each of these, the hop over `link` has been taken off the packet's route.

  // `now` if the port takes a data packet for this link. Otherwise when to ask again, or kNever if
  // wake_at() will name that time.
  virtual Time next_turn(Direction link, Time now) = 0;
  // The node had data, but could not offer it. So the port's next idle time is not lateness.
  virtual void on_data_withheld() {}
  // The links that leave by the same port as this one, and so wait while it does.
  virtual LinkSet links_beside(Direction /*link*/) const { return kAllLinks; }
  // This node's own data, or what it relays. `bytes` is its wire size with that hop still on.
  virtual void send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) = 0;
  // Data that only crosses the router.
  virtual void pass_data(Direction link, Packet&& packet, Time now) = 0;
  virtual void send_control(Direction link, Packet&& packet, Duration patience, Time now) = 0;
  // This node is about to load one of its own links, to test it.
  virtual void on_own_padding(Direction /*link*/, std::size_t /*bytes*/, Time /*now*/) {}
  // Times a packet that is to be sent again, and keeps its place among the link's numbered ones.
  // False if the link would lose it.
  virtual bool time_resent(Direction /*link*/, Packet& /*packet*/, Time /*now*/) { return true; }

  // Inward.

  // Of every packet that a link brings, before anything else looks at its times.
  virtual void time_arrival(Direction from, Packet& packet, Time now) = 0;
  // Data that this node is to read or relay.
  virtual void take_in(Direction from, Packet&& packet) = 0;
  // The next of those that has wholly arrived.
  virtual std::optional<Packet> next_data(Time now) = 0;
  // What next_data() is likely to give at the next wake-up.
  virtual std::span<const Packet> expected_data() const { return {}; }

  // Both ways.

  // Moves queued packets on to the wire.
  virtual void drain(Time /*now*/) {}
  // When there will next be anything to do.
  virtual Time wake_at(Time now) const = 0;
  // Lets that be a later time where it saves a wake-up, and leaves no port idle.
  virtual void merge_wake_ups() {}
  // When all data will have left the links, as far as can be seen.
  virtual Time quiet_at() const { return {}; }
  virtual void drop_data(Time now) = 0;
  virtual void list_working_set(base::WorkingSet& set) const = 0;

  // What link health is judged by. Router says what each means. An emulated link shows what it has
  // done, and a real one only what it still holds, so each kind leaves the other's at nothing.

  virtual bool is_emulated() const = 0;
  virtual const Statistics::Link& counters(Direction link) const = 0;

  virtual LinkQueue::Work transmitted(Direction /*link*/) const { return {}; }
  virtual Time crossed_at(Direction /*from*/) const { return {}; }
  virtual Duration time_lost() const { return {}; }
  virtual void set_link_share(Direction /*link*/, double /*share_of_bandwidth*/) {}
  virtual LinkQueue::Work sent() const { return {}; }
  virtual void set_share(double /*of_bandwidth*/) {}

  virtual std::size_t bytes_out_of_sight() const { return 0; }
  virtual bool holds_padding(Direction /*link*/) const { return false; }
  virtual bool is_backed_up(Direction /*link*/, Time /*now*/) { return false; }
  virtual Duration time_until_received(std::size_t /*bytes*/) const { return {}; }
  virtual void set_real_rate(double /*bytes_per_second*/, bool /*is_borne_out*/) {}
};

}  // namespace gridcast::fabric
