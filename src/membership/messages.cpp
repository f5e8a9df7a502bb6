#include "membership/messages.hpp"

#include <algorithm>

namespace gridcast::membership {
namespace {

bool exist(const std::vector<NodeId>& nodes, const Shape& shape) {
  return std::ranges::all_of(nodes, [&](NodeId node) { return index(node) < shape.size(); });
}

bool fits(const Findings& findings, const Map& any) {
  const Shape& shape = any.shape();
  const auto is_share = [](Share share) { return share > Share{0} && share <= Share::full; };
  const auto is_link = [&](const LinkReport& link) {
    return index(link.node) < shape.size() && index(link.direction) < kDirections.size() &&
           shape.neighbour(link.node, link.direction) && is_share(link.share);
  };
  const auto is_port = [&](const auto& port) {
    return index(port.first) < shape.size() && is_share(port.second);
  };
  return exist(findings.members, shape) && exist(findings.joiners, shape) &&
         exist(findings.leaving, shape) && std::ranges::all_of(findings.links, is_link) &&
         std::ranges::all_of(findings.slow_ports, is_port) &&
         (!findings.highest_vote || fits(findings.highest_vote->decision, any));
}

}  // namespace

bool fits(const Decision& decision, const Map& any) {
  const Shape& shape = any.shape();
  const auto is_link = [&](const Link& link) {
    return index(link.first) < shape.size() && shape.direction(link.first, link.second);
  };
  return exist(decision.dead, shape) && exist(decision.admitted, shape) &&
         std::ranges::is_sorted(decision.admitted) && std::ranges::all_of(decision.cuts, is_link) &&
         decision.rates.fits(shape) && any.holders().allows(decision.moves, shape) &&
         std::ranges::is_sorted(decision.takers);
}

bool fits(const Message& message, const Map& any) {
  const Shape& shape = any.shape();
  if (const auto* decision = std::get_if<Decision>(&message)) return fits(*decision, any);
  if (const auto* answers = std::get_if<RollAnswers>(&message)) return exist(answers->nodes, shape);
  if (const auto* stranded = std::get_if<Stranded>(&message))
    return exist(stranded->members, shape);
  if (const auto* bulletin = std::get_if<Bulletin>(&message)) {
    return bulletin->text.size() <= Bulletin::kLongest;
  }
  const auto* wave = std::get_if<WaveMessage>(&message);
  if (!wave) return true;
  if (const auto* findings = std::get_if<Findings>(&wave->body)) return fits(*findings, any);
  if (const auto* stalled = std::get_if<Stalled>(&wave->body))
    return exist(stalled->missing, shape) && exist(stalled->unreached, shape);
  if (const auto* twice = std::get_if<AnsweredTwice>(&wave->body))
    return exist(twice->nodes, shape);
  const auto* proposal = std::get_if<Proposal>(&wave->body);
  return !proposal || fits(proposal->decision, any);
}

Map map_of(const Decision& decision, const Map& any) {
  Map map(any.shape());
  map.set_holders(Holders(any.holders().spares(), decision.moves));
  for (const NodeId node : decision.dead) map.set_live(node, false);
  for (const Link& link : decision.cuts) map.cut(link);
  map.rates() = decision.rates;
  return map;
}

}  // namespace gridcast::membership
