// The one way in which a call of any kind gets its number and reaches the session.
#pragma once

#include "client/named_result.hpp"
#include "client/session.hpp"

namespace gridcast::client {

inline engine::Address address_of(const void* pointer) {
  return reinterpret_cast<engine::Address>(pointer);
}

// Issues what `prepare(pending)` returns, or a refusal if it throws. Either way `call` takes its
// number: a rank that skipped one would match each later call with the others' previous one.
template <class Prepare>
Request post(CommHandle& handle, const Call& call, Prepare prepare,
             CallStyle style = CallStyle::blocking, bool may_be_packed = false) try {
  auto pending = std::make_shared<PendingCall>();
  pending->session = handle.session;
  pending->status = handle.status;
  pending->style = style;
  engine::CollectiveArgs issue;
  const auto refuse = [&](const std::exception& error) {
    issue = refusal(call.collective, error);
    pending->buffers = buffers_of_refusal(call, may_be_packed, handle);
  };
  try {
    issue = prepare(*pending);
  } catch (const std::exception& error) {
    refuse(error);
  } catch (...) {
    refuse(std::invalid_argument("copying the operation threw an exception"));
  }
  issue.deadline = handle.deadline;
  handle.session->issue(*pending, std::move(issue));
  return Access::request(std::move(pending));
} catch (const std::bad_alloc&) {
  // Not even a refusal could be sent. The others can go on after a death, but not with a rank that
  // is out of step.
  std::terminate();
}

}  // namespace gridcast::client
