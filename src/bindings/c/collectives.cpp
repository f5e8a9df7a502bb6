#include <utility>

#include "boundary.hpp"
#include "fortran_access.hpp"
#include "operation.hpp"
#include "shared_buffers.hpp"

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_BARRIER == int(Collective::barrier) &&
              GRIDCAST_SPLIT == int(Collective::split) && GRIDCAST_U32 == int(Type::u32) &&
              GRIDCAST_C128 == int(Type::c128) && GRIDCAST_EXACT == int(Op::exact) &&
              GRIDCAST_NORTH == int(Direction::north));

static_assert(GRIDCAST_EXCHANGE == int(Collective::exchange) &&
              GRIDCAST_ALLTOALLV == int(Collective::alltoallv));
static_assert(sizeof(gridcast_peer_count) == sizeof(PeerCount) &&
              offsetof(gridcast_peer_count, count) == offsetof(PeerCount, count));

template <class Enum>
Enum one_of(unsigned value, Enum highest, const char* what) {
  if (value <= unsigned(highest)) return Enum(value);
  throw std::invalid_argument(std::to_string(int(value)) + " is no " + what);
}

std::size_t addressable(std::size_t size) {
  if (size <= PTRDIFF_MAX) return size;
  throw std::invalid_argument("a count is too large for any buffer: is it negative?");
}

template <class Byte, class Void>
std::span<Byte> bytes_at(Void* start, std::size_t size, const char* what) {
  return {static_cast<Byte*>(size == 0 ? start : required(start, what)), addressable(size)};
}

std::span<const PeerCount> listed(const gridcast_pattern* pattern, bool sent) {
  required(pattern, "the pattern");
  const std::size_t size = sent ? pattern->send_count : pattern->receive_count;
  if (size == 0) return {};
  const auto* first = required(sent ? pattern->sends : pattern->receives, "a pattern's list");
  return {reinterpret_cast<const PeerCount*>(first), addressable(size)};
}

// The buffers come early, so that the output is zeroed if anything after them is refused.
void translate(const Communicator& communicator, const gridcast_call& call, Call& result) {
  result.collective = one_of(call.collective, Collective::alltoallv, "gridcast_collective");
  result.root = call.root;
  // An input that is wrong in any other way may be the output too.
  if (call.input == nullptr)
    result.output = bytes_at<std::byte>(call.output, call.output_bytes, "the output");
  result.input = bytes_at<const std::byte>(call.input, call.input_bytes, "the input");
  result.output = bytes_at<std::byte>(call.output, call.output_bytes, "the output");
  result.type = one_of(call.type, Type::c128, "gridcast_type");
  result.element_size = call.element_size;
  result.op = one_of(call.op, Op::exact, "gridcast_op");
  if (call.counts != nullptr) result.counts = {call.counts, std::size_t(communicator.size())};
  if (result.collective == Collective::exchange) {
    result.sends = listed(call.pattern, true);
    result.receives = listed(call.pattern, false);
    if (call.pattern->name != nullptr) result.pattern_name = call.pattern->name;
  }
  if (result.collective == Collective::alltoallv && call.receive_counts != nullptr)
    result.receive_counts = {call.receive_counts, std::size_t(communicator.size())};
  if (call.combine != nullptr) result.combine = operation_of(call);
  if (call.signature != nullptr) result.signature = call.signature;
  if (result.signature.empty() && result.op == Op::custom) {
    result.signature = signature_of(reinterpret_cast<const void*>(call.combine));
  }
}

Call translated(const Communicator& communicator, const gridcast_call* call) {
  return filled(
      {}, [&](Call& result) { translate(communicator, *required(call, "the call"), result); });
}

Call translated_with(const Communicator& communicator, const gridcast_call* call,
                     std::size_t context_bytes, unsigned flags) {
  return filled({}, [&](Call& result) {
    result.zero_copy = (flags & GRIDCAST_ZERO_COPY) != 0;
    translate(communicator, *required(call, "the call"), result);
    if (flags > (GRIDCAST_ZERO_COPY | GRIDCAST_BORROWS)) {
      throw std::invalid_argument("the flags are GRIDCAST_ZERO_COPY and GRIDCAST_BORROWS");
    }
    if (!result.runs_combine()) return;
    result.combine = owning_operation(*call, context_bytes, (flags & GRIDCAST_BORROWS) != 0);
  });
}

// With nowhere to keep a request, the call is refused, and its outcome is returned at once.
gridcast_status start(Communicator& communicator, Call call, gridcast_request** request,
                      bool may_be_packed = false) {
  std::unique_ptr<gridcast_request> made;
  call = filled(std::move(call), [&](Call& /*call*/) {
    required(request, "the place for the request");
    made = std::make_unique<gridcast_request>();
  });
  if (!made) return remember(client::FortranAccess::run(communicator, call, may_be_packed));
  made->request = client::FortranAccess::start(communicator, call, may_be_packed);
  *request = made.release();
  return remember(GRIDCAST_OK);
}

// How much of a collective's data one buffer holds.
enum class Holds {
  one,
  count,
  shared_result,  // Of `count`.
  count_at_root,
  all_blocks,
  all_blocks_at_root,
  four_sides,
  sent,
  received
};

template <class Void>
struct Buffer {
  Void* start;
  Holds holds;
};

std::size_t times(std::size_t left, std::size_t right) {
  std::size_t product = 0;
  return addressable(__builtin_mul_overflow(left, right, &product) ? SIZE_MAX : product);
}

std::size_t all_of(const std::size_t* counts, const Communicator& communicator) {
  std::size_t all = 0;
  for (Rank rank = 0; rank < communicator.size(); ++rank) {
    all = addressable(all + addressable(counts[rank]));
  }
  return all;
}

std::size_t traded(const Communicator& communicator, const gridcast_call& call, bool sent) {
  if (call.collective == GRIDCAST_ALLTOALLV)
    return all_of(required(sent ? call.counts : call.receive_counts, "a list of counts"),
                  communicator);
  std::size_t all = 0;
  for (const PeerCount& message : listed(call.pattern, sent))
    all = addressable(all + addressable(message.count));
  return all;
}

std::size_t elements(Holds holds, const Communicator& communicator, const gridcast_call& call,
                     std::size_t count) {
  const bool at_root = holds == Holds::count_at_root || holds == Holds::all_blocks_at_root;
  if (holds == Holds::one) return 1;
  if (at_root && communicator.rank() != call.root) return 0;
  if (holds == Holds::count || holds == Holds::count_at_root || holds == Holds::shared_result)
    return count;
  if (holds == Holds::four_sides) return times(count, kDirections.size());
  if (holds == Holds::sent || holds == Holds::received)
    return traded(communicator, call, holds == Holds::sent);
  if (call.counts == nullptr) return times(count, communicator.size());
  return all_of(call.counts, communicator);
}

std::size_t size_of(gridcast_type type) {
  if (one_of(type, Type::c128, "gridcast_type") == Type::byte) return 1;
  if (type == GRIDCAST_C128) return 16;
  return type == GRIDCAST_I32 || type == GRIDCAST_U32 || type == GRIDCAST_F32 ? 4 : 8;
}

gridcast_status run_sized(gridcast_comm* comm, gridcast_call call, std::size_t count,
                          Buffer<const void> input, Buffer<void> output,
                          const std::size_t* counts = nullptr) {
  return guarded([&] {
    Communicator& communicator = unwrap(comm);
    call.counts = counts;
    call.input = input.start;
    call.output = output.start;
    return communicator.run(filled({.collective = Collective(call.collective)}, [&](Call& result) {
      call.input_bytes =
          times(elements(input.holds, communicator, call, count), size_of(call.type));
      call.output_bytes =
          times(elements(output.holds, communicator, call, count), size_of(call.type));
      translate(communicator, call, result);
      if (output.holds == Holds::shared_result) require_shared_result(result);
    }));
  });
}

template <class Poll>
gridcast_status collect(gridcast_request** request, Poll poll) {
  return attempted([&] {
    gridcast_request* open = required(*required(request, "the request"), "the request");
    const std::optional<Outcome> outcome = poll(open->request.value());
    if (!outcome) return remember(GRIDCAST_PENDING);
    delete std::exchange(*request, nullptr);
    return remember(*outcome);
  });
}

}  // namespace
}  // namespace gridcast::c

using namespace gridcast;
using namespace gridcast::c;

gridcast_status gridcast_run(gridcast_comm* comm, const gridcast_call* call) {
  return guarded([&] { return unwrap(comm).run(translated(unwrap(comm), call)); });
}

gridcast_status gridcast_run_with(gridcast_comm* comm, const gridcast_call* call,
                                  size_t context_bytes, unsigned flags) {
  return guarded(
      [&] { return unwrap(comm).run(translated_with(unwrap(comm), call, context_bytes, flags)); });
}

gridcast_status gridcast_start(gridcast_comm* comm, const gridcast_call* call,
                               gridcast_request** request) {
  return gridcast_start_with(comm, call, 0, 0, request);
}

gridcast_status gridcast_start_zero_copy(gridcast_comm* comm, const gridcast_call* call,
                                         gridcast_request** request) {
  return gridcast_start_with(comm, call, 0, GRIDCAST_ZERO_COPY, request);
}

gridcast_status gridcast_start_with(gridcast_comm* comm, const gridcast_call* call,
                                    size_t context_bytes, unsigned flags,
                                    gridcast_request** request) {
  if (request != nullptr) *request = nullptr;
  return attempted([&] {
    return start(unwrap(comm), translated_with(unwrap(comm), call, context_bytes, flags), request);
  });
}

gridcast_status gridcast_refuse(gridcast_comm* comm, const gridcast_call* call, const char* reason,
                                gridcast_request** request) {
  if (request != nullptr) *request = nullptr;
  return attempted([&] {
    Call refused = filled(translated(unwrap(comm), call), [&](Call& result) {
      result.refusal = reason != nullptr && *reason != '\0' ? reason : "no reason was given";
    });
    return request ? start(unwrap(comm), std::move(refused), request)
                   : remember(unwrap(comm).run(refused));
  });
}

gridcast_status gridcast_issue_packed(gridcast_comm* comm, const gridcast_call* call, int flags,
                                      const char* refusal, gridcast_request** request) {
  if (request != nullptr) *request = nullptr;
  return attempted([&] {
    Call packed = filled(translated(unwrap(comm), call), [&](Call& result) {
      if (refusal != nullptr) result.refusal = *refusal != '\0' ? refusal : "no reason was given";
      if (refusal == nullptr && (flags & 4) != 0) require_shared_result(result);
    });
    packed.zero_copy = (flags & 1) != 0;
    // A program that was linked with an earlier module still asks for a guess.
    if ((flags & 2) != 0)
      packed.refusal = "an exact sum's input has no length: compile the program again";
    const bool has_two_buffers = packed.collective != Collective::broadcast;
    return request ? start(unwrap(comm), std::move(packed), request, has_two_buffers)
                   : remember(client::FortranAccess::run(unwrap(comm), packed, has_two_buffers));
  });
}

gridcast_status gridcast_wait(gridcast_request** request) {
  return collect(request, [](Request& open) { return open.wait(); });
}

gridcast_status gridcast_test(gridcast_request** request) {
  return collect(request, [](Request& open) { return open.test(); });
}

void gridcast_request_free(gridcast_request** request) {
  if (request != nullptr) delete std::exchange(*request, nullptr);
}

int gridcast_drop_if_overtaken(gridcast_request** request) try {
  if (request == nullptr || *request == nullptr ||
      !client::FortranAccess::is_of_ended_life((*request)->request.value())) {
    return 0;
  }
  gridcast_request_free(request);
  return 1;
} catch (const std::exception&) {
  return 0;
}

gridcast_status gridcast_barrier(gridcast_comm* comm) {
  return guarded([&] { return unwrap(comm).barrier(); });
}

gridcast_status gridcast_broadcast(gridcast_comm* comm, void* data, size_t count,
                                   gridcast_type type, int root) {
  return run_sized(comm, {GRIDCAST_BROADCAST, type, GRIDCAST_SUM, root}, count,
                   {data, Holds::count}, {data, Holds::count});
}

gridcast_status gridcast_broadcast_shared(gridcast_comm* comm, const void* data, void* result,
                                          size_t count, gridcast_type type, int root) {
  return run_sized(comm, {GRIDCAST_BROADCAST, type, GRIDCAST_SUM, root}, count,
                   {data, Holds::count_at_root}, {result, Holds::shared_result});
}

gridcast_status gridcast_scatter(gridcast_comm* comm, const void* blocks, void* mine, size_t count,
                                 gridcast_type type, int root, const size_t* counts) {
  return run_sized(comm, {GRIDCAST_SCATTER, type, GRIDCAST_SUM, root}, count,
                   {blocks, Holds::all_blocks_at_root}, {mine, Holds::count}, counts);
}

gridcast_status gridcast_gather(gridcast_comm* comm, const void* mine, void* blocks, size_t count,
                                gridcast_type type, int root, const size_t* counts) {
  return run_sized(comm, {GRIDCAST_GATHER, type, GRIDCAST_SUM, root}, count, {mine, Holds::count},
                   {blocks, Holds::all_blocks_at_root}, counts);
}

gridcast_status gridcast_allgather(gridcast_comm* comm, const void* mine, void* blocks,
                                   size_t count, gridcast_type type, const size_t* counts) {
  return run_sized(comm, {GRIDCAST_ALLGATHER, type, GRIDCAST_SUM, 0}, count, {mine, Holds::count},
                   {blocks, Holds::all_blocks}, counts);
}

gridcast_status gridcast_reduce(gridcast_comm* comm, const void* mine, void* total, size_t count,
                                gridcast_type type, gridcast_op op, int root) {
  return run_sized(comm, {GRIDCAST_REDUCE, type, op, root}, count, {mine, Holds::count},
                   {total, Holds::count_at_root});
}

gridcast_status gridcast_allreduce(gridcast_comm* comm, const void* mine, void* total, size_t count,
                                   gridcast_type type, gridcast_op op) {
  return run_sized(comm, {GRIDCAST_ALLREDUCE, type, op, 0}, count, {mine, Holds::count},
                   {total, Holds::count});
}

gridcast_status gridcast_exact_sum(gridcast_comm* comm, const double* values, size_t count,
                                   double* total) {
  return run_sized(comm, {GRIDCAST_ALLREDUCE, GRIDCAST_F64, GRIDCAST_EXACT, 0}, count,
                   {values, Holds::count}, {total, Holds::one});
}

gridcast_status gridcast_reduce_scatter(gridcast_comm* comm, const void* blocks, void* mine,
                                        size_t count, gridcast_type type, gridcast_op op,
                                        const size_t* counts) {
  return run_sized(comm, {GRIDCAST_REDUCE_SCATTER, type, op, 0}, count, {blocks, Holds::all_blocks},
                   {mine, Holds::count}, counts);
}

gridcast_status gridcast_halo(gridcast_comm* comm, const void* to_sides, void* from_sides,
                              size_t count, gridcast_type type) {
  return run_sized(comm, {GRIDCAST_HALO, type, GRIDCAST_SUM, 0}, count,
                   {to_sides, Holds::four_sides}, {from_sides, Holds::four_sides});
}

gridcast_status gridcast_exchange(gridcast_comm* comm, const gridcast_pattern* pattern,
                                  const void* to_peers, void* from_peers, gridcast_type type) {
  return run_sized(comm, {.collective = GRIDCAST_EXCHANGE, .type = type, .pattern = pattern}, 0,
                   {to_peers, Holds::sent}, {from_peers, Holds::received});
}

gridcast_status gridcast_alltoall(gridcast_comm* comm, const void* to_all, void* from_all,
                                  size_t count, gridcast_type type) {
  return run_sized(comm, {GRIDCAST_ALLTOALL, type}, count, {to_all, Holds::all_blocks},
                   {from_all, Holds::all_blocks});
}

gridcast_status gridcast_alltoallv(gridcast_comm* comm, const void* to_all,
                                   const size_t* send_counts, void* from_all,
                                   const size_t* receive_counts, gridcast_type type) {
  return run_sized(
      comm, {.collective = GRIDCAST_ALLTOALLV, .type = type, .receive_counts = receive_counts}, 0,
      {to_all, Holds::sent}, {from_all, Holds::received}, send_counts);
}
