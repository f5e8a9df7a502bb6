#include "observe/story.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "gridcast/gridcast.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

// Reports of one thing that lie further apart than this are of two occasions.
constexpr Duration kSameOccasion = std::chrono::seconds(1);

// One node's or rank's report, as the words that come after "who".
struct Report {
  Duration at{};
  int who = 0;
  std::string_view noun;
  std::string what;
  Duration took{};  // Of a replay. It differs from node to node, so it is no part of `what`.
};

std::string name_ranks(const Recording& recording, const engine::RankList& list, bool in_world,
                       const Hosts& hosts) {
  const std::vector<Rank> ranks = list.expand();
  std::string text = listed("rank", ranks);
  if (!in_world) return "its " + text;
  if (!recording.spares.empty()) return text;  // The lines about takeovers say where they are.
  const auto node = [&](Rank rank) { return recording.ranks().holder(rank); };
  if (ranks.size() == 1) {
    return fmt::format("{} on {}", text,
                       describe_node(recording.shape, node(ranks.front()), hosts));
  }
  std::set<std::string> theirs;
  for (const Rank rank : ranks) {
    if (index(node(rank)) < hosts.size()) theirs.insert(hosts[index(node(rank))]);
  }
  constexpr std::size_t kMostHosts = 4;
  if (theirs.empty() || theirs.size() > kMostHosts) return text;
  return fmt::format("{} of {}", text, fmt::join(theirs, " and "));
}

std::string describe_failure(const Recording& recording, const RecordedCall& call,
                             const Hosts& hosts) {
  const engine::Finished& outcome = call.outcome;
  std::string text = fmt::format("collective {} ({}) of {} failed with {}", outcome.sequence,
                                 name(call.collective), recording.name_of(outcome.communicator),
                                 name(outcome.error));
  const auto blame = [&](const engine::RankList& ranks, std::string_view deed) {
    const bool in_world = outcome.communicator == engine::CommunicatorId::world;
    if (!ranks.empty())
      text += fmt::format("; {} {}", name_ranks(recording, ranks, in_world, hosts), deed);
  };
  blame(outcome.left, "left");
  blame(outcome.came, "came");
  if (outcome.error == Error::refused) {
    blame(outcome.culprits, "called wrongly: " + outcome.reason);
  } else if (outcome.error == Error::mismatch) {
    text += "; " + outcome.reason;
  } else {
    blame(outcome.culprits, "had not called");
  }
  return text;
}

std::string describe_lag(const Event& event) {
  const char* const deed = event.detail == kAtATimestep ? "began a timestep" : "saved";
  if (event.number == 0) return fmt::format("{}, and had caught up with the clock", deed);
  return fmt::format("{}, {} behind the clock", deed,
                     short_time(std::chrono::milliseconds(event.number)));
}

// Follows one recording, and leaves out how the job started and ended, when links also come and go.
class Listener {
 public:
  Listener(const Recording& recording, const Hosts& hosts) : recording_(recording), hosts_(hosts) {}

  std::string hear(const TimedEvent& moment) {
    const auto epoch = static_cast<std::uint32_t>(moment.epoch);
    const std::string subject = describe_node(recording_.shape, node_id(moment.subject), hosts_);
    const auto health = static_cast<LinkHealth>(moment.detail);
    switch (moment.kind) {
      case EventKind::link_down:
        if (epoch == 0) return {};
        lost_.insert(moment.subject);
        return fmt::format("lost the link to {}{}", subject,
                           health == LinkHealth::silent ? ", which fell silent" : "");
      case EventKind::link_up:
        return lost_.erase(moment.subject) > 0 ? "regained the link to " + subject : "";
      case EventKind::link_distrusted:
        return fmt::format("found the link to {} {}", subject, health_name(health));
      case EventKind::frozen:
        return epoch > 0 ? fmt::format("stopped using map {}, to agree on the next", epoch) : "";
      case EventKind::installed:
        if (epoch <= 1) return {};
        return fmt::format("installed map {}, of {}", epoch, counted(moment.number, "node"));
      case EventKind::admitted:
        return epoch > 1 ? fmt::format("admitted by map {}", epoch) : "";
      case EventKind::took_ranks:
        if (epoch == 1 && node_id(moment.subject) == recording_.node) return {};
        return "took over " + ranks_from(moment);
      case EventKind::moved:
        if (static_cast<Wish>(moment.detail) == Wish::go_home && moment.number == 0)
          return fmt::format("gave up {} in a save, to make room for its own", ranks_from(moment));
        if (static_cast<Wish>(moment.detail) == Wish::go_home)
          return fmt::format("gave {} back to {}, in a save", ranks_from(moment), subject);
        if (moment.number == 0) return "retired, as an idle spare";
        if (moment.number == kBetweenSaves)
          return fmt::format("retired with {}, since it kept stalling", ranks_from(moment));
        return fmt::format("retired, and gave up {} in a save", ranks_from(moment));
      case EventKind::slow_rank:
        return fmt::format("found rank {} slow: the others waited for it {}% of the time",
                           moment.subject, moment.number);
      case EventKind::hung_rank:
        return fmt::format("ended, since rank {} had made no call for {}", moment.subject,
                           short_time(std::chrono::milliseconds(moment.number)));
      case EventKind::behind:
        return describe_lag(moment);
      case EventKind::held:
        if (moment.detail == 1 || !held_at_) held_at_ = moment.at;
        return fmt::format("held collective {} of world, for a replay", moment.number);
      case EventKind::freed:
        return "went on, with no rank sent back, after a replay";
      case EventKind::evicted:
        return fmt::format("evicted: left out of map {}", epoch);
      case EventKind::no_majority:
        return fmt::format("waited for a majority of map {}", epoch);
      case EventKind::cut_in_two:
        return fmt::format("waited for a repair, since map {} was cut in two", epoch);
      case EventKind::isolated:
        return "isolated: no majority came in time";
      default:
        return {};
    }
  }

  Duration take_length_of_replay(const TimedEvent& moment) {
    if (moment.kind != EventKind::freed) return {};
    return moment.at - std::exchange(held_at_, std::nullopt).value_or(moment.at);
  }

 private:
  std::string ranks_from(const TimedEvent& moment) const {
    return recording_.ranks().describe_ranks_from(node_id(moment.subject));
  }

  const Recording& recording_;
  const Hosts& hosts_;
  std::set<std::uint64_t> lost_;
  std::optional<Time> held_at_;
};

// Where a signal found each rank. In a job that hung, that shows who had not made the call.
void add_last_reports(const Recording& recording, std::vector<Report>& reports) {
  for (engine::Slot slot = 0; slot < recording.ranks_per_node; ++slot) {
    const auto open = std::ranges::find_if(recording.calls, [&](const RecordedCall& call) {
      return call.slot == slot && !call.returned;
    });
    const std::string place =
        open == recording.calls.end()
            ? "outside any collective"
            : fmt::format("in collective {} ({}) of {}", open->outcome.sequence,
                          name(open->collective), recording.name_of(open->outcome.communicator));
    reports.push_back({recording.since_1970(recording.taken), recording.rank(slot), "rank",
                       fmt::format("ended by {} {}", signal_name(recording.ended_by), place)});
  }
}

void add_reports(const Recording& recording, const Hosts& hosts, std::vector<Report>& reports) {
  if (recording.ended_by != 0 && recording.has_ranks()) add_last_reports(recording, reports);
  if (recording.attempt && recording.attempt->number > 1) {
    reports.push_back({recording.since_1970(recording.began), static_cast<int>(recording.node),
                       "node", fmt::format("started in attempt {}", recording.attempt->number)});
  }
  Listener listener(recording, hosts);
  for (const TimedEvent& moment : recording.moments) {
    if (moment.kind == EventKind::leaving) break;
    std::string what = listener.hear(moment);
    if (what.empty()) continue;
    reports.push_back({recording.since_1970(moment.at), static_cast<int>(recording.node), "node",
                       std::move(what), listener.take_length_of_replay(moment)});
  }
  for (const auto& [at, text] : recording.remarks)
    reports.push_back({recording.since_1970(at), static_cast<int>(recording.node), "node", text});
  for (const RecordedCall& call : recording.calls) {
    if (!call.returned || !is_news(call.outcome.error)) continue;
    reports.push_back({recording.since_1970(*call.returned), recording.rank(call.slot), "rank",
                       describe_failure(recording, call, hosts)});
  }
}

struct Occasion {
  Report first;
  Duration last{};
  std::vector<int> who;
};

std::vector<Occasion> merge(std::vector<Report> reports) {
  std::ranges::stable_sort(reports, {}, &Report::at);
  std::vector<Occasion> occasions;
  std::map<std::string, std::size_t> latest;
  for (const Report& report : reports) {
    auto [entry, is_new] = latest.try_emplace(report.what);
    if (is_new || report.at - occasions[entry->second].last > kSameOccasion) {
      entry->second = occasions.size();
      occasions.push_back({.first = report});
    }
    Occasion& occasion = occasions[entry->second];
    occasion.last = report.at;
    occasion.first.took = std::max(occasion.first.took, report.took);
    occasion.who.push_back(report.who);
  }
  return occasions;
}

std::string clock_time(Duration since_1970) {
  using namespace std::chrono_literals;
  return fmt::format("{:%T}.{:03}", fmt::gmtime(static_cast<std::time_t>(since_1970 / 1s)),
                     since_1970 % 1s / 1ms);
}

}  // namespace

std::vector<std::string> tell_story(std::span<const Recording> recordings, const Hosts& hosts) {
  std::vector<Report> reports;
  for (const Recording& recording : recordings) add_reports(recording, hosts, reports);
  const Duration start = first_start(recordings);
  std::vector<std::string> lines;
  for (const auto& [first, last, who] : merge(std::move(reports))) {
    const std::string spread = last > first.at ? ", within " + short_time(last - first.at) : "";
    const std::string took = first.took > Duration() ? " of " + short_time(first.took) : "";
    lines.push_back(fmt::format("{} UTC {:+9.3f} s  {} [{}{}]", clock_time(first.at),
                                seconds(first.at - start), first.what + took,
                                listed(first.noun, who), spread));
  }
  return lines;
}

}  // namespace gridcast::observe
