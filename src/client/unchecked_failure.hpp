// A failed call leaves zeros in its output, and a program that does not look may compute on with
// them. So each failure is watched, and logged if the program lets go of it without a look.
#pragma once

#include <unistd.h>

#include <atomic>
#include <functional>
#include <string>
#include <string_view>

namespace gridcast::client {

// It may be called from any thread, and after the session has ended.
using Warn = std::function<void(std::string_view)>;

class UncheckedFailure {
 public:
  UncheckedFailure(std::string message, Warn warn)
      : message_(std::move(message)), warn_(std::move(warn)) {}
  UncheckedFailure(const UncheckedFailure&) = delete;
  UncheckedFailure& operator=(const UncheckedFailure&) = delete;
  ~UncheckedFailure() { log_once(); }

  void dismiss() { dismissed_ = true; }
  // A forked child's copy says nothing, since its parent may still look.
  void log_once() {
    if (!dismissed_.exchange(true) && ::getpid() == owner_) warn_(message_);
  }

 private:
  const std::string message_;
  const Warn warn_;
  const pid_t owner_ = ::getpid();
  std::atomic<bool> dismissed_ = false;
};

}  // namespace gridcast::client
