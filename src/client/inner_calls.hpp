// An *inner call* is one that a thread makes inside its batch, the *outer* one, but on another
// communicator, all of whose ranks are in that batch. It has an outcome of its own. But ranks get
// different distances in a batch that fails, so some may skip an inner call that others make.
//
// 1. A recovery fails an inner call that waits for a rank which has ended the outer batch
//    (engine::failure_if_skipped()). So every rank comes to the batch's end.
// 2. The ranks have then used up different numbers. So the first inner call after a failed batch is
//    preceded by barriers, until one succeeds. They and that batch's inner calls bear its number,
//    and so match no call of another. A rank that comes back has skipped every batch in
//    which an inner call was made without it, so its coming fails them all.
// 3. An inner call matches no call outside a batch. The node moves those, and the barriers, past
//    the numbers that their rank has skipped (engine/skipped_calls.hpp).
// 4. That may move a dropped batch, whose number 2 and 3 need. So they wait for its outcome.
#pragma once

#include "client/comm_handle.hpp"

namespace gridcast::client {

// Step 2, if it is due. Ranks may start their requests in different orders, so a request waits only
// for a while. It then stands behind the barrier that this returns, which it must keep alive.
// The others wait in these barriers, so a rank with no memory for them dies.
std::shared_ptr<PendingCall> get_back_in_step(const CommHandle& handle,
                                              bool is_for_request = false) noexcept;

}  // namespace gridcast::client
