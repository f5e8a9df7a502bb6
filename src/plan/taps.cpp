#include "plan/taps.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "base/invariant.hpp"
#include "grid/paths.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

// A ring has three or four packets under way on each link. It would run dry with more stops there.
constexpr std::size_t kMostOnTheWay = 3;

// What a member sends in the plan without listeners.
struct Sender {
  std::size_t bytes = 0;
  std::optional<NodeId> heaviest;  // The member that gets most of them,
  std::size_t to_heaviest = 0;     // and how many.
};

// Prices are the bytes by which the fullest port is held up.
class TapChooser {
 public:
  TapChooser(const CommTopology& topology, const Problem& problem, const Demand& demand,
             bool borrows)
      : topology_(topology),
        problem_(problem),
        packet_(demand.packet_bytes),
        borrows_(borrows),
        senders_(topology.map.shape().size()),
        waiting_(problem.listeners.begin(), problem.listeners.end()) {
    std::map<std::pair<NodeId, NodeId>, std::size_t> streams;
    for (const Demand::Ends& flow : demand.flows) {
      if (flow.from == flow.to) continue;
      Sender& sender = senders_[index(flow.from)];
      fullest_ = std::max(fullest_, sender.bytes += flow.bytes);
      if (flow.ends_before_totals) has_sums_apart_ = true;
      if (flow.light || flow.ends_before_totals || demand.hands_links_over || has_one_result())
        continue;
      const std::size_t bytes = streams[{flow.from, flow.to}] += flow.bytes;
      if (bytes <= sender.to_heaviest) continue;
      sender.heaviest = flow.to;
      sender.to_heaviest = bytes;
    }
    hosts_ = has_one_result() ? std::vector{problem.root} : topology.members;
    std::ranges::stable_sort(hosts_, {}, [this](NodeId host) { return excess(diverting(host)); });
  }

  Taps choose() && {
    std::erase_if(hosts_, [this](NodeId host) { return takes_those_on_its_way(host); });
    for (const NodeId listener : in_order_from(problem_.root)) insert(listener);
    return std::move(taps_);
  }

 private:
  bool has_one_result() const {
    return problem_.collective == Collective::reduce ||
           problem_.collective == Collective::reduce_scatter;
  }

  // Half of what an allreduce sends is not yet a total.
  Tap diverting(NodeId host) const {
    const Sender& sender = senders_[index(host)];
    const std::size_t totals =
        sender.to_heaviest /
        (problem_.collective == Collective::allreduce && !has_sums_apart_ ? 2 : 1);
    return {.host = host,
            .reader = sender.heaviest,
            .bytes = sender.to_heaviest + problem_.bytes - std::min(problem_.bytes, totals)};
  }
  Tap feeding(NodeId host) const { return {.host = host, .bytes = problem_.bytes}; }

  std::size_t excess(const Tap& tap) const {
    const Sender& sender = senders_[index(tap.host)];
    const std::size_t bytes = sender.bytes + tap.bytes - (tap.reader ? sender.to_heaviest : 0);
    return std::max(bytes, fullest_) - fullest_ + (tap.reader ? packet_ : 0);
  }

  // The cheapest taps need no link but those between neighbours.
  bool takes_those_on_its_way(NodeId host) {
    Tap tap = diverting(host);
    if (!tap.reader || 2 * excess(tap) >= excess(feeding(host))) return false;
    for (std::size_t length = 1; length <= kMostOnTheWay; ++length) {
      if (!finds_way(tap, host, length)) continue;
      for (const NodeId listener : tap.listeners) waiting_.erase(listener);
      if (has_sums_apart_ && !topology_.map.shape().direction(host, *tap.reader))
        tap.way = hops_of(tap);
      taps_.push_back(std::move(tap));
      return true;
    }
    return false;
  }

  std::vector<Direction> hops_of(const Tap& tap) const {
    std::vector<NodeId> stops = tap.listeners;
    stops.push_back(tap.reader.value());
    std::vector<Direction> hops;
    hops.reserve(stops.size());
    for (NodeId from = tap.host; const NodeId to : stops)
      hops.push_back(topology_.map.shape().direction(std::exchange(from, to), to).value());
    return hops;
  }

  // To the tap's reader, through just so many more listeners.
  // NOLINTNEXTLINE(misc-no-recursion): kMostOnTheWay deep.
  bool finds_way(Tap& tap, NodeId from, std::size_t length) const {
    for (const NodeId next : topology_.map.around(from)) {
      if (length == 0 && next == tap.reader) return true;
      if (length == 0 || !waiting_.contains(next) || std::ranges::count(tap.listeners, next) > 0)
        continue;
      tap.listeners.push_back(next);
      if (finds_way(tap, next, length - 1)) return true;
      tap.listeners.pop_back();
    }
    return false;
  }

  std::vector<NodeId> in_order_from(NodeId node) const {
    if (waiting_.empty()) return {};
    std::vector<NodeId> order = Paths(topology_.map, node).order();
    std::erase_if(order, [this](NodeId other) { return !waiting_.contains(other); });
    return order;
  }

  // Of a stream between two nodes that are so many hops apart. Idle links are scarce too.
  std::size_t price_of_leg(const Tap& tap, NodeId one, NodeId other, int hops) const {
    constexpr std::size_t kBorrowedHopsInARelay = 128;
    constexpr std::size_t kCrossingsInARelay = 8;
    const std::size_t far = tap.bytes * static_cast<std::size_t>(hops - 1);
    return (borrows_ ? far / kBorrowedHopsInARelay : far) + static_cast<std::size_t>(hops) +
           (topology_.placement.separates(one, other) ? tap.bytes / kCrossingsInARelay : 0);
  }

  // Of putting the source of `paths` before the tap's listener at `place`, or after the last.
  std::size_t price_of_stop(const Tap& tap, std::size_t place, const Paths& paths) const {
    const auto leg_to = [&](NodeId node) {
      return price_of_leg(tap, paths.source(), node, paths.distance(node));
    };
    const NodeId before = place == 0 ? tap.host : tap.listeners[place - 1];
    const std::optional<NodeId> after =
        place < tap.listeners.size() ? tap.listeners[place] : tap.reader;
    const std::size_t price = leg_to(before) + tap.listeners.size() * packet_;
    if (!after) return price;
    const auto [rows, columns] = topology_.map.shape().apart(before, *after);
    const std::size_t saved = price_of_leg(tap, before, *after, rows + columns);
    return std::max(price + leg_to(*after), saved) - saved;
  }

  // Wherever it costs least: in a tap of its own, or at any place in another.
  void insert(NodeId listener) {
    const Paths paths(topology_.map, listener);
    take_steps(hosts_.size());
    struct {
      std::size_t price = std::numeric_limits<std::size_t>::max();
      std::size_t tap = 0;
      std::size_t place = 0;
      std::optional<Tap> fresh;
    } best;
    for (const NodeId host : hosts_) {
      for (const Tap& tap : {feeding(host), diverting(host)}) {
        const std::size_t price = excess(tap) + price_of_stop(tap, 0, paths);
        if (price < best.price) best = {price, taps_.size(), 0, tap};
      }
    }
    for (std::size_t tap = 0; tap < taps_.size(); ++tap) {
      for (std::size_t place = 0; place <= taps_[tap].listeners.size(); ++place) {
        const std::size_t price = price_of_stop(taps_[tap], place, paths);
        if (price < best.price) best = {price, tap, place, std::nullopt};
      }
    }
    if (best.fresh) {
      std::erase(hosts_, best.fresh->host);
      taps_.push_back(std::move(*best.fresh));
    }
    taps_.at(best.tap).way.clear();
    std::vector<NodeId>& listeners = taps_.at(best.tap).listeners;
    listeners.insert(listeners.begin() + static_cast<std::ptrdiff_t>(best.place), listener);
  }

  const CommTopology& topology_;
  const Problem& problem_;
  std::size_t packet_;
  bool borrows_;
  std::vector<Sender> senders_;  // By node.
  std::size_t fullest_ = 0;
  bool has_sums_apart_ = false;
  std::vector<NodeId> hosts_;  // That have no tap yet.
  std::set<NodeId> waiting_;
  Taps taps_;
};

}  // namespace

std::vector<NodeId> listeners_on(const Map& map) {
  std::vector<NodeId> listeners = map.idle_nodes();
  std::erase_if(listeners, [&](NodeId node) { return map.rates().of(node) != Share::full; });
  return listeners;
}

Taps choose_taps(const CommTopology& topology, const Problem& problem, const Demand& demand,
                 bool borrows) {
  GRIDCAST_ASSERT(can_be_heard(problem.collective));
  return TapChooser(topology, problem, demand, borrows).choose();
}

NodeId host_of(const Taps& taps, NodeId node) {
  for (const Tap& tap : taps) {
    if (std::ranges::count(tap.listeners, node) > 0) return tap.host;
  }
  return node;
}

}  // namespace gridcast::plan
