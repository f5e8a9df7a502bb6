#include "history/checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace gridcast::history {
namespace {

std::string describe(const HistoryOutcome& outcome) {
  return fmt::format("{} (members={} left={} came={} culprits={} reason={})", outcome.error,
                     list_text(outcome.members), list_text(outcome.left), list_text(outcome.came),
                     list_text(outcome.culprits), outcome.reason);
}

HistoryCall call_in(const HistoryLine& line) {
  HistoryCall call{std::string(line.word("call")), std::string(line.find("args").value_or(""))};
  if (line.find("root")) call.root = static_cast<int>(line.number("root"));
  call.has_deadline = line.find("deadline").has_value();
  call.flaw = line.find("wrong").value_or("");
  return call;
}

}  // namespace

void Checker::read(std::string_view text) {
  const HistoryLine line(text);
  const std::string_view kind = line.kind();
  checkpoints_.read(line);
  messages_.read(line);
  if (kind == "opened") {
    opened(line);
  } else if (kind == "called") {
    line.find("on") ? called_inside(line) : called(line);
  } else if (kind == "returned") {
    line.find("on") ? returned_inside(line) : returned(line);
  } else if (kind == "ended") {
    ended(line);
  } else if (kind == "touched") {
    const bool early = line.word("when") == "early";
    expect(false, early ? Promise::order : Promise::nothing_partial, line,
           early ? "its output changed while the call before was open"
                 : "a buffer changed after the outcome");
  } else if (kind == "counted") {
    expect(line.number("conflicts") == 0, Promise::one_map, line, "its links saw conflicts");
    expect(!line.find("reruns") || line.number("reruns") == 0, Promise::no_silent_shrinking, line,
           "a collective began again from its first byte");
  } else if (kind == "struck") {
    for (const int process : line.list(line.find("processes") ? "processes" : "ranks")) {
      ++record_.excuses[process];
      record_.deaths[process] += line.find("by") == "death" ? 1 : 0;
    }
  } else if (kind == "joined") {
    record_.has_spares = true;
    life(line).process = static_cast<int>(line.number("process"));
  } else if (kind == "lost") {
    for (const int rank : line.list("ranks")) record_.lost.insert(rank);
  }
}

Checker::Life& Checker::life(const HistoryLine& line) {
  const auto rank = static_cast<int>(line.number("rank"));
  const std::string name = fmt::format("{} {}", rank, line.word("life"));
  return lives_.try_emplace(name, Life{rank, rank}).first->second;
}

Checker::Place& Checker::place(const HistoryLine& line) {
  Life& owner = life(line);
  const auto found = owner.places.find(line.word("comm"));
  if (found == owner.places.end()) throw std::invalid_argument("its communicator was not opened");
  return found->second;
}

HistoryCommunicator& Checker::communicator(const HistoryLine& line) {
  return record_.communicators[std::string(line.word("comm"))];
}

void Checker::expect(bool kept, Promise promise, const HistoryLine& line, std::string_view what) {
  if (kept) return;
  const std::string where =
      line.find("seq") ? fmt::format("{} {} on ", line.word("comm"), line.word("seq")) : "";
  breaches_.push_back(
      {promise, fmt::format("{}world rank {}: {}", where, line.word("rank"), what)});
}

void Checker::opened(const HistoryLine& line) {
  HistoryCommunicator& shared = communicator(line);
  const Ranks roster = line.list("roster");
  if (shared.roster.empty()) shared.roster = roster;
  expect(roster == shared.roster, Promise::no_silent_shrinking, line,
         "ranks are numbered differently here");

  Life& owner = life(line);
  const auto rank = static_cast<int>(std::ranges::find(roster, owner.world_rank) - roster.begin());
  const Start start{line.number("next"), line.number("successes"), line.list("members")};
  expect(std::ranges::binary_search(start.members, rank), Promise::one_map, line,
         "it was given a communicator of which it is no member");
  owner.places[std::string(line.word("comm"))] = {rank, start.next, start.next, start.next};
  shared.starts.insert(start);
  if (line.word("comm") == "world") {
    record_.holders[rank][start.next] = owner.process;
    record_.arrivals[rank].push_back(
        {start.next, std::string(line.word("life")), std::string(line.find("after").value_or(""))});
  }
  if (line.find("spares")) record_.spare_processes = line.number("spares");
}

void Checker::called(const HistoryLine& line) {
  Place& own = place(line);
  const std::uint64_t sequence = line.number("seq");
  expect(sequence == own.next_call, Promise::order, line, "a number was skipped or used twice");
  const bool is_in_batch = line.find("place").has_value();
  const std::uint64_t at = is_in_batch ? line.number("place") : 0;
  expect(at == own.calls_in_batch, Promise::batches, line, "a place was skipped or used twice");
  const bool is_end = !is_in_batch || line.word("call") == "batch";
  own.next_call = sequence + (is_end ? 1 : 0);
  own.calls_in_batch = is_end ? 0 : at + 1;

  HistoryCall call = call_in(line);
  own.leaving = call.name == "leave";
  if (is_in_batch) call.arguments += " in a batch";
  if (life(line).evicted) return;

  HistoryCollective& collective = communicator(line).collectives[sequence];
  (at == 0 ? collective.callers : collective.later_callers[at])
      .push_back({own.rank, &*collective.calls.insert(std::move(call)).first,
                  line.find("at") ? line.number("at") : 0, own.since});
}

void Checker::returned(const HistoryLine& line) {
  const std::string_view error = line.word("error");
  Place& own = place(line);
  const std::uint64_t sequence = line.number("seq");
  const bool is_end = !line.find("provisional");
  expect(sequence < own.next_call + (!is_end && own.calls_in_batch > 0 ? 1 : 0), Promise::order,
         line, "it returned without being called");
  expect(sequence == own.next_outcome, Promise::order, line, "it returned out of turn");
  own.next_outcome = sequence + (is_end ? 1 : 0);
  check_turn_in_batch(line, is_end);

  check_buffers(line, error == "none");
  if (error == "evicted" || error == "isolated") {
    life(line).evicted = true;
    own.is_over = true;
    return;
  }
  expect(!own.is_over, Promise::one_map, line, "it had an outcome after `evicted` or `isolated`");
  HistoryCollective& collective = communicator(line).collectives[sequence];
  if (is_end || error != "none") check_outcome(line, collective, is_end);
  if (error != "none") return;
  if (is_end) return check_bits(line, collective.bits);
  // Ranks that disagree may each have a provisional result.
  const std::string inputs(line.find("inputs").value_or(""));
  check_bits(line, collective.bits_by_place_and_inputs[{line.number("provisional"), inputs}]);
}

void Checker::called_inside(const HistoryLine& line) {
  Place& own = place(line);
  expect(line.number("seq") == own.next_call, Promise::order, line, "its batch is not open");
  ++own.open_inner_calls;
  if (life(line).evicted) return;
  const std::string on(line.word("on"));
  InnerCalls& inner = communicator(line).collectives[line.number("seq")].inner[on];
  inner.roster = record_.communicators[on].roster;
  inner.callers[line.number("place")].push_back(
      {own.rank, &*inner.calls.insert(call_in(line)).first, 0, own.since});
}

void Checker::returned_inside(const HistoryLine& line) {
  const std::string_view error = line.word("error");
  expect(place(line).open_inner_calls-- > 0, Promise::order, line,
         "it returned without being called");
  expect(line.find("provisional").has_value(), Promise::batches, line,
         "an inner call's outcome was not provisional");
  check_buffers(line, error == "none");
  life(line).evicted |= error == "evicted" || error == "isolated";
  if (life(line).evicted || !line.find("provisional")) return;
  HistoryCollective& batch = communicator(line).collectives[line.number("seq")];
  if (error != "none") return check_outcome(line, batch, /*is_end=*/false);
  const auto inner = batch.inner.find(line.word("on"));
  expect(inner != batch.inner.end(), Promise::batches, line, "it bears another batch's number");
  if (inner == batch.inner.end()) return;
  inner->second.members_of_results.insert(line.list("members"));
  const std::string inputs(line.find("inputs").value_or(""));
  check_bits(line, inner->second.bits_by_place_and_inputs[{line.number("provisional"), inputs}]);
}

void Checker::check_turn_in_batch(const HistoryLine& line, bool is_end) {
  Place& own = place(line);
  const bool failed = line.word("error") != "none";
  expect(failed || !own.batch_has_failed, Promise::batches, line,
         "it succeeded after an earlier call of its batch had failed");
  expect(is_end || line.number("provisional") == own.outcomes_in_batch, Promise::order, line,
         "it returned out of turn in its batch");
  own.batch_has_failed = failed && !is_end;
  own.outcomes_in_batch = is_end ? 0 : own.outcomes_in_batch + 1;
}

void Checker::ended(const HistoryLine& line) {
  Life& owner = life(line);
  owner.ended = true;
  for (const auto& [name, own] : owner.places) {
    expect(own.next_outcome + (own.leaving ? 1 : 0) == own.next_call &&
               own.outcomes_in_batch == own.calls_in_batch && own.open_inner_calls == 0,
           Promise::no_hangs, line, fmt::format("a call on {} never returned", name));
  }
}

void Checker::check_buffers(const HistoryLine& line, bool succeeded) {
  expect(line.find("input") != "changed", Promise::nothing_partial, line, "its input was changed");
  const std::optional<std::string_view> output = line.find("output");
  if (!output) return;
  if (succeeded) {
    expect(output == "exact", Promise::exactly_once, line, "a success with a wrong result");
  } else {
    expect(output == "zeroed", Promise::nothing_partial, line, "a failure left data behind");
  }
}

void Checker::check_outcome(const HistoryLine& line, HistoryCollective& collective, bool is_end) {
  const HistoryOutcome outcome{std::string(line.word("error")),
                               line.list("members"),
                               line.list("left"),
                               line.list("came"),
                               line.list("culprits"),
                               std::string(line.find("reason").value_or(""))};
  expect(!record_.has_spares || !is_end || collective.told.insert(place(line).rank).second,
         Promise::spares, line, "two processes had the outcome as this rank");
  if (!is_end && place(line).next_call == line.number("seq"))
    collective.told_inside.insert(place(line).rank);
  if (!collective.outcome) collective.outcome = outcome;
  if (outcome != *collective.outcome) {
    expect(
        false, Promise::one_outcome, line,
        fmt::format("{} here, and {} elsewhere", describe(outcome), describe(*collective.outcome)));
  }
  expect(std::ranges::binary_search(outcome.members, place(line).rank), Promise::one_map, line,
         "it was left out, and not told `evicted`");
  if (line.find("at")) {
    collective.first_returned_at = std::min(collective.first_returned_at, line.number("at"));
  }
}

void Checker::check_bits(const HistoryLine& line, std::string& shared_bits) {
  const std::optional<std::string_view> bits = line.find("bits");
  bool is_news = line.find("part").has_value();
  if (bits && shared_bits.empty()) {
    shared_bits = *bits;
    is_news = true;
  }
  expect(!bits || *bits == shared_bits, Promise::same_bits, line, "other ranks hold other bits");
  if (!is_news || !line.find("inputs")) return;

  const std::string_view digest = bits ? *bits : line.word("part");
  const std::string on(line.find("on").value_or(line.word("comm")));
  const auto [known, is_first] = known_bits_.emplace(
      fmt::format("{} {} {} {}", line.word("inputs"), list_text(record_.communicators[on].roster),
                  line.word("members"), bits ? "" : line.word("rank")),
      digest);
  if (!is_first) ++repeated_results_;
  expect(known->second == digest, Promise::same_bits, line,
         "the same inputs and members gave other bits before");
}

std::vector<Breach> Checker::breaches() const {
  std::vector<Breach> all = breaches_;
  std::ranges::move(check_collectives(record_), std::back_inserter(all));
  std::ranges::move(checkpoints_.breaches(), std::back_inserter(all));
  std::ranges::move(messages_.breaches(), std::back_inserter(all));

  std::map<int, int> cut_short;
  std::map<int, int> evictions;
  for (const auto& [name, one] : lives_) {
    if (one.evicted || !one.ended) ++cut_short[one.process];
    if (one.evicted) ++evictions[one.process];
  }
  for (const auto& [rank, lives] : cut_short) {
    const auto excuses = record_.excuses.find(rank);
    if (excuses != record_.excuses.end() && lives <= excuses->second &&
        evictions[rank] <= excuses->second - record_.deaths.at(rank)) {
      continue;
    }
    all.push_back(
        {Promise::no_hangs, fmt::format("{} {} hung, crashed or was evicted for no fault",
                                        record_.has_spares ? "process" : "world rank", rank)});
  }
  return all;
}

std::map<std::string, std::size_t> Checker::outcomes() const {
  std::map<std::string, std::size_t> counts;
  checkpoints_.count_outcomes(counts);
  messages_.count_outcomes(counts);
  for (const auto& [name, shared] : record_.communicators) {
    for (const auto& [sequence, collective] : shared.collectives) {
      if (collective.outcome) ++counts[collective.outcome->error];
    }
  }
  return counts;
}

}  // namespace gridcast::history
