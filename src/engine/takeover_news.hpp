// What a job with spares says in its log and its recordings when ranks move, or find no node.
#pragma once

#include "engine/node_context.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

// Each piece of news is told by one node. `context` must still be on the map before.
void tell_of_takeovers(const NodeContext& context, const membership::Decision& decision,
                       const Map& map);

}  // namespace gridcast::engine
