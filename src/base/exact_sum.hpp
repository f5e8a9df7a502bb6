// A sum of doubles with no rounding, after Neal, "Fast exact summation using small and large
// superaccumulators" (2015).
//
// Every finite double is a whole multiple of 2^-1074, so a sum of them is one long integer. It is
// kept as digits of 42 bits, each in a signed 64-bit word. The spare bits let such sums be added
// word by word, in any order and with no carry: an ordinary sum of integers does that across ranks.
//
// Only integer arithmetic is used, so neither the rounding mode nor flush-to-zero changes a bit.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace gridcast::base {

struct ExactSum {
  static constexpr std::size_t kDigits = 52;
  static constexpr std::size_t kWords = kDigits + 1;
  // How many results of of() may be added word by word.
  static constexpr int kMostTerms = 1 << 20;

  // `doubles` need not be aligned.
  static ExactSum of(std::span<const std::byte> doubles);

  // The nearest double, or the even one of two, which may be an infinity. A zero is positive. It is
  // a NaN if any term was, or if there were infinities of both signs.
  double rounded() const;

  std::array<std::int64_t, kDigits> digits{};  // The lowest first.
  std::int64_t specials = 0;                   // Counts of NaNs, and of each infinity.
};

}  // namespace gridcast::base
