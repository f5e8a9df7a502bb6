// Seeded draws that are the same with every standard library, so that a seed replays anywhere.
#pragma once

#include <chrono>
#include <cstdint>
#include <iterator>

namespace gridcast::sim {

// SplitMix64's finalizer (Steele, Lea and Flood, 2014).
constexpr std::uint64_t scramble(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

template <class... More>
constexpr std::uint64_t scramble(std::uint64_t first, std::uint64_t second, More... more) {
  return scramble(scramble(first) ^ second, more...);
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_++); }
  std::size_t below(std::size_t limit) { return next() % limit; }
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }
  bool percent(std::size_t chance) { return below(100) < chance; }
  bool chance(double share) { return static_cast<double>(next() >> 11U) * 0x1p-53 < share; }
  std::chrono::nanoseconds up_to(std::chrono::nanoseconds most) {
    return most.count() == 0 ? most : std::chrono::nanoseconds(below(most.count() + 1));
  }
  template <class Choices>
  auto pick(const Choices& choices) {
    return choices[below(std::size(choices))];
  }

 private:
  std::uint64_t state_;
};

}  // namespace gridcast::sim
