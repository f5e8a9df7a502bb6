#include "client/session.hpp"

namespace gridcast {

Request::Request() = default;
Request::Request(Request&&) noexcept = default;

Request& Request::operator=(Request&& other) noexcept {
  Request replaced(std::move(other));
  std::swap(pending_, replaced.pending_);
  return *this;
}

Request::~Request() {
  if (!pending_) return;
  // The session may still list the call, and this thread cannot take it off. So it is leaked.
  if (client::ProcessMutex::interrupted()) {
    std::construct_at(&pending_);
    return;
  }
  pending_->session->discard(*pending_);
}

Outcome Request::wait() {
  return client::Access::outcome(pending_->session->await(*pending_, std::nullopt));
}

std::optional<Outcome> Request::test() { return wait_for({}); }

std::optional<Outcome> Request::wait_for(std::chrono::nanoseconds timeout) {
  auto report = pending_->session->await(*pending_, timeout);
  return report ? std::optional(client::Access::outcome(std::move(report))) : std::nullopt;
}

void Request::abandon() { pending_->session->abandon(*pending_); }

bool Request::cancel() { return pending_->session->cancel(*pending_); }

bool Request::is_of_ended_life() { return pending_->session->is_of_ended_life(*pending_); }

Sequence Request::sequence() const { return pending_->report.sequence; }

Request client::Access::request(std::shared_ptr<PendingCall> pending) {
  Request request;
  request.pending_ = std::move(pending);
  return request;
}

}  // namespace gridcast
