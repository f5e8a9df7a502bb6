#include "sim/simulation.hpp"

#include <gmock/gmock.h>

#include "sim/provenance.hpp"

namespace gridcast::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Optional;

TEST(Simulation, ReportsAHangWithWhatEachNodeWaitsFor) {
  Simulation simulation({.first_map = Map({1, 2}), .patience = 5s}, [](Process& process) {
    Communicator world = process.join();
    if (world.rank() == 1) process.sleep(1h);
    (void)world.barrier();
  });
  EXPECT_THAT(simulation.run(), Optional(HasSubstr("node 0: epoch 1; world 0 (barrier")));
}

TEST(Simulation, ReportsAnExceptionThatLeavesAProgram) {
  Simulation simulation({.first_map = Map()},
                        [](Process&) { throw std::runtime_error("oh dear"); });
  EXPECT_THAT(simulation.run(), Optional(HasSubstr("rank 0 threw: oh dear")));
}

TEST(Simulation, APauseHoldsANodesRanksAndAKillUnwindsThem) {
  const auto held = std::make_shared<int>();
  std::vector<Duration> woke;
  Simulation simulation({.first_map = Map({1, 2})}, [&](Process& process) {
    const std::vector copies(1, held);
    process.sleep(1s);
    if (process.rank() == 0) woke.push_back(process.now() - kStart);
  });
  simulation.after(500ms, [&] { simulation.pause(node_id(0), 2500ms); });
  simulation.after(1ms, [&] { simulation.restart(node_id(1)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(woke, testing::ElementsAre(3s));
  EXPECT_EQ(held.use_count(), 1);
}

class ProvenanceOfSums : public testing::Test {
 protected:
  fabric::Payload input(std::uint64_t name, std::size_t offset = 0) {
    const std::span<std::byte> buffer = memory.reserve(kSize + offset);
    memory.fill(buffer, name);
    return memory.read(0, reinterpret_cast<engine::Address>(buffer.data() + offset), kSize);
  }
  fabric::Payload sum(const fabric::Payload& left, const fabric::Payload& right) {
    return memory.combine(0, {}, left, right);
  }
  void write(const fabric::Payload& payload, std::size_t at = 0) {
    memory.write(0, reinterpret_cast<engine::Address>(output.data() + at), payload, 0);
  }

  static constexpr std::size_t kSize = 1UL << 32U;
  Provenance memory;
  std::span<std::byte> output = memory.reserve(kSize);
};

TEST_F(ProvenanceOfSums, ShowsALostADoubledOrAShiftedInput) {
  const std::uint64_t both = mark(1) + mark(2);
  write(sum(input(1), input(2)));
  EXPECT_TRUE(memory.holds(output, both, 0));
  for (const auto& wrong : {input(1), sum(sum(input(1), input(2)), input(2)),
                            sum(input(1), input(2, 8)), sum(input(1, 8), input(2, 8))}) {
    write(wrong);
    EXPECT_FALSE(memory.holds(output, both, 0));
  }
}

TEST_F(ProvenanceOfSums, ShowsTheOrderOfCombining) {
  write(sum(sum(input(1), input(2)), input(3)));
  const std::uint64_t digest = memory.digest(output);
  write(sum(input(1), sum(input(2), input(3))));
  EXPECT_NE(memory.digest(output), digest);
}

TEST_F(ProvenanceOfSums, ShowsOneByteThatWasNeverWritten) {
  const fabric::Payload whole = input(1);
  write(whole.slice(101, kSize - 101), 101);
  write(whole.slice(0, 100));
  EXPECT_FALSE(memory.holds(output, mark(1), 0));
  write(whole.slice(100, 1), 100);
  EXPECT_TRUE(memory.holds(output, mark(1), 0));
  EXPECT_EQ(memory.runs(output).size(), 1U);
}

}  // namespace
}  // namespace gridcast::sim
