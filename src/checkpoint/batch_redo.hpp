// A survivor's part in a batch that begins again after a takeover (engine/comm_state_replay.cpp).
//
// Its program has had results since the batch's last fence, some of them made of the dead rank's
// inputs. The rank makes those calls again, unseen, from copies of its own inputs. The newcomer's
// program makes them too. If each result is the same again, the survivor's state is what it would
// have been with the newcomer in the batch all along. If not, all go back.
#pragma once

#include "checkpoint/blocks.hpp"
#include "checkpoint/image_memory.hpp"
#include "checkpoint/step_sequence.hpp"

namespace gridcast::checkpoint {

// What it takes to make one call of a batch again.
class Redo {
 public:
  Redo(engine::CollectiveArgs call, engine::BatchPlace place, std::span<const std::byte> input,
       std::size_t output_size, std::vector<PeerBlock> received, ImageMemory& memory);

  static std::size_t bytes_to_keep(const engine::CollectiveArgs& call, std::size_t input_size);
  engine::BatchPlace place() const { return call_.place.value(); }
  std::size_t output_size() const { return output_size_; }
  void note_result(std::span<const std::byte> output) { result_ = checksum_of(output); }
  bool has_same_result(std::span<const std::byte> output) const {
    return checksum_of(output) == result_;
  }
  Request post(CommHandle& side, std::span<std::byte> output) const;

 private:
  std::uint64_t checksum_of(std::span<const std::byte> output) const;

  ImageMemory* memory_;
  engine::CollectiveArgs call_;
  std::shared_ptr<std::byte[]> input_;
  std::size_t input_size_;
  std::size_t output_size_;
  std::vector<PeerBlock> received_;  // The parts of the output that other nodes' ranks decide.
  std::uint64_t result_ = 0;
};

// Once the world is free. It ends by letting the rank's open call begin, or by asking to go back.
StepSequence redo_open_batch(CommHandle& side);

}  // namespace gridcast::checkpoint
