// Which calls a node's ranks may settle without the node (runtime/meetings.hpp).
//
// The node alone knows what a failure, a recovery or a restore means for a communicator: its batch
// may have failed, its era may be over, it may be closed, or the job may lack a holder. So after
// each such *upset*, ranks meet only once the node has given them a result on that communicator
// again. Inside another's batch, they need one on or inside that other too, since a batch can fail
// before they begin it. Likewise an exchange meets under a name only with the lists that the node
// has taken for it.
#pragma once

#include "client/state.hpp"

namespace gridcast::client {

bool is_of_one_node(const CommIdentity& communicator);
// It only moves even blocks, and leaves its input whole for the node in case a meeting fails.
bool may_meet_in_pieces(const Call& call, const CommIdentity& communicator);
// For a call that goes to the node, and for its success there.
void prepare_meetings(PendingCall& pending, const engine::CollectiveArgs& call,
                      std::uint64_t upsets);
void allow_meetings(PendingCall& pending);
bool node_allows_meeting(const CommStatus& status, const Outermost* batch,
                         const engine::CollectiveArgs& call, std::uint64_t upsets);

// For Meeting::turn. `calls_before` are those of its batch. Nothing if the numbers are too high.
std::optional<std::uint64_t> turn_of(engine::Era era, Sequence sequence, Sequence calls_before);

}  // namespace gridcast::client
