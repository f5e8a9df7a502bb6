// What launchers tell each other for majority_check.hpp.
#pragma once

#include "grid/map.hpp"

namespace gridcast::launch {

// Of nodes that all need a majority.
struct NodeCount {
  Epoch epoch{};               // The latest that any holds.
  std::uint64_t map_size = 0;  // If none holds a map, that of the smallest first map of any.
  std::uint64_t nodes = 0;
  std::uint64_t incomplete = 0;  // Further ones, which wait in join() for a rank that has ended.
  std::uint64_t voters = 0;      // With those that have yet to hear of that map.
  std::uint64_t leaving = 0;
  std::uint64_t restarted = 0;  // That map holds their nodes, but not these incarnations.
  bool has_lowest = false;      // The map's lowest node may be a voter, or get its casting vote.
  std::vector<NodeId> running;  // Which the `nodes` are.
  bool await_repair = false;    // Some do, as grid/needed_nodes.hpp says.

  void add(NodeCount other);
  // Before the first map there is no majority to lose, and the start timeout names what is missing.
  bool lacks_majority() const { return epoch != Epoch{} && 2 * voters <= map_size; }
  bool is_deciding_half() const { return has_lowest && 2 * voters == map_size; }
  bool is_stranded(bool expects_restarts) const;

  auto fields() {
    return std::tie(epoch, map_size, nodes, incomplete, voters, leaving, restarted, has_lowest,
                    running, await_repair);
  }
  bool operator==(const NodeCount&) const = default;
};

// What one machine has found.
struct MajorityReport {
  std::uint64_t times = 0;  // That it has found `count` in a row. 0: its nodes may yet go on.
  NodeCount count;

  auto fields() { return std::tie(times, count); }
  bool operator==(const MajorityReport&) const = default;
};

}  // namespace gridcast::launch
