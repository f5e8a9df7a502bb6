// Long broadcast, reduce and allreduce on any connected map. The whole vector follows one chain
// through the members, and each of its c shares takes its own shortcuts from row to row (see
// snake/tracks.hpp). A port carries (1 + 1/c) n each way, and a 32x32 grid is about 100 deep.
#include "plan/snake/snake.hpp"

#include <algorithm>
#include <numeric>

#include "plan/algorithm.hpp"

namespace gridcast::plan {
namespace {

constexpr std::array<std::size_t, 14> kShareCounts = {1,  2,  4,  6,  8,  10, 12,
                                                      14, 16, 18, 20, 24, 28, 32};
// A vector that leaves its port within this many latencies is not worth laying a snake for.
constexpr int kShortestInLatencies = 4;
// Rows tend to share a machine, so a snake along the columns must be this much better.
constexpr double kColumnsHandicap = 1.05;

Current current_of(Collective collective) {
  if (collective == Collective::allreduce) return Current::both;
  return collective == Collective::broadcast ? Current::from_hub : Current::to_hub;
}

struct Option {
  std::size_t snake = 0;
  Tracks tracks;
};

struct Options {
  Options(const Ground& ground, Current current, NodeId root)
      : snakes(lay_snakes(ground, current, root)) {
    for (std::size_t snake = 0; snake < snakes.size(); ++snake) {
      for (const std::size_t shares : kShareCounts) {
        all.push_back({snake, lay_tracks(snakes[snake].jumps, shares)});
      }
    }
  }

  std::vector<Snake> snakes;
  std::vector<Option> all;
};

template <Current Way>
struct OptionsFor : Options {
  explicit OptionsFor(const Ground& ground, NodeId root = {}) : Options(ground, Way, root) {}
};

const Options& options_for(const Ground& ground, const Problem& problem) {
  const Current current = current_of(problem.collective);
  if (current == Current::both) return ground.layout<OptionsFor<Current::both>>();
  if (current == Current::to_hub) return ground.layout<OptionsFor<Current::to_hub>>(problem.root);
  return ground.layout<OptionsFor<Current::from_hub>>(problem.root);
}

std::size_t most_inlets(Current current, std::size_t shares) {
  return (current == Current::both ? 2 : 1) * (shares + 1);
}

Cost cost_of(const Snake& snake, const Tracks& tracks, const Ground& ground,
             const Problem& problem) {
  const Current current = current_of(problem.collective);
  const auto bytes = static_cast<double>(problem.bytes);
  const double share = bytes / tracks.shares();
  const double passes = current == Current::both ? 2 : 1;
  const double outward = current == Current::to_hub ? 0 : std::ranges::max(tracks.depths);
  const double inward = current == Current::from_hub ? 0 : tracks.depth_inward;
  const Shape& shape = ground.shape();
  return {
      .port_bytes = passes * bytes * (1 + snake.relays) + (tracks.shortcuts.empty() ? 0 : share),
      .depth = outward + inward,
      .hops = outward + inward + shape.rows + shape.columns,
      .piece_bytes =
          std::min<double>(share, kMaxWindowBytes / (2 * most_inlets(current, tracks.shares()))),
      .borrows = true};
}

const Option& best(const Options& options, const Ground& ground, const Problem& problem) {
  std::vector<double> seconds;
  for (const Option& option : options.all) {
    const Snake& snake = options.snakes[option.snake];
    const Cost cost = cost_of(snake, option.tracks, ground, problem);
    const double handicap = snake.lie == Lie::rows ? 1 : kColumnsHandicap;
    seconds.push_back(handicap * tune(cost, ground.site(), problem).seconds);
  }
  return options.all[std::ranges::min_element(seconds) - seconds.begin()];
}

// Every share is a lane of its own, so that none waits for another.
class Writer {
 public:
  Writer(Plan& plan, const Snake& snake, const Tracks& tracks)
      : plan_(plan),
        snake_(snake),
        tracks_(tracks),
        current_(current_of(plan.problem().collective)),
        window_(std::min(Plan::kWindowPackets, kMaxWindowBytes / plan.packet_bytes() /
                                                   most_inlets(current_, tracks.shares()))) {}

  void write() {
    declare_flows();
    std::vector<std::uint32_t> deepest_first(tracks_.shares());
    std::iota(deepest_first.begin(), deepest_first.end(), 0);
    std::ranges::stable_sort(deepest_first, std::greater<>(),
                             [&](std::uint32_t share) { return tracks_.depths[share]; });
    const auto stop = std::ranges::find(snake_.chain, plan_.shown(), &Stop::node);
    const std::size_t place = stop - snake_.chain.begin();
    for (const std::uint32_t share : deepest_first) {
      if (stop == snake_.chain.end()) {
        add(at_hub(share));
        continue;
      }
      if (current_ != Current::from_hub) add(inward(place, share));
      if (current_ != Current::to_hub) add(outward(place, share));
    }
  }

 private:
  void declare_flows() {
    const auto leg = [&](const Stop& from, NodeId to) {
      return from.leg.empty() ? Flow{} : plan_.flow(from.node, to, from.leg, window_);
    };
    const Tour& chain = snake_.chain;
    legs_.push_back(leg(snake_.hub, chain.front().node));
    for (std::size_t next = 1; next <= chain.size(); ++next) {
      legs_.push_back(
          leg(chain[next - 1], next < chain.size() ? chain[next].node : snake_.hub.node));
    }
    for (const Shortcut& shortcut : tracks_.shortcuts) {
      shortcuts_.push_back(
          plan_.light_flow(chain[shortcut.from].node, chain[shortcut.to].node, window_));
    }
  }

  Move at_hub(std::uint32_t share) const {
    Move move{.range = range_of(share), .from = {Flow::input}, .keep = true};
    if (current_ != Current::from_hub) move.from = {strand(legs_.back(), share), Flow::input};
    if (current_ != Current::to_hub) move.to = {strand(legs_.front(), out_strand(share))};
    return move;
  }

  // A rib begins after the stop where the share left the chain, and joins the track where it lands.
  Move inward(std::size_t place, std::uint32_t share) const {
    Move move{.range = range_of(share), .from = {Flow::input}};
    if (place > 0 && !shortcut(&Shortcut::from, place - 1, share)) {
      move.from.push_back(strand(legs_[place], share));
    }
    if (const auto landing = shortcut(&Shortcut::to, place, share)) move.from.push_back(*landing);
    move.to = {shortcut(&Shortcut::from, place, share).value_or(strand(legs_[place + 1], share))};
    return move;
  }

  // A rib forks where the share leaves the chain, and ends before the stop where it lands.
  Move outward(std::size_t place, std::uint32_t share) const {
    const auto landing = shortcut(&Shortcut::to, place, share);
    const auto leaving = shortcut(&Shortcut::from, place, share);
    Move move{.range = range_of(share), .keep = true};
    move.from = {strand(landing.value_or(legs_[place]), out_strand(share))};
    if (leaving) move.to.push_back(strand(*leaving, out_strand(share)));
    if (place + 1 < snake_.chain.size() && !shortcut(&Shortcut::to, place + 1, share)) {
      move.to.push_back(strand(legs_[place + 1], out_strand(share)));
    }
    return move;
  }

  std::optional<Flow> shortcut(std::uint32_t Shortcut::*end, std::size_t place,
                               std::uint32_t share) const {
    const auto found = std::ranges::find(tracks_.shortcuts, place, end);
    if (found == tracks_.shortcuts.end() || found->share != share) return std::nullopt;
    return shortcuts_[found - tracks_.shortcuts.begin()];
  }

  Range range_of(std::uint32_t share) const {
    const Problem& problem = plan_.problem();
    const auto edge = [&](std::size_t i) {
      return problem.bytes / problem.element * i / tracks_.shares() * problem.element;
    };
    return {edge(share), edge(share + 1) - edge(share)};
  }

  std::size_t out_strand(std::uint32_t share) const { return tracks_.shares() + share; }
  void add(const Move& move) { plan_.lane(plan_.shown()).add(move); }

  Plan& plan_;
  const Snake& snake_;
  const Tracks& tracks_;
  Current current_;
  std::size_t window_;
  std::vector<Flow> legs_;  // Into each stop, and then into the hub.
  std::vector<Flow> shortcuts_;
};

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const LinkSpeed& speed = ground.site().speed;
  if (speed.transmission(problem.bytes) < kShortestInLatencies * speed.latency) return std::nullopt;
  const Options& options = options_for(ground, problem);
  if (options.all.empty()) return std::nullopt;
  const Option& option = best(options, ground, problem);
  return cost_of(options.snakes[option.snake], option.tracks, ground, problem);
}

void write(Plan& plan) {
  const Options& options = options_for(plan.ground(), plan.problem());
  const Option& option = best(options, plan.ground(), plan.problem());
  Writer(plan, options.snakes[option.snake], option.tracks).write();
}

}  // namespace

Algorithm snake_algorithm() {
  return {.name = "snake",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce},
          .summary = "one chain through any map, with shortcuts for each share of the vector",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
