// The tester's own account of what could keep a death from being replayed.
//
// All ranks may go back only for one of its causes. Without this, a library that always went back
// would pass every other check. It reads what the tester did, what the programs were told and the
// nodes' events, and never the reason that the library gives.
#pragma once

#include <map>
#include <set>

#include "grid/event.hpp"
#include "grid/rank_table.hpp"
#include "replay_script.hpp"
#include "verdict.hpp"

namespace gridcast::faults {

class ReplayCauses {
 public:
  ReplayCauses(const ReplayScript& script, RankTable first, bool is_record_short, Verdict& verdict);

  // The node is dead, or will be left out.
  void on_struck(NodeId node);
  void on_event(NodeId node, const Event& event, Time now);
  void note_keepers(NodeId node, const std::vector<Rank>& keepers, Time now);
  void on_beginning(int step, Time now);
  void on_begun(int step, const Outcome& outcome);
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
  bool may_keep(NodeId keeper, NodeId home) const;
  bool traded_blocks(const std::set<NodeId>& homes) const;
  std::span<const DrawnTimestep> timesteps_since_base() const;

  const ReplayScript& script_;
  const RankTable first_;
  const bool is_record_short_;
  Verdict& verdict_;

  std::map<NodeId, NodeId> home_held_by_;
  std::map<NodeId, Time> idle_since_;
  std::vector<Loss> losses_;        // That no replay or restore has mended.
  std::vector<Loss> in_open_call_;  // Those of replays since the world's last commit.
  // By home, with when each was last seen. An image may stay with any that it has had since the
  // base.
  std::map<NodeId, std::map<NodeId, Time>> keepers_;
  std::map<std::pair<Sequence, std::uint32_t>, Epoch> replays_;  // By era and number.
  Sequence era_ = 0;
  bool is_restored_ = false;
  std::map<int, Time> beginnings_;  // Of this era's timesteps, on the first rank to come to each.
  std::optional<Base> base_;
  std::optional<Complaint> last_complaint_;
};

}  // namespace gridcast::faults
