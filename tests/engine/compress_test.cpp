// Coded packets: what they save, when nodes leave them out, and that no bit of a result changes.
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>
#include <set>

#include "engine/bundle.hpp"
#include "engine/opcodes.hpp"
#include "sim/random.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using Field = std::vector<double>;
using MakeField = Field (*)(Rank rank, std::size_t count);

// Half is land, some of it with negative zeros.
Field ocean(Rank rank, std::size_t count) {
  Field field(count);
  for (std::size_t i = 0; i < count; ++i) {
    const double land = i % 7 == 0 ? -0.0 : 0.0;
    field[i] = i / 300 % 2 == 0 ? land : 3 + std::sin(rank + static_cast<double>(i) / 1000);
  }
  return field;
}

Field noise(Rank rank, std::size_t count) {
  Field field(count);
  for (std::size_t i = 0; i < count; ++i) field[i] = std::bit_cast<double>(sim::scramble(rank, i));
  return field;
}

Field little_land(Rank rank, std::size_t count) {
  Field field = noise(rank, count);
  for (std::size_t i = 0; i < count; ++i) field[i] = i % 256 < 20 ? 0 : field[i];
  return field;
}

class CountingMemory final : public engine::LocalMemory {
 public:
  std::optional<fabric::Payload> encode(const fabric::Payload& plain) override {
    ++looks;
    looked_at_bytes += plain.size;
    return LocalMemory::encode(plain);
  }
  fabric::Payload decode(fabric::Payload coded, std::size_t most_bytes) override {
    fabric::Payload plain = LocalMemory::decode(std::move(coded), most_bytes);
    buffered_bytes += plain.size;
    decoded += plain.size > 0 ? 1 : 0;
    return plain;
  }
  fabric::Payload decode_to_output(const fabric::Payload& coded, const engine::RankBytes& place,
                                   std::size_t output_size) override {
    fabric::Payload plain = LocalMemory::decode_to_output(coded, place, output_size);
    decoded += plain.size > 0 ? 1 : 0;
    return plain;
  }
  std::size_t decoded = 0;  // Packets.
  std::size_t buffered_bytes = 0;
  std::size_t looks = 0;
  std::size_t looked_at_bytes = 0;
};

struct Job {
  sim::Setup setup{.first_map = Map(Shape{3, 3}), .compresses = true};
  MakeField make = ocean;
  std::size_t count = 200'000;
  bool sums = true;

  Field result;  // Rank 1's.
  Duration time{};
  Statistics total;
  CountingMemory memory;

  void run() {
    setup.memory = &memory;
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      const Field mine = make(process.rank(), count);
      Field all = mine;
      const Time start = process.now();
      EXPECT_TRUE(sums ? world.allreduce(std::span(mine), std::span(all), Op::sum)
                       : world.broadcast(std::span(all), 0));
      time = std::max(time, process.now() - start);
      expect_no_conflict(world);
      const Statistics counted = world.statistics();
      EXPECT_EQ(counted.maps.size(), 1);
      total.plain_bytes += counted.plain_bytes;
      total.sent_bytes += counted.sent_bytes;
      total.resent_bytes += counted.resent_bytes;
      if (process.rank() == 1) result = std::move(all);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
  double share_sent() const {
    return static_cast<double>(total.sent_bytes) / static_cast<double>(total.plain_bytes);
  }
  bool has_bits_of(const Job& other) const {
    return std::ranges::equal(std::as_bytes(std::span(result)),
                              std::as_bytes(std::span(other.result)));
  }
};

sim::Setup uncompressed() { return {.first_map = Map(Shape{3, 3})}; }

TEST(Compress, HalvesTheTimeOfAFieldWithLandAndChangesNoBit) {
  for (const bool sums : {false, true}) {
    Job raw{.setup = uncompressed(), .sums = sums};
    Job coded{.sums = sums};
    raw.run();
    coded.run();
    EXPECT_TRUE(coded.has_bits_of(raw));
    EXPECT_EQ(raw.share_sent(), 1);
    EXPECT_LT(coded.share_sent(), 0.45);
    EXPECT_LT(coded.time, raw.time * 0.55);
  }
}

TEST(Compress, CodesAPacketThatIsPassedOnOnlyOnce) {
  Job job{.sums = false};
  job.run();
  EXPECT_LT(job.memory.looked_at_bytes, 1.1 * job.count * sizeof(double));
}

TEST(Compress, SeldomLooksAtRandomBytesAndSendsThemRaw) {
  Job raw{.setup = uncompressed(), .make = noise, .count = 1'000'000, .sums = false};
  Job job{.make = noise, .count = raw.count, .sums = false};
  raw.run();
  job.run();
  EXPECT_EQ(job.share_sent(), 1);
  EXPECT_EQ(job.time, raw.time);
  EXPECT_LT(job.memory.looked_at_bytes, job.total.plain_bytes / 8);
}

TEST(Compress, LeavesFastLinksAlone) {
  Job job;
  job.setup.speed.bytes_per_second = 1.25e9;
  job.run();
  EXPECT_EQ(job.memory.looks, 0);
}

TEST(Compress, GoesByWhatARealPortCarriesAndNotByItsSetting) {
  for (const double rate : {125e6, 1.25e9}) {
    Job job{.count = 2'000'000};
    job.setup.emulated = false;
    job.setup.forwarding = Forwarding::port;
    job.setup.real_speed = LinkSpeed{rate};
    job.run();
    EXPECT_EQ(job.memory.looks > 0, rate < 1e9);
    EXPECT_EQ(job.share_sent() < 0.6, rate < 1e9);
  }
}

TEST(Compress, GoesOnWhenShortOfCpuOnlyWhileRawBytesWouldFillThePort) {
  for (const bool port_sets_the_pace : {true, false}) {
    Job job{.count = 2'000'000};
    job.setup.is_short_of_cpu = true;
    job.setup.speed.bytes_per_second = 12.5e6;
    if (!port_sets_the_pace) job.setup.jitter = std::chrono::milliseconds(150);
    job.run();
    EXPECT_EQ(job.share_sent() < 0.5, port_sets_the_pace) << job.share_sent();
    EXPECT_EQ(job.share_sent() == 1, !port_sets_the_pace) << job.share_sent();
  }
}

TEST(Compress, GivesUpSmallSavingsWhereSomethingElseThanThePortSetsThePace) {
  for (const bool port_sets_the_pace : {true, false}) {
    Job job{.make = little_land, .count = 4'000'000, .sums = false};
    job.setup.speed.bytes_per_second = 12.5e6;
    if (!port_sets_the_pace) job.setup.jitter = std::chrono::milliseconds(150);
    job.run();
    EXPECT_EQ(job.share_sent() < 0.97, port_sets_the_pace) << job.share_sent();
  }
}

TEST(Compress, NeedsMoreSavedOnAFasterPort) {
  for (const double rate : {125e6, 312e6}) {
    Job job{.make = little_land, .sums = false};
    job.setup.speed.bytes_per_second = rate;
    job.run();
    EXPECT_EQ(job.share_sent() < 1, rate < 2e8) << job.share_sent();
  }
}

// A token bucket passes bursts at any rate, and a host that steals the CPU makes any link seem
// slow.
TEST(Compress, GoesByTheRateThatALinkHasKeptUpAndNotByItsBursts) {
  for (const double lasting : {128e6, 3e9}) {
    Job job{.count = 2'000'000};
    job.setup.emulated = false;
    job.setup.forwarding = Forwarding::port;
    job.setup.real_speed = LinkSpeed{125e6};
    job.setup.measured_rate = [] { return 3e9; };
    job.setup.lasting_rate = lasting;
    job.run();
    EXPECT_EQ(job.memory.looks > 0, lasting < 1e9);
  }
}

// Links check only what they are given, so this stands for a bug in the coder.
TEST(Compress, SendsAPacketThatDoesNotDecodeAgainRaw) {
  Job raw{.setup = uncompressed()};
  raw.run();
  Job job;
  std::vector<std::string> warnings;
  job.setup.warn = [&](std::string_view text) { warnings.emplace_back(text); };
  job.setup.tamper = [turn = std::size_t{0}](fabric::Packet& packet) mutable {
    if (!fabric::has_data(packet) || !engine::is_coded(engine::opcode_of(packet))) return;
    packet.payload = fabric::Payload::copy(packet.payload.bytes());
    const std::span<std::byte> bytes = packet.payload.reuse();
    // Its size, by 2 GiB; its checksum; and a value.
    bytes[std::array<std::size_t, 3>{3, 4, bytes.size() / 2}.at(++turn % 3)] ^= std::byte{0x80};
  };
  job.run();
  EXPECT_TRUE(job.has_bits_of(raw));
  EXPECT_GT(job.total.resent_bytes, job.total.plain_bytes / 3);
  EXPECT_THAT(warnings, testing::Contains(testing::HasSubstr("sent again raw")));
}

TEST(Compress, DecodesABroadcastStraightIntoItsOutput) {
  for (const std::size_t count : {200'000, 400'000}) {  // The longer is streamed.
    Job job{.count = count, .sums = false};
    job.run();
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(job.result)),
                                   std::as_bytes(std::span<const double>(ocean(0, count)))));
    EXPECT_LT(job.memory.buffered_bytes, job.total.plain_bytes / 2);
  }
}

TEST(Compress, StillHasThePlainBytesOfAPacketWhoseOutputWasWrittenOver) {
  engine::LocalMemory memory;
  const Field field = ocean(0, 4000);
  const auto plain = std::as_bytes(std::span(field));
  Field output(field.size());
  const fabric::Payload decoded = memory.decode_to_output(
      memory.encode(fabric::Payload::view(plain)).value(),
      {.address = reinterpret_cast<engine::Address>(output.data()), .size = plain.size()},
      plain.size());
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(output)), plain));
  std::ranges::fill(output, 1);
  EXPECT_TRUE(std::ranges::equal(decoded.bytes(), plain));
}

// Its nodes wake late, so that packets of several channels are ready together.
sim::Setup sharing_cores() {
  return {.first_map = Map(Shape{4, 4}),
          .speed = LinkSpeed{12.5e6},
          .compresses = true,
          .waits_for_cores = true,
          .jitter = std::chrono::milliseconds(3)};
}

TEST(Compress, BundlesPacketsOnlyWhereNodesWaitForCores) {
  for (const bool sums : {false, true}) {
    std::array<std::size_t, 2> packets{};
    for (const bool waits : {false, true}) {
      Job job{.setup = sharing_cores(), .count = 500'000, .sums = sums};
      job.setup.waits_for_cores = waits;
      job.setup.tamper = [&](fabric::Packet& packet) {
        packets.at(waits ? 1 : 0) += fabric::has_data(packet) ? 1 : 0;
        EXPECT_TRUE(waits || !fabric::has_data(packet) ||
                    engine::opcode_of(packet) != engine::Opcode::bundle);
      };
      job.run();
    }
    EXPECT_LT(packets[1], packets[0] * 3 / 4) << sums;
  }
}

// By its number: all of a bundle is lost, its last byte is, or one part does not decode. Returns
// the parts that are then due again.
std::size_t spoil(fabric::Packet& packet, std::size_t number) {
  packet.payload = fabric::Payload::copy(packet.payload.bytes());
  const std::span<std::byte> bytes = packet.payload.reuse();
  const engine::BundleParts parts = engine::unbundle(packet.label, packet.payload);
  const std::size_t part = number / 3 % parts.size();
  if (number % 3 < 2 || !engine::is_coded(engine::opcode_of(parts[part].label))) {
    packet.payload.size = number % 3 == 0 ? 0 : bytes.size() - 1;
    return parts.size();
  }
  bytes[parts[part].payload.offset + 4] ^= std::byte{1};  // Of its checksum.
  return parts.size() - part;
}

TEST(Compress, SendsWhatIsLostOfABundleAgainAndNothingElse) {
  for (const bool sums : {false, true}) {
    Job raw{.setup = sharing_cores(), .count = 500'000, .sums = sums};
    raw.setup.compresses = false;
    raw.run();
    Job job{.setup = sharing_cores(), .count = raw.count, .sums = sums};
    std::size_t bundles = 0;
    std::size_t due_again = 0;
    std::size_t sent_again = 0;
    std::size_t to_decode = 0;
    std::set<std::tuple<NodeId, std::uint32_t, std::uint32_t, std::uint32_t>> seen;
    job.setup.warn = [](std::string_view /*text*/) {};
    job.setup.tamper = [&](fabric::Packet& packet) {
      if (!fabric::has_data(packet) || !packet.route.empty()) return;
      const bool is_bundle = engine::opcode_of(packet) == engine::Opcode::bundle;
      engine::BundleParts parts = is_bundle ? engine::unbundle(packet.label, packet.payload)
                                            : engine::BundleParts{{packet.label, {}}};
      for (const auto& [label, payload] : parts) {
        sent_again +=
            seen.emplace(packet.source, label.sequence, label.tag, label.amount).second ? 0 : 1;
      }
      const std::size_t lost = is_bundle && ++bundles % 2 == 0 ? spoil(packet, bundles / 2) : 0;
      due_again += lost;
      parts.resize(parts.size() - lost);
      to_decode += std::ranges::count_if(parts, [](const engine::BundlePart& part) {
        return engine::is_coded(engine::opcode_of(part.label));
      });
    };
    job.run();
    EXPECT_TRUE(job.has_bits_of(raw));
    EXPECT_GT(bundles, 50);
    EXPECT_EQ(sent_again, due_again);
    EXPECT_EQ(job.memory.decoded, to_decode);  // Nothing is taken that will come again.
  }
}

}  // namespace
}  // namespace gridcast
