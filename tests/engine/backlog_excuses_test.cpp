// What may and may not be blamed on a real link with a backlog. The neighbour's part is played by
// hand, since a simulated job reaches only a few of these cases.
#include <gtest/gtest.h>

#include "membership/backlog_test.hpp"

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

constexpr LinkSpeed kSpeed{12.5e6, 20us};
constexpr Duration kInterval = 100ms;

// Shares of the setting that the link, the sender's port and the receiver's port carry.
struct Flow {
  double link = 0.1;
  double out = 0.1;
  double in = 0.1;
};

class BackloggedLink : public testing::Test, fabric::Wire {
 protected:
  BackloggedLink() {
    router_.open(Epoch{1});
    router_.set_time(now_);
    const auto payload = fabric::Payload::copy(std::vector<std::byte>(50'000));
    for (int packet = 0; packet < 1000; ++packet) {
      router_.send_data(
          {.kind = fabric::Kind::data, .route = Route(Direction::east), .payload = payload});
    }
  }

  // The share that the link is found to have, if any. A train around it brings about `loaded`.
  std::optional<double> verdict(Flow usual, Flow loaded) {
    Pong pong{.session = prober_.session().id()};
    for (int interval = 0; interval < 30; ++interval) {
      const bool is_train_out = std::exchange(has_sent_padding_, false);
      const Ping train = prober_.ping(Ping::Way::behind_train, now_);
      const Flow flow = is_train_out ? loaded : usual;
      router_.set_time(now_ += kInterval);
      unacknowledged_ -= bytes_at(flow.out);
      pong.ping = is_train_out ? train : prober_.ping(Ping::Way::around, now_ - answers_take);
      pong.at = now_;
      pong.bytes_over_link += bytes_at(flow.link);
      pong.bytes_in += bytes_at(flow.in);
      trains_ += is_train_out ? 1 : 0;
      const std::optional<Evidence> evidence = test_.on_pong(pong, Share::full, now_);
      if (evidence && evidence->is_conclusive) return evidence->share;
    }
    return std::nullopt;
  }
  int trains() const { return trains_; }

  Duration answers_take{};  // To pings around the link.

 private:
  static std::size_t bytes_at(double share) {
    return static_cast<std::size_t>(share * kSpeed.bytes_per_second * seconds(kInterval));
  }
  void transmit(Direction /*link*/, fabric::Packet packet, Time /*needed_by*/) override {
    has_sent_padding_ |= packet.kind == fabric::Kind::padding;
    unacknowledged_ += wire_size(packet);
  }
  std::size_t unacknowledged_bytes() const override { return unacknowledged_; }

  Time now_{10s};
  std::size_t unacknowledged_ = 0;
  bool has_sent_padding_ = false;
  int trains_ = 0;
  Map map_{{4, 4}};
  Timers timeouts_;
  fabric::Router router_{map_.shape(), NodeId{}, kSpeed, false, Forwarding::port, *this};
  Prober prober_{map_, NodeId{}, Direction::east, router_};
  PortWatch port_{router_, timeouts_};
  BacklogTest test_{prober_, port_};
};

TEST_F(BackloggedLink, IsSlowBetweenIdlePorts) {
  EXPECT_NEAR(verdict({}, {.out = 1, .in = 1}).value_or(1), 0.1, 0.01);
}

TEST_F(BackloggedLink, IsSlowBesidePortsThatAreHalfBusy) {
  EXPECT_NEAR(verdict({.out = 0.55, .in = 0.55}, {.out = 1, .in = 1}).value_or(1), 0.1, 0.01);
}

// The ports are no limit to a link that keeps its rate beside a train four times as fast.
TEST_F(BackloggedLink, IsSlowIfTheTrainOnlyHoldsUpOtherData) {
  EXPECT_NEAR(verdict({.out = 0.75, .in = 0.75}, {.out = 0.8, .in = 0.8}).value_or(1), 0.1, 0.01);
}

TEST_F(BackloggedLink, IsExcusedIfItKeepsItsRateBesideATrainThatIsLittleFaster) {
  EXPECT_EQ(verdict({.link = 0.4, .out = 0.75, .in = 0.75}, {.link = 0.4, .out = 0.85, .in = 0.85}),
            std::nullopt);
  EXPECT_GT(trains(), 0);
}

// A short train may only have slipped through a queue in one burst.
TEST_F(BackloggedLink, IsNotBlamedForBeingOutrunByAShortTrain) {
  EXPECT_TRUE(
      verdict({.link = 0.01, .out = 0.75, .in = 0.75}, {.link = 0.01, .out = 0.8, .in = 0.8}));
  EXPECT_EQ(trains(), 3);
}

// A link that a full port holds back must give some of its rate up to the train.
TEST_F(BackloggedLink, IsExcusedByAFullSenderThatIsSlowerThanItsSetting) {
  EXPECT_EQ(verdict({.out = 0.5}, {.link = 0.08, .out = 0.55, .in = 0.55}), std::nullopt);
  EXPECT_GT(trains(), 0);
}

TEST_F(BackloggedLink, IsExcusedByAFullReceiverThatIsSlowerThanItsSetting) {
  EXPECT_EQ(verdict({.in = 0.5}, {.link = 0.08, .out = 0.55, .in = 0.55}), std::nullopt);
  EXPECT_GT(trains(), 0);
}

// As measured beside a real port at 30%, whose TCP gave the train far more than the link.
TEST_F(BackloggedLink, IsExcusedIfPortsStayFarUnderTheirRateAndPingsAroundItWait) {
  answers_take = 200ms;
  EXPECT_EQ(verdict({0.03, 0.16, 0.12}, {0.03, 0.24, 0.28}), std::nullopt);
  EXPECT_GT(trains(), 0);
}

TEST_F(BackloggedLink, IsExcusedWithoutATrainByAReceiverAtItsFullRate) {
  EXPECT_EQ(verdict({.in = 0.95}, {.out = 1, .in = 1}), std::nullopt);
  EXPECT_EQ(trains(), 0);
}

TEST_F(BackloggedLink, IsExcusedIfItSpeedsUpTogetherWithItsPorts) {
  EXPECT_EQ(verdict({}, {.link = 0.6, .out = 1, .in = 1}), std::nullopt);
  EXPECT_GT(trains(), 0);
}

TEST_F(BackloggedLink, IsExcusedIfTheWayAroundIsNoFaster) {
  EXPECT_EQ(verdict({0.35, 0.35, 0.35}, {0.35, 0.6, 0.6}), std::nullopt);
  EXPECT_GT(trains(), 0);
}

TEST_F(BackloggedLink, HasNoRateWhileItIsStalled) {
  EXPECT_EQ(verdict({.link = 0}, {.link = 0, .out = 1, .in = 1}), std::nullopt);
}

}  // namespace
}  // namespace gridcast::membership
