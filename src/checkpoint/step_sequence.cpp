#include "checkpoint/step_sequence.hpp"

namespace gridcast::checkpoint {

PendingCall* StepSequence::resume() {
  promise_type& promise = frame_.promise();
  while (!frame_.done()) {
    if (promise.inner != nullptr) {
      if (PendingCall* const step = promise.inner->resume()) return step;
      promise.inner = nullptr;
    }
    frame_.resume();
    if (promise.step != nullptr) return std::exchange(promise.step, nullptr);
  }
  return nullptr;
}

Outcome StepSequence::wait() {
  while (PendingCall* const step = resume()) step->session->await(*step, std::nullopt);
  if (frame_.promise().exception) std::rethrow_exception(frame_.promise().exception);
  return frame_.promise().outcome.value();
}

}  // namespace gridcast::checkpoint
