#include "config/run_id.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/checksum.hpp"
#include "config/quantities.hpp"

namespace gridcast::config {

RunId run_from(std::span<const std::byte> nonces) {
  return static_cast<RunId>(base::checksum(nonces) | 1);
}

std::string run_text(RunId run) { return fmt::format("{:016x}", static_cast<std::uint64_t>(run)); }

RunId parse_run(std::string_view text) {
  const std::vector<std::string_view> parts = words(text, " \t\r\n");
  if (parts.empty()) return RunId::none;
  const std::string_view digits = parts.front();
  std::uint64_t number = 0;
  if (parts.size() == 1 && digits.size() == run_text(RunId::none).size() &&
      std::from_chars(digits.begin(), digits.end(), number, 16).ptr == digits.end() &&
      number != 0) {
    return static_cast<RunId>(number);
  }
  throw std::invalid_argument(fmt::format(
      "\"{}\" names no run; `gridcast status --run` prints its 16 hexadecimal digits", text));
}

}  // namespace gridcast::config
