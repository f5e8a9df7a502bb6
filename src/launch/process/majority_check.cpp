#include "launch/process/majority_check.hpp"

#include <algorithm>
#include <set>

#include "config/quantities.hpp"

namespace gridcast::launch {
namespace {

// The first of these may have begun before the suspicion arose, and the second before a machine's
// report of the first was heard.
constexpr std::uint64_t kConfirmations = 3;

// The program may have given a timeout that its launcher does not know of.
bool is_soon_isolated(const bootstrap::AdminReply& reply) {
  const auto timeout = reply.job.find("isolation-timeout");
  return timeout != reply.job.end() && config::parse_time(timeout->second) <= kTolerableWait;
}

std::optional<NodeCount> count_of(const std::vector<bootstrap::AdminReply>& replies,
                                  std::size_t grid_size) {
  NodeCount count;
  for (const bootstrap::AdminReply& reply : replies) {
    const std::optional<engine::Status>& status = reply.status;
    if (!status || !status->needs_majority) return std::nullopt;
    if (status->member && is_soon_isolated(reply)) return std::nullopt;
    const bool is_in_map = std::ranges::count(status->dead, status->node) == 0;
    count.add({.epoch = status->epoch,
               .map_size = grid_size - status->dead.size(),
               .nodes = 1,
               .voters = status->member ? 1U : 0U,
               .leaving = status->leaving ? 1U : 0U,
               .restarted = is_in_map && !status->member ? 1U : 0U,
               .has_lowest = status->member && is_lowest(status->node, status->dead),
               .running = {status->node},
               .await_repair = status->unreached_until_repair != 0});
  }
  return count;
}

}  // namespace

bool is_lowest(NodeId node, const std::vector<NodeId>& dead) {
  const auto below = std::ranges::count_if(dead, [&](NodeId other) { return other < node; });
  return std::cmp_equal(below, index(node)) && std::ranges::count(dead, node) == 0;
}

void NodeCount::add(NodeCount other) {
  if (other.epoch > epoch) std::swap(*this, other);
  if (epoch == Epoch{} && other.nodes > 0) {
    map_size = nodes == 0 ? other.map_size : std::min(map_size, other.map_size);
  }
  nodes += other.nodes;
  voters += other.epoch == epoch ? other.voters : other.nodes;
  incomplete += other.incomplete;
  leaving += other.leaving;
  restarted += other.epoch == epoch ? other.restarted : 0;
  has_lowest = has_lowest || (other.epoch == epoch ? other.has_lowest : other.nodes > 0);
  running.insert(running.end(), other.running.begin(), other.running.end());
  await_repair = await_repair || other.await_repair;
}

// A restarted node that cannot get in ends after the start timeout, and then no longer counts.
bool NodeCount::is_stranded(bool expects_restarts) const {
  if (!is_deciding_half()) return lacks_majority();
  return voters + restarted < map_size && (!expects_restarts || leaving > 0);
}

MajorityCheck::MajorityCheck(asio::io_context& io, std::vector<config::NodeAddress> addresses,
                             const config::Key& key, std::optional<Map> first_map)
    : grid_size_(addresses.size()),
      first_map_(std::move(first_map)),
      errands_(io, std::move(addresses), key) {}

// Every link of the first map counts, since a cut may heal.
bool MajorityCheck::is_split(const NodeCount& total) const {
  if (!first_map_ || total.epoch == Epoch{}) return false;
  std::set<NodeId> unreached(total.running.begin(), total.running.end());
  while (!unreached.empty()) {
    std::vector<NodeId> piece = {unreached.extract(unreached.begin()).value()};
    for (std::size_t at = 0; at < piece.size(); ++at) {
      for (const Direction direction : kDirections) {
        const std::optional<NodeId> next = first_map_->across(piece[at], direction);
        if (next && unreached.erase(*next) > 0) piece.push_back(*next);
      }
    }
    if (2 * piece.size() > total.map_size) return false;
  }
  return true;
}

void MajorityCheck::ask(const std::vector<NodeId>& nodes, const bootstrap::AdminRequest& request,
                        std::function<void(std::optional<NodeCount>)> done) {
  std::vector<bootstrap::AdminQuestion> questions;
  questions.reserve(nodes.size());
  for (const NodeId node : nodes) questions.push_back({node, request});
  asking_ = true;
  errands_.ask(std::move(questions), [this, done = std::move(done)](const auto& replies) {
    asking_ = false;
    done(count_of(replies, grid_size_));
  });
}

// One node is asked first, so that a job that is going on hardly notices.
void MajorityCheck::take(const std::vector<NodeId>& running, std::size_t incomplete, bool counts) {
  if (asking_ || running.size() + incomplete == 0) return;
  const auto note = [=, this](std::optional<NodeCount> count) {
    if (count && !counts) count = NodeCount();
    if (count) count->incomplete = incomplete;
    if (count != report_.count) report_ = {.count = count.value_or(NodeCount())};
    if (count) ++report_.times;
  };
  if (running.empty()) return note(NodeCount());
  ask({running[turn_++ % running.size()]}, bootstrap::AskStatus{}, [=, this](auto sample) {
    sample ? ask(running, bootstrap::AskStatus{}, note) : void(report_ = {});
  });
}

std::optional<NodeCount> MajorityCheck::judge(const std::vector<MajorityReport>& reports,
                                              bool expects_restarts, std::size_t fewest_to_begin) {
  awaits_half_ = false;
  // What was found before the last restart says nothing of the processes that it started.
  if (std::exchange(expected_restarts_, expects_restarts) && !expects_restarts) {
    first_suspicious_.clear();
  }
  NodeCount total;
  for (const MajorityReport& report : reports) total.add(report.count);
  const bool are_too_few =
      total.nodes > 0 ? total.nodes < std::min<std::uint64_t>(fewest_to_begin, total.map_size)
                      : total.incomplete > 0 && fewest_to_begin > 0;
  const bool cannot_begin = total.epoch == Epoch{} && are_too_few;
  const bool is_hopeless =
      cannot_begin || (!expects_restarts && !total.await_repair && is_split(total));
  if (!(is_hopeless || total.lacks_majority()) ||
      std::ranges::count(reports, 0U, &MajorityReport::times) > 0) {
    first_suspicious_.clear();
    return std::nullopt;
  }
  const auto repeated = [&](std::uint64_t times) {
    return std::ranges::equal(reports, first_suspicious_, [&](const auto& now, const auto& first) {
      return now.count == first.count && now.times >= first.times + times;
    });
  };
  if (!repeated(0)) first_suspicious_ = reports;
  if (!repeated(kConfirmations)) return std::nullopt;
  if (is_hopeless || total.is_stranded(expects_restarts)) return total;
  awaits_half_ = total.restarted == 0;
  return std::nullopt;
}

void MajorityCheck::release_those_leaving(const std::vector<NodeId>& running) {
  if (asking_ || report_.count.leaving == 0) return;
  ask(running, bootstrap::LeaveNow{}, [this](auto) { report_ = {}; });
}

}  // namespace gridcast::launch
