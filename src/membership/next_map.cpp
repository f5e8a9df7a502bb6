#include "membership/next_map.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "grid/needed_nodes.hpp"
#include "grid/paths.hpp"

namespace gridcast::membership {
namespace {

Map those_who_answered(const Shape& shape, const Findings& findings) {
  Map map(shape);
  for (std::size_t i = 0; i < shape.size(); ++i) map.set_live(node_id(i), false);
  for (const NodeId node : findings.members) map.set_live(node, true);
  for (const NodeId node : findings.joiners) map.set_live(node, true);
  return map;
}

Map without_bad_links(Map map, const Findings& findings, LinkState worst_kept) {
  for (const LinkReport& link : findings.links) {
    if (link.state > worst_kept && map.across(link.node, link.direction)) {
      map.cut(link.node, link.direction);
    }
  }
  return map;
}

// Adds links on probation, but only those without which the map would fall apart. The survey itself
// came over links that are up, so there are enough.
Map connected_over_best_links(const Map& answered, const Findings& findings) {
  Map usable = without_bad_links(answered, findings, LinkState::on_probation);
  Map map = without_bad_links(answered, findings, LinkState::up);
  while (!map.connected()) {
    const Paths reach(map, map.live_nodes().front());
    const auto leads_further = [&](const LinkReport& link) {
      const std::optional<NodeId> other = usable.across(link.node, link.direction);
      return other && reach.reaches(link.node) != reach.reaches(*other);
    };
    const auto bridge = std::ranges::find_if(findings.links, leads_further);
    if (bridge == findings.links.end()) return usable;
    map.restore(bridge->node, bridge->direction);
  }
  return map;
}

// They all stay if the rest would be too few for the ranks. But if a holder is lost, the save fails
// anyway, and tells every rank that its movers have gone. Nobody goes whom the rest need as a way.
Map without_those_leaving(const Map& last, const Findings& findings) {
  Map map = those_who_answered(last.shape(), findings);
  if (findings.leaving.empty()) return map;
  const auto holds_ranks = [&](NodeId node) {
    return last.holders().home_held_by(node).has_value();
  };
  const std::size_t homes = last.shape().size() - last.holders().spares().size();
  const bool rest_suffice = map.live_count() >= homes + findings.leaving.size();
  const bool save_fails =
      std::cmp_less(std::ranges::count_if(findings.members, holds_ranks), homes);
  for (const NodeId node : findings.leaving) {
    if (!rest_suffice && !(save_fails && holds_ranks(node))) continue;
    map.set_live(node, false);
    if (map.live_count() == 0 ||
        !without_bad_links(map, findings, LinkState::on_probation).connected())
      map.set_live(node, true);
  }
  return map;
}

// A link gets the lower of what its two ends have measured.
Map with_measured_rates(Map map, const Findings& findings) {
  Rates& rates = map.rates();
  for (const auto& [node, share] : findings.slow_ports) {
    if (map.live(node)) rates.set(node, share);
  }
  for (const LinkReport& report : findings.links) {
    const std::optional<NodeId> other = map.across(report.node, report.direction);
    if (!other) continue;
    const Link link(report.node, *other);
    rates.set(link, std::min(rates.of(link), own_share(link, report.share, rates)));
  }
  return map;
}

bool is_tied(const Map& last, const Findings& findings, const Map& answered) {
  const auto is_back = [&](NodeId node) { return answered.live(node); };
  return findings.members.size() * 2 == last.live_count() &&
         std::ranges::all_of(last.live_nodes(), is_back);
}

bool is_quorum(const Map& last, const Findings& findings, bool is_tied) {
  const std::size_t twice_the_voters = 2 * findings.members.size();
  return twice_the_voters > last.live_count() || (is_tied && findings.has_casting_vote);
}

// A process that has only just started may have yet to hear from its neighbours.
bool awaits_repair(const Map& last, const Findings& findings, const Map& answered,
                   const std::vector<NodeId>& missing) {
  if (answered.dead_nodes().size() <= last.holders().spares().size()) return false;
  std::vector<bool> is_beside_a_member(last.shape().size());
  for (const NodeId member : findings.members) {
    for (const NodeId neighbour : last.around(member)) is_beside_a_member[index(neighbour)] = true;
  }
  const auto may_be_cut_off = [&](NodeId node) { return !is_beside_a_member[index(node)]; };
  return std::ranges::any_of(missing, may_be_cut_off) && is_needed(last, answered.live_nodes());
}

}  // namespace

Share own_share(Link link, Share measured, const Rates& rates) {
  const Share port = std::min(rates.of(link.first), rates.of(link.second));
  return port < Share::full && 2 * fraction(measured) >= fraction(port) ? Share::full : measured;
}

Assessment assess(const Map& last, Epoch last_epoch, const Findings& findings,
                  const std::map<NodeId, Time>& lately_left_out, bool evicts_silent_nodes,
                  bool keeps_needed_nodes) {
  const Shape& shape = last.shape();
  const Map answered = those_who_answered(shape, findings);
  const bool is_first = last_epoch == Epoch{};

  std::vector<bool> gone(shape.size());
  std::vector<int> silent_links(shape.size());
  for (const LinkReport& link : findings.links) {
    const std::size_t other = index(*shape.neighbour(link.node, link.direction));
    if (link.state == LinkState::gone) gone[other] = true;
    if (link.state == LinkState::silent && last.live(link.node)) ++silent_links[other];
  }
  // A node that is coming back may be the way to one whose links in the map are all silent.
  const bool has_untried_way = std::ranges::any_of(findings.links, [&](const LinkReport& link) {
    const NodeId other = *shape.neighbour(link.node, link.direction);
    return (link.state == LinkState::held || link.state == LinkState::down) && !last.live(other) &&
           !answered.live(other);
  });
  const auto given_up = [&](NodeId node) {
    const auto neighbours = std::ranges::count_if(kDirections, [&](Direction direction) {
      const auto neighbour = shape.neighbour(node, direction);
      return neighbour && (last.live(*neighbour) || lately_left_out.contains(*neighbour));
    });
    return gone[index(node)] ||
           (evicts_silent_nodes && !has_untried_way && silent_links[index(node)] == neighbours);
  };

  Assessment assessment{.unreached = answered.dead_nodes()};
  assessment.has_held_links = std::ranges::any_of(findings.links, [&](const LinkReport& link) {
    return link.state == LinkState::held &&
           !answered.live(*shape.neighbour(link.node, link.direction));
  });
  for (const NodeId node : last.live_nodes()) {
    if (!answered.live(node) && (is_first || !given_up(node))) assessment.missing.push_back(node);
  }
  assessment.some_are_behind_others = std::ranges::any_of(assessment.missing, [&](NodeId node) {
    const auto is_unreached = [&](NodeId neighbour) { return !answered.live(neighbour); };
    return silent_links[index(node)] == 0 ? std::ranges::any_of(last.around(node), is_unreached)
                                          : std::ranges::all_of(last.around(node), is_unreached);
  });
  assessment.is_tied = is_tied(last, findings, answered);
  assessment.awaits_repair =
      keeps_needed_nodes && awaits_repair(last, findings, answered, assessment.missing);
  assessment.has_quorum =
      is_first ? assessment.missing.empty()
               : is_quorum(last, findings, assessment.is_tied) && !assessment.awaits_repair;
  return assessment;
}

bool rest_is_out_of_reach_for_good(const Map& last, const Findings& findings) {
  const Map answered = those_who_answered(last.shape(), findings);
  const auto leads_out = [&](const LinkReport& link) {
    const std::optional<NodeId> other = last.across(link.node, link.direction);
    return other && !answered.live(*other);
  };
  const auto may_yet_lead_out = [&](const LinkReport& link) {
    return leads_out(link) && link.state != LinkState::gone;
  };
  return std::ranges::any_of(findings.links, leads_out) &&
         std::ranges::none_of(findings.links, may_yet_lead_out);
}

std::vector<NodeId> those_who_answered_twice(const Shape& shape, const Findings& findings) {
  std::vector<int> answers(shape.size());
  std::vector<NodeId> twice;
  for (const auto* nodes : {&findings.members, &findings.joiners}) {
    for (const NodeId node : *nodes) {
      if (++answers[index(node)] == 2) twice.push_back(node);
    }
  }
  return twice;
}

Decision next_map(const Map& last, Epoch last_epoch, const Findings& findings) {
  const Map staying = without_those_leaving(last, findings);
  const Map map = with_measured_rates(connected_over_best_links(staying, findings), findings);

  Decision decision{.epoch = static_cast<Epoch>(static_cast<std::uint32_t>(last_epoch) + 1),
                    .dead = map.dead_nodes(),
                    .cuts = map.cuts(),
                    .rates = map.rates()};
  for (const auto& [node, keeper] : findings.keepers | std::views::reverse) {
    if (map.live(node)) decision.keeper = keeper;
  }
  if (last_epoch != Epoch{}) {
    decision.admitted = findings.joiners;
    std::ranges::sort(decision.admitted);
  }
  return decision;
}

}  // namespace gridcast::membership
