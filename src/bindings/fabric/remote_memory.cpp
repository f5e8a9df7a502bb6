#include "remote_memory.hpp"

#include <atomic>

#include "ending.hpp"
#include "gridcast/message_queue.hpp"

namespace gridcast::ofi {
namespace {

using Kind = RemoteAccess::Kind;

Tag tag_of_bytes(const RemoteAccess& access) { return 2 * access.number; }
Tag tag_of_answer(const RemoteAccess& access) { return 2 * access.number + 1; }

std::span<std::byte> memory_of(const RemoteAccess& access) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return {reinterpret_cast<std::byte*>(access.address), access.size};
}

// An atomic's values lie in the first bytes of their fields.
std::span<std::byte> operand_of(RemoteAccess& access) {
  return std::as_writable_bytes(std::span(&access.operand, 1)).first(access.size);
}

// It leaves the old value in the operand's place. Other ranks of the machine may share the memory.
template <class Word>
void apply(RemoteAccess& access) {
  const std::atomic_ref<Word> word(*reinterpret_cast<Word*>(memory_of(access).data()));
  Word operand = 0;
  Word old = 0;
  std::memcpy(&operand, &access.operand, sizeof operand);
  std::memcpy(&old, &access.expected, sizeof old);
  if (access.kind == Kind::compare_and_swap) {
    word.compare_exchange_strong(old, operand);
  } else {
    old = access.kind == Kind::add ? word.fetch_add(operand) : word.exchange(operand);
  }
  std::memcpy(&access.operand, &old, sizeof old);
}

}  // namespace

RemoteMemory::Step& RemoteMemory::add_step(const RemoteAccess& access,
                                           std::function<void(const RemoteAccess&)> then) {
  auto step = std::make_unique<Step>(Step{std::nullopt, access, std::move(then)});
  void* const label = step.get();
  return *(steps_[label] = std::move(step));
}

void RemoteMemory::send(Step& step, Communicator& on, std::span<const std::byte> bytes, Rank to,
                        Tag tag) {
  step.request = MessageQueue::start(
      on, SendCall{.data = bytes, .to = to, .tag = tag, .zero_copy = true}, &step);
}

void RemoteMemory::receive(Step& step, Communicator& on, std::span<std::byte> room, Rank from,
                           Tag tag) {
  step.request = MessageQueue::start(
      on, ReceiveCall{.room = room, .from = from, .tags = tag, .zero_copy = true}, &step);
}

void RemoteMemory::start(RemoteAccess access, std::span<std::byte> local, Rank target,
                         void* context) {
  access.number = ++last_number_;
  Step& answer = add_step(access, [this, context](const RemoteAccess& /*access*/) {
    ++ended_;
    completions_.add({{.op_context = context}});
  });
  std::span<std::byte> room = access.kind == Kind::write ? std::span<std::byte>() : local;
  if (access.kind > Kind::write && local.empty()) room = operand_of(answer.access);
  receive(answer, bodies_, room, target, tag_of_answer(access));
  Step& asking = add_step(access);
  send(asking, accesses_, std::as_bytes(std::span(&asking.access, 1)), target, 0);
  if (access.kind == Kind::write)
    send(add_step(access), bodies_, local, target, tag_of_bytes(access));
}

bool RemoteMemory::take_access() {
  const std::optional<Outcome> found = accesses_.try_probe(any_rank);
  if (!found) return false;
  require_success(*found);
  const Rank origin = found->peer();
  Step& step = add_step({}, [this, origin](const RemoteAccess& access) { serve(access, origin); });
  receive(step, accesses_, std::as_writable_bytes(std::span(&step.access, 1)), origin, 0);
  return true;
}

void RemoteMemory::serve(const RemoteAccess& access, Rank origin) {
  if (access.kind == Kind::write) {
    const auto answer = [this, origin](const RemoteAccess& written) {
      send(add_step(written), bodies_, {}, origin, tag_of_answer(written));
    };
    return receive(add_step(access, answer), bodies_, memory_of(access), origin,
                   tag_of_bytes(access));
  }
  Step& answer = add_step(access);
  if (access.kind == Kind::read)
    return send(answer, bodies_, memory_of(access), origin, tag_of_answer(access));
  access.size == sizeof(std::uint32_t) ? apply<std::uint32_t>(answer.access)
                                       : apply<std::uint64_t>(answer.access);
  send(answer, bodies_, operand_of(answer.access), origin, tag_of_answer(access));
}

bool RemoteMemory::on_ended(void* label) {
  const auto ended = steps_.extract(label);
  if (!ended) return false;
  Step& step = *ended.mapped();
  require_success(step.request.value().wait());
  if (step.then) step.then(step.access);
  return true;
}

}  // namespace gridcast::ofi
