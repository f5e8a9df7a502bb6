#pragma once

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

}  // namespace gridcast::base
