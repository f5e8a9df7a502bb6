// How much padding a machine's watcher sends to test its network, whose counts are played by hand.
#include <gtest/gtest.h>

#include "membership/machine_watch.hpp"

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

class MachinePadding : public testing::Test, fabric::Wire {
 protected:
  static constexpr LinkSpeed kSpeed{2.5e6, 20us};

  void transmit(Direction /*link*/, fabric::Packet packet, Time /*needed_by*/) override {
    if (packet.kind == fabric::Kind::padding) padding_ += packet.payload.size;
  }
  std::array<double, 2> sample_shared_network() override { return {card_, card_}; }

  // In a backlog of three seconds, on a card that is good for a hundred emulated links.
  Duration link_time_taken_at(double links) {
    card_ = links * kSpeed.bytes_per_second;
    const Map map(Shape{4, 4});
    fabric::Router router(map.shape(), NodeId{}, kSpeed, true, Forwarding::router, *this);
    router.open(Epoch{1});
    const Timers timers;
    const Placement rows = Placement::row_on_each_machine(map.shape());
    MachineWatch watch(map, rows.at_rate(100 * kSpeed.bytes_per_second), NodeId{}, timers, router);
    for (Time now{10s}; now < Time(13s); now += timers.heartbeat) {
      router.set_time(now);
      watch.on_backlog({1}, now);
      watch.on_heartbeat(now);
    }
    return kSpeed.transmission(std::exchange(padding_, 0));
  }

  double card_ = 0;
  std::size_t padding_ = 0;
};

TEST_F(MachinePadding, TestsASlowCardButNeverSwampsAnEmulatedLink) {
  EXPECT_GT(link_time_taken_at(0.5), 0s);
  EXPECT_LT(link_time_taken_at(16), 1s);
}

}  // namespace
}  // namespace gridcast::membership
