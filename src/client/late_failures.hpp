// A request that a death has failed gives `restore_needed` whenever it is asked, even after the
// restore. A program that answers with restore() would then be alone in that call, so its rank asks
// for a new era, and all go back. It is guarded by the session's lock.
//
// Ranks that each keep requests over every restore can send each other back for ever. So a rank
// asks only so often between two saves, and after that all get `mismatch`.
#pragma once

#include <utility>

#include "client/state.hpp"

namespace gridcast::client {

class LateFailures {
 public:
  // The program is given this outcome for the first time.
  void note_told(const PendingCall& call, bool needs_restore) {
    if (call.report.error == Error::restore_needed && !needs_restore) is_unanswered_ = true;
    if (call.report.saved && call.part_of != Collective::restore) asks_ = 0;
  }
  void note_call() { is_unanswered_ = false; }  // The program goes on instead.
  // As a restore begins. Returns whether to ask for a new era.
  bool must_ask() {
    constexpr int kMostAsks = 8;
    return std::exchange(is_unanswered_, false) && ++asks_ <= kMostAsks;
  }

 private:
  bool is_unanswered_ = false;
  int asks_ = 0;
};

}  // namespace gridcast::client
