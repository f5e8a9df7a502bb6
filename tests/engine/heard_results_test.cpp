// What a spare keeps of the results that it hears, and which spare takes over.
#include "engine/heard_results.hpp"

#include <gtest/gtest.h>

#include "membership/takeover.hpp"
#include "sim/provenance.hpp"

namespace gridcast::engine {
namespace {

struct BareHost final : Host {
  void transmit(Direction /*to*/, fabric::Packet /*packet*/, Time /*needed_by*/) override {}
  void observe(const Event& /*event*/) override {}
  void notify(Slot /*slot*/, Notice /*notice*/) override {}
  Memory& memory() override { return provenance; }
  void warn(std::string_view /*text*/) override {}
  void plan_aside(std::function<void()> /*work*/, std::function<void()> /*hand_over*/) override {}

  sim::Provenance provenance;
};

struct ASparesRecord : testing::Test {
  void hear(Sequence sequence, std::size_t size) { heard.keep({sequence, 0}, heard.open(size)); }

  BareHost host;
  NodeConfig config{.first_map = Map(Shape{1, 2}), .record_bytes = 1000};
  HeardResults heard{config, host};
};

TEST_F(ASparesRecord, DropsItsOldestResultsAtItsBoundAndSaysSo) {
  heard.start_at(3);
  hear(5, 400);
  hear(7, 600);
  EXPECT_EQ(heard.since(), 3);
  hear(8, 1);
  EXPECT_EQ(heard.since(), 6);
  EXPECT_EQ(heard.bytes(), 601);
  EXPECT_EQ(heard.take({5, 0}), nullptr);
  hear(9, 1001);
  EXPECT_EQ(heard.since(), 10);
  EXPECT_EQ(heard.bytes(), 0);
}

TEST_F(ASparesRecord, FreesWhatASaveOutdatesAndWhatIsTaken) {
  for (Sequence sequence = 1; sequence <= 4; ++sequence) hear(sequence, 100 + sequence);
  heard.drop_before(2);
  EXPECT_EQ(heard.bytes(), 309);
  EXPECT_EQ(heard.take({3, 0})->size(), 103);
  EXPECT_EQ(heard.bytes(), 104);
  heard.forget();
  EXPECT_EQ(heard.since(), std::nullopt);
  EXPECT_EQ(heard.bytes(), 0);
}

TEST_F(ASparesRecord, GivesBackSimulatedBytesThatCameInAnyOrder) {
  sim::Provenance& memory = host.provenance;
  const std::span<std::byte> input = memory.reserve(900);
  const std::span<std::byte> output = memory.reserve(500);
  memory.fill(input, 7);
  const auto result = heard.open(input.size());
  for (const std::size_t offset : {600, 0, 300}) {
    const Payload piece = memory.read(0, reinterpret_cast<Address>(&input[offset]), 300);
    result->write(0, HeardResult::kAddress + offset, piece, input.size());
  }
  memory.write(0, reinterpret_cast<Address>(output.data()),
               result->read(0, HeardResult::kAddress + 250, output.size()), output.size());
  EXPECT_TRUE(memory.holds(output, sim::mark(7), 250));
}

// The last column of 3x4 is spare.
Holders::Moves moves_after(membership::Decision decision, const membership::HeardSince& since) {
  Map map(Shape{3, 4});
  map.set_holders(Holders({node_id(3), node_id(7), node_id(11)}));
  membership::give_out_ranks(decision, map, {}, {}, since);
  return decision.moves;
}

TEST(ATakeover, PrefersTheSpareThatHasListenedLongestToTheNearest) {
  const auto home = node_id(2);
  EXPECT_EQ(moves_after({.dead = {home}}, {{node_id(3), 9}, {node_id(7), 4}}).at(home), node_id(7));
  EXPECT_EQ(moves_after({.dead = {home}}, {{node_id(3), 4}, {node_id(7), 4}}).at(home), node_id(3));
}

TEST(ATakeover, PrefersAListenerToARestartedHome) {
  const auto home = node_id(2);
  EXPECT_EQ(moves_after({.admitted = {home}}, {{node_id(11), 4}}).at(home), node_id(11));
  EXPECT_TRUE(moves_after({.admitted = {home}}, {}).empty());
}

TEST(ATakeover, UsesEverySpareIfTooFewHaveListened) {
  const Holders::Moves expected = {{node_id(2), node_id(3)}, {node_id(6), node_id(7)}};
  EXPECT_EQ(moves_after({.dead = {node_id(2), node_id(6)}}, {{node_id(11), 4}}), expected);
}

}  // namespace
}  // namespace gridcast::engine
