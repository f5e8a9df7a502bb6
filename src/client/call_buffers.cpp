#include "client/call_buffers.hpp"

#include <algorithm>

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

}  // namespace

CallBuffers::CallBuffers(std::span<const std::byte> input, std::span<std::byte> output)
    : input_(input),
      output_(output),
      shared_(overlap(input, output)),
      node_input_(input),
      node_output_(output) {}

CallBuffers::CallBuffers(std::span<const std::byte> input, std::span<std::byte> output,
                         const std::function<Scratch()>& take_spare, bool hosts_node)
    : CallBuffers(input, output) {
  if (shared_.empty()) return;
  const std::size_t size = std::min(input.size(), output.size());
  scratch_ = take_spare();
  if (scratch_.size < size) scratch_ = {std::make_unique_for_overwrite<std::byte[]>(size), size};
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

bool CallBuffers::reads_output_of(const CallBuffers& other) const {
  return !overlap(input_, other.output_).empty();
}

void CallBuffers::copy_input() {
  if (copy_) {
    return copy_->before_access(reinterpret_cast<engine::Address>(input_.data()), input_.size());
  }
  early_copy_.reset(new (std::nothrow) std::byte[input_.size()]);
  if (!early_copy_) return;
  fabric::copy_bytes(input_, early_copy_.get());
  node_input_ = {early_copy_.get(), input_.size()};
}

Scratch CallBuffers::settle(bool success, Endpoint& endpoint) {
  if (success) {
    if (node_output_.data() != output_.data()) fabric::copy_bytes(node_output_, output_.data());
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
