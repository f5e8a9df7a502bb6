// What an idle node keeps of the results that all ranks share, so that it can give them to the
// ranks that it takes over (recalls.hpp).
//
// Invariant: it holds the result of each recorded call that has committed, from since() on, unless
// that has been taken, or is older than the confirmed checkpoint.
#pragma once

#include <limits>
#include <map>

#include "engine/node.hpp"

namespace gridcast::engine {

// A call's number, and its place if it is of a batch.
using CallPosition = std::pair<Sequence, BatchPlace>;
inline CallPosition position_of(const CollectiveArgs& call) {
  return {call.sequence, call.place.value_or(0)};
}

class HeardResults;

// One call's result, laid out as a rank's output is. It is also the Memory through which Buffers
// reach it, in which it lies at kAddress. Each byte is written once.
class HeardResult final : public LocalMemory {
 public:
  static constexpr Address kAddress = 4096;

  HeardResult(HeardResults& record, Memory& memory, std::size_t size)
      : record_(record), memory_(memory), size_(size) {}

  std::size_t size() const { return size_; }
  // What it gives may outlive the result.
  Payload read(Slot slot, Address address, std::size_t size) override;
  void write(Slot slot, Address address, const Payload& payload, std::size_t output_size) override;
  Payload decode_to_output(const Payload& /*coded*/, const RankBytes& /*place*/,
                           std::size_t /*output_size*/) override {
    return {};
  }
  Payload join(std::span<const Payload> parts) override { return memory_.join(parts); }
  // It will not be written again, nor read soon.
  void set_aside() const;
  // In place of read() from then on. Nothing if the bytes have been damaged.
  std::optional<Payload> recall(std::size_t offset, std::size_t size);

 private:
  void allocate();

  HeardResults& record_;
  Memory& memory_;
  std::size_t size_;
  Payload bytes_;
  std::map<std::size_t, Payload> pieces_;  // By offset, where a simulation carries no real bytes.
};

class HeardResults {
 public:
  HeardResults(const NodeConfig& config, Host& host) : bound_(config.record_bytes), host_(host) {}

  // The node will hear every call from this one on. It changes nothing if it has so far.
  void start_at(Sequence sequence) {
    if (since_ == kNothing) since_ = sequence;
  }
  // For an attempt to fill. The oldest results are dropped until this one is within the bound.
  std::shared_ptr<HeardResult> open(std::size_t size);
  // The call has committed. A call with no shared result needs neither this nor open().
  void keep(CallPosition position, std::shared_ptr<HeardResult> result);
  // In place of that, for what deliveries have brought (deliveries.hpp). It stays in memory.
  void keep_images(Sequence sequence, std::shared_ptr<HeardResult> images,
                   std::optional<Entrusted> entrusted = {});
  // Those count as copies, so they outlast the record, until a rank has them or they are outdated.
  const std::optional<Entrusted>& entrusted() const { return entrusted_; }
  void drop_entrusted() {
    if (entrusted_) keep_images(0, nullptr);
  }
  std::optional<Sequence> call_of_images() const {
    return images_ && !entrusted_ ? std::optional(call_of_images_) : std::nullopt;
  }
  std::shared_ptr<HeardResult> images() const;
  // A checkpoint has been confirmed, whose begin_timestep() was the call `base`.
  void drop_before(Sequence base);
  // Likewise, if no call between that and this position has been recorded.
  void free_before(CallPosition position);
  // Drops all results, and has their memory back at once.
  void give_memory_back();
  // The node may miss a call, or the era has ended.
  void forget();

  // The call from which it has all results.
  std::optional<Sequence> since() const {
    return since_ != kNothing ? std::optional(since_) : std::nullopt;
  }
  bool has_heard_any() const { return has_heard_any_; }
  std::size_t bytes() const { return bytes_; }
  std::size_t room() const { return host_.memory().room_for_record(bytes_); }
  // Null if it has none. It then no longer holds that result, nor any earlier one.
  std::shared_ptr<HeardResult> take(CallPosition position);

 private:
  static constexpr Sequence kNothing = std::numeric_limits<Sequence>::max();

  std::size_t bound() const { return std::min(bound_, room()); }

  std::size_t bound_;
  Host& host_;
  std::map<CallPosition, std::shared_ptr<HeardResult>> kept_;
  std::shared_ptr<HeardResult> images_;
  Sequence call_of_images_ = 0;
  std::optional<Entrusted> entrusted_;
  Sequence since_ = kNothing;
  std::size_t bytes_ = 0;
  bool has_heard_any_ = false;  // Since it last forgot.
};

}  // namespace gridcast::engine
