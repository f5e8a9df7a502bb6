// Bare routers on a virtual clock, against the closed forms of the machine that they emulate.
#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "fabric/router.hpp"

namespace gridcast::fabric {
namespace {

using namespace std::chrono_literals;

constexpr LinkSpeed kSpeed{1e9, 20us};  // A byte a nanosecond.
constexpr std::size_t kPayload = 9'936;
constexpr Duration kPacket = 10us;  // With its header, and without its route.
constexpr Time kStart{1s};

class Fabric {
 public:
  struct Flow {
    int from = 0;
    Route route;
    int packets = 100;
    Kind kind = Kind::data;
  };

  explicit Fabric(Shape shape, Forwarding forwarding = Forwarding::router) : shape_(shape) {
    for (std::size_t i = 0; i < shape.size(); ++i) {
      routers.emplace_back(shape, node_id(i), kSpeed, true, forwarding,
                           cables_.emplace_back(*this, node_id(i)));
      routers.back().open(Epoch{1});
    }
  }

  // Returns when each packet arrived.
  std::vector<Duration> run(std::vector<Flow> flows) {
    std::vector<Duration> arrivals;
    for (Time now = kStart; now != kNever;) {
      Time next = kNever;
      moved_ = false;
      for (Router& router : routers) router.set_time(now);
      for (int node = 0; node < std::ssize(routers); ++node) {
        if (node == sleeper && now >= sleeps_from && now < sleeps_until) {
          next = std::min(next, sleeps_until);
          continue;
        }
        Router& router = routers[node];
        for (auto& [from, packet] : std::exchange(inboxes_[node], {})) router.receive(from, packet);
        while (router.next_arrival()) arrivals.push_back(now - kStart);
        for (Flow& flow : flows) {
          if (flow.from == node) feed(router, flow);
        }
        next = std::min(next, router.advance());
      }
      if (!moved_) now = next;
    }
    return arrivals;
  }

  const Statistics::Link& east_of(int node) { return routers[node].counters(Direction::east); }

  std::deque<Router> routers;
  int sleeper = -1;
  Time sleeps_from;
  Time sleeps_until;

 private:
  struct Cable final : Wire {
    Cable(Fabric& fabric, NodeId node) : fabric(fabric), node(node) {}
    void transmit(Direction direction, Packet packet, Time /*needed_by*/) override {
      const int to = static_cast<int>(fabric.shape_.neighbour(node, direction).value());
      fabric.inboxes_[to].emplace_back(opposite(direction), std::move(packet));
      fabric.moved_ = true;
    }
    Fabric& fabric;
    NodeId node;
  };

  static void feed(Router& router, Flow& flow) {
    for (; flow.packets > 0 && router.port_takes(0, flow.route.front()); --flow.packets) {
      router.send_data({.kind = flow.kind, .route = flow.route, .payload = {.size = kPayload}});
    }
  }

  Shape shape_;
  std::list<Cable> cables_;
  std::map<int, std::vector<std::pair<Direction, Packet>>> inboxes_;
  bool moved_ = false;
};

// A route's own bytes add a nanosecond to a packet.
void expect_takes(const std::vector<Duration>& arrivals, Duration closed_form) {
  EXPECT_GE(arrivals.back(), closed_form);
  EXPECT_LE(arrivals.back(), closed_form + 500ns);
}

Route east(std::size_t hops) { return Route(Direction::east, hops); }

TEST(Emulator, OneFlowTakesItsSizeOverTheBandwidthPlusTheLatency) {
  Fabric fabric({1, 2});
  expect_takes(fabric.run({{0, east(1)}}), 100 * kPacket + 20us);
  EXPECT_EQ(fabric.east_of(0).conflicts, 0U);
}

TEST(Emulator, FourPortsSendAndReceiveOnAllLinksAtOnce) {
  std::vector<Fabric::Flow> flows;
  for (int node = 0; node < 9; ++node) {
    for (const Direction link : kDirections) flows.push_back({node, Route(link)});
  }
  expect_takes(Fabric({3, 3}, Forwarding::links).run(flows), 100 * kPacket + 20us);
}

TEST(Emulator, WithFourPortsARelaySpendsOnlyItsLinks) {
  Fabric apart({1, 3, false}, Forwarding::links);
  expect_takes(apart.run({{0, east(2)}, {1, Route(Direction::west)}}), 101 * kPacket + 40us);
  Fabric together({1, 3, false}, Forwarding::links);
  expect_takes(together.run({{0, east(2)}, {1, east(1)}}), 200 * kPacket + 20us);
  EXPECT_EQ(together.east_of(1).conflicts, 0U);
}

// One router of a ring at 10 MB/s, where a packet takes 4 ms.
class SlowRouter : public testing::Test, private Wire {
 protected:
  static constexpr std::size_t kBytes = 40'000 - kHeaderBytes;

  SlowRouter() {
    router_.open(Epoch{1});
    router_.set_time(kStart);
  }
  void receive(Duration tail, Payload payload = {.size = kBytes}) {
    router_.receive(Direction::west, {.kind = Kind::data,
                                      .number = received_++,
                                      .epoch = Epoch{1},
                                      .head = kStart + tail - 4ms,
                                      .tail = kStart + tail,
                                      .payload = std::move(payload)});
  }
  void send() {
    router_.send_data({.kind = Kind::data, .route = east(1), .payload = {.size = kBytes - 1}});
  }

  Router router_{{1, 4}, node_id(1), {1e7, 20us}, true, Forwarding::router, *this};

 private:
  void transmit(Direction /*link*/, Packet /*packet*/, Time /*needed_by*/) override {}
  std::uint32_t received_ = 0;
};

TEST_F(SlowRouter, PutsOffAnArrivalOnlyWhileItsPortHasWorkInHand) {
  router_.merge_wake_ups();
  receive(3ms);
  EXPECT_EQ(router_.advance() - kStart, 3ms);
  send();
  EXPECT_EQ(router_.advance() - kStart, 3ms);
  send();
  EXPECT_EQ(router_.advance() - kStart, 4ms);  // When the port begins its last packet.
  send();
  EXPECT_EQ(router_.advance() - kStart, 7ms);  // By one packet at most.
}

TEST_F(SlowRouter, LetsInOnlyTheHeaderOfDataThatFailsItsCheck) {
  struct Damaged final : Block {
    bool is_intact() const override { return false; }
  };
  receive(3ms, {.block = std::make_shared<Damaged>(), .size = kBytes});
  router_.set_time(kStart + 3ms);
  EXPECT_EQ(std::get<Packet>(router_.next_arrival().value().what).payload.size, 0);
}

TEST(Emulator, ALongRouteAddsLatenciesAndNoTransmissions) {
  Fabric fabric({1, 12, false});
  expect_takes(fabric.run({{0, east(11)}}), 100 * kPacket + 11 * 20us);
}

TEST(Emulator, WithoutRoutersAPacketThatIsPassedOnSpendsThePort) {
  const auto time_to_cross_a_busy_node = [](Forwarding forwarding) {
    return Fabric({2, 3, false}, forwarding)
        .run({{0, east(2)}, {1, Route(Direction::south)}})
        .back();
  };
  EXPECT_LT(time_to_cross_a_busy_node(Forwarding::router), 110 * kPacket);
  EXPECT_GE(time_to_cross_a_busy_node(Forwarding::port), 200 * kPacket);
}

TEST(Emulator, TwoFlowsOnALinkHalveEachOtherAndAreCounted) {
  Fabric fabric({1, 4, false});
  expect_takes(fabric.run({{0, east(3)}, {1, east(1)}}), 200 * kPacket + 2 * 20us);
  EXPECT_EQ(fabric.east_of(1).max_flows, 2U);
  EXPECT_GT(fabric.east_of(1).conflicts, 100U);
  EXPECT_EQ(fabric.east_of(2).conflicts, 0U);
}

TEST(Emulator, TwoFlowsIntoAPortShareItWithoutAConflict) {
  Fabric fabric({1, 3, false});
  expect_takes(fabric.run({{0, east(1)}, {2, Route(Direction::west)}}), 200 * kPacket + 20us);
  EXPECT_EQ(fabric.east_of(0).conflicts, 0U);
}

TEST(Emulator, TwoFlowsOutOfAPortShareIt) {
  Fabric fabric({1, 3, false});
  expect_takes(fabric.run({{1, east(1)}, {1, Route(Direction::west)}}), 200 * kPacket + 20us);
}

TEST(Emulator, TrafficThroughARouterLeavesItsPortFree) {
  Fabric fabric({2, 3, false});
  expect_takes(fabric.run({{0, east(2)}, {1, Route(Direction::south)}}), 100 * kPacket + 2 * 20us);
}

TEST(Emulator, ARelayedFlowSpendsThePortsOnItsWayAndMeetsNobody) {
  Fabric fabric({1, 3, false});
  expect_takes(fabric.run({{0, east(2), 100, Kind::relayed}, {1, east(1)}}), 200 * kPacket + 20us);
  EXPECT_EQ(fabric.east_of(1).conflicts, 0U);
  EXPECT_EQ(fabric.routers[1].relayed_bytes(), 100 * kPayload);
}

TEST(Emulator, ALateReceiverMakesUpTwoPacketsAndNoMore) {
  Fabric fabric({1, 2});
  fabric.sleeper = 1;
  fabric.sleeps_until = kStart + 5ms;
  expect_takes(fabric.run({{0, east(1)}}), 5ms + (99 - 2) * kPacket);
}

TEST(Emulator, APortCountsTheTimeThatItsOwnLateWakeUpLost) {
  for (const int sleeper : {0, 1}) {
    Fabric fabric({1, 2});
    fabric.sleeper = sleeper;
    fabric.sleeps_from = kStart + 100us;
    fabric.sleeps_until = kStart + 5ms;
    fabric.run({{0, east(1)}});
    const Duration lost = fabric.routers[0].port_time_lost();
    EXPECT_NEAR(lost / 1us, sleeper == 0 ? 4900 : 0, sleeper == 0 ? 3 * kPacket / 1us : 0);
  }
}

TEST(Emulator, ALateRouterMakesUpTwoPacketsAndNoMore) {
  Fabric fabric({1, 3, false});
  fabric.sleeper = 1;
  fabric.sleeps_until = kStart + 5ms;
  expect_takes(fabric.run({{0, east(2)}}), 5ms + (100 - 2) * kPacket + 20us);
}

TEST(Emulator, NoPayloadEntersTheControlLane) {
  Fabric fabric({1, 2});
  for (const Kind kind : {Kind::hello, Kind::control, Kind::data}) {
    EXPECT_DEATH(
        fabric.routers[0].send_control({.kind = kind, .route = east(1), .payload = {.size = 1}}),
        "may_carry_its_payload");
  }
  fabric.routers[1].receive(Direction::west,
                            {.kind = Kind::control, .epoch = Epoch{1}, .payload = {.size = 1}});
  const Arrival arrival = fabric.routers[1].next_arrival().value();
  EXPECT_TRUE(std::holds_alternative<LinkChange>(arrival.what));
}

TEST(Emulator, ASlowLinkSetsThePaceOfTheWholeRoute) {
  Fabric fabric({1, 4, false});
  fabric.routers[1].set_link_share(Direction::east, 0.1);
  EXPECT_GE(fabric.run({{0, east(3)}}).back(), 1000 * kPacket + 3 * 20us);
}

// A link that damages every packet reconnects as soon as anything is sent over it.
TEST(Emulator, ResendsToConnectionsThatCloseAtOnceDoNotPileUpInTheControlLane) {
  struct Void final : Wire {
    void transmit(Direction /*to*/, Packet packet, Time /*needed_by*/) override {
      last_arrival = packet.tail;
    }
    Time last_arrival;
  } wire;
  constexpr LinkSpeed kSlow{1e6, 2us};
  Router router({1, 2}, node_id(0), kSlow, true, Forwarding::router, wire);
  router.open(Epoch{1});
  Time now = kStart;
  router.set_time(now);
  for (int sent = 0; sent < 20; ++sent) {
    router.send_control({.kind = Kind::control, .route = Route(Direction::east)});
  }
  for (; now < kStart + 1s; now += 200us) {
    router.set_time(now);
    router.change(Direction::east, LinkChange::connected);
  }
  router.send_control({.kind = Kind::hello, .route = Route(Direction::east)});
  EXPECT_LT(wire.last_arrival - now, 5ms);
}

// On a link that keeps failing, data behind a long row of resent packets is lost with them each
// time.
TEST(Emulator, ALinkTakesNoNewDataWhileManyResentPacketsAreUnacknowledged) {
  struct Void final : Wire {
    void transmit(Direction /*to*/, Packet /*packet*/, Time /*needed_by*/) override {}
  } wire;
  Router router({1, 2}, node_id(0), kSpeed, true, Forwarding::router, wire);
  router.open(Epoch{1});
  router.set_time(kStart);
  for (int sent = 0; sent < 270; ++sent) {
    router.send_control({.kind = Kind::control, .route = Route(Direction::east)});
  }
  router.set_time(kStart + 1s);
  EXPECT_TRUE(router.port_takes(0, Direction::east));
  router.change(Direction::east, LinkChange::connected);
  router.set_time(kStart + 2s);
  EXPECT_FALSE(router.port_takes(0, Direction::east));
}

}  // namespace
}  // namespace gridcast::fabric
