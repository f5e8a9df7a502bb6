#include "bench/rank/call_fixture.hpp"

#include <algorithm>
#include <deque>
#include <numeric>

#include "bench/rank/shared_table.hpp"
#include "workload/exchange_peers.hpp"

namespace gridcast::bench {
namespace {

// Its "input" lies in the sides and the messages that must be left untouched.
constexpr Rank kNobody = -2;

bool same(ByteSpan left, ByteSpan right) {
  return left.data() == right.data() && left.size() == right.size();
}

// The bytes of a rank's input and output.
std::pair<std::size_t, std::size_t> extents(const workload::WorkloadStep& step, bool is_root,
                                            std::size_t block) {
  const std::size_t whole = step.bytes();
  const std::size_t at_root = is_root ? whole : 0;
  switch (step.op) {
    case workload::StepOp::broadcast:
      return {at_root, whole};
    case workload::StepOp::scatter:
      return {at_root, block};
    case workload::StepOp::gather:
      return {block, at_root};
    case workload::StepOp::allgather:
      return {block, whole};
    case workload::StepOp::reduce:
      return {whole, at_root};
    case workload::StepOp::reduce_scatter:
      return {whole, block};
    case workload::StepOp::halo:
      return {kDirections.size() * whole, kDirections.size() * whole};
    default:
      return {whole, step.result_bytes()};
  }
}

}  // namespace

CallFixture::CallFixture(const workload::Script& script, workload::CallIndex call_index,
                         workload::RankGroup group, Rank rank, Store& store, SharedMembers members)
    : script_(&script),
      step_(&script.steps[call_index.step]),
      call_index_(call_index),
      group_(std::move(group)),
      rank_(rank),
      store_(&store),
      members_(std::move(members)) {
  cast();
}

// The sizes of a call's blocks, and all that they follow from.
struct CallFixture::Deal {
  using Key = std::array<std::uint64_t, 4>;
  Key key{};
  SharedMembers members;
  std::vector<std::size_t> counts;
  bool is_even = false;
};

// Simulated ranks are fibers of one thread, and each would draw the same size for every rank.
std::shared_ptr<const CallFixture::Deal> CallFixture::deal() const {
  constexpr std::size_t kRemembered = 8;
  thread_local std::deque<std::shared_ptr<const Deal>> recent;
  const Deal::Key key{params().key(), step_->count, step_->skew,
                      static_cast<std::uint64_t>(group_.size())};
  for (const std::shared_ptr<const Deal>& known : recent) {
    if (known->key == key && (known->members == members_ || *known->members == *members_))
      return known;
  }
  std::vector<std::size_t> counts = params().counts();
  const bool is_even = std::ranges::adjacent_find(counts, std::not_equal_to()) == counts.end();
  if (recent.size() == kRemembered) recent.pop_back();
  return recent.emplace_front(
      std::make_shared<Deal>(Deal{key, members_, std::move(counts), is_even}));
}

void CallFixture::cast() {
  if (step_->op == workload::StepOp::exchange) return cast_exchange();
  root_ = params().root();
  if (step_->op == workload::StepOp::compute) compute_time_ = params().compute_time(rank_);
  std::size_t block = 0;
  if (step_->has_blocks()) {
    const std::shared_ptr<const Deal> dealt = deal();
    const std::vector<std::size_t>& counts = dealt->counts;
    block = counts[rank_] * step_->element();
    block_offset_ = std::reduce(counts.begin(), counts.begin() + rank_) * step_->element();
    counts_ = {dealt, dealt->is_even ? nullptr : &counts};
  }
  std::tie(input_size_, output_size_) = extents(*step_, rank_ == root_, block);
}

void CallFixture::cast_exchange() {
  const workload::ExchangePeers peers(params());
  Pattern pattern{"step " + std::to_string(call_index_.step), peers.sends(rank_)};
  for (const auto& incoming : peers.receives(rank_)) pattern.receives.push_back(incoming.message);
  const auto bytes_of = [&](const std::vector<PeerCount>& messages,
                            std::vector<std::size_t>& counts) {
    counts.clear();
    std::size_t elements = 0;
    for (const PeerCount& message : messages) {
      if (step_->collective() == Collective::alltoallv) counts.push_back(message.count);
      elements += message.count;
    }
    return elements * step_->element();
  };
  std::vector<std::size_t> counts;
  input_size_ = bytes_of(pattern.sends, counts);
  counts_ = shared_table(std::move(counts));
  output_size_ = bytes_of(pattern.receives, receive_counts_);
  if (step_->collective() == Collective::exchange) pattern_ = std::move(pattern);
}

bool CallFixture::may_leave_gaps() const {
  return step_->op == workload::StepOp::halo || step_->op == workload::StepOp::exchange;
}

bool CallFixture::one_buffer() const {
  if (has_result_) return false;
  if (step_->op == workload::StepOp::broadcast) return true;
  return step_->in_place && !may_leave_gaps() && input_size_ > 0 && output_size_ > 0;
}

std::array<std::size_t, 2> CallFixture::sizes() const {
  if (one_buffer()) return {std::max(input_size_, output_size_), 0};
  return {input_size_, has_result_ ? 0 : output_size_};
}

void CallFixture::furnish() {
  const std::array<std::size_t, 2> wanted = sizes();
  for (std::size_t at = 0; at < rooms_.size(); ++at) {
    if (rooms_.at(at).size() < wanted.at(at)) rooms_.at(at) = store_->take(wanted.at(at));
  }
  if (has_result_) rooms_[1] = result_;
  const auto within = [&](ByteSpan room, std::size_t size) {
    return room.subspan(one_buffer() && size < wanted[0] ? block_offset_ : 0, size);
  };
  const ByteSpan old_input = std::exchange(input_, within(rooms_[0], input_size_));
  const ByteSpan old_output =
      std::exchange(output_, within(rooms_[one_buffer() ? 0 : 1], output_size_));
  const bool new_output = !same(output_, old_output);
  if (new_output) poison_output();
  if (!same(input_, old_input) || (new_output && one_buffer()))
    store_->fill(input_, inputs(), rank_);
  glance_ = store_->glance(output_);
}

void CallFixture::poison_output() {
  if (may_leave_gaps()) {
    store_->fill(output_, inputs(), kNobody);
  } else if (!has_result_) {
    store_->poison(output_);
  }
}

void CallFixture::recast(SharedMembers members) {
  members_ = std::move(members);
  cast();
  furnish();
}

void CallFixture::start_afresh() {
  input_ = output_ = {};
  furnish();
}

std::optional<bool> CallFixture::note_failure() {
  if (output_.empty() || (one_buffer() && !input_.empty())) return std::nullopt;
  const bool zeroed = store_->glance(output_) == 0;
  if (may_leave_gaps()) poison_output();
  return zeroed;
}

Call CallFixture::call() const {
  if (!step_->moves_data()) return {};
  return {.collective = step_->collective(),
          .input = input_,
          .output = output_,
          .type = step_->type,
          .op = step_->combines() ? step_->reduce : Op::sum,
          .root = root_,
          .counts = counts_ ? Counts(*counts_) : Counts(),
          .pattern_name = pattern_.name,
          .sends = pattern_.sends,
          .receives = pattern_.receives,
          .receive_counts = receive_counts_};
}

Inputs CallFixture::inputs() const {
  if (!step_->data.empty()) {
    return {.key = params().key(),
            .type = step_->type,
            .size = group_.size(),
            .field = &workload::Field::of(step_->data),
            .is_summed = step_->combines(),
            .own_part_of = step_->own_part ? step_->count : 0};
  }
  if (step_->combines()) return {params().key(), step_->type, step_->reduce, group_.size()};
  return {params().key(), step_->element() == 8 ? Type::i64 : Type::i32};
}

bool CallFixture::holds(ByteSpan bytes, Rank rank, std::size_t offset) const {
  return store_->holds(bytes, inputs(), {&rank, 1}, offset);
}

bool CallFixture::holds_blocks() const {
  ByteSpan rest = output_;
  return std::ranges::all_of(*members_, [&](Rank member) {
    const std::size_t size =
        counts_ ? (*counts_)[member] * step_->element() : output_.size() / group_.size();
    return holds(std::exchange(rest, rest.subspan(size)).first(size), member, 0);
  });
}

bool CallFixture::holds_sides() const {
  const std::size_t size = step_->bytes();
  return std::ranges::all_of(kDirections, [&](Direction side) {
    const ByteSpan bytes = output_.subspan(index(side) * size, size);
    const std::optional<Rank> partner = params().partner(rank_, side);
    return holds(bytes, partner.value_or(kNobody), index(partner ? opposite(side) : side) * size);
  });
}

bool CallFixture::holds_messages() const {
  std::size_t offset = 0;
  for (const auto& [message, origin] : workload::ExchangePeers(params()).receives(rank_)) {
    const ByteSpan bytes = output_.subspan(offset, message.count * step_->element());
    const bool came = std::ranges::binary_search(*members_, message.peer);
    if (!holds(bytes, came ? message.peer : kNobody, came ? origin * step_->element() : offset))
      return false;
    offset += bytes.size();
  }
  return true;
}

bool CallFixture::output_is_right() const {
  if (output_.empty()) return true;
  if (step_->combines()) return store_->holds(output_, inputs(), *members_, block_offset_);
  if (step_->op == workload::StepOp::halo) return holds_sides();
  if (step_->op == workload::StepOp::exchange) return holds_messages();
  if (step_->op == workload::StepOp::gather || step_->op == workload::StepOp::allgather)
    return holds_blocks();
  return holds(output_, root_, block_offset_);
}

CallFixture::Verdict CallFixture::judge() const {
  // A result that was completed only after the call returned would pass the full check.
  Verdict verdict{.right = untouched() && output_is_right()};
  if (output_.empty()) return verdict;
  const std::uint64_t digest = store_->digest(output_);
  if (step_->op == workload::StepOp::broadcast || step_->op == workload::StepOp::allgather ||
      step_->op == workload::StepOp::allreduce) {
    verdict.shared_digest = digest;
  } else {
    verdict.own_digest = workload::mix(digest, rank_);
  }
  return verdict;
}

}  // namespace gridcast::bench
