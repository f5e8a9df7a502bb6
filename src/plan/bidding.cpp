#include "plan/bidding.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

constexpr double kFavour = 1.03;
constexpr std::size_t kTinyBytes = 256;

// Puts what routing has found in place of the algorithm's guesses.
void take_routes(Cost& cost, const Shape& shape, const Demand& demand, const Routing& routing) {
  Relays& relays = cost.relays.value();
  std::vector<double> passing(shape.size());
  for (std::size_t flow = 0; flow < demand.flows.size(); ++flow) {
    Way way = routing.way(flow);
    const auto hops = static_cast<double>(way.route.hops());
    const double weight = static_cast<double>(demand.flows[flow].bytes) / relays.flow_bytes;
    cost.longest_flow =
        std::max(cost.longest_flow, weight * hops * relays.flow_bytes / cost.port_bytes);
    if (!way.relayed) continue;
    relays.longest_way = std::max(relays.longest_way, hops);
    for (NodeId node = demand.flows[flow].from; way.route.hops() > 1; way.route.pop_front()) {
      node = shape.neighbour(node, way.route.front()).value();
      passing[index(node)] += weight;
    }
  }
  relays.flows = std::ranges::max(passing);
  cost.joins_neighbours = !routing.borrows_links();
}

class Contest {
 public:
  Contest(const Ground& ground, const Problem& problem)
      : ground_(ground),
        problem_(problem),
        preferred_(asked_for(ground.site(), problem.collective)) {
    for (const Algorithm& algorithm : algorithms()) {
      if (!algorithm.serves(problem.collective)) continue;
      entries_.push_back({{&algorithm, Cost()}, algorithm.is_unrivalled(ground)});
    }
    if (is_unopposed(ground.site(), problem)) preferred_ = entries_.front().bid.algorithm->name;
  }

  Bid winner() && { return std::move(run().bid); }

  std::vector<Bid> everyone() && {
    Entry& winner = run();
    std::vector<Bid> bids = {std::move(winner.bid)};
    for (Entry& entry : entries_) {
      if (&entry == &winner) continue;
      while (entry.next != Step::done) advance(entry);
      bids.push_back(std::move(entry.bid));
    }
    std::ranges::stable_sort(bids.begin() + 1, bids.end(), {}, &Bid::score);
    return bids;
  }

 private:
  enum class Step : std::uint8_t { least_cost, cost, routing, done };
  struct Entry {
    Bid bid;
    bool is_unrivalled = false;
    Step next = Step::least_cost;
  };

  Entry& run() {
    for (;;) {
      Entry& leader = *std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
        const Algorithm& algorithm = *entry.bid.algorithm;
        return std::tuple(!entry.bid.cost, algorithm.name != preferred_, algorithm.only_when_asked,
                          !entry.is_unrivalled,
                          entry.bid.score() / (algorithm.favoured ? kFavour : 1));
      });
      GRIDCAST_ASSERT(leader.bid.cost);
      if (leader.next == Step::done) return leader;
      advance(leader);
    }
  }

  void advance(Entry& entry) const {
    const Algorithm& algorithm = *entry.bid.algorithm;
    if (entry.next == Step::least_cost) {
      if (algorithm.least_cost != nullptr)
        offer(entry.bid, algorithm.least_cost(ground_, problem_));
      entry.next = Step::cost;
    } else if (entry.next == Step::cost) {
      offer(entry.bid, algorithm.cost(ground_, problem_));
      const bool may_relay = entry.bid.cost && entry.bid.cost->relays;
      entry.next = may_relay ? Step::routing : Step::done;
    } else {
      charge_for_relays(entry.bid);
      entry.next = Step::done;
    }
  }

  void offer(Bid& bid, const std::optional<Cost>& cost) const {
    bid.cost = cost;
    if (cost) bid.tuning = tune(*cost, ground_.site(), problem_);
  }

  // The packets keep their size, since the flows that were routed may depend on it.
  void charge_for_relays(Bid& bid) const {
    Cost& cost = bid.cost.value();
    Plan plan(ground_, problem_, bid.tuning.packet_bytes, ground_.members().front());
    bid.algorithm->write(plan);
    const Routing& routing =
        bid.routing.emplace(ground_.map(), plan.demand(), cost.borrows && ground_.may_borrow());
    take_routes(cost, ground_.shape(), plan.demand(), routing);
    bid.tuning = predict(cost, ground_.site(), problem_, bid.tuning.packet_bytes);
  }

  const Ground& ground_;
  const Problem& problem_;
  std::string_view preferred_;
  std::vector<Entry> entries_;
};

}  // namespace

double Bid::score() const { return cost ? tuning.score : std::numeric_limits<double>::infinity(); }

std::string_view asked_for(const Site& site, Collective collective) {
  const auto asked = site.algorithms.find(collective);
  return asked == site.algorithms.end() ? std::string_view() : asked->second;
}

bool is_unopposed(const Site& site, const Problem& problem) {
  const bool trades_blocks = problem.collective == Collective::allgather ||
                             problem.collective == Collective::reduce_scatter;
  return problem.bytes <= kTinyBytes && !trades_blocks &&
         asked_for(site, problem.collective).empty();
}

Bid winning_bid(const Ground& ground, const Problem& problem) {
  return Contest(ground, problem).winner();
}

std::vector<Bid> all_bids(const Ground& ground, const Problem& problem) {
  return Contest(ground, problem).everyone();
}

}  // namespace gridcast::plan
