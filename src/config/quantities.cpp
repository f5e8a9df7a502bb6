#include "config/quantities.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <initializer_list>
#include <stdexcept>

namespace gridcast::config {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

double parse_quantity(std::string_view text, std::initializer_list<Unit> units,
                      std::string_view expected) {
  constexpr double kLargest = 1e18;
  double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  std::string_view name(rest, text.end());
  while (name.starts_with(' ')) name.remove_prefix(1);
  for (const Unit& unit : units) {
    const double value = number * unit.factor;
    if (error == std::errc() && name == unit.name && value >= 0 && value < kLargest) return value;
  }
  throw std::invalid_argument(fmt::format("\"{}\" is not {}", text, expected));
}

}  // namespace

std::size_t parse_size(std::string_view text) {
  return std::llround(parse_quantity(text,
                                     {{"", 1},
                                      {"B", 1},
                                      // As in nccl-tests, a bare letter is a power of 1,024.
                                      {"K", 0x1p10},
                                      {"k", 0x1p10},
                                      {"M", 0x1p20},
                                      {"m", 0x1p20},
                                      {"G", 0x1p30},
                                      {"g", 0x1p30},
                                      {"kB", 1e3},
                                      {"MB", 1e6},
                                      {"GB", 1e9},
                                      {"KiB", 0x1p10},
                                      {"MiB", 0x1p20},
                                      {"GiB", 0x1p30}},
                                     "a size such as 256MB (units: B kB MB GB KiB MiB GiB)"));
}

double parse_rate(std::string_view text) {
  const double rate = parse_quantity(
      text, {{"Mbit/s", 1e6 / 8}, {"Gbit/s", 1e9 / 8}, {"B/s", 1}, {"MB/s", 1e6}, {"GB/s", 1e9}},
      "a rate such as 1Gbit/s (units: Mbit/s Gbit/s B/s MB/s GB/s)");
  if (rate < 1) throw std::invalid_argument(fmt::format("\"{}\" is under one byte a second", text));
  return rate;
}

Duration parse_time(std::string_view text) {
  return Duration(
      std::llround(parse_quantity(text, {{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}},
                                  "a time such as 20us (units: ns us ms s)")));
}

std::size_t parse_count(std::string_view text) {
  std::uint32_t count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && rest == text.end() && count <= INT32_MAX) return count;
  throw std::invalid_argument(fmt::format("\"{}\" is not a whole number such as 4", text));
}

bool parse_switch(std::string_view text) {
  if (text == "true" || text == "on" || text == "yes" || text == "1") return true;
  if (text == "false" || text == "off" || text == "no" || text == "0") return false;
  throw std::invalid_argument(fmt::format("\"{}\" is neither true nor false", text));
}

std::string rate_text(double bytes_per_second) { return fmt::format("{}B/s", bytes_per_second); }

std::string time_text(Duration time) { return fmt::format("{}ns", time.count()); }

std::vector<std::string_view> words(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> found;
  for (std::size_t at = text.find_first_not_of(separators); at != std::string_view::npos;) {
    const std::size_t end = text.find_first_of(separators, at);
    found.push_back(text.substr(at, end - at));
    at = text.find_first_not_of(separators, end);
  }
  return found;
}

}  // namespace gridcast::config
