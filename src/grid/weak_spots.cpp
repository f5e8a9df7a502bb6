#include "grid/weak_spots.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace gridcast {
namespace {

using Kind = WeakSpot::Kind;

// How many of a machine's links or ports there are, and how many of those are weak.
struct Count {
  std::size_t all = 0;
  std::size_t weak = 0;

  bool mostly_weak() const { return weak > 1 && 2 * weak > all; }
};

class Grouping {
 public:
  Grouping(const Map& map, const Map& declared, const Placement& placement)
      : map_(map),
        placement_(placement),
        borders_(placement.machines()),
        ports_(placement.machines()) {
    for (const NodeId node : map.live_nodes()) {
      Count& ports = ports_[placement.machine(node)];
      ++ports.all;
      ports.weak += map.rates().of(node) != Share::full ? 1 : 0;
      for (const Direction way : kDirections) {
        const std::optional<NodeId> other = map.shape().neighbour(node, way);
        if (other && map.live(*other) && !declared.is_cut(node, way)) count({node, *other}, way);
      }
    }
  }

  std::vector<WeakSpot> spots() && {
    for (const Link& link : weak_links_) add(link);
    for (const auto& [node, share] : map_.rates().slow_ports()) {
      if (!map_.live(node)) continue;
      const std::size_t machine = placement_.machine(node);
      WeakSpot& spot = placement_.machines() > 1 && ports_[machine].mostly_weak()
                           ? spot_for(Kind::machine, {machine, 0}, node)
                           : spot_for(Kind::port, {index(node), 0}, node);
      spot.rates.set(node, share);
    }
    std::vector<WeakSpot> all;
    for (auto& [key, spot] : spots_) {
      if (spot.kind != Kind::port && spot.rates.slow_ports().empty() &&
          spot.cuts.size() + spot.rates.slow_links().size() == 1) {
        spot.kind = Kind::link;
      }
      all.push_back(std::move(spot));
    }
    return all;
  }

 private:
  using Numbers = std::pair<std::size_t, std::size_t>;  // Of nodes or of machines.

  void count(Link link, Direction way) {
    const auto [from, to] = link;
    const bool is_weak = map_.is_cut(from, way) || map_.rates().of(link) != Share::full;
    if (placement_.separates(from, to)) {
      ++borders_[placement_.machine(from)].all;
      borders_[placement_.machine(from)].weak += is_weak ? 1 : 0;
    }
    if (!is_weak) return;
    ++at_node_[from];
    if (from > to) return;
    weak_links_.push_back(link);
    if (placement_.separates(from, to)) ++between_[machines_of(link)];
  }

  Numbers machines_of(Link link) const {
    return std::minmax({placement_.machine(link.first), placement_.machine(link.second)});
  }

  // The widest cause that explains the link.
  WeakSpot& spot_for(Link link) {
    const auto [one, other] = link;
    if (placement_.separates(one, other)) {
      for (const NodeId end : {one, other}) {
        const std::size_t machine = placement_.machine(end);
        if (ports_[machine].all > 1 && borders_[machine].mostly_weak())
          return spot_for(Kind::machine, {machine, 0}, end);
      }
      if (between_[machines_of(link)] > 1)
        return spot_for(Kind::between_machines, machines_of(link), one);
    }
    const NodeId end = at_node_[other] > at_node_[one] ? other : one;
    return spot_for(Kind::node, {index(end), 0}, end);
  }

  WeakSpot& spot_for(Kind kind, Numbers numbers, NodeId node) {
    return spots_.try_emplace({kind, numbers}, WeakSpot{kind, node}).first->second;
  }

  void add(Link link) {
    WeakSpot& spot = spot_for(link);
    if (map_.is_cut(link.first, map_.shape().direction(link.first, link.second).value())) {
      spot.cuts.push_back(link);
    } else {
      spot.rates.set(link, map_.rates().of(link));
    }
  }

  const Map& map_;
  const Placement& placement_;
  std::vector<Count> borders_;  // By machine, of the links that leave it.
  std::vector<Count> ports_;    // By machine.
  std::vector<Link> weak_links_;
  std::map<NodeId, std::size_t> at_node_;
  std::map<Numbers, std::size_t> between_;
  std::map<std::pair<Kind, Numbers>, WeakSpot> spots_;
};

// "60% of its rate (75 MB/s)", or "50 to 70% of their rate (62.5 MB/s at worst)".
template <class Shares>
std::string carried(const Shares& shares, const LinkSpeed& speed) {
  const auto [worst, best] = std::ranges::minmax_element(shares, {}, &Shares::value_type::second);
  const bool differ = worst->second != best->second;
  return fmt::format("{}{}% of {} rate ({:.4g} MB/s{})", static_cast<int>(worst->second),
                     differ ? fmt::format(" to {}", static_cast<int>(best->second)) : "",
                     shares.size() > 1 ? "their" : "its",
                     fraction(worst->second) * speed.bytes_per_second / 1e6,
                     differ ? " at worst" : "");
}

}  // namespace

Map WeakSpot::inflicted_on(Map sound) const {
  for (const Link& link : cuts) sound.cut(link);
  sound.rates() = rates;
  return sound;
}

std::string WeakSpot::describe(const LinkSpeed& speed,
                               const std::function<std::string(NodeId)>& name) const {
  if (network_rate > 0) {
    return fmt::format("the network of the machine that runs {} is full at {:.3g} MB/s", name(node),
                       network_rate / 1e6);
  }
  if (kind == Kind::port)
    return fmt::format("the port of {} carries {}", name(node), carried(rates.slow_ports(), speed));
  const auto other_end = [&] {
    const Link link = cuts.empty() ? rates.slow_links().begin()->first : cuts.front();
    return link.first == node ? link.second : link.first;
  };
  if (kind == Kind::link) {
    return fmt::format("the link from {} to {} {}", name(node), name(other_end()),
                       cuts.empty() ? "carries " + carried(rates.slow_links(), speed) : "is cut");
  }
  std::vector<std::string> parts;
  const auto note = [&](std::size_t count, std::string_view one, std::string_view several,
                        const std::string& rest) {
    parts.push_back(fmt::format("{} {} {}", count, count == 1 ? one : several, rest));
  };
  if (!cuts.empty()) note(cuts.size(), "link is", "links are", "cut");
  if (const auto& links = rates.slow_links(); !links.empty())
    note(links.size(), "link carries", "links carry", carried(links, speed));
  if (const auto& ports = rates.slow_ports(); !ports.empty())
    note(ports.size(), "port carries", "ports carry", carried(ports, speed));
  const std::string where =
      kind == Kind::node ? "at " + name(node)
      : kind == Kind::machine
          ? "on the machine that runs " + name(node)
          : fmt::format("between the machines that run {} and {}", name(node), name(other_end()));
  return fmt::format("{}, {}", where, fmt::join(parts, " and "));
}

std::string_view name(WeakSpot::Kind kind) {
  constexpr std::array kNames = {"link", "node", "port", "between_machines", "machine"};
  const auto number = static_cast<std::size_t>(kind);  // It may come from the wire.
  return number < kNames.size() ? kNames[number] : "unknown";
}

std::vector<WeakSpot> weak_spots(const Map& map, const Map& declared, const Placement& placement) {
  return Grouping(map, declared, placement).spots();
}

}  // namespace gridcast
