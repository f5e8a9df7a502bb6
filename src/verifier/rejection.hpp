#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "verifier/verifier.hpp"

namespace gridcast::verifier {

// Carries the first flaw out to verify(), which returns it as a value.
struct Rejection : std::runtime_error {
  Rejection(Flaw found, const std::string& complaint) : runtime_error(complaint), flaw(found) {}
  Flaw flaw;
};

template <class... Arguments>
[[noreturn]] void reject(Flaw flaw, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
  throw Rejection(flaw, fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string describe(plan::Range range) {
  return fmt::format("bytes {}..{}", range.offset, range.end());
}

}  // namespace gridcast::verifier
