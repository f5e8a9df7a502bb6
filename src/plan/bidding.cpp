#include "plan/bidding.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kTinyBytes = 256;
// A reduction may score this much worse than the best, for the sake of a cut that may never come.
constexpr double kMostPremium = 1.03;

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

  // A cut lowers no score, so a rival that is already behind the safest need not be worked out.
  Entry& safest(Entry& leader) {
    Entry* safest = &leader;
    const auto may_win = [&](const Entry& rival) {
      return standing(rival) == standing(leader) &&
             rival.bid.score() < kMostPremium * leader.bid.score() &&
             rival.bid.score() < score_with_cut(safest->bid);
    };
    for (Entry& rival : entries_) {
      if (&rival == &leader) continue;
      while (rival.next != Step::done && may_win(rival)) advance(rival);
      if (may_win(rival) && score_with_cut(rival.bid) < score_with_cut(safest->bid))
        safest = &rival;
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
      entry.next = bid.cost ? Step::routing : Step::done;
    } else {
      bid.routed = route(bid, ground_, bid.routing);
      bid.prediction = predict_with(bid, bid.routed);
      entry.next = Step::done;
    }
  }

  void offer(Bid& bid, const std::optional<Cost>& cost) const {
    bid.cost = cost;
    if (cost) bid.prediction = predict(*cost, ground_.site(), problem_);
  }

  // The packets keep their size, since the flows that are routed may depend on it.
  Routed route(const Bid& bid, const Ground& actual, std::optional<Routing>& routing) const {
    Plan plan(ground_, problem_, bid.prediction.packet_bytes, ground_.members().front(), nullptr,
              &actual);
    bid.algorithm->write(plan);
    routing.emplace(actual.site(), plan.demand(), bid.cost.value().borrows && ground_.may_borrow());
    return take_stock(actual.site(), plan.demand(), *routing);
  }

  Prediction predict_with(const Bid& bid, const Routed& routed) const {
    return predict(bid.cost.value(), ground_.site(), problem_, routed);
  }

  // A cut that parts the members ends the communicator, whatever its algorithm.
  double score_with_cut(Bid& bid) const {
    if (bid.score_with_cut) return *bid.score_with_cut;
    double score = bid.score();
    if (const std::optional<Ground> cut = ground_.with_cut(bid.routed.typical_link)) {
      std::optional<Routing> routing;
      score = std::max(score, predict_with(bid, route(bid, *cut, routing)).score());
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
