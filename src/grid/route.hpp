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
  std::size_t hops() const {
    std::size_t total = 0;
    for (const char run : runs_) total += hops_of(run);
    return total;
  }
  Direction front() const;
  // Calls visit(direction) for each hop, for as long as that returns true. False if it did not.
  template <class Visit>
  bool all_hops(Visit visit) const {
    for (const char run : runs_) {
      for (std::size_t left = hops_of(run); left > 0; --left) {
        if (!visit(direction_of(run))) return false;
      }
    }
    return true;
  }
  std::vector<Direction> directions() const;
  Route reversed() const;
  const std::string& bytes() const { return runs_; }

  void append(Direction direction, std::size_t hops = 1);
  void append(const Route& more);
  void pop_front();

  bool operator==(const Route&) const = default;

 private:
  static Direction direction_of(char run) {
    return kDirections[static_cast<unsigned char>(run) & 3U];
  }
  static std::size_t hops_of(char run) { return (static_cast<unsigned char>(run) >> 2U) + 1U; }

  std::string runs_;  // The low two bits are the Direction, and the rest count hops beyond one.
};

}  // namespace gridcast
