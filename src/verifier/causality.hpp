// Happens-before (Lamport, 1978) among the events of one run.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace gridcast::verifier {

// Events are numbered as they occur in the run. Event 0 is the start.
using EventId = std::uint32_t;

class Causality {
 public:
  struct Edge {
    EventId before = 0;
    EventId after = 0;
  };

  // In ascending order of `after`.
  void add(Edge edge) { edges_.push_back(edge); }
  // The index of a claim that no chain of edges bears out. An event counts as before itself.
  std::optional<std::size_t> unproved(std::span<const Edge> claims) const;

 private:
  std::vector<Edge> edges_;
};

}  // namespace gridcast::verifier
