#include "observe/status_formats.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "gridcast/gridcast.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

using nlohmann::ordered_json;

constexpr std::size_t kSlowestShown = 3;
constexpr std::size_t kMostLines = 8;

// A headed list, which ends with a count of what there was no room for.
template <class Items, class Describe>
std::string section(std::string_view heading, const Items& items, Describe describe) {
  std::string text;
  for (const auto& item : items | std::views::take(kMostLines)) {
    text += fmt::format("{:12}{}\n", std::exchange(heading, ""), describe(item));
  }
  if (items.size() > kMostLines) {
    text += fmt::format("{:12}and {} more\n", "", items.size() - kMostLines);
  }
  return items.empty() ? fmt::format("{:12}none\n", heading) : text;
}

std::string progress_text(const CollectiveProgress& progress) {
  std::string text = fmt::format(
      "collective {} ({}{}{}) of {} for {}: {} in it, {} done with its data", progress.sequence,
      name(progress.collective), progress.algorithm.empty() ? "" : " by ", progress.algorithm,
      progress.communicator, short_time(progress.running_for),
      counted(progress.nodes_called, "node"), progress.nodes_delivered);
  if (!progress.waiting_for.empty())
    text += "; waiting for " + listed("rank", progress.waiting_for);
  return text;
}

std::string to_do(const Diagnosis& diagnosis, const RunAdvice& advice) {
  const std::vector<NodeId> members = diagnosis.map.live_nodes();
  const std::size_t voteless =
      std::ranges::count(diagnosis.culprits, Culprit::Kind::no_vote, &Culprit::kind);
  if (2 * voteless > members.size()) {
    return fmt::format(
        "{:12}end the job, unless it runs on elsewhere: no majority is left here, since {} of {} "
        "nodes have no vote\n",
        "To do", voteless, members.size());
  }
  if (diagnosis.gone.empty()) return {};
  std::size_t members_gone = 0;
  for (const auto& [host, nodes] : diagnosis.gone) {
    members_gone +=
        std::ranges::count_if(nodes, [&](NodeId node) { return diagnosis.map.live(node); });
  }
  std::string text;
  if (2 * members_gone >= members.size()) {
    // Restarted nodes have no vote, so their return cannot bring a majority back.
    const bool may_return = 2 * members_gone == members.size();
    text = fmt::format(
        "{:12}check this machine's network, and ask on another: no majority answers here{}\n",
        "To do", may_return ? ". If the other half has ended, bring it back" : "");
    if (!may_return) return text;
  }
  return text + section(text.empty() ? "To do" : "", diagnosis.gone, [&](const auto& host) {
           if (diagnosis.stalled_hosts.contains(host.first)) {
             return fmt::format(
                 "look for a slow network or a stopped process on {}, which is up: "
                 "no answer from {}",
                 host.first, listed_nodes(host.second));
           }
           return fmt::format("no answer from {}, so {}", listed_nodes(host.second),
                              advice.on_return(host.first));
         });
}

// The nodes that a host has lost take one line between them, or they would crowd out all else.
std::vector<std::string> blame_lines(const Diagnosis& diagnosis) {
  std::map<NodeId, const std::vector<NodeId>*> gone_with;
  for (const auto& [host, nodes] : diagnosis.gone) {
    for (const NodeId node : nodes) gone_with[node] = &nodes;
  }
  std::vector<std::string> lines;
  for (const Culprit& culprit : diagnosis.culprits) {
    const auto found = gone_with.find(culprit.node);
    if (found == gone_with.end() || culprit.kind > Culprit::Kind::left_out ||
        found->second->size() == 1) {
      lines.push_back(culprit.evidence);
    } else if (const std::vector<NodeId>& nodes = *found->second; culprit.node == nodes.front()) {
      lines.push_back(fmt::format("{}; no answer from {} either", culprit.evidence,
                                  listed_nodes({nodes.begin() + 1, nodes.end()})));
    }
  }
  return lines;
}

std::vector<Rank> ranks_from(const std::vector<NodeId>& homes, const RankTable& table) {
  std::vector<Rank> ranks;
  for (const NodeId home : homes) {
    for (Slot slot = 0; slot < table.per_node(); ++slot)
      ranks.push_back(table.rank_from(home, slot));
  }
  return ranks;
}

// Absent ranks have moved nowhere.
Holders::Moves live_moves(const Map& map) {
  Holders::Moves moves = map.holders().moves();
  std::erase_if(moves, [&](const auto& move) { return !map.live(move.second); });
  return moves;
}

std::string spares_text(const Diagnosis& diagnosis) {
  const Map& map = diagnosis.map;
  if (!map.holders().has_spares()) return {};
  const std::vector<NodeId> idle = map.idle_nodes();
  std::string left =
      idle.empty() ? "none left" : fmt::format("{} left: {}", idle.size(), listed_nodes(idle));
  if (const std::vector<NodeId> unheld = map.unheld_homes(); unheld.size() > idle.size()) {
    left += fmt::format(", so calls wait for {}: restart {}",
                        listed("rank", ranks_from(unheld, diagnosis.ranks())),
                        counted(unheld.size() - idle.size(), "node"));
  }
  if (!diagnosis.retired.empty()) {
    left += fmt::format("\n{:12}{}, until `gridcast restart`", "Retired",
                        listed_nodes(diagnosis.retired));
  }
  return fmt::format("{:12}{}\n", "Spares", left) +
         section("Moved", live_moves(map),
                 [&](const auto& move) {
                   return fmt::format("{} from node {} to {}",
                                      diagnosis.ranks().describe_ranks_from(move.first),
                                      index(move.first), map.shape().describe(move.second));
                 }) +
         (diagnosis.wishes.empty()
              ? ""
              : section("Next save", diagnosis.wishes, [&](const auto& wish) {
                  return fmt::format("{} {}", map.shape().describe(wish.first),
                                     wish.second == Wish::go_home ? "gives up the ranks of another"
                                     : can_do_without(map, wish.first)
                                         ? "retires"
                                         : "would retire, but the job cannot do without it");
                }));
}

std::string messages_text(const Diagnosis& diagnosis) {
  if (diagnosis.messages.empty()) return {};
  return section("Messages", diagnosis.messages, [](const auto& it) { return describe(it); });
}

std::string checkpoint_text(const Diagnosis& diagnosis) {
  if (!diagnosis.checkpoint_age) return {};
  std::string text =
      fmt::format("{:12}saved {} ago", "Checkpoint", short_time(*diagnosis.checkpoint_age));
  if (diagnosis.behind == Duration()) text += ", and the job is on time";
  if (diagnosis.behind > Duration())
    text += fmt::format(", and the job is {} behind its clock", short_time(*diagnosis.behind));
  return text + '\n';
}

ordered_json spares_json(const Diagnosis& diagnosis) {
  const RankTable table = diagnosis.ranks();
  auto moved = ordered_json::array();
  for (const auto& [home, holder] : live_moves(diagnosis.map)) {
    moved.push_back({{"ranks", ranks_from({home}, table)}, {"home", home}, {"holder", holder}});
  }
  const auto wishing = [&](Wish wish) {
    std::vector<NodeId> nodes;
    for (const auto& [node, its] : diagnosis.wishes) {
      if (its == wish) nodes.push_back(node);
    }
    return nodes;
  };
  return {{"left", diagnosis.map.idle_nodes()},
          {"moved", moved},
          {"retiring", wishing(Wish::retire)},
          {"retired", diagnosis.retired},
          {"giving_ranks_back", wishing(Wish::go_home)},
          {"ranks_without_a_holder", ranks_from(diagnosis.map.unheld_homes(), table)}};
}

ordered_json replay_json(const ReplayProspect& prospect) {
  ordered_json all = {{"would_replay", prospect.obstacle.empty()},
                      {"ready_spares", prospect.ready},
                      {"record_bytes", prospect.record_bytes},
                      {"replayed", prospect.replays},
                      {"went_back", prospect.goings_back}};
  if (!prospect.obstacle.empty()) all["why_not"] = prospect.obstacle;
  if (prospect.held_for) all["seconds_under_way"] = seconds(*prospect.held_for);
  if (!prospect.last) return all;
  const auto& [age, cost, why_not] = *prospect.last;
  all["last"] = {{"seconds_ago", seconds(age)}, {"replayed", !why_not}, {"seconds", seconds(cost)}};
  if (why_not) all["last"]["why_not"] = *why_not;
  return all;
}

template <class Item>
std::vector<Item> first_few(const std::vector<Item>& all) {
  return {all.begin(), all.begin() + std::min(all.size(), kSlowestShown)};
}

std::string standby_text(const StandbyReport& standby) {
  std::string text = fmt::format("{:12}{} ready", "Standby", standby.ready.size());
  if (!standby.ready.empty()) text += fmt::format(": {}", fmt::join(standby.ready, ", "));
  if (!standby.missing.empty())
    text += fmt::format("; missing: {}", fmt::join(standby.missing, ", "));
  for (const auto& [place, host] : standby.stand_ins)
    text += fmt::format("\n{:12}{} has the place of {}", "", host, place);
  return text + '\n';
}

}  // namespace

std::string status_text(const Diagnosis& diagnosis, const RunAdvice& advice) {
  const std::string map =
      diagnosis.epoch == Epoch{}
          ? "none agreed yet"
          : fmt::format("epoch {}", static_cast<std::uint32_t>(diagnosis.epoch));
  std::string text = to_do(diagnosis, advice);
  const std::string attempt =
      advice.attempt == 0 ? "" : fmt::format(", attempt {}", advice.attempt);
  if (!advice.run.empty()) text += fmt::format("{:12}{}{}\n", "Run", advice.run, attempt);
  text += fmt::format("{:12}{}: {}\n", "Map", map, describe_damage(diagnosis.map));
  if (advice.standby) text += standby_text(*advice.standby);
  text += spares_text(diagnosis) + checkpoint_text(diagnosis);
  if (advice.age_on_disk)
    text += fmt::format("{:12}saved {:.0f} s ago\n", "On disk", seconds(*advice.age_on_disk));
  if (const std::optional<Duration>& age = advice.age_in_archive; advice.has_archive) {
    text +=
        fmt::format("{:12}{}\n", "Archive",
                    age ? fmt::format("copied {:.0f} s ago", seconds(*age)) : "no copy is known");
  }
  if (diagnosis.replay) text += section("Replay", describe(*diagnosis.replay), std::identity());
  text += fmt::format("{:12}{}", "Answers", counted(diagnosis.answered, "node"));
  if (diagnosis.recovering > 0) text += fmt::format(", {} in a recovery", diagnosis.recovering);
  if (!diagnosis.unanswered_but_heard.empty()) {
    text += fmt::format("; none from {}, which neighbours still hear",
                        listed_nodes(diagnosis.unanswered_but_heard));
  }
  return text + '\n' + section("Running", diagnosis.collectives, progress_text) +
         messages_text(diagnosis) +
         section("Slowest", first_few(diagnosis.links),
                 [](const LinkRate& rate) {
                   return fmt::format("link {}>{} at {}/s", index(rate.link.first),
                                      index(rate.link.second), short_size(rate.bytes_per_second));
                 }) +
         fmt::format(
             "{:12}{}\n", "Conflicts",
             diagnosis.link_conflicts ? std::to_string(*diagnosis.link_conflicts) : kNotMeasured) +
         (diagnosis.sent_bytes < diagnosis.plain_bytes
              ? fmt::format("{:12}{}\n", "Compressed",
                            share_sent_text(diagnosis.sent_bytes, diagnosis.plain_bytes))
              : "") +
         section("Delayed", first_few(diagnosis.delays), std::mem_fn(&Delay::evidence)) +
         section("Weak spots", diagnosis.weaknesses, std::mem_fn(&engine::Status::Weakness::text)) +
         section("To blame", blame_lines(diagnosis), std::identity());
}

std::string json_of_silent_job(std::string_view why) {
  const ordered_json all = {{"answered", 0}, {"problem", why}};
  return all.dump(2, ' ', false, ordered_json::error_handler_t::replace) + '\n';
}

std::string status_json(const Diagnosis& diagnosis, const RunAdvice& advice) {
  const Shape& shape = diagnosis.map.shape();
  ordered_json all = {{"map",
                       {{"epoch", diagnosis.epoch},
                        {"rows", shape.rows},
                        {"columns", shape.columns},
                        {"wrap", shape.wrap},
                        {"dead", diagnosis.map.dead_nodes()},
                        {"cut", diagnosis.map.cuts()}}},
                      {"run", advice.run},
                      {"attempt", advice.attempt},
                      {"answered", diagnosis.answered},
                      {"recovering", diagnosis.recovering},
                      {"unanswered_but_heard", diagnosis.unanswered_but_heard},
                      {"gone_by_host", diagnosis.gone},
                      {"collectives", ordered_json::array()},
                      {"slowest_links", ordered_json::array()},
                      {"link_conflicts", nullptr},
                      {"plain_bytes", diagnosis.plain_bytes},
                      {"sent_bytes", diagnosis.sent_bytes},
                      {"delays", ordered_json::array()},
                      {"weak_spots", ordered_json::array()},
                      {"culprits", ordered_json::array()}};
  if (diagnosis.map.holders().has_spares()) all["spares"] = spares_json(diagnosis);
  if (const std::optional<StandbyReport>& it = advice.standby)
    all["standby"] = {{"ready", it->ready}, {"missing", it->missing}, {"stand_ins", it->stand_ins}};
  if (diagnosis.checkpoint_age)
    all["seconds_since_checkpoint"] = seconds(*diagnosis.checkpoint_age);
  if (advice.age_on_disk) all["seconds_since_checkpoint_on_disk"] = seconds(*advice.age_on_disk);
  if (advice.has_archive) all["seconds_since_copy_in_archive"] = nullptr;
  if (advice.age_in_archive) all["seconds_since_copy_in_archive"] = seconds(*advice.age_in_archive);
  if (diagnosis.behind) all["seconds_behind"] = seconds(*diagnosis.behind);
  if (diagnosis.replay) all["replay"] = replay_json(*diagnosis.replay);
  if (diagnosis.link_conflicts) all["link_conflicts"] = *diagnosis.link_conflicts;
  for (const CollectiveProgress& progress : diagnosis.collectives) {
    all["collectives"].push_back({{"communicator", progress.communicator},
                                  {"sequence", progress.sequence},
                                  {"op", name(progress.collective)},
                                  {"algorithm", progress.algorithm},
                                  {"seconds", seconds(progress.running_for)},
                                  {"nodes_called", progress.nodes_called},
                                  {"nodes_delivered", progress.nodes_delivered},
                                  {"waiting_for", progress.waiting_for}});
  }
  for (const auto& [rank, wait, waited] : diagnosis.messages) {
    all["messages"].push_back({{"rank", rank},
                               {"op", wait.is_send ? "send" : "receive"},
                               {"peer", wait.peer},
                               {"seconds", seconds(waited)}});
  }
  for (const auto& [link, rate] : first_few(diagnosis.links)) {
    all["slowest_links"].push_back(
        {{"node", link.first}, {"toward", link.second}, {"bytes_per_second", rate}});
  }
  for (const Delay& delay : diagnosis.delays) {
    ordered_json entry = {
        {"node", delay.node}, {"seconds", seconds(delay.lost)}, {"evidence", delay.evidence}};
    if (delay.toward) entry["toward"] = *delay.toward;
    all["delays"].push_back(std::move(entry));
  }
  for (const engine::Status::Weakness& weakness : diagnosis.weaknesses) {
    all["weak_spots"].push_back({{"kind", name(weakness.kind)},
                                 {"node", weakness.node},
                                 {"seconds_with", seconds(weakness.with)},
                                 {"seconds_without", seconds(weakness.without)},
                                 {"evidence", weakness.text}});
  }
  for (const Culprit& culprit : diagnosis.culprits) {
    ordered_json entry = {{"kind", name(culprit.kind)}, {"node", culprit.node}};
    if (culprit.rank) entry["rank"] = *culprit.rank;
    if (culprit.toward) entry["toward"] = *culprit.toward;
    entry["evidence"] = culprit.evidence;
    all["culprits"].push_back(std::move(entry));
  }
  return all.dump(2, ' ', false, ordered_json::error_handler_t::replace) + '\n';
}

}  // namespace gridcast::observe
