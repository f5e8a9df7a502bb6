#include "plan/line.hpp"

namespace gridcast::plan {
namespace {

bool is_relayed_cut(const Ground& actual, NodeId from, NodeId to) {
  if (actual.may_borrow()) return false;
  const std::optional<Direction> link = actual.shape().direction(from, to);
  return link && actual.map().is_cut(from, *link);
}

}  // namespace

Sweeps sweeps(const Line& line, std::size_t position) {
  const std::size_t size = line.size();
  if (line.closed()) {
    Sweep round;
    for (std::size_t back = 1; back < size; ++back) {
      const std::size_t offset = line.kind == Line::Kind::forward ? size - back : back;
      round.behind.push_back((position + offset) % size);
    }
    round.ahead = round.behind;
    return {round};
  }
  Sweep forward;
  for (std::size_t other = size - 1; other > position; --other) forward.ahead.push_back(other);
  for (std::size_t other = position; other-- > 0;) forward.behind.push_back(other);
  return {forward, Sweep{{forward.behind.rbegin(), forward.behind.rend()},
                         {forward.ahead.rbegin(), forward.ahead.rend()}}};
}

Seat::Seat(Plan& plan, std::span<const Line> lines, std::size_t rounds, std::size_t window,
           std::size_t lightness)
    : plan_(plan), window_(window), lightness_(lightness) {
  tracks_ = {{plan.lane(plan.shown(), rounds)}, {plan.lane(plan.shown(), rounds)}};
  for (const Line& line : lines) {
    for (std::size_t here = 0; here < line.size(); ++here) {
      if (plan.shows(line.nodes[here])) {
        position_ = here;
        closed_ = line.closed();
        sweeps_ = plan::sweeps(line, here);
      }
      const std::size_t next = here + 1 < line.size() ? here + 1 : 0;
      if (next == here || (next == 0 && !line.closed())) continue;
      if (line.kind != Line::Kind::backward) join(line, here, next, 0);
      if (line.kind != Line::Kind::forward) join(line, next, here, line.closed() ? 0 : 1);
    }
  }
}

void Seat::join(const Line& line, std::size_t from, std::size_t to, std::size_t sweep) {
  const NodeId sender = line.nodes[from];
  const NodeId receiver = line.nodes[to];
  const bool splits =
      line.closed() && line.routes.empty() && is_relayed_cut(plan_.actual(), sender, receiver);
  const std::size_t ways = splits ? kWaysRoundCut : 1;
  for (std::size_t way = 0; way < ways; ++way) {
    const Flow flow = line.routes.empty()
                          ? plan_.flow(sender, receiver, window_)
                          : plan_.flow(sender, receiver, line.routes[from], window_);
    plan_.weigh(flow, 1, ways * lightness_);
    if (plan_.shows(sender)) tracks_[sweep].out.flows.push_back(flow);
    if (plan_.shows(receiver)) tracks_[sweep].in.flows.push_back(flow);
  }
}

Flows Seat::local_flows() const {
  Flows flows;
  while (flows.size() < sweeps_.size()) flows.push_back(plan_.local(window_));
  return flows;
}

Flows Seat::reduce_scatter(const Shares& shares, const Flows& sources) {
  Flows sums;
  for (std::size_t sweep = 0; sweep < sweeps_.size(); ++sweep) {
    auto& [lane, in, out] = tracks_[sweep];
    const Flow own = sources.empty() ? Flow::input : sources[sweep];
    for (const std::size_t owner : sweeps_[sweep].ahead) {
      const bool starts_here = closed_ && owner == sweeps_[sweep].ahead.front();
      const Move move{.from = in && !starts_here ? Flows{in.next(), own} : Flows{own},
                      .to = out ? Flows{out.next()} : Flows{}};
      for (const Stripe& stripe : shares[owner]) lane.add(stripe, move);
    }
    if (!in) continue;
    sums.push_back(plan_.local(window_));
    const Move deliver{.from = {in.next()}, .to = {sums.back()}};
    for (const Stripe& stripe : shares[position_]) lane.add(stripe, deliver);
  }
  return sums;
}

Flows Seat::collect(const Shares& shares, const Flows& taps) {
  Flows feeds;
  for (std::size_t sweep = 0; sweep < sweeps_.size(); ++sweep) {
    auto& [lane, in, out] = tracks_[sweep];
    if (out) {
      feeds.push_back(plan_.local(window_));
      const Move send{.from = {feeds.back()}, .to = {out.next()}};
      for (const Stripe& stripe : shares[position_]) lane.add(stripe, send);
    }
    if (!in) continue;
    for (const std::size_t owner : sweeps_[sweep].behind) {
      const bool ends_here = closed_ && owner == sweeps_[sweep].behind.back();
      Move move{.from = {in.next()}, .keep = true};
      if (out && !ends_here) move.to.push_back(out.next());
      if (!taps.empty()) move.to.push_back(taps[sweep]);
      for (const Stripe& stripe : shares[owner]) lane.add(stripe, move);
    }
  }
  return feeds;
}

}  // namespace gridcast::plan
