// The local stage: how long buffers that only their own ranks can reach get to the links and back.
//
// The node cuts a call into moves, and writes them on a sheet in its SharedHeap. Each rank has a
// station there, with two tracks of moves that it makes in order:
//
//   inward    from its input into a block of the heap
//   outward   from a block into its output, or seldom back
//
// In a reduction the stations form a chain, in rank order. The first copies its input into the
// block, and each of the others combines its own with what is there. Each follows a stride behind
// the one before it, so all work at once, and the links meanwhile carry earlier blocks:
//
//   block    | done, and on its way | rank 2 | rank 1 | rank 0 | not begun |
//
// The node itself stands at the stations whose buffers it can reach.
//
// Invariants:
//
// 1. Only a rank touches its own buffers, and only while it holds the call to be open. So it can
//    take them back without a word to the node.
// 2. Nobody waits in a lock or a loop for another process. A rank that stops holds up only the
//    calls that need its moves.
// 3. A rank names the stage in its seat before it looks whether that is still open, and the node
//    closes it before it looks at the seats. So the node knows when no rank can touch a stage's
//    sheet or blocks any more, and only then uses them again.
// 4. A sheet's memory only ever holds sheets, so that a rank may always look at its id.
#pragma once

#include "runtime/node_board.hpp"

namespace gridcast::runtime {

struct Move {
  enum class Kind : std::uint8_t { give, combine, take };

  engine::Address address = 0;  // In the buffers of the station's rank.
  HeapOffset shared = 0;
  std::uint32_t size = 0;
  Kind kind = Kind::give;
};

struct Track {
  static constexpr std::size_t kLength = 128;

  alignas(kApart) std::atomic<std::uint64_t> ordered = 0;  // Moves so far. The node writes it.
  alignas(kApart) std::atomic<std::uint64_t> done = 0;
  alignas(kApart) std::array<Move, kLength> moves;
};

struct Station {
  engine::Slot slot = 0;
  bool is_the_nodes = false;
  alignas(kApart) std::atomic<std::uint64_t> bytes_in = 0;  // How far it has got along the chain.
  // See Staging::checksum_of_input(). It is set before the move that completes it counts as done.
  alignas(kApart) std::atomic<bool> has_checksum = false;
  std::uint64_t checksum = 0;
  Track inward;
  Track outward;
};

struct StageSheet {
  static std::size_t bytes_for(engine::Slot slots) {
    return sizeof(StageSheet) + slots * sizeof(Station);
  }
  Station& station(std::size_t place) { return reinterpret_cast<Station*>(this + 1)[place]; }

  alignas(kApart) std::atomic<StageId> id;  // 0 while it is closed.
  std::uint32_t stations;
  bool is_chain;
  alignas(kApart) std::atomic<bool> node_awaits_outward;
};

}  // namespace gridcast::runtime
