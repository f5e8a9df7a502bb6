// Shows a plan the buffers of all a node's ranks as one input and one output.
#pragma once

#include "engine/long_work.hpp"
#include "engine/rank_map.hpp"

namespace gridcast::engine {

class HeardResult;
struct MessageLayout;

// In the plan's vector, blocks lie in the order of their nodes, and absent ranks have none.
class Buffers {
 public:
  static constexpr Rank kListener = -1;  // As a call's rank: its output is the whole result.

  // The calls agree, and are in rank order. Their root is live.
  Buffers(const RankMap& rank_map, std::span<const LocalCall> calls, Memory& memory);
  // For an exchange or an all-to-all.
  Buffers(const MessageLayout& layout, std::shared_ptr<const plan::Trades> trades,
          std::span<const LocalCall> calls, Host& host);
  // For a listener that is sent the result in an exchange.
  Buffers(const LocalCall& call, std::shared_ptr<const plan::Trades> trades, NodeId listener,
          HeardResult& result);
  // For one end of a message's body.
  Buffers(const LocalCall& call, Memory& memory);
  // Bytes of the node's own, which are both the input and the output.
  Buffers(std::span<std::byte> bytes, LocalMemory& memory);
  Buffers(Buffers&&) = default;
  ~Buffers();

  bool are_the_nodes_own() const { return first_.issue == nullptr; }
  // Only for a collective.
  const plan::Problem& problem() const { return *problem_; }
  const std::shared_ptr<const plan::Problem>& shared_problem() const { return problem_; }

  void take_input_from(std::shared_ptr<HeardResult> heard) { heard_input_ = std::move(heard); }
  // For a reduction, the inputs of the node's ranks, combined in rank order.
  Payload read_input(plan::Range range);
  Payload read_output(plan::Range range);
  void write_output(std::size_t offset, const Payload& payload);
  // See Memory::decode_to_output(). It can only if the range is in one piece of one rank's buffer.
  Payload decode_to_output(const Payload& coded, plan::Range range);
  Payload combine(Payload left, Payload right);
  // Whether the step would run the program's own operation, which needs the next two instead.
  bool runs_custom_operation(const plan::Step& step) const;
  std::vector<Payload> read_each_input(plan::Range range);
  Combined start_combining(const Operands& operands);
  Payload join(std::span<const Payload> parts);

  // If some ranks move their own bytes, the input can only be fetched, and write_output() only
  // begins the writing. open_staging() returns whether that is so.
  bool open_staging();
  void close_staging() { staging_.reset(); }
  Staging* staging() const { return staging_.get(); }
  bool can_read_output() const { return readable_output_.has_value(); }
  // With a custom operation it gives each rank's input, and otherwise what read_input() would.
  std::vector<Combined> fetch_input(plan::Range range);
  std::size_t fetches_of_input() const;
  Combined fetch_output(plan::Range range);
  // See Staging::checksum_of_input(). Without a staging, it reads the input at once.
  std::optional<std::uint64_t> checksum_of_input(Slot slot);

  void list_working_set(base::WorkingSet& set) const;

 private:
  struct Extent {
    plan::Range range;
    Slot slot = 0;
    Address address = 0;
  };
  using Mapping = boost::container::small_vector<Extent, 1>;  // Ascending, and never overlapping.
  using Pieces = boost::container::small_vector<RankBytes, 8>;

  void note_calls(std::span<const LocalCall> calls);
  void measure_output();
  void map_vectors(std::span<const LocalCall> calls);
  void map_blocks(const RankMap& rank_map, std::span<const LocalCall> calls);
  Payload read(const Mapping& mapping, plan::Range range);
  Combined fetch(std::span<const Mapping> mappings, plan::Range range, Staging::Source source);
  Pieces pieces_of(std::span<const Mapping> mappings, plan::Range range);
  bool is_staged(Slot slot) const;
  void clear_gaps();
  void before_access(Slot slot, Address address, std::size_t size);

  Memory& memory_;
  LocalCall first_;
  std::shared_ptr<const plan::Problem> problem_;
  std::vector<Mapping> inputs_;
  std::shared_ptr<HeardResult> heard_input_;  // In place of those.
  std::vector<Mapping> outputs_;
  std::size_t output_size_ = 0;  // Of the first.
  std::vector<std::pair<Slot, InputCopy*>> input_copies_;
  std::vector<LocalCall> staged_calls_;  // All the calls, if any has a loan.
  std::vector<RankBytes> gaps_;          // See CollectiveArgs::clears_gaps.
  std::unique_ptr<Staging> staging_;
  std::optional<std::size_t> readable_output_ = 0;
  std::optional<LongWork> work_;  // Only for messages, whose mappings may be long.
};

}  // namespace gridcast::engine
