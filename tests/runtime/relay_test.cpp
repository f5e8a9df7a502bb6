#include "relay.hpp"

#include <gmock/gmock.h>

#include "hand_started_job.hpp"
#include "os/poller.hpp"
#include "transport/frame_stream.hpp"

namespace gridcast::runtime {
namespace {

using testing::Each;
using testing::HasSubstr;

// A frame that is authenticated but not encrypted, which anyone can take apart.
struct Frame {
  transport::FramePrefix prefix;
  std::string body;

  static std::optional<Frame> take_from(std::string& stream) {
    Frame frame;
    if (stream.size() < sizeof(prefix)) return std::nullopt;
    std::memcpy(static_cast<void*>(&frame.prefix), stream.data(), sizeof(prefix));
    const std::size_t size = sizeof(prefix) + frame.prefix.header.body_size();
    if (stream.size() < size) return std::nullopt;
    frame.body = stream.substr(sizeof(prefix), size - sizeof(prefix));
    stream.erase(0, size);
    return frame;
  }

  std::string bytes() const {
    return std::string(reinterpret_cast<const char*>(&prefix), sizeof(prefix)) + body;
  }
  bool carries_a_chunk() const {
    return prefix.header.kind >= static_cast<std::uint32_t>(fabric::Kind::data) &&
           prefix.header.payload_size >= 1024;
  }

  // Makes every check anew, as well as can be done without the job's key.
  void recompute_checks(transport::FrameCipher& cipher) {
    prefix.header_tag = cipher.seal({std::as_bytes(std::span(&prefix.header, 1))}, nullptr);
    prefix.body_tag = cipher.seal({std::as_bytes(std::span(body))}, nullptr);
  }
  // Each body keeps its own true tag. False if their sizes differ.
  bool swap_bodies(Frame& other) {
    if (body.size() != other.body.size()) return false;
    std::swap(body, other.body);
    std::swap(prefix.body_tag, other.prefix.body_tag);
    return true;
  }
};

enum class Attack : std::uint8_t { rewrite, lengthen, replay, reorder, reflect };
constexpr std::array kAttackNames = {"rewrite", "lengthen", "replay", "reorder", "reflect"};

// Strikes once in a connection, while there are strikes left.
class Attacker {
 public:
  Attacker(Attack attack, std::atomic<int>& strikes_left)
      : attack_(attack), strikes_left_(strikes_left) {}

  std::string pass_on(std::string& waiting, const std::string& answered) {
    if (held_.empty()) held_since_ = os::clock_now();
    std::vector<Frame> frames = std::exchange(held_, {});
    while (std::optional<Frame> frame = Frame::take_from(waiting)) frames.push_back(*frame);
    // Two chunks can change places only if the first waits for the second. If that never comes,
    // as after a stream's last chunk, waiting on would cut the job's only link for good.
    if (attack_ == Attack::reorder && !struck_ && strikes_left_ > 0 &&
        os::clock_now() - held_since_ < std::chrono::seconds(1) &&
        std::ranges::count_if(frames, &Frame::carries_a_chunk) == 1) {
      held_ = std::move(frames);
      return {};
    }
    std::string passed;
    for (std::size_t at = 0; at < frames.size(); ++at) {
      Frame& frame = frames[at];
      const bool strikes = !struck_ && strikes_left_ > 0 && frame.carries_a_chunk() &&
                           strike(std::span(frames).subspan(at), answered);
      // Every frame is sealed, so that the forger's count keeps step with the reader's.
      Frame resealed = frame;
      resealed.recompute_checks(cipher_);
      const bool forged = strikes && (attack_ == Attack::rewrite || attack_ == Attack::lengthen);
      passed += (forged ? resealed : frame).bytes();
      struck_ = struck_ || strikes;
      strikes_left_ -= strikes ? 1 : 0;
    }
    return passed;
  }

 private:
  // Changes the first of `frames`. False if the attack must wait for a later one.
  bool strike(std::span<Frame> frames, std::string answered) {
    Frame& frame = frames.front();
    switch (attack_) {
      case Attack::rewrite:
        frame.body[frame.body.size() / 2] ^= 1;
        return true;
      case Attack::lengthen:
        frame.prefix.header.payload_size += 8 << 20;
        return true;
      case Attack::replay:
        if (earlier_ && frame.swap_bodies(*earlier_)) return true;
        earlier_ = frame;
        return false;
      case Attack::reorder:
        return std::ranges::any_of(frames.subspan(1),
                                   [&](Frame& later) { return frame.swap_bodies(later); });
      case Attack::reflect:
        while (std::optional<Frame> answer = Frame::take_from(answered)) {
          if (frame.swap_bodies(*answer)) return true;
        }
    }
    return false;
  }

  Attack attack_;
  std::atomic<int>& strikes_left_;
  transport::FrameCipher cipher_{transport::FrameKey()};
  std::optional<Frame> earlier_;
  std::vector<Frame> held_;
  Time held_since_;
  bool struck_ = false;
};

config::SettingTexts over_tcp(bool encrypt, config::SettingTexts texts) {
  texts.insert({{"transport", "tcp"}, {"encrypt", encrypt ? "true" : "false"}});
  return texts;
}

// A 1x2 job whose only link crosses a relay.
struct RelayedJob {
  RelayedJob(bool encrypt, std::function<Relay::Tamper()> make_tamper,
             config::SettingTexts more = {})
      : job("1x2", over_tcp(encrypt, std::move(more))) {
    const config::HostPort callee = job.addresses[1].main;
    const config::HostPort middle{callee.host + "0", callee.port};  // x.y.0.10, which no node has.
    job.addresses[1].sides[Direction::west] = middle;
    config::write_addresses(job.folder.path() / "addresses", job.addresses);
    job.start(1, {{"listen", callee.host}});
    job.start(0);
    relay.emplace(middle, callee, std::move(make_tamper));
    EXPECT_THAT(job.hear_all(), Each("joined"));
  }

  HandStartedJob job;
  std::optional<Relay> relay;
};

class RelayThatTampers : public testing::TestWithParam<Attack> {};

TEST_P(RelayThatTampers, NeverCausesAWrongSuccess) {
  constexpr int kStrikes = 2;
  std::atomic<int> strikes_left = kStrikes;
  std::atomic<int> connections = 0;
  RelayedJob relayed(false, [&]() -> Relay::Tamper {
    ++connections;
    return std::bind_front(&Attacker::pass_on,
                           std::make_shared<Attacker>(GetParam(), strikes_left));
  });
  const int connections_at_start = connections;
  for (int sums = 0; sums < 3; ++sums) EXPECT_THAT(relayed.job.all_do("sum 200000"), Each("right"));
  EXPECT_EQ(strikes_left, 0);
  EXPECT_GE(connections, connections_at_start + kStrikes) << "a forged frame ends its connection";
}

INSTANTIATE_TEST_SUITE_P(Each, RelayThatTampers,
                         testing::Values(Attack::rewrite, Attack::lengthen, Attack::replay,
                                         Attack::reorder, Attack::reflect),
                         [](const auto& test) { return kAttackNames.at(test.index); });

// The reader then waits for the rest of the frame, which heartbeats alone would take minutes to
// fill.
TEST(Relay, ThatDropsMostOfALongFrameHasItsConnectionClosed) {
  std::atomic<bool> struck = false;
  RelayedJob relayed(
      false,
      [&]() -> Relay::Tamper {
        return [&, dropping = false](std::string& waiting, const std::string&) mutable {
          std::string passed;
          while (std::optional<Frame> frame = Frame::take_from(waiting)) {
            const bool is_long = frame->body.size() >= 16 << 10;
            if (is_long && !struck.exchange(true)) {
              dropping = true;
              passed += frame->bytes().substr(0, sizeof(frame->prefix));
            } else if (!dropping ||
                       frame->prefix.header.kind < static_cast<std::uint32_t>(fabric::Kind::data)) {
              passed += frame->bytes();
            }
          }
          return passed;
        };
      },
      {{"heartbeat", "1s"}, {"emulate", "false"}});
  for (auto& [rank, process] : relayed.job.ranks) process.tell("sum 1000000");
  ASSERT_TRUE(relayed.job.ranks.at(1).says_anything_within(std::chrono::seconds(60)));
  EXPECT_THAT(relayed.job.hear_all(), Each("right"));
  EXPECT_TRUE(struck);
}

TEST(Relay, ReadsTheDataUnlessItIsEncrypted) {
  const std::array<std::uint64_t, 3> part = {1000, 1001, 1002};  // Of rank 0's broadcast.
  const std::string sought(reinterpret_cast<const char*>(part.data()), sizeof(part));
  for (const bool encrypt : {false, true}) {
    std::string overheard;
    {
      RelayedJob relayed(
          encrypt,
          [&]() -> Relay::Tamper {
            return [&](std::string& waiting, const std::string&) {
              overheard += waiting;
              return std::exchange(waiting, {});
            };
          },
          {{"compress", encrypt ? "auto" : "off"}});  // Encryption must turn it off by itself.
      EXPECT_THAT(relayed.job.all_do("broadcast 100000"), Each("right"));
    }
    EXPECT_GT(overheard.size(), 100000);
    EXPECT_EQ(overheard.find(sought) == std::string::npos, encrypt);
  }
}

TEST(Relay, CannotFlipEncryptedBits) {
  std::atomic<bool> flipped = false;
  RelayedJob relayed(true, [&]() -> Relay::Tamper {
    return [&, seen = std::size_t{0}](std::string& waiting, const std::string&) mutable {
      seen += waiting.size();
      if (seen > 100000 && !waiting.empty() && !flipped.exchange(true)) {
        waiting[waiting.size() / 2] ^= 1;
      }
      return std::exchange(waiting, {});
    };
  });
  EXPECT_THAT(relayed.job.all_do("sum 200000"), Each("right"));
  EXPECT_TRUE(flipped);
}

TEST(Relay, NeighboursMustAgreeOnTheMachines) {
  for (const auto& [setting, text] :
       config::SettingTexts{{"placement", "nodes"}, {"machine-bandwidth", "1MB/s"}}) {
    HandStartedJob job("1x2");
    job.start(1);
    EXPECT_THAT(job.start(0, {{setting, text}}).hear(),
                HasSubstr("`" + setting + "` must be the same"));
  }
}

TEST(Relay, NeighboursMustAgreeOnEncryption) {
  HandStartedJob job("1x2", {{"transport", "tcp"}});
  job.start(1);
  EXPECT_THAT(job.start(0, {{"encrypt", "true"}}).hear(), HasSubstr("`encrypt` must be the same"));
}

}  // namespace
}  // namespace gridcast::runtime
