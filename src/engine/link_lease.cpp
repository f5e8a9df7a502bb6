#include "engine/link_lease.hpp"

namespace gridcast::engine {

void LinkLease::advance(bool all_agree) {
  NodeContext& context = waves_.context;
  if (state_ == State::wanted && all_agree) {
    if (!context.grid_is_shared) return on_go(false);
    if (may_stall_) return on_go(true);
    state_ = State::queued;
    context.lender.ask_for_turn(waves_.label.owner);
  }
  if (state_ == State::queued && context.lender.has_turn(waves_.label.owner)) on_clear_links();
  if (state_ != State::clearing || children_cleared_ < waves_.view.calls.children.size() ||
      context.lender.awaits_spares() || !context.router.quiet()) {
    return;
  }
  state_ = State::cleared;
  waves_.announce(EventKind::borrowed);
  if (!waves_.send_up(waves_.view.calls, Opcode::links_cleared)) on_go(false);
}

void LinkLease::on_clear_links() {
  if (state_ > State::queued) return;
  state_ = State::clearing;
  waves_.context.router.lend(waves_.label.owner);
  waves_.send_down(waves_.view.calls, Opcode::clear_links);
  if (waves_.at_call_root()) waves_.context.lender.borrow_from_spares(waves_.label.owner);
}

void LinkLease::on_go(bool by_relays) {
  if (std::exchange(state_, State::held) == State::held) return;
  has_news_ = true;
  by_relays_ = by_relays;
  waves_.send_down(waves_.view.calls, Opcode::go, by_relays ? 1 : 0);
}

void LinkLease::give_back() {
  NodeContext& context = waves_.context;
  if (context.router.lent_to() == waves_.label.owner) context.router.lend(std::nullopt);
  context.lender.end_turn(waves_.label.owner);
}

}  // namespace gridcast::engine
