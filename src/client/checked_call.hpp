// Checks a call by itself, before it takes a sequence number.
#pragma once

#include "client/state.hpp"

namespace gridcast::client {

// Arguments that the collective or this rank ignores are cleared, so that they cannot mismatch.
struct CheckedCall {
  engine::Issue issue;
  std::span<const std::byte> input;
  std::span<std::byte> output;
};

// Throws std::invalid_argument.
CheckedCall check(const Call& call, const Identity& communicator);
void check_rank(Rank rank, std::string_view role, const Identity& communicator);

}  // namespace gridcast::client
