#include "bench/rank/field_inputs.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "workload/call_params.hpp"

namespace gridcast::bench {
namespace {

using workload::mix;

constexpr std::size_t kStretch = 40'009;  // A prime, and 320 kB of doubles.
constexpr unsigned kNewBits = 29;         // Those that a double has beyond a float.
// A rank's factor runs straight from knot to knot, and repeats after the last.
constexpr std::size_t kKnots = 61;
constexpr std::size_t kBetweenKnots = 16;
using Factors = std::array<double, kKnots * kBetweenKnots>;

double unit(std::uint64_t bits) { return static_cast<double>(bits >> 11U) * 0x1p-53; }

// Zero, a fill value or a NaN.
bool is_land(double value) { return value == 0 || !(std::abs(value) < 1e19); }

// Calls visit(i, value) for the elements from `first` to `end` of the vector that the key draws.
template <class Visit>
void walk(const workload::Field& field, std::uint64_t key, std::size_t first, std::size_t end,
          Visit visit) {
  for (std::size_t i = first; i < end;) {
    // Starts are spread evenly from a drawn one, so that every vector has the array's share of
    // land.
    const std::size_t stretch = i / kStretch;
    const double start = unit(mix(key, 0) + stretch * 0x9e3779b97f4a7c15U);
    const double scale = 1 + unit(mix(~key, stretch));
    const std::size_t size = field.size();
    std::size_t place =
        (static_cast<std::size_t>(start * static_cast<double>(size)) + i % kStretch) % size;
    for (const std::size_t stop = std::min(end, (stretch + 1) * kStretch); i < stop; ++i) {
      const double value = field[place];
      place = place + 1 == size ? 0 : place + 1;
      visit(i, is_land(value) ? value
                              : std::bit_cast<double>(std::bit_cast<std::uint64_t>(value * scale) ^
                                                      mix(key, i + 1) >> (64 - kNewBits)));
    }
  }
}

Factors factors_of(const Inputs& inputs, std::span<const Rank> ranks) {
  std::array<double, kKnots> knots{};
  for (const Rank rank : ranks) {
    for (std::size_t knot = 0; knot < kKnots; ++knot)
      knots.at(knot) += 1 + unit(mix(mix(inputs.key, rank), knot));
  }
  Factors factors{};
  for (std::size_t i = 0; i < factors.size(); ++i) {
    factors.at(i) =
        std::lerp(knots.at(i / kBetweenKnots), knots.at((i / kBetweenKnots + 1) % kKnots),
                  static_cast<double>(i % kBetweenKnots) / kBetweenKnots);
  }
  return factors;
}

// Calls visit(place in bytes, value, tolerance) for each element of the inputs of `ranks` together.
template <class T, class Visit>
void walk_inputs(const Inputs& inputs, std::span<const Rank> ranks, std::size_t offset,
                 std::size_t size, Visit visit) {
  const std::size_t first = offset / sizeof(T);
  const std::size_t end = first + size / sizeof(T);
  const auto give = [&](std::size_t i, double value, double tolerance = 0) {
    visit((i - first) * sizeof(T), static_cast<T>(value), tolerance);
  };
  if (!inputs.is_summed) return walk(*inputs.field, mix(inputs.key, ranks[0]), first, end, give);
  // Rounding has no relative bound near the least numbers, so those count as land.
  const auto term = [](double value) {
    return is_land(value) || std::abs(value) < std::numeric_limits<T>::min() * 0x1p8 ? 0 : value;
  };
  if (inputs.own_part_of > 0) {
    std::size_t next = first;
    for (const Rank rank : ranks) {
      const auto [from, to] = inputs.own_part(rank);
      for (; next < std::min(from, end); ++next) give(next, 0);
      walk(*inputs.field, inputs.key, next, std::min(to, end),
           [&](std::size_t i, double value) { give(i, term(value)); });
      next = std::max(next, std::min(to, end));
    }
    for (; next < end; ++next) give(next, 0);
    return;
  }
  const Factors factors = factors_of(inputs, ranks);
  const auto many = static_cast<double>(ranks.size());
  const double slack =
      many == 1 ? 0 : std::min(0.5, std::numeric_limits<T>::epsilon() * 2 * many * (many + 8));
  walk(*inputs.field, inputs.key, first, end, [&](std::size_t i, double value) {
    give(i, term(value) * factors[i % factors.size()], std::abs(term(value)) * slack);
  });
}

template <class Visit>
void walk_inputs(const Inputs& inputs, std::span<const Rank> ranks, std::size_t offset,
                 std::size_t size, Visit visit) {
  if (inputs.type == Type::f32) return walk_inputs<float>(inputs, ranks, offset, size, visit);
  walk_inputs<double>(inputs, ranks, offset, size, visit);
}

}  // namespace

void fill_from_field(const Inputs& inputs, std::span<std::byte> bytes, Rank rank,
                     std::size_t offset) {
  walk_inputs(inputs, {&rank, 1}, offset, bytes.size(),
              [into = bytes.data()](std::size_t at, auto value, double /*tolerance*/) {
                std::memcpy(into + at, &value, sizeof value);
              });
}

bool is_held_from_field(const Inputs& inputs, std::span<const std::byte> bytes,
                        std::span<const Rank> ranks, std::size_t offset) {
  std::size_t wrong = 0;
  walk_inputs(inputs, ranks, offset, bytes.size(),
              [&, from = bytes.data()]<class T>(std::size_t at, T value, double tolerance) {
                using Bits = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;
                T got;
                std::memcpy(&got, from + at, sizeof got);
                const bool is_right = std::bit_cast<Bits>(got) == std::bit_cast<Bits>(value) ||
                                      (tolerance > 0 && std::abs(got - value) <= tolerance);
                wrong += is_right ? 0 : 1;
              });
  return wrong == 0;
}

}  // namespace gridcast::bench
