// The name of one run of a job. It is made when the run is founded, and whoever returns to the run
// must bring it. All code but this treats it as opaque, so that it can gain parts.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace gridcast::config {

enum class RunId : std::uint64_t { none };

// From the founders' random numbers. It is never RunId::none.
RunId run_from(std::span<const std::byte> nonces);

std::string run_text(RunId run);  // 16 hexadecimal digits.
// Throws std::invalid_argument. An empty text is RunId::none.
RunId parse_run(std::string_view text);

}  // namespace gridcast::config
