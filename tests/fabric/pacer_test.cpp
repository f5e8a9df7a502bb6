// A router with emulation off, always ready to send, in front of a network card's queue.
#include <gtest/gtest.h>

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
    Router router({1, 2}, node_id(0), kSetting, false, forwarding, *this);
    router.open(Epoch{1});
    const Payload payload = Payload::copy(std::vector<std::byte>(kPayload));
    for (; now_ < kStart + 1s; now_ = router.advance()) {
      router.set_time(now_);
      while (free_at_ < kStart + 2s && router.port_takes(0, Direction::east)) {
        router.send_data({.kind = Kind::data, .route = Route(Direction::east), .payload = payload});
      }
    }
    const auto left = std::ranges::count_if(ends_, [](Time end) { return end <= kStart + 1s; });
    return static_cast<double>(left * kPayload) / kSetting.bytes_per_second;
  }

  void transmit(Direction /*direction*/, Packet packet, Time /*needed_by*/) override {
    ends_.push_back(free_at_ = std::max(free_at_, now_) + speed_.transmission(wire_size(packet)));
    longest_queue = std::max(longest_queue, free_at_ - now_);
  }

  // Like TCP's, acknowledgements are a packet behind.
  std::size_t unacknowledged_bytes() const override {
    const auto queued = ends_.end() - std::ranges::upper_bound(ends_, now_);
    return (acknowledges ? queued + 1 : ends_.size()) * kPayload;
  }

  bool acknowledges = true;
  Duration longest_queue{};

 private:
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
