#include "membership/roll_call.hpp"

namespace gridcast::membership {

RollCall::RollCall(const Map& first_map, Placement placement, NodeId self, const Timers& timeouts)
    : first_map_(first_map),
      placement_(std::move(placement)),
      self_(self),
      patience_(timeouts.wait_for_next_node()),
      absent_(placement_.machines()) {}

void RollCall::on_new_map(const Map& map) {
  incomplete_.clear();
  answered_.clear();
  news_.clear();
  awaited_.clear();
  for (const NodeId node : map.dead_nodes()) {
    if (first_map_.live(node)) awaited_.insert(node);
  }
  if (placement_.machines() == 1) return;
  absent_.assign(placement_.machines(), 0);
  for (const NodeId node : first_map_.live_nodes()) ++absent_[placement_.machine(node)];
  for (const NodeId node : map.live_nodes()) absent_[placement_.machine(node)] = 0;
  concerns_self_ = absent_[placement_.machine(self_)] > 1;
}

void RollCall::hear(const std::vector<NodeId>& nodes, Time now) {
  for (const NodeId node : nodes) {
    if (awaited_.erase(node) == 0) continue;
    answered_.insert(node);
    news_.push_back(node);
    const std::size_t machine = placement_.machine(node);
    if (absent_[machine] == 0) continue;
    last_answer_ = now;
    if (--absent_[machine] > 0) {
      incomplete_.insert(machine);
    } else {
      incomplete_.erase(machine);
    }
  }
}

Time RollCall::end() const { return incomplete_.empty() ? last_answer_ : last_answer_ + patience_; }

}  // namespace gridcast::membership
