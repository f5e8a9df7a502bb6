// The subcommands that take a node out of a running job, and bring it back.
#include <fmt/format.h>

#include <map>
#include <thread>

#include "bootstrap/mailbox.hpp"
#include "cli/commands.hpp"
#include "cli/running_job.hpp"
#include "launch/files/job_locator.hpp"
#include "launch/process/retired_nodes.hpp"
#include "observe/wording.hpp"

namespace gridcast::cli {
namespace {

using namespace std::chrono_literals;

struct RepairOptions : JobToAsk {
  std::string nodes;
  bool waits = false;
};

const RepairOptions& located(RepairOptions& options) {
  locate(options);
  return options;
}

// The job as it is now, and the nodes that the command line names.
struct Situation {
  explicit Situation(RepairOptions& given) : options(located(given)) {
    addresses = config::read_addresses(options.addresses);
    directions = launch::read_directions(options.addresses);
    replies = ask_all(options, addresses);
    job = settings_told(options, replies);
    const std::vector<std::string> hosts = config::host_names(addresses);
    for (std::size_t node = 0; node < hosts.size(); ++node) {
      if (hosts[node] == options.nodes) nodes.push_back(node_id(node));
    }
    if (nodes.empty()) nodes = config::parse_nodes(options.nodes, job.shape);
    if (nodes.empty() || addresses.size() != job.shape.size())
      throw std::invalid_argument(
          "name some of the job's nodes, such as 5,77, or one of its hosts");
  }

  const bootstrap::AdminReply& reply(NodeId node) const { return replies.at(index(node)); }
  Replies ask(const std::vector<NodeId>& whom, const bootstrap::AdminRequest& request) const {
    std::vector<bootstrap::AdminQuestion> questions;
    questions.reserve(whom.size());
    for (const NodeId node : whom) questions.push_back({node, request});
    return bootstrap::ask_nodes(addresses, key, questions, options.patience, options.job);
  }
  bool is_named() const { return !directions.attempt_of.empty(); }
  void require_same_attempt() const {
    const launch::JobLocator latest = launch::read_directions(options.addresses);
    if (latest.run == directions.run && !latest.mailbox.empty()) return;
    throw std::runtime_error(
        fmt::format("the attempt has ended, or is out of reach, so the run has not retired {}. "
                    "Each attempt starts all nodes",
                    observe::listed_nodes(nodes)));
  }

  const RepairOptions& options;
  const config::Key key = config::Key::read(options.key_file);  // That file goes with the launcher.
  launch::JobLocator directions;
  std::vector<config::NodeAddress> addresses;
  Replies replies;
  config::Settings job;
  std::vector<NodeId> nodes;
};

bool is_member(const bootstrap::AdminReply& reply) { return reply.status && reply.status->member; }

bool has_ended(const bootstrap::AdminReply& reply) {
  return reply.problem == std::make_error_code(std::errc::connection_refused).message();
}

Map map_of(const engine::Status& status, Map first) {
  for (const NodeId node : first.dead_nodes()) first.set_live(node, true);
  for (const NodeId node : status.dead) first.set_live(node, false);
  for (const Link& link : status.cuts) first.cut(link);
  first.set_holders(Holders(first.holders().spares(), status.moves));
  return first;
}

// Throws unless all of them can go. Returns what will happen.
std::string plan_retirement(const Situation& now) {
  if (!now.job.spares.has_spares())
    throw std::invalid_argument("this job has no `spares`, so no node can take another's ranks");
  for (const NodeId node : now.nodes) {
    if (is_member(now.reply(node))) continue;
    throw std::runtime_error(
        fmt::format("node {} is not in the job ({}), so none was retired", index(node),
                    now.reply(node).status ? "it has no vote" : now.reply(node).problem));
  }
  Map map = map_of(*now.reply(now.nodes.front()).status, now.job.first_map());
  const RankTable ranks(map, now.job.ranks_per_node);
  // Each takes a spare, or is one. So does each that was told before.
  std::set<NodeId> going(now.nodes.begin(), now.nodes.end());
  for (const bootstrap::AdminReply& reply : now.replies) {
    if (is_member(reply) && reply.status->wish == Wish::retire) going.insert(reply.status->node);
  }
  if (const std::size_t left = map.idle_nodes().size(); going.size() > left) {
    throw std::runtime_error(
        fmt::format("{} would retire, but the job has {} left, so none was told to",
                    observe::counted(going.size(), "node"), observe::counted(left, "spare")));
  }
  std::string news;
  for (const NodeId node : now.nodes) {
    const std::optional<NodeId> home = map.holders().home_held_by(node);
    if (home && !now.job.keeps_checkpoints) {
      throw std::invalid_argument(fmt::format(
          "node {} can give up its ranks only in a save, and this job keeps no `checkpoints`",
          index(node)));
    }
    news += home ? fmt::format("Node {} gives up {} in the next blocking save.\n", index(node),
                               ranks.describe_ranks_from(*home))
                 : fmt::format("Node {} is an idle spare, and goes at once.\n", index(node));
  }
  for (const NodeId node : going) map.set_live(node, false);
  if (!map.connected() || map.live_count() < 2) {
    throw std::runtime_error(
        "the nodes that are left would not be a connected majority, so none was retired");
  }
  return news;
}

// Nodes also end with a named run's attempt, and the next one gives them their ranks again. So only
// a map that does without them shows that they have retired.
void wait_for_map_without_the_nodes(const Situation& now) {
  for (;; std::this_thread::sleep_for(200ms)) {
    bool any_answers = false;
    for (const auto& reply : now.ask(now.job.first_map().live_nodes(), bootstrap::AskStatus{})) {
      any_answers = any_answers || reply.status;
      if (!reply.status || !reply.status->member) continue;
      const Map map = map_of(*reply.status, now.job.first_map());
      if (std::ranges::none_of(now.nodes, [&](NodeId node) { return map.live(node); })) return;
    }
    if (!any_answers) now.require_same_attempt();
  }
}

// A closed port may be that of a node that has crashed, and is about to come back. Only launchers
// can tell the two apart. A job that was started by hand, or has ended, restarts nothing itself.
bool is_out_for_good(const Situation& now, NodeId node) {
  const std::filesystem::path& folder = now.directions.mailbox;
  if (folder.empty()) return true;
  if (std::ranges::count(launch::read_retired_nodes(bootstrap::Mailbox(folder)), node) > 0)
    return true;
  // A standby hears no such news.
  return !launch::has_my_launcher(folder) ||
         !bootstrap::Mailbox(folder).read(bootstrap::Mailbox::kState);
}

void wait_for_retirement(const Situation& now) {
  constexpr auto kLongestReturn = 120s;  // The default of `start-timeout`.
  std::map<NodeId, Time> answered_at;
  for (const NodeId node : now.nodes) answered_at[node] = Time::clock::now();
  for (std::vector<NodeId> left = now.nodes; !left.empty(); std::this_thread::sleep_for(200ms)) {
    const Replies replies = now.ask(left, bootstrap::AskStatus{});
    std::vector<NodeId> still_in;
    for (std::size_t at = 0; at < left.size(); ++at) {
      const bootstrap::AdminReply& reply = replies[at];
      // One that has crashed and been restarted has forgotten.
      if (is_member(reply) && reply.status->wish != Wish::retire)
        now.ask({left[at]}, bootstrap::Retire{});
      if (has_ended(reply) && is_out_for_good(now, left[at])) continue;
      still_in.push_back(left[at]);
      if (!has_ended(reply)) answered_at[left[at]] = Time::clock::now();
      if (Time::clock::now() > answered_at[left[at]] + kLongestReturn) {
        throw std::runtime_error(fmt::format(
            "node {} has ended before it could retire. If it is started again, retire it then",
            index(left[at])));
      }
    }
    left = std::move(still_in);
    if (now.is_named() && launch::read_directions(now.options.addresses).run != now.directions.run)
      now.require_same_attempt();
  }
}

int retire(RepairOptions& options) {
  const Situation now(options);
  const std::string news = plan_retirement(now);
  const Replies told = now.ask(now.nodes, bootstrap::Retire{});
  for (std::size_t at = 0; at < told.size(); ++at) {
    if (told[at].status) continue;
    throw std::runtime_error(fmt::format("node {} may not have heard ({}): try again",
                                         index(now.nodes[at]), told[at].problem));
  }
  fmt::print("{}", news);
  std::fflush(stdout);
  if (!options.waits) return 0;
  wait_for_retirement(now);
  if (now.is_named()) wait_for_map_without_the_nodes(now);
  fmt::print("No process of {} runs any longer.\n", observe::listed_nodes(now.nodes));
  return 0;
}

int restart(RepairOptions& options) {
  const Situation now(options);
  const bootstrap::Mailbox launcher(launch::read_directions(options.addresses).mailbox);
  if (launcher.run() == config::RunId::none)
    throw std::invalid_argument("no launcher of this job runs here, so start the node as before");
  for (const NodeId node : now.nodes) {
    if (!has_ended(now.reply(node)))
      throw std::runtime_error(
          fmt::format("node {} has not ended, so none was restarted", index(node)));
  }
  for (const NodeId node : now.nodes) {
    launcher.remove(bootstrap::Mailbox::retiring(node));
    launcher.leave(bootstrap::Mailbox::restart(node));
  }
  const auto is_unheard = [&](NodeId node) {
    return launcher.read(bootstrap::Mailbox::restart(node)).has_value();
  };
  const Time latest = std::chrono::steady_clock::now() + 5s + options.patience;
  while (std::ranges::any_of(now.nodes, is_unheard) && std::chrono::steady_clock::now() < latest)
    std::this_thread::sleep_for(50ms);
  std::vector<NodeId> unheard;
  for (const NodeId node : now.nodes) {
    if (launcher.take(bootstrap::Mailbox::restart(node))) unheard.push_back(node);
  }
  if (!unheard.empty()) {
    throw std::runtime_error(fmt::format(
        "the launcher here has not restarted {}: it is another machine's, or the job is ending",
        observe::listed_nodes(unheard)));
  }
  fmt::print("Restarted {}.\n", observe::listed_nodes(now.nodes));
  return 0;
}

std::shared_ptr<RepairOptions> add_repair_options(CLI::App& command) {
  auto options = std::make_shared<RepairOptions>();
  command.add_option("nodes", options->nodes, "Such as 5,77, or a host for all its nodes.")
      ->required();
  add_running_job(command, *options);
  return options;
}

}  // namespace

Action define_retire(CLI::App& command) {
  const auto options = add_repair_options(command);
  command.add_flag("--wait", options->waits, "Return only once the nodes have ended.");
  return [options] { return retire(*options); };
}

Action define_restart(CLI::App& command) {
  return [options = add_repair_options(command)] { return restart(*options); };
}

}  // namespace gridcast::cli
