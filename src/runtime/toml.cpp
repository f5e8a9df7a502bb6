#include "runtime/toml.hpp"

#include <fmt/format.h>

namespace gridcast::runtime {
namespace {

// Each dot of a key such as a.b.c nests a table. toml++ sets no limit, and would overflow the
// stack.
void refuse_deep_keys(std::string_view text, const std::string& source) {
  constexpr std::size_t kMostDots = 4096;
  std::size_t line = 1;
  std::size_t dots = 0;
  for (const char letter : text) {
    if (letter == '\n') {
      ++line;
      dots = 0;
    } else if (letter == '.' && ++dots > kMostDots) {
      throw std::invalid_argument(
          fmt::format("{}:{}: a line may hold at most {} dots", source, line, kMostDots));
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

}  // namespace gridcast::runtime
