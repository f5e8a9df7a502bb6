#include "replay_saboteur.hpp"

#include <fmt/format.h>

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;
using enum EventKind;

}  // namespace

ReplaySaboteur::ReplaySaboteur(sim::Simulation& simulation, const sim::Setup& setup,
                               ReplayCauses& causes, Verdict& verdict)
    : simulation_(simulation),
      setup_(setup),
      causes_(causes),
      verdict_(verdict),
      random_(sim::scramble(setup.seed, 2)),
      faults_left_(random_.between(1, 6)) {}

// Each node announces each point, so a count of them is so many times a count of calls.
void ReplaySaboteur::lie_in_wait(bool follows_a_death) {
  const int nodes = static_cast<int>(setup_.first_map.shape().size());
  const EventKind of_a_call = random_.pick(std::array{started, delivered, prepared, committed});
  if (faults_left_ == 0) return;
  if (follows_a_death && random_.percent(20)) {
    ambush_ = {.point = random_.pick(std::array{frozen, accepted, installed, held, freed}),
               .to_let_pass = random_.between(0, nodes / 2)};
  } else if (follows_a_death && random_.percent(25)) {
    ambush_ = {.point = of_a_call, .to_let_pass = random_.between(0, 6 * nodes)};
  } else if (random_.percent(20)) {
    simulation_.after(random_.up_to(1500ms), [this] {
      spring(random_.pick(setup_.first_map.live_nodes()), "at_any_time");
    });
  } else {
    ambush_ = {.point = of_a_call, .to_let_pass = random_.between(4 * nodes, 20 * nodes)};
  }
}

void ReplaySaboteur::on_event(NodeId node, const Event& event) {
  if (event.kind == admitted) away_.erase(node);
  if (event.kind == moved) away_.insert(node);
  if (event.kind == committed && !std::exchange(has_begun_, true)) lie_in_wait(false);
  if (!ambush_ || event.kind != ambush_->point || ambush_->to_let_pass-- > 0) return;
  ambush_.reset();
  const auto status = simulation_.status(node);
  const bool is_of_a_call = event.kind <= committed;
  std::string_view moment = is_of_a_call ? "in_a_call" : "in_a_recovery";
  if (is_of_a_call && event.subject == static_cast<std::uint64_t>(engine::CommunicatorId::side)) {
    moment = "in_a_step_of_a_replay";
  } else if (is_of_a_call && status && !status->communicators.empty() &&
             status->communicators.front().collective == Collective::begin_timestep) {
    moment = "in_begin_timestep_or_its_save";
  }
  spring(node, moment);
}

void ReplaySaboteur::spring(NodeId node, std::string_view moment) {
  if (has_finished_) return;
  if (random_.percent(15)) {
    if (trouble(node)) ++verdict_.tally["faults.harmless"];
    return lie_in_wait(true);
  }
  const auto [who, victims] = draw_victims(node);
  bool has_struck = false;
  for (const NodeId victim : victims) has_struck |= strike(victim, victim == node);
  if (has_struck) {
    --faults_left_;
    ++verdict_.tally[fmt::format("struck.{}", who)];
    ++verdict_.tally[fmt::format("moments.{}", moment)];
  }
  lie_in_wait(has_struck);
}

std::pair<std::string_view, std::vector<NodeId>> ReplaySaboteur::draw_victims(NodeId node) {
  const auto one_of = [this](const std::vector<NodeId>& nodes) {
    return nodes.empty() ? nodes : std::vector{random_.pick(nodes)};
  };
  const RankTable ranks = setup_.ranks();
  const auto holder_of = [&](Rank rank) {
    return std::vector{causes_.holder_of(ranks.home(rank)).value_or(node)};
  };
  if (!causes_.newcomers().empty() && random_.percent(40))
    return {"a_newcomer", one_of(causes_.newcomers())};
  if (!causes_.keepers_of_the_lost().empty() && random_.percent(25))
    return {"a_keeper_of_the_lost", one_of(causes_.keepers_of_the_lost())};
  switch (random_.below(10)) {
    case 0:
    case 1:
      return {"the_root", holder_of(0)};
    case 2:
      return {"the_middle_rank", holder_of(ranks.size() / 2)};
    case 3:
      return {"a_listener", one_of(causes_.idle_nodes())};
    case 4:
      return {"two_at_once", {node, random_.pick(setup_.first_map.live_nodes())}};
    case 5:
      return {"any_holder", one_of(causes_.holders())};
    default:
      return {"the_node_at_that_point", {node}};
  }
}

// None of these may send a rank back, though some make a new map.
bool ReplaySaboteur::trouble(NodeId node) {
  const auto neighbour = setup_.first_map.shape().neighbour(node, random_.pick(kDirections));
  if (!neighbour || away_.contains(node)) return false;
  const Link link{node, *neighbour};
  switch (random_.below(5)) {
    case 3:
      simulation_.slow(link, 0.2);
      return true;
    case 4:
      // An idle spare would go at once, with no process to ask for its repair.
      if (std::ranges::count(causes_.holders(), node) == 0) return false;
      simulation_.retire(node);
      return true;
    case 0:
      simulation_.pause(node, random_.up_to(500ms));
      return true;
    case 1:
      simulation_.abort(link);
      return true;
    default:
      if (cut_ || !can_spare(std::nullopt, link)) return false;
      cut_ = link;
      simulation_.cut(link);
      return true;
  }
}

bool ReplaySaboteur::condemn(NodeId node) {
  const auto status = simulation_.status(node);
  if (!status || !status->member || away_.contains(node) || !can_spare(node, cut_)) return false;
  away_.insert(node);
  causes_.note_keepers(node, status->replay.keepers, simulation_.now());
  causes_.on_struck(node);
  return true;
}

bool ReplaySaboteur::kill_soon(NodeId node) {
  if (!condemn(node)) return false;
  ++verdict_.tally["struck.a_rank_that_unwinds"];
  simulation_.after(2ms, [this, node] { simulation_.kill(node); });
  simulation_.after(2s, [this, node] { restart(node); });
  return true;
}

bool ReplaySaboteur::strike(NodeId node, bool is_in_event) {
  if (!condemn(node)) return false;
  const std::size_t way = random_.below(10);
  if (way == 0) {
    ++verdict_.tally["faults.evicted_and_woken"];
    simulation_.pause(node, 12s);
    return true;
  }
  if (way == 1) {
    simulation_.power_off(node);
  } else if (way < 5 && is_in_event) {
    simulation_.kill_after(node, random_.below(4));
  } else {
    simulation_.kill(node);
  }
  simulation_.after(1ms + random_.up_to(random_.percent(50) ? 2s : 20s),
                    [this, node] { restart(node); });
  return true;
}

void ReplaySaboteur::on_ended(NodeId node) {
  simulation_.after(0s, [this, node] { restart(node); });
}

void ReplaySaboteur::restart(NodeId node) {
  if (!has_finished_) simulation_.restart(node);
}

// The rest must stay a connected majority, so that nobody else is left out.
bool ReplaySaboteur::can_spare(std::optional<NodeId> node, std::optional<Link> link) const {
  Map rest = setup_.first_map;
  for (const NodeId other : away_) rest.set_live(other, false);
  if (node) rest.set_live(*node, false);
  if (link) rest.cut(*link);
  return rest.dead_nodes().size() <= 3 && rest.connected();
}

}  // namespace gridcast::faults
