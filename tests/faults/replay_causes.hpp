// The tester's own account of what could keep a death from being replayed.
//
// All ranks may go back only for one of its causes. Without this, a library that always went back
// would pass every other check. It reads what the tester did, what the programs did and were
// told, the nodes' events and what a victim had in its memory, and never the reason that the
// library gives. A cause counts from the moment at which it has happened, and not by the script.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "grid/event.hpp"
#include "grid/rank_table.hpp"
#include "replay_script.hpp"
#include "verdict.hpp"

namespace gridcast::faults {

class ReplayCauses {
 public:
  // The ranks whose images or digests lie in the memory of a node that is being lost.
  using KeptOn = std::function<std::set<Rank>(NodeId)>;

  ReplayCauses(const ReplayScript& script, RankTable first, bool is_record_short, Verdict& verdict,
               KeptOn kept_on);

  // The node is dead, or will be left out.
  void on_struck(NodeId node);
  void on_event(NodeId node, const Event& event, Time now);
  void note_keepers(NodeId node, const std::vector<Rank>& keepers, Time now);
  void on_beginning(int step, Time now);
  void on_begun(int step, const Outcome& outcome);
  void on_spoiling(int step);
  void on_random_number(int step, bool is_provisional);
  void on_restored(const Outcome& outcome);

  std::optional<NodeId> holder_of(NodeId home) const;
  std::vector<NodeId> holders() const;
  std::vector<NodeId> idle_nodes() const;
  std::vector<NodeId> newcomers() const;  // That have yet to catch up.
  std::vector<NodeId> keepers_of_the_lost() const;

 private:
  struct Loss {
    NodeId home{};
    bool is_move = false;
    std::set<Rank> kept;
    std::optional<Epoch> taken_in;
    bool was_heard = false;  // It went to a spare that had listened since the base.
  };
  struct Base {
    int step = 0;
    Sequence number = 0;
    Time began;
  };
  // It falls if moves that were yet to be told of have needed more than the spares that were left.
  struct Complaint {
    Epoch epoch{};
    std::ptrdiff_t spares_left = 0;
    std::string text;
  };

  void lose(NodeId node, bool is_move);
  void on_taken(NodeId node, NodeId home, Epoch epoch);
  void on_freed(Epoch epoch);
  void on_going_back(Sequence era, Epoch epoch);
  std::string_view cause() const;
  std::set<NodeId> lost_homes() const;
  std::ptrdiff_t spares_to_spare() const;
  std::ptrdiff_t listeners_to_spare() const;
  bool has_lost_a_keeper() const;
  bool traded_blocks(const std::set<NodeId>& homes) const;
  std::span<const DrawnTimestep> timesteps_since_base() const;

  const ReplayScript& script_;
  const RankTable first_;
  const bool is_record_short_;
  Verdict& verdict_;
  const KeptOn kept_on_;

  std::map<NodeId, NodeId> home_held_by_;
  std::map<NodeId, Time> idle_since_;
  std::vector<Loss> losses_;        // That no replay or restore has mended.
  std::vector<Loss> in_open_call_;  // Those of replays since the world's last commit.
  // By home, with when each was last seen. They are only aimed at, and excuse nothing.
  std::map<NodeId, std::map<NodeId, Time>> keepers_;
  std::map<std::pair<Sequence, std::uint32_t>, Epoch> replays_;  // By era and number.
  Sequence era_ = 0;
  bool is_restored_ = false;
  std::map<int, Time> beginnings_;  // Of this era's timesteps, on the first rank to come to each.
  // The last of this era's timesteps in which any rank has done each.
  struct {
    int spoilt = -1;
    int had_random_number = -1;
    int had_provisional_number = -1;
  } latest_;
  std::optional<Base> base_;
  std::optional<Complaint> last_complaint_;
};

}  // namespace gridcast::faults
