// What one rank keeps so that a dead rank's timesteps can be made again. It begins at the *base*,
// the begin_timestep() that made the confirmed checkpoint, and has for each later call of the
// world:
//
//   its number, and what all ranks know of its outcome
//   this rank's digest of it, and those of the ranks whose keeper this one is
//   the blocks that this rank sent in it
//
// It is guarded by the session's lock.
#pragma once

#include <deque>
#include <map>

#include "checkpoint/sent_blocks.hpp"

namespace gridcast::checkpoint {

// The same on all ranks.
struct CallInRecord {
  Sequence sequence = 0;
  bool begins_timestep = false;  // It then has no digest: all ranks declared the timestep.
  bool is_heard = false;         // By idle spares.
  std::string algorithm;

  auto fields() { return std::tie(sequence, begins_timestep, is_heard, algorithm); }
};

// Of one rank: one for each call that does not begin a timestep.
using Digests = std::vector<std::uint64_t>;

// A replay needs every record to be within every bound, so the greatest of these counts.
enum class RecordSpace : std::uint8_t { enough, for_only_one, only_after_a_save, not_even_then };

class ReplayRecord {
 public:
  // A rank may keep this share of what a spare may, since it has its checkpoints to keep too.
  static constexpr std::size_t kRanksToASpare = 6;

  ReplayRecord(ImageMemory& memory, std::size_t spares_bound);

  void begin(Sequence base, Rank self, const std::vector<Rank>& kept);
  // For a newcomer, which makes the blocks again as it goes.
  void adopt(std::vector<CallInRecord> calls, Rank self, Digests own);
  void forget() noexcept;  // It is then empty, and not spoilt.
  void spoil(std::string_view cause) noexcept;
  const std::string& why_spoilt() const { return why_spoilt_; }

  std::uint64_t digest_of(const engine::CollectiveArgs& call,
                          std::span<const std::byte> input) const;
  // These two are for a call as it is issued. Beyond its bound, the record is spoilt.
  void keep_blocks(const engine::CollectiveArgs& call, std::span<const std::byte> input,
                   const client::CommStatus& world);
  void open(CallInRecord call, std::uint64_t digest);
  // Returns false unless it is of the oldest open call.
  bool commit(const engine::Finished& success);
  void add_timestep(Sequence call);
  void count_timestep();                   // For a newcomer, whose record has it already.
  RecordSpace space_for_timestep() const;  // For another like the last.

  const std::vector<CallInRecord>& calls() const { return calls_; }
  const SentBlocks& sent() const { return sent_; }
  std::size_t count_digests() const;
  // Null unless it has all of them.
  const Digests* digests_of(Rank rank) const;
  void keep_digests(Rank rank, Digests digests) { digests_[rank] = std::move(digests); }
  void keep_digests_only_of(const std::vector<Rank>& kept);

 private:
  struct Room {
    std::size_t bound = 0;
    std::size_t used = 0;
    std::size_t used_before_timestep = 0;

    RecordSpace space() const {
      const std::size_t of_timestep = used - used_before_timestep;
      if (of_timestep > bound) return RecordSpace::not_even_then;
      if (used + of_timestep > bound) return RecordSpace::only_after_a_save;
      return used + 2 * of_timestep > bound ? RecordSpace::for_only_one : RecordSpace::enough;
    }
  };

  ImageMemory& memory_;
  std::string why_spoilt_;
  Rank self_ = 0;
  std::vector<CallInRecord> calls_;
  std::deque<std::pair<CallInRecord, std::uint64_t>> open_;
  std::map<Rank, Digests> digests_;
  SentBlocks sent_{memory_};
  Room heard_;  // On each spare.
  Room own_;
  Room received_;  // The blocks that a newcomer would fetch, which may be every other rank's.
};

}  // namespace gridcast::checkpoint
