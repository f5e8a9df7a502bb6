#include <algorithm>
#include <cfenv>

#include "boundary.hpp"

namespace gridcast::c {
namespace {

template <class... Arguments>
gridcast_status split_with(Split (Communicator::*method)(std::string_view, Arguments...),
                           gridcast_comm* comm, const char* name, gridcast_comm** part,
                           Arguments... arguments) {
  return guarded([&] {
    const Call checked = filled({.collective = Collective::split}, [&](Call& /*call*/) {
      cleared(part);
      required(name, "the name");
    });
    if (!checked.refusal.empty()) return unwrap(comm).run(checked);
    Split split = (unwrap(comm).*method)(name, arguments...);
    *part = wrap(std::move(split.communicator));
    return split.outcome;
  });
}

}  // namespace
}  // namespace gridcast::c

using namespace gridcast;
using namespace gridcast::c;

void gridcast_abort(int code) { gridcast::abort(code); }

gridcast_status gridcast_join(const char* const* settings, gridcast_comm** world) {
  return guarded([&] {
    gridcast_comm*& result = cleared(world);
    JoinOptions options;
    for (; settings != nullptr && settings[0] != nullptr; settings += 2) {
      options.settings[settings[0]] = required(settings[1], "the last setting's value");
    }
    result = wrap(join(options));
  });
}

void gridcast_free(gridcast_comm* comm) { release(comm); }

int gridcast_rank(const gridcast_comm* comm) { return unwrap(comm).rank(); }
int gridcast_size(const gridcast_comm* comm) { return unwrap(comm).size(); }
const char* gridcast_name(const gridcast_comm* comm) { return unwrap(comm).name().c_str(); }

gridcast_grid gridcast_get_grid(const gridcast_comm* comm) {
  const Grid grid = unwrap(comm).grid();
  return {grid.rows, grid.columns, grid.wrap, grid.ranks_per_node};
}

gridcast_status gridcast_locate(const gridcast_comm* comm, int rank, gridcast_place* place) {
  return guarded([&] {
    const Position position = unwrap(comm).position(rank);
    *required(place, "the place") = {position.row, position.column, unwrap(comm).world_rank(rank)};
  });
}

int gridcast_members(const gridcast_comm* comm, int* ranks) {
  return int(std::ranges::copy(unwrap(comm).members(), ranks).out - ranks);
}

gridcast_status gridcast_split(gridcast_comm* comm, const char* name, int colour, int key,
                               gridcast_comm** part) {
  return split_with(&Communicator::split, comm, name, part, colour, key);
}

gridcast_status gridcast_split_rows(gridcast_comm* comm, const char* name, gridcast_comm** part) {
  return split_with(&Communicator::split_rows, comm, name, part);
}

gridcast_status gridcast_split_columns(gridcast_comm* comm, const char* name,
                                       gridcast_comm** part) {
  return split_with(&Communicator::split_columns, comm, name, part);
}

gridcast_status gridcast_duplicate(gridcast_comm* comm, const char* name, gridcast_comm** part) {
  return split_with(&Communicator::duplicate, comm, name, part);
}

gridcast_status gridcast_set_deadline(gridcast_comm* comm, double seconds) {
  // Seconds are seldom whole nanoseconds, and the program may trap inexact results.
  std::fenv_t programs{};
  std::feholdexcept(&programs);
  const gridcast_status status = guarded([&] {
    const bool sensible = seconds >= 0 && seconds <= 1e9;
    if (!sensible) throw std::invalid_argument("a deadline is 0 (none) to 1e9 seconds");
    const auto deadline =
        std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
    unwrap(comm).set_deadline(seconds > 0 ? std::optional(deadline) : std::nullopt);
  });
  std::fesetenv(&programs);
  return status;
}

gridcast_status gridcast_set_zero_copy(gridcast_comm* comm, int zero_copy) {
  return guarded([&] { unwrap(comm).set_zero_copy(zero_copy != 0); });
}

gridcast_status gridcast_rejoin(gridcast_comm* comm, gridcast_comm** world) {
  return guarded([&] {
    gridcast_comm*& result = cleared(world);
    result = wrap(unwrap(comm).rejoin());
  });
}

int gridcast_rejoined(const gridcast_comm* comm) { return unwrap(comm).rejoined(); }
int gridcast_stopped(const gridcast_comm* comm) { return unwrap(comm).stopped(); }

gridcast_status gridcast_leave(gridcast_comm* comm) {
  return guarded([&] { unwrap(comm).leave(); });
}

gridcast_status gridcast_reopen(gridcast_comm* comm, const char* name, gridcast_comm** part) {
  return guarded([&] {
    gridcast_comm*& result = cleared(part);
    result = wrap(unwrap(comm).reopen(required(name, "the name")));
  });
}

uint64_t gridcast_next_sequence(const gridcast_comm* comm) { return unwrap(comm).next_sequence(); }

uint64_t gridcast_successes(const gridcast_comm* comm) { return unwrap(comm).successes(); }
