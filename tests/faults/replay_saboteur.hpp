// Draws the faults of a replay's trial. Each lies in wait for a moment, and then picks its victims
// by what they are to the replay: the root, a keeper, a listener or a newcomer.
#pragma once

#include "replay_causes.hpp"
#include "sim/random.hpp"
#include "sim/simulation.hpp"

namespace gridcast::faults {

class ReplaySaboteur {
 public:
  ReplaySaboteur(sim::Simulation& simulation, const sim::Setup& setup, ReplayCauses& causes,
                 Verdict& verdict);
  ReplaySaboteur(const ReplaySaboteur&) = delete;

  void on_event(NodeId node, const Event& event);
  // A node's process has ended without its rank, or the job has, and it is restarted no more.
  void on_ended(NodeId node);
  void on_finished() { has_finished_ = true; }
  bool kill_soon(NodeId node);  // Its ranks have time to unwind. Returns false if it is needed.
  bool is_away(NodeId node) const { return away_.contains(node); }

 private:
  struct Ambush {
    EventKind point{};
    int to_let_pass = 0;
  };

  void lie_in_wait(bool follows_a_death);
  void spring(NodeId node, std::string_view moment);
  std::pair<std::string_view, std::vector<NodeId>> draw_victims(NodeId node);
  bool trouble(NodeId node);
  bool condemn(NodeId node);
  bool strike(NodeId node, bool is_in_event);
  void restart(NodeId node);
  bool can_spare(std::optional<NodeId> node, std::optional<Link> link) const;

  sim::Simulation& simulation_;
  const sim::Setup& setup_;
  ReplayCauses& causes_;
  Verdict& verdict_;
  sim::Random random_;
  int faults_left_;
  std::optional<Ambush> ambush_;
  bool has_begun_ = false;
  bool has_finished_ = false;
  std::set<NodeId> away_;  // Struck or moved, and not admitted since.
  std::optional<Link> cut_;
};

}  // namespace gridcast::faults
