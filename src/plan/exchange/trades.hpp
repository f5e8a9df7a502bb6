// What an exchange must move, in terms of nodes.
#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast::plan {

// All that the ranks of one node send to those of one node, which may be the same.
struct Trade {
  NodeId from{};
  NodeId to{};
  std::uint64_t elements = 0;  // Never 0.

  auto operator<=>(const Trade&) const = default;
  auto fields() { return std::tie(from, to, elements); }
};

// A node's input holds what it sends, end to end: first to itself, and then to the other nodes in
// ascending order. Its output holds what it receives, likewise.
struct Trades {
  // Ascending. Unless `is_whole`, they need only hold those of the node that plans.
  std::vector<Trade> list;
  // These four are the same on every node.
  bool is_whole = false;
  std::uint64_t count = 0;          // Of all nodes' trades.
  std::uint64_t most_elements = 0;  // In any node's input or output.
  std::uint64_t most_peers = 0;     // The most trades that any node sends, or receives.

  // As if there were no other trades.
  static Trades of(std::vector<Trade> list, bool is_whole);
  bool operator==(const Trades&) const = default;
  auto fields() { return std::tie(list, is_whole, count, most_elements, most_peers); }
};

// Either may be null.
inline bool are_equal(const std::shared_ptr<const Trades>& one,
                      const std::shared_ptr<const Trades>& other) {
  return one == other || (one && other && *one == *other);
}

}  // namespace gridcast::plan
