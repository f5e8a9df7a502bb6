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

thread_local Last last;

gridcast_ranks view_of(const std::vector<Rank>& ranks) { return {ranks.data(), ranks.size()}; }

}  // namespace

gridcast_status remember(const Outcome& outcome) {
  const Error error = outcome.peek();
  last = {.status = error == Error::refused ? GRIDCAST_REFUSED : gridcast_status(error),
          .outcome = outcome};
  return last.status;
}

gridcast_status remember(gridcast_status status, std::string message) {
  last = {.status = status, .message = std::move(message)};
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

}  // namespace gridcast::c

// The view is made on demand, so that a success that nobody asks about costs no message.
const gridcast_outcome* gridcast_last_outcome() {
  using namespace gridcast::c;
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
  }
  last.view.message = last.message.c_str();
  return &last.view;
}
