// Which process has which rank of the world. All arithmetic on ranks and nodes is here.
#pragma once

#include "grid/map.hpp"

namespace gridcast {

// A process's place on its node, from 0. The one in slot 0 runs the node.
using Slot = std::uint32_t;

// What a process is from its start to its end. A map gives it its rank.
struct ProcessId {
  NodeId node{};
  Slot slot = 0;

  auto operator<=>(const ProcessId&) const = default;
};

// Launchers count a job's processes from 0, node by node. Only without spares is that the rank.
using ProcessNumber = int;

// Of one map. Ranks are numbered over the homes (see holders.hpp), and keep their slots wherever
// they run. It is cheap to make and to copy.
class RankTable {
 public:
  RankTable() = default;
  RankTable(const Shape& shape, std::size_t ranks_per_node, Holders holders = {})
      : shape_(shape), per_node_(static_cast<Slot>(ranks_per_node)), holders_(std::move(holders)) {}
  RankTable(const Map& map, std::size_t ranks_per_node)
      : RankTable(map.shape(), ranks_per_node, map.holders()) {}

  const Shape& shape() const { return shape_; }
  Slot per_node() const { return per_node_; }
  const Holders& holders() const { return holders_; }
  // Of the world, absent ranks included.
  int size() const {
    return static_cast<int>((shape_.size() - holders_.spares().size()) * per_node_);
  }

  // No map changes these three.
  NodeId home(Rank rank) const { return holders_.home_numbered(rank / per_node_); }
  Slot slot(Rank rank) const { return rank % per_node_; }
  Rank rank_from(NodeId home, Slot slot = 0) const {
    return static_cast<Rank>(holders_.number_of(home) * per_node_ + slot);
  }

  NodeId holder(Rank rank) const { return holders_.holder(home(rank)); }
  // Nothing if its node is idle.
  std::optional<Rank> rank_of(ProcessId process) const {
    const std::optional<NodeId> home = holders_.home_held_by(process.node);
    return home ? std::optional(rank_from(*home, process.slot)) : std::nullopt;
  }

  std::size_t processes() const { return shape_.size() * per_node_; }
  ProcessId process(ProcessNumber number) const {
    return {node_id(number / per_node_), number % per_node_};
  }
  ProcessNumber number(ProcessId process) const {
    return static_cast<ProcessNumber>(index(process.node) * per_node_ + process.slot);
  }
  // For messages: "rank 5". Where ranks can move, "process 1 of node 2".
  std::string describe(ProcessId process) const;
  std::string describe_ranks_from(NodeId home) const;  // "rank 5", or "ranks 4 to 7".

 private:
  Shape shape_;
  Slot per_node_ = 1;
  Holders holders_;
};

}  // namespace gridcast
