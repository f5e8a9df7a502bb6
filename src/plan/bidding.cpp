#include "plan/bidding.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kTinyBytes = 256;
// A reduction may score this much worse than the best, for the sake of a cut that may never come.
constexpr double kMostPremium = 1.03;

// A few links may be far fuller than the rest, and a cut will seldom hit those. So this is one that
// is as full as the link on which an average byte finds itself, from the middle of the grid.
Link typical_link(const Map& map, const Load& load) {
  const std::size_t links = load.count(Resource::Kind::link);
  const auto bytes = [&](std::size_t link) { return load.bytes({Resource::Kind::link, link}); };
  double squares = 0;
  for (std::size_t link = 0; link < links; ++link) squares += bytes(link) * bytes(link);
  const double mean = squares / std::max(load.total(Resource::Kind::link), 1.0);
  const Shape& shape = map.shape();
  const std::size_t middle =
      link_index(shape.node(shape.rows / 2, shape.columns / 2), kDirections[0]);
  std::size_t nearest = middle;
  for (std::size_t link = middle + 1; link != middle; link = link + 1 < links ? link + 1 : 0) {
    if (std::abs(bytes(link) - mean) < std::abs(bytes(nearest) - mean)) nearest = link;
  }
  const NodeId tail = tail_of(nearest);
  return {tail, map.across(tail, direction_of(nearest)).value_or(tail)};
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
  enum class Step : std::uint8_t { least_cost, cost, flows, routing, done };
  struct Entry {
    Bid bid;
    bool is_unrivalled = false;
    Step next = Step::least_cost;
    Demand demand;  // Once its flows are written.
  };

  // Scores count only among entries of the same standing. The lowest is the best.
  auto standing(const Entry& entry) const {
    const Algorithm& algorithm = *entry.bid.algorithm;
    return std::tuple(!entry.bid.cost, algorithm.name != preferred_, algorithm.only_when_asked,
                      !entry.is_unrivalled);
  }

  Entry& run() {
    for (;;) {
      Entry& leader = *std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
        return std::pair(standing(entry), entry.bid.score());
      });
      GRIDCAST_ASSERT(leader.bid.cost);
      if (leader.next == Step::done) return combines(problem_.collective) ? safest(leader) : leader;
      advance(leader);
    }
  }

  // A cut lowers no score, so a rival that is already behind the safest need not be laid out. Its
  // later steps cost less than the trial with a cut, and may show that none is needed.
  Entry& safest(Entry& leader) {
    Entry* safest = &leader;
    const auto is_close = [&](const Entry& rival) {
      return standing(rival) == standing(leader) &&
             rival.bid.score() < kMostPremium * leader.bid.score();
    };
    const auto may_win = [&](const Entry& rival) {
      return is_close(rival) && rival.bid.score() < score_with_cut(*safest);
    };
    for (Entry& rival : entries_) {
      if (&rival == &leader) continue;
      while (rival.next != Step::done &&
             (rival.next == Step::cost ? may_win(rival) : is_close(rival)))
        advance(rival);
      if (may_win(rival) && score_with_cut(rival) < score_with_cut(*safest)) safest = &rival;
    }
    return *safest;
  }

  void advance(Entry& entry) const {
    Bid& bid = entry.bid;
    const Algorithm& algorithm = *bid.algorithm;
    if (entry.next == Step::least_cost) {
      if (algorithm.least_cost != nullptr) offer(bid, algorithm.least_cost(ground_, problem_));
      entry.next = Step::cost;
    } else if (entry.next == Step::cost) {
      offer(bid, algorithm.cost(ground_, problem_));
      entry.next = bid.cost ? Step::flows : Step::done;
    } else if (entry.next == Step::flows) {
      entry.demand = demand_of(bid, ground_);
      bid.prediction = predict_with(bid, least_stock(ground_.site(), entry.demand, borrows(bid)));
      entry.next = Step::routing;
    } else {
      bid.routing.emplace(ground_.site(), entry.demand, borrows(bid));
      bid.prediction = predict_with(bid, take_stock(ground_.site(), entry.demand, *bid.routing));
      entry.next = Step::done;
    }
  }

  void offer(Bid& bid, const std::optional<Cost>& cost) const {
    bid.cost = cost;
    if (cost) bid.prediction = predict(*cost, ground_.site(), problem_);
  }

  // The packets keep their size, since the flows that are routed may depend on it. Any member
  // may be shown, and the first is often a root, which has the most to write.
  Demand demand_of(const Bid& bid, const Ground& actual) const {
    Plan plan(ground_, problem_, bid.prediction.packet_bytes, ground_.members().back(), nullptr,
              &actual);
    bid.algorithm->write(plan);
    return std::move(plan).demand();
  }

  bool borrows(const Bid& bid) const { return bid.cost.value().borrows && ground_.may_borrow(); }

  Prediction predict_with(const Bid& bid, const Routed& routed) const {
    return predict(bid.cost.value(), ground_.site(), problem_, routed);
  }

  // A cut that parts the members ends the communicator, whatever its algorithm.
  double score_with_cut(Entry& entry) const {
    Bid& bid = entry.bid;
    if (bid.score_with_cut) return *bid.score_with_cut;
    double score = bid.score();
    const Load load(ground_.site(), entry.demand, bid.routing.value());
    if (const std::optional<Ground> cut = ground_.with_cut(typical_link(ground_.map(), load))) {
      const Demand demand = demand_of(bid, *cut);
      const Routing routing(cut->site(), demand, borrows(bid));
      score = std::max(score, predict_with(bid, take_stock(cut->site(), demand, routing)).score());
    }
    return bid.score_with_cut.emplace(score);
  }

  const Ground& ground_;
  const Problem& problem_;
  std::string_view preferred_;
  std::vector<Entry> entries_;
};

}  // namespace

double Bid::score() const {
  return cost ? prediction.score() : std::numeric_limits<double>::infinity();
}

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
