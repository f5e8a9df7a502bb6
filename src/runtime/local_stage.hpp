// The node's side of the local stage (see stage_sheet.hpp): it orders moves, and sees them done.
#pragma once

#include "engine/staging.hpp"
#include "runtime/local_rank_socket.hpp"
#include "runtime/mover.hpp"
#include "runtime/threaded_memory.hpp"

namespace gridcast::runtime {

// All of a node's stages, which it must outlive.
class LocalStages {
 public:
  using Announce = std::function<void(engine::Slot, const Staged&)>;

  LocalStages(SharedHeap& heap, NodeBoard& board, engine::Slot slots, ThreadedMemory& memory);

  std::unique_ptr<engine::Staging> open(std::span<const engine::LocalCall> calls, bool combines,
                                        std::size_t output_size, const Announce& announce);
  // Frees the memory of closed stages that no rank is still at work on.
  void tidy();
  // Ranks that share cores are woken for their moves only by this, when the node has nothing more
  // to send. They may take its core at once.
  void wake_movers();

 private:
  class Stage;
  struct Closed {
    StageId id = 0;
    std::shared_ptr<SharedBlock> sheet;
    std::shared_ptr<void> blocks;
  };

  std::shared_ptr<SharedBlock> take_sheet();
  void wake(engine::Slot slot);

  SharedHeap& heap_;
  NodeReach node_;
  engine::Slot slots_;
  ThreadedMemory& memory_;
  const std::size_t bundle_bytes_;
  StageId last_id_ = 0;
  std::vector<engine::Slot> to_wake_;
  std::vector<Closed> closed_;
  std::vector<std::shared_ptr<SharedBlock>> spare_sheets_;
};

}  // namespace gridcast::runtime
