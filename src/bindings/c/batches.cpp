#include "boundary.hpp"

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_BATCH == int(Collective::batch));

Batch take_batch(const gridcast_comm* comm) {
  std::optional<Batch>& open = batch_of(comm);
  if (!open) throw std::invalid_argument("no batch was begun with this handle");
  Batch taken = std::move(*open);
  open.reset();
  return taken;
}

}  // namespace
}  // namespace gridcast::c

using namespace gridcast::c;

gridcast_status gridcast_begin_batch(gridcast_comm* comm) {
  return guarded([&] { batch_of(comm).emplace(unwrap(comm).begin_batch()); });
}

gridcast_status gridcast_end_batch(gridcast_comm* comm) {
  return guarded([&] { return take_batch(comm).end(); });
}

gridcast_status gridcast_abandon_batch(gridcast_comm* comm) {
  return guarded([&] { return take_batch(comm).abandon(); });
}
