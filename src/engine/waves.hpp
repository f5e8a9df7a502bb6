// Sends the control messages of one sequence number up and down its communicator's trees.
#pragma once

#include "engine/local_view.hpp"
#include "engine/node_context.hpp"
#include "engine/opcodes.hpp"

namespace gridcast::engine {

struct Waves {
  NodeContext& context;
  const LocalView& view;
  Sequence sequence = 0;
  fabric::Label label;
  // What goes down a tree takes its shortcuts too, and so comes several times.
  bool take_shortcuts = false;
  bool is_silent = false;  // It announces nothing, since its commit is not the number's.

  bool at_call_root() const { return !view.calls.parent; }

  // At the top of the tree it sends nothing, and returns false.
  bool send_up(const plan::Branch& branch, Opcode opcode, std::uint32_t tag = 0,
               std::size_t amount = 0) const {
    if (branch.parent) send(*branch.parent, labelled(label, opcode, tag, amount));
    return branch.parent.has_value();
  }

  void send_down(const plan::Branch& branch, Opcode opcode, std::uint32_t tag = 0,
                 std::size_t amount = 0) const {
    const fabric::Label message = labelled(label, opcode, tag, amount);
    for (const Route& child : branch.children) send(child, message);
    if (!take_shortcuts) return;
    for (const Route& shortcut : branch.shortcuts) send(shortcut, message);
  }

  void announce(EventKind kind, std::uint32_t detail = 0) const {
    if (!is_silent) context.announce(kind, view.id, sequence, detail);
  }

  void send(const Route& route, const fabric::Label& message) const {
    context.router.send_control({.kind = fabric::Kind::control, .label = message, .route = route});
  }
};

}  // namespace gridcast::engine
