// Until when this machine may have ranks of a named MPI run. They write the program's own files,
// which nothing else keeps from a machine that was given up. Its kernel kills them when the lease
// ends, even if the machine is frozen (files/fuse.hpp).
//
// The lease lasts for kLease from the latest time of which one of these is known:
//
// 1. The machines that have not been heard in this attempt since are too few to hold all ranks. So
//    any next attempt has a founder that has left this one later.
// 2. All machines that have ranks have been heard since, and so have most disks, and this one's has
//    shown no newer claim. So any next attempt has such a founder too, or was claimed later.
//
// Invariant (tests/model/lease.pml): no rank of an earlier attempt lives once an attempt is
// prepared. For that, each founder waits kWaitForLeases from when it has left the last, and from
// the claim too if none of them had ranks there (mpi_attempt.cpp).
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

inline constexpr Duration kLease = std::chrono::milliseconds(6500);
// The rest is for the time that news takes.
inline constexpr Duration kWaitForLeases = std::chrono::seconds(7);

// The least number of machines that could hold all ranks.
std::size_t machines_needed(const HeldPlace& launcher);

class RankLease {
 public:
  explicit RankLease(const HeldPlace& launcher)
      : launcher_(launcher), heard_(launcher.layout.machines.size()), ticked_at_(launcher.now) {}

  void begin(std::vector<bool> has_ranks);  // By machine.
  // Each tick, from the first on. It reads the disk only if it `may_use_disk`.
  void tick(bool may_use_disk);

  bool is_awaited() const { return is_needed_ && !until_; }
  bool has_lapsed() const { return has_lapsed_; }

 private:
  struct Heard {
    std::uint64_t beat = 0;
    Time at = Time::min();
  };

  void listen();
  Time when_too_few_were_silent() const;
  Time when_all_was_well(bool may_use_disk);

  const HeldPlace& launcher_;
  std::vector<Heard> heard_;
  std::vector<bool> has_ranks_;
  Time ticked_at_;
  Time hears_old_news_until_ = Time::min();
  std::optional<Time> reading_since_;
  Time read_at_ = Time::min();  // When the last read began that showed no newer claim.
  std::optional<Time> until_;
  bool is_needed_ = false;
  bool has_lapsed_ = false;
};

}  // namespace gridcast::launch
