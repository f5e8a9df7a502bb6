// A rank's part of an exact sum, over a plain loop's time, for a million doubles of several kinds.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <functional>
#include <numeric>
#include <random>
#include <vector>

#include "base/exact_sum.hpp"

namespace {

double median_seconds(const std::function<double()>& sum) {
  std::vector<double> times;
  for (int round = 0; round < 101; ++round) {
    const auto start = std::chrono::steady_clock::now();
    [[maybe_unused]] const volatile double total = sum();
    times.push_back(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void compare(const char* kind, const std::function<double()>& next) {
  std::vector<double> values(1'000'000);
  std::ranges::generate(values, next);
  const double plain =
      median_seconds([&] { return std::accumulate(values.begin(), values.end(), 0.0); });
  const double exact = median_seconds(
      [&] { return gridcast::base::ExactSum::of(std::as_bytes(std::span(values))).rounded(); });
  std::printf("%-24s plain %.3f ms, exact %.3f ms: %.2f\n", kind, plain * 1e3, exact * 1e3,
              exact / plain);
}

}  // namespace

int main() {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> unit(0, 1);
  std::normal_distribution<double> normal;
  compare("one exponent", [&] { return 33 + 4 * unit(random); });
  compare("normal", [&] { return normal(random); });
  compare("a third are zeros", [&] { return unit(random) < 0.33 ? 0 : normal(random); });
  compare("the whole range",
          [&] { return std::ldexp(normal(random), static_cast<int>(random() % 2000) - 1000); });
}
