// The thread that remakes a rank's lost copies while its program computes
// (client/session_mending.cpp). It sleeps from one loss to the next.
#pragma once

#include <functional>

#include "os/library_thread.hpp"
#include "os/poller.hpp"
#include "runtime/inbox.hpp"

namespace gridcast::runtime {

class Attendant {
 public:
  // `attend` returns whether it waits for further notices.
  Attendant(Inbox& inbox, std::function<bool()> attend)
      : inbox_(inbox),
        attend_(std::move(attend)),
        thread_(os::start_library_thread("gridcast-copies", [this] { work(); })) {}
  Attendant(const Attendant&) = delete;
  ~Attendant() {
    is_closing_ = true;
    inbox_.summons().call();
    thread_.join();
  }

 private:
  // A thread of the program's may be reading, and then leave a notice behind. Nothing rings for it.
  void work() {
    constexpr Duration kBetweenLooks = std::chrono::milliseconds(20);
    Inbox::Summons& summons = inbox_.summons();
    while (!is_closing_) {
      const std::uint32_t ticket = summons.bell.arm();
      if (summons.is_called.exchange(false)) summons.is_attending = true;
      if (summons.is_attending && !is_closing_)
        summons.is_attending = attend_() || inbox_.has_notice();
      if (is_closing_) return;
      summons.bell.sleep(ticket, summons.is_attending ? os::clock_now() + kBetweenLooks : kNever);
    }
  }

  Inbox& inbox_;
  const std::function<bool()> attend_;
  std::atomic<bool> is_closing_ = false;
  std::thread thread_;
};

}  // namespace gridcast::runtime
