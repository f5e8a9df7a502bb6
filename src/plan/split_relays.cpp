// 1. Relayed flows with the same ends make one bundle, which is cut into equal parts.
// 2. The bundles take turns to send a part the cheapest way (see congestion.hpp).
// 3. The early parts chose blindly, so all choose once more.
#include "plan/split_relays.hpp"

#include <algorithm>
#include <map>

#include "plan/congestion.hpp"

namespace gridcast::plan {
namespace {

using Kind = Resource::Kind;

// Of a flow that fills a port. It can be shared evenly among two, three or four ways.
constexpr double kPartsOfFullPort = 24;
constexpr std::size_t kPasses = 2;
// The searches take some milliseconds on a large grid, for each new length of vector.
constexpr double kLeastSecondsToSave = 5e-3;
constexpr double kLeastShareToSave = 0.02;
// Each part costs a search of the grid. With more flows, their parts are larger.
constexpr double kMostParts = 1024;

struct Bundle {
  Demand::Ends part;
  std::vector<std::size_t> flows;
  std::vector<FlowRoute> ways;  // One for each part.
};

class Splitter {
 public:
  Splitter(const CommTopology& topology, const Demand& demand, const Ways& ways)
      : topology_(topology),
        demand_(demand),
        adjacency_(topology.map),
        congestion_(topology, demand),
        least_seconds_(seconds()),
        is_laid_(ways.size()) {
    for (const auto& [flow, route] : demand.laid) is_laid_[flow] = ways[flow].route == route;
    for (std::size_t flow = 0; flow < ways.size(); ++flow)
      congestion_.add(demand.flows[flow], ways[flow]);
    if (!topology.has_four_ports()) return;
    // A link's own flows set its least time, as a port's do.
    Load staying(topology);
    for (std::size_t flow = 0; flow < ways.size(); ++flow) {
      const Demand::Ends& ends = demand.flows[flow];
      if (!may_move(flow, ways))
        staying.add(ends.from, ways[flow], static_cast<double>(ends.bytes));
    }
    least_seconds_ = std::max(least_seconds_, staying.fullest().seconds());
  }

  double seconds() const { return congestion_.load().fullest().seconds(); }
  Duration time_of_fullest_port() const {
    const ResourceLoad port = congestion_.load().fullest({Kind::port_out, Kind::port_in});
    return std::chrono::round<Duration>(std::chrono::duration<double>(port.seconds()));
  }
  bool has_too_many_bundles() const { return static_cast<double>(bundles_.size()) > kMostParts; }
  bool is_worth_it() const {
    return seconds() - least_seconds_ >
           std::max(kLeastSecondsToSave, kLeastShareToSave * least_seconds_);
  }

  // Takes the flows that cross an overloaded port off their ways.
  void make_bundles(const Ways& ways) {
    double bytes = 0;
    for (std::size_t flow = 0; flow < ways.size(); ++flow) {
      const Demand::Ends& ends = demand_.flows[flow];
      if (!may_move(flow, ways) || !is_held_up(ends, ways[flow].route)) continue;
      Bundle& bundle = bundles_[{ends.from, ends.to}];
      bundle.part = {ends.from, ends.to, bundle.part.bytes + ends.bytes};
      bundle.flows.push_back(flow);
      bytes += static_cast<double>(ends.bytes);
    }
    const double full_port = least_seconds_ * topology_.speed.bytes_per_second;
    const auto part =
        static_cast<std::size_t>(std::max({full_port / kPartsOfFullPort, bytes / kMostParts,
                                           static_cast<double>(demand_.packet_bytes)}));
    for (auto& [ends, bundle] : bundles_) {
      for (const std::size_t flow : bundle.flows)
        congestion_.remove(demand_.flows[flow], ways[flow]);
      bundle.ways.resize(std::max<std::size_t>((bundle.part.bytes + part / 2) / part, 1));
      bundle.part.bytes /= bundle.ways.size();
    }
  }

  void route_parts() {
    std::size_t turns = 0;
    for (const auto& [ends, bundle] : bundles_) turns = std::max(turns, bundle.ways.size());
    for (std::size_t turn = 0; turn < kPasses * turns; ++turn) {
      for (auto& [ends, bundle] : bundles_) {
        if (turn % turns < bundle.ways.size()) route_again(bundle.part, bundle.ways[turn % turns]);
      }
    }
  }

  void write_to(Ways& ways) const {
    for (const auto& [ends, bundle] : bundles_) {
      const FlowRoute joined = joined_way(bundle.ways);
      for (const std::size_t flow : bundle.flows) ways.own(flow) = joined;
    }
  }

 private:
  bool may_move(std::size_t flow, const Ways& ways) const {
    return ways[flow].relayed && !is_laid_[flow];
  }

  bool is_held_up(const Demand::Ends& ends, const Route& route) const {
    bool is_overloaded = false;
    adjacency_.follow(ends.from, route, [&](NodeId tail, Direction hop) {
      const Resource link{Kind::link, link_index(tail, hop)};
      is_overloaded |=
          topology_.has_four_ports() && congestion_.load().burden(link).seconds() > least_seconds_;
      if (tail == ends.from) return;
      for (const Kind kind : {Kind::port_out, Kind::port_in})
        is_overloaded |= congestion_.load().burden({kind, index(tail)}).seconds() > least_seconds_;
    });
    return is_overloaded;
  }

  void route_again(const Demand::Ends& part, FlowRoute& way) {
    congestion_.remove(part, way);
    std::vector<std::size_t> prices(adjacency_.shape().size(), SIZE_MAX);  // Of ports, once asked.
    prices[index(part.to)] = 0;
    const auto toll = [&](NodeId tail, Direction hop) {
      const NodeId head = adjacency_.head(tail, hop);
      std::size_t& port = prices[index(head)];
      if (port == SIZE_MAX) port = congestion_.price_of_port(head, part.bytes);
      return port + congestion_.price_of_link(tail, hop, head, part.bytes);
    };
    way.route = adjacency_.cheapest_route(part.from, part.to, toll).value();
    way.relayed = way.route.hops() > 1;
    congestion_.add(part, way);
  }

  const CommTopology& topology_;
  const Demand& demand_;
  AdjacencyTable adjacency_;
  Congestion congestion_;
  double least_seconds_;       // If nothing were relayed.
  std::vector<bool> is_laid_;  // By flow: whether it has the route that its algorithm laid.
  std::map<Link, Bundle> bundles_;
};

}  // namespace

Duration split_relays(const CommTopology& topology, const Demand& demand, Ways& ways) {
  Splitter splitter(topology, demand, ways);
  if (!splitter.is_worth_it()) return {};
  const double before = splitter.seconds();
  splitter.make_bundles(ways);
  if (splitter.has_too_many_bundles()) return {};
  splitter.route_parts();
  if (splitter.seconds() >= before) return {};
  splitter.write_to(ways);
  return splitter.time_of_fullest_port();
}

}  // namespace gridcast::plan
