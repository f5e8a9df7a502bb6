// One rank's steps of one replay. replay.hpp lists them, with their invariants.
#pragma once

#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

class ReplaySteps {
 public:
  static StepSequence until_remade(CommHandle& side,
                                   std::shared_ptr<const engine::TakeoverNews> news);
  static StepSequence caught_up(CommHandle& side);

 private:
  // The tally is the maximum of each word over all ranks. It has these, and then rows with a word
  // for each rank. The first row has 1 + the rank that keeps its digests, and the second the bytes
  // of its record's calls. Each newcomer has a further row, with the bytes of the blocks that the
  // rank has sent it. Last comes a word for each newcomer: whether its node has been sent its image
  // (hand_over.cpp).
  enum Word : std::uint8_t {
    digests,
    is_saving,
    is_moving,
    last_save,
    last_restore,
    takeovers,
    bytes_of_results,
    giver_of_results,
    first_row
  };
  enum Row : std::uint8_t { its_keeper, bytes_of_calls, first_newcomer };
  // One of the `records` step. Those between two ranks go in the order of messages().
  struct Message {
    enum class Kind : std::uint8_t { calls, blocks, results, digests };

    Kind kind{};
    Rank from = 0;
    Rank to = 0;
    Rank of = 0;  // Whose digests.
    std::size_t size = 0;
  };

  ReplaySteps(CommHandle& side, const engine::TakeoverNews& news);

  StepSequence tally();
  std::vector<std::uint64_t> own_tally();
  std::size_t word_of(std::size_t row, Rank rank) const { return first_row + row * ranks_ + rank; }
  Rank keeper_of(Rank rank) const {
    return static_cast<Rank>(tally_[word_of(its_keeper, rank)]) - 1;
  }
  std::vector<Rank> those_with_images_at_home() const;
  StepSequence trade_records();
  std::vector<Message> messages();
  std::vector<std::span<const std::byte>> blocks_for(Rank rank) const;
  void pack(const Message& message, std::byte* to) const;
  void take_records(const std::vector<Message>& received, const Images& bytes);
  void check_what_was_heard();

  const RankState no_state_;
  CheckpointSteps images_;
  Session& session_;
  CheckpointStore& store_;
  Replay& replay_;
  ImageMemory& memory_;
  const engine::TakeoverNews& news_;
  const Rank self_;
  const std::size_t ranks_;
  std::vector<Rank> newcomers_;  // The ranks that lack their images.
  base::Bytes calls_;            // The record's, encoded.
  std::vector<std::uint64_t> tally_;
};

}  // namespace gridcast::checkpoint
