#include "bench/rank/exact_inputs.hpp"

#include <cmath>
#include <cstring>

#include "workload/call_params.hpp"

namespace gridcast::bench {
namespace {

using workload::mix;

std::int64_t integer_of(std::uint64_t key) { return static_cast<std::int64_t>(key) >> 10; }
double scaled(double value, std::uint64_t key) {
  return std::ldexp(value, static_cast<int>(key % 1800) - 900);
}

}  // namespace

void fill_for_exact_sum(std::span<std::byte> bytes, std::uint64_t key, Rank rank) {
  const std::uint64_t own = mix(key, rank);
  const std::size_t count = bytes.size() / sizeof(double);
  const auto set = [&](std::size_t at, double value) {
    std::memcpy(&bytes[at * sizeof value], &value, sizeof value);
  };
  if (count == 0) return;
  set(0, scaled(static_cast<double>(integer_of(own)), key));
  for (std::size_t at = 1; 2 * at <= count; ++at) {
    const std::uint64_t pair = mix(own, at);
    const double value = 2 * at == count ? 0 : scaled(static_cast<double>(integer_of(pair)), pair);
    set(at, value);
    set(count - at, -value);
  }
}

// The compiler rounds a 128-bit integer correctly.
bool is_exact_sum(std::span<const std::byte> bytes, std::uint64_t key,
                  std::span<const Rank> ranks) {
  __int128 total = 0;
  for (const Rank rank : ranks) total += integer_of(mix(key, rank));
  double got = 0;
  std::memcpy(&got, bytes.data(), sizeof got);
  return got == scaled(static_cast<double>(total), key);
}

}  // namespace gridcast::bench
