#include "client/held_buffers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/checked_call.hpp"

namespace gridcast::client {
namespace {

std::invalid_argument overlap_with(const PendingCall& holder) {
  return std::invalid_argument(
      fmt::format("a buffer overlaps the output of the request of {} of {}: wait for that first",
                  name_of_call(holder.report), holder.report.identity->name));
}

}  // namespace

void HeldBuffers::hold(PendingCall& pending, engine::CollectiveArgs& call) {
  refuse_if_held(pending, call);
  hold(pending);
}

void HeldBuffers::hold(PendingCall& pending) {
  pending.holds_buffers = pending.style != CallStyle::blocking;
  if (pending.holds_buffers && !pending.buffers.output().empty()) {
    held_outputs_[pending.buffers.output().data()] = &pending;
  }
}

void HeldBuffers::settle(PendingCall& pending) {
  ScratchBuffer used = pending.buffers.settle(pending.report.error == Error::none, endpoint_);
  if (used.size > spare_.size) spare_ = std::move(used);
}

// Without its output, it is no success.
void HeldBuffers::give_way(PendingCall& request) {
  release(request);
  if (request.report.error != Error::none) return;
  request.report.error = Error::restore_needed;
  request.report.news = news_;
  request.outcome = std::make_shared<OutcomeData>(request.report);
}

const PendingCall* HeldBuffers::request_that_writes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const auto beyond = held_outputs_.lower_bound(std::to_address(bytes.end()));
    if (beyond == held_outputs_.begin()) break;
    PendingCall& last = *std::prev(beyond)->second;
    if (!std::less()(bytes.data(), std::to_address(last.buffers.output().end()))) break;
    if (!last.outcome || !is_of_ended_era(last)) return &last;
    give_way(last);
  }
  return nullptr;
}

// What such a call would read depends on timing, and on whether the request then fails.
void HeldBuffers::refuse_if_held(PendingCall& pending, engine::CollectiveArgs& call) {
  const PendingCall* holder = request_that_writes(pending.buffers.input());
  if (holder == nullptr) holder = request_that_writes(pending.buffers.output());
  if (holder == nullptr) return;
  pending.buffers = {};  // They are not this call's to zero.
  const std::optional<Duration> deadline = call.deadline;
  call = refusal(call.collective, overlap_with(*holder));
  call.deadline = deadline;
}

void HeldBuffers::require_unheld(std::span<const std::byte> bytes) {
  if (const PendingCall* const holder = request_that_writes(bytes)) throw overlap_with(*holder);
}

void HeldBuffers::require_writable(std::span<const std::byte> bytes) const {
  if (std::dynamic_pointer_cast<ResultView>(of_library_.overlapping(bytes))) {
    throw std::invalid_argument(
        "a shared result is read-only, so it can take no message and be no part of a state");
  }
}

// Only a program that asks for a request's outcome shows that the buffers still exist.
void HeldBuffers::hand_back(PendingCall& pending) noexcept {
  if (!pending.outcome || !pending.holds_buffers) return;
  release(pending);
  if (pending.style != CallStyle::copying_request) return;
  if (!standing_.halted) return settle(pending);
  // exit() may have destroyed the output, and without it this is no success.
  if (pending.report.error == Error::none) pending.outcome = evicted_outcome(pending.report);
}

void HeldBuffers::release(PendingCall& pending) {
  const std::span<std::byte> output = pending.buffers.output();
  if (std::exchange(pending.holds_buffers, false) && !output.empty()) {
    held_outputs_.erase(output.data());
  }
}

bool HeldBuffers::has_output_to_write() const {
  return std::ranges::any_of(held_outputs_, [this](const auto& held) {
    return held.second->has_output_to_write() && !is_of_ended_era(*held.second);
  });
}

bool HeldBuffers::awaits_outcome_of_ended_era() const {
  return std::ranges::any_of(held_outputs_, [this](const auto& held) {
    return !held.second->outcome && is_of_ended_era(*held.second);
  });
}

ScratchBuffer HeldBuffers::take_spare(std::size_t largest) {
  return spare_.size <= largest ? std::exchange(spare_, {}) : ScratchBuffer();
}

}  // namespace gridcast::client
