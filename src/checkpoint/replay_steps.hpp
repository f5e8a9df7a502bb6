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
  // The tally is the maximum of each word over all ranks. It has these, and then an Entry for each
  // newcomer. It does not grow with the job, and is all that a move needs.
  enum Word : std::uint8_t {
    digests,
    is_saving,
    is_moving,
    last_save,
    last_restore,
    takeovers,
    bytes_of_results,
    giver_of_results,
    first_entry
  };
  enum Entry : std::uint8_t {
    keeper_and_calls,   // 1 + its keeper, and in the lower half the bytes of that one's calls.
    from_first_sender,  // The number of ranks from the first that has sent it blocks.
    past_last_sender,
    has_image_at_home,  // See hand_over.cpp.
    words_of_entry
  };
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
  static std::size_t word_of(std::size_t newcomer, Entry word) {
    return first_entry + newcomer * words_of_entry + word;
  }
  // These two take a newcomer's place in `newcomers_`. The second's range is empty if none has
  // sent.
  Rank keeper_of_newcomer(std::size_t newcomer) const;
  std::pair<Rank, Rank> senders_to(std::size_t newcomer) const;
  StepSequence tally_details();
  std::vector<std::uint32_t> own_details() const;
  std::vector<Rank> those_with_images_at_home() const;
  StepSequence trade_records();
  std::vector<Message> messages();
  std::vector<SentBlocks::Block> blocks_for(Rank rank) const;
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
  // What this rank had at the tally. An earlier newcomer goes on with its program meanwhile.
  std::vector<Rank> kept_digests_;
  std::vector<std::uint64_t> bytes_for_newcomers_;
  // Also a maximum. For each rank it has 1 + the keeper of its digests. Then for each newcomer, and
  // each rank in its senders_to(), it has the bytes of the blocks, as two halves.
  std::vector<std::uint32_t> details_;
};

}  // namespace gridcast::checkpoint
