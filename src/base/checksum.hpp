#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace gridcast::base {

// XXH3, with the widest vectors that this processor has. All widths give the same value.
std::uint64_t checksum(std::span<const std::byte> bytes);

}  // namespace gridcast::base
