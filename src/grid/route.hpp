// The links that a packet takes, in order.
#pragma once

#include <string>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast {

// Held as straight runs, a byte each, because a packet carries its route.
class Route {
 public:
  Route() = default;
  explicit Route(Direction direction, std::size_t hops = 1) { append(direction, hops); }
  static Route from_bytes(std::string runs);

  bool empty() const { return runs_.empty(); }
  std::size_t hops() const;
  Direction front() const;
  std::vector<Direction> directions() const;
  Route reversed() const;
  const std::string& bytes() const { return runs_; }

  void append(Direction direction, std::size_t hops = 1);
  void append(const Route& more);
  void pop_front();

  bool operator==(const Route&) const = default;

 private:
  std::string runs_;  // The low two bits are the Direction, and the rest count hops beyond one.
};

}  // namespace gridcast
