// Takes each rank's digest of a recorded call to its keeper's node (replay.hpp).
//
//   digest   from the rank's node, as the attempt begins. `check` is the digest, and `tag` the
//   rank.
//
// In a batch only fences have an attempt, so a digest there covers the batch's earlier calls too.
//
// Invariants:
//
// 1. A node is not prepared until it has the digests that its ranks keep. So whatever commits, even
//    by a verdict that leaves a rank out, that rank's digest is with its keeper.
// 2. They belong to the attempt. Under the next map they go anew, maybe from another life.
#pragma once

#include "engine/waves.hpp"

namespace gridcast::engine {

class DigestKeeping {
 public:
  // It does nothing unless the calls are recorded.
  void begin(const Waves& waves, std::span<const LocalCall> calls);
  void on_packet(const fabric::Packet& packet);
  bool has_all() const { return missing_ == 0; }
  KeptDigests kept_by(Slot slot) const;

 private:
  struct Kept {
    Slot by = 0;
    Rank rank = 0;
    std::optional<std::uint64_t> digest;
  };

  void keep(Rank rank, std::uint64_t digest);

  std::vector<Kept> kept_;
  std::size_t missing_ = 0;
};

}  // namespace gridcast::engine
