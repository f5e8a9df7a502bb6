#include "config/toml.hpp"

#include <fmt/format.h>

namespace gridcast::config {
namespace {

// Each dot of a key such as a.b.c nests a table. toml++ sets no limit, and would overflow the
// stack. Arrays let a line nest within the one before, about a hundred deep, so the lines share one
// limit. Each has a few dots for free, for its numbers and addresses.
void refuse_deep_keys(std::string_view text, const std::string& source) {
  constexpr std::size_t kFreeDots = 32;
  constexpr std::size_t kMostDots = 4096;
  std::size_t line = 1;
  std::size_t on_this_line = 0;
  std::size_t counted = 0;
  for (const char letter : text) {
    if (letter == '\n') {
      ++line;
      on_this_line = 0;
    } else if (letter == '.' && ++on_this_line > kFreeDots && ++counted > kMostDots) {
      throw std::invalid_argument(
          fmt::format("{}:{}: a file may hold at most {} dots beyond the first {} of each line",
                      source, line, kMostDots, kFreeDots));
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& source) {
  refuse_deep_keys(text, source);
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    throw std::invalid_argument(
        fmt::format("{}:{}: {}", source, error.source().begin.line, error.description()));
  }
}

}  // namespace gridcast::config
