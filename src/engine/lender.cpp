#include "engine/lender.hpp"

#include "plan/commit_trees.hpp"

namespace gridcast::engine {

void Lender::move_to(const Map& map) {
  map_ = map;
  lender_.reset();
  paths_.reset();
  idle_spares_ = map.idle_nodes();
  spares_awaited_ = 0;
  clearing_for_.reset();
  granted_.reset();
  queue_.clear();
}

void Lender::on_packet(const fabric::Packet& packet) {
  const bool is_on_map =
      map_ && index(packet.source) < map_->shape().size() && map_->live(packet.source);
  if (is_on_map) receive(packet.source, opcode_of(packet), packet.label.owner);
}

void Lender::borrow_from_spares(std::uint64_t owner) {
  spares_awaited_ = idle_spares_.size();
  for (const NodeId spare : idle_spares_) send(spare, Opcode::lend_links, owner);
}

void Lender::say_links_are_lent() {
  const Borrower borrower = std::exchange(clearing_for_, std::nullopt).value();
  send(borrower.call_root, Opcode::links_lent, borrower.owner);
}

void Lender::end_turn(std::uint64_t owner) {
  if (!has_turn(owner)) return;
  granted_.reset();
  for (const NodeId spare : idle_spares_) send(spare, Opcode::links_returned, owner);
  send(lender(), Opcode::turn_ended, owner);
}

NodeId Lender::lender() {
  if (!lender_) lender_ = plan::CommitTrees::call_root(map_.value(), map_.value().live_nodes());
  return *lender_;
}

void Lender::send(NodeId to, Opcode opcode, std::uint64_t owner) {
  if (to == self_) return receive(self_, opcode, owner);
  if (!paths_) paths_.emplace(map_.value(), self_);
  router_.send_control({.kind = fabric::Kind::control,
                        .label = labelled({.owner = owner}, opcode),
                        .route = paths_->route(to)});
}

void Lender::receive(NodeId from, Opcode opcode, std::uint64_t owner) {
  const Borrower borrower{from, owner};
  if (opcode == Opcode::turn_granted) {
    granted_ = owner;
  } else if (opcode == Opcode::lend_links) {
    router_.lend(owner);
    clearing_for_ = borrower;
  } else if (opcode == Opcode::links_lent) {
    if (has_turn(owner) && awaits_spares()) --spares_awaited_;
  } else if (opcode == Opcode::links_returned) {
    if (router_.lent_to() == owner) router_.lend(std::nullopt);
  } else if (opcode == Opcode::turn_wanted) {
    queue_.push_back(borrower);
    if (queue_.size() == 1) send(from, Opcode::turn_granted, owner);
  } else if (!queue_.empty() && queue_.front() == borrower) {
    queue_.pop_front();
    if (!queue_.empty()) send(queue_.front().call_root, Opcode::turn_granted, queue_.front().owner);
  }
}

}  // namespace gridcast::engine
