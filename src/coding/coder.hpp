// A lossless coder for one packet of floats, doubles, or bytes of unknown type. A packet needs
// nothing from any other, and all arithmetic is on integers, so every bit comes back.
//
//   packet = plain size (4 bytes), checksum of the plain bytes (8), stripes, 8 zeros
//
// stripe.hpp has the rest of the format. journal/decisions/coding.md compares it with libraries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace gridcast::coding {

// All of these write the same bytes.
enum class Instructions : std::uint8_t { portable, avx2, avx512 };
Instructions best_instructions();  // That this processor has. It has the earlier ones too.

// Whether a look at a few hundred of these bytes finds anything to save.
bool looks_codable(std::span<const std::byte> plain);

// What encode() may write over, which is more than it ever returns.
std::size_t room_to_encode(std::size_t plain_size);
// Returns how much of `room` is the coded packet. `plain` is under 4 GiB.
std::size_t encode(std::span<const std::byte> plain, std::span<std::byte> room,
                   Instructions instructions = best_instructions());

// What a packet says of its plain bytes. Bound the size before making room for it.
struct Header {
  std::size_t size = 0;
  std::uint64_t checksum = 0;  // As base::checksum() gives it.
};
std::optional<Header> header_of(std::span<const std::byte> coded);

// Streaming stores leave the cache alone, for bytes that will not be read soon.
enum class Stores : std::uint8_t { cached, streaming };

// False unless that fills `plain` with bytes that have the header's checksum. Whatever `coded`
// holds, it stays within both, allocates nothing, and takes a time in proportion to `plain`.
bool decode(std::span<const std::byte> coded, std::span<std::byte> plain,
            Instructions instructions = best_instructions(), Stores stores = Stores::cached);

}  // namespace gridcast::coding
