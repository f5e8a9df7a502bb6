// Every open communicator of the job, as every node keeps it. So one is found again although all
// its members were lost.
//
// News spreads along the world's call tree, and only between recoveries:
//
//   Opening    from the call root of a split or a subgroup, to all
//   Noted      back, once all beyond a link have it. Only then is that call root prepared.
//   LettingGo  from a communicator's call root, once a rank there has destroyed its last handle
//   Holding    likewise, if it is marked as let go but not there, as after a reopen()
//   Ending     likewise, once a rank there has closed it. No call on it can succeed after that.
//
// So before any rank has a new communicator, all live nodes have its entry. A recovery keeps the
// entries that *all* survivors have, and so needs no record of what was closed: one survivor that
// has heard is enough. It adds the communicators that survivors hold, and gives all the result.
#pragma once

#include <functional>

#include "engine/split_record.hpp"
#include "plan/commit_trees.hpp"

namespace gridcast::engine {

// The communicators of one split that have not been closed.
struct Family {
  // Two survivors' entries merge to the higher.
  enum class State : std::uint8_t {
    vacant,  // It only keeps places for absent ranks, and does so while a sibling is open.
    open,
    let_go,
  };

  // With all its communicators vacant.
  static Family of(const SplitRecord& split_record);

  SplitRecord split_record;
  std::map<CommunicatorId, State> children;

  auto fields() { return std::tie(split_record, children); }
};

using Families = std::map<CommunicatorId, Family>;  // By their first child.

// Leaves what both have.
void intersect(Families& families, const Families& others);

class Register {
 public:
  using Send = std::function<void(Direction, base::Bytes)>;

  // It keeps `generation` above that of every family that it has entered.
  Register(const Shape& shape, Slot ranks_per_node, std::uint32_t& generation, Send send)
      : map_(shape),
        ranks_per_node_(ranks_per_node),
        generation_(generation),
        send_(std::move(send)) {}

  // `tree` is this node's place in the world's call tree.
  void move_to(const Map& map, const plan::Branch& tree, const Families& families);
  void on_news(Direction from, const base::Bytes& bytes);

  // These four tell all nodes. The first returns what to ask is_known_to_all() about.
  CommunicatorId open(const SplitRecord& split_record);
  void let_go(CommunicatorId id) { hear(std::nullopt, LettingGo{id}); }
  void hold(CommunicatorId id) { hear(std::nullopt, Holding{id}); }
  void close(CommunicatorId id) { hear(std::nullopt, Ending{id}); }
  bool is_known_to_all(CommunicatorId family) const { return !echoes_.contains(family); }
  // Only on this node.
  void forget(CommunicatorId id);

  const Families& families() const { return families_; }
  std::optional<Family::State> state_of(CommunicatorId id) const;

 private:
  struct Opening {
    SplitRecord split_record;
    auto fields() { return std::tie(split_record); }
  };
  struct Noted {
    CommunicatorId family{};
    auto fields() { return std::tie(family); }
  };
  struct LettingGo {
    CommunicatorId id{};
    auto fields() { return std::tie(id); }
  };
  struct Ending {
    CommunicatorId id{};
    auto fields() { return std::tie(id); }
  };
  struct Holding {
    CommunicatorId id{};
    auto fields() { return std::tie(id); }
  };
  using News = std::variant<Opening, Noted, LettingGo, Ending, Holding>;

  struct Echo {
    std::optional<Direction> back;  // None where the news began.
    std::size_t awaited = 0;
  };

  void hear(std::optional<Direction> from, const News& news);
  void count_answer(CommunicatorId family);
  void enter(Family family);
  void set_state(CommunicatorId id, Family::State state);

  Map map_;
  Slot ranks_per_node_;
  std::uint32_t& generation_;
  Send send_;
  std::vector<Direction> tree_links_;
  Families families_;
  std::map<CommunicatorId, CommunicatorId> family_of_;
  std::map<CommunicatorId, Echo> echoes_;  // By family.
};

}  // namespace gridcast::engine
