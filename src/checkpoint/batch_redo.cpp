#include "checkpoint/batch_redo.hpp"

#include <fmt/format.h>

#include "checkpoint/checkpoint_store.hpp"

namespace gridcast::checkpoint {

Redo::Redo(engine::CollectiveArgs call, engine::BatchPlace place, std::span<const std::byte> input,
           std::size_t output_size, std::vector<PeerBlock> received, ImageMemory& memory)
    : memory_(&memory),
      call_(std::move(call)),
      input_(input.empty() ? nullptr : memory.allocate(input.size())),
      input_size_(input.size()),
      output_size_(output_size),
      received_(std::move(received)) {
  if (!input.empty()) memory.copy(input, input_.get());
  call_.place = place;
  call_.is_redo = true;
  call_.input = client::address_of(input_.get());
  call_.input_copy = nullptr;
}

std::size_t Redo::bytes_to_keep(const engine::CollectiveArgs& call, std::size_t input_size) {
  return sizeof(Redo) + input_size + std::span(call.counts).size_bytes() +
         std::span(call.sends).size_bytes() + 2 * std::span(call.receives).size_bytes();
}

std::uint64_t Redo::checksum_of(std::span<const std::byte> output) const {
  std::uint64_t checksum = 0;
  for (const auto& [peer, offset, size] : received_)
    checksum = base::checksum_of_numbers(checksum, memory_->checksum(output.subspan(offset, size)));
  return checksum;
}

Request Redo::post(CommHandle& side, std::span<std::byte> output) const {
  return client::post(side, {}, [&](PendingCall& pending) {
    pending.part_of = Collective::restore;
    pending.buffers = CallBuffers({input_.get(), input_size_}, output);
    engine::CollectiveArgs call = call_;
    call.output = client::address_of(output.data());
    return call;
  });
}

// A further takeover or the era's end fails the open redo, and then nothing is left to do here.
StepSequence redo_open_batch(CommHandle& side) {
  CheckpointStore& store = CheckpointStore::of(side);
  Session& session = *side.session;
  ReplayRecord& record = store.replay.record;
  std::string objection;
  for (engine::BatchPlace from = 0; objection.empty();) {
    std::optional<Redo> redo;
    session.under_lock([&] { redo = record.first_to_redo(from); });
    if (!redo) break;
    from = redo->place() + 1;
    const std::shared_ptr<std::byte[]> room =
        redo->output_size() > 0 ? store.settings.record_memory->allocate(redo->output_size())
                                : nullptr;
    const std::span output(room.get(), redo->output_size());
    Request request = redo->post(side, output);
    Outcome outcome = co_await request;
    if (failed(outcome)) co_return outcome;
    if (redo->has_same_result(output)) {
      session.under_lock([&] { record.note_redone(redo->place()); });
    } else {
      objection = fmt::format(
          "a newcomer differs in call {} of the open batch: rank {} had got another result",
          redo->place(), side.identity().rank);
    }
  }
  if (!objection.empty()) session.spoil_record(objection);
  session.end_redo(*side.status, objection);
  co_return Outcome();
}

}  // namespace gridcast::checkpoint
