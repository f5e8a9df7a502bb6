// Long vectors of numbers. A store of a byte might change any member, so these work on locals.
#include "base/codec.hpp"

#include <algorithm>
#include <array>

namespace gridcast::base {

void Encoder::put(const std::vector<std::size_t>& values) {
  constexpr std::size_t kMostDigits = 10;
  constexpr std::size_t kAtOnce = 256;
  put(values.size());
  std::array<std::byte, kMostDigits * kAtOnce> digits;
  for (std::span rest(values); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kAtOnce));
    rest = rest.subspan(some.size());
    std::byte* end = digits.data();
    for (const std::size_t value : some) end = write_digits(value, end);
    bytes_.insert(bytes_.end(), digits.data(), end);
  }
}

void Decoder::get(std::vector<std::size_t>& values) {
  const std::size_t before = values.size();
  values.resize(before + length());
  Decoder local = *this;
  for (std::size_t& value : std::span(values).subspan(before)) value = local.number();
  *this = local;
}

}  // namespace gridcast::base
