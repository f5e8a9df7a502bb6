// A batch's beginning and end. The calls between them are ordinary ones, to which Numbering gives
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

Outcome end_batch(const std::shared_ptr<client::CommHandle>& handle, std::string_view refusal,
                  const Outcome* cause = nullptr) {
  if (!handle) throw std::invalid_argument("this batch has ended already");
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
  client::get_back_in_step(*handle_);
  handle_->session->begin_batch(*handle_->status);
  return Batch(handle_);
}

Batch::Batch(std::shared_ptr<client::CommHandle> handle) : handle_(std::move(handle)) {}
Batch::Batch(Batch&&) noexcept = default;

Batch::~Batch() {
  if (handle_) handle_->session->drop_batch(handle_->status, handle_->deadline);
}

Outcome Batch::end() { return end_batch(std::exchange(handle_, nullptr), ""); }
Outcome Batch::abandon() {
  return end_batch(std::exchange(handle_, nullptr), client::kBatchWasAbandoned);
}

bool Batch::is_failed_by(const Outcome& failure) const {
  const client::CommStatus status = handle_->session->snapshot(*handle_->status);
  return Access::report(failure).identity == status.identity && status.batch &&
         Access::report(failure).sequence == status.batch->sequence;
}

// Only the ranks that have the failure skip the rest. Others would wait for them for ever, in any
// call that is neither this batch's nor an inner one, unless the failure ends such calls too.
bool Batch::can_pass_on(const Outcome& failure) const {
  const Error error = client::error_of(failure);
  if (error == Error::restore_needed || needs_rejoin(error)) return true;
  if (error == Error::membership_changed && change_in(handle_->identity(), failure).empty())
    return false;
  const auto has_all_ranks = [](const CommIdentity& it) { return it.size == it.homes.size(); };
  return has_all_ranks(handle_->identity()) || has_all_ranks(*Access::report(failure).identity);
}

Outcome Batch::abandon_for(const Outcome& failure) {
  return end_batch(std::exchange(handle_, nullptr), client::kBatchWasAbandoned, &failure);
}

void Batch::drop_for(const Outcome& failure) {
  handle_->session->drop_batch(handle_->status, handle_->deadline,
                               change_in(handle_->identity(), failure));
  handle_.reset();
}

}  // namespace gridcast
