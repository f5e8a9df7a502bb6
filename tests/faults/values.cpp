#include "values.hpp"

#include <cmath>
#include <cstdlib>
#include <cstring>
#include <limits>

#include "sim/random.hpp"

namespace gridcast::faults {
namespace {

using sim::scramble;

// A reduction's inputs repeat after this many numbers, so that each rank can afford to check all
// of a result. It is a prime, so that data shifted by a chunk is still wrong.
constexpr std::size_t kPeriod = 31;
// The user's own element is this many 16-bit numbers, a size that divides no packet's.
constexpr std::size_t kOwnNumbers = 3;

template <class Visit>
auto with_number_type(Type type, const Visit& visit) {
  switch (type) {
    case Type::i32:
      return visit(std::int32_t());
    case Type::i64:
      return visit(std::int64_t());
    case Type::u32:
      return visit(std::uint32_t());
    case Type::u64:
      return visit(std::uint64_t());
    case Type::f32:
      return visit(float());
    case Type::f64:
      return visit(double());
    default:
      return visit(std::uint16_t());
  }
}

template <class T>
T input_number(const Recipe& recipe, Rank rank, std::size_t place) {
  const std::uint64_t bits = scramble(recipe.seed, rank * kPeriod + place);
  if (place >= kPeriod / 3 && data_shrinks()) return 0;
  if constexpr (std::is_floating_point_v<T>) {
    const double unit = static_cast<double>(bits >> 11U) * 0x1p-53;
    return static_cast<T>(recipe.op == Op::prod ? 1.01 + unit / 64 : 1 + unit);
  } else {
    return static_cast<T>(bits | 1U);
  }
}

template <class T>
auto expected_number(const Recipe& recipe, const std::vector<Rank>& members, std::size_t place) {
  using Wide = std::conditional_t<std::is_floating_point_v<T>, long double, std::uint64_t>;
  Wide total = recipe.op == Op::prod ? 1 : 0;
  T least = std::numeric_limits<T>::max();
  T most = std::numeric_limits<T>::lowest();
  for (const Rank rank : members) {
    const T number = input_number<T>(recipe, rank, place);
    total = recipe.op == Op::prod ? total * number : total + number;
    least = std::min(least, number);
    most = std::max(most, number);
  }
  return recipe.op == Op::min ? least : recipe.op == Op::max ? most : static_cast<T>(total);
}

// Stretches of land, whose fill value is the stream's own, of smooth water, and of noise.
std::uint64_t field_word(std::uint64_t stream, std::size_t place) {
  if (scramble(~stream, place / 1500) % 8 == 0) return scramble(stream + place);
  const std::uint64_t stretch = scramble(stream, place / 90);
  return stretch % 2 == 0 ? stream : stretch ^ scramble(stream + place) >> (8 + stretch % 40);
}

void make_bytes(std::uint64_t stream, std::size_t offset, std::span<std::byte> into) {
  const bool shrinks = data_shrinks();
  while (!into.empty()) {
    const std::uint64_t word =
        shrinks ? field_word(stream, offset / 8) : scramble(stream + offset / 8);
    const std::size_t size = std::min(into.size(), 8 - offset % 8);
    std::memcpy(into.data(), reinterpret_cast<const char*>(&word) + offset % 8, size);
    into = into.subspan(size);
    offset += size;
  }
}

}  // namespace

bool data_shrinks() { return std::getenv("SHRINKING_DATA") != nullptr; }

bool shares_buffers() { return std::getenv("SHARED_BUFFERS") != nullptr; }

std::size_t element_size(const Recipe& recipe) {
  if (recipe.type == Type::byte) return reduces(recipe.collective) ? 2 * kOwnNumbers : 1;
  return with_number_type(recipe.type, [](auto number) { return sizeof(number); });
}

void make_input(const Recipe& recipe, Rank rank, std::size_t offset, std::span<std::byte> into) {
  if (!reduces(recipe.collective)) return make_bytes(scramble(recipe.seed, rank), offset, into);
  with_number_type(recipe.type, [&]<class T>(T) {
    std::array<T, kPeriod> period{};
    for (std::size_t at = 0; at < kPeriod; ++at) {
      period.at(at) = input_number<T>(recipe, rank, (offset / sizeof(T) + at) % kPeriod);
    }
    for (std::size_t at = 0; at < into.size(); at += sizeof(period)) {
      std::memcpy(&into[at], period.data(), std::min(sizeof(period), into.size() - at));
    }
  });
}

bool is_reduction(const Recipe& recipe, const std::vector<Rank>& members, std::size_t offset,
                  std::span<const std::byte> result) {
  return with_number_type(recipe.type, [&]<class T>(T) {
    const std::size_t count = result.size() / sizeof(T);
    const bool rounds = recipe.op == Op::sum || recipe.op == Op::prod;
    for (std::size_t first = 0; first < std::min(count, kPeriod); ++first) {
      const T expected =
          expected_number<T>(recipe, members, (offset / sizeof(T) + first) % kPeriod);
      const T slack = rounds ? expected * std::numeric_limits<T>::epsilon() * members.size() : 0;
      for (std::size_t at = first; at < count; at += kPeriod) {
        T number;
        std::memcpy(&number, &result[at * sizeof(T)], sizeof(T));
        if (!(number >= expected - slack && number <= expected + slack)) return false;
      }
    }
    return true;
  });
}

Combine own_operation() {
  using Element = std::array<std::uint16_t, kOwnNumbers>;
  const auto add = [](Element left, const Element& right) {
    for (std::size_t at = 0; at < kOwnNumbers; ++at) left.at(at) += right.at(at);
    return left;
  };
  return custom<Element>(add).combine;
}

}  // namespace gridcast::faults
