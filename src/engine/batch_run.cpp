#include "engine/batch_run.hpp"

#include <algorithm>
#include <bit>

#include "base/invariant.hpp"
#include "engine/problem.hpp"
#include "engine/roles.hpp"

namespace gridcast::engine {

BatchRun::BatchRun(NodeContext& context, LocalView& view, Sequence sequence,
                   KnownPatterns& patterns, BatchPlace first)
    : view_(view),
      patterns_(patterns),
      waves_{.context = context,
             .view = view,
             .sequence = sequence,
             .label = label_of(view.id, sequence, 0)},
      history_(waves_, first),
      place_(first),
      fenced_(first),
      first_kept_(first) {
  waves_.announce(EventKind::started, static_cast<std::uint32_t>(Collective::batch));
  patterns_.on_new_batch();
  pass_relays();
}

// A node relays for calls that it has finished, or has yet to make.
void BatchRun::pass_relays() const {
  NodeContext& context = waves_.context;
  if (!context.grid_is_shared) context.router.pass_only(waves_.label, /*and_relays=*/true);
}

fabric::Label BatchRun::label_at(BatchPlace place) const {
  return in_batch(waves_.label, place, history_.find(place)->check);
}

std::shared_ptr<RankMap> BatchRun::planned_on(BatchPlace place) const {
  const auto found = planned_before_.upper_bound(place);
  return found == planned_before_.end() ? nullptr : found->second;
}

void BatchRun::begin(std::vector<LocalCall> calls) {
  calls_ = std::move(calls);
  if (history_.end() == place_) history_.add(calls_);
  is_heard_ = is_heard(*calls_.front().issue);
  // A job that is out of spares moves nothing under this map.
  if (history_.find(place_)->differs || waves_.context.unheld_homes > 0) {
    state_ = State::stuck;
    return;
  }
  std::shared_ptr<const plan::Trades> trades = patterns_.trades_of(*calls_.front().issue);
  std::optional<Buffers> buffers = buffers_unless_fence(trades);
  buffers ? begin_transfer(std::move(*buffers)) : begin_fence(std::move(trades));
}

std::optional<Buffers> BatchRun::buffers_unless_fence(
    const std::shared_ptr<const plan::Trades>& trades) {
  const CollectiveArgs& call = *calls_.front().issue;
  const RankMap& rank_map = *view_.rank_map;
  if (is_always_a_fence(call) || unproved_calls_ == kMostCalls ||
      (has_messages(call.collective) && !trades) || is_root_gone(call, rank_map)) {
    return std::nullopt;
  }
  Host& host = waves_.context.host;
  std::optional<Buffers> buffers;
  if (has_trades(call.collective)) {
    const MessageLayout layout(rank_map, calls_, host);
    buffers.emplace(layout, trades ? trades : layout.without_census(rank_map, call), calls_, host);
  } else {
    buffers.emplace(rank_map, calls_, host.memory());
  }
  if (is_too_much(buffers->problem())) buffers.reset();
  return buffers;
}

// Relays would cost a long call more than a commit does. Halos and exchanges gain little by
// borrowing, and are the calls that most need to wait for nobody else.
bool BatchRun::is_too_much(const plan::Problem& problem) const {
  const NodeContext& context = waves_.context;
  const bool may_borrow = context.config.forwarding == Forwarding::router &&
                          problem.collective != Collective::halo &&
                          problem.collective != Collective::exchange;
  return unproved_bytes_ + problem.bytes > kMostBytes || floods_relays(problem) ||
         (may_borrow && is_long(problem, context.router));
}

void BatchRun::begin_fence(std::shared_ptr<const plan::Trades> trades) {
  state_ = State::in_fence;
  if (!resumption_ && planned_on(place_)) resumption_ = {planned_on(place_)};
  LocalView& view = view_.for_call(*calls_.front().issue);
  view_with_listeners_ = view_.with_listeners;
  fence_.emplace(waves_.context, view, waves_.sequence, calls_,
                 resumption_ ? &*resumption_ : nullptr, std::move(trades),
                 Attempt::Fence{label_at(place_), plan_hashes_});
  replay_early(place_);
}

void BatchRun::begin_transfer(Buffers buffers) {
  state_ = State::in_transfer;
  const CollectiveArgs& call = *calls_.front().issue;
  const std::size_t bytes = buffers.problem().bytes;
  ++unproved_calls_;
  unproved_bytes_ += bytes;
  is_sum_ = call.collective == Collective::allreduce && bytes > 0;
  const fabric::Label label = label_at(place_);
  if (bytes == 0) return kept_.push_back({});
  Resumption resumption{planned_on(place_)};
  const bool is_resumed = resumption.planned_on != nullptr;
  kept_.push_back(
      {label.check,
       std::make_unique<Transfer>(waves_.context, view_, label, call, std::move(buffers),
                                  is_resumed ? &resumption : nullptr),
       is_resumed});
  at_work_.push_back(place_);
}

void BatchRun::on_packet(fabric::Packet&& packet) {
  const Opcode opcode = opcode_of(packet);
  if (!is_in_batch(packet.label)) {
    if (opcode == Opcode::called) history_.on_reached(packet.source, 0, 0, /*differs=*/true);
    return;
  }
  const BatchPlace place = place_near(place_, packet.label);
  if (place > place_ + kMostCalls + 1) return;
  if (opcode == Opcode::reached)
    return history_.on_reached(packet.source, place, packet.label.check, packet.label.tag != 0);
  if (place < first_kept_) return;
  if (fence_ && place == place_) {
    if (packet.label.check == label_at(place).check || opcode == Opcode::digest)
      fence_->on_packet(std::move(packet));
    return;
  }
  if (place < first_kept_ + kept_.size()) {
    const Kept& kept = kept_[place - first_kept_];
    if (!kept.transfer || packet.label.check != kept.check || !is_on_channel(opcode)) return;
    if (!kept.transfer->awaits_plan()) {
      kept.transfer->on_packet(std::move(packet));
      return wake(place);
    }
  }
  Early& early = early_.try_emplace(place, waves_.context.early_bytes).first->second;
  // With only its header left it counts as lost, and the transfer will ask for it again.
  if (!early.bytes.take(packet.payload.size)) packet.payload = {};
  early.packets.push_back(std::move(packet));
}

void BatchRun::wake(BatchPlace place) {
  const auto at = std::ranges::lower_bound(at_work_, place);
  if (at == at_work_.end() || *at != place) at_work_.insert(at, place);
}

void BatchRun::replay_early(BatchPlace place) {
  if (const auto early = early_.extract(place)) {
    for (fabric::Packet& packet : early.mapped().packets) on_packet(std::move(packet));
  }
}

bool BatchRun::advance() {
  bool more = false;
  // Running one wakes no other.
  for (const BatchPlace place : at_work_) more = run(place) || more;
  std::erase_if(at_work_, [this](BatchPlace place) {
    const Transfer& transfer = *kept_[place - first_kept_].transfer;
    return !transfer.awaits_plan() && transfer.done();
  });
  if (fence_) more = fence_->advance() || more;
  history_.advance();
  return more;
}

bool BatchRun::run(BatchPlace place) {
  const Kept& kept = kept_[place - first_kept_];
  Transfer& transfer = *kept.transfer;
  if (transfer.awaits_plan()) {
    const std::optional<PlanHashes> hashes = transfer.begin_if_planned();
    if (!hashes) return false;
    // Others may have finished a resumed one over the old routes, whose hashes differ.
    if (!kept.is_resumed) {
      plan_hashes_ = {std::rotl(plan_hashes_.common, 1) + hashes->common,
                      std::rotl(plan_hashes_.channels, 1) ^ hashes->channels};
    }
    transfer.go_without_commit();
    replay_early(place);
  }
  return transfer.run();
}

bool BatchRun::awaits_plan() const {
  return (fence_ && fence_->awaits_plan()) ||
         std::ranges::any_of(at_work_, [this](BatchPlace place) {
           return kept_[place - first_kept_].transfer->awaits_plan();
         });
}

bool BatchRun::has_result() const {
  if (fence_) return fence_->commit().committed();
  return state_ == State::in_transfer && (at_work_.empty() || at_work_.back() != place_);
}

std::string BatchRun::algorithm() const {
  if (fence_) return fence_->algorithm();
  if (state_ != State::in_transfer) return "";
  const Kept& running = kept_[place_ - first_kept_];
  return running.transfer ? running.transfer->algorithm() : "";
}

void BatchRun::take_result() {
  GRIDCAST_ASSERT(!last() && (!fence_ || fence_->commit().prepared()));
  const BatchPlace place = place_++;
  state_ = State::between_calls;
  is_heard_ = false;
  if (fence_) {
    // Only a fence changes the patterns, since a batch may fail with its nodes at different places.
    patterns_.on_batch_agreed();
    if (fence_->trades()) patterns_.on_success(calls_, fence_->trades());
    fence_.reset();
    resumption_.reset();
    fenced_ = place_;
    plan_hashes_ = {};
    kept_.push_back({});
    on_proved(place_);
  } else {
    patterns_.on_use_in_batch(*calls_.front().issue);
    if (kept_.back().transfer) kept_.back().transfer->let_go_of_buffers();
    if (is_sum_) on_proved(place);
  }
  early_.erase(place);
  waves_.announce(EventKind::delivered);
}

void BatchRun::on_proved(BatchPlace kept_from) {
  history_.on_proved(place_);
  unproved_calls_ = 0;
  unproved_bytes_ = 0;
  for (; first_kept_ < kept_from; ++first_kept_) kept_.pop_front();
  at_work_.erase(at_work_.begin(), std::ranges::lower_bound(at_work_, kept_from));
  early_.erase(early_.begin(), early_.lower_bound(kept_from));
  planned_before_.erase(planned_before_.begin(), planned_before_.upper_bound(kept_from));
}

const Attempt* BatchRun::last() const {
  const bool is_last = fence_ && (calls_.front().issue->collective == Collective::batch ||
                                  fence_->error() != Error::none);
  return is_last ? &*fence_ : nullptr;
}

Failure BatchRun::failure_of_last() const {
  Failure failure = last()->failure(calls_.front());
  if (failure.error == Error::mismatch)
    failure.reason = in_batch_at(calls_.front().issue->place.value_or(place_), failure.reason);
  return failure;
}

// A fence hears only from nodes with its own check, so all that it can find is that plans differ.
std::optional<BatchPlace> BatchRun::mismatch() const {
  return fence_ && fence_->commit().mismatched() ? place_ : history_.mismatch();
}

// A listener may have seen a fence commit whose result no rank has had yet.
BatchProgress BatchRun::report() const {
  const bool has_committed = fence_ && fence_->commit().committed() && last() == nullptr;
  return {.reached = history_.end(),
          .fenced = has_committed ? place_ + 1 : fenced_,
          .heard = is_heard_ ? std::optional(place_) : std::nullopt};
}

void BatchRun::move_to(std::shared_ptr<RankMap> old_map, const BatchProgress& verdict) {
  if (verdict.reached > first_kept_) planned_before_.emplace(verdict.reached, std::move(old_map));
  if (fence_) resumption_ = {planned_on(place_), std::move(*fence_).suspend()};
  fence_.reset();
  // With other listeners it begins again from its first byte (listening.hpp).
  if (verdict.open_heard_fence() && !waves_.context.keeps_listeners) {
    resumption_.reset();
    if (auto plans = planned_before_.extract(verdict.reached))
      planned_before_.emplace(*verdict.heard, std::move(plans.mapped()));
  }
  if (state_ != State::in_transfer) state_ = State::between_calls;
  history_.on_new_map();
  early_.clear();
  plan_hashes_ = {};
  at_work_.clear();
  BatchPlace place = first_kept_;
  for (Kept& kept : kept_) {
    if (kept.transfer) {
      kept.transfer->move_to(planned_on(place));
      kept.is_resumed = true;
      at_work_.push_back(place);
    }
    ++place;
  }
  waves_.announce(EventKind::resumed, static_cast<std::uint32_t>(Collective::batch));
  pass_relays();
}

}  // namespace gridcast::engine
