// Keeps the survivors of a death in step with the newcomer. It is guarded by the session's lock.
//
// A newcomer goes on from the program's first restore, and knows only the restored state. A
// survivor that has had `restore_needed` does the same. But one that restores for a reason of its
// own, as to go back and halve its timestep, may do anything next. Its restore outlasts a death all
// the same, and the death then stays *due*: the rank's next call ends the era (engine/era.hpp).
// So all ranks get `restore_needed` before that rank has added to any result.
//
//         a restore takes up an era         it succeeds          the next call
//   none ---------------------------> hidden -----------> due ------------------> none
//         of which no call has told                              ends the era
//
// A restore that has nothing to undo is how a program answers a death of which it has heard from
// outside. Flushes and restores then pass. So does a save, unless it shows that the ranks have
// changed different parts of their states since. The death stays due for any other call.
#pragma once

#include "engine/commands.hpp"

namespace gridcast::client {

class UntoldDeath {
 public:
  // For a restore that finds an era of which no call has told. Returns whether it may outlast that.
  // An era that was asked for must be told, or ranks could take turns to hide it for ever.
  bool hide(const engine::NewEra& era) {
    if (era.was_asked_for) return false;
    stage_ = Stage::hidden;
    return true;
  }
  // A restore has begun in a later era than the last one's.
  void on_new_era() {
    if (stage_ != Stage::hidden) stage_ = Stage::none;
    has_only_restored_ = true;
  }
  bool is_hidden() const { return stage_ == Stage::hidden; }
  void on_restored(bool has_changed_state) {
    if (is_hidden()) stage_ = has_changed_state ? Stage::due : Stage::due_but_for_checkpoints;
  }
  // Whether the rank has neither saved nor made an ordinary call since a death.
  bool has_only_restored() const { return has_only_restored_; }
  void on_different_changes() {
    if (stage_ == Stage::due_but_for_checkpoints) stage_ = Stage::due;
  }

  void mark(engine::CollectiveArgs& call) {
    if (!call.part_of || call.confirms_checkpoint) has_only_restored_ = false;
    call.ends_era =
        stage_ == Stage::due || (stage_ == Stage::due_but_for_checkpoints && !call.part_of);
  }

 private:
  enum class Stage : std::uint8_t { none, hidden, due, due_but_for_checkpoints };

  Stage stage_ = Stage::none;
  bool has_only_restored_ = false;
};

}  // namespace gridcast::client
