// The rows of a map, split into runs of neighbours at every dead node and every cut link.
#pragma once

#include "plan/patterns/combs/packer.hpp"

namespace gridcast::plan {

struct Segment {
  enum class Kind : std::uint8_t {
    line,
    ring,         // A whole row of a torus. Its links can be used either way.
    closed_line,  // A line whose last node sends to its first, through routers. It turns one way.
  };
  // The links to one other segment.
  struct Border {
    std::size_t segment = 0;
    std::vector<std::optional<NodeId>> across;  // By place in this segment.
    std::vector<int> hops_to_link;              // Likewise: to the nearest, as if round a ring.
  };

  int size() const { return static_cast<int>(nodes.size()); }
  // For a place that is at most once round either way.
  int wrapped(int place) const {
    return place < 0 ? place + size() : place >= size() ? place - size() : place;
  }
  NodeId at(int place) const { return nodes[wrapped(place)]; }
  bool is_end(int place) const { return place == 0 || place == size() - 1; }

  Kind kind = Kind::line;
  int row = 0;
  Direction onward{};  // From each node to the next.
  std::vector<NodeId> nodes;
  std::vector<Border> borders;
};

// A root is a segment by itself, since it can afford only one link in each tree.
class Segments : public std::vector<Segment> {
 public:
  Segments(const Map& map, const CombOptions& options);

  std::size_t number_of(NodeId node) const { return spots_[index(node)].segment; }
  const Segment& holding(NodeId node) const { return (*this)[number_of(node)]; }
  int place_of(NodeId node) const { return spots_[index(node)].place; }

 private:
  struct Spot {
    std::size_t segment = 0;
    int place = 0;
  };

  void split_row(const Map& map, const CombOptions& options, int row);
  void close_lines(const CombOptions& options);
  void find_borders(const Map& map, Segment& segment) const;

  std::vector<Spot> spots_;  // By node.
};

}  // namespace gridcast::plan
