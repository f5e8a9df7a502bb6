#include "boundary.hpp"
#include "fortran_access.hpp"

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_BATCH == int(Collective::batch));

gridcast_status end_by(Outcome (Batch::*end)(), const gridcast_comm* comm) {
  return guarded([&] {
    const std::optional<Outcome> caught = take_caught_failure(comm);
    Outcome outcome = caught ? client::FortranAccess::abandon_for(take_batch(comm), *caught)
                             : (take_batch(comm).*end)();
    note_batch_ended(comm, outcome);
    return outcome;
  });
}

Batch& begun_with(const gridcast_comm* comm) {
  std::optional<Batch>& open = batch_of(comm);
  if (!open) throw std::invalid_argument("no batch was begun with this handle");
  return *open;
}

}  // namespace

Batch take_batch(const gridcast_comm* comm) {
  Batch taken = std::move(begun_with(comm));
  batch_of(comm).reset();
  return taken;
}

}  // namespace gridcast::c

using namespace gridcast::c;

gridcast_status gridcast_begin_batch(gridcast_comm* comm) {
  return guarded([&] {
    batch_of(comm).emplace(unwrap(comm).begin_batch());
    note_batch_begun(comm);
  });
}

gridcast_status gridcast_claim_for_batch(gridcast_comm* comm, gridcast_comm* other) {
  return guarded([&] { begun_with(comm).claim(unwrap(other)); });
}

gridcast_status gridcast_end_batch(gridcast_comm* comm) {
  return end_by(&gridcast::Batch::end, comm);
}

gridcast_status gridcast_abandon_batch(gridcast_comm* comm) {
  return end_by(&gridcast::Batch::abandon, comm);
}
