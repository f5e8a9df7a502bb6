#include "plan/snake/lanes.hpp"

#include <algorithm>
#include <numeric>

namespace gridcast::plan {
namespace {

// Totals that set out at once would halve the pace of the sums behind them, and the last of those
// would have both trips still to make. So they wait until the first stops have nearly finished.
std::size_t lag_of(const Trips& trips, std::size_t rounds) {
  if (!trips.inward || !trips.outward) return 0;
  const std::size_t lead = divide_up(std::ranges::max(trips.inward->depths) * 5 / 2, trips.shares);
  return rounds - std::min(lead, rounds);
}

class Writer {
 public:
  Writer(Plan& plan, const Snake& snake, const Trips& trips)
      : plan_(plan),
        snake_(snake),
        trips_(trips),
        deal_(plan.problem(), trips.shares, plan.packet_bytes()),
        lag_(lag_of(trips, deal_.rounds())),
        window_(std::min(Plan::kWindowPackets, 2 * trips.largest_packet() / plan.packet_bytes())),
        place_(std::ranges::find(snake.chain, plan.shown(), &Stop::node) - snake.chain.begin()) {
    declare_legs();
    declare_jumps();
  }

  // Lanes first take the port in the order in which they are written.
  void write() {
    const Tracks& tracks = trips_.outward ? *trips_.outward : *trips_.inward;
    std::vector<std::size_t> deepest_first(trips_.shares);
    std::iota(deepest_first.begin(), deepest_first.end(), 0);
    std::ranges::stable_sort(deepest_first, std::greater<>(),
                             [&](std::size_t share) { return tracks.depths[share]; });
    const bool is_hub = place_ == snake_.chain.size();
    for (const std::size_t share : deepest_first) {
      if (is_hub) write_hub(share);
      if (!is_hub && trips_.inward) add(deal_.hand(share), inward(*trips_.inward, share));
      if (!is_hub && trips_.outward) add(lagging(share), outward(*trips_.outward, share));
    }
  }

 private:
  void declare_legs() {
    const Tour& chain = snake_.chain;
    for (std::size_t place = 0; place <= chain.size(); ++place) {
      const Stop& from = place == 0 ? snake_.hub : chain[place - 1];
      const NodeId to = place == chain.size() ? snake_.hub.node : chain[place].node;
      if (from.leg.empty()) continue;
      const Flow leg = plan_.flow(from.node, to, from.leg, window_);
      if (plan_.shows(from.node)) leg_out_ = leg;
      if (plan_.shows(to)) leg_in_ = leg;
    }
  }

  void declare_jumps() {
    for (std::size_t place = 0; place < snake_.chain.size(); ++place) {
      const auto uses = [&](const auto& tracks) { return tracks && tracks->leaving[place].any(); };
      if (!uses(trips_.inward) && !uses(trips_.outward)) continue;
      const NodeId from = snake_.chain[place].node;
      const NodeId to = snake_.chain[snake_.jumps[place]].node;
      const Flow jump = plan_.light_flow(from, to, window_);
      if (plan_.shows(from)) jump_out_ = jump;
      if (plan_.shows(to)) jump_in_ = jump;
    }
  }

  void write_hub(std::size_t share) {
    if (!trips_.inward) {
      plan_.lane(plan_.shown(), deal_.rounds())
          .add(deal_.hand(share), {.from = {Flow::input},
                                   .to = {strand(leg_out_, trips_.shares + share)},
                                   .keep = true});
      return;
    }
    Plan::LaneWriter lane = plan_.lane(plan_.shown(), deal_.rounds() + lag_);
    Move total{.from = {Flow::input}, .keep = true};
    if (trips_.inward) total.from.push_back(strand(leg_in_, share));
    lane.add(deal_.hand(share), total);
    if (!trips_.outward) return;
    lane.add(lagging(share),
             {.from = {Flow::output}, .to = {strand(leg_out_, trips_.shares + share)}});
  }

  // A rib begins after the place where the share leaves the chain, and joins the track where it
  // lands.
  Move inward(const Tracks& tracks, std::size_t share) const {
    Move move{.from = {Flow::input}};
    if (place_ > 0 && !tracks.leaving[place_ - 1][share]) {
      move.from.push_back(strand(leg_in_, share));
    }
    if (tracks.landing[place_][share]) move.from.push_back(strand(jump_in_, share));
    move.to = {strand(tracks.leaving[place_][share] ? jump_out_ : leg_out_, share)};
    return move;
  }

  // A rib forks where the share leaves the chain, and ends before the place where it lands.
  Move outward(const Tracks& tracks, std::size_t share) const {
    const std::size_t number = trips_.shares + share;
    Move move{.keep = true};
    move.from = {strand(tracks.landing[place_][share] ? jump_in_ : leg_in_, number)};
    if (tracks.leaving[place_][share]) move.to.push_back(strand(jump_out_, number));
    if (place_ + 1 < snake_.chain.size() && !tracks.landing[place_ + 1][share]) {
      move.to.push_back(strand(leg_out_, number));
    }
    return move;
  }

  Duration pace() const {
    if (!plan_.ground().site().emulated) return {};
    const std::size_t packet = deal_.hand(0).range.size + 64;
    return plan_.ground().site().speed.transmission(packet * (trips_.shares + 1));
  }

  Stripe lagging(std::size_t share) const {
    Stripe stripe = deal_.hand(share);
    stripe.lag = lag_;
    return stripe;
  }

  void add(const Stripe& stripe, const Move& move) {
    plan_
        .lane(plan_.shown(), stripe.lag + deal_.rounds(),
              move.from == Flows{Flow::input} ? pace() : Duration{})
        .add(stripe, move);
  }

  Plan& plan_;
  const Snake& snake_;
  const Trips& trips_;
  Deal deal_;
  std::size_t lag_;  // Of the way out, in rounds.
  std::size_t window_;
  std::size_t place_;  // The hub's is just beyond the chain.
  Flow leg_in_{};
  Flow leg_out_{};
  Flow jump_in_{};
  Flow jump_out_{};
};

}  // namespace

Trips::Trips(const Snake& snake, Current current, std::size_t share_count) : shares(share_count) {
  if (current != Current::from_hub) inward = lay_tracks_inward(snake.jumps, shares);
  if (current != Current::to_hub) outward = lay_tracks_outward(snake.jumps, shares);
}

std::size_t Trips::largest_packet() const {
  const std::size_t inlets = (inward ? shares + 1 : 0) + (outward ? shares : 0);
  return kMaxWindowBytes / (2 * inlets);
}

void write_snake(Plan& plan, const Snake& snake, const Trips& trips) {
  Writer(plan, snake, trips).write();
}

}  // namespace gridcast::plan
