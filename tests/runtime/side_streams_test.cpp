#include "transport/side_streams.hpp"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <future>
#include <random>

#include "hand_started_job.hpp"
#include "runtime/fast_link_watch.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;
using fabric::Packet;
using testing::Each;
using testing::StartsWith;
using transport::IncomingStream;
using transport::OutgoingStream;
using transport::SideStream;

std::array<transport::PeerSocket, 2> connected_ends(bool encrypt) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const transport::FrameKey key{config::random_digest(), encrypt};
  return {transport::PeerSocket{.socket = os::Descriptor(ends[0]), .outgoing_key = key},
          transport::PeerSocket{.socket = os::Descriptor(ends[1]), .incoming_key = key}};
}

// The parameter says whether frames are encrypted.
class SideStreams : public testing::TestWithParam<bool> {
 protected:
  SideStreams() {
    auto [near, far] = connected_ends(GetParam());
    sender_ = transport::make_tcp_connection(std::move(near), sender_poller_);
    receiver_ = transport::make_tcp_connection(std::move(far), receiver_poller_);
  }

  void add_stream() {
    auto [near, far] = connected_ends(GetParam());
    const auto outgoing = add_outgoing(std::move(near));
    add_incoming(std::move(far));
    while (!outgoing->is_ready()) std::this_thread::sleep_for(1ms);
  }

  std::shared_ptr<OutgoingStream> add_outgoing(transport::PeerSocket near) {
    auto outgoing =
        SideStream::open<OutgoingStream>(std::move(near), sender_threads_.start(streams_++));
    sender_->add(outgoing);
    return outgoing;
  }

  // The receiver has fewer threads than streams.
  void add_incoming(transport::PeerSocket far) {
    receiver_->add(
        SideStream::open<IncomingStream>(std::move(far), receiver_threads_.start(streams_ % 2)));
  }

  // From a buffer that is overwritten as soon as a caller's may be.
  void send(std::size_t size, bool is_bulk, bool corrupt = false) {
    const auto number = static_cast<std::uint32_t>(sizes_.size());
    buffer_.assign(size, std::byte(number));
    sender_->send({.kind = fabric::Kind::data,
                   .is_bulk = is_bulk,
                   .number = number,
                   .payload = fabric::Payload::view(buffer_)},
                  Time(), corrupt);
    sender_threads_.let_go_of_buffers();
    std::ranges::fill(buffer_, std::byte(number + 1));
    sizes_.push_back(size);
  }

  // False once the receiver finds the connection broken.
  bool carry() {
    if (std::vector<Packet> none; sender_) {
      sender_->settle(kNever);
      sender_poller_.wait(Time());
      sender_->receive(none);
    }
    receiver_poller_.wait(receiver_->settle(os::clock_now() + 1ms));
    return receiver_->receive(received_);
  }

  void expect_received_in_order() const {
    for (std::uint32_t number = 0; number < received_.size(); ++number) {
      ASSERT_EQ(received_[number].number, number);
      ASSERT_TRUE(std::ranges::equal(received_[number].payload.bytes(),
                                     base::Bytes(sizes_.at(number), std::byte(number))));
    }
  }

  os::Poller sender_poller_;
  os::Poller receiver_poller_;
  transport::LinkThreads sender_threads_{sender_poller_};
  transport::LinkThreads receiver_threads_{receiver_poller_};
  fabric::ThreadNumber streams_ = 0;
  std::unique_ptr<transport::Connection> sender_;
  std::unique_ptr<transport::Connection> receiver_;
  base::Bytes buffer_;
  std::vector<std::size_t> sizes_;
  std::vector<Packet> received_;
};

TEST_P(SideStreams, KeepTheOrderOfAllPacketsWhileMoreStreamsOpen) {
  std::mt19937 random(1);
  for (int packet = 0; packet < 600; ++packet) {
    if (packet % 150 == 100) add_stream();
    send(random() % (1 << random() % 20), random() % 3 > 0);
    if (random() % 8 == 0) {
      ASSERT_TRUE(carry());
    }
  }
  while (received_.size() < sizes_.size()) ASSERT_TRUE(carry());
  expect_received_in_order();
}

TEST_P(SideStreams, BreakTheConnectionAtADamagedFrameAndGiveNothingAfterIt) {
  add_stream();
  add_stream();
  for (int packet = 0; packet < 12; ++packet) send(200'000, packet % 3 > 0, packet == 4);
  while (carry()) ASSERT_LT(received_.size(), sizes_.size());
  EXPECT_LE(received_.size(), 4);
  expect_received_in_order();
}

TEST_P(SideStreams, BreakTheConnectionWhenOneEndsWithAFrameLost) {
  add_stream();
  auto [near, black_hole] = connected_ends(GetParam());
  auto [silent, far] = connected_ends(GetParam());
  const auto outgoing = add_outgoing(std::move(near));
  add_incoming(std::move(far));
  ASSERT_EQ(::send(black_hole.socket.get(), "!", 1, 0), 1);
  while (!outgoing->is_ready()) std::this_thread::sleep_for(1ms);
  while (outgoing->waiting_bytes() == 0) send(150'000, true);
  send(8, false);
  silent = {};
  while (carry()) ASSERT_LT(received_.size(), sizes_.size());
  expect_received_in_order();
}

TEST_P(SideStreams, BreakTheConnectionAtAWriterWhoseIdleStreamHangsUp) {
  auto [near, far] = connected_ends(GetParam());
  const auto outgoing = add_outgoing(std::move(near));
  ASSERT_EQ(::send(far.socket.get(), "!", 1, 0), 1);
  while (!outgoing->is_ready()) std::this_thread::sleep_for(1ms);
  far = {};
  const Time latest = os::clock_now() + 60s;
  while (sender_->receive(received_)) {
    ASSERT_LT(os::clock_now(), latest);
    sender_poller_.wait(latest);
  }
}

TEST_P(SideStreams, ShowLifeForAWhileIfHellosWaitBehindAStarvedThread) {
  add_stream();
  std::promise<void> gets_a_core;
  sender_threads_.start(0).post([wait = gets_a_core.get_future().share()] { wait.wait(); });
  sender_->send({.kind = fabric::Kind::data, .is_bulk = true}, Time(), false);
  const auto hello_shows = [&] {
    const std::size_t before = receiver_->bytes_arriving();
    sender_->send({.kind = fabric::Kind::hello}, Time(), false);
    return carry() && receiver_->bytes_arriving() > before;
  };
  int shown = 0;
  while (shown < 1000 && hello_shows()) ++shown;
  EXPECT_EQ(shown, 100);
  EXPECT_TRUE(received_.empty());
}

TEST_P(SideStreams, AreDoneWithoutIfTheOtherEndNeverGetsReady) {
  add_outgoing(std::move(connected_ends(GetParam())[0]));
  add_incoming(std::move(connected_ends(GetParam())[1]));
  for (int packet = 0; packet < 20; ++packet) send(200'000, true);
  while (received_.size() < sizes_.size()) ASSERT_TRUE(carry());
  expect_received_in_order();
}

TEST_P(SideStreams, BringAllThatWasSentBeforeTheFirstStreamEnded) {
  add_stream();
  for (int packet = 0; packet < 20; ++packet) send(200'000, true);
  send(8, false);
  sender_->settle(kNever);
  sender_->finish();
  while (carry()) {
  }
  EXPECT_EQ(received_.size(), sizes_.size());
  expect_received_in_order();
}

INSTANTIATE_TEST_SUITE_P(Frames, SideStreams, testing::Bool());

TEST(StallClocks, AWritersRunsOnlyWhileTheNetworkHoldsItsBytesUp) {
  transport::WritersStallClock clock;
  EXPECT_EQ(clock.sample(Time(1s), {.acknowledged_bytes = 5, .awaits_network = true}), 0s);
  EXPECT_EQ(clock.sample(Time(3s), {.acknowledged_bytes = 5, .awaits_network = true}), 2s);
  EXPECT_EQ(clock.sample(Time(4s), {.acknowledged_bytes = 6, .awaits_network = true}), 0s);
  EXPECT_EQ(clock.sample(Time(8s), {.acknowledged_bytes = 6, .receiver_is_full = true}), 0s);
  EXPECT_EQ(clock.sample(Time(9s), {.acknowledged_bytes = 6, .awaits_network = true}), 0s);
}

TEST(StallClocks, AReadersCountsLittleOfAPause) {
  transport::ReadersStallClock clock;
  EXPECT_EQ(clock.sample(Time(1s), 1, 7), 0s);
  EXPECT_EQ(clock.sample(Time(1100ms), 2, 7), 100ms);
  EXPECT_EQ(clock.sample(Time(3s), 2, 7), 100ms);
  EXPECT_EQ(clock.sample(Time(4s), 20, 7), 400ms);
  EXPECT_EQ(clock.sample(Time(5s), 21, 8), 0s);
}

// Machines of one job may make their tags with different libraries.
TEST(Tags, AreThoseOfOpenSslsGmac) {
  const transport::FrameKey key{config::random_digest()};
  transport::FrameCipher cipher(key);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  std::mt19937 random(1);
  for (std::uint64_t count = 0; count < 300; ++count) {
    base::Bytes bytes(random() % (1 << random() % 19));
    std::ranges::generate(bytes, [&] { return std::byte(random()); });
    const std::array<std::uint64_t, 2> nonce = {count, 0};
    transport::AuthenticationTag due{};
    int written = 0;
    EVP_EncryptInit_ex2(context.get(), EVP_aes_256_gcm(), key.secret.data(),
                        reinterpret_cast<const unsigned char*>(nonce.data()), nullptr);
    EVP_EncryptUpdate(context.get(), nullptr, &written,
                      reinterpret_cast<const unsigned char*>(bytes.data()),
                      static_cast<int>(bytes.size()));
    EVP_EncryptFinal_ex(context.get(), nullptr, &written);
    ASSERT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, due.size(), due.data()), 1);
    const std::size_t cut = random() % (bytes.size() + 1);
    ASSERT_EQ(cipher.seal({std::span(bytes).first(cut), std::span(bytes).subspan(cut)}, nullptr),
              due);
  }
}

std::size_t threads_of_streams(const StartedRank& rank) {
  std::size_t count = 0;
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(rank.pid()) + "/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    count += name == "gridcast-link" ? 1 : 0;
  }
  return count;
}

// Nodes halve their packets by the rate that they measure, which differs from call to call too.
TEST(JobsWithSideStreams, SumToTheSameBitsWithAnyNumberOfThreads) {
  std::set<std::string> answers;
  for (const std::size_t streams : {0, 1, 3}) {
    HandStartedJob job("2x3", {{"emulate", "false"}, {"link-streams", std::to_string(streams)}});
    ASSERT_THAT(job.start_the_rest(), Each("joined"));
    for (int calls = 0; calls < 2 || threads_of_streams(job.ranks.at(0)) < streams; ++calls) {
      for (const std::string& answer : job.all_do("float-sum 500001")) answers.insert(answer);
    }
    EXPECT_EQ(threads_of_streams(job.ranks.at(0)) > 0, streams > 0);
    EXPECT_THAT(job.finish(), Each(0));
  }
  EXPECT_THAT(answers, testing::ElementsAre(StartsWith("bits ")));
}

void go_on_through_resets_damage_and_pauses(const std::string& transport) {
  HandStartedJob job("2x2",
                     {{"emulate", "false"}, {"link-streams", "2"}, {"transport", transport}});
  ASSERT_THAT(job.start_the_rest(), Each("joined"));
  for (int round = 0; round < 9; ++round) {
    do {
      ASSERT_THAT(job.all_do("sum 500000"), Each("right"));
    } while (threads_of_streams(job.ranks.at(0)) < 2);
    for (auto& [rank, process] : job.ranks) process.tell("sum 2000000");
    if (round % 3 == 0) job.ask(0, bootstrap::ResetLink{{node_id(0), node_id(1)}});
    if (round % 3 == 1) job.ask(0, bootstrap::CorruptPacket{Direction::east});
    if (round % 3 == 2) {
      job.ranks.at(1).signal(SIGSTOP);
      std::this_thread::sleep_for(100ms);
      job.ranks.at(1).signal(SIGCONT);
    }
    ASSERT_THAT(job.hear_all(), Each("right"));
  }
  EXPECT_THAT(job.finish(), Each(0));
}

TEST(JobsWithSideStreams, GoOnThroughResetsDamageAndPauses) {
  go_on_through_resets_damage_and_pauses("tcp");
}

TEST(JobsWithSideStreams, GoOnThroughThoseBesideSharedMemoryToo) {
  go_on_through_resets_damage_and_pauses("memory");
}

TEST(JobsWithSideStreams, MixNodesThatSignWithVmacAndWithGmac) {
  HandStartedJob job("1x3", {{"emulate", "false"}, {"link-streams", "1"}});
  for (Rank rank = 0; rank < 3; ++rank) job.start(rank, {{"vmac", rank < 2 ? "true" : "false"}});
  ASSERT_THAT(job.hear_all(), Each("joined"));
  for (int round = 0; round < 4; ++round) {
    if (round == 2) job.ask(0, bootstrap::CorruptPacket{Direction::east});
    ASSERT_THAT(job.all_do("sum 2000000"), Each("right"));
  }
  EXPECT_THAT(job.finish(), Each(0));
}

// Its calls are a second apart, and it has a queue of 4 MB.
bool proves_fast(std::size_t bytes_a_call, double bytes_a_second) {
  constexpr std::size_t kPacket = 100'000;
  const LinkSpeed speed{.bytes_per_second = bytes_a_second};
  FastLinkWatch watch;
  for (fabric::Label call; call.sequence < 20; ++call.sequence) {
    const Time start = Time() + 1s * (call.sequence + 1);
    for (std::size_t sent = kPacket; sent <= bytes_a_call; sent += kPacket) {
      const std::size_t queued = std::min<std::size_t>(sent, 4'000'000);
      const Time now = start + speed.transmission(sent - queued);
      if (watch.sent(call, kPacket, now, [&] { return queued; })) return true;
      watch.call_ended({.owner = 1, .sequence = call.sequence}, now);
    }
    watch.call_ended(call, start + speed.transmission(bytes_a_call));
  }
  return false;
}

TEST(FastLinks, AreFoundWhateverAProgramDoesBetweenItsCalls) {
  for (const std::size_t bytes : {1'000'000, 8'000'000, 64'000'000}) {
    EXPECT_TRUE(proves_fast(bytes, 600e6)) << bytes;
    EXPECT_FALSE(proves_fast(bytes, 125e6)) << bytes;
  }
}

TEST(JobsWithSideStreams, HaveNoneWithEmulationOn) {
  HandStartedJob job("1x2", {{"transport", "tcp"}, {"link-streams", "2"}});
  ASSERT_THAT(job.start_the_rest(), Each("joined"));
  EXPECT_THAT(job.all_do("sum 500000"), Each("right"));
  EXPECT_EQ(threads_of_streams(job.ranks.at(0)), 0);
}

}  // namespace
}  // namespace gridcast::runtime
