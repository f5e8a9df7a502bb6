#include "transport/connection.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <cstring>
#include <fstream>
#include <random>
#include <set>

#include "base/codec.hpp"
#include "bootstrap/job_config.hpp"
#include "engine/bundle.hpp"
#include "plain_sockets.hpp"
#include "transport/frame_stream.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;
using base::Bytes;
using fabric::Packet;
using fabric::Payload;

Packet numbered_packet(std::uint32_t number, std::size_t size) {
  Packet packet{.kind = fabric::Kind::data,
                .number = number,
                .head = Time(1s),
                .tail = Time(2s),
                .label = {.tag = ~number},
                .route = Route(Direction::west, number % 200)};
  std::span<std::byte> bytes;
  packet.payload = Payload::allocate(size, bytes);
  for (std::size_t at = 0; at < size; ++at) bytes[at] = std::byte(at * 7 + at / 251 + number);
  return packet;
}

bool same(const Packet& a, const Packet& b) {
  return a.number == b.number && a.label.tag == b.label.tag && a.route == b.route &&
         a.tail == b.tail && std::ranges::equal(a.payload.bytes(), b.payload.bytes());
}

base::Bytes frame_of(transport::FrameWriter& writer, const Packet& packet, Time origin = {}) {
  base::Bytes bytes;
  const Payload rest = writer.append(packet, origin, bytes);
  std::ranges::copy(rest.bytes(), std::back_inserter(bytes));
  return bytes;
}

std::vector<Packet> parse(const transport::FrameKey& key, std::span<const std::byte> stream,
                          std::size_t step, Time origin = {}) {
  transport::FrameReader reader(key);
  std::vector<Packet> packets;
  while (!stream.empty() && !reader.broken()) {
    const std::span<std::byte> space = reader.space();
    const std::size_t count = std::min({step, space.size(), stream.size()});
    std::memcpy(space.data(), stream.data(), count);
    stream = stream.subspan(count);
    reader.filled(count);
    while (auto packet = reader.next(origin)) packets.push_back(*packet);
  }
  return packets;
}

class Frames : public testing::TestWithParam<bool> {
 protected:
  transport::FrameKey key_{config::random_digest(), GetParam()};
  transport::FrameWriter writer_{key_};
};

TEST_P(Frames, SurviveAnyCutOfTheStream) {
  std::vector<Packet> sent;
  base::Bytes stream;
  for (const std::size_t size : {0, 1, 5000, 8, 70000, 70000, 0, 4008, 2000000, 3}) {
    const base::Bytes frame =
        frame_of(writer_, sent.emplace_back(numbered_packet(sent.size() * 37, size)));
    stream.insert(stream.end(), frame.begin(), frame.end());
  }
  for (const std::size_t step : {1, 7, 88, 4096, 1 << 30}) {
    EXPECT_TRUE(std::ranges::equal(parse(key_, stream, step), sent, same)) << step;
  }
}

TEST_P(Frames, NoFlippedBitGetsThrough) {
  const base::Bytes frame = frame_of(writer_, numbered_packet(70, 300));
  for (std::size_t bit = 0; bit < frame.size() * 8; ++bit) {
    base::Bytes flipped = frame;
    flipped[bit / 8] ^= std::byte(1 << bit % 8);
    EXPECT_TRUE(parse(key_, flipped, flipped.size()).empty()) << bit;
  }
}

TEST_P(Frames, AreGoodOnlyInTheirOwnPlaceAndUnderTheirOwnKey) {
  std::array<base::Bytes, 3> frames;
  for (base::Bytes& frame : frames) frame = frame_of(writer_, numbered_packet(0, 100));
  const auto count_accepted = [&](const transport::FrameKey& key,
                                  std::initializer_list<int> order) {
    base::Bytes stream;
    for (const int at : order) std::ranges::copy(frames.at(at), std::back_inserter(stream));
    return parse(key, stream, stream.size()).size();
  };
  EXPECT_EQ(count_accepted(key_, {0, 1, 2}), 3);
  EXPECT_EQ(count_accepted(key_, {0, 0, 1}), 1);
  EXPECT_EQ(count_accepted(key_, {0, 2, 1}), 1);
  EXPECT_EQ(count_accepted(key_, {1, 2}), 0);
  EXPECT_EQ(count_accepted({config::random_digest(), key_.encrypt}, {0, 1, 2}), 0);
}

TEST_P(Frames, TimesMoveToTheReceiversClock) {
  const base::Bytes frame = frame_of(writer_, numbered_packet(0, 8), Time(1500ms));
  const auto got = parse(key_, frame, 1000, Time(100s));
  EXPECT_EQ(got.at(0).head, Time(99500ms));
  EXPECT_EQ(got.at(0).tail, Time(100500ms));
}

INSTANTIATE_TEST_SUITE_P(Both, Frames, testing::Bool(),
                         [](const auto& test) { return test.param ? "encrypted" : "signed"; });

TEST(Waits, AreNeverCutShortAndGrowByAQuarterAtMost) {
  const Time now(123456789ns);
  for (Duration wait = 1ns; wait < 1h; wait = wait * 3 / 2 + 1ns) {
    const Duration rounded = os::round_up_wait(now + wait, now) - now;
    EXPECT_GE(rounded, wait);
    EXPECT_LE(rounded, wait + std::min<Duration>(wait / 4, 525us));
  }
}

transport::ShmRingFiles duplicate(const transport::ShmRingFiles& files) {
  return {os::Descriptor(dup(files.memory.get())), os::Descriptor(dup(files.timer.get())),
          os::Descriptor(dup(files.wake_fd.get()))};
}

class Connections : public testing::TestWithParam<std::string> {
 protected:
  Connections() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    transport::PeerSocket near{os::Descriptor(ends[0]), 0, transport::ShmRingFiles::make()};
    transport::PeerSocket far{os::Descriptor(ends[1]), 0, transport::ShmRingFiles::make(),
                              duplicate(near.own)};
    near.neighbours = duplicate(far.own);
    near.outgoing_key = far.incoming_key = {config::random_digest(), GetParam() == "encrypted"};
    const auto make = [](transport::PeerSocket line, os::Poller& poller) {
      return GetParam() == "memory" ? transport::make_memory_connection(std::move(line), poller)
                                    : transport::make_tcp_connection(std::move(line), poller);
    };
    sender_ = make(std::move(near), sender_poller_);
    receiver_ = make(std::move(far), receiver_poller_);
  }

  // False once the receiver finds the line broken.
  bool carry() {
    std::vector<Packet> none;
    if (sender_) {
      sender_->settle(kNever);
      sender_poller_.wait(Time());
      sender_->receive(none);
    }
    receiver_poller_.wait(Time());
    return receiver_->receive(received_);
  }

  os::Poller sender_poller_;
  os::Poller receiver_poller_;
  std::unique_ptr<transport::Connection> sender_;
  std::unique_ptr<transport::Connection> receiver_;
  std::vector<Packet> received_;
};

TEST_P(Connections, CarryABurstInOrderWhileTheReceiverKeepsEveryPacket) {
  std::mt19937 random(1);
  std::vector<Packet> sent;
  for (std::uint32_t number = 0; number < 600; ++number) {
    const bool longest = number % 200 == 199;
    sent.push_back(numbered_packet(
        number, longest ? fabric::kMaxPayloadBytes : random() % (1 << random() % 20)));
    sender_->send(sent.back(), Time(), false);
    if (number < 300 && number % 5 == 0) carry();
  }
  for (int round = 0; round < 100000 && received_.size() < sent.size(); ++round)
    ASSERT_TRUE(carry());
  EXPECT_TRUE(std::ranges::equal(received_, sent, same));
}

TEST_P(Connections, CarryABundleWhateverTheSizesOfItsParts) {
  std::mt19937 random(1);
  const auto bundle_of = [](std::uint32_t number, const std::array<std::size_t, 3>& sizes) {
    engine::BundleParts parts;
    for (const std::size_t size : sizes)
      parts.push_back({{}, numbered_packet(number, size).payload});
    Packet packet = numbered_packet(number, 0);
    packet.payload = engine::bundle(std::move(parts)).payload;
    return packet;
  };
  std::vector<Packet> expected;
  for (std::uint32_t number = 0; number < 200; ++number) {
    std::array<std::size_t, 3> sizes{};
    std::ranges::generate(sizes, [&] { return random() % (1 << random() % 16); });
    expected.push_back(bundle_of(number, sizes));
    sender_->send(bundle_of(number, sizes), Time(), false);
  }
  for (int round = 0; round < 100000 && received_.size() < expected.size(); ++round)
    ASSERT_TRUE(carry());
  EXPECT_TRUE(std::ranges::equal(received_, expected, same));
}

// No credit bounds it. The tests of a fast port send this much at once, and neighbours pass it on.
TEST_P(Connections, HoldPaddingInLittleMemoryAndInItsPlace) {
  constexpr std::uint32_t kPackets = 8192;
  const auto resident_bytes = [] {
    std::size_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages >> pages;
    return static_cast<double>(pages * ::sysconf(_SC_PAGESIZE));
  };
  std::vector<Packet> sent(
      kPackets, {.kind = fabric::Kind::padding, .payload = Payload::copy(Bytes(16 << 10))});
  for (std::uint32_t at = 0; at < kPackets; at += 1000) sent[at] = numbered_packet(at, at);
  const double before = resident_bytes();
  for (const Packet& packet : sent) sender_->send(packet, Time(), false);
  EXPECT_LT(resident_bytes() - before, 48 << 20);
  for (int round = 0; round < 100000 && received_.size() < kPackets; ++round) ASSERT_TRUE(carry());
  EXPECT_TRUE(std::ranges::equal(received_, sent, same));
  std::set<const std::byte*> payloads;
  for (const Packet& packet : received_) {
    if (packet.kind == fabric::Kind::padding) payloads.insert(packet.payload.bytes().data());
  }
  EXPECT_EQ(payloads.size(), 1U);
}

TEST_P(Connections, KeepNoViewOfACallersBuffer) {
  const Packet original = numbered_packet(0, 1 << 20);
  base::Bytes buffer(original.payload.bytes().begin(), original.payload.bytes().end());
  Packet viewing = original;
  viewing.payload = Payload::view(buffer);
  for (int copies = 0; copies < 40; ++copies) sender_->send(viewing, Time(), false);
  std::ranges::fill(buffer, std::byte{0});
  while (received_.size() < 40) ASSERT_TRUE(carry());
  EXPECT_TRUE(same(received_.back(), original));
}

TEST_P(Connections, BreakAtACorruptPacket) {
  sender_->send(numbered_packet(0, 5000), Time(), false);
  sender_->send(numbered_packet(1, 5000), Time(), true);
  sender_->send(numbered_packet(2, 5000), Time(), false);
  EXPECT_FALSE(carry());
  EXPECT_EQ(received_.size(), 1);
}

// Shared memory checks such a packet only when the node is about to use it.
TEST_P(Connections, BreakAtCorruptDataThatIsNotDueYet) {
  for (const bool corrupt : {false, true}) {
    Packet packet = numbered_packet(0, 50000);
    packet.tail = os::clock_now() + 1h;
    sender_->send(packet, Time(), corrupt);
  }
  const bool sound_at_first = carry();
  const auto intact = [](const Packet& packet) { return packet.payload.block->is_intact(); };
  EXPECT_EQ(std::ranges::count_if(received_, intact), 1);
  EXPECT_TRUE(intact(received_.at(0)));
  if (!sound_at_first) return;
  EXPECT_EQ(receiver_->settle(kNever), Time());
  EXPECT_FALSE(carry());
}

TEST_P(Connections, DeliverWhatADyingSenderHadSent) {
  sender_->send(numbered_packet(0, 10), Time(), false);
  sender_->settle(kNever);
  sender_.reset();
  EXPECT_FALSE(carry() && carry());
  EXPECT_EQ(received_.size(), 1);
}

TEST_P(Connections, WakeASleepingReceiverForTheMostUrgentPacket) {
  ASSERT_EQ(receiver_->settle(kNever), kNever);
  for (const Duration patience : {Duration(1h), Duration(2ms), Duration(2h)}) {
    sender_->send(numbered_packet(0, 10), os::clock_now() + patience, false);
    sender_->settle(kNever);
  }
  receiver_poller_.wait(kNever);
  receiver_->receive(received_);
  EXPECT_EQ(received_.size(), 3);
}

TEST_P(Connections, BringWhatFollowsAnEarlyPacketWhetherTheReceiverWakesSoonOrNever) {
  Packet early = numbered_packet(0, 5000);
  early.head = os::clock_now();
  early.tail = early.head + 1h;
  for (const Duration sleep : {Duration(1h), Duration(1ms), Duration(1h)}) {
    const std::size_t before = received_.size();
    sender_->send(early, Time(), false);
    sender_->settle(kNever);
    while (received_.size() == before) {
      receiver_poller_.wait(receiver_->settle(os::clock_now() + sleep));
      ASSERT_TRUE(receiver_->receive(received_));
    }
  }
  EXPECT_EQ(received_.size(), 3);
}

// It sleeps through most of a long frame. Here the read that ends the frame just fills its buffer.
TEST(TcpConnection, WakesForAShortFrameAfterALongOne) {
  const transport::FrameKey key{config::random_digest(), false};
  transport::FrameWriter writer(key);
  base::Bytes stream = frame_of(writer, numbered_packet(0, 30000));
  std::ranges::copy(frame_of(writer, numbered_packet(0, 8000)), std::back_inserter(stream));
  constexpr std::size_t kStart = 1000;
  transport::FrameReader twin(key);
  std::memcpy(twin.space().data(), stream.data(), kStart);
  twin.filled(kStart);
  ASSERT_FALSE(twin.next({}));
  const std::size_t full = kStart + twin.space().size();
  ASSERT_LT(full, stream.size());

  config::HostPort address{"127.0.0.1"};
  const os::Descriptor listener = bootstrap::listen_on(address);
  const os::Descriptor sender = dial(address);
  os::Poller poller;
  const auto receiver = transport::make_tcp_connection(
      {.socket = os::Descriptor(accept(listener.get(), nullptr, nullptr)), .incoming_key = key},
      poller);
  std::vector<Packet> received;
  std::size_t sent = 0;
  for (const std::size_t end : {kStart, full, stream.size()}) {
    say(sender, std::string(reinterpret_cast<const char*>(&stream[sent]), end - sent));
    sent = end;
    poller.wait(os::clock_now() + 5s);
    ASSERT_TRUE(receiver->receive(received));
  }
  EXPECT_EQ(received.size(), 2);
}

// Behind a port that crawls, nothing else shows for seconds that the neighbour is there.
TEST(TcpConnection, CountsTheBytesOfAFrameThatItSleepsThrough) {
  const transport::FrameKey key{config::random_digest(), false};
  transport::FrameWriter writer(key);
  const base::Bytes frame = frame_of(writer, numbered_packet(0, 30000));
  const std::string stream(reinterpret_cast<const char*>(frame.data()), frame.size());
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const os::Descriptor sender(ends[0]);
  os::Poller poller;
  const auto receiver = transport::make_tcp_connection(
      {.socket = os::Descriptor(ends[1]), .incoming_key = key}, poller);
  std::vector<Packet> received;
  say(sender, stream.substr(0, 1000));
  poller.wait(os::clock_now() + 5s);
  ASSERT_TRUE(receiver->receive(received));
  EXPECT_EQ(receiver->bytes_arriving(), 1000);
  say(sender, stream.substr(1000, 2000));
  EXPECT_EQ(receiver->bytes_arriving(), 3000);
}

INSTANTIATE_TEST_SUITE_P(All, Connections, testing::Values("tcp", "encrypted", "memory"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace gridcast::runtime
