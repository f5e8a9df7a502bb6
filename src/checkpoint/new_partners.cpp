// How a blocking save follows the map. A cut, or the death of an idle spare, begins no era. But it
// changes what the next loss would cut off (grid/cut_offs.hpp), and so may call for other partners.
//
// Ranks hear of maps at different times, so rank 0 judges for all. Only if its map gives other
// partners does it say so in the agenda, and the save has one more step:
//
//   damage  broadcast  its dead nodes and cuts, by which all choose from then on
//
// A request has no room for a step. After one has succeeded, all choose by the map under which it
// did (engine::GridDamage).
#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

// Empty, unless this is rank 0 and has news.
base::Bytes CheckpointSteps::damage_to_tell() {
  if (self_ != 0 || whole_ == Collective::restore || session_.out_of_reach()) return {};
  const engine::NodeCounters known = session_.counters();
  GridDamage damage{known.dead, known.cuts};
  if (!store_.would_change_partners(damage, *era_, handle_.identity().homes)) return {};
  return base::encode(damage);
}

Outcome CheckpointSteps::hear_of_damage(base::Bytes told, std::size_t size) {
  Outcome outcome =
      step("damage", [&](PendingCall& /*pending*/) {
        told.resize(size);
        return Call{.collective = Collective::broadcast, .input = told, .output = told};
      }).wait();
  if (!failed(outcome)) store_.choose_partners_by(std::move(told), *era_);
  return outcome;
}

}  // namespace gridcast::checkpoint
