// What one rank keeps so that a dead rank's timesteps can be made again. It begins at the *base*,
// the begin_timestep() that made the confirmed checkpoint, and has for each later call of the
// world:
//
//   its number, and what all ranks know of its outcome
//   this rank's digest of it, and those of the ranks whose keeper this one is
//   the blocks that this rank sent in it
//
// A batch's calls join it together, at the next fence or at the end. Only that call has digests,
// which cover the batch so far. Until then the rank can redo each (batch_redo.hpp). It keeps their
// short results too, so that those wait for no spare.
//
// It is guarded by the session's lock.
#pragma once

#include <deque>
#include <map>

#include "checkpoint/batch_redo.hpp"
#include "checkpoint/save_timer.hpp"
#include "checkpoint/sent_blocks.hpp"

namespace gridcast::checkpoint {

// The same on all ranks, but for the algorithm: a call that was redone may have had two.
struct CallInRecord {
  Sequence sequence = 0;
  std::uint64_t fingerprint = 0;
  bool begins_timestep = false;  // It then needs no digest: all ranks declared the timestep.
  bool has_digests = false;
  bool is_heard = false;  // By idle spares.
  std::string algorithm;

  auto fields() {
    return std::tie(sequence, fingerprint, begins_timestep, has_digests, is_heard, algorithm);
  }
};

// A call of the world that is about to take its number.
struct NextCall {
  NextCall(const engine::CollectiveArgs& call, const PendingCall& pending);

  const engine::CollectiveArgs& call;
  const client::CommIdentity& world;
  std::span<const std::byte> input;
  std::size_t output_size;
  Sequence sequence;
  std::optional<engine::BatchPlace> place;
  std::uint64_t fingerprint;
  std::size_t shared_bytes;  // Of a result that is no sender's block.
  bool is_kept_by_ranks;
  bool is_long_sum_of_ranks;  // Of a node's several ranks, each of which moves its own input.
};

// Of one rank: one for each call that has them.
using Digests = std::vector<std::uint64_t>;

class ReplayRecord {
 public:
  // A rank may keep this share of what a spare may, since it has its checkpoints to keep too.
  static constexpr std::size_t kRanksToASpare = 6;

  ReplayRecord(ImageMemory& memory, const SaveTiming& bounds);

  void begin(Sequence base, Rank self, const std::vector<Rank>& kept);
  // For a newcomer, which makes the blocks again as it goes.
  void adopt(std::vector<CallInRecord> calls, Rank self, Digests own);
  void forget() noexcept;  // It is then empty, and not spoilt.
  void spoil(std::string_view cause) noexcept;
  void give_memory_back() noexcept;  // For lack of it. That spoils the record too.
  const std::string& why_spoilt() const { return why_spoilt_; }

  // These three are for a call as it is issued. The first is asked once for each, in their order.
  // The second is for the one at that index of calls(), and the third for a new one, which is
  // marked as recorded. Beyond its bound, the record is spoilt.
  std::uint64_t digest_of(const NextCall& next);
  void keep_blocks(std::size_t index, const NextCall& next);
  void open(const NextCall& next);
  // In place of digest_of(), for a new call. It may leave the input to the node.
  void mark_with_digest(const NextCall& next, engine::Recorded& recorded);
  // Returns false unless it is of the oldest call that had no result.
  bool note_success(const engine::Finished& success, PendingCall& pending);
  void keep_result(std::size_t index, std::span<const std::byte> result);
  // Of the calls that have had results but have not joined, the first from that place on.
  std::optional<Redo> first_to_redo(engine::BatchPlace from) const;
  void note_redo_at_fence(const engine::Finished& success) { redone_fence_ = success.kept_digests; }
  void note_redone(engine::BatchPlace place);  // Its result was the same.
  void add_timestep(Sequence call);
  void count_timestep();  // For a newcomer, whose record has it already.
  std::int64_t timesteps() const { return timesteps_; }
  // How many it can hold, if the rest are like the last. It is 0 if not even one would fit.
  std::int64_t capacity() const;
  void note_room_of_spares(std::size_t room) {
    heard_.bound = std::min(bounds_.record_bytes, room);
  }
  std::size_t bytes_heard() const { return heard_.used; }

  const std::vector<CallInRecord>& calls() const { return calls_; }
  const SentBlocks& sent() const { return sent_; }
  std::size_t count_digests() const;
  // Null unless it has all of them.
  const Digests* digests_of(Rank rank) const;
  void keep_digests(Rank rank, Digests digests) { digests_[rank] = std::move(digests); }
  void become_keeper_of(const std::vector<Rank>& kept);

 private:
  struct Room {
    std::size_t bound = 0;
    std::size_t used = 0;
    std::size_t used_before_timestep = 0;
  };

  struct OpenCall {
    CallInRecord call;
    std::uint64_t digest = 0;
    bool lacks_input = false;  // Its outcome then has the whole digest.
    bool keeps_result = false;
    bool has_result_as_input = false;  // A broadcast's root has.
    std::optional<Redo> redo;          // Unless it is sure to commit.
    std::size_t redo_bytes = 0;
  };

  std::uint64_t digest_without_input(const NextCall& next) const;
  void commit(std::size_t calls, const engine::KeptDigests& kept_digests);
  void note_own_room();

  ImageMemory& memory_;
  SaveTiming bounds_;
  std::string why_spoilt_;
  Rank self_ = 0;
  std::vector<CallInRecord> calls_;
  std::deque<OpenCall> open_;
  std::size_t answered_ = 0;  // So many of the first of those have had their results.
  std::optional<engine::KeptDigests> redone_fence_;
  std::uint64_t last_digest_ = 0;
  std::size_t redo_bytes_ = 0;
  std::size_t most_redo_bytes_ = 0;  // Only these count as used.
  std::map<Rank, Digests> digests_;
  SentBlocks sent_{memory_};
  std::int64_t timesteps_ = 0;
  Room heard_;  // On each spare.
  Room own_;
  Room received_;  // The blocks that a newcomer would fetch, which may be every other rank's.
};

}  // namespace gridcast::checkpoint
