#include "client/named_result.hpp"

#include <fmt/format.h>

#include "client/session.hpp"

namespace gridcast::client {
namespace {

// Empty if it may.
std::string_view why_not_named(const ResultView& result, const Call& call,
                               std::span<const std::byte> input) {
  if (call.collective != Collective::broadcast && call.collective != Collective::allreduce &&
      call.collective != Collective::allgather) {
    return "a shared result is the output only of a broadcast, an allreduce or an allgather";
  }
  if (call.output.data() != result.bytes().data() || call.output.size() != result.bytes().size())
    return "the output is part of a shared result, and must be all of it";
  if (!overlap(input, call.output).empty())
    return "a shared result is never the input of the call that writes it: give that separately";
  return {};
}

}  // namespace

std::shared_ptr<ResultView> result_under(const Call& call, Session& session) {
  return std::dynamic_pointer_cast<ResultView>(session.library_buffer_under(call.output));
}

std::shared_ptr<ResultView> take_named_result(const Call& call, CheckedCall& checked,
                                              const CommHandle& handle) {
  // A broadcast's root has no output unless it is this.
  if (checked.output.empty() && call.collective != Collective::broadcast) return nullptr;
  std::shared_ptr<ResultView> result = result_under(call, *handle.session);
  if (!result) return nullptr;
  engine::CollectiveArgs& issue = checked.issue;
  const auto refuse = [&](std::string_view why) {
    throw std::invalid_argument(fmt::format("{}: {}", name(call.collective), why));
  };
  if (const auto why = why_not_named(*result, call, checked.input); !why.empty()) refuse(why);
  if (issue.op == Op::exact) refuse("each rank rounds an exact sum, so it has no shared result");
  if (!handle.identity().holds_whole_nodes) {
    refuse(fmt::format("a shared result is for all of a node's ranks, and {} holds only some",
                       handle.identity().name));
  }
  if (checked.output.empty() && checked.input.size() != call.output.size()) {
    refuse(fmt::format("the input holds {} bytes, and the shared result {}", checked.input.size(),
                       call.output.size()));
  }
  checked.output = {};
  issue.signature = base::checksum_of_numbers(issue.signature, result->key);
  issue.shares_result = true;
  issue.clears_gaps = !result->is_shown();
  return result;
}

CallBuffers buffers_of_refusal(const Call& call, bool may_be_packed, const CommHandle& handle) {
  CallBuffers usual = refused_buffers(call, may_be_packed, handle.identity());
  std::shared_ptr<ResultView> result = result_under(call, *handle.session);
  if (!result) return usual;
  CallBuffers buffers(usual.input(), {});
  if (why_not_named(*result, call, usual.input()).empty()) buffers.name_result(std::move(result));
  return buffers;
}

}  // namespace gridcast::client
