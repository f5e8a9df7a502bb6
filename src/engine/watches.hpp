// Who waits to hear that a rank of this node has given a communicator up (envelope.hpp).
//
// So only those hear of a leaver who have waited for it. The answer follows the leaver's messages.
#pragma once

#include <map>
#include <set>

#include "engine/commands.hpp"

namespace gridcast::engine {

class Watches {
 public:
  // For a `watch` or an `offer`. Returns the answer if it is due already.
  std::optional<Envelope> add(Slot slot, const Envelope& question);
  // Returns the answers. One that is `until_restore` holds until the rank calls for that.
  std::vector<Envelope> give_up(CommunicatorId id, Slot slot, bool until_restore);
  void take_up_again(CommunicatorId id, Slot slot) { given_up_.erase({id, slot}); }
  void on_restore(Slot slot);
  void on_new_life(CommunicatorId id);
  void forget(CommunicatorId id);

 private:
  using Member = std::pair<CommunicatorId, Slot>;

  std::set<Member> given_up_;
  std::set<Member> dropped_;                            // Until a restore.
  std::map<Member, std::map<Rank, Envelope>> answers_;  // That are not yet due, by their receiver.
};

}  // namespace gridcast::engine
