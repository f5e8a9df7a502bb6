// The verdict on a real link whose trains are slow, at one node and with the neighbour's part
// played by hand. The simulator cannot show this, since its trains never share a port with data.
#include "membership/speed_test.hpp"

#include <gtest/gtest.h>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;
using Verdict = SpeedTest::Verdict;

constexpr LinkSpeed kSpeed{12.5e6, 20us};
constexpr Duration kFullRateQuarter = 5ms;

class SlowTrains : public testing::Test, fabric::Wire {
 protected:
  // Trains over the link get a third of the rate, and those around it all of it. Meanwhile the two
  // ends' other links send and hear these shares of their ports' rate.
  Verdict verdict_beside(double sent, double heard) {
    router_.open(Epoch{1});
    suspect();
    Verdict verdict = Verdict::none;
    for (std::uint32_t train = 1; test_.running(); ++train) {
      const bool goes_around = train == 3;
      if (!goes_around) test_.on_no_backlog({.sequence = train++}, now_);
      const Duration quarter = kFullRateQuarter * (goes_around ? 1 : 3);
      const double port_bytes =
          kSpeed.bytes_per_second * std::chrono::duration<double>(4 * quarter).count();
      const std::vector<std::byte> data(static_cast<std::size_t>(sent * port_bytes));
      router_.send_data({.kind = fabric::Kind::data,
                         .route = Route(Direction::south),
                         .payload = fabric::Payload::copy(data)});
      now_ += 4 * quarter;
      verdict = test_.on_train_time({.owner = static_cast<std::uint64_t>(quarter.count()),
                                     .check = static_cast<std::uint64_t>(kSpeed.bytes_per_second),
                                     .sequence = train,
                                     .amount = static_cast<std::uint32_t>(heard * port_bytes)},
                                    now_);
    }
    return verdict;
  }

  // The link's backlog leaves at a tenth of the rate, beside this share of other data. A train
  // around the link gets half the rate, and brings the port to the share `full`.
  Verdict verdict_on_backlog(double beside, double full) {
    const auto bytes = [](double share) {
      return static_cast<std::uint32_t>(share * kSpeed.bytes_per_second);
    };
    suspect();
    test_.on_backlog_rate({.owner = bytes(0.1), .check = bytes(beside), .sequence = 1}, now_);
    const auto quarter = static_cast<std::uint64_t>((2 * kFullRateQuarter).count());
    test_.on_train_time({.owner = quarter, .check = bytes(full), .sequence = 2}, now_);
    return test_.on_backlog_rate({.owner = bytes(0.1), .check = bytes(beside), .sequence = 3},
                                 now_);
  }

 private:
  void suspect() {
    for (int ping = 0; ping < 2; ++ping)
      test_.on_pong({.owner = to_word(now_ - 1s), .amount = 1}, now_);
    test_.watch(true, now_);
  }

  void transmit(Direction /*link*/, fabric::Packet /*packet*/, Time /*needed_by*/) override {}

  Map map_{{4, 4}};
  fabric::Router router_{map_.shape(), NodeId{}, kSpeed, false, Forwarding::port, *this};
  Prober prober_{map_, NodeId{}, Direction::east, router_};
  SpeedTest test_{prober_};
  Time now_{10s};
};

TEST_F(SlowTrains, ConvictALinkBetweenIdlePorts) {
  EXPECT_EQ(verdict_beside(0.1, 0.1), Verdict::slow);
}
TEST_F(SlowTrains, AreExcusedByABusySender) { EXPECT_EQ(verdict_beside(0.6, 0), Verdict::none); }
TEST_F(SlowTrains, AreExcusedByABusyReceiver) { EXPECT_EQ(verdict_beside(0, 0.6), Verdict::none); }

using SlowBacklog = SlowTrains;
TEST_F(SlowBacklog, ConvictsALinkBesideAPortThatIsHalfBusy) {
  EXPECT_EQ(verdict_on_backlog(0.55, 1), Verdict::slow);
}
TEST_F(SlowBacklog, IsExcusedByAFullPort) { EXPECT_EQ(verdict_on_backlog(0.8, 1), Verdict::none); }
TEST_F(SlowBacklog, IsExcusedByAFullPortThatIsSlowerThanItsSetting) {
  EXPECT_EQ(verdict_on_backlog(0.5, 0.6), Verdict::none);
}

}  // namespace
}  // namespace gridcast::membership
