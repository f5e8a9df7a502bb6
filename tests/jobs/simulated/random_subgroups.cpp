// usage: random_subgroups FIRST_SEED COUNT [crossed]. Ranks open subgroups, each when it likes,
// while nodes die, restart, pause and leave. None may hang, and those that were there all along
// must agree. With `crossed`, each rank takes them in an order of its own, so that some wait in a
// circle.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iostream>
#include <numeric>
#include <random>
#include <set>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

constexpr int kSubgroups = 6;
constexpr Time kBeginning = sim::kStart + 1s;

struct Dice {
  std::mt19937_64 engine;
  int below(int limit) { return static_cast<int>(engine() % limit); }
  Duration some_time() {
    constexpr std::array<Duration, 6> kScales = {1us, 100us, 2ms, 20ms, 300ms, 2s};
    return kScales.at(below(kScales.size())) * below(100) / 100;
  }
};

class Trial {
 public:
  Trial(std::uint64_t seed, bool is_crossed)
      : seed_(seed), is_crossed_(is_crossed), dice_{std::mt19937_64(seed)} {}

  std::optional<std::string> run() {
    const Shape shape{2 + dice_.below(2), 3 + dice_.below(2), dice_.below(2) == 0};
    const int nodes = shape.rows * shape.columns;
    const int slots = 1 + dice_.below(3);
    for (std::vector<Rank>& ranks : rosters_) {
      ranks.resize(static_cast<std::size_t>(nodes) * slots);
      std::iota(ranks.begin(), ranks.end(), 0);
      std::ranges::shuffle(ranks, dice_.engine);
      ranks.resize(1 + dice_.below(dice_.below(2) == 0 ? 4 : nodes * slots));
    }
    has_deadlines_ = dice_.below(3) == 0;
    has_leavers_ = dice_.below(3) == 0;
    is_quick_ = dice_.below(2) == 0;
    sim::Simulation simulation({.first_map = Map(shape),
                                .ranks_per_node = static_cast<engine::Slot>(slots),
                                .timeouts = {.isolation = 60s},
                                .shares_plans = false,
                                .planning_step = dice_.below(2) * 1us,
                                .merges_wake_ups = dice_.below(2) == 0,
                                .seed = seed_,
                                .jitter = dice_.below(2) * 200us,
                                .delay = dice_.below(2) * 1ms},
                               [this](sim::Process& process) { live(process); });
    // Two nodes at most are struck, so that a majority is left.
    const std::array victims = {node_id(dice_.below(nodes)), node_id(dice_.below(nodes))};
    const auto strike = [&] { fault(simulation, victims.at(dice_.below(2)), shape); };
    std::set<int> moments;
    for (int count = dice_.below(9); count > 0; --count) moments.insert(dice_.below(100 * nodes));
    for (int count = dice_.below(3); count > 0; --count)
      simulation.after(1s + dice_.some_time(), strike);
    int moment = 0;
    simulation.observe([&](NodeId, const Event&) {
      if (simulation.now() >= kBeginning && moments.contains(moment++)) strike();
    });
    if (std::optional<std::string> complaint = simulation.run()) return complaint;
    for (const std::map<Rank, std::string>& by_rank : outcomes_) {
      std::set<std::string> outcomes;
      for (const auto& [rank, outcome] : by_rank) outcomes.insert(outcome);
      if (outcomes.size() > 1) return fmt::format("they differ: {}", fmt::join(outcomes, " | "));
    }
    return std::nullopt;
  }

 private:
  void fault(sim::Simulation& simulation, NodeId node, const Shape& shape) {
    const int kind = dice_.below(6);
    if (kind == 0) return simulation.restart(node);
    if (kind == 1) return simulation.pause(node, 5 * dice_.some_time());
    if (kind == 2) {
      const std::optional<NodeId> other = shape.neighbour(node, kDirections.at(dice_.below(4)));
      if (!other) return;
      const Link link{node, *other};
      dice_.below(2) == 0 ? simulation.abort(link) : simulation.stall(link, dice_.some_time());
      return;
    }
    if (kind == 3) simulation.kill(node);
    if (kind == 4) simulation.kill_after(node, dice_.below(4));
    if (kind == 5) simulation.power_off(node);
    simulation.after(dice_.some_time(), [&simulation, node] { simulation.restart(node); });
  }

  void live(sim::Process& process) try {
    Communicator world = process.join();
    while (!open_all(process, world)) world = world.rejoin();
  } catch (const JoinError&) {  // NOLINT(bugprone-empty-catch): the job ended without it.
  }

  // Returns false if the rank must rejoin. It then begins again from the first subgroup.
  bool open_all(sim::Process& process, Communicator& world) {
    std::optional<Communicator> all =
        world.rejoined() ? world.reopen("all") : world.duplicate("all").communicator;
    if (!all) return true;
    process.sleep(std::max(Duration{}, kBeginning - process.now()));
    std::vector<Communicator> held;
    std::array<int, kSubgroups> order{};
    std::iota(order.begin(), order.end(), 0);
    if (is_crossed_) std::ranges::shuffle(order, dice_.engine);
    for (const int number : order) {
      const std::vector<Rank>& ranks = rosters_.at(number);
      if (std::ranges::count(ranks, world.rank()) == 0) continue;
      if (has_leavers_ && dice_.below(20) == 0) return true;
      process.sleep(dice_.some_time() / (is_quick_ ? 1000 : 1));
      all->set_deadline(1ms);
      for (int calls = dice_.below(world.rejoined() ? 3 : 12); calls > 0 && calls < 4; --calls) {
        if (needs_rejoin(all->barrier().error())) return false;
      }
      all->set_deadline(std::nullopt);
      if (has_deadlines_ && dice_.below(4) == 0) all->set_deadline(dice_.some_time());
      Split split = all->subgroup(fmt::format("part{}", number), ranks);
      if (needs_rejoin(split.outcome.error())) return false;
      if (!is_crossed_ && split.outcome.message().find("each other's") != std::string::npos) {
        throw std::logic_error("ranks that keep one order were said to wait in a circle");
      }
      // One that has come back may fail by itself, but succeeds only with all who were there.
      if (!world.rejoined() || split.outcome)
        outcomes_.at(number)[world.rank()] = split.outcome.message();
      if (world.rejoined() && !split.outcome) outcomes_.at(number).erase(world.rank());
      if (!split.communicator) continue;
      if (!add_up(*split.communicator)) return false;
      if (dice_.below(2) == 0) held.push_back(*split.communicator);
    }
    process.sleep(dice_.some_time());
    return true;
  }

  static bool add_up(Communicator& part) {
    std::array<int, 1> one = {1};
    part.set_deadline(100ms);
    const Outcome sum = part.allreduce(std::span(one), std::span(one), Op::sum);
    if (sum && one[0] != std::ssize(sum.members())) throw std::logic_error("a wrong sum");
    return !needs_rejoin(sum.error());
  }

  std::uint64_t seed_;
  bool is_crossed_;
  Dice dice_;
  std::array<std::vector<Rank>, kSubgroups> rosters_;
  std::array<std::map<Rank, std::string>, kSubgroups> outcomes_;
  bool has_deadlines_ = false;
  bool has_leavers_ = false;
  bool is_quick_ = false;
};

}  // namespace

int main(int count, char** arguments) {
  const std::uint64_t first = std::stoull(arguments[1]);
  int failures = 0;
  for (std::uint64_t seed = first; seed < first + std::stoull(arguments[2]); ++seed) {
    if (const std::optional<std::string> complaint = Trial(seed, count > 3).run()) {
      std::cout << "seed " << seed << ": " << *complaint << std::endl;
      ++failures;
    }
  }
  return failures == 0 ? 0 : 1;
}
