// How a rank takes part in remaking lost copies while its program computes.
//
// The driver has an *attendant*, which calls attend() when there is news of a loss. It makes the
// steps of a mending (checkpoint/mending.cpp), or those of a replay up to the `remake`. None of
// them blocks, touches the program's memory or runs its code.
//
// Invariants, which tests/model/mending.pml checks:
//
// 1. The attendant makes no step during the program's turn, which is any call that uses the
//    checkpoints. A turn begins only once the mending that was under way has ended.
// 2. A rank begins an era's restore only after that era's mending, since the others may be in it.
#include "client/session.hpp"

namespace gridcast::client {

Session::ProgramsTurn::ProgramsTurn(Session& session) : session_(session) {
  if (session.out_of_reach()) return;
  Lock lock(session.mutex_);
  session.finish_mending(lock, /*may_begin=*/false);
  ++session.mending_.turns;
  is_taken_ = true;
}

Session::ProgramsTurn::~ProgramsTurn() {
  if (!is_taken_ || session_.out_of_reach()) return;
  const Lock lock(session_.mutex_);
  --session_.mending_.turns;
  session_.call_attendant();
}

bool Session::is_mending_due() const {
  return mending_.is_due && world_ && !standing_.leaving && !standing_.ended &&
         !endings_.is_over(standing_.incarnation);
}

// A step of a replay that is over may hold the draft, and so may a save that is open as a request.
bool Session::has_mending_work(bool may_begin) const {
  if (hold_.is_advancing || standing_.halted) return false;
  if (mending_.step != nullptr) return mending_.step->outcome != nullptr;
  if (!may_begin || !is_mending_due()) return false;
  return hold_.step != nullptr ? hold_.step->outcome != nullptr : !calls_.any_confirms_a_save();
}

// The others wait for these steps, so a rank that lacks the memory for them dies.
void Session::advance_mending(Lock& lock) noexcept {
  if (mending_.step == nullptr && hold_.step != nullptr) return advance_replay(lock);
  std::unique_ptr<CommHandle> side;
  if (std::exchange(mending_.step, nullptr) == nullptr) {
    side = side_handle(*latest_era_);
    mending_.is_due = false;
  }
  hold_.is_advancing = true;
  lock.unlock();
  PendingCall* const step =
      side ? checkpoints_->begin_mending(std::move(side)) : checkpoints_->go_on_mending();
  lock.lock();
  hold_.is_advancing = false;
  mending_.step = step;
}

void Session::finish_mending(Lock& lock, bool may_begin) {
  const auto is_over = [&] {
    return standing_.halted ||
           (!mending_.is_attended && mending_.step == nullptr && !(may_begin && is_mending_due()));
  };
  while (true) {
    reader_.wait_until(lock, std::nullopt,
                       [&] { return is_over() || has_mending_work(may_begin); });
    if (has_mending_work(may_begin)) {
      advance_mending(lock);
    } else if (mending_.is_attended && standing_.ended) {  // The reader then waits for nothing.
      lock.unlock();
      std::this_thread::yield();
      lock.lock();
    } else {
      return;
    }
  }
}

// The program says that a newcomer has caught up, since only its calls show that.
bool Session::needs_attendant() const {
  if (!has_joined_ || standing_.leaving || standing_.ended || standing_.halted) return false;
  if (mending_.step != nullptr || is_mending_due()) return true;
  if (!hold_.news || hold_.has_asked_to_go_back) return false;
  return hold_.next == Hold::Next::steps ||
         (hold_.next == Hold::Next::caught_up && hold_.step != nullptr);
}

void Session::call_attendant() {
  if (mending_.turns == 0 && !mending_.is_attended && needs_attendant())
    endpoint_->call_attendant();
}

bool Session::attend() noexcept {
  Lock lock(mutex_);
  if (!has_joined_ || standing_.leaving || standing_.halted) return false;
  const auto has_work = [this] {
    return mending_.turns == 0 && needs_attendant() &&
           (has_mending_work(/*may_begin=*/true) || has_replay_work(/*may_begin=*/true));
  };
  while (reader_.is_reading() ? has_work() : reader_.wait_until(lock, Duration(), has_work)) {
    mending_.is_attended = true;
    has_mending_work(/*may_begin=*/true) ? advance_mending(lock) : advance_replay(lock);
    mending_.is_attended = false;
    reader_.wake_waiters();
  }
  return mending_.turns == 0 && needs_attendant();
}

}  // namespace gridcast::client
