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
  }
  bool is_hidden() const { return stage_ == Stage::hidden; }
  void on_restored(bool has_changed_state) {
    if (is_hidden()) stage_ = has_changed_state ? Stage::due : Stage::due_unless_it_saves;
  }

  void mark(engine::CollectiveArgs& call) {
    if (stage_ == Stage::due_unless_it_saves && call.part_of == Collective::save)
      stage_ = Stage::none;
    call.ends_era = stage_ >= Stage::due;
  }

 private:
  // The last is for a restore that had nothing to undo. That is how a program answers a death of
  // which it has heard from outside, and it may then save or flush at once.
  enum class Stage : std::uint8_t { none, hidden, due, due_unless_it_saves };

  Stage stage_ = Stage::none;
};

}  // namespace gridcast::client
