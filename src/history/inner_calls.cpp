#include "history/inner_calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace gridcast::history {
namespace {

// Over all of a batch's inner calls. Ranks are those of its own communicator.
struct Findings {
  std::set<int> wrong;      // Their calls were wrong by themselves.
  std::set<int> disagreed;  // At places where the members' calls differ.
  std::set<int> skipped;    // They went past a call, and had not been told of any failure.
  std::set<int> gone_roots;
  std::set<int> awaited;  // The members of calls that had a deadline.
  bool has_other_members = false;
};

class Survey {
 public:
  Survey(const HistoryCommunicator& communicator, const HistoryCollective& batch)
      : communicator_(communicator), batch_(batch), outcome_(batch.outcome.value()) {
    for (const Caller& caller : batch.callers) lives_[caller.rank] = caller.since;
  }

  Findings run() {
    for (const InnerCalls& inner : batch_.inner | std::views::values) {
      Ranks members;
      std::set<int> outer_members;
      for (int rank = 0; rank < std::ssize(inner.roster); ++rank) {
        if (!is_member(outer_rank(inner, rank))) continue;
        members.push_back(rank);
        outer_members.insert(outer_rank(inner, rank));
      }
      found_.has_other_members |=
          inner.members_of_results.size() > inner.members_of_results.count(members);
      for (const auto& [place, callers] : inner.callers) look_at(inner, outer_members, callers);
    }
    return found_;
  }

 private:
  int outer_rank(const InnerCalls& inner, int rank) const {
    const Ranks& roster = communicator_.roster;
    return static_cast<int>(std::ranges::find(roster, inner.roster.at(rank)) - roster.begin());
  }
  bool is_member(int rank) const { return std::ranges::binary_search(outcome_.members, rank); }

  void look_at(const InnerCalls& inner, const std::set<int>& members,
               const std::vector<Caller>& callers) {
    std::set<HistoryCall> calls;
    std::set<int> absent = members;
    for (const Caller& caller : callers) {
      if (!is_member(caller.rank) || caller.since < lives_[caller.rank]) continue;
      absent.erase(caller.rank);
      HistoryCall call = *caller.call;
      if (!call.flaw.empty()) found_.wrong.insert(caller.rank);
      if (call.root && !is_member(outer_rank(inner, *call.root)))
        found_.gone_roots.insert(outer_rank(inner, *call.root));
      if (std::exchange(call.has_deadline, false))
        found_.awaited.insert(members.begin(), members.end());
      calls.insert(std::move(call));
    }
    if (calls.size() > 1) found_.disagreed.insert(members.begin(), members.end());
    for (const int rank : calls.empty() ? std::set<int>() : absent) {
      if (!batch_.told_inside.contains(rank)) found_.skipped.insert(rank);
    }
  }

  const HistoryCommunicator& communicator_;
  const HistoryCollective& batch_;
  const HistoryOutcome& outcome_;
  std::map<int, std::uint64_t> lives_;
  Findings found_;
};

}  // namespace

std::string fault_in_success(const HistoryCommunicator& communicator,
                             const HistoryCollective& batch) {
  const Findings found = Survey(communicator, batch).run();
  if (!found.wrong.empty()) return "one was wrong";
  if (!found.disagreed.empty()) return "they disagreed";
  if (!found.skipped.empty()) return fmt::format("rank {} left one out", *found.skipped.begin());
  if (!found.gone_roots.empty()) return "the root of one is gone";
  return found.has_other_members ? "one had other members than the batch" : "";
}

// A rank that abandons the batch need not wait for those in inner calls, so not all may be named.
bool inner_calls_explain(const HistoryCommunicator& communicator, const HistoryCollective& batch) {
  if (batch.inner.empty()) return false;
  Findings found = Survey(communicator, batch).run();
  const HistoryOutcome& outcome = batch.outcome.value();
  const auto names_only = [&](const std::set<int>& ranks) {
    return !outcome.culprits.empty() && std::ranges::includes(ranks, outcome.culprits);
  };
  const auto note_wrong = [&](const std::vector<Caller>& callers) {
    for (const Caller& caller : callers) {
      if (!caller.call->flaw.empty()) found.wrong.insert(caller.rank);
    }
  };
  note_wrong(batch.callers);
  std::ranges::for_each(batch.later_callers | std::views::values, note_wrong);
  if (outcome.error == "refused") return names_only(found.wrong);
  if (outcome.error == "mismatch") return names_only(found.disagreed) || names_only(found.skipped);
  if (outcome.error == "root_gone") return names_only(found.gone_roots);
  return outcome.error == "deadline_missed" && !found.awaited.empty() &&
         std::ranges::includes(found.awaited, outcome.culprits);
}

}  // namespace gridcast::history
