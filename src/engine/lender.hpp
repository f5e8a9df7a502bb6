// Lets one communicator at a time borrow links.
//
// A borrower must have each of its members hold back all other data (see link_lease.hpp). Two that
// overlap could each hold some nodes, and wait for ever for the rest. So a borrower's call root
// first waits its turn at the lender, which is the node in the middle of the map, member or not:
//
//   turn_wanted   to the lender
//   turn_granted  back, once all that asked earlier have finished
//   turn_ended    to the lender, when the collective has committed
//
// For a communicator of all live nodes the call root is the lender, and no message is sent. A new
// map ends every attempt, and so all turns.
//
// A borrower's routes may also cross idle spares, which relay other communicators' data and are in
// nobody's trees. So during its turn the call root deals with each of them itself:
//
//   lend_links       relay no other communicator's data
//   links_lent       back, once the last such data has left the spare's links
//   links_returned   when the collective has committed
//
// The last may come after the next borrower's `lend_links`, and is then ignored. It cannot come
// after the same borrower's, which takes the same route.
#pragma once

#include <deque>

#include "engine/opcodes.hpp"
#include "fabric/router.hpp"
#include "grid/map.hpp"
#include "grid/paths.hpp"

namespace gridcast::engine {

// Every node has one, for both sides of that exchange.
class Lender {
 public:
  Lender(NodeId self, fabric::Router& router) : self_(self), router_(router) {}

  void move_to(const Map& map);
  static bool is_for_lender(Opcode opcode) {
    return opcode >= Opcode::turn_wanted && opcode <= Opcode::links_returned;
  }
  void on_packet(const fabric::Packet& packet);

  // For a call root. The owner is its communicator, as in a packet's label.
  void ask_for_turn(std::uint64_t owner) { send(lender(), Opcode::turn_wanted, owner); }
  bool has_turn(std::uint64_t owner) const { return granted_ == owner; }
  void borrow_from_spares(std::uint64_t owner);
  bool awaits_spares() const { return spares_awaited_ > 0; }
  void end_turn(std::uint64_t owner);

  // For an idle spare. Not to be called during a recovery.
  void advance() {
    if (clearing_for_ && router_.quiet()) say_links_are_lent();
  }
  void list_working_set(base::WorkingSet& set) const { set.add(clearing_for_); }

 private:
  struct Borrower {
    NodeId call_root{};
    std::uint64_t owner = 0;

    bool operator==(const Borrower&) const = default;
  };

  NodeId lender();
  void say_links_are_lent();
  void send(NodeId to, Opcode opcode, std::uint64_t owner);
  void receive(NodeId from, Opcode opcode, std::uint64_t owner);

  NodeId self_;
  fabric::Router& router_;
  std::optional<Map> map_;
  std::optional<NodeId> lender_;  // Found when it is first needed.
  std::optional<Paths> paths_;    // From this node, likewise.
  std::vector<NodeId> idle_spares_;
  std::size_t spares_awaited_ = 0;
  std::optional<Borrower> clearing_for_;
  std::optional<std::uint64_t> granted_;
  std::deque<Borrower> queue_;  // On the lender. The first has its turn.
};

}  // namespace gridcast::engine
