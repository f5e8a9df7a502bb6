#include "grid/holders.hpp"

#include <algorithm>
#include <set>

#include "base/invariant.hpp"

namespace gridcast {

Holders::Holders(std::vector<NodeId> spares, Moves moves) {
  GRIDCAST_ASSERT(!spares.empty() || moves.empty());
  if (spares.empty()) return;
  std::ranges::sort(spares);
  spares.erase(std::unique(spares.begin(), spares.end()), spares.end());
  Table table{std::move(spares), std::move(moves)};
  for (const auto& [home, holder] : table.moves) table.homes[holder] = home;
  GRIDCAST_ASSERT(table.homes.size() == table.moves.size());
  table_ = std::make_shared<const Table>(std::move(table));
}

const Holders::Table& Holders::table() const {
  // Never destroyed, since a node's thread may still ask while its process exits.
  static const Table* const none = new Table();
  return table_ ? *table_ : *none;
}

bool Holders::is_spare(NodeId node) const {
  return table_ && std::ranges::binary_search(table_->spares, node);
}

bool Holders::allows(const Moves& moves, const Shape& shape) const {
  std::set<NodeId> taken;
  return std::ranges::all_of(moves, [&](const auto& move) {
    const auto& [home, holder] = move;
    const bool is_free = is_spare(holder) || (holder != home && moves.contains(holder));
    return has_spares() && index(home) < shape.size() && !is_spare(home) && is_free &&
           taken.insert(holder).second;
  });
}

NodeId Holders::holder(NodeId home) const {
  if (!table_) return home;
  const auto move = table_->moves.find(home);
  return move == table_->moves.end() ? home : move->second;
}

std::optional<NodeId> Holders::home_held_by(NodeId node) const {
  if (!table_) return node;
  if (const auto move = table_->homes.find(node); move != table_->homes.end()) return move->second;
  return is_spare(node) || table_->moves.contains(node) ? std::nullopt : std::optional(node);
}

NodeId Holders::home_numbered(std::size_t number) const {
  if (!table_) return node_id(number);
  const std::vector<NodeId>& all = table_->spares;
  const auto beyond = std::ranges::partition_point(all, [&](const NodeId& spare) {
    const std::size_t homes_before = index(spare) - static_cast<std::size_t>(&spare - all.data());
    return homes_before <= number;
  });
  return node_id(number + static_cast<std::size_t>(beyond - all.begin()));
}

std::size_t Holders::number_of(NodeId home) const {
  const std::vector<NodeId>& all = spares();
  return index(home) - static_cast<std::size_t>(std::ranges::lower_bound(all, home) - all.begin());
}

std::optional<NodeId> Holders::beside(const Shape& shape, NodeId home, Direction side) const {
  GRIDCAST_ASSERT(!is_spare(home));
  std::optional<NodeId> next = shape.beside(home, side);
  while (next && is_spare(*next)) next = shape.beside(*next, side);
  return next;
}

}  // namespace gridcast
