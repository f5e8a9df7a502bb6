// Tells of another process's end, which its sockets do not while a child of it holds copies of
// them.
#pragma once

#include <sys/syscall.h>

#include "os/descriptor.hpp"

namespace gridcast::os {

// A pidfd, which becomes readable once the process has ended. It is empty if there is none to be
// had, as for a process in another pid namespace.
inline Descriptor open_process_handle(pid_t process) {
  return Descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
}

}  // namespace gridcast::os
