// What a collective sends along a line of members, in one of the two directions.
#pragma once

#include <array>

#include "plan/algorithm.hpp"

namespace gridcast::plan::row {

// The packets of a hop that must be relayed take turns on up to this many flows, its ways. Every
// number of ways divides this one, so a lane that loops over so many turns serves any hop.
inline constexpr std::size_t kMostWays = 12;

struct LineStream {
  // A range that goes from one position of the line to a later one, or stays where it is.
  struct Passage {
    Range range;
    std::size_t first = 0;
    std::size_t last = 0;
  };
  // From one member to the next.
  struct Hop {
    std::size_t bytes = 0;
    std::size_t links = 1;      // On the shortest way, were there no other damage.
    std::size_t most_ways = 1;  // More than 1 if it is relayed.

    std::size_t ways(std::size_t packet_bytes) const;
  };

  // `ground` gives the members and the cuts.
  LineStream(const PlanContext& context, const Problem& problem, std::vector<NodeId> line);

  // The links between two positions, along the longest way of each hop.
  std::size_t depth(std::size_t from, std::size_t to, std::size_t packet_bytes) const;
  std::size_t end() const { return hops.size(); }

  std::vector<NodeId> nodes;
  // The position of the root. Without one, of the middle, where an allreduce's sums become totals.
  std::size_t hub = 0;
  // Whether the whole vector goes between the root and both its sides.
  bool root_works_twice = false;
  // In the order in which every member handles them. The block of the last member is first: it has
  // the furthest to go, or the least far to come.
  std::vector<Passage> passages;
  std::vector<Hop> hops;
};

// Along `line`, and back.
using LineStreams = std::array<LineStream, 2>;
LineStreams streams_along(const PlanContext& context, const Problem& problem,
                          const std::vector<NodeId>& line);

// 1 if the two members have a link. Otherwise the way round is 2 longer than the straight one.
std::size_t links_between(const PlanContext& context, NodeId one, NodeId other);

}  // namespace gridcast::plan::row
