#include <pthread.h>

#include "boundary.hpp"

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_MEMBERSHIP_CHANGED == int(Error::membership_changed) &&
              GRIDCAST_ROOT_GONE == int(Error::root_gone) &&
              GRIDCAST_MISMATCH == int(Error::mismatch) &&
              GRIDCAST_DEADLINE_MISSED == int(Error::deadline_missed) &&
              GRIDCAST_EVICTED == int(Error::evicted) && GRIDCAST_ISOLATED == int(Error::isolated));

struct Last {
  gridcast_status status = GRIDCAST_OK;
  std::optional<Outcome> outcome;
  std::string message;
  gridcast_outcome view{};
};

// A thread's destructors and exit handlers may make calls, however late they run. So its outcome is
// never destroyed, but only emptied as the thread ends, which logs a failure that nobody fetched.
Last& this_threads_last() {
  alignas(Last) thread_local std::byte room[sizeof(Last)];
  thread_local Last* const last = new (room) Last;
  return *last;
}

// Swapping frees a string's memory, which assigning need not.
[[gnu::destructor]] void forget_last() {
  Last forgotten;
  std::swap(forgotten, this_threads_last());
}

// A key's destructor runs after those of thread_local objects, and again if it is set again.
Last& last_to_fill() {
  static const std::optional<pthread_key_t> key = []() -> std::optional<pthread_key_t> {
    pthread_key_t made{};
    if (::pthread_key_create(&made, [](void* /*last*/) { forget_last(); }) != 0) return {};
    return made;
  }();
  Last& last = this_threads_last();
  if (key) ::pthread_setspecific(*key, &last);
  return last;
}

gridcast_status status_of(Error error) {
  if (error == Error::refused) return GRIDCAST_REFUSED;
  if (error == Error::restore_needed) return GRIDCAST_RESTORE_NEEDED;
  if (error == Error::no_checkpoint) return GRIDCAST_NO_CHECKPOINT;
  if (error == Error::moved) return GRIDCAST_MOVED;
  if (error == Error::state_lost) return GRIDCAST_STATE_LOST;
  if (error == Error::stopped) return GRIDCAST_STOPPED;
  return gridcast_status(error);
}

gridcast_ranks view_of(const std::vector<Rank>& ranks) { return {ranks.data(), ranks.size()}; }

}  // namespace

gridcast_status remember(const Outcome& outcome) {
  const gridcast_status status = status_of(outcome.peek());
  last_to_fill() = {.status = status, .outcome = outcome};
  return status;
}

gridcast_status remember(gridcast_status status, std::string message) {
  last_to_fill() = {.status = status, .message = std::move(message)};
  return status;
}

gridcast_status remember_current_exception() {
  try {
    throw;
  } catch (const std::logic_error& error) {
    return remember(GRIDCAST_INVALID_ARGUMENT, error.what());
  } catch (const JoinError& error) {
    return remember(GRIDCAST_JOIN_FAILED, error.what());
  } catch (const std::exception& error) {
    return remember(GRIDCAST_SYSTEM_ERROR, error.what());
  }
}

const std::optional<Outcome>& last_outcome() { return this_threads_last().outcome; }

void count_as_checked(gridcast_status status) {
  const Last& last = this_threads_last();
  if (last.status == status && last.outcome) last.outcome->error();
}

}  // namespace gridcast::c

// The view is made on demand, so that a success that nobody asks about costs no message.
const gridcast_outcome* gridcast_last_outcome() {
  using namespace gridcast::c;
  Last& last = this_threads_last();
  last.view = {.status = last.status, .algorithm = "", .reason = ""};
  if (const auto& outcome = last.outcome) {
    if (last.message.empty()) last.message = outcome->message();
    last.view.collective = gridcast_collective(outcome->collective());
    last.view.sequence = outcome->sequence();
    last.view.members = view_of(outcome->members());
    last.view.left = view_of(outcome->left());
    last.view.came = view_of(outcome->came());
    last.view.culprits = view_of(outcome->culprits());
    last.view.algorithm = outcome->algorithm().c_str();
    last.view.reason = outcome->reason().c_str();
    last.view.provisional = outcome->provisional() ? 1 : 0;
    last.view.saved = outcome->saved() ? 1 : 0;
  }
  // A poll must not need memory: any other status would say that the request is over.
  last.view.message =
      last.status == GRIDCAST_PENDING ? "the collective is still running" : last.message.c_str();
  return &last.view;
}
