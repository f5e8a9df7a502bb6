// Draws a trial's faults one after another, each lying in wait for a named point of the protocols.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

enum class Malice : std::uint8_t {
  harmless,  // Cuts that leave the grid connected, troubled links, short pauses and partitions.
  minority,  // Anything that a majority is sure to survive.
  unbounded,
};

// Makes most faults trouble links, while data is moving.
struct LinkFocus {
  Duration longest_call{};          // Roughly.
  bool stalls_connections = false;  // In place of single links, so that a new connection helps.
};

class Saboteur {
 public:
  Saboteur(Trial& trial, Map first_map, Malice malice, std::uint64_t seed,
           std::optional<LinkFocus> focus = {});
  Saboteur(const Saboteur&) = delete;

  const EventCounts& points_struck() const { return points_struck_; }

 private:
  struct Ambush {
    EventKind point{};
    std::size_t to_let_pass = 0;
  };

  void lie_in_wait();
  EventKind draw_point();
  void observe(NodeId node, EventKind point);
  bool spring(NodeId node);

  // Each returns false if the malice does not allow it, or there is nothing to strike.
  bool strike(NodeId node);
  bool kill(const std::vector<NodeId>& nodes);
  bool restart(NodeId node);
  bool hide_briefly(const std::vector<NodeId>& nodes);
  bool pause_for_long(NodeId node);
  bool cut(const std::vector<Link>& links);
  bool cut_off_instead(NodeId node);
  bool flap(Link link, int times);
  bool trouble_a_link(NodeId node);
  void flutter(const std::vector<Link>& links);
  bool corrupt(Link link);
  bool stall(const std::vector<Link>& links);
  // How long nodes or links may be hidden from now on, if at all.
  Duration hiding_time_left();

  bool allows(const std::vector<NodeId>& away, const std::vector<Link>& cuts) const;
  bool survivable(Damage then) const;
  std::vector<NodeId> block_at(NodeId corner);
  std::vector<Link> links_around(const std::vector<NodeId>& nodes) const;
  std::vector<Link> links_below_row_of(NodeId node) const;
  Duration some_time(Duration longest);

  Trial& trial_;
  Map map_;
  std::vector<NodeId> nodes_;
  Malice malice_;
  std::optional<LinkFocus> focus_;
  sim::Random random_;
  bool hunts_leaders_;
  int faults_left_;
  std::optional<Ambush> ambush_;
  std::optional<EventKind> expected_;  // What the last troubled link is likely to lead to.
  bool in_recovery_ = false;           // Or likely to be soon.
  std::set<NodeId> admitted_;
  bool at_shutdown_ = false;
  std::size_t ambushes_ = 0;
  std::vector<Link> around_last_cut_off_;
  Time hiding_began_;
  EventCounts points_struck_;
};

}  // namespace gridcast::faults
