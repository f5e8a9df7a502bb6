// A collective that is long enough for several faults to strike it. long_checks.py judges it.
//
// Word i of a rank's input is its `factor` times pattern(i), as integers or as doubles. A
// communicator's calls repeat every eight numbers, with the doubles scaled by a power of two. So
// stale data is wrong, and yet every float sum can be compared, bit for bit, with a run without
// faults.
#pragma once

#include <atomic>
#include <memory>
#include <numeric>
#include <thread>

#include "arena.hpp"
#include "line.hpp"
#include "pages.hpp"

namespace audit {

using namespace std::chrono_literals;

class LongCall {
 public:
  LongCall(const AuditScript& script, gridcast::Sequence sequence, Rank rank)
      : sequence_(sequence), rank_(rank), counts_(script.size) {
    draw(script);
    const std::size_t whole =
        std::reduce(counts_.words().begin(), counts_.words().end()) * kind_.lanes;
    const std::size_t mine = counts_.words()[rank] * kind_.lanes;
    const auto [in, out] = lengths(whole, mine);
    step_.in_place &= in != 0 && out != 0;
    first_ = std::make_unique<Pages>(step_.in_place ? std::max(in, out) : in);
    second_ = std::make_unique<Pages>(step_.in_place ? 0 : out);
    in_words_ = in;
    out_words_ = out;
    if (step_.in_place && step_.collective == Collective::allgather) in_at_ = first_word_of_block();
    std::ranges::fill(output(), kBlank);
    fill();
    if (!step_.in_place) first_->make_read_only();
  }

  void describe_issue(AuditLine& line) {
    line("op", name(step_.collective))("element", kind_.name)("count", step_.count);
    line("root", step_.has_root() ? step_.root : -1)("counts", counts_.words());
    line("wrong", refusal())("deadline", deadline().value_or(0ns).count());
    line("lanes", kind_.lanes)("in_place", step_.in_place)("factor", factor_);
    line("words", std::array{in_words_, out_words_})("input", digest(std::as_bytes(input())));
  }

  gridcast::Call call() {
    return {.collective = step_.collective,
            .input = std::as_bytes(input()),
            .output = std::as_writable_bytes(output()),
            .type = kind_.type,
            .element_size = kind_.lanes * 8,
            .op = kind_.type == Type::byte ? Op::custom : Op::sum,
            .combine = kind_.type == Type::byte ? counting_sum().borrowing() : nullptr,
            .root = step_.has_root() ? step_.root : 0,
            .counts = step_.has_blocks() ? gridcast::Counts(counts_.words()) : gridcast::Counts(),
            .refusal = refusal()};
  }

  // Each of these ends the call while its data is under way.
  std::optional<std::chrono::nanoseconds> deadline() const {
    return misuse_ == Misuse::deadline ? std::optional(60ms) : std::nullopt;
  }
  bool is_abandoned() const { return misuse_ == Misuse::abandon; }

  void take_back_counts() { counts_.take_back(true); }

  void take_back() {
    combined_at_return_ = *combined_;
    for (Pages* pages : {first_.get(), second_.get(), &counts_}) {
      pages->take_back(mix(sequence_ + mix(rank_)) % 2 == 0);
    }
  }

  void describe_return(AuditLine& line, bool success) {
    line("input", digest(std::as_bytes(input())))("combined", combined_at_return_);
    line("zeroed", std::ranges::count(output(), 0) == std::ssize(output()));
    if (success && kind_.floats && out_words_ != 0) line("factors", unscale());
    line("output", digest(std::as_bytes(output())));
  }

  bool used_since_return() const {
    return first_->written_since_taken_back() || second_->written_since_taken_back() ||
           *combined_ != combined_at_return_;
  }

 private:
  struct Kind {
    std::string_view name;
    Type type;
    std::size_t lanes;
    bool floats;
  };
  enum class Misuse { none, deadline, refusal, other_size, abandon };
  struct LongStep : AuditStep {
    bool in_place = false;
  };
  static constexpr Kind kIntegers{"u64", Type::u64, 1, false};
  static constexpr Kind kDoubles{"f64", Type::f64, 1, true};
  static constexpr Kind kCustomIntegers{"u64x5", Type::byte, 5, false};
  static constexpr Kind kLargerThanAPacket{"u64x9001", Type::byte, 9001, false};
  static constexpr Kind kLargest{"u64x32768", Type::byte, 32768, false};
  static constexpr Kind kCustomDoubles{"f64x3", Type::byte, 3, true};
  static constexpr std::uint64_t kBlank = 0xa5a5a5a5a5a5a5a5;

  static std::uint64_t pattern(std::size_t index) {
    const std::uint64_t word = 0x9e3779b97f4a7c15 * (index + 1);
    return (word ^ (word >> 29)) | 1;
  }
  static double from_one_to_two(std::uint64_t word) {
    return std::bit_cast<double>((word >> 12) | std::bit_cast<std::uint64_t>(1.0));
  }

  void draw(const AuditScript& script) {
    using enum Collective;
    Dice once(mix(script.seed) + sequence_);
    const Collective mover =
        std::array{allgather, allgather, gather, scatter, halo}[once.below(script.halos ? 5 : 4)];
    const std::array<std::pair<Collective, Kind>, 7> cycle = {{{allreduce, kDoubles},
                                                               {broadcast, kIntegers},
                                                               {allreduce, kCustomDoubles},
                                                               {reduce, kDoubles},
                                                               {mover, kIntegers},
                                                               {reduce_scatter, kCustomDoubles},
                                                               {allreduce, kCustomIntegers}}};
    std::tie(step_.collective, kind_) = cycle[(script.seed % 7 + sequence_ % 8) % 7];
    if (kind_.lanes == kCustomIntegers.lanes && once.one_in(3)) kind_ = kLargerThanAPacket;
    if (script.all_types && kind_.lanes == kLargerThanAPacket.lanes) kind_ = kLargest;
    Dice recurring(mix(script.seed) + sequence_ % 8);
    step_.in_place = once.one_in(2) && step_.collective != halo;
    step_.root = static_cast<Rank>((kind_.floats ? recurring : once).below(script.size));
    step_.count =
        (script.long_bytes / 2 + recurring.below(script.long_bytes / 2)) / 8 / kind_.lanes;
    const std::size_t even = step_.count / script.size;
    for (std::uint64_t& count : counts_.words()) count = even / 2 + recurring.below(even + 1);
    factor_ = mix(mix(script.seed + (kind_.floats ? 0 : sequence_)) + rank_) | 1;
    if (!once.one_in(script.long_misuse_odds) || Rank(once.below(script.size)) != rank_) return;
    misuse_ = static_cast<Misuse>(1 + once.below(script.abandons ? 4 : 3));
    if (misuse_ == Misuse::other_size && !step_.has_blocks()) step_.count += 4;
  }

  std::string refusal() const { return misuse_ == Misuse::refusal ? "a wrapper objects" : ""; }

  std::array<std::size_t, 2> lengths(std::size_t whole, std::size_t mine) const {
    const std::size_t vector = step_.count * kind_.lanes;
    const std::size_t root = rank_ == step_.root ? 1 : 0;
    return step_.lengths(vector / (step_.collective == Collective::halo ? 4 : 1), mine, whole,
                         root);
  }

  std::size_t first_word_of_block() const {
    return std::reduce(counts_.words().begin(), counts_.words().begin() + rank_) * kind_.lanes;
  }
  std::span<std::uint64_t> input() const { return first_->words().subspan(in_at_, in_words_); }
  std::span<std::uint64_t> output() const {
    return (step_.in_place ? first_ : second_)->words().first(out_words_);
  }
  double scale() const { return static_cast<double>(1U << sequence_ % 31); }

  void fill() {
    const double factor = from_one_to_two(factor_) * scale();
    for (std::size_t at = 0; std::uint64_t & word : input()) {
      word = pattern(at++);
      word = kind_.floats ? std::bit_cast<std::uint64_t>(factor * from_one_to_two(word))
                          : factor_ * word;
    }
  }

  // Gives the least and the greatest ratio of a word to its pattern: the sum of the factors.
  std::array<double, 2> unscale() {
    std::array<double, 2> range = {1e300, -1};
    std::size_t at = step_.has_blocks() ? first_word_of_block() : 0;
    for (std::uint64_t& word : output()) {
      const double value = std::bit_cast<double>(word) / scale();
      const double ratio = std::isfinite(value) ? value / from_one_to_two(pattern(at)) : 0;
      range = {std::min(range[0], ratio), std::max(range[1], ratio)};
      word = std::bit_cast<std::uint64_t>(value);
      ++at;
    }
    return range;
  }

  // Counts the elements that it combines, which shows a rerun without the library's word for it.
  // Now and then it takes longer than a link may be silent.
  gridcast::Combine counting_sum() const {
    const bool dawdles = mix(factor_ + sequence_) % 64 == 0;
    return [kind = kind_, combined = combined_, dawdles](void* into, const void* from,
                                                         std::size_t count) {
      if (combined->fetch_add(count) == 0 && dawdles) {
        std::this_thread::sleep_for(400ms);
      }
      (kind.floats ? add_lanes<double> : add_lanes<std::uint64_t>)(into, from, count * kind.lanes);
    };
  }

  gridcast::Sequence sequence_;
  Rank rank_;
  Pages counts_;
  LongStep step_;
  Kind kind_ = kIntegers;
  Misuse misuse_ = Misuse::none;  // By this rank alone.
  std::uint64_t factor_ = 0;
  std::unique_ptr<Pages> first_;   // The input, and in place the output too.
  std::unique_ptr<Pages> second_;  // A separate output.
  std::size_t in_at_ = 0;
  std::size_t in_words_ = 0;
  std::size_t out_words_ = 0;
  std::shared_ptr<std::atomic<std::size_t>> combined_ =
      std::make_shared<std::atomic<std::size_t>>(0);
  std::size_t combined_at_return_ = 0;
};

}  // namespace audit
