#include "launch/process/port_holder.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "os/blocked_signals.hpp"

namespace gridcast::launch {

PortHolder::~PortHolder() { end_.set_value(); }

void PortHolder::hold(os::Descriptor socket) {
  if (socket) batch_.push_back(std::move(socket));
}

// The thread's numbers mean other files than everybody else's, so it makes bare system calls.
void PortHolder::keep_at_most(std::size_t room) {
  if (batch_.size() <= room) return;
  std::set<long> kept;
  for (const os::Descriptor& socket : batch_) kept.insert(socket.get());
  std::promise<void> copied;
  const std::future<void> has_copied = copied.get_future();
  const os::BlockedSignals blocked;  // The thread inherits this.
  threads_.emplace_back([&kept, copied = std::move(copied), has_ended = has_ended_]() mutable {
    const long limit = ::unshare(CLONE_FILES) == 0 ? ::sysconf(_SC_OPEN_MAX) : 0;
    for (long number = 0; number < limit; ++number) {
      if (!kept.contains(number)) ::syscall(SYS_close, number);
    }
    copied.set_value();
    has_ended.wait();
  });
  has_copied.wait();
  batch_.clear();
}

}  // namespace gridcast::launch
