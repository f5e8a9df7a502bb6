#include "engine/batch_history.hpp"

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "engine/commit.hpp"

namespace gridcast::engine {
namespace {

// Long enough that a solver's calls are proved first, and short enough that nobody waits for it.
constexpr Duration kPatience = std::chrono::milliseconds(20);

}  // namespace

void BatchHistory::add(std::span<const LocalCall> calls) {
  const CollectiveArgs& first = *calls.front().issue;
  const std::uint64_t own = fingerprint(first);
  last_check_ = base::checksum_of_numbers(last_check_, own);
  entries_.push_back({last_check_, own, CallSummary::of(first), waves_.context.now,
                      !first.place || calls_differ(calls)});
}

const BatchHistory::Entry* BatchHistory::find(BatchPlace place) const {
  return place >= first_ && place < end() ? &entries_[place - first_] : nullptr;
}

void BatchHistory::on_proved(BatchPlace end) {
  for (; first_ < end; ++first_) entries_.pop_front();
  next_report_ = std::max(next_report_, end);
  from_children_.erase(from_children_.begin(), from_children_.lower_bound(end));
}

void BatchHistory::on_reached(NodeId child, BatchPlace place, std::uint64_t check, bool differs) {
  last_reports_[child] = place;
  if (place < first_) return;
  Report& all = from_children_.try_emplace(place, Report{check}).first->second;
  all.differs = all.differs || differs || all.check != check;
}

Time BatchHistory::next_report_due() const {
  const Entry* const entry = find(next_report_);
  if (entry == nullptr || has_reported_difference_) return kNever;
  return entry->differs ? entry->since : entry->since + kPatience;
}

Time BatchHistory::wake_at() const {
  const Time due = next_report_due();
  return due > waves_.context.now ? due : kNever;
}

void BatchHistory::advance() {
  const plan::Branch& tree = waves_.view.calls;
  const auto is_far_enough = [this](BatchPlace reported) { return reported >= next_report_; };
  while (next_report_due() <= waves_.context.now && last_reports_.size() == tree.children.size() &&
         std::ranges::all_of(last_reports_ | std::views::values, is_far_enough)) {
    const BatchPlace place = next_report_++;
    const Entry& own = entries_[place - first_];
    const auto below = from_children_.extract(place);
    has_reported_difference_ =
        own.differs || (below && (below.mapped().differs || below.mapped().check != own.check));
    Waves of_call = waves_;
    of_call.label = in_batch(waves_.label, place, own.check);
    if (!of_call.send_up(tree, Opcode::reached, has_reported_difference_ ? 1 : 0) &&
        has_reported_difference_) {
      mismatch_ = place;
    }
  }
}

void BatchHistory::on_new_map() {
  from_children_.clear();
  last_reports_.clear();
  next_report_ = first_;
  has_reported_difference_ = false;
  mismatch_.reset();
}

}  // namespace gridcast::engine
