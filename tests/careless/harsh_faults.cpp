#include "harsh_faults.hpp"

#include <algorithm>

namespace gridcast::careless {
namespace {

using launch::FaultKind;
using namespace std::chrono_literals;

// One node, or else half of them or a few more.
std::vector<NodeId> draw_victims(const Shape& shape, sim::Random& random) {
  const std::size_t count = random.percent(70) ? 1 : (shape.size() + 1 + random.below(2)) / 2;
  const std::size_t first = random.below(shape.size());
  std::vector<NodeId> victims(count);
  for (std::size_t at = 0; at < count; ++at) victims[at] = node_id((first + at) % shape.size());
  return victims;
}

std::vector<Link> links_around(const Shape& shape, const std::vector<NodeId>& nodes) {
  std::vector<Link> links;
  for (const NodeId node : nodes) {
    for (const Direction direction : kDirections) {
      const std::optional<NodeId> other = shape.neighbour(node, direction);
      if (other && std::ranges::count(nodes, *other) == 0) links.emplace_back(node, *other);
    }
  }
  return links;
}

}  // namespace

std::vector<launch::TimedFault> draw_faults(const Shape& shape, sim::Random& random) {
  const std::array lengths = {kSuspicionTimeout / 3, 2 * kSuspicionTimeout, 2 * kIsolationTimeout};
  std::vector<launch::TimedFault> faults;
  Duration at{};
  for (std::size_t left = random.below(5); left > 0; --left) {
    at += random.up_to(1s);
    const std::vector<NodeId> nodes = draw_victims(shape, random);
    const Duration length = random.pick(lengths) + random.up_to(kSuspicionTimeout);
    const std::size_t kind = random.below(12);
    if (kind < 4) {
      faults.push_back({at, {FaultKind::pause, nodes, {}, length}});
    } else if (kind < 9) {
      std::vector<Link> links = links_around(shape, nodes);
      if (random.percent(30) && !links.empty()) links.resize(1);
      // A link that flaps makes its senders send again what they have kept.
      launch::Fault fault{
          .kind = FaultKind::flap, .links = links, .duration = 5ms + random.up_to(50ms)};
      if (kind < 7) fault = {.kind = FaultKind::cut, .links = links, .one_way = random.percent(30)};
      faults.push_back({at, fault});
      faults.push_back({at + length, {.kind = FaultKind::heal, .links = links}});
    } else {
      faults.push_back({at, {FaultKind::kill, nodes}});
      if (kind > 9) faults.push_back({at + random.up_to(length), {FaultKind::restart, nodes}});
    }
  }
  return faults;
}

}  // namespace gridcast::careless
