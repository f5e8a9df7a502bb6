#include <gmock/gmock.h>

#include <thread>

#include "sim/provenance.hpp"
#include "sim/simulation.hpp"

namespace gridcast::sim {
namespace {

using namespace std::chrono_literals;

// Hashes of all that each node sent and each rank saw, with its time.
struct Trace {
  std::vector<std::uint64_t> packets;
  std::vector<std::uint64_t> outcomes;
  bool operator==(const Trace&) const = default;
};

struct Played {
  Trace trace;
  std::size_t sent_by_other_threads = 0;
};

// Ranks start unevenly and go on after a failure. Their sums meet at ports from several sides.
Played play(Shape shape, std::size_t threads, const std::function<void(Simulation&)>& strike) {
  constexpr std::size_t kBytes = 8 << 20;
  Provenance memory;
  Trace trace{std::vector<std::uint64_t>(shape.size()), std::vector<std::uint64_t>(shape.size())};
  std::atomic<std::size_t> sent_by_other_threads = 0;
  const auto watch = [&, main = std::this_thread::get_id()](NodeId node, Direction link,
                                                            const fabric::Packet& packet) {
    std::uint64_t& hash = trace.packets[index(node)];
    hash = scramble(hash, index(link), packet.head.time_since_epoch().count(), packet.acknowledged,
                    packet.label.amount, index(packet.source), packet.payload.size);
    if (std::this_thread::get_id() != main) ++sent_by_other_threads;
  };
  const auto program = [&](Process& process) {
    Communicator world = process.join();
    const std::span<std::byte> input = memory.reserve(kBytes);
    const std::span<std::byte> output = memory.reserve(kBytes);
    std::uint64_t& hash = trace.outcomes[process.rank()];
    for (const Collective collective : {Collective::allreduce, Collective::broadcast,
                                        Collective::reduce, Collective::allreduce}) {
      process.sleep(process.rank() % 3 * 70us);
      memory.fill(input, process.rank());
      const bool is_in_place = collective == Collective::broadcast;
      const Outcome outcome = world.run({.collective = collective,
                                         .input = input,
                                         .output = is_in_place ? input : output,
                                         .type = Type::f64});
      hash = scramble(hash, outcome ? 1 : 0, process.now().time_since_epoch().count(),
                      memory.digest(input), memory.digest(output));
    }
  };
  Simulation simulation(
      {.first_map = Map(shape), .threads = threads, .memory = &memory, .watch = watch}, program);
  strike(simulation);
  EXPECT_EQ(simulation.run(), std::nullopt);
  return {trace, sent_by_other_threads};
}

void expect_the_same_on_threads(Shape shape, const std::function<void(Simulation&)>& strike) {
  const Played on_threads = play(shape, 3, strike);
  EXPECT_EQ(on_threads.trace, play(shape, 1, strike).trace);
  EXPECT_GT(on_threads.sent_by_other_threads, 1000);
}

TEST(SimulationOnThreads, SendsEveryPacketAsOneThreadDoes) {
  expect_the_same_on_threads({6, 5}, [](Simulation&) {});
}

TEST(SimulationOnThreads, MeetsADeathACutAndAPauseAsOneThreadDoes) {
  expect_the_same_on_threads({5, 6}, [](Simulation& simulation) {
    simulation.after(30ms, [&] { simulation.pause(node_id(3), 20ms); });
    simulation.after(90ms, [&] { simulation.kill(node_id(14)); });
    simulation.after(200ms, [&] { simulation.cut({node_id(1), node_id(2)}); });
  });
}

TEST(SimulationOnThreads, UsesOneThreadOnceLinksDrawWhichPacketsToDamage) {
  const auto strike = [](Simulation& simulation) {
    simulation.corrupt({node_id(0), node_id(1)}, 0.01);
  };
  const Played on_threads = play({3, 4}, 3, strike);
  EXPECT_EQ(on_threads.trace, play({3, 4}, 1, strike).trace);
  EXPECT_EQ(on_threads.sent_by_other_threads, 0);
}

TEST(SimulationOnThreads, RefusesToGoOnIfANodeIsKilledBesideTheThreadsWork) {
  const auto strike = [](Simulation& simulation) {
    simulation.observe([&simulation](NodeId node, const Event& event) {
      if (event.kind == EventKind::link_down) simulation.kill(node);
    });
    simulation.after(30ms, [&] { simulation.cut({node_id(1), node_id(2)}); });
  };
  EXPECT_THROW(play({3, 4}, 3, strike), RanAhead);
}

}  // namespace
}  // namespace gridcast::sim
