#include "client/call_buffers.hpp"

#include <algorithm>
#include <cstring>
#include <vector>

#include "fabric/payload.hpp"

namespace gridcast::client {
namespace {

std::span<std::byte> overlap(std::span<const std::byte> input, std::span<std::byte> output) {
  const auto in = reinterpret_cast<engine::Address>(input.data());
  const auto out = reinterpret_cast<engine::Address>(output.data());
  const engine::Address begin = std::max(in, out);
  const engine::Address end = std::min(in + input.size(), out + output.size());
  if (begin >= end) return {};
  return output.subspan(begin - out, end - begin);
}

ScratchBuffer at_least(std::size_t size, ScratchBuffer spare) {
  if (spare.size >= size) return spare;
  spare = {};
  return {std::make_unique_for_overwrite<std::byte[]>(size), size};
}

// The node does not write an absent rank's block, or a side with no neighbour.
bool may_leave_gaps(Collective collective) {
  return collective == Collective::gather || collective == Collective::allgather ||
         collective == Collective::halo;
}

// The least that two parts of a variable can have in common. Half of a complex number is a part.
// So is a substring, and a copy of a structure need not have its padding.
std::size_t unit_of(Type type) {
  if (type == Type::f64 || type == Type::i64 || type == Type::c128) return 8;
  return type == Type::f32 || type == Type::i32 || type == Type::c64 ? 4 : 1;
}

}  // namespace

bool may_be_copies_of_one(std::span<const std::byte> first, std::span<const std::byte> second,
                          Type type) noexcept try {
  if (first.size() > second.size()) std::swap(first, second);
  if (first.empty()) return false;
  // A search takes far longer than a call, and would make this rank late for the next one.
  constexpr std::size_t kLongestSearch = 1 << 20;
  if (second.size() > kLongestSearch) return true;
  const std::size_t unit = unit_of(type);
  // A hash table of the values in `first`, in which 0 marks a free slot.
  std::vector<std::uint64_t> table(unit == 1 ? 1024 : first.size() / unit * 3 / 2 + 1);
  const auto value_at = [&](const std::byte& start) {
    std::uint64_t value = 0;
    std::memcpy(&value, &start, unit);
    return value;
  };
  const auto slot_for = [&](std::uint64_t value) -> std::uint64_t& {
    const std::uint64_t mixed = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
    std::size_t at = (mixed ^ mixed >> 32) % table.size();
    while (table[at] != 0 && table[at] != value) at = (at + 1) % table.size();
    return table[at];
  };
  for (std::size_t at = 0; at + unit <= first.size(); at += unit) {
    const std::uint64_t value = value_at(first[at]);
    slot_for(value) = value;
  }
  for (std::size_t at = 0; at + unit <= second.size(); at += unit) {
    if (slot_for(value_at(second[at])) != 0) return true;
  }
  return false;
} catch (const std::bad_alloc&) {
  return true;
}

CallBuffers::CallBuffers(std::span<const std::byte> input, std::span<std::byte> output)
    : input_(input),
      output_(output),
      shared_(overlap(input, output)),
      node_input_(input),
      node_output_(output) {}

CallBuffers::CallBuffers(std::span<const std::byte> input, std::span<std::byte> output,
                         const std::function<ScratchBuffer()>& take_spare, bool hosts_node)
    : CallBuffers(input, output) {
  if (shared_.empty()) return;
  const std::size_t size = std::min(input.size(), output.size());
  scratch_ = at_least(size, take_spare());
  const std::span stand_in(scratch_.bytes.get(), size);
  // Such an output is one block, all of which the node writes.
  if (output.size() < input.size()) {
    node_output_ = stand_in;
    return;
  }
  node_input_ = stand_in;
  copy_ = std::make_unique<engine::InputCopy>(input, stand_in.data());
  copy_is_lazy_ = hosts_node;
  if (!hosts_node) copy_->before_access(reinterpret_cast<engine::Address>(input.data()), size);
}

CallBuffers CallBuffers::copied(Collective collective, std::span<const std::byte> input,
                                std::span<std::byte> output, ScratchBuffer spare) {
  CallBuffers buffers(input, output);
  // A custom operation may count on its operands being as well aligned as the caller's.
  constexpr std::size_t kAlignment = 64;
  const std::size_t input_room = (input.size() + kAlignment - 1) / kAlignment * kAlignment;
  buffers.scratch_ = at_least(kAlignment + input_room + output.size(), std::move(spare));
  std::byte* start = buffers.scratch_.bytes.get();
  start += kAlignment - reinterpret_cast<engine::Address>(start) % kAlignment;
  buffers.node_input_ = {start, input.size()};
  buffers.node_output_ = {start + input_room, output.size()};
  fabric::copy_bytes(input, start);
  if (may_leave_gaps(collective)) fabric::copy_bytes(output, buffers.node_output_.data());
  return buffers;
}

void CallBuffers::allow_for_packing(Type type, const std::function<ScratchBuffer()>& take_spare) {
  // Two copies never overlap, and zeros do no harm to zeros.
  if (input_.empty() || output_.empty() || !shared_.empty()) return;
  if (node_output_.data() == output_.data()) {
    const bool is_uniform =
        std::memcmp(output_.data(), output_.data() + 1, output_.size() - 1) == 0;
    if (is_uniform && output_.front() == std::byte{}) return;
    scratch_ = at_least(output_.size(), take_spare());
    fabric::copy_bytes(output_, scratch_.bytes.get());
  }
  packed_type_ = type;
}

// What the output held before the call.
std::span<const std::byte> CallBuffers::earlier_output() const {
  return node_output_.data() == output_.data() ? std::span(scratch_.bytes.get(), output_.size())
                                               : output_;
}

ScratchBuffer CallBuffers::settle(bool success, Endpoint& endpoint) {
  if (success) {
    if (node_output_.data() != output_.data()) fabric::copy_bytes(node_output_, output_.data());
  } else if (packed_type_ && may_be_copies_of_one(node_input_, earlier_output(), *packed_type_)) {
    if (node_output_.data() == output_.data()) fabric::copy_bytes(earlier_output(), output_.data());
  } else if (shared_.empty()) {
    endpoint.zero(output_);
  } else {
    endpoint.zero({output_.data(), shared_.data()});
    endpoint.zero({shared_.data() + shared_.size(), output_.data() + output_.size()});
    if (copy_) copy_->restore(shared_);
  }
  return std::move(scratch_);
}

}  // namespace gridcast::client
