#include "coding/guess.hpp"

#include "coding/words.hpp"

namespace gridcast::coding {
namespace {

constexpr std::size_t kLeastBytes = 1024;
constexpr std::size_t kPlaces = 16;
constexpr std::size_t kPlaceBytes = 48;
// In 64ths. Random words show under 1.
constexpr int kLeastSaved = 3;
constexpr int kSavedOfExponent = 7;

struct Weight {
  Guess guess;
  int land_places = 0;
  int wet_places = 0;
  int steady_places = 0;  // Of those: the words' lowest bytes are equal, and not 0.
  int saved = 0;          // At all the wet places, in 64ths of one.

  bool shrinks_wet_words() const { return saved > kLeastSaved * wet_places; }
  int total() const { return saved + 64 * land_places; }
};

const std::byte* place(std::span<const std::byte> bytes, std::size_t number) {
  return &bytes[(bytes.size() - kPlaceBytes - 8) * number / (kPlaces - 1) / 8 * 8];
}

// A majority vote among neighbours that are equal (Boyer and Moore, 1981).
template <class Word>
Word land_of(std::span<const std::byte> bytes, std::size_t lead) {
  Word land = 0;
  int majority = 0;
  for (std::size_t number = 0; number < kPlaces; ++number) {
    const std::byte* at = place(bytes, number) + lead;
    if (load<Word>(at) != load<Word>(at + sizeof(Word))) continue;
    if (majority == 0) land = load<Word>(at);
    majority += magnitude(land) == magnitude(load<Word>(at)) ? 1 : -1;
  }
  return land;
}

template <class Word>
Weight weigh(std::span<const std::byte> bytes, std::uint8_t lead) {
  const Word land = land_of<Word>(bytes, lead);
  Weight weight{{sizeof(Word), lead, land}};
  for (std::size_t number = 0; number < kPlaces; ++number) {
    const std::byte* at = place(bytes, number) + lead;
    Word last = magnitude(load<Word>(at));
    Word spread = 0;
    Word any = last;
    Word changed = 0;
    bool has_land = last == magnitude(land);
    for (std::size_t next = sizeof(Word); next < kPlaceBytes; next += sizeof(Word)) {
      const Word word = magnitude(load<Word>(at + next));
      spread |= zigzag<Word>(word - last);
      any |= word;
      changed |= word ^ last;
      has_land |= word == magnitude(land);
      last = word;
    }
    if (has_land || spread == 0) {
      ++weight.land_places;
    } else {
      ++weight.wet_places;
      weight.steady_places += changed % 256 == 0 && any % 256 != 0 ? 1 : 0;
      weight.saved += (std::countl_zero(spread) + std::countr_zero(any)) * (64 / kBits<Word>);
    }
  }
  return weight;
}

}  // namespace

Guess guess_at(std::span<const std::byte> bytes) {
  if (bytes.size() < kLeastBytes) return {};
  Weight best = weigh<std::uint64_t>(bytes, 0);
  const auto consider = [&](const Weight& other) {
    const bool saves_more = other.saved * best.wet_places > best.saved * other.wet_places;
    if (other.shrinks_wet_words() && saves_more) best = other;
  };
  consider(weigh<std::uint32_t>(bytes, 0));
  // Bytes of unknown type may have been cut anywhere. Whole words share most of their exponents,
  // and not their lowest bytes.
  if (best.saved < kSavedOfExponent * best.wet_places || 2 * best.steady_places > best.wet_places) {
    for (std::uint8_t lead = 1; lead < 8; ++lead) consider(weigh<std::uint64_t>(bytes, lead));
    for (std::uint8_t lead = 1; lead < 4; ++lead) consider(weigh<std::uint32_t>(bytes, lead));
  }
  return best.total() > kLeastSaved * int{kPlaces} ? best.guess : Guess{};
}

}  // namespace gridcast::coding
