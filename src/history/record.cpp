#include "history/record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "history/inner_calls.hpp"

namespace gridcast::history {
namespace {

bool holds(const Ranks& ascending, int rank) { return std::ranges::binary_search(ascending, rank); }

Ranks without(const Ranks& ranks, const Ranks& removed) {
  Ranks rest;
  std::ranges::set_difference(ranks, removed, std::back_inserter(rest));
  return rest;
}

// Walks through one communicator's collectives in order.
class Walk {
 public:
  Walk(const Record& record, std::string_view name, const HistoryCommunicator& communicator,
       std::vector<Breach>& breaches)
      : record_(record), name_(name), communicator_(communicator), breaches_(breaches) {}

  void run() {
    auto start = communicator_.starts.begin();
    for (const auto& [sequence, logged] : communicator_.collectives) {
      for (; start != communicator_.starts.end() && start->next <= sequence; ++start) {
        check_start(*start);
      }
      move_to(sequence);
      HistoryCollective collective = with_standing_calls(logged);
      if (!collective.outcome) continue;
      const bool failed_inside = inner_calls_explain(communicator_, collective);
      if (collective.outcome->error == "none" && record_.lost.empty()) {
        const std::string fault = fault_in_success(communicator_, collective);
        expect(fault.empty(), Promise::batches, "it succeeded, but of its inner calls {}", fault);
      }
      if (collective.outcome->error != "deadline_missed") go_to_deciding_place(collective);
      if (!failed_inside) check_cause(collective, *collective.outcome);
      check_members(*collective.outcome);
    }
  }

 private:
  template <class... Values>
  void expect(bool kept, Promise promise, fmt::format_string<Values...> what, Values&&... values) {
    if (kept) return;
    breaches_.push_back({promise, fmt::format("{} {}: {}", name_, sequence_,
                                              fmt::format(what, std::forward<Values>(values)...))});
  }

  // A rank's call is that of its latest life. One that is leaving goes on doing so, whatever fails.
  // A life that was cut off and replaced may still be calling.
  HistoryCollective with_standing_calls(HistoryCollective collective) {
    std::ranges::stable_sort(collective.callers, {}, &Caller::since);
    std::map<int, Caller> by_rank = leaving_;
    for (const Caller& caller : collective.callers) {
      by_rank[caller.rank] = caller;
      leaving_.erase(caller.rank);
      if (caller.call->name == "leave") leaving_[caller.rank] = caller;
    }
    collective.callers.clear();
    for (const auto& [rank, caller] : by_rank) collective.callers.push_back(caller);
    return collective;
  }

  // A batch's outcome follows from the first place at which anything is amiss, or else from its
  // end.
  void go_to_deciding_place(HistoryCollective& collective) const {
    const HistoryOutcome& outcome = collective.outcome.value();
    const auto is_amiss = [&](const Caller& caller) {
      const HistoryCall& call = *caller.call;
      return holds(outcome.members, caller.rank) &&
             (!call.flaw.empty() || (call.root && !holds(outcome.members, *call.root)));
    };
    std::map<int, std::uint64_t> lives;
    for (const Caller& caller : collective.callers) lives[caller.rank] = caller.since;
    for (const auto& [place, callers] : collective.later_callers) {
      if (factions(collective, outcome).size() > 1 ||
          std::ranges::any_of(collective.callers, is_amiss)) {
        return;
      }
      collective.callers = callers;
      std::erase_if(collective.callers,
                    [&](const Caller& caller) { return caller.since != lives[caller.rank]; });
      std::ranges::sort(collective.callers, {}, &Caller::rank);
    }
  }

  // Nothing is known across a collective whose outcome nobody lived to report.
  void move_to(std::uint64_t sequence) {
    if (std::exchange(sequence_, sequence) == sequence) return;
    members_.reset();
    successes_.reset();
  }

  void check_start(const Start& start) {
    move_to(start.next);
    expect(members_.value_or(start.members) == start.members, Promise::one_map,
           "a rank was told of members {}, and others of {}", list_text(start.members),
           list_text(members_.value_or(Ranks())));
    expect(successes_.value_or(start.successes) == start.successes, Promise::one_map,
           "a rank was told of {} successes, and there were {}", start.successes,
           successes_.value_or(0));
    members_ = start.members;
    successes_ = start.successes;
  }

  void check_members(const HistoryOutcome& outcome) {
    if (outcome.error == "membership_changed") {
      check_change(outcome);
    } else {
      expect(members_.value_or(outcome.members) == outcome.members, Promise::no_silent_shrinking,
             "the members went from {} to {} unannounced", list_text(members_.value_or(Ranks())),
             list_text(outcome.members));
    }
    members_ = outcome.members;
    if (successes_ && outcome.error == "none") ++*successes_;
    ++sequence_;
  }

  void check_cause(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    if (outcome.error == "none") check_success(collective, outcome);
    if (outcome.error == "root_gone") check_root_gone(collective, outcome);
    if (outcome.error == "mismatch") check_mismatch(collective, outcome);
    if (outcome.error == "deadline_missed") check_deadline(collective, outcome);
    if (outcome.error != "membership_changed" && outcome.error != "deadline_missed") {
      check_refusals(collective, outcome);
    }
  }

  void check_change(const HistoryOutcome& outcome) {
    expect(!outcome.left.empty() || !outcome.came.empty(), Promise::no_silent_shrinking,
           "the members changed, but nobody left or came");
    if (name_ == "world") check_excuses(outcome.left);
    if (!members_) return;
    const Ranks stayed = without(*members_, outcome.left);
    const bool adds_up = stayed.size() + outcome.left.size() == members_->size() &&
                         stayed.size() + outcome.came.size() == outcome.members.size() &&
                         without(outcome.members, outcome.came) == stayed;
    expect(adds_up, Promise::no_silent_shrinking, "{} less {} with {} is not {}",
           list_text(*members_), list_text(outcome.left), list_text(outcome.came),
           list_text(outcome.members));
    if (record_.has_spares) return check_majority_with_spares(stayed, outcome.left);
    const bool half_came_back = 2 * stayed.size() == members_->size() && !stayed.empty() &&
                                (stayed.front() == members_->front() || record_.has_launcher ||
                                 has_kept_its_process(members_->front())) &&
                                without(outcome.left, outcome.came).empty();
    expect(name_ != "world" || 2 * stayed.size() > members_->size() || half_came_back,
           Promise::one_map, "{} went on, who are no majority of {}", list_text(stayed),
           list_text(*members_));
  }

  // Whether this change admits the very process that held the rank until it. Without a launcher,
  // the lowest member's process keeps the casting vote, and so has it still after a rejoin().
  bool has_kept_its_process(int rank) const {
    const auto found = record_.arrivals.find(rank);
    if (found == record_.arrivals.end()) return false;
    const WorldLife* holder = nullptr;
    for (const WorldLife& arrival : found->second) {
      if (arrival.next <= sequence_ && (holder == nullptr || arrival.next >= holder->next))
        holder = &arrival;
    }
    return holder != nullptr && std::ranges::any_of(found->second, [&](const WorldLife& arrival) {
             return arrival.next == sequence_ + 1 && arrival.after == holder->life;
           });
  }

  // Idle spares vote too, and write nothing, so all count as having voted. Exactly half may go on,
  // since a history does not say which side has the lowest node.
  void check_majority_with_spares(const Ranks& stayed, const Ranks& left) {
    if (name_ != "world") return;
    expect(!stayed.empty(), Promise::spares, "no rank stayed");
    expect(stayed.size() + record_.spare_processes.value_or(left.size()) >= left.size(),
           Promise::one_map, "{} went on without {}, and are no majority even with every spare",
           list_text(stayed), list_text(left));
  }

  // Nothing if its holder died before it had written which rank it was given.
  std::optional<int> holder_of(int rank) const {
    if (!record_.has_spares) return rank;
    const auto holders = record_.holders.find(rank);
    if (holders == record_.holders.end()) return std::nullopt;
    const auto later = holders->second.upper_bound(sequence_);
    if (later == holders->second.begin()) return std::nullopt;
    const auto [since, process] = *std::prev(later);
    const auto left = last_left_.find(rank);
    if (left != last_left_.end() && left->second >= since) return std::nullopt;
    return process;
  }

  int unspent_excuses(int process) {
    const auto excuses = record_.excuses.find(process);
    return (excuses == record_.excuses.end() ? 0 : excuses->second) - departures_[process];
  }

  // Each departure spends a fault of the rank's holder. One whose holder is not on record needs a
  // fault of a process that held no other rank, and which no other departure spends.
  void check_excuses(const Ranks& left) {
    std::set<int> busy;
    for (const int rank : communicator_.roster) {
      if (const std::optional<int> holder = holder_of(rank)) busy.insert(*holder);
    }
    int of_the_idle = 0;
    for (const auto& [process, count] : record_.excuses)
      of_the_idle += busy.contains(process) ? 0 : unspent_excuses(process);
    for (const int rank : left) {
      const std::optional<int> holder = holder_of(rank);
      last_left_[rank] = sequence_;
      if (leaving_.contains(rank)) continue;
      expect((holder ? unspent_excuses(*holder) : of_the_idle--) > 0, Promise::no_silent_shrinking,
             "rank {} was left out for no fault", rank);
      ++(holder ? departures_[*holder] : unrecorded_departures_);
    }
    int unspent = 0;
    for (const auto& [process, count] : record_.excuses) unspent += unspent_excuses(process);
    expect(unrecorded_departures_ <= std::max(unspent, 0), Promise::no_silent_shrinking,
           "some of {} were left out for no fault", list_text(left));
  }

  // Members that cannot be shown to have stayed away count as having called.
  Ranks silent_members(const HistoryCollective& collective, const HistoryOutcome& outcome) const {
    Ranks called;
    for (const Caller& caller : collective.callers) called.push_back(caller.rank);
    Ranks silent = without(outcome.members, called);
    std::erase_if(silent,
                  [&](int rank) { return record_.lost.contains(communicator_.roster.at(rank)); });
    return silent;
  }

  // The members that made each different call, the most common first.
  static std::vector<Ranks> factions(const HistoryCollective& collective,
                                     const HistoryOutcome& outcome) {
    std::map<HistoryCall, Ranks> by_call;
    for (const Caller& caller : collective.callers) {
      HistoryCall call = *caller.call;
      call.has_deadline = false;
      if (holds(outcome.members, caller.rank)) by_call[call].push_back(caller.rank);
    }
    std::vector<Ranks> groups;
    groups.reserve(by_call.size());
    for (auto& [call, ranks] : by_call) groups.push_back(std::move(ranks));
    std::ranges::stable_sort(groups, std::greater(), &Ranks::size);
    return groups;
  }

  void check_success(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    const Ranks silent = silent_members(collective, outcome);
    expect(silent.empty(), Promise::exactly_once, "it succeeded although {} never called",
           list_text(silent));
    expect(!record_.has_spares || outcome.members.size() == communicator_.roster.size(),
           Promise::spares, "it succeeded while a rank had no holder");
    expect(factions(collective, outcome).size() <= 1, Promise::no_hangs,
           "it succeeded although the calls disagreed");
    for (const Caller& caller : collective.callers) {
      if (!caller.call->root || !holds(outcome.members, caller.rank)) continue;
      return expect(holds(outcome.members, *caller.call->root), Promise::no_silent_shrinking,
                    "it succeeded although its root is gone");
    }
  }

  void check_root_gone(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    const bool gone = std::ranges::any_of(collective.calls, [&](const HistoryCall& call) {
      return call.root && !holds(outcome.members, *call.root);
    });
    expect(gone, Promise::no_silent_shrinking, "its root is said to be gone, but is a member");
  }

  void check_mismatch(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    if (!record_.lost.empty()) return;
    const std::vector<Ranks> groups = factions(collective, outcome);
    expect(groups.size() > 1, Promise::no_hangs, "a mismatch, although the calls agreed");
    if (groups.size() < 2 || !silent_members(collective, outcome).empty()) return;
    const Ranks innocent = without(outcome.members, outcome.culprits);
    expect(innocent.size() == groups.front().size() && std::ranges::count(groups, innocent) == 1,
           Promise::no_hangs, "it blames {}, but the most common call was that of {}",
           list_text(outcome.culprits), list_text(groups.front()));
  }

  void check_refusals(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    if (!record_.lost.empty()) return;
    Ranks wrong;
    std::string first_flaw;
    for (const Caller& caller : collective.callers) {
      if (caller.call->flaw.empty() || !holds(outcome.members, caller.rank)) continue;
      if (wrong.empty()) first_flaw = caller.call->flaw;
      wrong.push_back(caller.rank);
    }
    expect(wrong.empty() != (outcome.error == "refused"), Promise::no_hangs,
           "it ended with {} after {} wrong calls", outcome.error, wrong.size());
    if (outcome.error != "refused") return;
    expect(outcome.culprits == wrong, Promise::no_hangs,
           "it blames {}, but the calls of {} were wrong", list_text(outcome.culprits),
           list_text(wrong));
    expect(outcome.reason.find(first_flaw) != std::string::npos, Promise::no_hangs,
           "its reason is {}, but what was wrong is {}", outcome.reason, first_flaw);
  }

  void check_deadline(const HistoryCollective& collective, const HistoryOutcome& outcome) {
    expect(
        !record_.lost.empty() || std::ranges::any_of(collective.calls, &HistoryCall::has_deadline),
        Promise::no_hangs, "it missed a deadline that nobody set");
    Ranks late = silent_members(collective, outcome);
    for (const Caller& caller : collective.callers) {
      if (!holds(outcome.members, caller.rank)) continue;
      if (caller.at > collective.first_returned_at) late.push_back(caller.rank);
    }
    std::ranges::sort(late);
    expect(without(late, outcome.culprits).empty(), Promise::no_hangs,
           "it blames {}, but {} had not called", list_text(outcome.culprits), list_text(late));
    expect(without(outcome.culprits, outcome.members).empty(), Promise::no_hangs,
           "it blames {}, who are not all members", list_text(outcome.culprits));
  }

  const Record& record_;
  std::string_view name_;
  const HistoryCommunicator& communicator_;
  std::vector<Breach>& breaches_;

  std::uint64_t sequence_ = 0;
  std::optional<Ranks> members_;
  std::optional<std::uint64_t> successes_;
  std::map<int, int> departures_;  // By process.
  int unrecorded_departures_ = 0;
  std::map<int, std::uint64_t> last_left_;  // By rank.
  std::map<int, Caller> leaving_;
};

}  // namespace

std::string Breach::describe() const {
  constexpr std::array kNames = {"one outcome", "nothing partial", "exactly once",
                                 "same bits",   "order",           "no silent shrinking",
                                 "one map",     "no hangs",        "batches",
                                 "spares",      "messages"};
  const auto number = static_cast<std::size_t>(promise);
  return fmt::format("promise {} ({}): {}", number, kNames.at(number - 1), what);
}

std::vector<Breach> check_collectives(const Record& record) {
  std::vector<Breach> breaches;
  for (const auto& [name, communicator] : record.communicators) {
    Walk(record, name, communicator, breaches).run();
  }
  return breaches;
}

}  // namespace gridcast::history
