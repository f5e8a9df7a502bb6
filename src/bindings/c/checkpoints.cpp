#include <array>

#include "boundary.hpp"
#include "gridcast/stored_checkpoint.hpp"

struct gridcast_stored {  // NOLINT(readability-identifier-naming)
  gridcast::StoredCheckpoint checkpoint;
};

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_SAVE == int(Collective::save) &&
              GRIDCAST_RESTORE == int(Collective::restore) &&
              GRIDCAST_FINISH == int(Collective::finish) &&
              GRIDCAST_BEGIN_TIMESTEP == int(Collective::begin_timestep));

// A state that is wrong is marked as refused, since its call must take its number all the same.
RankState translated(const gridcast_state_part* parts, std::size_t count,
                     const std::size_t* name_sizes = nullptr) noexcept {
  RankState state;
  try {
    state.parts.reserve(count);
    for (const auto& part : std::span(count == 0 ? parts : required(parts, "the state"), count)) {
      const std::string name = required(part.name, "a part's name");
      if (part.data == nullptr && part.bytes > 0)
        throw std::invalid_argument("`" + name + "` is NULL, unallocated or not contiguous");
      if (name_sizes != nullptr && name_sizes[state.parts.size()] == SIZE_MAX) {
        throw std::invalid_argument(
            "`" + name +
            "` has been freed or moved since it was added to the state. Make the state anew, or "
            "assign to `array(:)`: gfortran moves an array in `array = cshift(...)` and the like");
      }
      if (part.bytes > PTRDIFF_MAX)
        throw std::invalid_argument("`" + name + "` is too large: is its size negative?");
      state.parts.emplace_back(
          name_sizes != nullptr ? std::string(part.name, name_sizes[state.parts.size()]) : name,
          std::span(static_cast<std::byte*>(part.data), part.bytes));
    }
  } catch (const std::exception& error) {
    state.refusal = error.what();
  }
  return state;
}

// With nowhere to keep a request, the call is refused, and its outcome is returned at once.
gridcast_status start_save(gridcast_comm* world, RankState given, gridcast_request** request) {
  if (request != nullptr) *request = nullptr;
  return attempted([&] {
    std::unique_ptr<gridcast_request> made(new (std::nothrow) gridcast_request);
    if (request == nullptr || !made) {
      given.refusal = made ? "the place for the request is NULL" : "out of memory";
      return remember(unwrap(world).start_save(given).wait());
    }
    made->request = unwrap(world).start_save(given);
    *request = made.release();
    return remember(GRIDCAST_OK);
  });
}

gridcast_status begin_timestep(gridcast_comm* world, const RankState& given, bool is_replayable) {
  return guarded([&] {
    return unwrap(world).begin_timestep(given, is_replayable ? replayable : Timestep::ordinary);
  });
}

}  // namespace
}  // namespace gridcast::c

using namespace gridcast::c;

gridcast_status gridcast_save(gridcast_comm* world, const gridcast_state_part* state,
                              size_t parts) {
  return guarded([&] { return unwrap(world).save(translated(state, parts)); });
}

gridcast_status gridcast_begin_timestep(gridcast_comm* world, const gridcast_state_part* state,
                                        size_t parts, int replayable) {
  return begin_timestep(world, translated(state, parts), replayable != 0);
}

gridcast_status gridcast_start_save(gridcast_comm* world, const gridcast_state_part* state,
                                    size_t parts, gridcast_request** request) {
  return start_save(world, translated(state, parts), request);
}

gridcast_status gridcast_restore(gridcast_comm* world, const gridcast_state_part* state,
                                 size_t parts) {
  count_as_checked(GRIDCAST_RESTORE_NEEDED);
  return guarded([&] { return unwrap(world).restore(translated(state, parts)); });
}

gridcast_status gridcast_start_over(gridcast_comm* world, const gridcast_state_part* state,
                                    size_t parts) {
  return guarded([&] { return unwrap(world).start_over(translated(state, parts)); });
}

gridcast_status gridcast_issue_with_forms(gridcast_comm* world, int what,
                                          const gridcast_state_part* state,
                                          const size_t* name_sizes, size_t parts,
                                          gridcast_request** request) {
  using gridcast::Communicator;
  constexpr std::array kCalls{&Communicator::save, &Communicator::restore,
                              &Communicator::start_over};
  gridcast::RankState given = translated(state, parts, name_sizes);
  if (request != nullptr) return start_save(world, std::move(given), request);
  if (what >= std::ssize(kCalls)) return begin_timestep(world, given, what > std::ssize(kCalls));
  return guarded([&] { return (unwrap(world).*kCalls.at(what))(given); });
}

gridcast_status gridcast_flush(gridcast_comm* world) {
  return guarded([&] { return unwrap(world).flush(); });
}

gridcast_status gridcast_finish(gridcast_comm* world) {
  return guarded([&] { return unwrap(world).finish(); });
}

gridcast_status gridcast_survive(gridcast_comm* world, const gridcast_state_part* state,
                                 size_t parts, void (*begin)(void*), gridcast_status (*work)(void*),
                                 void* context) {
  if (begin == nullptr || work == nullptr)
    return remember(GRIDCAST_INVALID_ARGUMENT, "`begin` or `work` is NULL");
  for (;;) {
    gridcast_status status = gridcast_restore(world, state, parts);
    if (status == GRIDCAST_NO_CHECKPOINT) {
      count_as_checked(status);
      begin(context);
      status = gridcast_start_over(world, state, parts);
    }
    if (status == GRIDCAST_OK) status = work(context);
    if (status == GRIDCAST_OK) status = gridcast_finish(world);
    if (status != GRIDCAST_RESTORE_NEEDED) return status;
    gridcast_drop_begun_batches();
  }
}

gridcast_status gridcast_open_stored(const char* folder, const char* name,
                                     gridcast_stored** stored) {
  return guarded([&] {
    gridcast_stored*& place = cleared(stored);
    place = new gridcast_stored{
        gridcast::StoredCheckpoint(required(folder, "the folder"), name == nullptr ? "" : name)};
  });
}

int gridcast_stored_ranks(const gridcast_stored* stored) {
  return stored == nullptr ? 0 : stored->checkpoint.ranks();
}

gridcast_status gridcast_stored_bytes(const gridcast_stored* stored, int rank, const char* part,
                                      size_t* bytes) {
  return guarded([&] {
    *required(bytes, "the place for the result") =
        required(stored, "the checkpoint")->checkpoint.bytes_of(rank, required(part, "the name"));
  });
}

gridcast_status gridcast_read_stored(const gridcast_stored* stored, int rank,
                                     const gridcast_state_part* state, size_t parts) {
  return gridcast_read_stored_with_forms(stored, rank, state, nullptr, parts);
}

gridcast_status gridcast_read_stored_with_forms(const gridcast_stored* stored, int rank,
                                                const gridcast_state_part* state,
                                                const size_t* name_sizes, size_t parts) {
  return guarded([&] {
    required(stored, "the checkpoint")->checkpoint.read(rank, translated(state, parts, name_sizes));
  });
}

void gridcast_close_stored(gridcast_stored* stored) { delete stored; }
