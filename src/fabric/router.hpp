// A node's router. It decides where each packet goes and whether it may go yet: by its route, its
// epoch and its link's session. When it then moves is up to the Port. Neither knows of collectives.
#pragma once

#include <memory>
#include <variant>

#include "fabric/port.hpp"
#include "grid/forwarding.hpp"

namespace gridcast::fabric {

enum class LinkChange : std::uint8_t {
  connected,
  disconnected,  // The session lives on, and what was lost is sent again over the next connection.
  reachable,     // A second connection was answered, so the first is stalled and not cut.
  runs,          // No connection works, but the neighbour's process has made or taken a call.
  stalled,       // The last connection was given up, with bytes that the network kept losing.
  gone,          // The neighbour's process has ended.
  gap,           // Packets were lost, and have been asked for again.
  broken,        // Packets were dropped for good, so the session must end.
};

// Something for this node. A link's changes and its control packets stay in order.
struct Arrival {
  Direction from{};  // Not set for data.
  std::variant<Packet, LinkChange> what;
};

class Router {
 public:
  Router(Shape shape, NodeId self, LinkSpeed speed, bool emulated, Forwarding forwarding,
         Wire& wire);
  Router(const Router&) = delete;  // Its port refers to its links.
  Router& operator=(const Router&) = delete;

  // From the driver.
  void set_time(Time now) { now_ = now; }
  Time now() const { return now_; }
  // If not, advance() will say when to ask again.
  bool has_come(Time moment);
  void receive(Direction from, Packet packet);
  void change(Direction link, LinkChange change);
  std::optional<Arrival> next_arrival();
  // Moves queued packets on. Returns when there will next be anything to do.
  Time advance();
  // Lets advance() name a later time where that saves a wake-up, and leaves no port idle.
  void merge_wake_ups() { port_->merge_wake_ups(); }

  // From this node. A packet's route is all of its hops. The receiver may put off a control packet
  // for as long as `patience`, to save a wake-up.
  void send_control(Packet packet, Duration patience = {});
  // A link serves the packets of one call by their progress, and otherwise relays first. If those
  // always went first, the node's own streams would start late, and their later links stand idle.
  struct Turn {
    Label label;
    std::uint8_t progress = 0;

    bool is_before(const Packet& other) const;
  };
  // With four ports, before each of the node's own data packets.
  void send_relays_before(const Turn& own, Direction link) {
    if (!relays_.empty()) send_relays(own, only(link));
  }
  // Whether the port takes a data packet now. If not, advance() will say when to ask again.
  bool port_takes(std::uint64_t owner, Direction first_hop);
  // The links whose data must wait too, while this one's does.
  LinkSet links_beside(Direction link) const { return port_->links_beside(link); }
  void send_data(Packet packet);

  // Routed packets pass only in the open epoch. A later epoch's wait here, and others are dropped.
  void open(Epoch epoch);
  void close();
  // For a node that begins another job, whose maps are numbered afresh.
  void forget_epochs();

  // Holds back the data that would pass through this node, unless it is of this call. With no call,
  // as at first, all passes. `and_relays` also passes relayed data with that owner and number,
  // whatever its check. What is held of the owner's earlier numbers is dropped.
  void pass_only(const std::optional<Label>& call, bool and_relays = false);

  // While the links are lent to one owner, no other's data leaves this node's port.
  void lend(std::optional<std::uint64_t> owner);
  std::optional<std::uint64_t> lent_to() const { return lent_to_; }
  // Whether all data has left this node's links. If not, advance() will say when to ask again.
  bool quiet();

  LinkSession& session(Direction link) { return links_.session(link); }
  Wire& wire() const { return links_.wire(); }
  bool emulated() const { return port_->is_emulated(); }
  std::size_t ports() const { return ports_of(forwarding_); }
  const LinkSpeed& speed() const { return speed_; }
  const Statistics::Link& counters(Direction link) const { return port_->counters(link); }

  // What link health is judged by. These count packets of every kind, with their headers.
  std::uint64_t bytes_in(Direction from) const { return inlets_[index(from)].bytes_in; }
  std::uint64_t bytes_in() const;
  // Those, and what has come of the next packet. On a link that crawls, one takes seconds.
  std::uint64_t bytes_heard(Direction from);
  std::uint64_t bytes_heard();
  // When the latest packet will have crossed. Over an emulated link that crawls, it takes seconds.
  Time crossed_at(Direction from) const { return port_->crossed_at(from); }
  // It may step back a little, since a transport adds headers of its own.
  std::int64_t bytes_out() const;
  // An emulated link has its queue here, and its transmitter shows what it has done. A real link's
  // packets wait out of sight, and the neighbour counts one only when all of it has crossed.
  LinkQueue::Work transmitted(Direction link) const { return port_->transmitted(link); }
  std::size_t bytes_out_of_sight() const { return port_->bytes_out_of_sight(); }
  bool holds_padding(Direction link) const { return port_->holds_padding(link); }  // Among those.
  // Whether a real link still holds bytes that it was given over a second ago.
  bool is_backed_up(Direction link) { return port_->is_backed_up(link, now_); }
  Duration time_until_received(std::size_t bytes) const {
    return port_->time_until_received(bytes);
  }

  std::uint64_t relayed_bytes() const { return relayed_bytes_; }
  // How long the emulated port stood idle because the node came back late with a waiting packet.
  Duration port_time_lost() const { return port_->time_lost(); }
  Duration transmission(std::size_t bytes) const { return speed_.transmission(bytes); }
  void set_link_share(Direction link, double share_of_bandwidth) {
    port_->set_link_share(link, share_of_bandwidth);
  }
  // The same two, of an emulated port.
  LinkQueue::Work sent_by_port() const { return port_->sent(); }
  void set_port_share(double of_bandwidth) { port_->set_share(of_bandwidth); }
  // What a real port and its links have been seen to carry, in place of the setting.
  void set_real_rate(double bytes_per_second, bool is_borne_out) {
    port_->set_real_rate(bytes_per_second, is_borne_out);
  }
  void list_working_set(base::WorkingSet& set) const;
  // The data that this node is likely to be given next.
  std::span<const Packet> expected_data() const { return port_->expected_data(); }

 private:
  struct Due {
    Time at;
    std::variant<Packet, LinkChange> what;
  };
  // What one link has brought.
  struct Inlet {
    base::Fifo<Due> due;  // All but data.
    std::uint64_t bytes_in = 0;
    std::uint64_t bytes_heard = 0;
    std::uint64_t heard_of_next = 0;  // Of the unfinished packet, when last asked.
  };

  void admit(Packet& packet);
  void discharge(Packet& packet);
  void route(Direction from, Packet&& packet);
  void hold_for_later_epoch(Direction from, Packet&& packet);
  void resend(Direction link);
  void pass_control(Packet&& packet, Duration patience);
  void through_port(Packet&& packet);
  void send_relays(const Turn& own, LinkSet links = kAllLinks);
  bool may_pass(const Packet& packet) const;
  bool leads_somewhere(const Packet& packet) const;

  Shape shape_;
  NodeId self_;
  LinkSpeed speed_;
  Forwarding forwarding_;
  Time now_;
  Time asked_for_ = kNever;  // The earliest time at which a refusal since advance() may lapse.

  LinkEnds links_;
  std::unique_ptr<Port> port_;
  std::array<Inlet, kDirections.size()> inlets_;
  // By link: when the last packet that was sent again reaches the far end.
  std::array<Time, kDirections.size()> resent_until_;
  Outboxes<Packet> relays_;
  std::uint64_t relayed_bytes_ = 0;
  std::optional<std::uint64_t> lent_to_;
  std::optional<Label> passes_only_;
  Epoch passes_since_{};
  bool passes_relays_ = false;
  std::vector<std::pair<Direction, Packet>> held_back_;

  Epoch epoch_{};
  bool open_ = false;
  std::vector<std::pair<Direction, Packet>> early_;
  std::size_t early_bytes_ = 0;
};

}  // namespace gridcast::fabric
