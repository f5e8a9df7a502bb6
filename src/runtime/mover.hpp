// Makes the moves of one station (see stage_sheet.hpp), and wakes whoever waits for them.
#pragma once

#include "base/block_checksum.hpp"
#include "runtime/stage_sheet.hpp"

namespace gridcast::runtime {

// A process's way to the rest of its node.
struct NodeReach {
  HeapView& heap;
  NodeBoard& board;
  const os::Descriptor* wake_fd = nullptr;  // Null in the node's own process.

  void ring_node() const;
};

class Mover {
 public:
  struct Call {
    Type type = Type::byte;
    Op op = Op::sum;
    std::size_t output_size = 0;
    engine::InputCopy* input_copy = nullptr;
    std::span<const std::byte> to_checksum;
  };

  // The input, if the call's digest lacks it. The call's addresses are this process's.
  static std::span<const std::byte> to_checksum(const engine::CollectiveArgs& call);

  // This does not yet look at the sheet.
  Mover(const NodeReach& node, StageSheet& sheet, std::size_t place, Call call)
      : node_(node), sheet_(sheet), place_(place), call_(call), checksum_(call.to_checksum) {}

  // Both only while the stage is known to be open. The second does a bounded amount, and needs
  // os::StandardArithmetic.
  bool has_work() const { return can_move_in() || can_move_out(); }
  void work();

 private:
  Station& station() const { return sheet_.station(place_); }
  bool can_move_in() const;
  bool can_move_out() const;
  std::size_t move_in();
  std::size_t move_out();
  void make(const Move& move, std::size_t from, std::size_t size);
  void add_to_checksum(engine::Address address, std::size_t size);
  void wake_next();
  void tell_node();

  const NodeReach& node_;
  StageSheet& sheet_;
  std::size_t place_;
  Call call_;
  base::BlockChecksum checksum_;
  std::uint64_t moves_in_ = 0;
  std::uint64_t moves_out_ = 0;
  std::uint64_t bytes_in_ = 0;
  std::size_t part_in_ = 0;  // Of the inward move that is under way.
};

}  // namespace gridcast::runtime
