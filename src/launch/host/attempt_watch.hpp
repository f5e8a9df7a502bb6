// When a launcher of a named run gives up its attempt, so that the next can begin from disk.
//
// Messages: the `health` and the `disk` in each launcher's AttemptStatus, and other attempts'
// offers. A launcher gives up if:
//
// 1. It hears of a newer attempt, from a peer or from any disk of this one.
// 2. Before the first map, a founder is gone, or the claim takes too long.
// 3. For `give-up-after`, no machine in reach is well, and either some machine's members lack a
//    majority or none has a member. A long recovery that has its majority is none of those.
// 4. Its own disk hangs, and the other machines in reach can do without it. With standby machines,
//    the host sees to that instead (places.hpp).
//
// Invariant: each launcher gives up only for itself, and to the others it has then merely left. So
// the verdict of a minority ends nothing in a majority, even if the cut heals just then.
//
// There is one verdict on the whole attempt, by a stop order: its agreed map is out of spares, and
// lacks nodes that only a new attempt would start.
#pragma once

#include "launch/host/founders.hpp"

namespace gridcast::launch {

class AttemptWatch {
 public:
  explicit AttemptWatch(const HeldPlace& launcher) : launcher_(launcher) {}

  // From when the launcher is of an attempt. Gives why it is to give up, or nothing.
  std::string tick();
  // While its ranks run, and the run has not ended: sees what others have done to its folder.
  void look_at_disk();
  void hear(const std::vector<NodeAnswer>& answers);
  // Whether it will give up unless things get better.
  bool is_doubtful() const { return doubtful_ticks_ > 0; }
  const std::vector<NodeId>& dead() const { return settled_dead_; }

 private:
  struct Answer {
    std::size_t tick = 0;
    Health health = Health::unknown;
  };

  std::string newer_attempt() const;
  std::string failure_to_begin() const;
  void ask_nodes();
  Health health() const;
  std::string lack_of_majority();
  void watch_spares();
  bool should_give_way_for_its_disk();

  const HeldPlace& launcher_;
  bool has_read_since_request_ = false;
  std::size_t next_read_ = ticks_in(std::chrono::seconds(5));  // A tick.
  bool is_asking_ = false;
  std::size_t ticks_ = 0;
  std::size_t first_map_at_ = 0;  // A tick.
  std::map<NodeId, Answer> answers_;
  std::size_t doubtful_ticks_ = 0;
  Epoch epoch_{};
  std::vector<NodeId> dead_;  // In that map.
  // As of the last round of questions. A launcher that has lost a process has said so by now.
  std::vector<NodeId> settled_dead_;
  std::size_t ticks_out_of_spares_ = 0;
};

}  // namespace gridcast::launch
