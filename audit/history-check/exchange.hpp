// One rank's side of one collective: its buffers, and the judgement of what came back in them.
#pragma once

#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "values.hpp"

using gridcast::Collective;

// What all ranks of a communicator agree to call.
struct Spec {
  Collective collective = Collective::barrier;
  Type type = Type::u64;
  Op op = Op::sum;
  std::size_t count = 0;            // Elements in the vector, an even block or a side.
  std::vector<std::size_t> counts;  // Uneven blocks.
  int root = 0;
  std::size_t triples = 1;  // In one element of Type::byte.
  int operation = 0;        // Which of the custom operations.
  u64 key = 0;              // Names the inputs.
  int repeat = -1;          // Calls with the same number here have the same inputs, in every run.

  std::size_t element() const { return size_of(type) * triples; }
  bool rooted() const {
    return is(Collective::broadcast, Collective::scatter, Collective::gather, Collective::reduce);
  }
  bool reduces() const {
    return is(Collective::reduce, Collective::allreduce, Collective::reduce_scatter);
  }
  bool blocked() const {
    return is(Collective::scatter, Collective::gather, Collective::allgather,
              Collective::reduce_scatter);
  }
  bool is(auto... kinds) const { return ((collective == kinds) || ...); }

  // Equal for calls that agree.
  std::string text() const {
    std::string words(gridcast::name(collective));
    if (is(Collective::barrier)) return words;
    words += " t" + std::to_string(static_cast<int>(type)) + "x" + std::to_string(triples) + " n";
    words += counts.empty()
                 ? std::to_string(count)
                 : "#" + std::to_string(digest(std::as_bytes(std::span(counts))) % 1000000);
    if (reduces()) words += " op" + std::to_string(static_cast<int>(op));
    if (reduces() && op == Op::custom) words += "." + std::to_string(operation);
    if (rooted()) words += " root" + std::to_string(root);
    return words;
  }
};

struct Seat {
  gridcast::Grid grid;
  std::vector<int> roster;  // World ranks.
  int me = 0;
};

inline std::atomic<int> g_slow_combine_ms = 0;  // The next custom operation takes this long.

inline void sleep_if_told() {
  if (g_slow_combine_ms.load(std::memory_order_relaxed)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(g_slow_combine_ms.exchange(0)));
  }
}

// Operations of several signatures use this, and so share its scratch space with no lock.
inline void merge_in_scratch(void* into, const void* from, std::size_t triples) {
  constexpr std::size_t kRoom = 64;
  static Triple scratch[kRoom];
  for (std::size_t first = 0; first < triples; first += kRoom) {
    const std::size_t count = std::min(kRoom, triples - first), at = first * sizeof(Triple);
    std::memcpy(scratch, static_cast<const std::byte*>(from) + at, count * sizeof(Triple));
    sleep_if_told();
    Triple mine[kRoom];
    std::memcpy(mine, static_cast<std::byte*>(into) + at, count * sizeof(Triple));
    for (std::size_t i = 0; i < count; ++i) mine[i] = merge(mine[i], scratch[i]);
    std::memcpy(static_cast<std::byte*>(into) + at, mine, count * sizeof(Triple));
  }
}

class Exchange {
 public:
  // `layout` draws how the input and output overlap, and 0 keeps them apart.
  Exchange(Spec spec, const Seat& place, u64 layout) : spec_(std::move(spec)), place_(place) {
    lay_out(layout);
    fill(memory_, ~spec_.key);
    if (spec_.reduces()) {
      with_reduced(spec_.type, spec_.key, spec_.op,
                   [&](auto values) { values.make(input(), place_.roster[place_.me]); });
    } else {
      fill(input(), stream(place_.me));
    }
    before_ = memory_;
    const std::lock_guard lock(all_mutex_);
    all_.insert(this);
    held_ += 2 * memory_.size();
    most_held_ = std::max(most_held_.load(), held_);
  }
  ~Exchange() {
    const std::lock_guard lock(all_mutex_);
    all_.erase(this);
    held_ -= 2 * memory_.size();
  }

  const Spec& spec() const { return spec_; }
  bool overlaps() const {
    return in_size_ && out_size_ && in_ < out_ + out_size_ && out_ < in_ + in_size_;
  }
  std::span<std::byte> input() { return {memory_.data() + in_, in_size_}; }
  std::span<std::byte> output() { return {memory_.data() + out_, out_size_}; }

  gridcast::Call call() {
    gridcast::Call call;
    if (spec_.is(Collective::barrier)) return call;
    call.collective = spec_.collective;
    call.input = input();
    call.output = output();
    call.type = spec_.type;
    call.element_size = spec_.element();
    call.root = spec_.rooted() ? spec_.root : 0;
    call.counts = spec_.counts;
    if (spec_.reduces()) call.op = spec_.op;
    if (call.op == Op::custom && (spec_.operation > 0 || spec_.triples > 1)) {
      call.signature = "merge " + std::to_string(spec_.operation);
      call.combine = [triples = spec_.triples](void* into, const void* from, std::size_t count) {
        merge_in_scratch(into, from, count * triples);
      };
    } else if (call.op == Op::custom) {
      call.combine = gridcast::custom<Triple>([](Triple a, Triple b) {
                       sleep_if_told();
                       return merge(a, b);
                     }).combine;
    }
    return call;
  }

  void overwrite_input() {
    fill(input(), mix(spec_.key));
    before_ = memory_;
  }
  // Samples the output while the library may be writing it.
  bool output_touched() const {
    const volatile std::byte* live = memory_.data();
    for (std::size_t step = 0; out_size_ > 0 && step <= 128; ++step) {
      const std::size_t at = out_ + (out_size_ - 1) * step / 128;
      if (live[at] != before_[at]) return true;
    }
    return false;
  }
  void seal() { before_ = memory_; }
  bool unchanged() const { return before_ == memory_; }

  // These two give "" if all is well, and may be asked once.
  std::string judge_success(const std::vector<int>& members) {
    if (spec_.reduces()) {
      std::vector<int> ranks;
      for (int member : members) ranks.push_back(place_.roster.at(member));
      const std::size_t first = spec_.blocked() ? offset(place_.me) / size_of(spec_.type) : 0;
      const std::size_t wrong = with_reduced(spec_.type, spec_.key, spec_.op, [&](auto values) {
        return values.count_wrong(output(), first, ranks);
      });
      if (wrong) return "result: " + std::to_string(wrong) + " wrong elements";
      std::copy_n(memory_.begin() + out_, out_size_, before_.begin() + out_);
    } else if (out_size_ > 0) {
      expect_moved({before_.data() + out_, out_size_}, members);
    }
    return first_difference();
  }
  std::string judge_failure(bool may_be_untouched) {
    if (overlaps()) {
      for (std::size_t at = out_; at < out_ + out_size_; ++at) {
        if (at < in_ || at >= in_ + in_size_) before_[at] = memory_[at];
      }
    } else if (!may_be_untouched || !unchanged()) {
      std::fill_n(before_.begin() + out_, out_size_, std::byte{0});
    }
    return first_difference();
  }

  // What a program's destructors might do to its buffers as it exits.
  static void destroy_all() {
    const std::lock_guard lock(all_mutex_);
    for (Exchange* exchange : all_) std::ranges::fill(exchange->memory_, std::byte{0x5a});
  }
  static std::size_t most_held() { return most_held_; }

 private:
  static constexpr std::size_t kGuard = 64;

  u64 stream(int rank) const { return hash(spec_.key, place_.roster[rank]); }
  std::size_t block(int rank) const {
    return spec_.element() * (spec_.counts.empty() ? spec_.count : spec_.counts[rank]);
  }
  std::size_t offset(int rank) const {
    if (spec_.counts.empty()) return rank * block(0);
    return spec_.element() *
           std::accumulate(spec_.counts.begin(), spec_.counts.begin() + rank, std::size_t{0});
  }

  void lay_out(u64 layout) {
    const bool root = place_.me == spec_.root;
    const std::size_t mine = block(place_.me), all = offset(static_cast<int>(place_.roster.size()));
    const auto sizes = [&](std::size_t in, std::size_t out) { in_size_ = in, out_size_ = out; };
    switch (spec_.collective) {
      case Collective::broadcast:
        sizes(root ? mine : 0, root ? 0 : mine);
        break;
      case Collective::scatter:
        sizes(root ? all : 0, mine);
        break;
      case Collective::gather:
        sizes(mine, root ? all : 0);
        break;
      case Collective::allgather:
        sizes(mine, all);
        break;
      case Collective::reduce:
        sizes(mine, root ? mine : 0);
        break;
      case Collective::allreduce:
        sizes(mine, mine);
        break;
      case Collective::reduce_scatter:
        sizes(all, mine);
        break;
      case Collective::halo:
        sizes(4 * mine, 4 * mine);
        break;
      default:
        break;
    }
    in_ = out_ = kGuard;
    const std::size_t element = spec_.element();
    if (layout == 0 || !in_size_ || !out_size_) {
      out_ = 2 * kGuard + (in_size_ + 15) / 16 * 16;
    } else if (layout % 3 == 0) {  // The usual way in place.
      if (spec_.blocked()) (in_size_ < out_size_ ? in_ : out_) += offset(place_.me);
    } else if (layout % 3 == 1) {
      out_ += element * (mix(layout) % (in_size_ / element));
    } else {
      in_ += element * (mix(layout) % (out_size_ / element));
    }
    memory_.resize(std::max(in_ + in_size_, out_ + out_size_) + kGuard);
  }

  void expect_moved(std::span<std::byte> want, const std::vector<int>& members) const {
    if (spec_.is(Collective::broadcast)) fill(want, stream(spec_.root));
    if (spec_.is(Collective::scatter)) fill(want, stream(spec_.root), offset(place_.me));
    if (spec_.is(Collective::gather, Collective::allgather)) {
      for (int member : members) fill(want.subspan(offset(member), block(member)), stream(member));
    }
    if (!spec_.is(Collective::halo)) return;
    for (int side = 0; side < 4; ++side) {
      const auto peer = std::ranges::find(place_.roster, neighbour(side, place_.grid.wrap)) -
                        place_.roster.begin();
      if (!std::ranges::binary_search(members, peer)) continue;
      const std::span<std::byte> from = want.subspan(side * block(0), block(0));
      fill(from, stream(peer), (side + 2) % 4 * block(0));
    }
  }

  // The world rank behind a side, or -1.
  int neighbour(int side, bool wrap) const {
    const int rows = place_.grid.rows, columns = place_.grid.columns,
              per_node = place_.grid.ranks_per_node;
    const int me = place_.roster[place_.me], node = me / per_node;
    const int row = node / columns + (side == 1) - (side == 3);
    const int column = node % columns + (side == 0) - (side == 2);
    if (!wrap && (row < 0 || row >= rows || column < 0 || column >= columns)) return -1;
    return ((row + rows) % rows * columns + (column + columns) % columns) * per_node +
           me % per_node;
  }

  std::string first_difference() const {
    if (unchanged()) return "";
    const std::size_t at = std::ranges::mismatch(memory_, before_).in1 - memory_.begin();
    if (at >= out_ && at < out_ + out_size_) {
      return "result: byte " + std::to_string(at - out_) + " of " + std::to_string(out_size_);
    }
    return at >= in_ && at < in_ + in_size_ ? "input: byte " + std::to_string(at - in_) : "guard";
  }

  Spec spec_;
  const Seat& place_;
  std::vector<std::byte> memory_, before_;
  std::size_t in_ = 0, in_size_ = 0, out_ = 0, out_size_ = 0;

  static inline std::mutex& all_mutex_ = *new std::mutex;  // These outlive exit().
  static inline std::set<Exchange*>& all_ = *new std::set<Exchange*>;
  static inline std::size_t held_ = 0;
  static inline std::atomic<std::size_t> most_held_ = 0;
};
