// A coroutine that makes collectives one after another. A restore waits for each in turn. A replay
// makes the same steps from within the program's waits and tests, and so must not block.
//
//   StepSequence both() {
//     Request first = step(...);
//     Outcome outcome = co_await first;
//     StepSequence rest = others();
//     if (!failed(outcome)) outcome = co_await rest;
//     co_return outcome;
//   }
//
// Only named variables can be awaited, since GCC 12 destroys temporaries there twice.
#pragma once

#include <coroutine>
#include <exception>
#include <utility>

#include "checkpoint/client_names.hpp"

namespace gridcast::checkpoint {

class [[nodiscard]] StepSequence {
 public:
  struct promise_type;  // NOLINT(readability-identifier-naming): the language names it.

  StepSequence(StepSequence&& other) noexcept : frame_(std::exchange(other.frame_, {})) {}
  ~StepSequence() {
    if (frame_) frame_.destroy();
  }

  // Runs on to its next step, which must have its outcome before this is called again. Returns null
  // once it has ended.
  PendingCall* resume();
  Outcome wait();

 private:
  using Frame = std::coroutine_handle<promise_type>;
  explicit StepSequence(Frame frame) : frame_(frame) {}

  Frame frame_;
};

struct StepSequence::promise_type {
  template <class Awaited>
  struct Awaiter : std::suspend_always {
    Awaited& awaited;
    Outcome await_resume() const { return awaited.wait(); }
  };

  // The others can go on after a death, but not with a rank that is out of step.
  static StepSequence get_return_object_on_allocation_failure() { std::terminate(); }
  StepSequence get_return_object() { return StepSequence(Frame::from_promise(*this)); }
  static std::suspend_always initial_suspend() { return {}; }
  static std::suspend_always final_suspend() noexcept { return {}; }
  void return_value(Outcome last) { outcome = std::move(last); }
  void unhandled_exception() { exception = std::current_exception(); }
  Awaiter<Request> await_transform(Request& request) {
    step = &Access::pending(request);
    return {{}, request};
  }
  Awaiter<StepSequence> await_transform(StepSequence& sequence) {
    inner = &sequence;
    return {{}, sequence};
  }

  PendingCall* step = nullptr;
  StepSequence* inner = nullptr;
  std::optional<Outcome> outcome;
  std::exception_ptr exception;
};

}  // namespace gridcast::checkpoint
