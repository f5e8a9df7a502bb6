// What a job with spares says in its log and its recordings when ranks move, or find no node.
#pragma once

#include "engine/node_context.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

// Each piece of news is told by one node. `context` must still be on the map before.
void tell_of_takeovers(const NodeContext& context, const membership::Decision& decision,
                       const Map& map);

void note_checkpoint(NodeContext& context, const Map& map);
void note_timestep(NodeContext& context, const Map& map, const TimestepBegun& begun);

// The homes whose ranks have no holder, in a job that needs every rank.
std::vector<NodeId> awaited_homes(const NodeConfig& config, const Map& map);
// Names those, in the same words on every node. It is empty if there are none.
std::string why_calls_wait(const NodeContext& context, const Map& map);

// `map` is the era's first. See era.hpp.
void tell_ranks_of_era(const NodeContext& context, Era era, const Map& map, bool mends);
// See replay.hpp.
void tell_ranks_of_replay(const NodeContext& context, const Opened& world,
                          const membership::Decision& decision, const Map& map);
// `why` is empty if no timestep was declared replayable.
void tell_why_not_replayed(NodeContext& context, const Map& map, std::string_view why);

}  // namespace gridcast::engine
