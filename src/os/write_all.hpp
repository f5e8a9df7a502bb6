#pragma once

#include <string_view>

namespace gridcast::os {

// Whatever signals come, and even if `descriptor` does not block. Returns 0 or an errno.
[[nodiscard]] int write_all(int descriptor, std::string_view text);

// A network file system may tell of a failed write only when the file is closed. This closes a copy
// of `descriptor`. Returns 0 or an errno.
[[nodiscard]] int late_write_error(int descriptor);

}  // namespace gridcast::os
