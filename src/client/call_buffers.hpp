// Gives the node an input and an output that never overlap, whatever the caller's do. The input
// then stays whole, so that an aborted call can run again and a failed one leaves it as it was.
#pragma once

#include "client/endpoint.hpp"
#include "engine/input_copy.hpp"

namespace gridcast::client {

// The bytes of the output that are also input.
std::span<std::byte> overlap(std::span<const std::byte> input, std::span<std::byte> output);
// Whether a failure's zeroing might change the output. It spares the bytes that are also input.
bool zeroing_would_change(std::span<const std::byte> input, std::span<std::byte> output);

// Whether they lie in what allocate() gave, if they are any. `owner` is the buffer under them.
bool is_allocated(std::span<const std::byte> bytes, const LibraryBuffer* owner);

// Of two buffers that overlap, the smaller gets a stand-in.
class CallBuffers {
 public:
  CallBuffers() = default;
  // For a refused call, whose buffers the node never sees. It needs no stand-in.
  CallBuffers(std::span<const std::byte> input, std::span<std::byte> output);
  // If `copies_lazily`, the driver is left to fill the input's stand-in, as the data moves.
  CallBuffers(Collective collective, std::span<const std::byte> input, std::span<std::byte> output,
              const std::function<ScratchBuffer()>& take_spare, bool copies_lazily);

  // For a request: both get stand-ins, so that only this and settle() touch the caller's. Its
  // program runs on meanwhile, and an exception or a return may free them before the request.
  static CallBuffers copied(Collective collective, std::span<const std::byte> input,
                            std::span<std::byte> output, bool keeps_output, ScratchBuffer spare);
  static std::size_t room_to_copy(std::span<const std::byte> input, std::span<std::byte> output);

  // The node writes the caller's output, and a failure puts back a copy of what it held.
  static CallBuffers restoring(std::span<const std::byte> input, std::span<std::byte> output,
                               const std::function<ScratchBuffer(std::size_t)>& take_spare,
                               bool copies_lazily);

  // The node gets a base::ExactSum of each run of the input, and settle() rounds what it gives
  // back.
  static CallBuffers summed_exactly(std::span<const std::byte> input, std::span<std::byte> output,
                                    bool keeps_output);

  // The driver has `fill` make the input, as the data moves. Both buffers are the library's own, so
  // a failure does not zero the output.
  static CallBuffers filled_lazily(std::span<std::byte> input, std::span<std::byte> output,
                                   engine::InputCopy::Fill fill);

  // For buffers that were made with no output.
  // `counts` are those of an uneven allgather.
  void name_result(std::shared_ptr<ResultView> result, std::span<const std::size_t> counts = {}) {
    result_ = std::move(result);
    if (result_) counts_.assign(counts.begin(), counts.end());
  }
  // Of the input and the output, where they are the library's.
  using Owners = decltype(Loan::owners);
  void keep(Owners owners) { owners_ = std::move(owners); }

  bool empty() const { return input_.empty() && output().empty(); }
  bool names_result() const { return result_ != nullptr; }
  std::span<const std::byte> input() const { return input_; }
  std::span<std::byte> output() const { return result_ ? result_->bytes() : output_; }
  std::span<const std::byte> node_input() const { return node_input_; }
  std::span<std::byte> node_output() const {
    return result_ ? result_->node_output() : node_output_;
  }
  const Owners& owners() const { return owners_; }
  std::shared_ptr<std::byte[]> shared_copies() const {
    return scratch_.is_shared ? scratch_.bytes : nullptr;
  }
  engine::InputCopy* unfinished_copy() const { return copy_is_lazy_ ? copy_.get() : nullptr; }

  // Leaves the caller's buffers as the outcome promises, and gives back the stand-in's memory.
  ScratchBuffer settle(bool success, Endpoint& endpoint);
  // As soon as there is an outcome, whether or not the program ever asks for it.
  // Of the `ranks`, the `absent` have blocks in it that the call has not written.
  void settle_result(bool success, std::span<const Rank> absent, int ranks);

 private:
  std::span<const std::byte> input_;
  std::span<std::byte> output_;
  std::span<std::byte> shared_;  // The bytes of the output that are also input.
  std::span<const std::byte> node_input_;
  std::span<std::byte> node_output_;
  std::shared_ptr<ResultView> result_;
  std::vector<std::size_t> counts_;
  Owners owners_;
  ScratchBuffer scratch_;
  std::unique_ptr<engine::InputCopy> copy_;
  bool copy_is_lazy_ = false;
  bool holds_exact_sums_ = false;
  bool needs_settling_ = true;
  // Set if a failure leaves the output as it was. Empty if the node never writes there, or `copy_`
  // has what it wrote over.
  std::optional<std::span<const std::byte>> to_restore_;
};

}  // namespace gridcast::client
