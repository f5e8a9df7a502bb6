#include "engine/inner_calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace gridcast::engine {
namespace {

RankList callers_of(const CommProgress& progress) {
  RankList all;
  for (const RankList& ranks : progress.callers | std::views::values) all = united(all, ranks);
  return all;
}

// By their ranks in the roster.
RankList among(const std::vector<Rank>& roster, const RankList& world_ranks) {
  const std::vector<Rank> sought = world_ranks.expand();
  std::vector<Rank> found;
  for (Rank rank = 0; rank < std::ssize(roster); ++rank) {
    if (std::ranges::binary_search(sought, roster[rank])) found.push_back(rank);
  }
  return RankList(found);
}

RankList in_both(const RankList& one, const RankList& other) {
  return without(one, without(one, other));
}

RankList in_the_world(const RankList& ranks, const std::vector<Rank>& roster) {
  std::set<Rank> found;
  for (const Rank rank : ranks.expand()) {
    if (rank < std::ssize(roster)) found.insert(roster[rank]);
  }
  return RankList({found.begin(), found.end()});
}

// `outside` is the same communicator's progress outside the batch, if it is known.
std::optional<Failure> failure_of(const CommProgress& inner, const InnerProgress& of,
                                  const CommProgress& outer, const CommProgress* outside) {
  if (of.failure) return of.failure;
  if (outer.some_lag || inner.some_lag || inner.all_prepared || inner.callers.empty())
    return std::nullopt;
  if (const Refusals& refusals = inner.abandoners; !refusals.ranks.empty())
    return Failure{.error = Error::refused, .culprits = refusals.ranks, .reason = refusals.reason};
  if (std::optional<Failure> failure = failure_in(inner, of.members)) return failure;
  const RankList callers = callers_of(inner);
  const RankList absent = without(of.members, callers);
  if (const RankList gone = in_both(absent, among(of.roster.expand(), outer.beyond));
      !gone.empty()) {
    return Failure{.error = Error::mismatch,
                   .culprits = gone,
                   .reason = "some ranks have gone past the batch without this call"};
  }
  if (outside == nullptr || outside->some_lag) return std::nullopt;
  const RankList elsewhere = in_both(absent, callers_of(*outside));
  if (elsewhere.empty() || without(callers, callers_of(*outside)).empty()) return std::nullopt;
  return Failure{.error = Error::mismatch,
                 .culprits = elsewhere,
                 .reason = "some ranks call inside the batch, and others outside it"};
}

}  // namespace

void judge_inner_calls(RecoveryReport& verdict) {
  const auto progress_of = [&](CommunicatorId id) {
    const auto found = verdict.communicators.find(id);
    return found == verdict.communicators.end() ? nullptr : &found->second;
  };
  for (const CommProgress& inner : verdict.communicators | std::views::values) {
    if (!inner.inner) continue;
    const InnerProgress& of = *inner.inner;
    CommProgress* const outer = progress_of(of.batch.outer);
    // A batch that all are prepared for is settled as it stands, and the next is not to blame.
    if (outer == nullptr || outer->next != of.batch.sequence || outer->all_prepared) continue;
    outer->inner_calls_wait |= !inner.callers.empty() && !outer->some_lag;
    std::optional<Failure> failure =
        failure_of(inner, of, *outer, progress_of(of.batch.ranks_of()));
    if (!failure || outer->inner_failure) continue;
    failure->culprits = in_the_world(failure->culprits, of.roster.expand());
    if (!failure->reason.empty() && of.batch.ranks_of() != of.batch.outer) {
      failure->reason =
          fmt::format("in the batch's call {} on {}, {}", inner.next, of.path, failure->reason);
    }
    outer->inner_failure = std::move(failure);
  }
}

std::optional<Failure> failure_inside(const CommProgress& verdict,
                                      const std::vector<Rank>& world_ranks,
                                      const RankList& members) {
  if (verdict.inner_calls_wait && !verdict.abandoners.ranks.empty())
    return failure_by(verdict.abandoners, members);
  std::optional<Failure> failure = verdict.inner_failure;
  if (failure) failure->culprits = among(world_ranks, failure->culprits);
  return failure;
}

}  // namespace gridcast::engine
