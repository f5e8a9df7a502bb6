// The part of CommTable that lies between the ranks' names and the register (register.hpp).
#include "engine/comm_table.hpp"
#include "engine/stored_names.hpp"

namespace gridcast::engine {

void CommTable::on_register_news(Direction from, const base::Bytes& bytes) {
  if (frozen_since_) return;
  register_.on_news(from, bytes);
  tell_of_closings();
}

void CommTable::tell_of_closings() {
  for (const CommunicatorId id : register_.take_unlisted()) {
    CommState* const comm = find(id);
    if (comm == nullptr) continue;
    activate(*comm);
    comm->on_closed();
  }
}

// The register hears at once, so that its news goes ahead of the rank's next call.
void CommTable::give_up(Slot slot, const GiveUp& word) {
  CommState* comm = find(word.communicator);
  if (!comm) return;
  if (word.until_restore) {
    Family::Drop drop{*word.until_restore, comm->issued_by(slot)};
    for (const auto& inner : comms_) {
      if (inner->outer_batch() != nullptr && inner->outer_batch()->inner == comm->id())
        drop.next_inside[inner->id()] = inner->issued_by(slot);
    }
    return register_.note_drop(comm->id(), drop);
  }
  activate(*comm);
  comm->give_up(slot);
  if (!word.closes) return;
  comm->on_closed();
  register_.close(comm->id());
  tell_of_closings();
}

// A call would wait for ever for a member that has dropped its part until the next restore. That
// member gives it up for good once it is closed, and the call then fails with `mismatch`.
bool CommTable::close_if_deserted(const CommState& comm) {
  const OuterBatch* const batch = comm.outer_batch();
  const CommunicatorId id = batch != nullptr ? batch->inner : comm.id();
  if (id == CommunicatorId::world || !context_.config.keeps_checkpoints) return false;
  const Family::Drop* const drop = register_.drop_of(id);
  if (drop == nullptr || !comm.is_in_turn()) return false;
  const auto inside = drop->next_inside.find(comm.id());
  const Sequence first_unmade = batch == nullptr                    ? drop->next
                                : inside != drop->next_inside.end() ? inside->second
                                                                    : 0;
  if (!comm.has_call_from_number(first_unmade)) return false;
  register_.close_with_siblings(id);
  tell_of_closings();
  return true;
}

void CommTable::tell_names_to_store() {
  for (Slot slot = 0; slot < context_.config.ranks_per_node; ++slot) {
    if (world_rank(slot) != 0) continue;
    const StoredNames names = StoredNames::of(register_.families(), register_.history());
    if (!names.spent.empty()) context_.host.notify(slot, NamesToStore{base::encode(names)});
  }
}

void CommTable::on_checkpoint(const CollectiveArgs& step) {
  last_save_ = step.moment.save;
  register_.on_checkpoint({step.moment.save, step.goes_back_to, step.stored_names});
  tell_of_closings();
  tell_names_to_store();
  const Slot slots = context_.config.ranks_per_node;
  if (step.goes_back_to == 0) return;
  for (const auto& comm : comms_) {
    if (!register_.has_taken_back(comm->id(), comm->path())) continue;
    activate(*comm);
    for (Slot slot = 0; slot < slots; ++slot) comm->give_up(slot);
  }
  Families standing = register_.families();
  settle_names(standing);
  for (Slot slot = 0; slot < slots; ++slot) tell_names_restored(slot, step.moment.save, standing);
}

void CommTable::restore_names(Slot slot) {
  if (comms_.empty()) return;
  Families standing = register_.families();
  settle_names(standing);
  tell_names_restored(slot, register_.history().applied.restore, standing);
}

void CommTable::tell_names_restored(Slot slot, Sequence restore, const Families& settled) {
  context_.host.notify(slot, NamesRestored{restore, splits_without(settled, world_rank(slot))});
}

// A rank makes no call on what it has given up itself.
bool CommTable::is_taken_back(Slot slot, CommunicatorId id) {
  if (id == CommunicatorId::world || comms_.empty() || !context_.config.keeps_checkpoints)
    return false;
  CommState* const comm = find(id);
  return comm == nullptr || comm->is_given_up_by(slot);
}

}  // namespace gridcast::engine
