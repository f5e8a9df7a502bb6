#include "launch/host/mpi_attempt.hpp"

#include <fmt/format.h>

#include "launch/host/founders.hpp"
#include "launch/host/remembered_run.hpp"
#include "membership/takeover.hpp"
#include "observe/wording.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::StopOrder;

// As under mpirun. A handler that would save needs all ranks, and so could only hang.
constexpr std::size_t kTicksToDie = ticks_in(std::chrono::seconds(1));

}  // namespace

void hear_progress(const HeldPlace& launcher) {
  Progress& known = launcher.job.named->progress;
  for (const LauncherStatus& status : launcher.statuses()) {
    if (remembers_another_run(launcher, status)) continue;
    if (status.named.progress.attempt > known.attempt) known = status.named.progress;
  }
  launcher.own.named.progress = known;
  if (!launcher.gossip.offer())
    launcher.own.named.had_mpi_ranks_in = launcher.job.named->had_mpi_ranks_in;
}

StopOrder MpiAttempt::meant_by(StopOrder order) {
  if (order.kind != StopOrder::Kind::failure || order.code != kLostANode) return order;
  // It comes after any order that knows the cause.
  return {kLostANode, "a node that had ranks was lost", UINT32_MAX, StopOrder::Kind::mishap};
}

StopOrder MpiAttempt::stop_by_signal() {
  return {StopOrder::kSaved, "it had its stop signal, and can be resumed", 0,
          StopOrder::Kind::at_checkpoint};
}

StopOrder MpiAttempt::unsaved_stop(int status) {
  return {kUnsaved,
          fmt::format("it had its stop signal, but may not have saved: a rank ended with code {}. "
                      "It can be resumed from its last restart files",
                      status),
          0, StopOrder::Kind::at_checkpoint};
}

void MpiAttempt::seat_ranks() {
  const JobSpec& job = launcher_.job;
  membership::Decision first{.dead = job.map.dead_nodes()};
  if (const std::optional<AttemptOffer>& offer = launcher_.gossip.offer()) {
    const std::vector<bool> founders(offer->founders.begin(), offer->founders.end());
    std::ranges::copy(nodes_outside(founders, job, launcher_.layout),
                      std::back_inserter(first.dead));
  }
  membership::give_out_ranks(first, job.map, launcher_.layout.placement, {});
  if (!job.map.holders().spares().empty())
    holders_ = Holders(job.map.holders().spares(), first.moves);
  launcher_.actions.seat_mpi_ranks(first.moves);
  if (!job.named || launcher_.gossip.came_back()) return;
  std::vector<bool> has_ranks(launcher_.layout.machines.size());
  for (const NodeId node : job.map.live_nodes()) {
    if (holders_.home_held_by(node))
      has_ranks[launcher_.layout.machine_of_node[index(node)]] = true;
  }
  if (has_ranks[launcher_.layout.self])
    job.named->had_mpi_ranks_in = launcher_.gossip.offer().value().attempt.number;
  claimed_at_ = launcher_.now;
  machines_with_ranks_ = std::ranges::count(has_ranks, true);
  lease_.begin(std::move(has_ranks));
}

void MpiAttempt::tend_lease(bool may_use_disk) {
  lease_.tick(may_use_disk);
  if (!lease_.has_lapsed() || launcher_.own.idle) return;
  launcher_.actions.order_stop(
      {kLostANode,
       launcher_.layout.machines[launcher_.layout.self].name +
           " was frozen or out of touch for so long that another attempt may have begun",
       1, StopOrder::Kind::mishap});
}

// As far as this founder has to wait for them.
bool MpiAttempt::have_earlier_leases_ended(const FencedAttempt& fenced) const {
  const JobLayout& layout = launcher_.layout;
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  const std::uint64_t last = offer.attempt.number - 1;
  const auto founders = static_cast<std::size_t>(
      std::ranges::count_if(offer.founders, [](std::uint64_t life) { return life != 0; }));
  const std::size_t others = std::max(layout.pool.size(), layout.machines.size()) - founders;
  if (others == 0 || last <= launcher_.job.named->created_as) return true;
  // A founder that had ranks in the last attempt has ended those, and that attempt, by leaving it.
  const auto had_ranks = std::ranges::count_if(launcher_.statuses(), [=](const LauncherStatus& it) {
    return it.named.has_claimed && it.named.had_mpi_ranks_in == last;
  });
  if (fenced.number == last && had_ranks == fenced.machines_with_ranks) return true;
  const bool may_be_whole = others >= machines_needed(launcher_) && had_ranks == 0;
  return launcher_.now >= (may_be_whole ? claimed_at_ : opened_at_) + kWaitForLeases;
}

StartVerdict MpiAttempt::prepare(FencedAttempt& fenced) {
  if (!launcher_.job.named || launcher_.gossip.came_back()) return {StartVerdict::Outcome::begun};
  const NamedRun& named = *launcher_.job.named;
  bool& is_preparing = launcher_.own.named.is_preparing;
  is_preparing = is_preparing || (have_earlier_leases_ended(fenced) && !lease_.is_awaited());
  const auto waits = [this](const LauncherStatus& it, std::size_t at) {
    return launcher_.gossip.offer().value().founders[at] != 0 && !it.named.is_preparing;
  };
  if (lease_.has_lapsed() || !launcher_.machines_that(waits).empty()) return {};
  fenced = {launcher_.gossip.offer().value().attempt.number, machines_with_ranks_};
  if (named.prepare.empty()) return {StartVerdict::Outcome::begun};
  const std::size_t machine =
      launcher_.layout.machine_of_node[index(holders_.holder(holders_.home_numbered(0)))];
  if (machine == launcher_.layout.self) {
    const Duration patience = launcher_.facts.start_timeout;
    if (ticks_preparing_++ == 0) launcher_.actions.prepare();
    if (launcher_.facts.prepared) {
      judge(*launcher_.facts.prepared);
    } else if (ticks_preparing_ > ticks_in(patience)) {
      judge({.failure = "did not end within `start-timeout`"});
    }
  }
  if (named.progress.attempt == launcher_.gossip.offer().value().attempt.number &&
      named.progress.may_begin) {
    return {StartVerdict::Outcome::begun};
  }
  return {};  // A reason would be shown in place of the note of the attempt, which ranks need.
}

void MpiAttempt::judge(const PlaceFacts::Prepared& prepared) {
  NamedRun& named = *launcher_.job.named;
  Progress& progress = named.progress;
  const std::uint64_t attempt = launcher_.gossip.offer().value().attempt.number;
  if (std::exchange(progress.attempt, attempt) == attempt) return;
  const bool has_failed = !prepared.failure.empty();
  const bool has_gained = !has_failed && (!progress.step || prepared.step > *progress.step);
  if (has_gained) progress.step = prepared.step;
  progress.in_vain = has_gained ? 0 : progress.in_vain + 1;
  const bool gives_up =
      progress.in_vain >= named.most_fruitless_attempts && (has_failed || named.has_failed);
  progress.may_begin = !has_failed && !gives_up;
  launcher_.own.named.progress = progress;
  if (progress.may_begin)
    return launcher_.tell(fmt::format("attempt {} begins from step {}", attempt, prepared.step));

  const std::string failure = has_failed ? "the command of --prepare " + prepared.failure : "";
  if (!gives_up) return launcher_.actions.order_stop({1, failure});
  launcher_.actions.order_stop(
      StopOrder::for_now(1, fmt::format("{} in a row gained no step (see --attempts){}{}",
                                        observe::counted(progress.in_vain, "attempt"),
                                        has_failed ? ", and " : "", failure)));
}

// Ranks that wait in MPI_Init or MPI_Finalize, or that compute, would not notice it themselves.
std::string MpiAttempt::loss(std::span<const NodeId> dead) const {
  const JobLayout& layout = launcher_.layout;
  // Ranks that have been through MPI_Finalize have left the map, and may be writing results.
  if (launcher_.facts.has_left || launcher_.any(&LauncherStatus::finishing)) return "";
  for (const NodeId node : dead) {
    if (holders_.home_held_by(node)) {
      return fmt::format("node {} on {} was lost", index(node),
                         layout.machines[layout.machine_of_node[index(node)]].name);
    }
  }
  // A named run goes by its map. But none is made without a majority, and a node says that it lacks
  // one only while all its ranks are in calls.
  const bool is_named = launcher_.job.named != nullptr;
  if (is_named && launcher_.own.named.health == Health::well) return "";
  for (const NodeId node : launcher_.job.map.live_nodes()) {
    const std::size_t at = layout.machine_of_node[index(node)];
    const bool is_lost = launcher_.gossip.lost(at) || (is_named && launcher_.gossip.vacant(at));
    if (holders_.home_held_by(node) && is_lost && !launcher_.statuses()[at].idle)
      return layout.machines[at].name + " was lost";
  }
  return "";
}

void MpiAttempt::supervise(std::span<const NodeId> dead) {
  const LauncherStatus& own = launcher_.own;
  if (own.order && own.order->ends_only_an_attempt() && ++ticks_since_failure_ > kTicksToDie)
    launcher_.actions.kill_ranks();
  if (own.stopped) return;
  if (own.stops_at_checkpoint) return launcher_.actions.order_stop(stop_by_signal());
  if (std::string why = loss(dead); !why.empty())
    launcher_.actions.order_stop({kLostANode, std::move(why), 1, StopOrder::Kind::mishap});
}

}  // namespace gridcast::launch
