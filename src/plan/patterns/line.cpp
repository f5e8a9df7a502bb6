#include "plan/patterns/line.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

bool is_relayed_cut(const Plan& plan, NodeId from, NodeId to) {
  const PlanContext& actual = plan.actual();
  if (actual.may_borrow() || plan.demand().splits_relays) return false;
  const std::optional<Direction> link = actual.shape().direction(from, to);
  return link && actual.map().is_cut(from, *link);
}

// The positions at which a closed line's link after `here` begins and ends.
std::pair<std::size_t, std::size_t> link_of_ring(const Line& ring, std::size_t here) {
  const std::size_t next = (here + 1) % ring.size();
  return ring.kind == Line::Kind::forward ? std::pair(here, next) : std::pair(next, here);
}

Flow flow_along(Plan& plan, const Line& line, std::size_t from, std::size_t to, std::size_t bytes,
                std::size_t window) {
  return line.routes.empty()
             ? plan.flow(line.nodes[from], line.nodes[to], bytes, window)
             : plan.flow(line.nodes[from], line.nodes[to], bytes, line.routes[from], window);
}

}  // namespace

RingFlows flows_round_rings(Plan& plan, std::span<const Line> rings, std::size_t bytes) {
  RingFlows own;
  for (const Line& ring : rings) {
    for (std::size_t here = 0; here < ring.size(); ++here) {
      const auto [from, to] = link_of_ring(ring, here);
      const Flow flow = flow_along(plan, ring, from, to, bytes, 1);
      if (plan.shows(ring.nodes[from])) own.out = flow;
      if (plan.shows(ring.nodes[to])) own.in = flow;
    }
  }
  return own;
}

LinePasses sweeps(const Line& line, std::size_t position) {
  const std::size_t size = line.size();
  if (line.closed()) {
    LinePass round;
    for (std::size_t back = 1; back < size; ++back) {
      const std::size_t offset = line.kind == Line::Kind::forward ? size - back : back;
      round.behind.push_back((position + offset) % size);
    }
    round.ahead = round.behind;
    return {round};
  }
  LinePass forward;
  for (std::size_t other = size - 1; other > position; --other) forward.ahead.push_back(other);
  for (std::size_t other = position; other-- > 0;) forward.behind.push_back(other);
  return {forward, LinePass{{forward.behind.rbegin(), forward.behind.rend()},
                            {forward.ahead.rbegin(), forward.ahead.rend()}}};
}

LinePlace::LinePlace(Plan& plan, std::span<const Line> lines, const LineTraffic& cargo,
                     std::size_t rounds, std::size_t window)
    : plan_(plan), window_(window) {
  trunks_ = {{plan.lane(plan.self(), rounds)}, {plan.lane(plan.self(), rounds)}};
  for (const Line& line : lines) {
    join_all(line, cargo);
    const auto self = std::ranges::find(line.nodes, plan.self());
    if (self == line.nodes.end()) continue;
    position_ = self - line.nodes.begin();
    closed_ = line.closed();
    sweeps_ = plan::sweeps(line, position_);
  }
}

// On a ring, a sum never leaves its owner and a total never returns to it. On an open line, sums go
// toward their owners and totals away from them.
void LinePlace::join_all(const Line& line, const LineTraffic& cargo) {
  const auto owned = [&](std::size_t position) { return cargo.owned(line.nodes[position]); };
  const auto carried = [&](std::size_t sums, std::size_t totals) {
    return (cargo.is_reduced() ? sums : 0) + (cargo.is_allgathered() ? totals : 0);
  };
  std::size_t all = 0;
  for (std::size_t here = 0; here < line.size(); ++here) all += owned(here);
  std::size_t so_far = 0;
  for (std::size_t here = 0; here < line.size(); ++here) {
    const std::size_t next = here + 1 < line.size() ? here + 1 : 0;
    if (next == here || (next == 0 && !line.closed())) continue;
    if (!line.closed()) {
      so_far += owned(here);
      join(line, here, next, 0, carried(all - so_far, so_far));
      join(line, next, here, 1, carried(so_far, all - so_far));
      continue;
    }
    const auto [from, to] = link_of_ring(line, here);
    if (line.routes.empty() && is_relayed_cut(plan_, line.nodes[from], line.nodes[to])) {
      join_round_cut(line, from, to, cargo);
    } else {
      join(line, from, to, 0, carried(all - owned(from), all - owned(to)));
    }
  }
}

void LinePlace::join(const Line& line, std::size_t from, std::size_t to, std::size_t sweep,
                     std::size_t bytes) {
  const Flow flow = flow_along(plan_, line, from, to, bytes, window_);
  if (plan_.shows(line.nodes[from])) trunks_[sweep].out.flows.push_back(flow);
  if (plan_.shows(line.nodes[to])) trunks_[sweep].in.flows.push_back(flow);
}

// Shares take the ways in turn, in the order in which reduce_scatter() and collect() send them.
void LinePlace::join_round_cut(const Line& line, std::size_t from, std::size_t to,
                               const LineTraffic& cargo) {
  std::vector<std::size_t> owners;
  if (cargo.is_reduced()) owners = plan::sweeps(line, from).front().ahead;
  if (cargo.is_allgathered())
    std::ranges::copy(plan::sweeps(line, to).front().behind, std::back_inserter(owners));
  std::array<std::size_t, kWaysRoundCut> ways{};
  for (std::size_t turn = 0; turn < owners.size(); ++turn)
    ways[turn % ways.size()] += cargo.owned(line.nodes[owners[turn]]);
  for (const std::size_t bytes : ways) join(line, from, to, 0, bytes);
}

Flows LinePlace::local_flows() const {
  Flows flows;
  while (flows.size() < sweeps_.size()) flows.push_back(plan_.local(window_));
  return flows;
}

Flows LinePlace::reduce_scatter(const Chunks& shares, const Flows& sources) {
  Flows sums;
  for (std::size_t sweep = 0; sweep < sweeps_.size(); ++sweep) {
    auto& [lane, in, out] = trunks_[sweep];
    const Flow own = sources.empty() ? Flow::input : sources[sweep];
    for (const std::size_t owner : sweeps_[sweep].ahead) {
      const bool starts_here = closed_ && owner == sweeps_[sweep].ahead.front();
      const FlowStep move{.from = in && !starts_here ? Flows{in.next(), own} : Flows{own},
                          .to = out ? Flows{out.next()} : Flows{}};
      for (const Stripe& stripe : shares[owner]) lane.add(stripe, move);
    }
    if (!in) continue;
    sums.push_back(plan_.local(window_));
    const FlowStep deliver{.from = {in.next()}, .to = {sums.back()}};
    for (const Stripe& stripe : shares[position_]) lane.add(stripe, deliver);
  }
  return sums;
}

Flows LinePlace::allgather(const Chunks& shares, const Flows& taps) {
  Flows feeds;
  for (std::size_t sweep = 0; sweep < sweeps_.size(); ++sweep) {
    auto& [lane, in, out] = trunks_[sweep];
    if (out) {
      feeds.push_back(plan_.local(window_));
      const FlowStep send{.from = {feeds.back()}, .to = {out.next()}};
      for (const Stripe& stripe : shares[position_]) lane.add(stripe, send);
    }
    if (!in) continue;
    for (const std::size_t owner : sweeps_[sweep].behind) {
      const bool ends_here = closed_ && owner == sweeps_[sweep].behind.back();
      FlowStep move{.from = {in.next()}, .keep = true};
      if (out && !ends_here) move.to.push_back(out.next());
      if (!taps.empty()) move.to.push_back(taps[sweep]);
      for (const Stripe& stripe : shares[owner]) lane.add(stripe, move);
    }
  }
  return feeds;
}

}  // namespace gridcast::plan
