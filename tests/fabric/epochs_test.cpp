// Packets that come before the map that they belong to.
#include <gtest/gtest.h>

#include "fabric/router.hpp"

namespace gridcast::fabric {
namespace {

class LaterEpoch : public testing::Test, private Wire {
 protected:
  struct Seen {
    std::size_t packets = 0;
    bool link_broken = false;
  };

  // Sends node 0 packets of an epoch, and then opens it.
  Seen hold_and_open(Epoch epoch, Kind kind, std::size_t packets, std::size_t bytes) {
    for (; packets > 0; --packets) {
      router_.receive(
          Direction::east,
          {.kind = kind, .number = sent_++, .epoch = epoch, .payload = {.size = bytes}});
    }
    router_.open(epoch);
    Seen seen;
    while (const std::optional<Arrival> arrival = router_.next_arrival()) {
      const auto* const change = std::get_if<LinkChange>(&arrival->what);
      if (change == nullptr) ++seen.packets;
      seen.link_broken = seen.link_broken || (change != nullptr && *change == LinkChange::broken);
    }
    return seen;
  }

 private:
  void transmit(Direction /*direction*/, Packet /*packet*/, Time /*needed_by*/) override {}

  Router router_{{1, 2}, node_id(0), {}, false, Forwarding::port, *this};
  std::uint32_t sent_ = 0;
};

TEST_F(LaterEpoch, AWindowOfPacketsWaitsForItsMapEveryTime) {
  for (std::uint32_t epoch = 1; epoch < 20; ++epoch) {
    const Seen seen = hold_and_open(Epoch{epoch}, Kind::data, 64, 256 << 10);
    EXPECT_EQ(seen.packets, 64U);
    EXPECT_FALSE(seen.link_broken);
  }
}

// The link must break, since nobody would send the dropped packets again.
TEST_F(LaterEpoch, AGigabyteIsNotHeld) {
  const Seen seen = hold_and_open(Epoch{1}, Kind::data, 1024, 1 << 20);
  EXPECT_LE(seen.packets, 64U);
  EXPECT_TRUE(seen.link_broken);
}

TEST_F(LaterEpoch, PacketsWithoutPayloadCountToo) {
  const Seen seen = hold_and_open(Epoch{1}, Kind::control, 500'000, 0);
  EXPECT_LE(seen.packets * sizeof(Packet), 64U << 20);
  EXPECT_TRUE(seen.link_broken);
}

}  // namespace
}  // namespace gridcast::fabric
