// Inputs that any rank can compute again, and the exact results that follow from them.
#pragma once

#include <algorithm>
#include <cmath>
#include <complex>
#include <cstring>
#include <gridcast/gridcast.hpp>
#include <limits>
#include <string>
#include <vector>

using u32 = std::uint32_t;
using u64 = std::uint64_t;
using gridcast::Op;
using gridcast::Type;

inline u64 mix(u64 x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

template <class... More>
u64 hash(u64 first, More... more) {
  ((first = mix(mix(first) + static_cast<u64>(more))), ...);
  return first;
}

inline u64 digest(std::span<const std::byte> bytes) {
  u64 sum = bytes.size();
  for (std::size_t at = 0; at < bytes.size(); at += 8) {
    u64 word = 0;
    std::memcpy(&word, bytes.data() + at, std::min<std::size_t>(8, bytes.size() - at));
    sum = (sum ^ word) * 0x9e3779b97f4a7c15;
    sum ^= sum >> 29;
  }
  return mix(sum);
}

inline u64 digest(const std::string& text) { return digest(std::as_bytes(std::span(text))); }

struct SeededDice {
  u64 state;
  u64 next() { return mix(state++); }
  u64 below(u64 limit) { return next() % limit; }
  bool per_mille(u64 share) { return below(1000) < share; }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
};

// Bytes `offset` onward of the endless stream named `key`.
inline void fill(std::span<std::byte> into, u64 key, std::size_t offset = 0) {
  for (std::size_t at = 0; at < into.size();) {
    const u64 word = mix(key + (offset + at) / 8);
    const std::size_t skip = (offset + at) % 8;
    if (skip == 0 && into.size() - at >= 8) {
      std::memcpy(into.data() + at, &word, 8);
      at += 8;
    } else {
      into[at++] = static_cast<std::byte>(word >> (8 * skip));
    }
  }
}

// The element of the custom operation. Its size divides no packet.
struct Triple {
  u32 sum, parity, most;
  bool operator==(const Triple&) const = default;
};

inline Triple merge(Triple a, Triple b) {
  return {a.sum + b.sum, a.parity ^ b.parity, std::max(a.most, b.most)};
}

// Element i of a rank's input is twist(term(rank, i % kPeriod), i, 1). The twist commutes with the
// operation, so a result costs kPeriod steps for each member and one for each element.
template <class T>
class Reduced {
 public:
  Reduced(u64 key, Op op) : key_(key), op_(op) {}

  void make(std::span<std::byte> into, int rank) const {
    Wide terms[kPeriod];
    for (std::size_t slot = 0; slot < kPeriod; ++slot) terms[slot] = term(rank, slot);
    for (std::size_t i = 0; i < into.size() / sizeof(T); ++i) {
      const T value = twist(static_cast<T>(terms[i % kPeriod]), i, 1);
      std::memcpy(into.data() + i * sizeof(T), &value, sizeof(T));
    }
  }

  // The number of wrong elements in `got`, which begins at element `first` of the result.
  std::size_t count_wrong(std::span<const std::byte> got, std::size_t first,
                          const std::vector<int>& ranks) const {
    T totals[kPeriod];
    for (std::size_t slot = 0; slot < kPeriod; ++slot) {
      Wide total = term(ranks[0], slot);
      for (std::size_t r = 1; r < ranks.size(); ++r) total = combine(total, term(ranks[r], slot));
      totals[slot] = static_cast<T>(total);
    }
    std::size_t wrong = 0;
    for (std::size_t i = first; i < first + got.size() / sizeof(T); ++i) {
      T value;
      std::memcpy(&value, got.data() + (i - first) * sizeof(T), sizeof(T));
      wrong += !close(value, twist(totals[i % kPeriod], i, ranks.size()), i, ranks.size());
    }
    return wrong;
  }

 private:
  static constexpr std::size_t kPeriod = 61;
  static constexpr bool kInteger = std::is_integral_v<T>;
  static constexpr bool kReal = std::is_floating_point_v<T>;
  static constexpr bool kCustom = std::is_same_v<T, Triple>;
  using Wide =
      std::conditional_t<kInteger || kCustom, T,
                         std::conditional_t<kReal, long double, std::complex<long double>>>;

  static double unit(u64 bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }
  static double signed_one_to_two(u64 bits) { return (bits & 1 ? -1 : 1) * (1 + unit(bits)); }
  float scale(std::size_t i) const { return static_cast<float>(1 << (mix(key_ + i) % 16)); }

  Wide term(int rank, std::size_t slot) const {
    const u64 bits = hash(key_, rank, slot);
    if constexpr (kCustom) {
      return {static_cast<u32>(bits), static_cast<u32>(bits >> 32), static_cast<u32>(mix(bits))};
    } else if constexpr (kInteger) {
      if (op_ == Op::prod) return static_cast<T>(bits | 1);
      return op_ == Op::sum ? static_cast<T>(bits) : static_cast<T>(bits) / 2;
    } else if constexpr (kReal) {
      if (op_ == Op::prod) return static_cast<T>(1.005 + 0.005 * unit(bits));
      if (op_ != Op::sum && slot == 7 && bits % 5 == 0) return NAN;
      return static_cast<T>(signed_one_to_two(bits));
    } else {
      if (op_ == Op::prod) return T(std::polar(1.0, 0.1 + 6 * unit(bits)));
      return T(signed_one_to_two(bits), signed_one_to_two(mix(bits)));
    }
  }

  Wide combine(Wide a, Wide b) const {
    if constexpr (kCustom) {
      return merge(a, b);
    } else if constexpr (kInteger) {
      if (op_ == Op::sum) return static_cast<T>(static_cast<u64>(a) + static_cast<u64>(b));
      if (op_ == Op::prod) return static_cast<T>(static_cast<u64>(a) * static_cast<u64>(b));
      return op_ == Op::min ? std::min(a, b) : std::max(a, b);
    } else {
      if constexpr (kReal) {
        if (std::isnan(a) || std::isnan(b)) return NAN;
        if (op_ == Op::min) return std::min(a, b);
        if (op_ == Op::max) return std::max(a, b);
      }
      return op_ == Op::sum ? a + b : a * b;
    }
  }

  // Makes `value`, which combines `count` terms, depend on its place `i`.
  T twist(T value, std::size_t i, std::size_t count) const {
    u64 bits = mix(key_ + i);
    if constexpr (kCustom) {
      value.sum += static_cast<u32>(bits * count);
      return value;
    } else if constexpr (kInteger) {
      auto result = static_cast<u64>(value);
      if (op_ == Op::sum) return static_cast<T>(result + bits * count);
      if (op_ != Op::prod) return static_cast<T>(result + bits % 65536);
      for (bits |= 1; count > 0; count /= 2, bits *= bits) result *= count % 2 ? bits : 1;
      return static_cast<T>(result);
    } else {
      if (op_ == Op::prod) return bits & count & 1 ? -value : value;
      return value * static_cast<decltype(std::abs(value))>(scale(i));
    }
  }

  // Exact, or for a float sum or product within a rounding bound that one lost input exceeds.
  bool close(T got, T want, std::size_t i, std::size_t count) const {
    if constexpr (kInteger || kCustom) {
      return got == want;
    } else {
      if constexpr (kReal) {
        if (std::isnan(want)) return std::isnan(got);
        if (op_ == Op::min || op_ == Op::max) return got == want;
      }
      const double n = static_cast<double>(count);
      const double error = n * std::numeric_limits<decltype(std::abs(got))>::epsilon();
      const double bound =
          op_ == Op::prod ? 4 * error * std::abs(want) : std::min(0.5, 3 * error * n) * scale(i);
      return std::abs(got - want) <= bound;
    }
  }

  u64 key_;
  Op op_;
};

template <class Visitor>
auto with_reduced(Type type, u64 key, Op op, Visitor visit) {
  switch (type) {
    case Type::i32:
      return visit(Reduced<std::int32_t>(key, op));
    case Type::i64:
      return visit(Reduced<std::int64_t>(key, op));
    case Type::u32:
      return visit(Reduced<u32>(key, op));
    case Type::u64:
      return visit(Reduced<u64>(key, op));
    case Type::f32:
      return visit(Reduced<float>(key, op));
    case Type::f64:
      return visit(Reduced<double>(key, op));
    case Type::c64:
      return visit(Reduced<std::complex<float>>(key, op));
    case Type::c128:
      return visit(Reduced<std::complex<double>>(key, op));
    default:
      return visit(Reduced<Triple>(key, op));
  }
}

inline std::size_t size_of(Type type) {
  switch (type) {
    case Type::i32:
    case Type::u32:
    case Type::f32:
      return 4;
    case Type::c128:
      return 16;
    case Type::byte:
      return sizeof(Triple);
    default:
      return 8;
  }
}
