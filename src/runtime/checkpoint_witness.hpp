// Keeps a job that has confirmed a checkpoint from beginning afresh by itself.
//
// Deaths may leave no process that remembers a save, whether they come at once or in turn. So each
// machine remembers that, by a note in its launcher's mailbox, and one machine's note is enough to
// end the job with a failure:
//
// - if a restore finds no rank's state, before the program hears `no_checkpoint`;
// - with checkpoints in memory, as a second first map admits a node, so that none of its ranks
//   runs. tests/model/founders.pml has the rule for first maps.
#pragma once

#include "bootstrap/mailbox.hpp"
#include "config/settings.hpp"

namespace gridcast::runtime {

class CheckpointWitness {
 public:
  // Before the node answers any survey, so that it takes no save of its own job for an earlier one.
  explicit CheckpointWitness(const config::Settings& settings);

  // Returns why the node must not enter, if it has told the launcher to end the job.
  std::optional<std::string> on_admitted(bool by_first_map) const;
  void on_confirmed() noexcept;
  // Reads the note. Afterwards would be too late: a rank that was paused and replaced could take
  // the job's first save for one that its restore had missed.
  void before_restore() noexcept;
  // With a restore's outcome. It may end the job, and this process.
  void on_restore(Error outcome);

 private:
  bootstrap::Mailbox launcher_;
  // The names of notes. The last goes when the launcher restarts this process.
  std::string confirmed_, was_admitted_;
  bool is_on_disk_;
  bool was_confirmed_before_;
  bool is_next_program_;
  bool must_find_one_ = false;
  bool has_left_note_ = false;
};

}  // namespace gridcast::runtime
