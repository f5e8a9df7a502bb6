#include "options.hpp"

#include <charconv>
#include <climits>

namespace ocean {
namespace {

constexpr int kLargestTile = 512;
constexpr int kLargestBasin = 32768;
constexpr const char* kUsage =
    "usage: ocean_model FOLDER [STEPS [ROWSxCOLUMNS or TILE [WAIT, in seconds]]]";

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

}  // namespace

Options parse(std::span<char*> words) {
  if (words.size() < 2 || words.size() > 5 || *words[1] == 0) throw std::invalid_argument(kUsage);
  Options options;
  options.folder = words[1];
  if (words.size() > 2) options.steps = number(words[2], "STEPS");
  if (words.size() > 3) {
    const std::string_view size = words[3];
    if (const std::size_t by = size.find_first_of("xX"); by != std::string_view::npos) {
      options.basin = {number(size.substr(0, by), "ROWS", 1, kLargestBasin),
                       number(size.substr(by + 1), "COLUMNS", 1, kLargestBasin)};
    } else {
      options.tile = number(size, "TILE", 2, kLargestTile);
    }
  }
  if (words.size() > 4) options.wait = std::chrono::seconds(number(words[4], "WAIT"));
  return options;
}

}  // namespace ocean
