#include "check/rate_meter.hpp"

#include <gtest/gtest.h>

namespace gridcast::check {
namespace {

using namespace std::chrono_literals;

TEST(RateMeter, FindsTheSteadyRateDespiteABurstAStallAndItsLump) {
  const Time start{1s};
  RateMeter meter(start, 200ms);
  meter.note(500'000, start);
  for (Duration at = 1ms; at <= 600ms; at += 1ms) {
    if (at < 150ms || at > 290ms) meter.note(at == 291ms ? 300'000 : 1000, start + at);
  }
  EXPECT_NEAR(meter.steady(), 1e6, 1);
  EXPECT_GT(meter.mean(), 1.2e6);
}

TEST(RateMeter, TimesBytesThatComeFarApart) {
  const Time start{1s};
  RateMeter meter(start, 200ms);
  for (Duration at = 50ms; at <= 600ms; at += 50ms) meter.note(50'000, start + at);
  EXPECT_NEAR(meter.steady(), 1e6, 1);
  EXPECT_NEAR(meter.mean(), 1e6, 1);
}

}  // namespace
}  // namespace gridcast::check
