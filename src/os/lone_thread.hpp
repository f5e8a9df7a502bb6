// For the one thread of a snapshot (snapshot.hpp), which would wait for the others in vain.
//
// A timer looks at what it is doing. A mutex that it waits for, or a plain lock of glibc's own, can
// be taken from its holder, who is not here. Any other such wait ends the process, and so does
// running out of time.
#pragma once

#include "base/time.hpp"

namespace gridcast::os {

enum class HeldLock { is_taken, ends_the_process };

// SIGALRM must not be blocked.
void start_watching_alone(Duration longest, HeldLock lock);
void stop_watching_alone();

}  // namespace gridcast::os
