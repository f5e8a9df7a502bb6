#include "launch/host/conclusion.hpp"

#include <fmt/format.h>

#include <csignal>

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

using bootstrap::StopOrder;

std::string Ending::trouble() const {
  if (order) {
    return "the job was ended, because " + order->why +
           (lost.empty() ? "" : ". These machines were out of reach: " + first_few(lost));
  }
  if (!never_came.empty()) return "nothing was started, because " + never_came;
  if (too_late) return "this machine came back to a run that ended before any of its ranks got in";
  if (lost.empty()) return stranded;
  return fmt::format("{}these machines were lost, and did not come back: {}",
                     stranded.empty() ? "" : stranded + "; ", fmt::join(lost, ", "));
}

Conclusion conclusion_of(NamedRun& named, const Ending& ending, std::span<const RankDeath> deaths,
                         bool has_finished, Time now) {
  constexpr int kKilled = 128 + SIGKILL;
  constexpr Duration kEarly = std::chrono::minutes(10);
  if (named.state == storage::RunState::finished && !named.failure_after_finish.empty())
    return {1, "has finished, but then " + named.failure_after_finish};
  if (named.state == storage::RunState::finished) return {0, "has finished"};
  if (named.state == storage::RunState::stopped)
    return {StopOrder::kStopped, "was stopped for good"};
  const std::optional<StopOrder>& order = ending.order;
  if (is_stop(order)) {
    return {order->code,
            "was stopped here, but not for good, since too few of its disks are in reach"};
  }
  if (order && !order->ends_only_an_attempt()) {
    // The machine that gave the order may have had no part in the attempt that did not save.
    const bool owes = order->kind == StopOrder::Kind::for_now && named.owes_a_save;
    const StopOrder end = owes ? named.end_without_a_save() : *order;
    return {end.code, "has ended for now, because " + end.why};
  }
  if (named.is_paused)
    return {StopOrder::kSaved, "has ended for now, because " + StopOrder::at_checkpoint().why};
  if (!ending.never_came.empty()) return {1, "was given up, because " + ending.never_came};
  if (has_finished || named.unrecorded_finish) return {kTryAgain};  // To record that.
  const bool is_early = now - std::exchange(named.last_change, now) < kEarly;
  const bool is_mishap = order && (order->kind == StopOrder::Kind::mishap ||
                                   (order->code == kKilled && !deaths.empty()));
  named.early_kills = is_mishap && is_early && !deaths.empty() ? named.early_kills + 1 : 0;
  // SIGKILL comes from outside, unless it ends attempt after attempt, as for a lack of memory.
  const bool is_excused = is_mishap && named.early_kills <= kRestartsInANamedRun;
  // So does the loss of a majority, or of the machine that has rank 0's input.
  named.has_failed = (ending.gave_up.empty() && !is_excused && !named.has_lacked_input) ||
                     std::ranges::any_of(deaths, [](const auto& it) { return it.code != kKilled; });
  if (order) named.ended_by_order = named.last_attempt;
  named.has_given_up = !ending.gave_up.empty();
  named.early_failures = is_early ? named.early_failures + (named.has_failed ? 1 : 0) : 0;
  std::string why = order ? order->why : ending.gave_up;
  if (why.empty()) why = "not every rank has left the job and exited with 0";
  if (!deaths.empty() && ending.gave_up.empty())
    why += is_early ? "; first, " + deaths.front().story : "; last, " + deaths.back().story;
  return {kTryAgain, "leaves its attempt for the next, because " + why};
}

}  // namespace gridcast::launch
