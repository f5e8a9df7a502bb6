#include "grid/map.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "base/invariant.hpp"
#include "grid/paths.hpp"

namespace gridcast {

Map::Map(Shape shape) : shape_(shape), state_(shape.size()) {}

namespace {

std::vector<NodeId> nodes_that_are(bool live, const Map& map) {
  std::vector<NodeId> nodes;
  for (std::size_t i = 0; i < map.shape().size(); ++i) {
    if (map.live(node_id(i)) == live) nodes.push_back(node_id(i));
  }
  return nodes;
}

}  // namespace

std::vector<NodeId> Map::live_nodes() const { return nodes_that_are(true, *this); }
std::vector<NodeId> Map::dead_nodes() const { return nodes_that_are(false, *this); }

std::vector<NodeId> Map::idle_nodes() const {
  std::vector<NodeId> idle = holders_.spares();
  for (const auto& [home, holder] : holders_.moves()) idle.push_back(home);
  std::erase_if(idle, [&](NodeId node) { return !live(node) || holders_.home_held_by(node); });
  std::ranges::sort(idle);
  return idle;
}

std::vector<NodeId> Map::unheld_homes() const {
  std::vector<NodeId> homes;
  if (!holders_.has_spares()) return homes;
  for (const NodeId node : dead_nodes()) {
    if (const std::optional<NodeId> home = holders_.home_held_by(node)) homes.push_back(*home);
  }
  std::ranges::sort(homes);
  return homes;
}

std::size_t Map::live_count() const {
  return std::ranges::count_if(state_, [](std::uint8_t state) { return (state & kDead) == 0; });
}

// Searches spend most of their time here, and most nodes lie on no edge.
std::array<NodeId, 4> Map::around(NodeId node) const {
  const std::size_t here = index(node);
  const std::size_t columns = shape_.columns;
  const std::size_t column = shape_.column(node);
  if (column > 0 && column + 1 < columns && here > columns && here + columns < state_.size()) {
    const std::array next = {here + 1, here + columns, here - 1, here - columns};
    const int damage = state_[next[0]] | state_[next[1]] | state_[next[2]] | state_[next[3]];
    if ((damage | state_[here]) == 0) {
      return {node_id(next[0]), node_id(next[1]), node_id(next[2]), node_id(next[3])};
    }
  }
  std::array<NodeId, 4> all{};
  for (const Direction way : kDirections) all[index(way)] = across(node, way).value_or(node);
  return all;
}

std::vector<Link> Map::cuts() const {
  std::vector<Link> links;
  for (std::size_t i = 0; i < state_.size(); ++i) {
    for (const Direction direction : {Direction::east, Direction::south}) {
      const NodeId node = node_id(i);
      if (is_cut(node, direction)) links.emplace_back(node, *shape_.neighbour(node, direction));
    }
  }
  return links;
}

void Map::set_live(NodeId node, bool live) {
  std::uint8_t& state = state_[index(node)];
  state = live ? state & ~kDead : state | kDead;
}

void Map::cut(NodeId node, Direction direction) {
  const auto neighbour = shape_.neighbour(node, direction);
  GRIDCAST_ASSERT(neighbour);
  state_[index(node)] |= 1U << index(direction);
  state_[index(*neighbour)] |= 1U << index(opposite(direction));
}

void Map::restore(NodeId node, Direction direction) {
  const auto neighbour = shape_.neighbour(node, direction);
  GRIDCAST_ASSERT(neighbour);
  state_[index(node)] &= ~(1U << index(direction));
  state_[index(*neighbour)] &= ~(1U << index(opposite(direction)));
}

void Map::cut(Link link) {
  const auto direction = shape_.direction(link.first, link.second);
  GRIDCAST_ASSERT(direction);
  cut(link.first, *direction);
}

Map Map::without_cuts() const {
  Map whole = *this;
  for (std::uint8_t& state : whole.state_) state &= kDead;
  return whole;
}

Map Map::at_full_rates() const {
  Map nominal = *this;
  nominal.rates_ = {};
  return nominal;
}

Map Map::sparing(std::vector<Link> links) const {
  Map spared = *this;
  for (const Link& link : links) spared.cut(link);
  if (links.empty() || spared.connected()) return spared;
  if (!connected()) return *this;

  // Kruskal's algorithm: from the fastest on, a link comes back if it joins two parts. A node does
  // this for every new map before it answers again, so it must not search once for each link.
  boost::disjoint_sets_with_storage<> parts(state_.size());
  const auto join = [&](NodeId one, NodeId other) {
    const bool are_apart = parts.find_set(index(one)) != parts.find_set(index(other));
    if (are_apart) parts.union_set(index(one), index(other));
    return are_apart;
  };
  for (const NodeId node : live_nodes()) {
    for (const NodeId neighbour : spared.around(node)) join(node, neighbour);
  }
  std::ranges::stable_sort(links, {}, [&](Link link) { return rates_.of(link); });
  std::ranges::reverse(links);
  for (const auto& [one, other] : links) {
    const Direction way = shape_.direction(one, other).value();
    if (across(one, way) && join(one, other)) spared.restore(one, way);
  }
  return spared;
}

bool Map::is_whole() const {
  return std::ranges::all_of(state_, [](std::uint8_t state) { return state == 0; });
}

bool Map::connected() const {
  const std::vector<NodeId> nodes = live_nodes();
  return !nodes.empty() && Paths(*this, nodes.front()).order().size() == nodes.size();
}

}  // namespace gridcast
