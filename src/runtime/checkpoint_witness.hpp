// Keeps a job that has confirmed a checkpoint from beginning afresh by itself.
//
// Deaths may leave no process that remembers a save, whether they come at once or in turn. So each
// machine remembers that, by a note in its launcher's mailbox, and one machine's note is enough:
//
// - for a restore that finds no state to give `state_lost`, and not `no_checkpoint`;
// - with checkpoints in memory, to end the job as a second first map admits a node, so that no rank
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
  bool knows_of_one() const;

 private:
  bootstrap::Mailbox launcher_;
  // The names of notes. The last goes when the launcher restarts this process.
  std::string confirmed_, was_admitted_;
  bool is_on_disk_;
  bool was_confirmed_before_;
  bool is_next_program_;
  bool has_left_note_ = false;
};

}  // namespace gridcast::runtime
