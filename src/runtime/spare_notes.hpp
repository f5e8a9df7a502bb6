// What a process of a job with spares tells its launcher, which cannot know its rank otherwise.
#pragma once

#include <atomic>

#include "bootstrap/mailbox.hpp"
#include "config/settings.hpp"
#include "engine/commands.hpp"

namespace gridcast::runtime {

// By the node, before any of its ranks hears of it.
void note_move(const config::Settings& settings, Wish why);
void note_tenure(const config::Settings& settings, const engine::Admitted& first_rank, Epoch map);

class SpareNotes {
 public:
  explicit SpareNotes(const config::Settings& settings)
      : launcher_(settings.mailbox), process_(settings.process) {}

  // Each notice, before the program hears of it.
  void hear(const engine::Notice& notice);
  bool was_not_needed() const { return was_not_needed_; }
  void note_leaving() { is_leaving_ = true; }  // Its program has then done with its rank.

 private:
  bootstrap::Mailbox launcher_;
  ProcessNumber process_;
  bool has_lost_rank_ = false;
  bool was_not_needed_ = false;
  std::atomic<bool> is_leaving_ = false;
};

}  // namespace gridcast::runtime
