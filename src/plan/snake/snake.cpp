#include "plan/snake/snake.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

// A longer jump would pass a whole region by, and leave it as one deep rib.
constexpr std::size_t kLongestJumpInRows = 8;

// Which port sends over each link.
class Senders {
 public:
  Senders(const Wiring& wiring, const Snake& snake) : senders_(wiring.links()) {
    const auto claim = [&](const Stop& stop) {
      wiring.follow(stop.node, stop.leg, [&](NodeId tail, Direction hop) {
        senders_[link_index(tail, hop)] = stop.node;
      });
    };
    claim(snake.hub);
    std::ranges::for_each(snake.chain, claim);
  }

  bool open_to(NodeId sender, NodeId tail, Direction hop) const {
    return senders_[link_index(tail, hop)].value_or(sender) == sender;
  }

 private:
  std::vector<std::optional<NodeId>> senders_;
};

// The chain sets out from the hub. That always works, but on a mesh the tracks must then all come
// together where the tour returns to its first row, and spread out again.
Snake open_at_hub(Tour tour, NodeId hub, Current current) {
  std::ranges::rotate(tour, std::ranges::find(tour, hub, &Stop::node) + 1);
  Snake snake{.hub = tour.back()};
  tour.pop_back();
  snake.chain = std::move(tour);
  if (current == Current::to_hub) snake.hub.leg = {};
  if (current == Current::from_hub) snake.chain.back().leg = {};
  return snake;
}

// The chain runs from the first row to the last, through the hub's router. The hub reaches one end
// over idle links, if there are any.
std::optional<Snake> open_at_ends(const Wiring& wiring, Tour tour, NodeId hub, Current current) {
  const auto bypassed = std::ranges::find(tour, hub, &Stop::node);
  if (bypassed != tour.begin()) std::prev(bypassed)->leg.append(bypassed->leg);
  tour.erase(bypassed);
  tour.back().leg = {};
  Snake snake{.hub = {hub, {}}, .chain = std::move(tour)};

  const Senders senders(wiring, snake);
  Stop& from = current == Current::from_hub ? snake.hub : snake.chain.back();
  const NodeId to = current == Current::from_hub ? snake.chain.front().node : hub;
  const auto leg = wiring.cheapest_route(from.node, to, [&](NodeId tail, Direction hop) {
    return senders.open_to(from.node, tail, hop) ? std::optional<std::size_t>(1) : std::nullopt;
  });
  if (!leg) return std::nullopt;
  from.leg = *leg;
  return snake;
}

Jumps find_jumps(const Wiring& wiring, const Snake& snake, bool borrows) {
  const Shape& shape = wiring.shape();
  const Senders senders(wiring, snake);
  std::vector<std::uint32_t> places(shape.size());
  for (std::uint32_t place = 0; place < snake.chain.size(); ++place) {
    places[index(snake.chain[place].node)] = place;
  }
  const Frame frame(shape, snake.lie);
  const std::size_t longest = kLongestJumpInRows * frame.columns();

  Jumps jumps(snake.chain.size());
  std::vector<bool> landed_on(jumps.size());
  for (const auto seen : {Direction::south, Direction::north, Direction::east, Direction::west}) {
    const Direction hop = frame.real(seen);
    for (std::uint32_t from = 0; from < jumps.size(); ++from) {
      const NodeId node = snake.chain[from].node;
      const std::optional<NodeId> peer = wiring.across(node, hop);
      if (jumps[from] != 0 || !peer || (borrows && !senders.open_to(node, node, hop))) continue;
      const std::uint32_t to = places[index(*peer)];
      if (to <= from + 1 || to > from + longest || landed_on[to]) continue;
      jumps[from] = to;
      landed_on[to] = true;
    }
  }
  return jumps;
}

std::size_t most_relays(const Wiring& wiring, const Snake& snake) {
  std::vector<std::size_t> relays(wiring.shape().size());
  const auto count = [&](const Stop& stop) {
    wiring.follow(stop.node, stop.leg, [&](NodeId tail, Direction) {
      if (tail != stop.node) ++relays[index(tail)];
    });
  };
  count(snake.hub);
  std::ranges::for_each(snake.chain, count);
  return std::ranges::max(relays);
}

}  // namespace

std::vector<Snake> lay_snakes(const Ground& ground, Current current, NodeId root) {
  const std::size_t members = ground.members().size();
  if (members < 2 || members != ground.own_map().live_count()) return {};
  const Wiring wiring(ground.own_map());
  std::vector<Snake> snakes;
  const auto add = [&](Snake snake, Lie lie) {
    snake.lie = lie;
    snake.jumps = find_jumps(wiring, snake, ground.may_borrow());
    snake.relays = ground.may_borrow() ? 0 : most_relays(wiring, snake);
    snakes.push_back(std::move(snake));
  };
  for (const Lie lie : {Lie::rows, Lie::columns}) {
    const Tour tour = snake_tour(wiring, ground.members(), lie);
    add(open_at_hub(tour, current == Current::both ? tour.back().node : root, current), lie);
    if (current == Current::both || !ground.may_borrow()) continue;
    if (auto snake = open_at_ends(wiring, tour, root, current)) add(std::move(*snake), lie);
  }
  return snakes;
}

}  // namespace gridcast::plan
