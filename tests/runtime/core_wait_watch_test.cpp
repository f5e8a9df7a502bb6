#include "os/core_wait_watch.hpp"

#include <gtest/gtest.h>

namespace gridcast::os {
namespace {

using namespace std::chrono_literals;

struct Thread {
  CoreWaitWatch watch;
  Time now{1h};
  Duration waited{};

  bool is_starved_after(int periods, Duration period, Duration wait) {
    while (periods-- > 0) watch.note(now += period, waited += wait);
    return watch.is_starved();
  }
};

TEST(CoreWaitWatch, CallsAThreadStarvedOnlyWhileItOftenWaits) {
  Thread thread;
  EXPECT_FALSE(thread.is_starved_after(100, 25ms, 3ms));
  EXPECT_FALSE(thread.is_starved_after(1, 25ms, 25ms));
  EXPECT_TRUE(thread.is_starved_after(40, 25ms, 20ms));
  EXPECT_FALSE(thread.is_starved_after(40, 25ms, 1ms));
}

TEST(CoreWaitWatch, SeesThatAThreadSharesItsCoreLongBeforeItIsStarved) {
  Thread thread;
  thread.is_starved_after(100, 100ms, 1ms);
  EXPECT_FALSE(thread.watch.often_waits());
  EXPECT_FALSE(thread.is_starved_after(10, 100ms, 8ms));
  EXPECT_TRUE(thread.watch.often_waits());
  thread.is_starved_after(20, 100ms, 1ms);
  EXPECT_FALSE(thread.watch.often_waits());
}

TEST(CoreWaitWatch, PassesOverAProgramsOwnLongWork) {
  EXPECT_FALSE(Thread().is_starved_after(10, 5s, 4s));
}

}  // namespace
}  // namespace gridcast::os
