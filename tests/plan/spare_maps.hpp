// Maps of jobs with spares, before and after faults.
#pragma once

#include "proofs.hpp"

namespace gridcast::plan::proofs {

inline constexpr std::array kForwardings = {Forwarding::router, Forwarding::port};

inline Map with_spare_column(Shape shape) {
  std::vector<NodeId> spares;
  spares.reserve(shape.rows);
  for (int row = 0; row < shape.rows; ++row) spares.push_back(shape.node(row, shape.columns - 1));
  Map map(shape);
  map.set_holders(Holders(spares));
  return map;
}

// A column, a row, both or neither, and a few more anywhere. Node 0 is always a home.
inline Map with_spares_anywhere(MapRandom& random) {
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  const Shape shape{1 + below(7), 2 + below(6), below(3) > 0};
  const int row = below(3 * shape.rows);
  const int column = below(3 * shape.columns / 2);
  const int one_in = below(2) == 0 ? 1000 : 6;
  std::vector<NodeId> spares;
  for (std::size_t number = 1; number < shape.size(); ++number) {
    const NodeId node = node_id(number);
    if (shape.row(node) == row || shape.column(node) == column || below(one_in) == 0)
      spares.push_back(node);
  }
  if (spares.empty()) spares.push_back(node_id(shape.size() - 1));
  Map map(shape);
  map.set_holders(Holders(spares));
  return map;
}

inline Map after_move(Map map, NodeId from, NodeId to, bool dies = true) {
  const NodeId home = map.holders().home_held_by(from).value();
  Holders::Moves moves = map.holders().moves();
  moves[home] = to;
  if (home == to) moves.erase(home);
  map.set_holders(Holders(map.holders().spares(), moves));
  map.set_live(from, !dies);
  return map;
}

// Ranks move, their old holders mostly die, spares die, and links are cut or slowed.
inline Map after_blows(Map map, std::size_t blows, MapRandom& random) {
  for (; blows > 0; --blows) {
    const std::vector<NodeId> idle = map.idle_nodes();
    const NodeId node = node_id(random() % map.shape().size());
    if (!map.live(node)) continue;
    Map worse = damaged(map, 0, random() % 2, random);
    const std::optional<NodeId> next = worse.across(node, kDirections.at(random() % 4));
    if (next && random() % 4 == 0) worse.rates().set({node, *next}, Share{20});
    if (!map.holders().home_held_by(node)) {
      worse.set_live(node, false);
    } else if (!idle.empty()) {
      const NodeId spare = idle[random() % idle.size()];
      worse = after_move(worse, node, spare, random() % 4 > 0);
    }
    if (worse.connected()) map = worse;
  }
  return map;
}

inline std::vector<NodeId> all_homes(const Map& map) {
  std::vector<NodeId> homes = Map(map.shape()).live_nodes();
  std::erase_if(homes, [&](NodeId node) { return map.holders().is_spare(node); });
  return homes;
}

// The world, a row, a column, or nearly all. Each has the rank whose home is node 0.
inline std::vector<NodeId> some_homes(const Map& map, MapRandom& random) {
  std::vector<NodeId> homes = all_homes(map);
  const std::size_t kind = random() % 6;
  std::erase_if(homes, [&](NodeId home) {
    return (kind == 0 && map.shape().row(home) > 0) ||
           (kind == 1 && map.shape().column(home) > 0) ||
           (kind == 2 && index(home) > 0 && random() % 8 == 0);
  });
  return homes;
}

inline CommTopology holders_of(const std::vector<NodeId>& homes, const Map& map,
                               Forwarding forwarding) {
  CommTopology topology{.map = map, .forwarding = forwarding};
  for (const NodeId home : homes) topology.members.push_back(map.holders().holder(home));
  std::ranges::sort(topology.members);
  return topology;
}

inline Problem rooted_at_first_home(const CommTopology& topology, Collective collective,
                                    std::size_t elements, std::uint64_t seed = 0) {
  MapRandom blocks(seed);
  return problem_on(topology, collective, elements, topology.map.holders().holder(node_id(0)),
                    seed % 2 == 0 ? nullptr : &blocks);
}

inline std::size_t some_length(MapRandom& random) {
  constexpr std::array<std::size_t, 3> kLengths = {3, 5'000, 400'000};
  return kLengths.at(random() % kLengths.size());
}

}  // namespace gridcast::plan::proofs
