// Which calls may name a shared result as their output (see library_buffers.hpp).
#pragma once

#include "client/checked_call.hpp"

namespace gridcast::client {

// Null if the call writes to none.
std::shared_ptr<ResultView> result_under(const Call& call, Session& session);
// Moves the result, if there is one, from `checked`'s output to its arguments. Throws
// std::invalid_argument if the call may not write there.
std::shared_ptr<ResultView> take_named_result(const Call& call, CheckedCall& checked,
                                              const CommHandle& handle);
// As refused_buffers(), for a call whose output may be read-only.
CallBuffers buffers_of_refusal(const Call& call, bool may_be_packed, const CommHandle& handle);

}  // namespace gridcast::client
