// What a node's processes share from the start. It is the first block of the leader's SharedHeap.
#pragma once

#include "engine/commands.hpp"
#include "os/bell.hpp"
#include "os/life_sign.hpp"
#include "runtime/shared_heap.hpp"

namespace gridcast::runtime {

// Words that different processes write lie this far apart.
inline constexpr std::size_t kApart = 128;

using StageId = std::uint64_t;  // See stage_sheet.hpp. None is 0.

struct NodeBoard {
  struct Seat {
    alignas(kApart) os::Bell bell;  // For the rank's messages and moves.
    // Whether a thread of the rank waits for its calls, and so needs only the bell to be rung.
    alignas(kApart) std::atomic<bool> is_attended = false;
    std::atomic<StageId> at_work_on = 0;
    alignas(kApart) os::LifeSign life;
    HeapOffset messages = 0;  // Where the node's queue for the rank begins.
  };

  static std::size_t bytes_for(engine::Slot slots) {
    return sizeof(NodeBoard) + slots * sizeof(Seat);
  }
  Seat& seat(engine::Slot slot) { return reinterpret_cast<Seat*>(this + 1)[slot]; }

  alignas(kApart) os::Bell bell;  // The node's, which sleeps in its poller.
  std::uint64_t clock = 0;        // The leader's os::clock_identity().
  std::uint64_t ipc = 0;          // And its ipc_identity().
  bool ranks_may_spin = false;
  std::atomic<bool> first_rank_is_local = false;             // It is in a second process.
  HeapOffset meeting_room = 0;                               // 0 if there is none.
  HeapOffset shared_choice = 0;                              // Likewise.
  HeapOffset mail_rings = 0;                                 // Likewise.
  alignas(kApart) std::atomic<bool> moves_are_done = false;  // Some that the node waits for.
};

}  // namespace gridcast::runtime
