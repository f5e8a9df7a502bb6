// A batch's beginning and end. The calls between them are ordinary ones, to which Numbering gives
// the batch's number and a place.
#include "client/post.hpp"

namespace gridcast {
namespace {

Outcome end_batch(const std::shared_ptr<client::CommHandle>& handle, std::string_view refusal) {
  if (!handle) throw std::invalid_argument("this batch has ended already");
  const auto spell = [&](client::PendingCall& /*pending*/) noexcept {
    return engine::CollectiveArgs{.collective = Collective::batch, .refusal = std::string(refusal)};
  };
  return client::post(*handle, {}, spell).wait();
}

}  // namespace

Batch Communicator::begin_batch() {
  handle_->session->begin_batch(*handle_->status);
  return Batch(handle_);
}

Batch::Batch(std::shared_ptr<client::CommHandle> handle) : handle_(std::move(handle)) {}
Batch::Batch(Batch&&) noexcept = default;

Batch::~Batch() {
  if (handle_) handle_->session->drop_batch(handle_->status);
}

Outcome Batch::end() { return end_batch(std::exchange(handle_, nullptr), ""); }
Outcome Batch::abandon() {
  return end_batch(std::exchange(handle_, nullptr), client::kBatchWasAbandoned);
}

}  // namespace gridcast
