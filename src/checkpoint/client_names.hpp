// What this layer uses of the one below.
#pragma once

#include "client/post.hpp"

namespace gridcast::checkpoint {

using client::Access;
using client::CallBuffers;
using client::CommHandle;
using client::dismiss;
using client::error_of;
using client::failed;
using client::finds_no_state;
using client::JobEnd;
using client::OutcomeData;
using client::PendingCall;
using client::Session;

}  // namespace gridcast::checkpoint
