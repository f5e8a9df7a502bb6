// Asks a few of the job's nodes for their map, to learn whether the job misses one that has ended.
#include <algorithm>
#include <random>

#include "config/quantities.hpp"
#include "launch/process/local_processes.hpp"

namespace gridcast::launch {
namespace {

// Every launcher may ask for as long as one rank writes the results, so each asks only a few nodes.
constexpr std::size_t kWitnesses = 16;
constexpr Duration kBetweenAskingWitnesses = std::chrono::milliseconds(200);
constexpr Duration kBetweenAskingForSettings = std::chrono::seconds(3);

// In some programs every rank ends with _exit(0), and far apart. Those are deaths too, but a
// restart would run a finished job again. Only a call that has to do without the node shows that it
// is not.
bool misses(const engine::Status& witness, NodeId node) {
  return (witness.needs_majority && !witness.leaving) ||
         (witness.called_under == witness.epoch && std::ranges::count(witness.dead, node) > 0);
}

bool is_member(const bootstrap::AdminReply& reply) { return reply.status && reply.status->member; }

bool can_witness(const bootstrap::AdminReply& reply) {
  return reply.status && reply.status->member && reply.status->takes_part;
}

std::set<NodeId> dead_in_latest_map(const std::vector<bootstrap::AdminReply>& replies) {
  std::set<NodeId> dead;
  Epoch latest{};
  for (const bootstrap::AdminReply& reply : replies) {
    const std::optional<engine::Status>& status = reply.status;
    if (!status || !status->member || status->epoch <= latest) continue;
    latest = status->epoch;
    dead = {status->dead.begin(), status->dead.end()};
  }
  return dead;
}

std::size_t unreached_until_repair(const std::vector<bootstrap::AdminReply>& replies) {
  std::size_t least = 0;
  for (const bootstrap::AdminReply& reply : replies) {
    const std::size_t count = reply.status ? reply.status->unreached_until_repair : 0;
    if (count != 0 && (least == 0 || count < least)) least = count;
  }
  return least;
}

}  // namespace

void LocalProcesses::follow_the_map(bool on) {
  follows_the_map_ = on;
  if (on) return;
  out_of_the_map_.clear();
  unreached_ = 0;
}

bool LocalProcesses::job_goes_on_without(const std::vector<NodeId>& nodes) const {
  const auto is_out = [this](NodeId node) { return out_of_the_map_.contains(node); };
  const auto was_started = [this](NodeId node) { return std::ranges::count(all_nodes_, node) > 0; };
  return std::ranges::all_of(nodes, is_out) && std::ranges::any_of(nodes, was_started);
}

bool LocalProcesses::may_yet_restart() const {
  return !ending_ && !finishing_ &&
         std::ranges::any_of(nodes_, [](const auto& it) { return it.second.restarts_if_missed; });
}

bool LocalProcesses::may_yet_fail() const {
  return !ending_ && std::ranges::any_of(nodes_, [](const auto& it) {
    return it.second.fails_if_missed.has_value();
  });
}

void LocalProcesses::ask_status(const std::vector<NodeId>& nodes,
                                const std::function<void(const engine::Status&)>& hear) {
  std::vector<bootstrap::AdminQuestion> questions;
  for (const NodeId node : nodes) {
    if (nodes_.contains(node) && nodes_.at(node).running()) questions.push_back({node});
  }
  if (questions.empty()) return;
  errands_.ask(std::move(questions), [hear](const std::vector<bootstrap::AdminReply>& replies) {
    for (const bootstrap::AdminReply& reply : replies) {
      if (reply.status) hear(*reply.status);
    }
  });
}

// A program may give join() settings of its own, and a script's next program others.
void LocalProcesses::learn_settings(const std::vector<bootstrap::AdminReply>& replies) {
  const auto member = std::ranges::find_if(replies, is_member);
  learn_settings_at_ = std::chrono::steady_clock::now() + kBetweenAskingForSettings;
  if (member == replies.end()) return;
  for (const auto& [name, text] : member->job) {
    if (name == "checkpoints") keeps_checkpoints_ = text != "none";
    if (name == "isolation-timeout") isolation_timeout_ = config::parse_time(text);
  }
}

void LocalProcesses::ask_witnesses() {
  std::vector<NodeId> witnesses;
  std::ranges::sample(all_nodes_, std::back_inserter(witnesses), kWitnesses,
                      std::mt19937(std::random_device()()));
  std::vector<bootstrap::AdminQuestion> questions;
  questions.reserve(witnesses.size());
  for (const NodeId node : witnesses) questions.push_back({node, bootstrap::AskStatus{}});
  ask_witnesses_at_ = kNever;
  errands_.ask(std::move(questions), [this](const std::vector<bootstrap::AdminReply>& replies) {
    ask_witnesses_at_ = std::chrono::steady_clock::now() + kBetweenAskingWitnesses;
    learn_settings(replies);
    has_only_bystanders_ =
        std::ranges::none_of(replies, can_witness) && std::ranges::any_of(replies, is_member);
    out_of_the_map_ = follows_the_map_ ? dead_in_latest_map(replies) : std::set<NodeId>();
    unreached_ = follows_the_map_ ? unreached_until_repair(replies) : 0;
    for (auto& [number, node] : nodes_) {
      const auto says_so = [dead = number](const bootstrap::AdminReply& reply) {
        return can_witness(reply) && misses(*reply.status, dead);
      };
      const bool restarts = node.restarts_if_missed && !finishing_;
      if (ending_ || !(restarts || node.fails_if_missed)) continue;
      if (std::ranges::none_of(replies, says_so)) continue;
      const auto death = std::exchange(node.fails_if_missed, std::nullopt);
      if (restarts) {
        restart_after_death(node);
        if (!node.running()) start(number, node, Disk::kept);
      } else if (death) {
        observer_.found_dead(death->first, death->second);
      }
    }
  });
}

}  // namespace gridcast::launch
