#include "history/line.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace gridcast::history {
namespace {

constexpr std::uint64_t kMostRanks = 1 << 24;

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

std::uint64_t to_number(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    throw std::invalid_argument(fmt::format("\"{}\" is not a number", text));
  }
  return value;
}

}  // namespace

std::string list_text(std::span<const int> ranks) {
  std::string text;
  for (std::size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    if (first > 0) text += ',';
    text += std::to_string(ranks[first]);
    if (last > first) text += '-' + std::to_string(ranks[last]);
  }
  return text;
}

HistoryLine::HistoryLine(std::string_view text) {
  if (const std::size_t label = text.find("] "); label != std::string_view::npos) {
    text.remove_prefix(label + 2);
  }
  kind_ = take_until(text, ' ');
  fields_.reserve(16);
  while (!text.empty()) {
    std::string_view value = take_until(text, ' ');
    const std::string_view key = take_until(value, '=');
    fields_.emplace_back(key, value);
  }
}

std::optional<std::string_view> HistoryLine::find(std::string_view key) const {
  for (const auto& [name, value] : fields_) {
    if (name == key) return value;
  }
  return std::nullopt;
}

std::string_view HistoryLine::word(std::string_view key) const {
  if (const auto value = find(key)) return *value;
  throw std::invalid_argument(fmt::format("there is no {}=", key));
}

std::uint64_t HistoryLine::number(std::string_view key) const { return to_number(word(key)); }

Ranks HistoryLine::list(std::string_view key) const {
  Ranks ranks;
  for (std::string_view rest = find(key).value_or(""); !rest.empty();) {
    std::string_view run = take_until(rest, ',');
    const std::uint64_t first = to_number(take_until(run, '-'));
    const std::uint64_t last = run.empty() ? first : to_number(run);
    if (last < first || last > kMostRanks) {
      throw std::invalid_argument(fmt::format("{}= is not a list of ranks", key));
    }
    for (std::uint64_t rank = first; rank <= last; ++rank) ranks.push_back(static_cast<int>(rank));
  }
  return ranks;
}

}  // namespace gridcast::history
