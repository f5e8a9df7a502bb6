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

// The name of a run that was started by hand also says of which program it is. A script's other
// programs inherit GRIDCAST_REJOIN, and so can tell that it is not meant for them.
RunId run_of_program(RunId run, std::string_view program);
// False for a name that is no program's, such as a mistyped one.
bool is_of_another_program(RunId run, std::string_view program);

std::string run_text(RunId run);  // 16 hexadecimal digits.
// Throws std::invalid_argument. An empty text is RunId::none.
RunId parse_run(std::string_view text);

}  // namespace gridcast::config
