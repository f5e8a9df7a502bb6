// Checks a call by itself, and makes the refusal that stands in for one that is wrong.
#pragma once

#include "client/state.hpp"

namespace gridcast::client {

// Arguments that the collective or this rank ignores are cleared, so that they cannot mismatch.
struct CheckedCall {
  engine::CollectiveArgs issue;
  std::span<const std::byte> input;
  std::span<std::byte> output;
};

// Throws std::invalid_argument.
CheckedCall check(const Call& call, const CommIdentity& communicator);
void check_rank(Rank rank, std::string_view role, const CommIdentity& communicator);

// What is issued in place of a call that `error` stopped.
engine::CollectiveArgs refusal(Collective collective, const std::exception& error);
// The buffers that a refused call would have used, so that it fails as any other call does.
CallBuffers refused_buffers(const Call& call, bool may_be_packed, const CommIdentity& communicator);

}  // namespace gridcast::client
