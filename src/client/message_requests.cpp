// The public calls for messages.
#include "client/checked_call.hpp"
#include "client/pending_message.hpp"
#include "client/session.hpp"
#include "gridcast/message_queue.hpp"
#include "gridcast/wait_alone.hpp"

namespace gridcast {
namespace {

using client::Access;
using client::CallStyle;
using client::CommHandle;
using client::PendingMessage;

enum class Waits : bool { no, yes };

// Memory that the library has allocated outlasts the message, and so needs no copy.
bool keep_if_allocated(PendingMessage& message) {
  const auto bytes = message.is_send() ? message.buffers.input() : message.buffers.output();
  const auto owner = message.session->library_buffer_under(bytes);
  if (!client::is_allocated(bytes, owner.get()) || !owner) return false;
  message.buffers.keep({owner, owner});
  return true;
}

template <class Spell>
Request begin(const std::shared_ptr<CommHandle>& handle, const auto& call, Rank peer, Waits waits,
              Spell spell) {
  auto message = std::make_shared<PendingMessage>();
  const client::CommIdentity& communicator = handle->identity();
  message->session = handle->session;
  message->status = handle->status;
  message->handle = handle;
  message->report.identity = handle->status->identity;
  message->report.peer = peer;
  message->is_awaited = waits == Waits::yes;
  spell(*message);
  message->is_zero_copy = keep_if_allocated(*message) || call.zero_copy || handle->zero_copy ||
                          !handle->session->can_copy_buffers();
  if (waits == Waits::no) {
    message->style =
        message->is_zero_copy ? CallStyle::zero_copy_request : CallStyle::copying_request;
  }
  std::string refusal = call.refusal;
  if (refusal.empty() && (peer != any_rank || message->is_send())) {
    try {
      client::check_rank(peer, "rank", communicator);
      message->peer = communicator.world_rank(peer);
    } catch (const std::invalid_argument& error) {
      refusal = error.what();
    }
  }
  handle->session->begin_message(*message, refusal);
  return Access::request(std::move(message));
}

Request begin_send(const std::shared_ptr<CommHandle>& handle, const SendCall& call, Waits waits,
                   void* label = nullptr) {
  return begin(handle, call, call.to, waits, [&](PendingMessage& send) {
    send.label = label;
    send.report.collective = Collective::send;
    send.report.tag = call.tag;
    send.report.note = call.note;
    send.report.bytes = call.data.size();
    send.buffers = {call.data, {}};
    send.waits_for_match = call.waits_for_match;
  });
}

Request begin_receive(const std::shared_ptr<CommHandle>& handle, const ReceiveCall& call,
                      Waits waits, void* label = nullptr) {
  return begin(handle, call, call.from, waits, [&](PendingMessage& receive) {
    receive.label = label;
    receive.report.collective = Collective::receive;
    receive.tags = call.tags;
    receive.only_probes = call.only_probes;
    receive.keeps_room = call.keeps_room;
    if (!call.only_probes) receive.buffers = {{}, call.room};
  });
}

}  // namespace

Outcome Communicator::send(const SendCall& call) {
  return begin_send(handle_, call, Waits::yes).wait();
}

Outcome Communicator::receive(const ReceiveCall& call) {
  return begin_receive(handle_, call, Waits::yes).wait();
}

Request Communicator::start_send(const SendCall& call) {
  return begin_send(handle_, call, Waits::no);
}

Request Communicator::start_receive(const ReceiveCall& call) {
  return begin_receive(handle_, call, Waits::no);
}

std::optional<Outcome> Communicator::try_probe(Rank from, Tags tags) {
  Request probe = start_receive({.from = from, .tags = tags, .only_probes = true});
  return probe.test();
}

Request MessageQueue::start(Communicator& communicator, const SendCall& call, void* label) {
  return begin_send(Access::shared_handle(communicator), call, Waits::no, label);
}

Request MessageQueue::start(Communicator& communicator, const ReceiveCall& call, void* label) {
  return begin_receive(Access::shared_handle(communicator), call, Waits::no, label);
}

bool MessageQueue::take(const Communicator& world, std::vector<void*>& ended,
                        std::chrono::nanoseconds timeout,
                        std::span<const Communicator* const> watched) {
  return Access::handle(world).session->take_ended_messages(ended, watched, timeout);
}

std::optional<Outcome> wait_alone_for(Request& request, std::chrono::nanoseconds slice) {
  client::PendingCall& pending = Access::pending(request);
  if (!client::is_message(pending.report.collective)) return request.wait_for(slice);
  bool& is_only_call = static_cast<PendingMessage&>(pending).is_only_call;
  is_only_call = true;
  std::optional<Outcome> outcome = request.wait_for(slice);
  is_only_call = false;
  return outcome;
}

}  // namespace gridcast
