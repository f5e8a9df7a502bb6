// No side has a majority for a while, and then the nodes come back one by one.
#include <random>

#include "scenario.hpp"

namespace gridcast::faults {
namespace {

constexpr Duration kBegins = 1s;

// Its ranks make barriers until well after the last fault.
class Outage {
 public:
  Outage(const Shape& shape, std::uint64_t seed)
      : map_(shape),
        order_(map_.live_nodes()),
        simulation_({.first_map = map_, .seed = seed}, run) {
    std::ranges::shuffle(order_, std::mt19937(seed));
    simulation_.observe([this](NodeId /*node*/, const Event& event) {
      if (event.kind == EventKind::installed && event.number < map_.live_count() && !shrank_at_)
        shrank_at_ = simulation_.now() - sim::kStart;
    });
  }

  sim::Simulation& simulation() { return simulation_; }

  // All ports fail for `length`. They then come back in a random order, `apart` from each other.
  void fail_ports(Duration length, Duration apart) {
    for (std::size_t later = 0; later < order_.size(); ++later) {
      for (std::size_t earlier = 0; earlier < later; ++earlier) {
        if (!map_.shape().direction(order_[earlier], order_[later])) continue;
        const Link link(order_[earlier], order_[later]);
        simulation_.after(kBegins, [this, link] { simulation_.cut(link); });
        simulation_.after(kBegins + length + apart * later,
                          [this, link] { simulation_.heal(link); });
      }
    }
  }

  // When a map first lacked a node, if any did.
  std::optional<Duration> play() {
    EXPECT_EQ(simulation_.run(), std::nullopt);
    return shrank_at_;
  }

 private:
  static void run(sim::Process& process) {
    Communicator world = process.join();
    for (int call = 0; call < 40 && !needs_rejoin(world.barrier().error()); ++call)
      process.sleep(250ms);
  }

  Map map_;
  std::vector<NodeId> order_;
  std::optional<Duration> shrank_at_;
  sim::Simulation simulation_;
};

void expect_no_eviction(Duration length, Duration apart) {
  for (const bool wraps : {true, false}) {
    for (std::uint64_t seed = 0; seed < 3; ++seed) {
      Outage outage({5, 5, wraps}, seed);
      outage.fail_ports(length, apart);
      EXPECT_FALSE(outage.play()) << "seed " << seed << (wraps ? " on a torus" : " on a mesh");
    }
  }
}

TEST(Outages, EvictNobodyIfAllPortsReturnWithinTheTimeout) {
  for (const Duration apart : {0ms, 20ms, 150ms}) expect_no_eviction(5s, apart);
}

// Most links are back before they have fallen, so no survey finds that the majority was gone.
TEST(Outages, ThatEndJustAsTheTimeoutPassesEvictNobody) { expect_no_eviction(2500ms, 30ms); }

TEST(Outages, EvictNobodyIfMostNodesPauseAndOneWakesLate) {
  Outage outage({4, 4}, 0);
  outage.simulation().after(kBegins, [&] {
    for (const int node : {0, 2, 3, 7, 8, 10, 11, 12, 13, 14})
      outage.simulation().pause(node_id(node), 5s);
    outage.simulation().pause(node_id(5), 6s);  // All its neighbours stay awake.
  });
  EXPECT_FALSE(outage.play());
}

TEST(Outages, LeaveANodeThatStaysAwayOneTimeoutFromTheMajoritysReturn) {
  Outage outage({4, 4}, 0);
  outage.fail_ports(5s, 0s);
  outage.simulation().after(kBegins + 1s, [&] { outage.simulation().power_off(node_id(5)); });
  const Duration waited = outage.play().value_or(0s) - kBegins - 5s;
  EXPECT_GE(waited, 3s);
  EXPECT_LT(waited, 4s);
}

}  // namespace
}  // namespace gridcast::faults
