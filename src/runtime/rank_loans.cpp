#include "runtime/rank_loans.hpp"

#include "engine/input_copy.hpp"
#include "engine/roles.hpp"
#include "os/library_thread.hpp"
#include "os/touched_buffers.hpp"
#include "runtime/in_place_buffers.hpp"

namespace gridcast::runtime {
namespace {

// Of both buffers. Up to here the node's own work costs less than setting its ranks to work.
constexpr std::size_t kLongestShortCall = 64 << 10;

// Nothing unless the node can reach all these bytes where they lie.
std::optional<HeapOffset> place_of(std::span<const std::byte> bytes,
                                   const std::shared_ptr<client::LibraryBuffer>& owner) {
  if (bytes.empty()) return 0;
  const std::optional<HeapOffset> start = owner ? owner->place_for_node() : std::nullopt;
  if (!start || !owner->holds(bytes)) return std::nullopt;
  return *start + (bytes.data() - owner->bytes().data());
}

}  // namespace

client::ScratchBuffer RankLoans::share(std::size_t size, client::ScratchBuffer spare) const try {
  if (size <= kLongestShortCall) return spare;
  if (spare.size < size || !heap_.offset_of(spare.bytes.get())) {
    if (is_address_space_limited()) return spare;
    spare = {};
    const std::shared_ptr<SharedBlock> block = block_for_program(heap_, size);
    spare = {{block, block->bytes.data()}, size};
  }
  spare.is_shared = true;
  return spare;
} catch (const std::bad_alloc&) {
  return {};
}

void RankLoans::open(engine::CollectiveArgs& call, client::Loan loan) {
  Open& open = calls_.emplace(std::pair(call.communicator, call.sequence), Open{})->second;
  open.if_taken_back = {call.communicator, call.sequence, Error::evicted};
  open.input = loan.input;
  open.output = loan.output;
  const std::optional<HeapOffset> input = place_of(loan.input, loan.owners[0]);
  const std::optional<HeapOffset> output = place_of(loan.output, loan.owners[1]);
  // The other ranks read it as soon as they hear of success, so it cannot be copied out then.
  const bool writes_result = call.shares_result && !loan.output.empty();
  if (input && output && call.input_copy == nullptr) {
    call.input = *input;
    call.output = *output;
    open.in_place = std::move(loan.owners);
  } else if (loan.shared && !writes_result) {
    for (engine::Address* const buffer : {&call.input, &call.output})
      *buffer = heap_.offset_of(reinterpret_cast<const std::byte*>(*buffer)).value_or(0);
    open.room = std::move(loan.shared);
  } else if ((loan.input.size() + loan.output.size() <= kLongestShortCall && !writes_result) ||
             call.collective == Collective::split) {  // The node itself reads a split's output.
    copy_in(call, loan, open);
  } else {
    open.loan = call.loan = ++last_loan_;
    open.moves = {call.type, call.op, loan.output.size(), call.input_copy,
                  Mover::to_checksum(call)};
    loans_[open.loan] = &open;
  }
}

void RankLoans::copy_in(engine::CollectiveArgs& call, const client::Loan& loan, Open& open) {
  const os::TouchedBuffers touched(loan.input, loan.output);
  if (call.input_copy != nullptr) call.input_copy->before_access(call.input, loan.input.size());
  const std::size_t input_room = (loan.input.size() + kApart - 1) / kApart * kApart;
  const std::shared_ptr<SharedBlock> block = heap_.allocate(input_room + loan.output.size());
  const std::span<std::byte> result = block->bytes.subspan(input_room);
  fabric::copy_bytes(loan.input, block->bytes.data());
  if (engine::may_leave_gaps(call.collective)) fabric::copy_bytes(loan.output, result.data());
  call.input = block->offset;
  call.output = block->offset + (result.empty() ? 0 : input_room);
  open.room = block;
  open.result = result;
}

// A call that begins afresh gets a new stage.
void RankLoans::on_staged(const Staged& staged) {
  const auto found = loans_.find(staged.loan);
  if (found == loans_.end()) return;
  auto& sheet = node_.heap.as<StageSheet>(staged.sheet);
  stages_.erase(staged.loan);
  stages_.emplace(
      staged.loan,
      Stage{staged.stage, &sheet, {node_, sheet, staged.station, found->second->moves}});
}

void RankLoans::close(const engine::Finished& finished) {
  const std::pair number(finished.communicator, finished.sequence);
  const auto found = calls_.lower_bound(number);
  if (found == calls_.end() || found->first != number) return;
  const Open& open = found->second;
  if (finished.error == Error::none) {
    const os::TouchedBuffers touched(open.input, open.output);
    fabric::copy_bytes(open.result, open.output.data());
  }
  loans_.erase(open.loan);
  stages_.erase(open.loan);
  calls_.erase(found);
}

std::vector<engine::Finished> RankLoans::take_back() {
  loans_.clear();
  stages_.clear();
  std::vector<engine::Finished> outcomes;
  for (auto& [number, open] : calls_) {
    open.result = {};
    for (const auto& buffer : open.in_place) {
      if (buffer) buffer->withdraw_from_node();
    }
  }
  for (const auto& [number, open] : calls_) outcomes.push_back(open.if_taken_back);
  return outcomes;
}

// Invariant 3 of stage_sheet.hpp.
bool RankLoans::make_moves() {
  bool has_worked = false;
  for (auto next = stages_.begin(); next != stages_.end();) {
    Stage& stage = next->second;
    seat_.at_work_on = stage.id;
    const bool is_open = stage.sheet->id == stage.id;
    if (is_open && stage.mover.has_work()) {
      const Open& open = *loans_.at(next->first);
      const os::TouchedBuffers touched(open.input, open.output);
      const os::StandardArithmetic arithmetic;
      stage.mover.work();
      has_worked = true;
    }
    seat_.at_work_on.store(0, std::memory_order_release);
    next = is_open ? std::next(next) : stages_.erase(next);
  }
  return has_worked;
}

}  // namespace gridcast::runtime
