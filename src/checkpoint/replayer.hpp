// A newcomer's way through the record of the rank that it has taken over. Each of its calls must be
// the dead rank's, and is then *recalled*: its node gives it what the spare has heard, and this
// adds the blocks that other nodes had sent. It is guarded by the session's lock.
#pragma once

#include "checkpoint/replay_record.hpp"

namespace gridcast::checkpoint {

class Replayer {
 public:
  // What each rank has sent this one since the base, end to end. kEveryRank has the short results.
  struct Fetched {
    std::shared_ptr<const void> owner;
    std::map<Rank, std::span<const std::byte>> from;
  };
  // What the survivors have said of where they stand.
  struct Front {
    Sequence open = 0;  // The number of their open call.
    engine::Moment moment;
    bool is_saving = false;  // Their last begin_timestep() has yet to make its save.
    bool is_moving = false;  // They wait at its end, and so have yet to compute.
  };

  Replayer(ReplayRecord& record, ImageMemory& memory, Fetched fetched, Front front)
      : record_(record),
        memory_(memory),
        fetched_(std::move(fetched)),
        front_(front),
        calls_(record.calls().size()) {}

  const Front& front() const { return front_; }
  bool is_at_base() const { return next_ == 0; }
  bool has_calls_left() const { return next_ < calls_; }
  bool is_done() const { return !has_calls_left() && open_.empty(); }
  bool awaits_timestep() const {
    return has_calls_left() && record_.calls()[next_].begins_timestep;
  }

  // Steps over that begin_timestep(), and over the steps of its save.
  void pass_timestep(client::CommStatus& world);
  // Marks `call` as a recall, or spoils the record.
  void recall(engine::CollectiveArgs& call, const PendingCall& pending);
  // For the success of the oldest recall.
  void complete(std::span<std::byte> output, engine::Finished& success);

 private:
  struct OpenRecall {
    std::size_t place = 0;                                                   // In the record.
    std::vector<std::pair<std::size_t, std::span<const std::byte>>> blocks;  // By their offsets.
    std::span<const std::byte> result;  // If the ranks have kept that.
  };

  ReplayRecord& record_;
  ImageMemory& memory_;
  Fetched fetched_;
  const Front front_;
  const std::size_t calls_;
  std::size_t next_ = 0;
  std::size_t next_digest_ = 0;
  std::deque<OpenRecall> open_;
};

}  // namespace gridcast::checkpoint
