// When a node fills its real port with padding, and how much. The neighbours are played by hand.
#include <gtest/gtest.h>

#include <numeric>

#include "membership/port_watch.hpp"

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

class PortPadding : public testing::Test, fabric::Wire {
 protected:
  static constexpr LinkSpeed kSpeed{100e9, 20us};

  PortPadding() {
    router_.open(Epoch{1});
    router_.set_time(now_);
  }

  void transmit(Direction link, fabric::Packet packet, Time /*needed_by*/) override {
    held_[index(link)] += wire_size(packet);
    const bool is_own_padding = packet.kind == fabric::Kind::padding && packet.source == NodeId{};
    if (is_own_padding) own_padding_[index(link)] += static_cast<double>(packet.payload.size);
    if (packet.kind != fabric::Kind::probe) return;
    pings_.emplace_back(link, std::get<Ping>(base::decode<Probe>(packet.payload.bytes()).value()));
  }
  std::size_t unacknowledged_bytes_on(Direction link) const override { return held_[index(link)]; }
  std::size_t unacknowledged_bytes() const override {
    return std::accumulate(held_.begin(), held_.end(), std::size_t{});
  }

  // For a second, these neighbours send padding that is to return, and take none of it back.
  bool begins_a_test_beside(std::initializer_list<Direction> testers) {
    PortWatch port(router_, timeouts_);
    for (const Time end = now_ + 1s; now_ < end; router_.set_time(now_ += timeouts_.heartbeat)) {
      for (const Direction link : testers) {
        router_.receive(link, {.kind = fabric::Kind::padding,
                               .source = Shape{4, 4}.neighbour(NodeId{}, link).value(),
                               .route = Route(link),
                               .payload = fabric::Payload::copy(base::Bytes(16 << 10))});
      }
      port.on_heartbeat(kDirections, now_);
    }
    return std::ranges::max(own_padding_) > 0;
  }

  Time now_{10s};
  std::array<std::size_t, 4> held_{};
  std::array<double, 4> own_padding_{};  // In bytes.
  std::vector<std::pair<Direction, Ping>> pings_;
  Timers timeouts_;
  fabric::Router router_{Shape{4, 4}, NodeId{}, kSpeed, false, Forwarding::port, *this};
};

// The port stays far under its setting, and yet never holds its padding up.
TEST_F(PortPadding, StopsGrowingThoughTheLinksKeepUp) {
  using enum IntakeTest::Load::State;
  constexpr double kMost = 128 << 20;
  const IntakeTest::Beat beat{1e9, kSpeed.bytes_per_second, true, timeouts_.heartbeat};
  PortLoad load(router_);
  load.begin(kDirections, beat.rate, now_);
  for (auto state = growing; state != had_room;) {
    ASSERT_EQ(state, growing);
    ASSERT_LE(std::ranges::max(std::exchange(own_padding_, {})), 1.001 * kMost);
    now_ += beat.time;
    for (const auto& [link, ping] : std::exchange(pings_, {})) load.on_answer(link, {ping}, now_);
    state = load.on_heartbeat(kDirections, beat, beat.rate, kSpeed.bytes_per_second, now_).state;
  }
}

TEST_F(PortPadding, DoesNotSpreadFromOneNeighboursTest) {
  EXPECT_FALSE(begins_a_test_beside({Direction::east}));
}

TEST_F(PortPadding, BeginsIfThePortHoldsUpThatOfSeveralNeighbours) {
  EXPECT_TRUE(begins_a_test_beside({Direction::east, Direction::south}));
}

}  // namespace
}  // namespace gridcast::membership
