// Keeps a job that has confirmed a checkpoint from beginning afresh by itself.
//
// If a launcher restarts every node before any is admitted again, they make a second first map. No
// process is then left that remembers a save. So each machine remembers that, by a note in its
// launcher's mailbox, and one machine's note is enough to end the job with a failure:
//
//   checkpoints in memory  as the first map admits a node, so that none of its ranks runs
//   checkpoints on disk    if a restore finds none, before the program hears `no_checkpoint`
//
// tests/model/founders.pml has the rule.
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
  // With a restore's outcome. It may end the job, and this process.
  void on_restore(Error outcome);

 private:
  bootstrap::Mailbox launcher_;
  // The names of notes. The last goes when the launcher restarts this process.
  std::string confirmed_, owes_restore_, was_admitted_;
  bool is_on_disk_;
  bool was_confirmed_before_;
  bool has_left_note_ = false;
};

}  // namespace gridcast::runtime
