// One line of a history, as src/history/README.md defines it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace gridcast::history {

using Ranks = std::vector<int>;

std::string list_text(std::span<const int> ranks);  // "0-3,7"

// Views the text that it is given. A missing or malformed field throws std::invalid_argument.
class HistoryLine {
 public:
  explicit HistoryLine(std::string_view text);

  std::string_view kind() const { return kind_; }
  std::optional<std::string_view> find(std::string_view key) const;
  std::string_view word(std::string_view key) const;
  std::uint64_t number(std::string_view key) const;
  Ranks list(std::string_view key) const;  // Empty if it is missing.

 private:
  std::string_view kind_;
  std::vector<std::pair<std::string_view, std::string_view>> fields_;
};

}  // namespace gridcast::history
