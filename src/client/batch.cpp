// A batch's beginning and end. The calls between them are ordinary ones, to which OpenBatches gives
// the batch's number and a place.
#include <algorithm>

#include "client/post.hpp"

namespace gridcast {
namespace {

using client::Access;
using client::CommIdentity;

// Those of one communicator's ranks that are in another, by their numbers there.
engine::RankList renumbered(const std::vector<Rank>& ranks, const CommIdentity& from,
                            const CommIdentity& to) {
  std::vector<Rank> found;
  for (Rank rank = 0; rank < to.size && found.size() < ranks.size(); ++rank) {
    const auto is_same = [&](Rank it) { return from.world_rank(it) == to.world_rank(rank); };
    if (std::ranges::any_of(ranks, is_same)) found.push_back(rank);
  }
  return engine::RankList(found);
}

engine::DueChange change_in(const CommIdentity& communicator, const Outcome& failure) {
  if (failure.peek() != Error::membership_changed) return {};
  const CommIdentity& other = *Access::report(failure).identity;
  return {renumbered(failure.left(), other, communicator),
          renumbered(failure.came(), other, communicator)};
}

bool is_of(const client::Outermost& batch, const Outcome& failure) {
  const client::OutcomeData& report = Access::report(failure);
  return report.identity == batch.status->identity && report.sequence == batch.sequence;
}

Outcome end_batch(const std::shared_ptr<client::CommHandle>& handle, std::string_view refusal,
                  const Outcome* cause = nullptr) {
  if (!handle) throw std::invalid_argument("this batch has ended already");
  if (refusal.empty()) {
    if (auto met = handle->session->meet_to_end_batch(*handle))
      return Access::outcome(std::move(met));
  }
  const auto spell = [&](client::PendingCall& /*pending*/) noexcept {
    engine::CollectiveArgs end{.collective = Collective::batch, .refusal = std::string(refusal)};
    if (cause == nullptr) return end;
    end.refusal =
        client::refusal({}, std::runtime_error(end.refusal + ", since " + cause->message()))
            .refusal;
    end.due_change = change_in(handle->identity(), *cause);
    return end;
  };
  return client::post(*handle, {}, spell).wait();
}

}  // namespace

Batch Communicator::begin_batch() {
  handle_->session->begin_batch(handle_->status);
  return Batch(handle_);
}

Batch::Batch(std::shared_ptr<client::CommHandle> handle) : handle_(std::move(handle)) {}
Batch::Batch(Batch&&) noexcept = default;

Batch::~Batch() {
  if (handle_) handle_->session->drop_batch(handle_->status);
}

void Batch::claim(const Communicator& other) {
  if (!handle_) throw std::invalid_argument("this batch has ended already");
  const client::CommHandle& claimed = Access::handle(other);
  if (claimed.session != handle_->session)
    throw std::invalid_argument(claimed.identity().name + " is of another job than this batch");
  handle_->session->claim_for_batch(*handle_->status, *claimed.status);
}

Outcome Batch::end() { return end_batch(std::exchange(handle_, nullptr), ""); }
Outcome Batch::abandon() {
  return end_batch(std::exchange(handle_, nullptr), client::kBatchWasAbandoned);
}

bool Batch::is_failed_by(const Outcome& failure) const {
  const client::CommStatus status = handle_->session->snapshot(*handle_->status);
  return status.batch && !status.batch->is_inner && is_of(*status.batch->outermost, failure);
}

bool Batch::can_pass_on(const Outcome& failure) const {
  const client::CommStatus status = handle_->session->snapshot(*handle_->status);
  return client::error_of(failure) != Error::membership_changed ||
         !change_in(handle_->identity(), failure).empty() ||
         (status.batch && is_of(*status.batch->outermost, failure));
}

Outcome Batch::abandon_for(const Outcome& failure) {
  return end_batch(std::exchange(handle_, nullptr), client::kBatchWasAbandoned, &failure);
}

void Batch::drop_for(const Outcome& failure) {
  handle_->session->drop_batch(handle_->status, change_in(handle_->identity(), failure));
  handle_.reset();
}

}  // namespace gridcast
