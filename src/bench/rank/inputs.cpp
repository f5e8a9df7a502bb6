#include "bench/rank/inputs.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "bench/rank/exact_inputs.hpp"
#include "bench/rank/field_inputs.hpp"
#include "workload/call_params.hpp"

namespace gridcast::bench {
namespace {

// A prime, so that no usual chunk size is a multiple of it.
constexpr std::size_t kLanes = 61;

template <class T>
using Bits = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

// Cheaper than mix(), since it runs for every element.
template <class T>
Bits<T> element_bits(std::uint64_t key, std::size_t at) {
  std::uint64_t bits = key + at * 0x9e3779b97f4a7c15U;
  bits = (bits ^ (bits >> 32U)) * 0xd6e8feb86659fd93U;
  return static_cast<Bits<T>>(bits ^ (bits >> 32U));
}

// A number in [1, 1.5) with a full mantissa.
template <class T>
T from_one(Bits<T> bits) {
  constexpr Bits<T> kMantissa = (Bits<T>{1} << (std::numeric_limits<T>::digits - 2)) - 1;
  return std::bit_cast<T>(std::bit_cast<Bits<T>>(T{1}) | (bits & kMantissa));
}

template <class T>
constexpr double kRounding = std::numeric_limits<T>::epsilon() / 2;

// Each rule below gives an input from the common bits and the rank's own part, folds the ranks' own
// parts together, and judges a result by that.

// Wraps, as the library's does. It serves for data that is only moved, too.
template <class T>
struct IntegerSum {
  using Own = Bits<T>;
  Own ranks;
  Own own(Own bits, bool /*wins*/) const { return bits; }
  Own fold(Own left, Own right) const { return left + right; }
  T input(Own common, Own mine) const { return static_cast<T>(common + mine); }
  bool right(T got, Own common, Own all) const { return got == input(ranks * common, all); }
};

// Odd factors, so that the product never collapses to zero.
template <class T>
struct IntegerProduct {
  using Own = Bits<T>;
  std::size_t ranks;
  Own own(Own bits, bool /*wins*/) const { return bits | 1U; }
  Own fold(Own left, Own right) const { return left * right; }
  T input(Own common, Own mine) const { return static_cast<T>((common | 1U) * mine); }
  bool right(T got, Own common, Own all) const {
    Own square = common | 1U;
    for (std::size_t left = ranks; left > 0; left /= 2, square *= square) {
      if (left % 2 == 1) all *= square;
    }
    return got == static_cast<T>(all);
  }
};

// Inputs lie in [1, 2).
template <class T>
struct FloatSum {
  using Own = long double;
  double ranks;
  // No partial sum of k inputs exceeds 2k. The rest allows for this check's own rounding.
  double tolerance = ranks == 1 ? 0 : std::min(0.5, kRounding<T>* ranks*(ranks + 8));
  Own own(Bits<T> bits, bool /*wins*/) const { return from_one<T>(bits) - 1; }
  Own fold(Own left, Own right) const { return left + right; }
  T input(Bits<T> common, double mine) const { return from_one<T>(common) + static_cast<T>(mine); }
  bool right(T got, Bits<T> common, double all) const {
    return std::abs(got - (ranks * from_one<T>(common) + all)) <= tolerance;
  }
};

// Factors lie so near 1 or -1 that no order overflows, yet far enough that a lost one shows.
template <class T>
struct FloatProduct {
  using Own = long double;
  double ranks;
  double size;
  Own own(Bits<T> bits, bool /*wins*/) const {
    const double step = (from_one<T>(bits) - 0.5) * std::min(1.0, 4 / std::sqrt(size));
    const Bits<T> top = bits >> (8 * sizeof(T) - 2);
    return static_cast<T>(std::exp2(top % 2 == 0 ? step : -step) * (top < 2 ? 1 : -1));
  }
  Own fold(Own left, Own right) const { return left * right; }
  T shared(Bits<T> common) const { return static_cast<T>(1 + (from_one<T>(common) - 1) / size); }
  T input(Bits<T> common, double mine) const { return shared(common) * static_cast<T>(mine); }
  bool right(T got, Bits<T> common, double all) const {
    if (ranks == 1) return got == input(common, all);
    const double exact = std::pow(static_cast<double>(shared(common)), ranks) * all;
    return std::abs(got - exact) <= std::abs(exact) * kRounding<T> * (2 * ranks + 8);
  }
};

// A minimum or maximum, of both signs. Each rank wins one lane, so that its loss shows.
template <class T>
struct Extreme {
  using Own = T;
  bool least;
  static T centred(Bits<T> bits) {
    if constexpr (std::is_integral_v<T>) {
      return static_cast<T>(bits) / 4;
    } else {
      return from_one<T>(bits) - T{1.25};
    }
  }
  Own own(Bits<T> bits, bool wins) const {
    const T beyond = std::is_integral_v<T> ? std::numeric_limits<T>::max() / 4 : T(0.25);
    if (!wins) return centred(bits) / 2;
    return least ? -beyond : beyond;
  }
  Own fold(Own left, Own right) const { return least == (left < right) ? left : right; }
  T input(Bits<T> common, Own mine) const { return centred(common) * 2 + mine; }
  bool right(T got, Bits<T> common, Own all) const { return got == input(common, all); }
};

// Calls visit(place in the span, common bits, the ranks' own parts folded) for each element.
template <class T, class Rule, class Visit>
void walk(const Inputs& inputs, const Rule& rule, std::span<const Rank> ranks, std::size_t offset,
          std::size_t bytes, Visit visit) {
  using Own = typename Rule::Own;
  const std::size_t first = offset / sizeof(T);
  const std::size_t count = bytes / sizeof(T);
  const std::size_t lanes =
      std::is_same_v<Rule, Extreme<T>> ? std::max<std::size_t>(kLanes, inputs.size) : kLanes;
  std::vector<std::conditional_t<std::is_same_v<Own, long double>, double, Own>> owns;
  for (std::size_t at = 0; at < std::min(lanes, count); ++at) {
    const std::size_t lane = (first + at) % lanes;
    const std::uint64_t lane_key = workload::mix(inputs.key, lane);
    const std::size_t winner = (lane + inputs.key % lanes) % lanes;
    const auto own = [&](Rank rank) {
      return rule.own(workload::mix(lane_key, rank), static_cast<std::size_t>(rank) == winner);
    };
    Own all = own(ranks.front());
    for (const Rank rank : ranks.subspan(1)) all = rule.fold(all, own(rank));
    owns.push_back(all);
  }
  const std::uint64_t key = inputs.key;
  const auto* folded = owns.data();
  for (std::size_t row = 0; row < count; row += lanes) {
    const std::size_t width = std::min(lanes, count - row);
    for (std::size_t at = 0; at < width; ++at) {
      visit((row + at) * sizeof(T), element_bits<T>(key, first + row + at), folded[at]);
    }
  }
}

template <class T, class Use>
void with_rule_for(const Inputs& inputs, std::size_t ranks, Use use) {
  if (inputs.op == Op::min || inputs.op == Op::max)
    return use(T{}, Extreme<T>{inputs.op == Op::min});
  if constexpr (std::is_integral_v<T>) {
    if (inputs.op == Op::prod) return use(T{}, IntegerProduct<T>{ranks});
    use(T{}, IntegerSum<T>{static_cast<Bits<T>>(ranks)});
  } else {
    const auto many = static_cast<double>(ranks);
    if (inputs.op == Op::prod) return use(T{}, FloatProduct<T>{many, 1.0 * inputs.size});
    use(T{}, FloatSum<T>{many});
  }
}

template <class Use>
void with_rule(const Inputs& inputs, std::size_t ranks, Use use) {
  if (inputs.type == Type::f64) return with_rule_for<double>(inputs, ranks, use);
  if (inputs.type == Type::f32) return with_rule_for<float>(inputs, ranks, use);
  if (inputs.type == Type::i64) return with_rule_for<std::int64_t>(inputs, ranks, use);
  with_rule_for<std::int32_t>(inputs, ranks, use);
}

}  // namespace

void Inputs::fill(std::span<std::byte> bytes, Rank rank, std::size_t offset) const {
  if (field != nullptr) return fill_from_field(*this, bytes, rank, offset);
  if (op == Op::exact) return fill_for_exact_sum(bytes, key, rank);
  with_rule(*this, 1, [&]<class T>(T, const auto& rule) {
    walk<T>(*this, rule, {&rank, 1}, offset, bytes.size(),
            [rule, into = bytes.data()](std::size_t at, Bits<T> common, auto mine) {
              const T value = rule.input(common, mine);
              std::memcpy(into + at, &value, sizeof value);
            });
  });
}

bool Inputs::held_by(std::span<const std::byte> bytes, std::span<const Rank> ranks,
                     std::size_t offset) const {
  if (field != nullptr) return is_held_from_field(*this, bytes, ranks, offset);
  if (op == Op::exact) return is_exact_sum(bytes, key, ranks);
  bool held = false;
  with_rule(*this, ranks.size(), [&]<class T>(T, const auto& rule) {
    std::size_t wrong = 0;
    walk<T>(*this, rule, ranks, offset, bytes.size(),
            [&wrong, rule, from = bytes.data()](std::size_t at, Bits<T> common, auto all) {
              T got;
              std::memcpy(&got, from + at, sizeof got);
              wrong += rule.right(got, common, all) ? 0 : 1;
            });
    held = wrong == 0;
  });
  return held;
}

}  // namespace gridcast::bench
