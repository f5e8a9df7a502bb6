#include "engine/heard_results.hpp"

#include "base/invariant.hpp"

namespace gridcast::engine {

Payload HeardResult::read(Slot /*slot*/, Address address, std::size_t size) {
  std::size_t offset = address - kAddress;
  GRIDCAST_ASSERT(offset + size <= size_);
  if (pieces_.empty()) return bytes_.slice(offset, size);
  std::vector<Payload> parts;
  for (auto piece = std::prev(pieces_.upper_bound(offset)); size > 0; ++piece) {
    GRIDCAST_ASSERT(piece != pieces_.end() && offset - piece->first < piece->second.size);
    const std::size_t skipped = offset - piece->first;
    parts.push_back(piece->second.slice(skipped, std::min(size, piece->second.size - skipped)));
    offset += parts.back().size;
    size -= parts.back().size;
  }
  return parts.size() == 1 ? parts.front() : join(parts);
}

// Real bytes are copied, since they may lie in memory that a link has only lent.
void HeardResult::write(Slot /*slot*/, Address address, const Payload& payload,
                        std::size_t /*output_size*/) {
  const std::size_t offset = address - kAddress;
  GRIDCAST_ASSERT(offset + payload.size <= size_);
  if (payload.size == 0) return;
  if (payload.base == nullptr) return void(pieces_.insert_or_assign(offset, payload));
  if (!bytes_.block) allocate();
  copy_to_output(payload.bytes(), reinterpret_cast<Address>(bytes_.base) + offset, size_);
}

// The plan may need the result for other nodes. A process that has no room for even that one could
// hold no rank, since each has a buffer of its size.
void HeardResult::allocate() try {
  bytes_ = memory_.allocate_for_record(size_);
} catch (const std::bad_alloc&) {
  record_.give_memory_back();
  bytes_ = memory_.allocate_for_record(size_);
}

void HeardResult::set_aside() const {
  if (bytes_.block) memory_.shelve(bytes_);
}

std::optional<Payload> HeardResult::recall(std::size_t offset, std::size_t size) {
  return bytes_.block ? memory_.read_shelved(bytes_, offset, size)
                      : read(0, kAddress + offset, size);
}

std::shared_ptr<HeardResult> HeardResults::open(std::size_t size) {
  has_heard_any_ = true;  // Not at its commit, which may be by the decision that asks this.
  while (!kept_.empty() && bytes_ + size > bound()) drop_before(kept_.begin()->first.first + 1);
  return std::make_shared<HeardResult>(*this, host_.memory(), size);
}

// A fence is made again, maybe with another result, if only the dead and listeners saw it commit.
void HeardResults::keep(CallPosition position, std::shared_ptr<HeardResult> result) {
  const Sequence sequence = position.first;
  start_at(sequence);
  if (sequence < since_) return;
  if (std::shared_ptr<HeardResult> earlier = std::exchange(kept_[position], result)) {
    bytes_ -= earlier->size();
    host_.free_aside(std::move(earlier));
  }
  const std::size_t most = bound();
  bytes_ += result->size();
  if (bytes_ <= most) return result->set_aside();
  result.reset();
  drop_before(sequence + 1);
}

void HeardResults::keep_images(Sequence sequence, std::shared_ptr<HeardResult> images,
                               std::optional<Entrusted> entrusted) {
  if (images_) host_.free_aside(std::exchange(images_, {}));
  if (images && images->size() > 0) images_ = std::move(images);
  call_of_images_ = sequence;
  entrusted_ = images_ ? std::move(entrusted) : std::nullopt;
}

std::shared_ptr<HeardResult> HeardResults::images() const {
  GRIDCAST_ASSERT(images_);
  return images_;
}

void HeardResults::free_before(CallPosition position) {
  while (!kept_.empty() && kept_.begin()->first < position) {
    auto oldest = kept_.extract(kept_.begin());
    bytes_ -= oldest.mapped()->size();
    host_.free_aside(std::move(oldest.mapped()));
  }
}

void HeardResults::drop_before(Sequence base) {
  if (call_of_images_ < base && !entrusted_) keep_images(0, nullptr);
  free_before({base, 0});
  since_ = std::max(since_, base);
}

void HeardResults::give_memory_back() {
  if (!kept_.empty()) since_ = std::max(since_, kept_.rbegin()->first.first + 1);
  kept_.clear();
  bytes_ = 0;
  if (!entrusted_) images_.reset();
}

void HeardResults::forget() {
  drop_before(kNothing);
  has_heard_any_ = false;
}

std::shared_ptr<HeardResult> HeardResults::take(CallPosition position) {
  const auto found = kept_.find(position);
  std::shared_ptr<HeardResult> result = found != kept_.end() ? found->second : nullptr;
  free_before({position.first, position.second + 1});
  return result;
}

}  // namespace gridcast::engine
