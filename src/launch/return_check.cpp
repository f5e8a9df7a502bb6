#include "launch/return_check.hpp"

#include <algorithm>

namespace gridcast::launch {
namespace {

constexpr std::size_t kTicksBetweenAsking = 20;
// A launcher that thaws first reads the beats that were sent while it was frozen.
constexpr std::size_t kStaleTicks = 5;

const engine::Status* with_latest_map(const std::vector<bootstrap::AdminReply>& replies) {
  const engine::Status* latest = nullptr;
  for (const bootstrap::AdminReply& reply : replies) {
    const std::optional<engine::Status>& status = reply.status;
    if (status && status->member && (latest == nullptr || status->epoch > latest->epoch)) {
      latest = &*status;
    }
  }
  return latest;
}

bool has_a_node_in_map(const JobLayout& layout, std::size_t machine, const engine::Status& status) {
  for (std::size_t node = 0; node < layout.machine_of_node.size(); ++node) {
    if (layout.machine_of_node[node] == machine &&
        std::ranges::count(status.dead, node_id(node)) == 0) {
      return true;
    }
  }
  return false;
}

std::optional<NodeCount> those_at_work(const std::vector<bootstrap::AdminReply>& replies,
                                       std::size_t grid_size) {
  const engine::Status* const latest = with_latest_map(replies);
  if (latest == nullptr) return std::nullopt;
  NodeCount count{.epoch = latest->epoch, .map_size = grid_size - latest->dead.size()};
  for (const bootstrap::AdminReply& reply : replies) {
    const std::optional<engine::Status>& status = reply.status;
    if (status && status->member && !status->leaving &&
        std::ranges::count(latest->dead, status->node) == 0) {
      ++count.voters;
      count.has_lowest = count.has_lowest || is_lowest(status->node, latest->dead);
    }
  }
  return count;
}

}  // namespace

ReturnCheck::ReturnCheck(asio::io_context& io, const Map& first_map, const JobLayout& layout,
                         const config::Key& key, GossipLog& gossip_log)
    : nodes_(first_map.live_nodes()),
      layout_(layout),
      gossip_log_(gossip_log),
      errands_(io, layout.addresses, key) {}

void ReturnCheck::tick() {
  ++ticks_;
  const bool joined = std::ranges::any_of(gossip_log_.launcher_statuses(), &LauncherStatus::joined);
  std::vector<Introduction> hopeful;
  for (const Introduction& newcomer : gossip_log_.newcomers()) {
    const std::size_t waited =
        ticks_ - first_seen_.try_emplace(newcomer.life, ticks_).first->second;
    if (const std::string why = objection(newcomer); !why.empty()) {
      gossip_log_.refuse(newcomer, why);
    } else if (joined) {
      hopeful.push_back(newcomer);
    } else if (waited > 2 * kStaleTicks) {
      judge_by_machines(newcomer, waited);
    }
  }
  if (hopeful.empty()) refuses_a_half_ = false;
  if (!hopeful.empty() && ticks_ >= ask_at_) ask_nodes(std::move(hopeful));
}

std::string ReturnCheck::objection(const Introduction& newcomer) const {
  const std::vector<LauncherStatus>& all = gossip_log_.launcher_statuses();
  const LauncherStatus& former = all[newcomer.machine];
  if (newcomer.job != former.job) return "its grid, or its workload and options, differ";
  if (newcomer.command != former.command) return "it had another program or other arguments here";
  if (std::ranges::any_of(all, &LauncherStatus::stopped)) return "it is being stopped";
  // One rank may end well long before the rest, so where there are nodes to ask, they decide.
  if (std::ranges::any_of(all, &LauncherStatus::finishing) &&
      std::ranges::none_of(all, &LauncherStatus::joined)) {
    return "it is coming to its end";
  }
  return "";
}

void ReturnCheck::judge_by_machines(const Introduction& newcomer, std::size_t waited) {
  const std::size_t all = layout_.machines.size();
  std::size_t heard = 0;
  for (std::size_t machine = 0; machine < all; ++machine) {
    const bool is_fresh = gossip_log_.silent_ticks(machine) <= waited - kStaleTicks;
    if (is_fresh && machine != newcomer.machine && !gossip_log_.vacant(machine)) ++heard;
  }
  if (2 * heard >= all && gossip_log_.seen_to_go(newcomer.machine)) {
    gossip_log_.admit(newcomer);
  } else if (waited > kTicksBetweenAsking) {
    gossip_log_.refuse(newcomer, 2 * heard >= all
                                     ? "it may have ended while its machines were out of touch"
                                     : "most of its machines are gone");
  }
}

void ReturnCheck::ask_nodes(std::vector<Introduction> newcomers) {
  std::vector<bootstrap::AdminQuestion> questions;
  questions.reserve(nodes_.size());
  for (const NodeId node : nodes_) questions.push_back({node, bootstrap::AskStatus{}});
  ask_at_ = SIZE_MAX;
  errands_.ask(std::move(questions), [this, newcomers = std::move(newcomers)](const auto& replies) {
    ask_at_ = ticks_ + kTicksBetweenAsking;
    const std::optional<NodeCount> count = those_at_work(replies, layout_.addresses.size());
    const bool is_half = count && count->is_deciding_half();
    refuses_a_half_ = false;
    for (const Introduction& newcomer : newcomers) {
      if (is_half ? !gossip_log_.seen_to_go(newcomer.machine) : !count || count->lacks_majority()) {
        // The half does not wait for a machine that its map has dropped.
        if (is_half && has_a_node_in_map(layout_, newcomer.machine, *with_latest_map(replies))) {
          refuses_a_half_ = true;
        }
        gossip_log_.refuse(newcomer, "too few of its nodes are at work for it to go on");
      } else if (objection(newcomer).empty()) {
        gossip_log_.admit(newcomer);
      }
    }
  });
}

}  // namespace gridcast::launch
