#include "client/call_buffers.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/exact_sum.hpp"
#include "engine/roles.hpp"
#include "fabric/payload.hpp"

namespace gridcast::client {
namespace {

ScratchBuffer at_least(std::size_t size, ScratchBuffer spare) {
  if (spare.size >= size) return spare;
  spare = {};
  return {std::make_unique_for_overwrite<std::byte[]>(size), size};
}

// A custom operation may count on its operands being as well aligned as the caller's.
constexpr std::size_t kAlignment = 64;

std::size_t aligned(std::size_t size) { return (size + kAlignment - 1) / kAlignment * kAlignment; }

void round_into(std::span<std::byte> totals, std::span<const std::byte> exact_sums) {
  for (std::size_t at = 0; at < totals.size() / sizeof(double); ++at) {
    base::ExactSum sum;
    std::memcpy(&sum, &exact_sums[at * sizeof sum], sizeof sum);
    const double total = sum.rounded();
    std::memcpy(&totals[at * sizeof total], &total, sizeof total);
  }
}

}  // namespace

std::span<std::byte> overlap(std::span<const std::byte> input, std::span<std::byte> output) {
  const auto in = reinterpret_cast<engine::Address>(input.data());
  const auto out = reinterpret_cast<engine::Address>(output.data());
  const engine::Address begin = std::max(in, out);
  const engine::Address end = std::min(in + input.size(), out + output.size());
  if (begin >= end) return {};
  return output.subspan(begin - out, end - begin);
}

bool zeroing_would_change(std::span<const std::byte> input, std::span<std::byte> output) {
  if (overlap(input, output).size() == output.size()) return false;
  return output.front() != std::byte{} ||
         std::memcmp(output.data(), output.data() + 1, output.size() - 1) != 0;
}

bool is_allocated(std::span<const std::byte> bytes, const LibraryBuffer* owner) {
  return bytes.empty() || (owner != nullptr && owner->holds(bytes) &&
                           dynamic_cast<const ResultView*>(owner) == nullptr);
}

CallBuffers::CallBuffers(std::span<const std::byte> input, std::span<std::byte> output)
    : input_(input),
      output_(output),
      shared_(overlap(input, output)),
      node_input_(input),
      node_output_(output) {}

CallBuffers::CallBuffers(Collective collective, std::span<const std::byte> input,
                         std::span<std::byte> output,
                         const std::function<ScratchBuffer()>& take_spare, bool copies_lazily)
    : CallBuffers(input, output) {
  if (shared_.empty()) return;
  const std::size_t size = std::min(input.size(), output.size());
  scratch_ = at_least(size, take_spare());
  const std::span stand_in(scratch_.bytes.get(), size);
  if (output.size() < input.size()) {
    node_output_ = stand_in;
    if (engine::may_leave_gaps(collective)) fabric::copy_bytes(output, stand_in.data());
    return;
  }
  node_input_ = stand_in;
  copy_ = std::make_unique<engine::InputCopy>(input, stand_in.data());
  copy_is_lazy_ = copies_lazily;
  if (!copies_lazily) copy_->before_access(reinterpret_cast<engine::Address>(input.data()), size);
}

CallBuffers CallBuffers::copied(Collective collective, std::span<const std::byte> input,
                                std::span<std::byte> output, bool keeps_output,
                                ScratchBuffer spare) {
  CallBuffers buffers(input, output);
  if (keeps_output) buffers.to_restore_.emplace();
  const std::size_t input_room = aligned(input.size());
  buffers.scratch_ = at_least(room_to_copy(input, output), std::move(spare));
  std::byte* start = buffers.scratch_.bytes.get();
  start += kAlignment - reinterpret_cast<engine::Address>(start) % kAlignment;
  buffers.node_input_ = {start, input.size()};
  buffers.node_output_ = {start + input_room, output.size()};
  fabric::copy_bytes(input, start);
  if (engine::may_leave_gaps(collective)) fabric::copy_bytes(output, buffers.node_output_.data());
  return buffers;
}

std::size_t CallBuffers::room_to_copy(std::span<const std::byte> input,
                                      std::span<std::byte> output) {
  return kAlignment + aligned(input.size()) + output.size();
}

CallBuffers CallBuffers::restoring(std::span<const std::byte> input, std::span<std::byte> output,
                                   const std::function<ScratchBuffer(std::size_t)>& take_spare,
                                   bool copies_lazily) {
  CallBuffers buffers(input, output);
  // If the two overlap, one copy of both also serves as the input's stand-in.
  const bool overlaps = !buffers.shared_.empty();
  const std::byte* start = overlaps && input.data() < output.data() ? input.data() : output.data();
  const std::size_t size = output.size() + (overlaps ? input.size() - buffers.shared_.size() : 0);
  buffers.scratch_ = at_least(size, take_spare(size));
  std::byte* copy = buffers.scratch_.bytes.get();
  constexpr std::size_t kShortestLazyCopy = 1 << 20;
  if (copies_lazily && !overlaps && size >= kShortestLazyCopy) {
    buffers.copy_ = std::make_unique<engine::InputCopy>(output, copy);
    buffers.copy_is_lazy_ = true;
    buffers.to_restore_.emplace();
    return buffers;
  }
  fabric::copy_bytes({start, size}, copy);
  if (overlaps) buffers.node_input_ = {copy + (input.data() - start), input.size()};
  buffers.to_restore_.emplace(copy + (output.data() - start), output.size());
  return buffers;
}

CallBuffers CallBuffers::summed_exactly(std::span<const std::byte> input,
                                        std::span<std::byte> output, bool keeps_output) {
  CallBuffers buffers(input, output);
  if (keeps_output) buffers.to_restore_.emplace();
  const std::size_t totals = output.size() / sizeof(double);
  const std::size_t run = input.size() / totals;
  const std::size_t size = totals * sizeof(base::ExactSum);
  buffers.scratch_ = at_least(2 * size, {});
  std::byte* const start = buffers.scratch_.bytes.get();
  for (std::size_t at = 0; at < totals; ++at) {
    const auto sum = base::ExactSum::of(input.subspan(at * run, run));
    std::memcpy(start + at * sizeof sum, &sum, sizeof sum);
  }
  buffers.node_input_ = {start, size};
  buffers.node_output_ = {start + size, size};
  buffers.holds_exact_sums_ = true;
  return buffers;
}

CallBuffers CallBuffers::filled_lazily(std::span<std::byte> input, std::span<std::byte> output,
                                       engine::InputCopy::Fill fill) {
  CallBuffers buffers(input, output);
  buffers.copy_ = std::make_unique<engine::InputCopy>(input, std::move(fill));
  buffers.needs_settling_ = false;
  buffers.copy_is_lazy_ = true;
  return buffers;
}

void CallBuffers::settle_result(bool success, std::span<const Rank> absent, int ranks) {
  std::vector<ResultView::Gap> gaps;
  if (!absent.empty() && !result_->is_shown()) {
    if (counts_.empty()) counts_.assign(ranks, 1);
    std::vector<std::size_t> ends(counts_.size());
    std::partial_sum(counts_.begin(), counts_.end(), ends.begin());
    const std::size_t unit = result_->bytes().size() / ends.back();
    for (const Rank rank : absent)
      gaps.push_back({(ends[rank] - counts_[rank]) * unit, counts_[rank] * unit});
  }
  result_->settle(success, gaps);
}

ScratchBuffer CallBuffers::settle(bool success, Endpoint& endpoint) {
  if (!needs_settling_) return {};
  if (success && holds_exact_sums_) {
    round_into(output_, node_output_);
  } else if (success) {
    if (node_output_.data() != output_.data()) fabric::copy_bytes(node_output_, output_.data());
  } else if (to_restore_) {
    if (copy_) copy_->restore(output_);
    if (!to_restore_->empty()) fabric::copy_bytes(*to_restore_, output_.data());
  } else if (shared_.empty()) {
    endpoint.zero(output_);
  } else {
    endpoint.zero({output_.data(), shared_.data()});
    endpoint.zero({shared_.data() + shared_.size(), output_.data() + output_.size()});
    if (copy_) copy_->restore(shared_);
  }
  // A node that was stopped may still have it.
  ScratchBuffer used = std::exchange(scratch_, {});
  used.is_shared = false;
  return used.bytes.use_count() == 1 ? std::move(used) : ScratchBuffer();
}

}  // namespace gridcast::client
