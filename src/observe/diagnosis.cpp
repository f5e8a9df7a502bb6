#include "observe/diagnosis.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "gridcast/gridcast.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

using engine::Status;

constexpr int kHeartbeatsOfSilence = 6;
constexpr Duration kLongOperation = std::chrono::seconds(1);
constexpr double kSlowShare = 0.8;
// Over less than this, the rounding of short packets' times would pass for slowness.
constexpr Duration kShortestMeasurement = std::chrono::microseconds(100);

const Status::Neighbour* find_neighbour(const Answer& answer, NodeId neighbour) {
  if (!answer.status) return nullptr;
  const auto& all = answer.status->neighbours;
  const auto found = std::ranges::find(all, neighbour, &Status::Neighbour::node);
  return found == all.end() ? nullptr : &*found;
}

const Status::Open* find_open(const Answer& answer, const Status::Open& like) {
  if (!answer.status) return nullptr;
  const auto& all = answer.status->communicators;
  const auto found = std::ranges::find(all, like.id, &Status::Open::id);
  return found == all.end() || found->sequence != like.sequence ? nullptr : &*found;
}

class Examination {
 public:
  explicit Examination(const JobStatus& survey)
      : survey_(survey), found_{.map = survey.first_map, .ranks_per_node = survey.ranks_per_node} {}

  Diagnosis run() && {
    for (const Answer& answer : survey_.latest) {
      if (answer.status) hear(*answer.status);
    }
    for (const NodeId node : survey_.first_map.live_nodes()) examine_node(node);
    find_stalled_hosts();
    std::ranges::stable_sort(found_.messages, std::greater(), &Status::AwaitedMessage::waited);
    blame_ranks();
    for (const Answer& answer : survey_.latest) {
      if (answer.status && answer.status->member) blame_slow_rank(*answer.status);
    }
    found_.delays = find_delays(survey_);
    found_.replay = find_replay_prospect(survey_, found_.map);
    std::ranges::stable_sort(found_.links, {}, &LinkRate::bytes_per_second);
    for (const LinkRate& rate : found_.links) blame_if_slow(rate);
    for (const auto& [link, health] : distrusted_) blame_distrusted(link, health);
    for (const Link& link : found_.map.cuts()) blame_if_newly_cut(link);
    for (auto& [key, open] : open_) {
      if (open.progress.nodes_called > 0) found_.collectives.push_back(std::move(open.progress));
    }
    std::ranges::stable_sort(found_.collectives, std::greater(), &CollectiveProgress::running_for);
    std::ranges::stable_sort(found_.culprits, {}, &Culprit::kind);
    std::ranges::stable_sort(found_.weaknesses, {}, [](const Status::Weakness& weakness) {
      return weakness.without - weakness.with;
    });
    return std::move(found_);
  }

 private:
  struct OpenCollective {
    CollectiveProgress progress;
    std::vector<Rank> inside;  // Ranks that have called it.
    bool lasting = false;      // Some node had called it in both rounds.
  };

  const Shape& shape() const { return survey_.first_map.shape(); }
  bool is_silent(const Status::Neighbour& neighbour) const {
    return neighbour.silent_for >= kHeartbeatsOfSilence * survey_.heartbeat;
  }

  void hear(const Status& status) {
    ++found_.answered;
    found_.plain_bytes += status.plain_bytes;
    found_.sent_bytes += status.sent_bytes;
    if (status.emulated) {
      std::uint64_t conflicts = found_.link_conflicts.value_or(0);
      for (const Status::Neighbour& end : status.neighbours) conflicts += end.sent.conflicts;
      found_.link_conflicts = conflicts;
    }
    if (!status.member) return;
    std::ranges::copy(status.weaknesses, std::back_inserter(found_.weaknesses));
    std::ranges::copy(status.messages, std::back_inserter(found_.messages));
    found_.recovering += status.recovering ? 1 : 0;
    if (status.wish != Wish::stay) found_.wishes[status.node] = status.wish;
    // A node that came later has missed some of the past.
    found_.checkpoint_age = std::max(found_.checkpoint_age, status.checkpoint_age);
    found_.behind = std::max(found_.behind, status.behind);
    if (status.epoch > found_.epoch) adopt_map(status);
    for (const Status::Open& open : status.communicators) {
      count(open, find_open(survey_.earlier[index(status.node)], open));
    }
  }

  void adopt_map(const Status& status) {
    found_.epoch = status.epoch;
    found_.map = Map(shape());
    for (const NodeId node : status.dead) found_.map.set_live(node, false);
    for (const Link& link : status.cuts) found_.map.cut(link);
    found_.map.rates() = status.rates;
    const Holders& first = survey_.first_map.holders();
    found_.map.set_holders(
        first.allows(status.moves, shape()) ? Holders(first.spares(), status.moves) : first);
  }

  void count(const Status::Open& open, const Status::Open* earlier) {
    OpenCollective& all = open_[{open.id, open.sequence}];
    CollectiveProgress& progress = all.progress;
    if (earlier != nullptr) {
      progress.waiting_for.insert(progress.waiting_for.end(), open.not_called.begin(),
                                  open.not_called.end());
      all.lasting |= earlier->collective.has_value();
    }
    if (!open.collective) return;
    all.inside.insert(all.inside.end(), open.called.begin(), open.called.end());
    // Every row has the same name, so one of its ranks says which it is.
    if (progress.nodes_called == 0 && !open.called.empty()) {
      progress.communicator = open.id == engine::CommunicatorId::world
                                  ? open.name
                                  : fmt::format("rank {}'s {}", open.called.front(), open.name);
    }
    progress.sequence = open.sequence;
    progress.collective = *open.collective;
    if (!open.algorithm.empty()) progress.algorithm = open.algorithm;
    progress.running_for = std::max(progress.running_for, open.running_for);
    ++progress.nodes_called;
    progress.nodes_delivered += open.delivered ? 1 : 0;
  }

  void examine_node(NodeId node) {
    const Answer& answer = survey_.latest[index(node)];
    if (!found_.map.live(node) && std::ranges::count(survey_.retired, node) > 0) {
      found_.retired.push_back(node);
    } else if (!found_.map.live(node)) {
      blame(Culprit::Kind::left_out, node,
            fmt::format("{} is left out of the map, and {}", describe(node),
                        answer.status ? "is running" : "does not answer (" + answer.problem + ")"));
    } else if (!answer.status) {
      examine_silence(node, answer.problem);
    } else {
      examine_vote(*answer.status);
      examine_operations(*answer.status);
      for (const Status::Neighbour& neighbour : answer.status->neighbours) {
        examine_link_from(neighbour, node);
        measure_link(node, neighbour);
        if (neighbour.sent.health > LinkHealth::silent) {
          distrusted_.emplace_back(Link(node, neighbour.node), neighbour.sent.health);
        }
      }
    }
  }

  // Before the first map no node has one. A restarted node usually gets it between the rounds.
  void examine_vote(const Status& status) {
    const std::optional<Status>& earlier = survey_.earlier[index(status.node)].status;
    if (found_.epoch == Epoch{} || status.member || !earlier || earlier->member) return;
    blame(Culprit::Kind::no_vote, status.node,
          fmt::format("{} answers, but has no vote until a majority admits it",
                      describe(status.node)));
  }

  void examine_operations(const Status& status) {
    for (const Status::Open& open : status.communicators) {
      if (!open.in_operation || open.operation_for < kLongOperation) continue;
      blame(Culprit::Kind::slow_operation, status.node,
            fmt::format("rank {} on {} has not returned from a custom operation of {} after {}",
                        *open.in_operation, describe(status.node), open.name,
                        short_time(open.operation_for)));
      found_.culprits.back().rank = open.in_operation;
    }
  }

  // A busy or firewalled node may fail to answer too, so its neighbours have the last word.
  void examine_silence(NodeId node, const std::string& problem) {
    std::size_t event_sinks = 0;
    for (const Direction direction : kDirections) {
      const auto next = shape().neighbour(node, direction);
      const auto* view = next ? find_neighbour(survey_.latest[index(*next)], node) : nullptr;
      if (view == nullptr) continue;
      if (view->up && !is_silent(*view)) return found_.unanswered_but_heard.push_back(node);
      ++event_sinks;
    }
    blame(Culprit::Kind::silent_node, node,
          fmt::format("{} does not answer ({}), and is silent toward {}", describe(node), problem,
                      counted(event_sinks, "answering neighbour")));
  }

  // A host that is up refuses calls to a node that has ended. So if some of its nodes are in touch
  // and it refuses none, the silent ones are paused or behind a slow network, and need no restart.
  void find_stalled_hosts() {
    const std::string refused = std::make_error_code(std::errc::connection_refused).message();
    const auto has_ended = [&](NodeId node) {
      return survey_.latest[index(node)].problem == refused;
    };
    for (const NodeId node : survey_.first_map.live_nodes()) {
      const bool in_touch = survey_.latest[index(node)].status ||
                            std::ranges::count(found_.unanswered_but_heard, node) > 0;
      if (!in_touch || index(node) >= survey_.hosts.size()) continue;
      const auto gone = found_.gone.find(survey_.hosts[index(node)]);
      if (gone != found_.gone.end() && std::ranges::none_of(gone->second, has_ended)) {
        found_.stalled_hosts.insert(gone->first);
      }
    }
  }

  // Only a sender that answered both times, and went unheard both times, has shown that the fault
  // is not its own.
  void examine_link_from(const Status::Neighbour& sender, NodeId receiver) {
    const std::size_t from = index(sender.node);
    const auto direction = shape().direction(sender.node, receiver);
    if (!direction || !found_.map.across(sender.node, *direction)) return;
    if (!survey_.earlier[from].status || !survey_.latest[from].status) return;
    const auto* earlier = find_neighbour(survey_.earlier[index(receiver)], sender.node);
    if (earlier == nullptr || !is_silent(*earlier) || !is_silent(sender)) return;
    blame_link(Culprit::Kind::dead_link, {sender.node, receiver},
               fmt::format("has carried nothing for {}, though both ends answer",
                           short_time(sender.silent_for)));
  }

  void blame_if_newly_cut(Link link) {
    const Direction direction = shape().direction(link.first, link.second).value();
    const bool joins_members = found_.map.live(link.first) && found_.map.live(link.second);
    if (!joins_members || !survey_.first_map.across(link.first, direction)) return;
    if (is_blamed(link)) return;  // As slow or lossy.
    const auto view = [&](Link way) {
      return find_neighbour(survey_.latest[index(way.first)], way.second);
    };
    const Link back{link.second, link.first};
    const bool only_back_is_silent =
        view(link) && view(back) && is_silent(*view(link)) && !is_silent(*view(back));
    blame_link(Culprit::Kind::dead_link, only_back_is_silent ? back : link,
               view(link) && view(link)->up ? "works again, and waits to return to the map"
                                            : "has fallen silent, and the map leaves it out");
  }

  bool is_blamed(Link link) const {
    return std::ranges::any_of(found_.culprits, [&](const Culprit& culprit) {
      return (culprit.node == link.first && culprit.toward == link.second) ||
             (culprit.node == link.second && culprit.toward == link.first);
    });
  }

  // By the verdict of a node at its end, which needs no emulation.
  void blame_distrusted(Link link, LinkHealth health) {
    const auto direction = shape().direction(link.first, link.second);
    if (!direction || !found_.map.live(link.second) || is_blamed(link)) return;
    const bool in_use = found_.map.across(link.first, *direction).has_value();
    blame_link(health == LinkHealth::slow ? Culprit::Kind::slow_link : Culprit::Kind::lossy_link,
               link,
               fmt::format("is {}, {}", health_name(health),
                           in_use ? "but the map still uses it" : "and the map leaves it out"));
  }

  void measure_link(NodeId node, const Status::Neighbour& neighbour) {
    Statistics::Link sent = neighbour.sent;
    if (sent.health == LinkHealth::slow) {
      return found_.links.push_back(
          {{node, neighbour.node}, static_cast<double>(sent.slow_bytes_per_second)});
    }
    const auto* earlier = find_neighbour(survey_.earlier[index(node)], neighbour.node);
    if (earlier != nullptr && sent.busy - earlier->sent.busy >= kShortestMeasurement) {
      sent.data_bytes -= earlier->sent.data_bytes;
      sent.busy -= earlier->sent.busy;
    }
    if (sent.busy < kShortestMeasurement) return;
    found_.links.push_back(
        {{node, neighbour.node}, static_cast<double>(sent.data_bytes) / seconds(sent.busy)});
  }

  void blame_if_slow(const LinkRate& rate) {
    const double share = rate.bytes_per_second / survey_.speed.bytes_per_second;
    if (share >= kSlowShare) return;
    blame_link(Culprit::Kind::slow_link, rate.link,
               fmt::format("sends at {:.0f}% of its bandwidth", 100 * share));
  }

  // A rank that is awaited in one communicator may be held up in another. If every awaited rank is
  // held up in a collective that itself awaits a rank, they are waiting for each other.
  void blame_ranks() {
    std::set<Rank> waiting;
    std::set<Rank> working;
    for (auto& [key, open] : open_) {
      if (!open.lasting) open.progress.waiting_for.clear();
      (open.progress.waiting_for.empty() ? working : waiting)
          .insert(open.inside.begin(), open.inside.end());
    }
    std::map<Rank, std::string> awaited;  // With what each has failed to do.
    for (const auto& [key, open] : open_) {
      const CollectiveProgress& progress = open.progress;
      for (const Rank rank : progress.waiting_for) {
        awaited.try_emplace(
            rank, fmt::format("has not called collective {} ({}) of {} after {}", progress.sequence,
                              name(progress.collective), progress.communicator,
                              short_time(progress.running_for)));
      }
    }
    for (const auto& [rank, wait, waited] : found_.messages) {
      // Nothing says whom a wildcard waits for.
      const bool has_peer = wait.peer >= 0 && wait.peer < found_.ranks().size();
      (has_peer ? waiting : working).insert(rank);
      if (!has_peer) continue;
      awaited.try_emplace(wait.peer,
                          fmt::format("has kept rank {}'s {} waiting for {}", rank,
                                      wait.is_send ? "send" : "receive", short_time(waited)));
    }
    const bool crossed = std::ranges::all_of(awaited, [&](const auto& entry) {
      return waiting.contains(entry.first) && !working.contains(entry.first);
    });
    for (const auto& [rank, lapse] : awaited) {
      if (crossed) {
        blame_rank(Culprit::Kind::crossed_calls, rank, lapse + ", and waits in another");
      } else if (!waiting.contains(rank) && !working.contains(rank)) {
        blame_rank(Culprit::Kind::late_rank, rank, lapse);
      }
    }
  }

  void blame_slow_rank(const Status& status) {
    const std::optional<engine::SlowRank>& slow = status.slow_rank;
    if (!slow || std::ranges::count(found_.culprits, slow->rank, &Culprit::rank) > 0) return;
    blame(Culprit::Kind::slow_rank, status.node,
          fmt::format("rank {} on {} is slow: the others have lately waited for it {}% of the time",
                      slow->rank, describe(status.node), slow->percent_lost));
    found_.culprits.back().rank = slow->rank;
  }

  std::string describe(NodeId node) const { return describe_node(shape(), node, survey_.hosts); }

  void blame(Culprit::Kind kind, NodeId node, std::string evidence) {
    if (!survey_.latest[index(node)].status && index(node) < survey_.hosts.size() &&
        kind <= Culprit::Kind::left_out) {
      found_.gone[survey_.hosts[index(node)]].push_back(node);
    }
    found_.culprits.push_back({.kind = kind, .node = node, .evidence = std::move(evidence)});
  }

  void blame_link(Culprit::Kind kind, Link link, std::string_view what) {
    blame(kind, link.first,
          fmt::format("the link from {} to {} {}", describe(link.first), describe(link.second),
                      what));
    found_.culprits.back().toward = link.second;
  }

  void blame_rank(Culprit::Kind kind, Rank rank, std::string_view lapse) {
    const NodeId node = found_.ranks().holder(rank);
    blame(kind, node, fmt::format("rank {} on {} {}", rank, describe(node), lapse));
    found_.culprits.back().rank = rank;
  }

  const JobStatus& survey_;
  Diagnosis found_;
  std::vector<std::pair<Link, LinkHealth>> distrusted_;  // Lossy or slow, says the first node.
  std::map<std::pair<engine::CommunicatorId, Sequence>, OpenCollective> open_;
};

}  // namespace

Diagnosis diagnose(const JobStatus& survey) { return Examination(survey).run(); }

std::string describe(const Status::AwaitedMessage& message) {
  const Rank peer = message.wait.peer;
  return fmt::format("rank {} has waited {} to {} {}", message.rank, short_time(message.waited),
                     message.wait.is_send ? "send to" : "receive from",
                     peer == any_rank ? "any rank" : fmt::format("rank {}", peer));
}

std::string_view name(Culprit::Kind kind) {
  constexpr std::array kNames = {"silent_node",    "left_out",      "no_vote",   "late_rank",
                                 "slow_operation", "crossed_calls", "dead_link", "slow_link",
                                 "lossy_link",     "slow_rank"};
  return kNames[static_cast<std::size_t>(kind)];
}

}  // namespace gridcast::observe
