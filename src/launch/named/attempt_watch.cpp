#include "launch/named/attempt_watch.hpp"

#include <fmt/format.h>

#include "launch/named/founders.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

// All count ticks, so a launcher that was frozen has not waited meanwhile.
constexpr std::size_t ticks_in(Duration time) { return time / GossipLog::kTick; }

constexpr std::size_t kAskTicks = ticks_in(500ms);
constexpr std::size_t kSilentFounderTicks = ticks_in(10s);
constexpr std::size_t kFreshAnswerTicks = ticks_in(2s);
// A node that has not answered for so long is taken for no member.
constexpr std::size_t kSilentNodeTicks = ticks_in(20s);

}  // namespace

AttemptWatch::AttemptWatch(const LauncherContext& launcher)
    : launcher_(launcher),
      errands_(launcher.io, launcher.layout.addresses,
               config::Key::read(launcher.mailbox.place_of(bootstrap::Mailbox::kKey))) {}

std::string AttemptWatch::tick() {
  ++ticks_;
  if (std::string newer = newer_attempt(); !newer.empty()) return newer;
  // From the first tick, so that the disk's device is known by the time that ranks use it.
  if (should_give_way_for_its_disk()) return "this machine's disk hangs";
  // A newcomer knows that it has no member, and must not keep a dead attempt's launchers hoping.
  if (first_map_at_ == 0 && launcher_.gossip.came_back())
    launcher_.own.named.health = Health::has_no_member;
  if (!launcher_.own.began || !launcher_.any(&LauncherStatus::joined)) return failure_to_begin();
  if (first_map_at_ == 0) first_map_at_ = ticks_;
  if (ticks_ % kAskTicks == 0) {
    launcher_.own.named.health = health();
    ask_nodes();
    watch_spares();
  }
  return lack_of_majority();
}

// A rank may hang in a write of the program's own, and then no save would ever time out.
bool AttemptWatch::should_give_way_for_its_disk() {
  const JobLayout& layout = launcher_.layout;
  if (const auto note = launcher_.mailbox.read(bootstrap::Mailbox::kDiskProgress);
      std::exchange(ranks_progress_, note) != note) {
    ++*launcher_.job.named->disk_progress;
  }
  if (launcher_.job.cluster.seat || layout.machines.size() == 1) return false;
  const bool hangs = disk_.hangs();
  launcher_.own.named.disk_stalls = disk_.stalls();
  if (!hangs) return false;
  std::vector<bool> others;
  for (const LauncherStatus& status : launcher_.statuses()) {
    others.push_back(is_in_reach(launcher_.gossip, others.size()) && !status.named.disk_stalls &&
                     status.named.disk.listing.disk != launcher_.own.named.disk.listing.disk);
  }
  return !launcher_.any(&LauncherStatus::finishing) &&
         lack_of_nodes(others, launcher_.job, layout).empty();
}

std::string AttemptWatch::newer_attempt() const {
  storage::AttemptId newest;
  if (const auto heard = launcher_.gossip.newest_offer()) newest = heard->offer.attempt;
  for (const LauncherStatus& status : launcher_.statuses())
    newest = std::max(newest, status.named.disk.listing.newest_claim);
  if (newest <= launcher_.gossip.offer().value().attempt) return "";
  return fmt::format("attempt {} has been claimed since", newest.number);
}

std::string AttemptWatch::failure_to_begin() const {
  if (Duration& patience = launcher_.job.named->claim_patience;
      !launcher_.own.began && ticks_ > ticks_in(patience)) {
    patience *= 2;
    return "it could not be claimed in time";
  }
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  const std::size_t self = launcher_.layout.self;
  if (offer.founders[self] != launcher_.statuses()[self].life) return "";
  const auto gone = launcher_.machines_that([&](const auto&, std::size_t at) {
    return offer.founders[at] != 0 &&
           (launcher_.gossip.vacant(at) || launcher_.gossip.silent_ticks(at) > kSilentFounderTicks);
  });
  return gone.empty() ? "" : fmt::format("it lost {} before its first map", first_few(gone));
}

// While all is well, one node is asked at a time, so that the job hardly notices.
void AttemptWatch::ask_nodes() {
  if (std::exchange(is_asking_, true)) return;
  std::vector<NodeId> nodes = launcher_.processes.running();
  if (launcher_.own.named.health == Health::well && !nodes.empty())
    nodes = {nodes[ticks_ / kAskTicks % nodes.size()]};
  std::vector<bootstrap::AdminQuestion> questions;
  questions.reserve(nodes.size());
  for (const NodeId node : nodes) questions.push_back({node});
  errands_.name_run(launcher_.gossip.run());
  errands_.ask(std::move(questions), [this](const std::vector<bootstrap::AdminReply>& replies) {
    is_asking_ = false;
    for (const bootstrap::AdminReply& reply : replies) {
      if (reply.status) hear(*reply.status);
    }
  });
}

void AttemptWatch::hear(const engine::Status& status) {
  Health health = Health::has_no_member;
  if (status.member) health = status.recovering ? Health::unknown : Health::well;
  if (status.member && status.needs_majority) health = Health::lacks_majority;
  answers_[status.node] = {ticks_, health};
  if (!status.member || status.epoch <= epoch_) return;
  epoch_ = status.epoch;
  dead_ = status.dead;
}

Health AttemptWatch::health() const {
  Health found = Health::has_no_member;
  const std::size_t self = launcher_.layout.self;
  const bool is_founder =
      launcher_.gossip.offer().value().founders[self] == launcher_.statuses()[self].life;
  const Answer none{first_map_at_, is_founder ? Health::unknown : Health::has_no_member};
  for (const NodeId node : launcher_.processes.running()) {
    const auto [tick, health] = answers_.contains(node) ? answers_.at(node) : none;
    if (health == Health::has_no_member || ticks_ > tick + kSilentNodeTicks) continue;
    const bool is_fresh = ticks_ <= tick + kFreshAnswerTicks;
    if (is_fresh && health == Health::well) return health;
    if (found != Health::lacks_majority) found = is_fresh ? health : Health::unknown;
  }
  // A rank that has left the job has no node to answer for it, and may be writing its results.
  const auto has_left = [&](Rank process) {
    return launcher_.mailbox.read(bootstrap::Mailbox::left(process)).has_value();
  };
  return std::ranges::any_of(launcher_.layout.ranks, has_left) ? Health::well : found;
}

std::string AttemptWatch::lack_of_majority() {
  std::set<Health> heard;
  for (std::size_t at = 0; at < launcher_.statuses().size(); ++at) {
    if (is_in_reach(launcher_.gossip, at)) heard.insert(launcher_.statuses()[at].named.health);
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
  const LocalProcesses& processes = launcher_.processes;
  const std::size_t spares = launcher_.job.map.holders().spares().size();
  const std::vector<NodeId> running = processes.running();
  Duration patience = layout.tasks ? 10s : Duration::max();
  for (const NodeId node : dead_) {
    if (!launcher_.job.map.live(node)) continue;
    const std::size_t machine = layout.machine_of_node[index(node)];
    // One that has no node left, as when all were refused, cannot tell what the job lacks.
    if (launcher_.statuses()[machine].idle && is_in_reach(launcher_.gossip, machine)) patience = 2s;
    if (machine != layout.self) continue;
    const bool may_return = std::ranges::binary_search(running, node) ||
                            processes.may_yet_restart() || processes.has_postponed_restart();
    patience = std::min<Duration>(patience, may_return ? 60s : 2s);
  }
  const bool is_out = dead_.size() > spares && patience != Duration::max() &&
                      !launcher_.any(&LauncherStatus::finishing);
  ticks_out_of_spares_ = is_out ? ticks_out_of_spares_ + kAskTicks : 0;
  if (!is_out || ticks_out_of_spares_ <= ticks_in(patience)) return;
  launcher_.mailbox.order_stop(
      {1, fmt::format("it lacks {} and has {}", observe::counted(dead_.size(), "node"),
                      observe::counted(spares, "spare"))});
}

}  // namespace gridcast::launch
