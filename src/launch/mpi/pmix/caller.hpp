// Who has called over TCP. PMIx itself takes a caller's word for that.
#pragma once

#include <sys/types.h>

#include <optional>

namespace gridcast::launch {

// The user whose socket is at the other end of this connection, as the kernel tells. None if no
// process of this machine has that end open. Throws std::system_error if the kernel will not say.
std::optional<uid_t> user_who_calls(int connection);

}  // namespace gridcast::launch
