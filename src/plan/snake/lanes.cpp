#include "plan/snake/lanes.hpp"

#include <algorithm>

#include "plan/tree.hpp"

namespace gridcast::plan {
namespace {

// Allows for what a packet carries besides its payload.
constexpr std::size_t kWireOverhead = 64;

// On a single ring, totals that set out at once would halve the pace of the sums behind them, and
// the last of those would have two deep trips still to make. So they wait for most of the sums.
std::size_t rounds_of_lag(const Itinerary& itinerary, std::size_t rounds) {
  if (!itinerary.inward || itinerary.snake->rings().size() > 1) return 0;
  const std::size_t lead = divide_up(2 * itinerary.inward->tracks.depth, itinerary.shares());
  return rounds - std::min(lead, rounds);
}

// The shown node's flows on one trip, named as the course sees them.
struct Junction {
  NodeId ahead{};
  Flow from_behind{};
  Flow to_ahead{};
  Flow landing{};
  Flow leaving{};
};

class Writer {
 public:
  Writer(Plan& plan, const Itinerary& itinerary)
      : plan_(plan),
        itinerary_(itinerary),
        deal_(plan.problem(), itinerary.shares(), plan.packet_bytes()),
        lag_(rounds_of_lag(itinerary, deal_.rounds())),
        window_(
            std::min(Plan::kWindowPackets, 2 * itinerary.largest_packet() / plan.packet_bytes())) {
    for (const Ring& ring : itinerary.snake->rings()) declare_legs(ring);
    if (itinerary.inward) declare_jumps(*itinerary.inward, Trip::inward, inward_);
    if (itinerary.outward) declare_jumps(*itinerary.outward, Trip::outward, outward_);
  }

  void write(std::size_t share) {
    Stripe stripe = deal_.hand(share);
    const auto lane = [&](std::size_t lag, Duration pace) {
      return plan_.lane(plan_.shown(), deal_.rounds() + lag, pace);
    };
    std::optional<Fork> down;
    if (itinerary_.outward) down = fork(*itinerary_.outward, outward_, share);
    if (itinerary_.inward) {
      const Fork up = fork(*itinerary_.inward, inward_, share);
      const bool turns = down && !up.parent;
      Plan::LaneWriter sums = lane(turns ? lag_ : 0, up.children.empty() ? pace() : Duration{});
      sums.add(stripe, reduce_move(up));
      if (turns) {
        stripe.lag = lag_;
        if (!down->children.empty())
          sums.add(stripe, {.from = {Flow::output}, .to = down->children});
        return;
      }
    }
    if (down) lane(0, {}).add(stripe, broadcast_move(*down));
  }

 private:
  void declare_legs(const Ring& ring) {
    const auto is_used = [&](const std::optional<Journey>& journey, NodeId ahead) {
      return journey && journey->tracks.landing[index(ahead)].count() < itinerary_.shares();
    };
    for (std::size_t place = 0; place < ring.size(); ++place) {
      const NodeId from = ring[place].node;
      const NodeId to = ring[place + 1 < ring.size() ? place + 1 : 0].node;
      if (!is_used(itinerary_.inward, from) && !is_used(itinerary_.outward, to)) continue;
      const Flow leg = plan_.flow(from, to, ring[place].leg, window_);
      if (plan_.shows(from)) {
        inward_.from_behind = leg;
        outward_.to_ahead = strand(leg, kMostShares);
      }
      if (plan_.shows(to)) {
        inward_.to_ahead = leg;
        outward_.from_behind = strand(leg, kMostShares);
      }
    }
  }

  void declare_jumps(const Journey& journey, Trip trip, Junction& junction) {
    junction.ahead = journey.course->ahead[index(plan_.shown())];
    for (const NodeId node : plan_.ground().members()) {
      if (journey.tracks.leaving[index(node)].none()) continue;
      const NodeId target = journey.course->jumps[index(node)];
      const Flow jump = trip == Trip::outward ? plan_.light_flow(node, target, window_)
                                              : plan_.light_flow(target, node, window_);
      if (plan_.shows(node)) junction.leaving = jump;
      if (plan_.shows(target)) junction.landing = jump;
      if (plan_.is_courier_of(jump)) carry(jump, journey.tracks.leaving[index(node)]);
    }
  }

  void carry(Flow jump, ShareSet shares) {
    for (std::size_t share = 0; share < itinerary_.shares(); ++share) {
      if (!shares[share]) continue;
      const Flow carried = strand(jump, share);
      plan_.lane(plan_.shown(), deal_.rounds())
          .add(deal_.hand(share), {.from = {carried}, .to = {carried}});
    }
  }

  // The track comes before the rib, since more waits for it.
  Fork fork(const Journey& journey, const Junction& at, std::size_t share) const {
    const Tracks& tracks = journey.tracks;
    const std::size_t here = index(plan_.shown());
    Fork fork;
    if (!plan_.shows(itinerary_.origins[share])) {
      fork.parent = strand(tracks.landing[here][share] ? at.landing : at.from_behind, share);
    }
    if (tracks.leaving[here][share]) fork.children.push_back(strand(at.leaving, share));
    if (!tracks.landing[index(at.ahead)][share])
      fork.children.push_back(strand(at.to_ahead, share));
    return fork;
  }

  // Ribs that ran ahead would keep every port full, and make each stage of a track wait for them.
  // This is what the busiest port takes for a round. Only emulated links have a speed that is
  // known.
  Duration pace() const {
    const Site& site = plan_.ground().site();
    if (!site.emulated) return {};
    const std::size_t packet = deal_.hand(0).range.size + kWireOverhead;
    return site.speed.transmission(packet * (itinerary_.shares() + 1));
  }

  Plan& plan_;
  const Itinerary& itinerary_;
  Deal deal_;
  std::size_t lag_;
  std::size_t window_;
  Junction inward_;
  Junction outward_;
};

}  // namespace

std::size_t Itinerary::largest_packet() const {
  const auto inlets = [&](const std::optional<Journey>& journey) {
    return journey ? shares() + 1 + journey->tracks.fullest_jump : 0;
  };
  return kMaxWindowBytes / (2 * (inlets(inward) + inlets(outward)));
}

// Lanes first take the port in the order in which they are written, and the last share rides
// furthest before it jumps.
void write_lanes(Plan& plan, const Itinerary& itinerary) {
  Writer writer(plan, itinerary);
  for (std::size_t share = itinerary.shares(); share-- > 0;) writer.write(share);
}

}  // namespace gridcast::plan
