#include "engine/call_summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/exact_sum.hpp"

namespace gridcast::engine {
namespace {

// The values came over the wire, so they may be out of range.
std::string_view look_up(std::initializer_list<std::string_view> names, auto value) {
  const auto at = static_cast<std::size_t>(value);
  return at < names.size() ? names.begin()[at] : "unknown";
}

// What each argument is called, and its value. A difference in one may explain those after it.
std::array<std::pair<std::string_view, std::string>, 5> arguments(const CallSummary& form) {
  const std::string bytes = fmt::format("{}-byte elements", form.element);
  return {{{"call",
            std::string(form.collective == Collective::batch ? "its end" : name(form.collective))},
           {"type", std::string(look_up({bytes, "int32", "int64", "uint32", "uint64", "float32",
                                         "float64", "complex64", "complex128"},
                                        form.type))},
           {"operation",
            std::string(look_up({"sum", "prod", "min", "max", "custom", "exact"}, form.op))},
           {"root", std::to_string(form.root)},
           {"count", fmt::format("{}{}", form.count, form.uneven ? " in all blocks" : "")}}};
}

std::string ranks_text(const RankList& list) {
  constexpr std::size_t kNamed = 4;
  const std::vector<Rank> ranks = list.expand();
  const auto named = std::span(ranks).first(std::min(ranks.size(), kNamed));
  return fmt::format(
      "rank{} {}{}", ranks.size() == 1 ? "" : "s", fmt::join(named, ", "),
      ranks.size() > kNamed ? fmt::format(" and {} more", ranks.size() - kNamed) : "");
}

}  // namespace

CallSummary CallSummary::of(const CollectiveArgs& call) {
  if (call.part_of) return {.collective = *call.part_of, .is_in_batch = call.place.has_value()};
  // As the program spelled it.
  if (call.op == Op::exact) {
    CallSummary summary = of({.collective = call.collective, .type = Type::f64, .element = 8});
    summary.op = Op::exact;
    summary.count = call.count / base::ExactSum::kWords;
    summary.is_in_batch = call.place.has_value();
    return summary;
  }
  return {call.collective,
          call.type,
          call.element,
          call.op,
          call.root,
          call.counts.empty() ? call.count : std::reduce(call.counts.begin(), call.counts.end()),
          !call.counts.empty(),
          call.place.has_value()};
}

std::string describe_difference(const CallSummary& one, const RankList& its_ranks,
                                const CallSummary& other, const RankList& other_ranks) {
  if (one.is_in_batch != other.is_in_batch) {
    const auto [inside, outside] =
        one.is_in_batch ? std::tie(its_ranks, other_ranks) : std::tie(other_ranks, its_ranks);
    return fmt::format("a batch is open on {} but not on {}", ranks_text(inside),
                       ranks_text(outside));
  }
  const auto these = arguments(one);
  const auto those = arguments(other);
  const auto [mine, theirs] = std::ranges::mismatch(these, those);
  if (mine != these.end()) {
    return fmt::format("the {} is {} on {} but {} on {}", mine->first, mine->second,
                       ranks_text(its_ranks), theirs->second, ranks_text(other_ranks));
  }
  std::string_view what = "signature, the shared result, or the dtype or order of a Python array,";
  if (one.op == Op::custom) what = "custom operation or its signature";
  if (one.uneven) what = "list of counts, or else the signature or the shared result,";
  if (one.collective == Collective::exchange) what = "pattern's name, or else the signature,";
  if (one.collective == Collective::split) what = "split's name or kind";
  if (one.collective == Collective::save) what = "choice of save(), start_save() or flush()";
  if (one.collective == Collective::restore) what = "choice of restore() or start_over()";
  return fmt::format("the {} on {} is not that on {}", what, ranks_text(its_ranks),
                     ranks_text(other_ranks));
}

std::string in_batch_at(BatchPlace place, const std::string& reason) {
  return fmt::format("in call {} of the batch, {}", place, reason);
}

}  // namespace gridcast::engine
