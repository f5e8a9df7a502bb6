#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace gridcast::base {

// XXH3, with the widest vectors that this processor has. All widths give the same value.
std::uint64_t checksum(std::span<const std::byte> bytes);
inline std::uint64_t checksum(std::string_view text) {
  return checksum(std::as_bytes(std::span(text)));
}

// The same value, of bytes that come in pieces.
class RunningChecksum {
 public:
  RunningChecksum();
  void add(std::span<const std::byte> bytes);
  std::uint64_t value() const;

 private:
  alignas(64) std::array<std::byte, 576> state_;  // The library's, whose header is slow to compile.
};

// Of a few numbers, each in a word of its own, so that the bytes cannot be read two ways. A list or
// a text goes in as its checksum. Never add a number to a checksum, or pass one as a seed: XXH3
// only XORs a short input with its seed, so a change in one cancels a change in the other.
std::uint64_t checksum_of_numbers(auto... numbers) {
  const std::array words = {static_cast<std::uint64_t>(numbers)...};
  return checksum(std::as_bytes(std::span(words)));
}

}  // namespace gridcast::base
