// Keeps a rank's forked children out of the job. Others learn of a death from the rank's sockets
// closing, and a restart needs their names, so a child must not hold a copy of any.
// client/process_mutex.hpp has the other half: a child never uses the objects that it inherits.
#pragma once

#include <functional>

#include "runtime/descriptor.hpp"

namespace gridcast::runtime {

// The FD_CLOFORK that Linux lacks, for sockets and files. `open` must not block. It gives the
// descriptor, or -1 and errno, which are passed on. No fork can come between it and the marking.
// The mark goes with the descriptor, whoever closes that and however.
int close_on_fork(const std::function<int()>& open);

// A stream socket that no child keeps, after fork or exec. Throws std::system_error.
Descriptor open_socket(int family);

// Runs a user's operation. If that forks, a child that returns from it is ended: it would find
// itself in the middle of a collective, with the parent's way to other ranks' memory.
void run_users_operation(const std::function<void()>& operation);

}  // namespace gridcast::runtime
