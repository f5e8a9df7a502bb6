// A node's four links, as its progress thread sees them: what the lines carry goes to the node,
// unless a test has cut or impaired them.
//
// TCP may wait for minutes on a path that works again, and for ever for bytes that a relay has
// dropped. So every wait for a stream's bytes ends here, at its writer and at its reader:
//
// 1. Once any stream has stood still for Timers::stalled_stream(), the neighbour is dialled.
// 2. If its machine answers, and the stream has still not moved, then the bytes were in no queue,
//    and the connection is reset with all its streams.
// 3. If nobody answers, the reader resets it after twice Timers::outage(), and the writer's kernel
//    a little later (see bootstrap::tune_tcp()).
// 4. The end that calls makes a new one, and the link's session sends again what was lost.
//
// On a lossy path all that can take longer than the suspicion timeout. So each of those dials that
// the neighbour's process takes is a sign of life, for both ends.
#pragma once

#include <random>

#include "bootstrap/connector.hpp"
#include "engine/node.hpp"
#include "membership/timers.hpp"
#include "runtime/fast_link_watch.hpp"
#include "transport/delivery_watch.hpp"

namespace gridcast::runtime {

class Links {
 public:
  Links(const config::Settings& settings, os::Poller& poller, bootstrap::Connector& connector);

  void open(engine::Node& node, Direction direction, bootstrap::ConnectionId number,
            transport::PeerSocket line);
  void add(Direction direction, bootstrap::ConnectionId beside, transport::AnySideStream stream);
  void neighbour_gone(Direction direction) { sides_[index(direction)].gone = true; }
  void hear_farewell(engine::Node& node, Direction direction, const fabric::Label& hello);
  void redial(Direction direction, fabric::Redial request);
  void neighbour_reachable(Direction direction);
  void neighbour_runs(engine::Node& node, Direction direction);
  // The node has dropped the link, or taken it up again.
  void link_changed(Direction direction, bool up);
  void call_ended(const engine::Finished& call);
  // Whether some neighbours are on this machine, and some on others.
  bool cross_machines_in_part() const;
  void send(Direction direction, const fabric::Packet& packet, Time needed_by);
  // For a node that is in the middle of its work, and so cannot make a hello.
  void show_life();
  // Passes on all that has come, and the news of lines that broke.
  void deliver(engine::Node& node);
  // The same, only from the links that expect an answer. Returns whether they had any news.
  bool deliver_answers(engine::Node& node);
  // Between these two the thread does not sleep, so neighbours in shared memory need not wake it.
  // The second returns as settle() does.
  void poll();
  Time stop_polling(Time until);
  // Before the thread sleeps `until`. Returns when it must wake, which may be sooner.
  Time settle(Time until);
  bool has_unsettled_packets() const { return has_unsettled_packets_; }
  // Sends what is held back, and waits a moment for the neighbours to have it.
  void hang_up();
  std::size_t unacknowledged_bytes() const;
  std::size_t unacknowledged_bytes(Direction direction) const;
  std::size_t backlog_bytes(Direction direction) const;
  double measured_rate() const { return measured_rate_; }
  double lasting_rate() const { return lasting_rate_; }
  std::size_t bytes_arriving(Direction direction) const;
  void list_working_set(base::WorkingSet& set) const;
  // Samples the links' delivery, if that is due, and acts on their stalls.
  void watch_delivery(Time now);
  const transport::DeliveryWatch& delivery(Direction direction) const {
    return sides_[index(direction)].delivery;
  }

  // False if it is none of this node's links.
  bool apply(const bootstrap::SilentCut& cut);
  bool apply(const config::Impairment& impairment);
  bool apply(const bootstrap::ResetLink& reset);
  void corrupt_next(Direction direction) { sides_[index(direction)].corrupt_next = true; }

 private:
  struct Side {
    std::unique_ptr<transport::Connection> connection;
    bootstrap::ConnectionId number = bootstrap::ConnectionId::none;
    bool is_up = false;  // The link, as the node sees it.
    bool is_in_memory = false;
    std::optional<bool> is_on_this_machine;  // The neighbour, as of the last line.
    bool gone = false;                       // News that the node has not had yet.
    std::size_t hellos_held_back = 0;  // And probes, since anything last came from the neighbour.
    std::size_t padding_held_back = 0;
    fabric::Packet last_hello;
    bool has_said_farewell = false;             // The neighbour, in its latest hello.
    std::optional<std::uint32_t> stuck_packet;  // As of the last redial.
    std::uint64_t stuck_before_byte = 0;        // Of the connection's stream.
    bootstrap::ConnectionId replaced = bootstrap::ConnectionId::none;
    std::optional<std::uint32_t> replaced_for;  // That was done for this stuck packet.
    std::size_t longest_payload = 0;            // That the connection has been given.
    Time fill_from = kNever;                    // See fill_cut_frame().
    transport::Stall stall;                     // As last sampled. It outlasts the connection.
    Time next_dial;
    bool is_given_up = false;  // The connection, which the next delivery closes.
    bool loses_outgoing = false;
    bool loses_incoming = false;
    bool corrupt_next = false;
    config::Impairment impairment;
    bool speed_changed = false;  // The emulator has not been set to the impairment yet.
    Time reset_at = kNever;
    Time stalled_until;
    std::vector<fabric::Packet> stalled;
    transport::DeliveryWatch delivery;
    std::uint64_t acknowledged_bytes = 0;  // At the last sample.
    FastLinkWatch speed;
    bootstrap::ConnectionId streams_asked_beside = bootstrap::ConnectionId::none;
  };

  // The side of this node that the link is on, whichever end it names first.
  Side* side_of(Link link);
  static bool may_hold(Side& side, std::uint32_t packet);
  std::unique_ptr<transport::WindowShare> join_window(Direction direction,
                                                      std::uint64_t other_machine);
  bool is_stalled(Side& side, Time now);
  void watch_stalls(Time now);
  void announce_new_connection(engine::Node& node, Direction direction);
  void note_bulk(Direction direction, const fabric::Packet& packet);
  void fill_cut_frame(Direction direction);
  void leave_last_words();
  bool damages(Side& side, const fabric::Packet& packet);
  // Does what the side's impairment has made due.
  void impair(engine::Node& node, Direction direction);
  void end_stall(engine::Node& node, Direction direction);
  void close(engine::Node& node, Direction direction);
  bool drain(engine::Node& node, Direction direction);

  const config::Settings& settings_;
  const membership::Timers timers_{settings_.timeouts};
  os::Poller& poller_;
  bootstrap::Connector& connector_;
  const bool driver_has_turns_;
  bool has_sent_bulk_ = false;
  bool has_fast_link_ = false;
  std::optional<transport::WindowTable> window_table_;
  std::array<Side, 4> sides_;
  std::optional<double> new_port_share_;  // That the emulator has yet to be set to.
  std::vector<fabric::Packet> arrivals_;
  std::uint64_t packets_heard_ = 0;
  Time last_arrival_;  // Of anything sent.
  bool has_unsettled_packets_ = false;
  bool are_polled_ = false;
  Time next_sample_;
  Time next_stall_sample_;
  double measured_rate_ = 0;
  double lasting_rate_ = 0;  // The most that a link has ever carried between two samples.
  const bool memory_wants_streams_;
  std::minstd_rand random_;
};

}  // namespace gridcast::runtime
