#include "config/run_id.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/checksum.hpp"
#include "config/quantities.hpp"

namespace gridcast::config {
namespace {

// From the top, a program's run has 8 bits that check the rest, 16 of the program, and 40 of
// chance.
constexpr std::uint64_t kCheckBits = 0xffULL << 56;
constexpr std::uint64_t kProgramBits = 0xffffULL << 40;

RunId with_bits(RunId run, std::uint64_t mask, std::uint64_t bits) {
  return static_cast<RunId>((static_cast<std::uint64_t>(run) & ~mask) | (bits & mask));
}

RunId with_check(RunId run) {
  const std::string rest = run_text(with_bits(run, kCheckBits, 0));
  return with_bits(run, kCheckBits, base::checksum(std::as_bytes(std::span(rest))));
}

}  // namespace

RunId run_of_program(RunId run, std::string_view program) {
  return with_check(with_bits(run, kProgramBits, base::checksum(program)));
}

bool is_of_another_program(RunId run, std::string_view program) {
  return run == with_check(run) && run != run_of_program(run, program);
}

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
