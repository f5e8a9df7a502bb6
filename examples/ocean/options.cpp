#include "options.hpp"

#include <charconv>
#include <climits>

namespace ocean {
namespace {

constexpr int kLargestTile = 512;
constexpr int kLargestBasin = 32768;
constexpr const char* kUsage =
    "usage: ocean_model [--from CHECKPOINT TILES] FOLDER [STEPS [ROWSxCOLUMNS or TILE [WAIT, in "
    "seconds]]]";

int number(std::string_view text, const std::string& name, int least = 1, int most = INT_MAX) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < least || value > most) {
    throw std::invalid_argument(name + " is \"" + std::string(text) +
                                "\", and not a whole number from " + std::to_string(least) +
                                " to " + std::to_string(most) + '\n' + kUsage);
  }
  return value;
}

std::optional<Size> size_in(std::string_view text) {
  const std::size_t by = text.find_first_of("xX");
  if (by == std::string_view::npos) return std::nullopt;
  return Size{number(text.substr(0, by), "ROWS", 1, kLargestBasin),
              number(text.substr(by + 1), "COLUMNS", 1, kLargestBasin)};
}

}  // namespace

Options parse(std::span<char*> words) {
  Options options;
  if (words.size() > 1 && words[1] == std::string_view("--from")) {
    const std::optional<Size> tiles = words.size() > 3 ? size_in(words[3]) : std::nullopt;
    if (!tiles) throw std::invalid_argument(kUsage);
    options.from = {words[2], *tiles};
    words = words.subspan(3);
  }
  if (words.size() < 2 || words.size() > 5 || *words[1] == 0) throw std::invalid_argument(kUsage);
  options.folder = words[1];
  if (words.size() > 2) options.steps = number(words[2], "STEPS");
  if (words.size() > 3) {
    options.basin = size_in(words[3]);
    if (!options.basin) options.tile = number(words[3], "TILE", 2, kLargestTile);
  }
  if (words.size() > 4) options.wait = std::chrono::seconds(number(words[4], "WAIT"));
  return options;
}

}  // namespace ocean
