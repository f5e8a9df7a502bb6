// All that a session knows of checkpoints. Their protocols are in the layer above (src/checkpoint),
// and consist of ordinary collectives. The session owns this, so that it outlives the node, which
// may use its memory.
#pragma once

#include "client/library_buffers.hpp"
#include "client/replay_layer.hpp"
#include "engine/commands.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::client {

class CheckpointLayer {
 public:
  virtual ~CheckpointLayer() = default;

  // On any thread, under the session's lock, just before the success of a step that confirms a
  // save.
  virtual void note_map_of_save(engine::GridDamage damage) noexcept = 0;
  // Likewise, and of a restore too. See engine::NamesToStore.
  virtual void note_names(base::Bytes names) noexcept = 0;
  // Under the session's lock, as the program is given it.
  virtual void note_opened(const std::shared_ptr<ResultView>& result) = 0;
  // For a rank that has offered to leave, and so has no state. See session_leaving.cpp.
  virtual Outcome restore_for_newcomers(CommHandle& world) = 0;
  virtual ReplayLayer& replay_layer() = 0;
  // These three are like ReplayLayer's for its steps. See session_mending.cpp.
  virtual PendingCall* begin_mending(std::unique_ptr<CommHandle> side) noexcept = 0;
  virtual PendingCall* go_on_mending() noexcept = 0;
  virtual void drop_mending() noexcept = 0;
};

// How far a rank has come with remaking lost copies.
struct Mending {
  bool is_due = false;          // The latest era's has yet to begin.
  PendingCall* step = nullptr;  // It may be of an era that is over.
  bool is_attended = false;     // The attendant is making a step, of this or of a replay.
  int turns = 0;                // Of the program's.
};

}  // namespace gridcast::client
