#include "bench/rank/inputs.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace gridcast::bench {
namespace {

constexpr int kRanks = 1024;
constexpr std::size_t kCount = 1100;

template <class T>
T combine(Op op, T left, T right) {
  if (op == Op::min || op == Op::max) return (op == Op::min) == (left < right) ? left : right;
  if constexpr (std::is_integral_v<T>) {
    const auto bits = static_cast<std::make_unsigned_t<T>>(left);
    return static_cast<T>(op == Op::sum ? bits + right : bits * right);
  }
  return op == Op::sum ? left + right : left * right;
}

template <class T>
std::vector<T> input(const Inputs& inputs, Rank rank) {
  std::vector<T> values(kCount);
  inputs.fill(std::as_writable_bytes(std::span(values)), rank);
  return values;
}

// The long way, one rank after another.
template <class T>
std::vector<T> reduce(const Inputs& inputs, std::span<const Rank> ranks) {
  std::vector<T> total = input<T>(inputs, ranks.front());
  for (const Rank rank : ranks.subspan(1)) {
    std::ranges::transform(total, input<T>(inputs, rank), total.begin(),
                           [&](T left, T right) { return combine(inputs.op, left, right); });
  }
  return total;
}

std::vector<Rank> everyone() {
  std::vector<Rank> ranks(kRanks);
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

template <class T>
void expect_only_the_right_result_passes(Type type, Op op) {
  SCOPED_TRACE(testing::Message() << static_cast<int>(type) << " " << static_cast<int>(op));
  const Inputs inputs{12345, type, op, kRanks};
  const std::vector<Rank> all = everyone();
  const auto passes = [&](std::span<const Rank> used, std::size_t skipped = 0) {
    const std::vector<T> total = reduce<T>(inputs, used);
    return inputs.held_by(std::as_bytes(std::span(total).subspan(skipped)), all);
  };
  EXPECT_TRUE(passes(all));
  EXPECT_TRUE(passes(std::vector(all.rbegin(), all.rend())));
  EXPECT_FALSE(passes(all, 61));
  std::vector<Rank> used = all;
  used[700] = 701;
  EXPECT_FALSE(passes(used));
  used.erase(used.begin() + 700);
  EXPECT_FALSE(passes(used));
  used.insert(used.end(), {700, 700});
  EXPECT_EQ(passes(used), op == Op::min || op == Op::max);
}

TEST(Inputs, AnyOrderPassesButNoLostDoubledOrShiftedInput) {
  for (const Op op : {Op::sum, Op::prod, Op::min, Op::max}) {
    expect_only_the_right_result_passes<double>(Type::f64, op);
    expect_only_the_right_result_passes<float>(Type::f32, op);
    expect_only_the_right_result_passes<std::int64_t>(Type::i64, op);
    expect_only_the_right_result_passes<std::int32_t>(Type::i32, op);
  }
}

TEST(Inputs, AFloatSumLiesInOneToTwoAndItsOrderChangesItsBits) {
  const Inputs inputs{1, Type::f64, Op::sum, kRanks};
  const auto [least, most] = std::ranges::minmax(input<double>(inputs, 3));
  EXPECT_GE(least, 1);
  EXPECT_LT(most, 2);
  EXPECT_NE(reduce<double>(inputs, std::vector{0, 1, 2}),
            reduce<double>(inputs, std::vector{2, 1, 0}));
}

}  // namespace
}  // namespace gridcast::bench
