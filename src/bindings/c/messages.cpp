#include "boundary.hpp"

namespace gridcast::c {
namespace {

static_assert(GRIDCAST_SEND == int(Collective::send) &&
              GRIDCAST_RECEIVE == int(Collective::receive) && GRIDCAST_ANY_RANK == any_rank);

// Empty if it is sound.
const char* flaw_of(const gridcast_message& message, unsigned allowed_flags) {
  if (message.refusal != nullptr && *message.refusal != '\0') return message.refusal;
  if (message.data == nullptr && message.bytes > 0) return "the buffer is NULL";
  if (message.bytes > PTRDIFF_MAX) return "a size is too large for any buffer: is it negative?";
  return (message.flags & ~allowed_flags) != 0 ? "a flag is not one for this call" : "";
}

std::span<std::byte> bytes_of(const gridcast_message& message, const std::string& refusal) {
  return {static_cast<std::byte*>(message.data), refusal.empty() ? message.bytes : 0};
}

// `run` is for when there is no place for a request.
template <class Run, class Start>
gridcast_status run_or_start(gridcast_request** request, Run run, Start start) {
  if (request == nullptr) return guarded(run);
  *request = nullptr;
  return guarded([&] {
    auto made = std::make_unique<gridcast_request>();
    made->request = start();
    *request = made.release();
  });
}

gridcast_message simple(const void* data, std::size_t bytes, int peer, std::uint64_t tag) {
  return {.data = const_cast<void*>(data), .bytes = bytes, .peer = peer, .tag = tag};
}

gridcast_message to_start(gridcast_message message, gridcast_request** request) {
  if (request == nullptr) message.refusal = "the place for the request is NULL";
  return message;
}

}  // namespace
}  // namespace gridcast::c

using namespace gridcast;
using namespace gridcast::c;

gridcast_status gridcast_send_with(gridcast_comm* comm, const gridcast_message* message,
                                   gridcast_request** request) {
  const auto call = [message] {
    const gridcast_message& given = *required(message, "the message");
    SendCall send{.to = given.peer,
                  .tag = given.tag,
                  .note = given.note,
                  .waits_for_match = (given.flags & GRIDCAST_WAITS_FOR_MATCH) != 0,
                  .zero_copy = (given.flags & GRIDCAST_ZERO_COPY) != 0,
                  .refusal = flaw_of(given, GRIDCAST_WAITS_FOR_MATCH | GRIDCAST_ZERO_COPY)};
    send.data = bytes_of(given, send.refusal);
    return send;
  };
  return run_or_start(
      request, [&] { return unwrap(comm).send(call()); },
      [&] { return unwrap(comm).start_send(call()); });
}

gridcast_status gridcast_receive_with(gridcast_comm* comm, const gridcast_message* message,
                                      gridcast_request** request) {
  const auto call = [message] {
    const gridcast_message& given = *required(message, "the message");
    ReceiveCall receive{
        .from = given.peer,
        .tags = given.tag == GRIDCAST_ANY_TAG && given.ignored == 0
                    ? any_tag
                    : Tags{given.tag, given.ignored},
        .only_probes = (given.flags & GRIDCAST_ONLY_PROBES) != 0,
        .zero_copy = (given.flags & GRIDCAST_ZERO_COPY) != 0,
        .refusal = flaw_of(given, GRIDCAST_ONLY_PROBES | GRIDCAST_ZERO_COPY | GRIDCAST_KEEPS_ROOM),
        .keeps_room = (given.flags & GRIDCAST_KEEPS_ROOM) != 0};
    receive.room = bytes_of(given, receive.refusal);
    return receive;
  };
  return run_or_start(
      request, [&] { return unwrap(comm).receive(call()); },
      [&] { return unwrap(comm).start_receive(call()); });
}

gridcast_status gridcast_send(gridcast_comm* comm, const void* data, size_t bytes, int to,
                              uint64_t tag) {
  const gridcast_message message = simple(data, bytes, to, tag);
  return gridcast_send_with(comm, &message, nullptr);
}

gridcast_status gridcast_receive(gridcast_comm* comm, void* room, size_t bytes, int from,
                                 uint64_t tag) {
  const gridcast_message message = simple(room, bytes, from, tag);
  return gridcast_receive_with(comm, &message, nullptr);
}

gridcast_status gridcast_start_send(gridcast_comm* comm, const void* data, size_t bytes, int to,
                                    uint64_t tag, gridcast_request** request) {
  const gridcast_message message = to_start(simple(data, bytes, to, tag), request);
  return gridcast_send_with(comm, &message, request);
}

gridcast_status gridcast_start_receive(gridcast_comm* comm, void* room, size_t bytes, int from,
                                       uint64_t tag, gridcast_request** request) {
  const gridcast_message message = to_start(simple(room, bytes, from, tag), request);
  return gridcast_receive_with(comm, &message, request);
}

gridcast_status gridcast_probe(gridcast_comm* comm, int from, uint64_t tag) {
  gridcast_message message = simple(nullptr, 0, from, tag);
  message.flags = GRIDCAST_ONLY_PROBES;
  return gridcast_receive_with(comm, &message, nullptr);
}

int gridcast_cancel(gridcast_request** request) try {
  if (request == nullptr || *request == nullptr || !(*request)->request.value().cancel()) return 0;
  gridcast_request_free(request);
  return 1;
} catch (const std::exception&) {
  return 0;  // A forked child's.
}

gridcast_envelope gridcast_last_envelope() {
  const std::optional<Outcome>& last = last_outcome();
  if (!last) return {.peer = GRIDCAST_ANY_RANK};
  return {.peer = last->peer(), .tag = last->tag(), .bytes = last->bytes(), .note = last->note()};
}
