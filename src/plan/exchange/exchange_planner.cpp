#include "plan/exchange/exchange_planner.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "base/codec.hpp"
#include "grid/paths.hpp"
#include "plan/cost.hpp"
#include "plan/exchange/express_lanes.hpp"
#include "plan/exchange/halo.hpp"
#include "plan/exchange/plain_routes.hpp"
#include "plan/plan_hashes.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kRoutesKept = 4;
constexpr std::size_t kWindowPackets = 8;  // Between neighbours.
// With four ports, a trade that has no link of its own is spread over ways of up to 9 hops, and its
// packets wait behind a few others at each.
constexpr double kPacketsOnDetours = 16;
constexpr std::size_t kNearHops = 3;  // To a diagonal neighbour, past a spare.
// For the windows of all trades that cross one node. A writer may run half a window further, and a
// relay drops what exceeds 8 MiB (fabric/transit_account.hpp).
constexpr double kRelayRoom = 5 << 20;
constexpr double kLeastCrowdedPacket = 16 << 10;

std::size_t largest_window(const Trades& trades) {
  return kMaxWindowBytes / std::max<std::size_t>(trades.most_peers, 1);
}

std::size_t farthest_hops(const Shape& shape, const Trades& trades) {
  std::size_t hops = trades.is_whole ? 0 : (shape.rows + shape.columns) / 2;
  for (const Trade& trade : trades.is_whole ? std::span(trades.list) : std::span<const Trade>())
    hops = std::max(hops, fewest_hops(shape, trade.from, trade.to));
  return hops;
}

bool may_fill_a_relay(const Problem& problem) {
  return static_cast<double>(problem.bytes) * static_cast<double>(problem.trades->count) >
         kRelayRoom;
}

bool needs_a_relay(const Map& map, const Trade& trade) {
  const auto joins_them = [&](Direction link) {
    return map.shape().neighbour(trade.from, link) == trade.to && !map.is_cut(trade.from, link);
  };
  return trade.from != trade.to && std::ranges::none_of(kDirections, joins_them);
}

// The most bytes that cross one node on plain routes, which are the same on every map. Nothing if
// they fit its room, or are not known.
std::optional<double> crowd_of(const Shape& shape, const Problem& problem) {
  const Trades& trades = *problem.trades;
  if (!trades.is_whole || !may_fill_a_relay(problem)) return std::nullopt;
  std::vector<double> crossing(static_cast<std::size_t>(shape.rows) * shape.columns);
  for (const Trade& trade : trades.list) {
    NodeId node = trade.from;
    for (const Leg& leg : legs_between(shape, trade.from, trade.to)) {
      take_steps(leg.hops / 4);
      for (std::size_t hop = 0; hop < leg.hops; ++hop) {
        node = shape.neighbour(node, leg.direction).value();
        if (node != trade.to) crossing[index(node)] += static_cast<double>(trade.elements);
      }
    }
  }
  const double most = std::ranges::max(crossing) * static_cast<double>(problem.unit);
  return most > kRelayRoom ? std::optional(most) : std::nullopt;
}

// The same on the routes that were chosen for a map, whose damage may lead them all one way.
std::optional<double> crowd_on(const TradeRoutes& routes, const Map& map, const Problem& problem) {
  const Shape& shape = map.shape();
  std::vector<double> crossing(static_cast<std::size_t>(shape.rows) * shape.columns);
  for (std::size_t number = 0; number < problem.trades->list.size(); ++number) {
    const Trade& trade = problem.trades->list[number];
    if (!needs_a_relay(map, trade)) continue;
    double parts = 0;
    for (const SplitPath& path : routes.of(number)) parts += static_cast<double>(path.parts);
    for (const SplitPath& path : routes.of(number)) {
      take_steps(path.route.hops() / 4);
      const double elements = static_cast<double>(trade.elements * path.parts) / parts;
      NodeId node = trade.from;
      path.route.all_hops([&](Direction hop) {
        node = shape.neighbour(node, hop).value();
        if (node != trade.to) crossing[index(node)] += elements;
        return true;
      });
    }
  }
  const double most = std::ranges::max(crossing) * static_cast<double>(problem.unit);
  return most > kRelayRoom ? std::optional(most) : std::nullopt;
}

// Where others' trades are not known: how many nodes would send across one relay, if all their
// trades had so many hops. They lie on both sides of it, less than that far away.
double senders_across_a_relay(const CommTopology& topology, const Trades& trades,
                              std::size_t hops) {
  return static_cast<double>(std::min<std::size_t>(
      {2 * (std::max<std::size_t>(hops, 2) - 1), topology.members.size(), trades.count}));
}

// Two packets must fit the longest trade's share of a relay. With one in its window, the fullest
// link stands idle while the packets are on their other hops.
double largest_packet_in_crowd(const Problem& problem, std::optional<double> crowd) {
  if (!crowd) return static_cast<double>(problem.bytes);
  const Trade longest = std::ranges::max(problem.trades->list, {}, &Trade::elements);
  const auto bytes = static_cast<double>(longest.elements * problem.unit);
  const auto share = static_cast<std::size_t>(kRelayRoom * bytes / *crowd);
  return std::max(packet_within(share / 2, problem), kLeastCrowdedPacket);
}

// The most ports that send one packet in turn.
std::size_t most_senders(const TradeRoutes& routes) {
  std::size_t most = 0;
  for (const SplitPath& path : routes.paths) {
    if (path.route.hops() > most)
      most = std::max(most, path.relayed ? path.route.hops() : path.route.stages().size());
  }
  return most;
}

// If no packet is held up at more than so many `hops`.
Cost cost_of(const CommTopology& topology, const Problem& problem, std::size_t hops,
             std::optional<double> crowd) {
  const Trades& trades = *problem.trades;
  const auto bytes = static_cast<double>(problem.bytes);
  const Map& map = topology.map;
  const bool has_detours = topology.has_four_ports() && trades.is_whole &&
                           (hops > 1 || !map.cuts().empty() || !map.rates().all_full());
  const bool waits_at_port = !topology.has_four_ports() || !trades.is_whole;
  return {.port_bytes = bytes / static_cast<double>(ports_of(topology.forwarding)),
          .depth = static_cast<double>((waits_at_port ? 3 : 0) + hops),
          .hidden_depth = has_detours ? kPacketsOnDetours : 0,
          .largest_packet = std::min({bytes, packet_within(largest_window(trades), problem),
                                      largest_packet_in_crowd(problem, crowd)})};
}

// Each relay holds a few of a trade's packets, and a detour may go round the whole grid.
std::size_t window_for(const CommTopology& topology, const Trades& trades, const Trade& trade,
                       std::size_t packet_bytes) {
  const Shape& shape = topology.map.shape();
  const double longest_round_trip = std::chrono::duration<double>(topology.speed.latency).count() *
                                    2 * (shape.rows + shape.columns);
  const std::size_t hops = fewest_hops(shape, trade.from, trade.to);
  // The ways round a cut, or with four ports round a full link, are long, and busy at every hop.
  const std::optional<Direction> link = shape.direction(trade.from, trade.to);
  const bool is_cut = link && topology.map.is_cut(trade.from, *link);
  const bool may_detour = (topology.has_four_ports() || is_cut) && trades.is_whole;
  const std::size_t packets = may_detour ? 4 * (kWindowPackets + hops) : kWindowPackets + 2 * hops;
  const double wanted = static_cast<double>(packets * packet_bytes) +
                        longest_round_trip * topology.speed.bytes_per_second;
  // Many trades keep a port busy together. A pause fills all their windows at once, both ways.
  constexpr std::size_t kFewPeers = 8;
  const std::size_t most = trades.most_peers > kFewPeers
                               ? std::max(largest_window(trades) / 4, packet_bytes)
                               : largest_window(trades);
  return static_cast<std::size_t>(std::min(wanted, static_cast<double>(most)));
}

// Trades share a relay by their lengths, so that they end together. One that has the relay to
// itself keeps its `window`, most of which is spread along its way.
std::size_t window_in_crowd(std::size_t window, double share, std::size_t packet_bytes) {
  const double room = std::max(kRelayRoom, static_cast<double>(window));
  return std::min(window, std::max(static_cast<std::size_t>(room * share), packet_bytes));
}

// Large packets for a fast link need large windows, which in an all-to-all of many nodes would pile
// up in relays.
Program empty_program(const CommTopology& topology, const Problem& problem, const Cost& cost) {
  constexpr std::size_t kFewNodes = 4;
  if (!problem.trades->is_whole && problem.trades->most_peers > kFewNodes)
    return {.packet_bytes = best_packet_bytes(cost, topology, problem)};
  const Prediction packets = predict(cost, topology, problem, {});
  return {.packet_bytes = packets.packet_bytes, .halvings = packets.halvings};
}

// The member's lanes, and its channels without their routes. Also says which trade each is.
struct Unrouted {
  Program program;
  std::vector<std::size_t> sent;
  std::vector<std::size_t> received;
};

Unrouted lanes_of(const CommTopology& topology, const Problem& problem, const Cost& cost,
                  std::optional<double> crowd, NodeId member) {
  const Trades& trades = *problem.trades;
  Unrouted made{empty_program(topology, problem, cost)};
  Program& program = made.program;
  Range read;
  const auto own = std::ranges::lower_bound(trades.list, Trade{member, member});
  if (own != trades.list.end() && own->from == member && own->to == member) {
    read.size = own->elements * problem.unit;
    program.lanes.push_back({{{.range = read, .sources = {kInput}, .keep = true}}});
  }
  Range written = read;
  take_steps(trades.list.size() / 4);
  const Shape& shape = topology.map.shape();
  for (std::size_t number = 0; number < trades.list.size(); ++number) {
    const Trade& trade = trades.list[number];
    if ((trade.from == member) == (trade.to == member)) continue;
    const std::size_t bytes = trade.elements * problem.unit;
    std::size_t window = window_for(topology, trades, trade, program.packet_bytes);
    if (!trades.is_whole) {
      crowd = static_cast<double>(problem.bytes) *
              senders_across_a_relay(topology, trades, fewest_hops(shape, trade.from, trade.to));
    }
    if (crowd && *crowd > kRelayRoom && needs_a_relay(topology.map, trade))
      window = window_in_crowd(window, static_cast<double>(bytes) / *crowd, program.packet_bytes);
    if (trade.from == member) {
      read = {read.end(), bytes};
      const auto sink = static_cast<std::uint32_t>(made.sent.size());
      program.lanes.push_back({{{.range = read, .sources = {kInput}, .sinks = {sink}}}});
      program.send_channels.push_back({.peer = trade.to, .window = window});
      made.sent.push_back(number);
    } else {
      written = {written.end(), bytes};
      const auto source = static_cast<Source>(made.received.size());
      program.lanes.push_back({{{.range = written, .sources = {source}, .keep = true}}});
      program.recv_channels.push_back({.peer = trade.from, .window = window});
      made.received.push_back(number);
    }
  }
  return made;
}

std::string_view name_of_balanced(const Problem& problem) {
  return problem.collective == Collective::halo ? kHaloAlgorithm : "balanced";
}

void take_balanced_routes(Unrouted& made, const TradeRoutes& routes) {
  Program& program = made.program;
  program.borrows_links = routes.borrows_links;
  for (std::size_t i = 0; i < made.received.size(); ++i)
    program.recv_channels[i].route = routes.of(made.received[i]).front().route.reversed();
  for (std::size_t i = 0; i < made.sent.size(); ++i) {
    const std::span<const SplitPath> paths = routes.of(made.sent[i]);
    ChannelEnd& channel = program.send_channels[i];
    channel.route = paths.front().route;
    channel.relayed = paths.front().relayed;
    if (paths.size() == 1) continue;
    channel.split = program.splits.size();
    program.splits.emplace_back(paths.begin(), paths.end());
  }
}

void take_direct_routes(Program& program, const Map& map, NodeId member) {
  program.algorithm = "direct";
  const AdjacencyTable adjacency(map);
  std::optional<Paths> paths;
  const auto route_to = [&](NodeId peer) {
    for (Route& route : plain_routes(map.shape(), member, peer)) {
      take_steps(route.hops() / 4);
      if (adjacency.follow(member, route, [](NodeId, Direction) {})) return std::move(route);
    }
    return (paths ? *paths : paths.emplace(map, member)).route(peer);
  };
  for (ChannelEnd& channel : program.recv_channels) channel.route = route_to(channel.peer);
  for (ChannelEnd& channel : program.send_channels) {
    channel.route = route_to(channel.peer);
    channel.relayed = channel.route.hops() > 1;
  }
}

// With four ports. A node that has many peers spreads their trades over its links anyway, and on a
// mesh, rows first is the best for all of them together. So it splits only those that stand out.
void split_long_trades(Program& program, const Map& map, const Problem& problem, NodeId member) {
  constexpr std::size_t kMostPeers = 8;
  constexpr std::size_t kTimesTheMean = 2;
  const std::size_t peers = problem.trades->most_peers;
  const std::size_t least =
      std::max(kPacketsToSplit * program.packet_bytes,
               peers > kMostPeers ? kTimesTheMean * problem.bytes / peers : 0);
  const AdjacencyTable adjacency(map);
  for (const Lane& lane : program.lanes) {
    const Step& step = lane.steps.front();
    if (step.sinks.empty() || step.range.size < least) continue;
    ChannelEnd& channel = program.send_channels[step.sinks.front()];
    if (const auto both = both_plain_routes(adjacency, member, channel.peer)) {
      channel.split = program.splits.size();
      program.splits.push_back({{both->front(), true}, {both->back(), true}});
    }
  }
}

// Lanes are no way to a neighbour, and borrowing them may cost two more crossings of the grid.
bool is_long_and_dense(const CommTopology& topology, const Problem& problem) {
  const Shape& shape = topology.map.shape();
  const std::size_t members = topology.members.size();
  return 2 * problem.trades->count > members * members &&
         topology.speed.transmission(problem.bytes) >
             topology.speed.latency * (shape.rows + shape.columns);
}

bool takes_express_lanes(const CommTopology& topology, const Problem& problem) {
  return topology.may_borrow() && is_long_and_dense(topology, problem) &&
         ExpressLanes::suit(topology.map);
}

void take_express_lanes(Program& program, const Map& map, NodeId member) {
  program.algorithm = "express";
  program.borrows_links = true;
  const AdjacencyTable adjacency(map);
  const ExpressLanes lanes(adjacency, member);
  for (ChannelEnd& channel : program.send_channels) {
    channel.route = lanes.route(channel.peer);
    channel.relayed = false;
  }
}

void take_spread_routes(Program& program, const SpreadRoutes& routes, NodeId member) {
  program.borrows_links = routes.borrow_links();
  if (program.borrows_links) program.algorithm = "express";
  for (ChannelEnd& channel : program.send_channels) {
    channel.route = routes.route(member, channel.peer);
    channel.relayed = !program.borrows_links && channel.route.hops() > 1;
  }
}

// Far trades leave first, so that relays pass them on while the near ones keep all ports busy.
// Lanes must be the same on every map, so this goes by the distance on a whole grid.
void send_far_trades_first(Program& program, const CommTopology& topology, NodeId member) {
  const Shape& shape = topology.map.shape();
  // The hops, and then which way. All nodes so take their peers in the same order, and no two begin
  // by sending to one port.
  const auto place = [&](const Lane& lane) -> std::tuple<std::size_t, int, int> {
    const Step& step = lane.steps.front();
    if (step.sinks.empty()) return {};
    const NodeId peer = program.send_channels[step.sinks.front()].peer;
    return {fewest_hops(shape, member, peer),
            (shape.row(peer) - shape.row(member) + shape.rows) % shape.rows,
            (shape.column(peer) - shape.column(member) + shape.columns) % shape.columns};
  };
  std::ranges::stable_sort(program.lanes, std::greater(), place);
  // An idle spare's port has nothing else to do, so a trade that passes only those is in no hurry.
  const Holders& holders = topology.map.holders();
  for (Lane& lane : program.lanes) {
    if (std::get<0>(place(lane)) <= 1) continue;
    const NodeId peer = program.send_channels[lane.steps.front().sinks.front()].peer;
    NodeId node = member;
    for (const Leg& leg : legs_between(shape, member, peer)) {
      for (std::size_t hop = 0; hop < leg.hops; ++hop) {
        node = shape.neighbour(node, leg.direction).value();
        if (node != peer && holders.home_held_by(node)) lane.priority = 1;
      }
    }
  }
}

}  // namespace

Program ExchangePlanner::program(const CommTopology& first, const CommTopology& topology,
                                 const Problem& problem, NodeId member) {
  const auto [cost, crowd, routed_packet_bytes] = sizing_for(first, problem);
  Unrouted made = lanes_of(first, problem, cost, crowd, member);
  Program& program = made.program;
  if (problem.trades->is_whole) {
    const Latest& latest = routes_for(topology, problem, routed_packet_bytes);
    take_balanced_routes(made, latest.routes);
    program.algorithm = name_of_balanced(problem);
    program.flows_hash = latest.hash;
  } else {
    take_direct_routes(program, topology.map, member);
    if (const SpreadRoutes* spread = spread_routes_for(topology, problem)) {
      take_spread_routes(program, *spread, member);
    } else if (takes_express_lanes(topology, problem)) {
      take_express_lanes(program, topology.map, member);
    }
    if (topology.has_four_ports()) split_long_trades(program, topology.map, problem, member);
  }
  // Routes that fill all links need each trade to keep its share of them from first to last.
  if (!topology.has_four_ports() || !problem.trades->is_whole)
    send_far_trades_first(program, first, member);
  program.channels_hash = hash_of_channels(program, member);
  return std::move(program);
}

// Routes are chosen as if the farthest trade were relayed all the way. If it cuts through routers
// instead, as a moved rank's copy does, then nobody needs small packets for its sake.
ExchangePlanner::Sizing ExchangePlanner::sizing_for(const CommTopology& topology,
                                                    const Problem& problem) {
  const Trades& trades = *problem.trades;
  const std::size_t hops = farthest_hops(topology.map.shape(), trades);
  const std::optional<double> plain_crowd = crowd_of(topology.map.shape(), problem);
  Sizing sizing{cost_of(topology, problem, hops, plain_crowd), plain_crowd};
  if (!trades.is_whole) return sizing;
  const Program relayed = empty_program(topology, problem, sizing.cost);
  sizing.routed_packet_bytes = relayed.packet_bytes >> relayed.halvings;
  if (may_fill_a_relay(problem)) {
    const TradeRoutes& routes = routes_for(topology, problem, sizing.routed_packet_bytes).routes;
    sizing.crowd = std::max(plain_crowd, crowd_on(routes, topology.map, problem));
    sizing.cost = cost_of(topology, problem, hops, sizing.crowd);
  }
  if (hops <= kNearHops || !topology.may_borrow()) return sizing;
  const Latest& latest = routes_for(topology, problem, sizing.routed_packet_bytes);
  // A trade that is split needs its small packets, to share them out evenly.
  if (latest.routes.paths.size() == trades.list.size()) {
    sizing.cost =
        cost_of(topology, problem, std::clamp(latest.most_senders, kNearHops, hops), sizing.crowd);
  }
  return sizing;
}

const SpreadRoutes* ExchangePlanner::spread_routes_for(const CommTopology& topology,
                                                       const Problem& problem) {
  if (!is_long_and_dense(topology, problem) || !SpreadRoutes::suit(topology, problem.bytes) ||
      2 * topology.members.size() <= topology.map.live_count()) {
    return nullptr;
  }
  if (!spread_ || spread_->map() != topology.map) spread_ = SpreadRoutes::best_for(topology);
  return &*spread_;
}

Load ExchangePlanner::load(const CommTopology& topology, const Problem& problem) {
  Load load(topology);
  for (const NodeId member : topology.members) {
    const Program own = program(topology, topology, problem, member);
    for (const Lane& lane : own.lanes) {
      const Step& step = lane.steps.front();
      if (step.sinks.empty()) continue;
      const ChannelEnd& channel = own.send_channels[step.sinks.front()];
      NodeId sender = member;
      for (const Route& stage : channel.route.stages()) {
        FlowRoute way{stage, channel.relayed};
        if (channel.split) way.split = own.splits[*channel.split];
        load.add(sender, way, static_cast<double>(step.range.size));
        sender = stage.end(topology.map.shape(), sender);
      }
    }
  }
  return load;
}

Choice ExchangePlanner::explain(const CommTopology& topology, const Problem& problem) {
  using enum Resource::Kind;
  const Load all = load(topology, problem);
  const Cost cost = sizing_for(topology, problem).cost;
  const Prediction prediction = predict(
      cost, topology, problem, {all.fullest(), all.fullest({port_out, port_in, link}).seconds()});
  if (problem.trades->is_whole) {
    return {{{name_of_balanced(problem), "routes that spread the whole pattern's load", cost,
              prediction}},
            "every node knows the whole pattern"};
  }
  const SpreadRoutes* spread = spread_routes_for(topology, problem);
  if (spread != nullptr ? spread->borrow_links() : takes_express_lanes(topology, problem)) {
    return {{{"express", "lanes of up to four links, which pass most ports by", cost, prediction}},
            "most nodes trade with most, and there are routers"};
  }
  return {{{"direct", "each trade along its row and then its column", cost, prediction}},
          "each node knows only its own trades"};
}

const ExchangePlanner::Latest& ExchangePlanner::routes_for(const CommTopology& topology,
                                                           const Problem& problem,
                                                           std::size_t packet_bytes) {
  for (const Latest& known : latest_) {
    if (are_equal(known.trades, problem.trades) && known.unit == problem.unit &&
        known.packet_bytes == packet_bytes && known.map == topology.map)
      return known;
  }
  TradeRoutes routes = balanced_routes(topology, problem, packet_bytes);
  std::uint64_t hash = base::checksum(base::encode(*problem.trades));
  for (const SplitPath& path : routes.paths) {
    hash = base::checksum_of_numbers(hash, path.parts, path.relayed,
                                     base::checksum(path.route.bytes()));
  }
  if (latest_.size() == kRoutesKept) latest_.pop_back();
  const std::size_t senders = most_senders(routes);
  return latest_.emplace_front(Latest{topology.map, problem.trades, problem.unit, packet_bytes,
                                      std::move(routes), hash, senders});
}

}  // namespace gridcast::plan
