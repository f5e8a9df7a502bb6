#include "base/exact_sum.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <vector>

namespace gridcast::base {
namespace {

using Bits = std::uint64_t;
using Wide = unsigned __int128;
using Digits = decltype(ExactSum::digits);

constexpr unsigned kDigitBits = 42;
constexpr Bits kDigitMask = (Bits{1} << kDigitBits) - 1;
constexpr unsigned kFractionBits = 52;
constexpr Bits kLeadingOne = Bits{1} << kFractionBits;
constexpr Bits kSign = Bits{1} << 63;

// A double's head is its sign and exponent.
constexpr unsigned kExponentMask = 0x7ff;
constexpr unsigned kNegative = 0x800;
constexpr std::size_t kHeads = 0x1000;
constexpr Bits kInfinity = Bits{kExponentMask} << kFractionBits;

// The fields of ExactSum::specials.
constexpr std::int64_t kFieldMask = (1 << 21) - 1;
constexpr unsigned kNans = 0;
constexpr unsigned kPlusInfinities = 21;
constexpr unsigned kMinusInfinities = 42;

static_assert(ExactSum::kMostTerms <= kFieldMask && kDigitBits + 20 < 63);
static_assert(sizeof(ExactSum) == ExactSum::kWords * sizeof(std::int64_t));

Bits bits_at(std::span<const std::byte> doubles, std::size_t index) {
  Bits bits = 0;
  std::memcpy(&bits, doubles.data() + index * sizeof bits, sizeof bits);
  return bits;
}

// With no branch, since a field's zeros come at no fixed interval.
Bits significand(Bits bits) {
  return (bits & (kLeadingOne - 1)) | std::min(bits & kInfinity, kLeadingOne);
}

// Adds a sum of significands that have one finite head. No digit changes by 2^42 or more.
void add(Digits& digits, unsigned head, Bits amount) {
  const unsigned place = std::max(head & kExponentMask, 1U) - 1;
  const std::int64_t sign = (head & kNegative) != 0 ? -1 : 1;
  const Wide shifted = Wide{amount} << place % kDigitBits;
  for (unsigned part = 0; part < 3; ++part) {
    digits[place / kDigitBits + part] +=
        sign * static_cast<std::int64_t>(shifted >> part * kDigitBits & kDigitMask);
  }
}

// Afterwards each digit is in [0, 2^42), but for the highest, which has the sign.
void carry(Digits& digits) {
  for (std::size_t at = 0; at + 1 < digits.size(); ++at) {
    digits[at + 1] += digits[at] >> kDigitBits;
    digits[at] &= kDigitMask;
  }
}

bool is_special(unsigned head) { return (head & kExponentMask) == kExponentMask; }

void add_each(ExactSum& sum, std::span<const std::byte> doubles) {
  for (std::size_t index = 0; index < doubles.size() / sizeof(Bits); ++index) {
    const Bits bits = bits_at(doubles, index);
    const unsigned head = bits >> kFractionBits;
    if (!is_special(head)) [[likely]] {
      add(sum.digits, head, significand(bits));
    } else if ((bits & ~kSign) != kInfinity) {
      sum.specials |= std::int64_t{1} << kNans;
    } else {
      sum.specials |= std::int64_t{1} << (bits == kInfinity ? kPlusInfinities : kMinusInfinities);
    }
  }
}

// Sums the significands of each head first, which takes one addition a term. A field's neighbours
// mostly share a head, so they take turns at two bins, and wait less for each other's store.
// Returns false, with nothing added, if a term is not finite.
bool add_by_bins(Digits& digits, std::span<const std::byte> doubles) {
  constexpr std::size_t kLanes = 2;
  std::vector<Bits> bins(kHeads * kLanes);
  Digits total = digits;
  bool all_finite = true;
  const auto empty = [&](std::size_t bin) {
    const unsigned head = bin / kLanes;
    all_finite &= !is_special(head);
    if (!is_special(head)) add(total, head, bins[bin]);
    bins[bin] = 0;
  };
  const auto put = [&](std::size_t index, std::size_t lane) {
    const Bits bits = bits_at(doubles, index);
    const std::size_t bin = (bits >> kFractionBits) * kLanes + lane;
    bins[bin] += significand(bits);
    if ((bins[bin] & kSign) != 0) [[unlikely]]
      empty(bin);
  };
  const std::size_t count = doubles.size() / sizeof(Bits);
  for (std::size_t index = 1; index < count; index += kLanes) {
    put(index - 1, 0);
    put(index, 1);
  }
  if (count % kLanes != 0) put(count - 1, 0);
  for (std::size_t bin = 0; bin < bins.size(); ++bin) {
    if (bins[bin] != 0) empty(bin);
  }
  if (all_finite) digits = total;
  return all_finite;
}

// Of carried digits that are not negative.
Bits nearest_double(const Digits& digits) {
  std::size_t top = digits.size() - 1;
  while (top > 2 && digits[top] == 0) --top;
  if (top == digits.size() - 1) return kInfinity;
  // Unless they are the lowest, three digits hold at least 85 bits.
  const std::size_t low = top - 2;
  Wide leading = 0;
  for (std::size_t at = top + 1; at-- > low;) leading = leading << kDigitBits | digits[at];
  unsigned dropped = 0;
  while (leading >> dropped >= 2 * Wide{kLeadingOne}) ++dropped;
  // The leading one adds to the exponent, and so does a carry from rounding up.
  const Bits exponent = std::min<Bits>(low * kDigitBits + dropped, kExponentMask);
  const Bits below = (exponent << kFractionBits) + static_cast<Bits>(leading >> dropped);
  if (dropped == 0) return below;
  const Wide half = Wide{1} << (dropped - 1);
  const Wide rest = leading & (2 * half - 1);
  const bool has_more = std::any_of(digits.begin(), digits.begin() + low, std::identity());
  const bool goes_up = rest > half || (rest == half && (has_more || below % 2 == 1));
  return std::min(below + (goes_up ? 1 : 0), kInfinity);
}

}  // namespace

ExactSum ExactSum::of(std::span<const std::byte> doubles) {
  // Clearing and reading the bins takes as long as this many terms do without them.
  constexpr std::size_t kWorthBins = 1536 * sizeof(Bits);
  // No digit can overflow within a block.
  constexpr std::size_t kBlock = kMostTerms * sizeof(Bits);
  ExactSum sum;
  while (!doubles.empty()) {
    const std::span<const std::byte> block = doubles.first(std::min(doubles.size(), kBlock));
    if (block.size() < kWorthBins || !add_by_bins(sum.digits, block)) add_each(sum, block);
    carry(sum.digits);
    doubles = doubles.subspan(block.size());
  }
  return sum;
}

double ExactSum::rounded() const {
  const auto has = [&](unsigned field) { return (specials >> field & kFieldMask) != 0; };
  if (has(kNans) || (has(kPlusInfinities) && has(kMinusInfinities)))
    return std::numeric_limits<double>::quiet_NaN();
  if (specials != 0) return std::bit_cast<double>(kInfinity | (has(kMinusInfinities) ? kSign : 0));
  Digits size = digits;
  carry(size);
  if (size.back() >= 0) return std::bit_cast<double>(nearest_double(size));
  for (std::int64_t& digit : size) digit = -digit;
  carry(size);
  return std::bit_cast<double>(nearest_double(size) | kSign);
}

}  // namespace gridcast::base
