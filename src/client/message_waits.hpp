// Tells a node of its rank's longer waits for messages, for `status` and `rank-timeout`. It is
// guarded by the session's lock.
#pragma once

#include "client/pending_message.hpp"
#include "client/standing.hpp"
#include "os/poller.hpp"

namespace gridcast::client {

class WaitReporter {
 public:
  static constexpr Duration kPatience = engine::MessageWaits::kPatience;

  // While it lasts, the node knows that a thread waits for the message.
  class Lasting {
   public:
    Lasting(WaitReporter& reporter, const PendingMessage& message)
        : reporter_(reporter), wait_(wait_for(message)) {
      reporter_.word_.lasting.push_back(wait_);
      reporter_.tell();
    }
    Lasting(const Lasting&) = delete;
    Lasting& operator=(const Lasting&) = delete;
    ~Lasting() {
      std::vector<engine::MessageWait>& all = reporter_.word_.lasting;
      all.erase(std::ranges::find(all, wait_));
      if (!reporter_.endpoint_.abandoned()) reporter_.tell();
    }

   private:
    WaitReporter& reporter_;
    const engine::MessageWait wait_;
  };

  WaitReporter(Endpoint& endpoint, const Standing& standing)
      : endpoint_(endpoint), standing_(standing) {}

  // A shorter wait has ended with no outcome.
  void note_test(const PendingMessage& message) {
    if (!is_due()) return;
    word_.tested = wait_for(message);
    tell();
  }
  // A rank that only trades messages has not hung.
  void note_success() {
    word_.has_progressed = true;
    if (times_waits_ && is_due()) tell();
  }

 private:
  static engine::MessageWait wait_for(const PendingMessage& message) {
    return {message.report.identity->id, message.peer, message.is_send()};
  }

  bool is_due() {
    const Time now = os::coarse_clock_now();
    if (now - told_at_ < kPatience) return false;
    told_at_ = now;
    return true;
  }
  void tell() noexcept {
    if (!standing_.ended && !standing_.halted && !standing_.leaving)
      endpoint_.post(engine::MessageWaits(word_));
    word_.tested.reset();
    word_.has_progressed = false;
  }

  Endpoint& endpoint_;
  const Standing& standing_;
  const bool times_waits_ = endpoint_.times_waits();
  engine::MessageWaits word_;
  Time told_at_;
};

}  // namespace gridcast::client
