// The receiving end of a real link with a backlog, with the sender's part played by hand.
#include "membership/backlog_timer.hpp"

#include <gtest/gtest.h>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

constexpr LinkSpeed kSpeed{12.5e6, 20us};
constexpr std::size_t kPacketBytes = 25'000;
constexpr Duration kAtATenth = 20ms;

class Backlog : public testing::Test, fabric::Wire {
 protected:
  // Packets come at a tenth of the rate, and are read `at_once` at a time. The sender keeps `ahead`
  // more on the link, and sends a mark for every other one.
  fabric::Label answer_to(std::uint32_t ahead, std::uint32_t at_once) {
    for (std::uint32_t packet = 0; !answer_ && packet < 100; ++packet) {
      router_.set_time(Time(1s) + packet / at_once * at_once * kAtATenth);
      if (packet % 2 == 0) timer_.on_mark({.sequence = 1, .amount = packet + ahead});
      router_.receive(Direction::east,
                      {.kind = fabric::Kind::data,
                       .number = packet,
                       .payload = fabric::Payload::copy(std::vector<std::byte>(kPacketBytes))});
    }
    return answer_.value_or(fabric::Label());
  }

 private:
  void transmit(Direction /*link*/, fabric::Packet packet, Time /*needed_by*/) override {
    answer_ = packet.label;
  }

  Map map_{{4, 4}};
  fabric::Router router_{map_.shape(), NodeId{}, kSpeed, false, Forwarding::port, *this};
  Prober prober_{map_, NodeId{}, Direction::east, router_};
  BacklogTimer timer_{prober_};
  std::optional<fabric::Label> answer_;
};

TEST_F(Backlog, GivesTheRateOfASlowLink) {
  const fabric::Label answer = answer_to(20, 1);
  EXPECT_EQ(static_cast<Probe>(answer.verb), Probe::backlog_rate);
  EXPECT_NEAR(static_cast<double>(answer.owner), kSpeed.bytes_per_second / 10, 10);
}

TEST_F(Backlog, GivesNoRateIfTheSenderHasLittleToSend) {
  EXPECT_EQ(static_cast<Probe>(answer_to(1, 1).verb), Probe::no_backlog);
}

TEST_F(Backlog, SeemsQuickToANodeThatReadsItInBursts) {
  EXPECT_GT(static_cast<double>(answer_to(20, 4).owner), kSpeed.bytes_per_second);
}

}  // namespace
}  // namespace gridcast::membership
