// A signal handler may take any time. It must not run on a thread that the node depends on.
#pragma once

#include <csignal>

#include "os/descriptor.hpp"

namespace gridcast::os {

// While it lasts, this thread takes no signals but those of its own faults.
class BlockedSignals {
 public:
  BlockedSignals();
  BlockedSignals(const BlockedSignals&) = delete;
  ~BlockedSignals();

  // Ends it early. A handler that runs now may throw, which it may not out of the destructor.
  void end();

  // Whether a signal is pending that the thread would otherwise have taken.
  bool holds_any_back() const;

 private:
  sigset_t before_{};
  bool has_ended_ = false;
};

// A signalfd, which shows each signal that becomes pending for the thread that polls it. It is
// never read, so that the signals stay the program's.
Descriptor make_signalfd();

}  // namespace gridcast::os
