// A rank's buffers and results in a workload with `shared_buffers`, for one stay in the job.
#pragma once

#include "bench/rank/store.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::bench {

// Gives another store's long buffers from the library, if they have real bytes.
class SharedStore final : public Store {
 public:
  SharedStore(Store& usual, Communicator world) : usual_(usual), world_(std::move(world)) {}

  void fill(ByteSpan bytes, const Inputs& inputs, Rank rank) override {
    usual_.fill(bytes, inputs, rank);
  }
  bool holds(ByteSpan bytes, const Inputs& inputs, std::span<const Rank> ranks,
             std::size_t offset) override {
    return usual_.holds(bytes, inputs, ranks, offset);
  }
  void poison(ByteSpan bytes) override { usual_.poison(bytes); }
  std::uint64_t digest(ByteSpan bytes) override { return usual_.digest(bytes); }
  std::uint64_t glance(ByteSpan bytes) override { return usual_.glance(bytes); }

  std::shared_ptr<std::byte> allocate(std::size_t size) override {
    constexpr std::size_t kShortest = 64 << 10;  // Each takes a mapping, and a part may have many.
    if (size < kShortest || dynamic_cast<RealStore*>(&usual_) == nullptr)
      return usual_.allocate(size);
    const SharedBuffer<std::byte> buffer = world_.allocate<std::byte>(size);
    return {buffer.data(), [buffer](std::byte*) {}};
  }

 private:
  Store& usual_;
  Communicator world_;
};

// Each call of a part has a result of its own, since all are judged at the part's end.
class PartResults {
 public:
  using Key = std::pair<std::int32_t, std::size_t>;  // The call's place in its part, and its size.
  static constexpr std::int32_t kMostCalls = 1024;   // A part's later calls have private results.

  void keep_only(const std::vector<Key>& coming) {
    std::erase_if(held_, [&](const auto& it) { return !std::ranges::count(coming, it.first); });
  }
  // It is not to be written.
  ByteSpan take(Communicator& world, Key key) {
    const auto& result = held_[key] =
        world.shared_result<std::byte>(std::to_string(key.first), key.second);
    return {const_cast<std::byte*>(result.data()), result.size()};
  }
  std::size_t bytes() const {
    std::size_t all = 0;
    for (const auto& [key, result] : held_) all += result.size();
    return all;
  }

 private:
  std::map<Key, SharedResult<std::byte>> held_;
};

}  // namespace gridcast::bench
