// The counters of lost time, on recorded and made-up input.
#include <gmock/gmock.h>

#include <sstream>

#include "os/kernel_counters.hpp"
#include "runtime/wake_watch.hpp"
#include "transport/delivery_watch.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

// A link that is sampled every 20 ms.
struct WatchedLink {
  transport::DeliveryWatch watch;
  transport::Delivery delivery;
  std::size_t outstanding = 0;
  Time now{1h};

  // In each 20 ms, it is given `sent` bytes, and up to `acknowledged` are acknowledged.
  void run(Duration time, std::size_t sent, std::size_t acknowledged) {
    for (const Time end = now + time; now < end; now += transport::DeliveryWatch::kPeriod) {
      const std::size_t done = std::min(outstanding, acknowledged);
      delivery.acknowledged_bytes += done;
      outstanding += sent - done;
      watch.sample(now, delivery, outstanding);
    }
  }
  Statistics::Link counts() const {
    Statistics::Link link;
    watch.read(link);
    return link;
  }
};

TEST(DeliveryWatch, FindsNothingOnALinkThatKeepsUpOrWaitsForOthers) {
  WatchedLink link;
  link.run(1s, 1000, 1000);
  link.run(5s, 0, 1000);
  link.run(40ms, 1000, 0);  // A delayed acknowledgement.
  link.run(1s, 1000, 9000);
  EXPECT_EQ(link.counts().backed_up, 0s);
  EXPECT_EQ(link.counts().stalled, 0s);
}

TEST(DeliveryWatch, TellsAQueueFromAStall) {
  WatchedLink link;
  link.run(20ms, 10'000, 0);
  link.run(1s, 1000, 1000);
  EXPECT_EQ(link.counts().backed_up, 1s);
  EXPECT_THAT(link.watch.stalls(), IsEmpty());
  link.run(300ms, 0, 0);
  link.run(1s, 0, 10'000);
  EXPECT_EQ(link.counts().stalled, 300ms);
  ASSERT_THAT(link.watch.stalls(), SizeIs(1));
  EXPECT_EQ(link.watch.stalls()[0].to - link.watch.stalls()[0].from, 300ms);
}

TEST(DeliveryWatch, DoesNotBlameTheNetworkForAReceiverThatDoesNotRead) {
  WatchedLink link;
  link.delivery.receiver_is_full = true;
  link.run(1s, 1000, 0);
  EXPECT_EQ(link.counts().backed_up + link.counts().stalled, 0s);
}

TEST(DeliveryWatch, GoesOnCountingOverANewConnection) {
  WatchedLink link;
  link.delivery.retransmissions = 5;
  link.run(1s, 1000, 1000);
  link.watch.reconnect();
  link.delivery = {.retransmissions = 7};
  link.outstanding = 0;
  link.run(1s, 10, 10);
  EXPECT_EQ(link.counts().retransmissions, 12);
  EXPECT_EQ(link.counts().backed_up, 0s);
}

TEST(WakeWatch, CountsLatenessButNotLongSleeps) {
  WakeWatch watch;
  const Time start(1h);
  watch.woke(Time(), start);
  watch.woke(start + 10s, start + 10s + 500us);
  EXPECT_EQ(watch.late(), 0s);
  watch.woke(start + 11s, start + 11s + 6ms);
  EXPECT_EQ(watch.late(), 5ms);
  EXPECT_THAT(watch.pauses(), IsEmpty());
  watch.woke(start + 12s, start + 14s);
  ASSERT_THAT(watch.pauses(), SizeIs(1));
  EXPECT_EQ(watch.pauses()[0].from, start + 12s);
}

TEST(WakeWatch, TakesNoLongWorkForAPause) {
  WakeWatch watch;
  const Time start(1h);
  watch.woke(Time(), start);
  for (const Duration until = os::process_cpu_time() + 60ms; os::process_cpu_time() < until;)
    continue;
  watch.woke(Time(), start + 70ms);
  EXPECT_EQ(watch.late(), 69ms);
  EXPECT_THAT(watch.pauses(), IsEmpty());
}

// The first lines of a virtual machine's /proc/stat, less all cores but two.
TEST(CoreTimes, AreReadWithTheirStolenTime) {
  std::istringstream stat(
      "cpu  18635542 5322 3463392 10660056 44032 0 329175 25584 0 0\n"
      "cpu0 576701 118 113162 330152 1228 0 13807 767 0 0\n"
      "cpu1 581273 87 115170 323026 1197 0 14297 765 0 0\n"
      "intr 1 2 3\n");
  const std::map<int, os::CoreTimes> cores = os::parse_core_times(stat);
  ASSERT_THAT(cores, SizeIs(2));
  EXPECT_DOUBLE_EQ(cores.at(1).stolen, 7.65);
  EXPECT_DOUBLE_EQ(cores.at(1).busy, 7108.27);
  EXPECT_DOUBLE_EQ(cores.at(1).passed, 10358.15);
}

}  // namespace
}  // namespace gridcast::runtime
