#include "launch/host/attempt_watch.hpp"

#include <fmt/format.h>

#include "observe/wording.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

// All count ticks, so a launcher that was frozen has not waited meanwhile.
constexpr std::size_t kAskTicks = ticks_in(500ms);
constexpr std::size_t kReadTicks = ticks_in(5s);
constexpr std::size_t kSilentFounderTicks = ticks_in(10s);
constexpr std::size_t kFreshAnswerTicks = ticks_in(2s);
// A node that has not answered for so long is taken for no member.
constexpr std::size_t kSilentNodeTicks = ticks_in(20s);

}  // namespace

std::string AttemptWatch::tick() {
  ++ticks_;
  if (std::string newer = newer_attempt(); !newer.empty()) return newer;
  // From the first tick, so that the disk's device is known by the time that ranks use it.
  if (should_give_way_for_its_disk()) return "this machine's disk hangs";
  // A newcomer knows that it has no member, and must not keep a dead attempt's launchers hoping.
  // It is admitted only after a first map, even if all who knew of that have gone since.
  const bool is_newcomer = launcher_.gossip.came_back();
  if (first_map_at_ == 0 && is_newcomer) launcher_.own.named.health = Health::has_no_member;
  if (!launcher_.own.began || !(is_newcomer || launcher_.any(&LauncherStatus::joined)))
    return failure_to_begin();
  if (first_map_at_ == 0) first_map_at_ = ticks_;
  if (ticks_ % kAskTicks == 0) {
    launcher_.own.named.health = health();
    settled_dead_ = dead_;
    ask_nodes();
    watch_spares();
  }
  return lack_of_majority();
}

// A rank may hang in a write of the program's own, and then no save would ever time out.
bool AttemptWatch::should_give_way_for_its_disk() {
  const JobLayout& layout = launcher_.layout;
  if (launcher_.standby || layout.machines.size() == 1) return false;
  const bool hangs = launcher_.disk.hangs();
  launcher_.own.named.disk_stalls = launcher_.disk.stalls();
  if (!hangs) return false;
  std::vector<bool> others;
  for (const LauncherStatus& status : launcher_.statuses()) {
    others.push_back(launcher_.gossip.is_in_reach(others.size()) && !status.named.disk_stalls &&
                     status.named.disk.listing.disk != launcher_.own.named.disk.listing.disk);
  }
  return !launcher_.any(&LauncherStatus::finishing) &&
         lack_of_nodes(others, launcher_.job, layout).empty();
}

std::string AttemptWatch::newer_attempt() const {
  storage::AttemptId newest;
  if (const HeardOffer* heard = launcher_.gossip.newest_offer()) newest = heard->offer.attempt;
  for (const LauncherStatus& status : launcher_.statuses())
    newest = std::max(newest, status.named.disk.listing.newest_claim);
  if (newest <= launcher_.gossip.offer().value().attempt) return "";
  return fmt::format("attempt {} has been claimed since", newest.number);
}

std::string AttemptWatch::failure_to_begin() const {
  if (Duration& patience = launcher_.job.named->claim_patience;
      !launcher_.own.began && !launcher_.own.named.is_preparing && ticks_ > ticks_in(patience)) {
    patience *= 2;
    return "it could not be claimed in time";
  }
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  if (!launcher_.is_founder()) return "";
  const auto gone = launcher_.machines_that([&](const auto&, std::size_t at) {
    return offer.founders[at] != 0 &&
           (launcher_.gossip.vacant(at) || launcher_.gossip.silent_ticks(at) > kSilentFounderTicks);
  });
  return gone.empty() ? "" : fmt::format("it lost {} before its first map", first_few(gone));
}

// While all is well, one node is asked at a time, so that the job hardly notices.
void AttemptWatch::ask_nodes() {
  if (std::exchange(is_asking_, true)) return;
  std::vector<NodeId> nodes = launcher_.facts.running;
  if (launcher_.own.named.health == Health::well && !nodes.empty())
    nodes = {nodes[ticks_ / kAskTicks % nodes.size()]};
  launcher_.actions.ask_nodes(nodes);
}

void AttemptWatch::hear(const std::vector<NodeAnswer>& answers) {
  is_asking_ = false;
  for (const NodeAnswer& answer : answers) {
    answers_[answer.node] = {ticks_, answer.health};
    if (answer.epoch <= epoch_) continue;
    epoch_ = answer.epoch;
    dead_ = answer.dead;
  }
}

Health AttemptWatch::health() const {
  Health found = Health::has_no_member;
  const Answer none{first_map_at_,
                    launcher_.is_founder() ? Health::unknown : Health::has_no_member};
  for (const NodeId node : launcher_.facts.running) {
    const auto [tick, health] = answers_.contains(node) ? answers_.at(node) : none;
    if (health == Health::has_no_member || ticks_ > tick + kSilentNodeTicks) continue;
    const bool is_fresh = ticks_ <= tick + kFreshAnswerTicks;
    if (is_fresh && health == Health::well) return health;
    if (found != Health::lacks_majority) found = is_fresh ? health : Health::unknown;
  }
  // A rank that has left the job has no node to answer for it, and may be writing its results.
  return launcher_.facts.has_left ? Health::well : found;
}

std::string AttemptWatch::lack_of_majority() {
  std::set<Health> heard;
  for (std::size_t at = 0; at < launcher_.statuses().size(); ++at) {
    if (launcher_.gossip.is_in_reach(at)) heard.insert(launcher_.statuses()[at].named.health);
  }
  const bool is_doubtful =
      !heard.contains(Health::well) &&
      (heard.contains(Health::lacks_majority) || !heard.contains(Health::unknown));
  doubtful_ticks_ = is_doubtful ? doubtful_ticks_ + 1 : 0;
  return doubtful_ticks_ > ticks_in(launcher_.job.named->give_up_after)
             ? "no majority of its nodes is in reach"
             : "";
}

// A machine that is away may come back, and the job then goes on from memory. A node of this
// machine that runs is given the time in which one that was restarted would get in.
void AttemptWatch::watch_spares() {
  const JobLayout& layout = launcher_.layout;
  const std::size_t spares = launcher_.job.map.holders().spares().size();
  Duration patience = layout.tasks ? 10s : Duration::max();
  for (const NodeId node : dead_) {
    if (!launcher_.job.map.live(node)) continue;
    const std::size_t machine = layout.machine_of_node[index(node)];
    // One that has no node left, as when all were refused, cannot tell what the job lacks.
    if (launcher_.statuses()[machine].idle && launcher_.gossip.is_in_reach(machine)) patience = 2s;
    if (machine != layout.self) continue;
    const bool may_return =
        std::ranges::binary_search(launcher_.facts.running, node) || launcher_.facts.may_restart;
    patience = std::min<Duration>(patience, may_return ? 60s : 2s);
  }
  const bool is_out = dead_.size() > spares && patience != Duration::max() &&
                      !launcher_.any(&LauncherStatus::finishing);
  ticks_out_of_spares_ = is_out ? ticks_out_of_spares_ + kAskTicks : 0;
  if (!is_out || ticks_out_of_spares_ <= ticks_in(patience)) return;
  launcher_.actions.order_stop(
      {1, fmt::format("it lacks {} and has {}", observe::counted(dead_.size(), "node"),
                      observe::counted(spares, "spare"))});
}

// Others may share the folder. What ranks write there is not reported, since each change of a
// status goes to every machine.
void AttemptWatch::look_at_disk() {
  if (!launcher_.disk.is_idle()) return;
  const storage::AttemptId& attempt = launcher_.gossip.offer().value().attempt;
  NamedRun& named = *launcher_.job.named;
  const DiskReport& report = launcher_.disk.view().report;
  if (report.listing.newest_claim > attempt) launcher_.own.named.disk = report;
  if (report.listing.newest_run_record == stamp_of(attempt, storage::RunState::stopped))
    launcher_.actions.order_stop(
        bootstrap::StopOrder::stop("its folder says that it was stopped for good"));
  if (has_read_since_request_ && !named.record_at_request)
    named.record_at_request = report.listing.newest_record;
  const bool is_news =
      launcher_.own.stops_at_checkpoint && !std::exchange(has_read_since_request_, true);
  if (is_news || ticks_ >= next_read_) {
    next_read_ = ticks_ + kReadTicks;
    return launcher_.use_disk({DiskTask::Kind::read});
  }
  // The folder was replaced, and ranks have claimed the new one. They write all but the run's
  // record.
  const std::uint64_t run = launcher_.gossip.offer().value().run;
  if (report.listing.run == run && report.listing.newest_claim == attempt &&
      report.listing.newest_run_record < stamp_of(attempt, storage::RunState::open) &&
      launcher_.disk.view().failure.empty()) {
    launcher_.record(run, attempt, storage::RunState::open);
  }
}

}  // namespace gridcast::launch
