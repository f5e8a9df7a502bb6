// A router with emulation off, always ready to send, in front of a network card's queue.
#include <gtest/gtest.h>

#include "fabric/lead.hpp"
#include "fabric/router.hpp"

namespace gridcast::fabric {
namespace {

using namespace std::chrono_literals;

constexpr LinkSpeed kSetting{12.5e6, 20us};
constexpr std::size_t kPayload = 16'000;
constexpr Time kStart{1s};

class Card : public Wire {
 public:
  explicit Card(double bytes_per_second) : speed_{bytes_per_second} {}

  // Returns the bytes that leave the card in a second, as a share of the setting.
  double run(Forwarding forwarding = Forwarding::port) {
    Router router({1, 2}, node_id(0), setting, false, forwarding, *this);
    router.open(Epoch{1});
    router.set_real_rate(kSetting.bytes_per_second, is_borne_out);
    const Payload payload = Payload::copy(std::vector<std::byte>(kPayload));
    Time short_call_at = kStart;
    for (; now_ < kStart + 1s; now_ = after_stall(router.advance())) {
      router.set_time(now_);
      if (has_short_calls && now_ >= short_call_at) {
        const Label call{.owner = 1, .sequence = ++short_calls_};
        router.send_control(
            {.kind = Kind::control, .label = call, .route = Route(Direction::east)});
        short_call_at = now_ + 50ms;
      }
      while (free_at_ < kStart + 2s && router.port_takes(0, Direction::east)) {
        router.send_data({.kind = Kind::data, .route = Route(Direction::east), .payload = payload});
      }
    }
    const auto left = std::ranges::count_if(ends_, [](Time end) { return end <= kStart + 1s; });
    return static_cast<double>(left * kPayload) / kSetting.bytes_per_second;
  }

  void transmit(Direction /*direction*/, Packet packet, Time /*needed_by*/) override {
    if (packet.kind != Kind::data) return;
    ends_.push_back(free_at_ = std::max(free_at_, now_) + speed_.transmission(wire_size(packet)));
    longest_queue = std::max(longest_queue, free_at_ - now_);
  }

  // Like TCP's, acknowledgements are a packet behind.
  std::size_t unacknowledged_bytes() const override {
    const auto queued = ends_.end() - std::ranges::upper_bound(ends_, now_);
    return (acknowledges ? queued + 1 : ends_.size()) * kPayload;
  }

  std::size_t unacknowledged_bytes_on(Direction /*link*/) const override {
    return unacknowledged_bytes();
  }

  LinkSpeed setting = kSetting;
  bool acknowledges = true;
  Duration stall{};  // The node is stopped for so long in every 100 ms.
  bool is_borne_out = true;
  bool has_short_calls = false;  // Of another owner.
  Duration longest_queue{};

 private:
  Time after_stall(Time wake) const {
    const Duration phase = (wake - kStart) % 100ms;
    return phase < 100ms - stall ? wake : wake - phase + 100ms;
  }

  std::uint32_t short_calls_ = 0;
  LinkSpeed speed_;
  Time now_ = kStart;
  Time free_at_;
  std::vector<Time> ends_;
};

TEST(Pacer, KeepsAPortBusyAndItsQueueShort) {
  Card card(kSetting.bytes_per_second);
  EXPECT_GT(card.run(), 0.99);
  EXPECT_LT(card.longest_queue, 15ms);
}

TEST(Pacer, KeepsAPortBusyThroughTheStallsThatItsNodeHasShown) {
  Card card(kSetting.bytes_per_second);
  card.stall = 20ms;
  EXPECT_GT(card.run(), 0.95);
  EXPECT_LT(card.longest_queue, Lead::kLong + 11ms);
}

TEST(Pacer, KeepsAPortBusyThroughStallsAtARateThatWasOnlyMeasured) {
  for (const double times_too_high : {0.1, 1.0}) {
    Card card(kSetting.bytes_per_second);
    card.setting.bytes_per_second *= times_too_high;
    card.setting.is_guess = true;
    card.stall = 20ms;
    Card unsure = card;
    unsure.is_borne_out = false;
    EXPECT_LT(unsure.run(), 0.88) << times_too_high;
    EXPECT_GT(card.run(), 0.94) << times_too_high;  // It learns by the first two stalls.
    EXPECT_LT(card.longest_queue, Lead::kLong + 11ms);
  }
}

TEST(Pacer, KeepsAStallingNodesQueueShortWhileShortCallsRunBesideALongOne) {
  Card card(kSetting.bytes_per_second);
  card.stall = 20ms;
  card.has_short_calls = true;
  card.run();
  EXPECT_LT(card.longest_queue, 15ms);
}

TEST(Pacer, KeepsAStallingNodesQueueShortUntilItsRateHasBeenSeen) {
  Card card(kSetting.bytes_per_second);
  card.stall = 20ms;
  card.is_borne_out = false;
  card.run();
  EXPECT_LT(card.longest_queue, 15ms);
}

TEST(Lead, StaysShortAfterALoneStallOrAPause) {
  for (const Duration late : {20ms, 5000ms}) {
    Lead lead;
    lead.set_rate_is_sure(true);
    lead.on_turn(late, kStart);
    EXPECT_EQ(lead.at(kStart), Lead::kUsual);
  }
}

TEST(Lead, IsKeptByCallsThatTakeTurnsAndLapsesWithTheLateness) {
  Lead lead;
  lead.set_rate_is_sure(true);
  for (int stall = 0; stall < 1000; ++stall) lead.on_turn(20ms, kStart);
  for (std::uint32_t sequence = 0; sequence < 3; ++sequence) {
    lead.on_packet({.owner = 0, .sequence = sequence}, true, kStart);
    lead.on_packet({.owner = 1, .sequence = sequence}, true, kStart);
    lead.on_packet({.owner = 0, .sequence = sequence}, false, kStart);  // The end of its commit.
    lead.on_packet({.owner = 1, .sequence = sequence}, true, kStart);
  }
  EXPECT_EQ(lead.at(kStart), Lead::kLong);
  EXPECT_EQ(lead.at(kStart + Lead::kMemory), Lead::kUsual);
}

TEST(Pacer, DoesNotHoldAFasterPortToTheSetting) {
  for (const double factor : {1.5, 4.0, 10.0, 100.0}) {
    EXPECT_GT(Card(factor * kSetting.bytes_per_second).run(), 0.9 * factor);
  }
}

TEST(Pacer, KeepsToTheSettingWhenNothingIsAcknowledged) {
  Card card(10 * kSetting.bytes_per_second);
  card.acknowledges = false;
  EXPECT_NEAR(card.run(), 1, 0.01);
}

TEST(Pacer, LeavesAMachineWithRoutersAlone) {
  Card card(4 * kSetting.bytes_per_second);
  card.acknowledges = false;
  EXPECT_GT(card.run(Forwarding::router), 3.9);
}

}  // namespace
}  // namespace gridcast::fabric
