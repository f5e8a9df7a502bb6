// Keeps a rank's forked children out of the job. Others learn of a death from the rank's sockets
// closing, and a restart needs their names, so a child must not hold a copy of any.
// client/process_mutex.hpp has the other half: a child never uses the objects that it inherits.
#pragma once

#include <array>
#include <functional>

#include "os/descriptor.hpp"

namespace gridcast::os {

// The FD_CLOFORK that Linux lacks, for sockets and files. `open` must not block. It gives the
// descriptor, or -1 and errno, which are passed on. No fork can come between it and the marking.
// The mark goes with the descriptor, whoever closes that and however.
int close_on_fork(const std::function<int()>& open);

// A new file takes the lowest free number, and what the program or the log printed would go into
// it. So a standard stream that is closed gets a stand-in, on which all reads and writes fail as
// before.
void hold_standard_descriptors();

// A stream socket that no child keeps, after fork or exec. Throws std::system_error.
Descriptor open_socket(int family);
// Likewise, two local ones that are connected.
std::array<Descriptor, 2> open_socket_pair();

// As getpid(), but with no system call. A child of vfork() gets its parent's.
pid_t process_id();

// For wherever the program's own code returns into a call: after a custom operation or a signal
// handler. If that forked, the child would find itself in the middle of a collective, with the
// parent's way to other ranks' memory. So any process but the rank's own ends here.
void end_if_forked_from(pid_t rank);

}  // namespace gridcast::os
