// usage: random_reopenings FIRST_SEED COUNT. The ranks of two nodes open, use and close
// communicators of their own, while those nodes restart, often together. Afterwards reopen() must
// find all that they held and none that they had closed, and no call may have an earlier number.
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <random>
#include <set>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

constexpr int kSplits = 3;
constexpr int kParts = 8;  // The others are subgroups.
constexpr Time kBeginning = sim::kStart + 1s;
constexpr Time kCalm = kBeginning + 10s;  // No fault begins later.

struct Dice {
  std::mt19937_64 engine;
  int below(int limit) { return static_cast<int>(engine() % limit); }
  Duration some_time() {
    constexpr std::array<Duration, 5> kScales = {1us, 100us, 2ms, 20ms, 500ms};
    return kScales.at(below(kScales.size())) * below(100) / 100;
  }
};

// What the ranks have seen of one communicator.
struct Part {
  std::vector<Rank> ranks;
  bool was_given = false;
  bool was_let_go = false;
  std::set<Rank> closers;  // With their first handles, while no fault had struck.
  bool is_closed = false;  // By all, before a barrier of the world.
  std::map<Rank, Sequence> unused;
};

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : seed_(seed), dice_{std::mt19937_64(seed)} {}

  std::optional<std::string> run() {
    const Shape shape{2 + dice_.below(2), 3 + dice_.below(2), true};
    const int nodes = shape.rows * shape.columns;
    const int slots = 1 + dice_.below(2);
    const std::array victims = {dice_.below(nodes), dice_.below(nodes)};
    for (Part& part : parts_) {
      std::set<Rank> ranks;
      for (int count = 1 + dice_.below(4); count > 0; --count) {
        const int node = dice_.below(8) == 0 ? dice_.below(nodes) : victims.at(dice_.below(2));
        ranks.insert(node * slots + dice_.below(slots));
      }
      part.ranks.assign(ranks.begin(), ranks.end());
    }
    sim::Simulation simulation({.first_map = Map(shape),
                                .ranks_per_node = static_cast<engine::Slot>(slots),
                                .merges_wake_ups = dice_.below(2) == 0,
                                .seed = seed_,
                                .jitter = dice_.below(2) * 200us,
                                .delay = dice_.below(2) * 1ms},
                               [this](sim::Process& process) { live(process); });
    const auto strike = [&] {
      if (dice_.below(3) == 0) return break_a_link(simulation, shape);
      has_struck_ = true;
      for (const int victim : victims) {
        if (dice_.below(5) != 0) end(simulation, node_id(victim));
      }
    };
    std::set<int> moments;
    for (int count = dice_.below(4); count > 0; --count) moments.insert(dice_.below(150 * nodes));
    for (const Duration at : {3s, 6s, 9s}) simulation.after(at + dice_.some_time(), strike);
    int moment = 0;
    simulation.observe([&](NodeId, const Event&) {
      const Time now = simulation.now();
      if (now >= kBeginning && now < kCalm && moments.contains(moment++)) strike();
    });
    simulation.after(30s, [&] { simulation.stop(); });
    if (std::optional<std::string> complaint = simulation.run()) return complaint;
    if (std::ssize(finishers_) != nodes * slots) return "some rank never had the last barrier";
    return std::nullopt;
  }

 private:
  void break_a_link(sim::Simulation& simulation, const Shape& shape) {
    const NodeId node = node_id(dice_.below(static_cast<int>(shape.size())));
    const std::optional<NodeId> other = shape.neighbour(node, kDirections.at(dice_.below(4)));
    if (!other) return;
    const Link link{node, *other};
    dice_.below(2) == 0 ? simulation.abort(link) : simulation.stall(link, dice_.some_time());
  }

  void end(sim::Simulation& simulation, NodeId node) {
    dice_.below(2) == 0 ? simulation.kill(node) : simulation.power_off(node);
    simulation.after(dice_.some_time(), [&simulation, node] { simulation.restart(node); });
  }

  void live(sim::Process& process) {
    Communicator world = process.join();
    while (!play(process, world)) world = world.rejoin();
  }

  // Returns false if the rank must rejoin.
  bool play(sim::Process& process, Communicator& world) {
    std::map<int, Communicator> held;
    std::optional<Communicator> all =
        world.rejoined() ? world.reopen("all") : world.duplicate("all").communicator;
    process.sleep(std::max(Duration{}, kBeginning - process.now()));
    if (world.rejoined()) reopen(world, held);
    for (int number = 0; number < kParts && !world.rejoined(); ++number) {
      if (!open(number, world, all.value(), held)) break;
      use(world.rank(), held);
      if (!held.empty() && dice_.below(2) == 0) close_one(world.rank(), held);
      const std::array<Part, kParts> before = parts_;
      if (!world.barrier()) break;
      for (int part = 0; part < kParts; ++part) {
        parts_.at(part).is_closed |= before.at(part).closers.size() == before.at(part).ranks.size();
      }
    }
    use(world.rank(), held);
    process.sleep(std::max(Duration{}, kCalm + 10s - process.now()));
    // A rank that was evicted in its sleep hears of it only now, so the others wait for all.
    for (Outcome last = world.barrier(); !last || std::ssize(last.members()) < world.size();
         last = world.barrier()) {
      if (needs_rejoin(last.error())) return false;
      process.sleep(10ms);
    }
    finishers_.insert(world.rank());
    process.sleep(100s);
    return true;
  }

  // Returns false if a call of the world has failed, as it then has on all.
  bool open(int number, Communicator& world, Communicator& all, std::map<int, Communicator>& held) {
    Part& part = parts_.at(number);
    const bool is_in = std::ranges::count(part.ranks, world.rank()) > 0;
    if (number >= kSplits && !is_in) return true;
    // The other ranks of the first split make a sibling, which lives on.
    const int colour = is_in ? 0 : number == 0 ? 1 : -1;
    all.set_deadline(1s);
    const std::string name = std::to_string(number);
    Split split = number < kSplits ? world.split(name, colour) : all.subgroup(name, part.ranks);
    if (!split.communicator) return number >= kSplits || split.outcome;
    held.emplace(is_in ? number : -1, *split.communicator);
    // A split by colour leaves out the ranks that are absent.
    part.was_given |= is_in && split.communicator->size() == std::ssize(part.ranks);
    return true;
  }

  void use(Rank rank, std::map<int, Communicator>& held) {
    for (auto& [number, communicator] : held) {
      if (number < 0 || parts_.at(number).was_let_go) continue;
      Sequence& unused = parts_.at(number).unused[rank];
      const Sequence sequence = communicator.next_sequence();
      if (sequence < unused) throw std::logic_error(fmt::format("{} repeats a number", number));
      communicator.set_deadline(20ms);
      if (!needs_rejoin(communicator.barrier().error())) unused = sequence + 1;
    }
  }

  void close_one(Rank rank, std::map<int, Communicator>& held) {
    const int number = held.rbegin()->first;
    if (number < 0) return;
    parts_.at(number).was_let_go = true;
    if (!has_struck_) parts_.at(number).closers.insert(rank);
    held.extract(number).mapped().leave();
  }

  void reopen(Communicator& world, std::map<int, Communicator>& held) {
    for (int number = 0; number < kParts; ++number) {
      const Part& part = parts_.at(number);
      if (std::ranges::count(part.ranks, world.rank()) == 0) continue;
      const std::optional<Communicator> found =
          world.reopen((number < kSplits ? "" : "all/") + std::to_string(number));
      if (found) held.emplace(number, *found);
      if (!found && part.was_given && !part.was_let_go)
        throw std::logic_error(fmt::format("{} was lost", number));
      // One that a survivor has yet to finish closing may be given, with its old numbers.
      if (found && part.is_closed && found->next_sequence() >> 32U != 0)
        throw std::logic_error(fmt::format("{} came back", number));
    }
  }

  std::uint64_t seed_;
  Dice dice_;
  std::array<Part, kParts> parts_;
  std::set<Rank> finishers_;
  bool has_struck_ = false;
};

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::uint64_t first = std::stoull(arguments[1]);
  int failures = 0;
  for (std::uint64_t seed = first; seed < first + std::stoull(arguments[2]); ++seed) {
    if (const std::optional<std::string> complaint = Trial(seed).run()) {
      std::cout << "seed " << seed << ": " << *complaint << std::endl;
      ++failures;
    }
  }
  return failures == 0 ? 0 : 1;
}
