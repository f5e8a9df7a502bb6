// What a node holds of data that is on its way to others.
#include <gtest/gtest.h>

#include "fabric/router.hpp"

namespace gridcast::fabric {
namespace {

constexpr std::size_t kPacket = 256 << 10;
constexpr std::size_t kMostPackets = TransitAccount::kMostBytes / kPacket;

// Node 1 of a row, whose eastern neighbour reads nothing until it is told to.
class ARelay : public testing::Test, private Wire {
 protected:
  ARelay() { router_.open(Epoch{1}); }

  void give(std::size_t packets, Label call = {}, Epoch epoch = Epoch{1}) {
    for (; packets > 0; --packets) {
      router_.receive(Direction::west, {.kind = Kind::data,
                                        .number = given_++,
                                        .epoch = epoch,
                                        .label = call,
                                        .route = Route(Direction::east),
                                        .payload = {.size = kPacket}});
    }
  }

  Router router_{{1, 3}, node_id(1), {}, false, Forwarding::router, *this};
  std::size_t unread_ = 0;
  std::size_t whole_ = 0;
  std::size_t headers_ = 0;

 private:
  void transmit(Direction /*direction*/, Packet packet, Time /*needed_by*/) override {
    ++(has_data(packet) ? whole_ : headers_);
    unread_ += packet.payload.size;
  }
  std::size_t backlog_bytes_on(Direction /*link*/) const override { return unread_; }

  std::uint32_t given_ = 0;
};

TEST_F(ARelay, PassesOnlyHeadersWhileItsNeighbourIsFarBehind) {
  give(1000);
  EXPECT_EQ(whole_, kMostPackets);
  EXPECT_EQ(headers_, 1000 - kMostPackets);
  unread_ = 0;
  give(kMostPackets);
  EXPECT_EQ(whole_, 2 * kMostPackets);
}

TEST_F(ARelay, PassesThePresentCallThoughALaterOneHasFilledIt) {
  router_.pass_only(Label{.sequence = 1});
  give(1000, {.sequence = 2});
  for (int packet = 0; packet < 100; ++packet) {
    give(1, {.sequence = 1});
    unread_ = 0;
  }
  EXPECT_EQ(whole_, 100);
}

TEST_F(ARelay, GetsBackTheRoomOfWhatItDrops) {
  router_.pass_only(Label{.sequence = 1});
  give(3, {.sequence = 2});
  give(5, {.sequence = 3}, Epoch{2});
  router_.open(Epoch{2});
  give(7, {.sequence = 4});
  router_.pass_only(Label{.sequence = 4});
  give(1000, {.sequence = 4}, Epoch{2});
  EXPECT_EQ(whole_, kMostPackets);
}

}  // namespace
}  // namespace gridcast::fabric
