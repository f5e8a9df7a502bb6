#include "client/last_calls.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::client {
namespace {

// Each save is followed by so many copies, and so many looks at the call stack.
constexpr std::size_t kMostCalls = 8;
constexpr std::size_t kLongestInput = std::size_t{64} << 10;

// A custom operation is the program's code, which may not outlast main().
bool can_be_repeated(const PendingCall& pending, const engine::CollectiveArgs& call) {
  return pending.status->identity->id == engine::CommunicatorId::world && call.refusal.empty() &&
         call.op != Op::custom && call.collective != Collective::split &&
         pending.node_input().size() <= kLongestInput;
}

// A newcomer gets the others' data only as a result that they get too, and so can check.
bool can_be_checked(PendingCall& pending, const engine::CollectiveArgs& call) {
  const bool spreads =
      call.collective == Collective::broadcast || call.collective == Collective::scatter;
  return pending.node_output().empty() ||
         (spreads && call.root == pending.status->identity->rank) ||
         call.collective == Collective::allreduce || call.collective == Collective::allgather;
}

std::optional<LastCalls::Kept> copy_of(PendingCall& pending, engine::CollectiveArgs call,
                                       std::uint64_t key) {
  const auto input = call.input_copy ? pending.buffers.input() : pending.node_input();
  if (input.size() != pending.node_input().size()) return std::nullopt;
  call.input_copy = nullptr;
  call.signature = key;
  if (call.collective != Collective::barrier) {
    call.input_digest =
        base::checksum_of_numbers(pending.status->identity->rank, key, base::checksum(input));
  }
  return LastCalls::Kept{
      key, std::move(call), {input.begin(), input.end()}, pending.node_output().size()};
}

}  // namespace

// A newcomer may call otherwise after its restore than the others did after their save, with the
// same arguments. Only the place tells, and those calls must not be summed together.
std::uint64_t LastCalls::key_of(const engine::CollectiveArgs& call, std::uint64_t place) {
  return base::checksum_of_numbers(call.signature,
                                   call.collective == Collective::barrier ? 0 : place);
}

LastCalls::Kept LastCalls::wish_for(PendingCall& pending, const engine::CollectiveArgs& call,
                                    std::uint64_t place) noexcept try {
  if (!can_be_checked(pending, call)) return {kKeyOfNoCall};
  return copy_of(pending, call, key_of(call, place)).value_or(Kept{kKeyOfNoCall});
} catch (const std::bad_alloc&) {
  return {kKeyOfNoCall};
}

bool LastCalls::is_unique(std::uint64_t key) const {
  return has_kept_all_ && std::ranges::count(kept_, key, &Kept::key) == 1;
}

void LastCalls::begin() noexcept {
  kept_.clear();
  has_only_succeeded_ = has_kept_all_ = has_room_ = true;
}

bool LastCalls::needs_place_of(const PendingCall& pending,
                               const engine::CollectiveArgs& call) const {
  return (has_room_ || meets_leavers_) && !pending.part_of && can_be_repeated(pending, call);
}

void LastCalls::note(PendingCall& pending, engine::CollectiveArgs& call,
                     std::uint64_t place) noexcept try {
  if (meets_leavers_) call.signature = key_of(call, place);
  has_kept_all_ = false;
  if (!has_room_) return;
  has_room_ = false;
  if (place == 0 || call.place) return;
  auto copy = copy_of(pending, call, meets_leavers_ ? call.signature : key_of(call, place));
  if (!copy) return;
  call.input_digest = copy->call.value().input_digest;
  copy->digest_of_inputs = pending.digest_of_inputs = std::make_shared<std::uint64_t>();
  keep(std::move(*copy));
  has_kept_all_ = true;
} catch (const std::bad_alloc&) {
  has_room_ = false;
}

void LastCalls::note_flush() noexcept try {
  if (has_room_) keep({});
} catch (const std::bad_alloc&) {
  has_room_ = false;
}

void LastCalls::keep(Kept call) {
  kept_.push_back(std::move(call));
  has_room_ = kept_.size() < kMostCalls;
}

}  // namespace gridcast::client
