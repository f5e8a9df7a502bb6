// The links that a packet takes, in order.
#pragma once

#include <string>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast {

// Held as straight runs, a byte each, because a packet carries its route.
//
// Between two runs it may have a stop: a node whose port relays a data packet that otherwise cuts
// through. A stop is no hop, and a reversed route has none.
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
  Direction front() const;  // Not at a stop.
  bool is_at_stop() const { return !empty() && runs_.front() == kStop; }
  // The parts between its stops.
  std::vector<Route> stages() const;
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
  NodeId end(const Shape& shape, NodeId start) const;
  Route reversed() const;
  const std::string& bytes() const { return runs_; }

  void append(Direction direction, std::size_t hops = 1);
  void append(const Route& more);
  void append_stop() { runs_.push_back(kStop); }
  void pop_front();
  void leave_stop() {
    while (is_at_stop()) runs_.erase(0, 1);
  }

  bool operator==(const Route&) const = default;

 private:
  static constexpr char kStop = static_cast<char>(0xfc);

  static Direction direction_of(char run) {
    return kDirections[static_cast<unsigned char>(run) & 3U];
  }
  static std::size_t hops_of(char run) {
    return run == kStop ? 0 : (static_cast<unsigned char>(run) >> 2U) + 1U;
  }

  std::string runs_;  // The low two bits are the Direction, and the rest count hops beyond one.
};

}  // namespace gridcast
