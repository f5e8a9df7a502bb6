#include "launch/faults/random_faults.hpp"

#include <algorithm>

namespace gridcast::launch {
namespace {

// After a repair, for the job to admit the node or take the link back.
constexpr Duration kSettling = std::chrono::seconds(5);

void apply(const Fault& fault, Map& map) {
  for (const NodeId node : fault.nodes) map.set_live(node, false);
  for (const Link& link : fault.links) map.cut(link);
}

}  // namespace

RandomFaults::RandomFaults(Map map, FaultMix mix, std::size_t count)
    : map_(std::move(map)), mix_(std::move(mix)), random_(mix_.seed), left_(count) {
  next_draw_ = around(mix_.mean_gap);
  const auto possible = [this](FaultKind kind) {
    if (kind == FaultKind::heal) return false;
    if (!strikes_links(kind)) return kind == FaultKind::pause || map_.live_count() > 2;
    for (const NodeId node : map_.live_nodes()) {
      for (const Direction side : kDirections) {
        const std::optional<NodeId> other = map_.across(node, side);
        if (other && survivable({.kind = kind, .links = {{node, *other}}})) return true;
      }
    }
    return false;
  };
  if (std::ranges::none_of(mix_.kinds, possible)) {
    throw std::invalid_argument("the " + map_.shape().describe() +
                                " can survive none of the random faults asked for");
  }
}

// The standard's distributions differ between libraries, and a seed must replay anywhere.
std::size_t RandomFaults::below(std::size_t limit) { return random_() % limit; }

Duration RandomFaults::around(Duration mean) { return Duration(1 + below(2 * mean.count() + 1)); }

std::optional<TimedFault> RandomFaults::next() {
  const Duration before = now_;
  while (left_ > 0 && (repairs_.empty() || repairs_.begin()->first > next_draw_)) {
    now_ = next_draw_;
    next_draw_ += around(mix_.mean_gap);
    damage_.erase(damage_.begin(), damage_.upper_bound(now_));
    if (const std::optional<Fault> fault = draw(); fault && survivable(*fault)) {
      plan_repair(*fault);
      --left_;
      return TimedFault{now_ - before, *fault};
    }
  }
  if (repairs_.empty()) return std::nullopt;
  auto repair = repairs_.extract(repairs_.begin());
  now_ = repair.key();
  return TimedFault{now_ - before, std::move(repair.mapped())};
}

std::optional<Fault> RandomFaults::draw() {
  Fault fault{.kind = mix_.kinds[below(mix_.kinds.size())]};
  const NodeId node = node_id(below(map_.shape().size()));
  if (!map_.live(node) || fault.kind == FaultKind::heal) return std::nullopt;
  if (strikes_links(fault.kind)) {
    const std::optional<NodeId> other = map_.across(node, kDirections[below(kDirections.size())]);
    if (!other) return std::nullopt;
    fault.links = {{node, *other}};
    draw_details(fault);
    return fault;
  }
  fault.nodes = {node};
  if (fault.kind == FaultKind::pause) fault.duration = around(mix_.longest_pause / 2);
  if (fault.kind == FaultKind::restart) fault.disk = static_cast<Disk>(below(kDiskNames.size()));
  return fault;
}

void RandomFaults::draw_details(Fault& on_link) {
  using namespace std::chrono_literals;
  const auto one_of = [this](const auto& choices) { return choices[below(choices.size())]; };
  if (on_link.kind == FaultKind::cut) on_link.one_way = below(3) == 0;
  if (on_link.kind == FaultKind::corrupt) on_link.share = one_of(std::array{0.001, 0.01, 0.1, 0.5});
  if (on_link.kind == FaultKind::slow) on_link.share = one_of(std::array{0.02, 0.1, 0.5});
  if (on_link.kind == FaultKind::flap) on_link.duration = one_of(std::array{3ms, 20ms, 300ms});
  if (on_link.kind != FaultKind::stall) return;
  on_link.duration = around(mix_.longest_pause / 2);
  if (below(3) != 0) return;
  // All the links between two rows, as between two machines.
  const Shape& shape = map_.shape();
  const int row = shape.row(on_link.links.front().first);
  std::vector<Link> links;
  for (int column = 0; column < shape.columns; ++column) {
    const NodeId node = shape.node(row, column);
    if (const auto other = map_.across(node, Direction::south)) links.emplace_back(node, *other);
  }
  if (!links.empty()) on_link.links = links;
}

// A slow link's rate changes up to three more times before it is healed.
void RandomFaults::plan_flutter(Fault slow, Duration healed) {
  constexpr std::array kShares = {0.02, 0.1, 0.3, 0.7, 0.87};
  const int changes = static_cast<int>(below(4));
  for (int change = 1; change <= changes; ++change) {
    slow.share = kShares.at(below(kShares.size()));
    repairs_.emplace(now_ + (healed - now_) * change / (changes + 1), slow);
  }
}

void RandomFaults::plan_repair(const Fault& fault) {
  Duration repaired = now_ + fault.duration;
  if (!passes(fault.kind) && fault.kind != FaultKind::restart) {
    repaired += around(2 * mix_.mean_gap);
    Fault repair{.kind = FaultKind::heal, .nodes = fault.nodes, .links = fault.links};
    if (fault.kind == FaultKind::kill) {
      repair.kind = FaultKind::restart;
      repair.disk = static_cast<Disk>(below(kDiskNames.size()));
    }
    repairs_.emplace(repaired, repair);
    if (fault.kind == FaultKind::slow) plan_flutter(fault, repaired);
  }
  damage_.emplace(repaired + kSettling, fault);
}

bool RandomFaults::survivable(const Fault& fault) const {
  Map rest = map_;
  for (const auto& [until, earlier] : damage_) apply(earlier, rest);
  const auto hurt = [&](NodeId node) { return !rest.live(node); };
  const auto cut = [&](const Link& link) {
    return rest.is_cut(link.first, *rest.shape().direction(link.first, link.second));
  };
  if (std::ranges::any_of(fault.nodes, hurt) || std::ranges::any_of(fault.links, cut)) return false;
  if (passes(fault.kind) && damage_.empty()) return true;
  apply(fault, rest);
  // Repairs come in any order, so each hurt node needs its own way back to the unhurt.
  const auto can_return = [&](NodeId node) {
    return !hurt(node) || std::ranges::any_of(kDirections, [&](Direction side) {
      const std::optional<NodeId> other = map_.across(node, side);
      return other && !hurt(*other) && !rest.is_cut(node, side);
    });
  };
  return 2 * rest.live_count() > map_.live_count() && rest.connected() &&
         std::ranges::all_of(map_.live_nodes(), can_return);
}

}  // namespace gridcast::launch
