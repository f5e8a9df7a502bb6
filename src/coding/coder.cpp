// Each kStripeBytes of the plain bytes, and the rest at their end, are written as one of:
//
//   0, the bytes
//   the bytes in a word (1), the lead (1), the lead's bytes, a stripe, the bytes after its last
//   group
#include "coding/coder.hpp"

#include "base/checksum.hpp"
#include "base/invariant.hpp"
#include "coding/guess.hpp"
#include "coding/portable_kernel.hpp"
#include "coding/stripe.hpp"
#ifdef __x86_64__
#include "coding/avx2_kernel.hpp"
#include "coding/avx512_kernel.hpp"
#endif

namespace gridcast::coding {
namespace {

constexpr std::size_t kHeaderBytes = 12;
constexpr std::size_t kTrailerBytes = 8;

std::byte* write_as_it_is(std::span<const std::byte> bytes, std::byte* out) {
  return std::copy(bytes.begin(), bytes.end(), out);
}

bool read_as_it_is(Reader& in, std::size_t size, PlainWriter& out) {
  const std::byte* from = in.take(size);
  if (from != nullptr && size > 0) out.copy({from, size});
  return from != nullptr;
}

template <class Kernel>
std::byte* write_words(std::span<const std::byte> plain, const Guess& guess, std::byte* out) {
  const std::size_t odd = (plain.size() - guess.lead) % StripeCoder<Kernel>::kGroupBytes;
  out = write_as_it_is(plain.first(guess.lead), store(store(out, guess.word_bytes), guess.lead));
  out = StripeCoder<Kernel>::encode(plain.first(plain.size() - odd).subspan(guess.lead), guess.land,
                                    out);
  return write_as_it_is(plain.last(odd), out);
}

template <class Kernel>
bool read_words(Reader& in, std::size_t size, PlainWriter& out) {
  std::uint8_t lead = 0;
  if (!in.read(lead) || lead > size) return false;
  const std::size_t odd = (size - lead) % StripeCoder<Kernel>::kGroupBytes;
  return read_as_it_is(in, lead, out) && StripeCoder<Kernel>::decode(in, size - lead - odd, out) &&
         read_as_it_is(in, odd, out);
}

template <template <class> class Kernel>
std::byte* write_stripes(std::span<const std::byte> plain, std::byte* out) {
  for (std::size_t at = 0; at < plain.size(); at += kStripeBytes) {
    const std::span stripe = plain.subspan(at, std::min(plain.size() - at, kStripeBytes));
    const Guess guess = guess_at(stripe);
    std::byte* end = nullptr;
    if (guess.word_bytes == 4) end = write_words<Kernel<std::uint32_t>>(stripe, guess, out);
    if (guess.word_bytes == 8) end = write_words<Kernel<std::uint64_t>>(stripe, guess, out);
    const bool has_shrunk = end != nullptr && end <= out + stripe.size();
    out = has_shrunk ? end : write_as_it_is(stripe, store<std::uint8_t>(out, 0));
  }
  return out;
}

template <template <class> class Kernel>
bool read_stripes(Reader in, std::size_t size, PlainWriter& out) {
  for (std::size_t at = 0; at < size; at += kStripeBytes) {
    const std::size_t stripe = std::min(size - at, kStripeBytes);
    std::uint8_t word_bytes = 0;
    if (!in.read(word_bytes)) return false;
    const bool is_read = (word_bytes == 0 && read_as_it_is(in, stripe, out)) ||
                         (word_bytes == 4 && read_words<Kernel<std::uint32_t>>(in, stripe, out)) ||
                         (word_bytes == 8 && read_words<Kernel<std::uint64_t>>(in, stripe, out));
    if (!is_read) return false;
  }
  return in.next == in.end;
}

struct Coder {
  std::byte* (*write)(std::span<const std::byte> plain, std::byte* out);
  bool (*read)(Reader in, std::size_t size, PlainWriter& out);
};

#ifdef __x86_64__
// Flattening compiles all that they call for those instructions, and no copy that others share.
[[GRIDCAST_AVX2, gnu::flatten]] std::byte* write_with_avx2(std::span<const std::byte> plain,
                                                           std::byte* out) {
  return write_stripes<Avx2Kernel>(plain, out);
}
[[GRIDCAST_AVX2, gnu::flatten]] bool read_with_avx2(Reader in, std::size_t size, PlainWriter& out) {
  return read_stripes<Avx2Kernel>(in, size, out);
}
[[GRIDCAST_AVX512, gnu::flatten]] std::byte* write_with_avx512(std::span<const std::byte> plain,
                                                               std::byte* out) {
  return write_stripes<Avx512Kernel>(plain, out);
}
[[GRIDCAST_AVX512, gnu::flatten]] bool read_with_avx512(Reader in, std::size_t size,
                                                        PlainWriter& out) {
  return read_stripes<Avx512Kernel>(in, size, out);
}
#endif

Coder coder_for([[maybe_unused]] Instructions instructions) {
#ifdef __x86_64__
  if (instructions == Instructions::avx512) return {write_with_avx512, read_with_avx512};
  if (instructions == Instructions::avx2) return {write_with_avx2, read_with_avx2};
#endif
  return {write_stripes<PortableKernel>, read_stripes<PortableKernel>};
}

}  // namespace

Instructions best_instructions() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    const bool has_all = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512dq");
    return has_all ? Instructions::avx512 : Instructions::avx2;
  }
#endif
  return Instructions::portable;
}

bool looks_codable(std::span<const std::byte> plain) { return guess_at(plain).word_bytes != 0; }

// A stripe that has grown is written over, and has grown by under an eighth.
std::size_t room_to_encode(std::size_t plain_size) {
  constexpr std::size_t kForKernels = 256;
  return kHeaderBytes + plain_size + plain_size / kStripeBytes +
         std::min(plain_size, kStripeBytes) / 8 + kForKernels;
}

std::size_t encode(std::span<const std::byte> plain, std::span<std::byte> room,
                   Instructions instructions) {
  GRIDCAST_ASSERT(plain.size() <= UINT32_MAX && room.size() >= room_to_encode(plain.size()));
  std::byte* out = store(store<std::uint32_t>(room.data(), plain.size()), base::checksum(plain));
  out = coder_for(instructions).write(plain, out);
  return std::fill_n(out, kTrailerBytes, std::byte{0}) - room.data();
}

std::optional<Header> header_of(std::span<const std::byte> coded) {
  if (coded.size() < kHeaderBytes + kTrailerBytes) return std::nullopt;
  return Header{load<std::uint32_t>(coded.data()), load<std::uint64_t>(&coded[4])};
}

bool decode(std::span<const std::byte> coded, std::span<std::byte> plain, Instructions instructions,
            Stores stores) {
  const std::optional<Header> header = header_of(coded);
  if (!header || header->size != plain.size()) return false;
  const Reader stripes{&coded[kHeaderBytes], coded.last(kTrailerBytes).data()};
  PlainWriter out(plain, stores);
  return coder_for(instructions).read(stripes, plain.size(), out) &&
         out.checksum() == header->checksum;
}

}  // namespace gridcast::coding
