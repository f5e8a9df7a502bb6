// One pass along each arm, in which every jump goes to the shares that have fallen furthest behind.
// Where jumps are scarce the shares just ride on, so a hostile map costs depth and nothing else.
#include "plan/patterns/snake/trunks.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace gridcast::plan {
namespace {

class Layer {
 public:
  Layer(const RingOrder& course, const Arm& arm, std::span<const NodeId> origins, Trunks& trunks)
      : course_(course), arm_(arm), trunks_(trunks), shares_(origins.size()) {
    for (std::size_t share = 0; share < origins.size(); ++share) {
      const auto entered = std::ranges::find(arm.places, origins[share]) - arm.places.begin();
      const auto head_start = std::ranges::count(origins.first(share), origins[share]);
      shares_[share] = {entered, entered + head_start, head_start};
    }
  }

  // A share that has not left a ring by its last place goes round again, as far as where it came
  // in.
  bool lay_ring(std::ptrdiff_t begin, std::ptrdiff_t end) {
    end_ = end;
    length_ = end - begin;
    for (std::ptrdiff_t place = begin; place < end; ++place) {
      riding_ |= landing(place);
      offer_jump(place, place);
    }
    if (end == std::ssize(arm_.places)) {
      for (const Share& share : shares_) close_ring(share);
      return true;
    }
    for (std::ptrdiff_t place = begin; place < end && riding_.any(); ++place) {
      if ((riding_ & landing(place)).any()) return false;
      if (arm_.jumps[place] >= end) offer_jump(place, place + length_);
    }
    return true;
  }

 private:
  struct Share {
    std::ptrdiff_t entered = 0;     // The place where it first landed in its latest ring.
    std::ptrdiff_t skipped = 0;     // Its depth at a place that it rides past is this much less.
    std::ptrdiff_t head_start = 0;  // The part of that which it owes to leaving early.
  };

  ChunkSet& landing(std::size_t place) { return trunks_.landing[index(arm_.places[place])]; }

  void offer_jump(std::size_t place, std::ptrdiff_t unrolled) {
    const std::ptrdiff_t target = arm_.jumps[place];
    if (target == 0 || riding_.none()) return;
    const std::size_t node = index(arm_.places[place]);
    ChunkSet& leaving = trunks_.leaving[node];
    // The port is spared whatever lands just ahead.
    std::size_t room = trunks_.landing[index(course_.ahead[node])].count() + 1 - leaving.count();
    for (; room > 0 && riding_.any(); --room) {
      const std::size_t number = furthest_behind();
      Share& share = shares_[number];
      if (target < end_) {
        reach(share, target - 1);
      } else {
        close_ring(share);
        share.entered = target;
      }
      share.skipped += target - unrolled - 1;
      riding_.reset(number);
      leaving.set(number);
    }
    landing(target) |= leaving;
    trunks_.fullest_jump = std::max(trunks_.fullest_jump, leaving.count());
  }

  std::size_t furthest_behind() const {
    std::size_t last = std::countr_zero(riding_.to_ulong());
    for (auto rest = riding_.to_ulong(); rest != 0; rest &= rest - 1) {
      const std::size_t share = std::countr_zero(rest);
      if (shares_[share].skipped < shares_[last].skipped) last = share;
    }
    return last;
  }

  void close_ring(const Share& share) { reach(share, share.entered + length_ - 1); }
  void reach(const Share& share, std::ptrdiff_t place) {
    const std::ptrdiff_t depth = place - share.skipped;
    trunks_.longest = std::max<std::ptrdiff_t>(trunks_.longest, depth + share.head_start);
    trunks_.depth = std::max<std::ptrdiff_t>(trunks_.depth, depth);
  }

  const RingOrder& course_;
  const Arm& arm_;
  Trunks& trunks_;
  std::vector<Share> shares_;
  ChunkSet riding_;
  std::ptrdiff_t end_ = 0;  // Of the present ring.
  std::ptrdiff_t length_ = 0;
};

}  // namespace

std::optional<Trunks> lay_trunks(const RingOrder& course, std::span<const NodeId> origins) {
  const std::size_t nodes = course.ahead.size();
  Trunks trunks{std::vector<ChunkSet>(nodes), std::vector<ChunkSet>(nodes)};
  for (std::size_t share = 0; share < origins.size(); ++share) {
    trunks.landing[index(origins[share])].set(share);
  }
  for (const Arm& arm : course.arms) {
    Layer layer(course, arm, origins, trunks);
    std::size_t begin = 0;
    for (const std::size_t end : arm.ring_ends) {
      if (!layer.lay_ring(std::exchange(begin, end), end)) return std::nullopt;
    }
  }
  return trunks;
}

}  // namespace gridcast::plan
