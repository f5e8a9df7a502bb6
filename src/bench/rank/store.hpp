// Where a rank keeps its buffers: in real memory or, in a simulation, as provenance.
#pragma once

#include <map>
#include <memory>

#include "bench/rank/inputs.hpp"

namespace gridcast::bench {

using ByteSpan = std::span<std::byte>;

class Store {
 public:
  static constexpr std::size_t kHugePage = 2 << 20;

  virtual ~Store() = default;

  // Takes back all buffers, and keeps those that will be asked for again: memory that is touched
  // for the first time is slow.
  void recycle(const std::vector<std::size_t>& coming_sizes);
  ByteSpan take(std::size_t size);
  std::size_t bytes_taken() const;

  virtual void fill(ByteSpan bytes, const Inputs& inputs, Rank rank) = 0;
  virtual bool holds(ByteSpan bytes, const Inputs& inputs, std::span<const Rank> ranks,
                     std::size_t offset) = 0;
  // Touches every page, and leaves something that is no result.
  virtual void poison(ByteSpan bytes) = 0;
  virtual std::uint64_t digest(ByteSpan bytes) = 0;
  // A digest of a few places, which is quick enough for the timed region. Zero for cleared bytes.
  virtual std::uint64_t glance(ByteSpan bytes) = 0;

  virtual std::shared_ptr<std::byte> allocate(std::size_t size) = 0;  // For take().

 private:
  std::multimap<std::size_t, std::shared_ptr<std::byte>> taken_;
  std::multimap<std::size_t, std::shared_ptr<std::byte>> spare_;
};

class RealStore : public Store {
 public:
  void fill(ByteSpan bytes, const Inputs& inputs, Rank rank) override { inputs.fill(bytes, rank); }
  bool holds(ByteSpan bytes, const Inputs& inputs, std::span<const Rank> ranks,
             std::size_t offset) override {
    return inputs.held_by(bytes, ranks, offset);
  }
  void poison(ByteSpan bytes) override;
  std::uint64_t digest(ByteSpan bytes) override;
  std::uint64_t glance(ByteSpan bytes) override;

 private:
  std::shared_ptr<std::byte> allocate(std::size_t size) override;
};

}  // namespace gridcast::bench
