// The coder, with every kind of instructions: any bytes as a coded packet, and as plain ones.
#include "coding/coder.hpp"

#include <algorithm>
#include <vector>

#include "base/invariant.hpp"

namespace gridcast::fuzz {
namespace {

using Bytes = std::vector<std::byte>;
using coding::Instructions;

constexpr std::size_t kLongestPlain = 80'000;

std::vector<Instructions> vector_instructions() {
  std::vector<Instructions> all{Instructions::avx2, Instructions::avx512};
  std::erase_if(all, [](Instructions some) { return some > coding::best_instructions(); });
  return all;
}

// They must agree even on what they make of a packet that they refuse for its checksum.
void decode_any(const Bytes& coded) {
  const std::optional<coding::Header> header = coding::header_of(coded);
  if (!header || header->size > kLongestPlain) return;
  Bytes portably(header->size);
  const bool is_taken = coding::decode(coded, portably, Instructions::portable);
  for (const Instructions instructions : vector_instructions()) {
    Bytes by_vectors(header->size);
    GRIDCAST_ASSERT(coding::decode(coded, by_vectors, instructions) == is_taken &&
                    by_vectors == portably);
  }
  Bytes streamed(header->size);
  GRIDCAST_ASSERT(coding::decode(coded, streamed, coding::best_instructions(),
                                 coding::Stores::streaming) == is_taken);
  GRIDCAST_ASSERT(!is_taken || streamed == portably);
}

Bytes encoded(const Bytes& plain, Instructions instructions) {
  Bytes room(coding::room_to_encode(plain.size()));
  return {room.data(), room.data() + coding::encode(plain, room, instructions)};
}

// An input is too short to be worth coding, so it is repeated. Then its packet is damaged.
void go_round(const Bytes& input) {
  if (input.size() < 4) return;
  const auto number = [&](std::size_t at) { return static_cast<std::size_t>(input[at]); };
  Bytes plain(1024 + number(0) * number(1));
  for (std::size_t at = 0; at < plain.size(); at += input.size())
    std::copy_n(input.begin(), std::min(input.size(), plain.size() - at), &plain[at]);
  Bytes coded = encoded(plain, Instructions::portable);
  for (const Instructions instructions : vector_instructions())
    GRIDCAST_ASSERT(coded == encoded(plain, instructions));
  Bytes back(plain.size());
  GRIDCAST_ASSERT(coding::decode(coded, back) && back == plain);
  coded[number(2) % coded.size()] = input[3];
  decode_any(coded);
}

}  // namespace
}  // namespace gridcast::fuzz

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto* const first = reinterpret_cast<const std::byte*>(data);
  const gridcast::fuzz::Bytes input(first, first + size);
  gridcast::fuzz::decode_any(input);
  gridcast::fuzz::go_round(input);
  return 0;
}
