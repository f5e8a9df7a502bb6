// What some bytes seem to be, from a look at a few places. A wrong guess costs only size.
#pragma once

#include <cstdint>
#include <span>

namespace gridcast::coding {

struct Guess {
  std::uint8_t word_bytes = 0;  // 4, 8, or 0 if there seems to be nothing to save.
  std::uint8_t lead = 0;        // Bytes before the first whole word.
  std::uint64_t land = 0;
};

Guess guess_at(std::span<const std::byte> bytes);

}  // namespace gridcast::coding
