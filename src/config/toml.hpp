// Reading TOML. Include this, and never toml++ itself, so that all files compile it alike.
#pragma once

// toml++ 3.3 asserts things about its input, such as that a key follows "[[", just before it would
// report them as errors. NDEBUG is no cure: it turns those assertions into assumptions.
#undef NDEBUG
#define TOML_ASSERT(condition) static_cast<void>(0)
#include <toml++/toml.h>

namespace gridcast::config {

// Throws std::invalid_argument, which names `source` and the line.
toml::table parse_toml(std::string_view text, const std::string& source);

}  // namespace gridcast::config
