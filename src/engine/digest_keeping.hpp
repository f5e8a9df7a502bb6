// Takes each rank's digest of a recorded call to its keeper's node (replay.hpp).
//
//   digest   from the rank's node, as soon as it is whole. `check` is the digest, and `tag` the
//            rank.
//
// A rank reads its input for the digest before it calls, and nothing moves meanwhile. So a long sum
// of a node's ranks leaves that to the moves that read the input anyway (staging.hpp). The node
// then completes the digest, and the rank has it with the outcome.
//
// In a batch only fences have an attempt, so a digest there covers the batch's earlier calls too.
//
// Invariants:
//
// 1. A node is not prepared until it has the digests that its ranks keep. So whatever commits, even
//    by a verdict that leaves a rank out, that rank's digest is with its keeper.
// 2. Nor is it prepared until its ranks' own are whole. So a rank has its digest even of a call
// that
//    commits by a verdict that leaves its keeper out.
// 3. They belong to the attempt. Under the next map they go anew, maybe from another life.
#pragma once

#include "engine/buffers.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

std::uint64_t with_input(std::uint64_t digest, std::uint64_t checksum_of_input);

class DigestKeeping {
 public:
  // It does nothing unless the calls are recorded.
  void begin(const Waves& waves, std::span<const LocalCall> calls);
  void on_packet(const fabric::Packet& packet);
  bool lacks_inputs() const { return !incomplete_.empty(); }
  void add_inputs(const Waves& waves, Buffers& buffers);
  bool has_all() const { return missing_ == 0 && !lacks_inputs(); }
  // The rank's own comes first, if it lacked the input.
  KeptDigests kept_by(Slot slot) const;

 private:
  struct Kept {
    Slot by = 0;
    Rank rank = 0;
    std::optional<std::uint64_t> digest;
  };

  struct Own {
    Slot slot = 0;
    Rank rank = 0;
    std::uint64_t digest = 0;
  };

  void send(const Waves& waves, const Own& own);
  void keep(Rank rank, std::uint64_t digest);

  std::vector<Own> incomplete_;
  std::vector<Own> completed_;
  std::vector<Kept> kept_;
  std::size_t missing_ = 0;
};

}  // namespace gridcast::engine
