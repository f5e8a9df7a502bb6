// What the job's names mean, as every node keeps it. So a rank that comes back finds its
// communicators, even those that lost all their members.
//
// A name is a path. A committed split takes its path from all older splits, for each rank that it
// divided: also for one that was absent, or got no communicator. It does so rank by rank, since
// every row may have a "world/rows/halo" of its own.
//
// News spreads along a tree of all live nodes, and only between recoveries:
//
//   Opening  from the call root of a split or a subgroup, to all
//   Noted    back, once all beyond a link have it. Only then is that call root prepared.
//   Ending   from any node where a rank closes a communicator, to all. Each passes it on once.
//
// Invariants:
//
// 1. Before any rank has a new communicator, all live nodes list it.
// 2. A node unlists a family only after its split has committed, and first notes in the older
//    families of that name which ranks it took it from. So a name never goes back to an older one.
// 3. A recovery keeps what *all* survivors list, and every such note. It drops the splits that it
//    aborts, adds those that it commits, and gives all nodes the result. So the families of a
//    verdict have all committed, and what is closed needs no record.
// 4. Only splits and closing change the list. A handle's end, a death and a return do not.
// 5. While a communicator is listed, the node of each live member holds it (see comm_table.hpp).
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
  };

  // With all its communicators vacant.
  static Family of(const SplitRecord& split_record);

  SplitRecord split_record;
  std::map<CommunicatorId, State> children;
  RankList superseded;  // The world ranks for which a later split has taken the name, ascending.

  auto fields() { return std::tie(split_record, children, superseded); }
};

using Families = std::map<CommunicatorId, Family>;  // By their first child.

// Leaves what both have.
void intersect(Families& families, const Families& others);
// For families that have all committed: each takes its name from the older ones. A communicator
// that is left with a name for none of its ranks is unlisted.
void settle_names(Families& families);
// Of those that are settled: whether a communicator of this split has its name for a world rank.
bool has_name(const Families& families, const SplitRecord& split_record, CommunicatorId child,
              Rank rank);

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
  // Returns the communicator that the news has closed, if any.
  std::optional<CommunicatorId> on_news(Direction from, const base::Bytes& bytes);

  // For a call root. The first returns the family, which the others take.
  CommunicatorId open(const SplitRecord& split_record);
  bool is_known_to_all(CommunicatorId family) const { return !echoes_.contains(family); }
  void on_committed(CommunicatorId family);
  // Tells all nodes, unless that has been done.
  void close(CommunicatorId id) { hear(std::nullopt, Ending{id}); }

  const Families& families() const { return families_; }
  bool lists(CommunicatorId id) const { return family_of_.contains(id); }

 private:
  struct Opening {
    SplitRecord split_record;
    auto fields() { return std::tie(split_record); }
  };
  struct Noted {
    CommunicatorId family{};
    auto fields() { return std::tie(family); }
  };
  struct Ending {
    CommunicatorId id{};
    auto fields() { return std::tie(id); }
  };
  using News = std::variant<Opening, Noted, Ending>;

  struct Echo {
    std::optional<Direction> back;  // None where the news began.
    std::size_t awaited = 0;
  };

  void hear(std::optional<Direction> from, const News& news);
  void count_answer(CommunicatorId family);
  const Family& enter(Family family);
  void unlist(CommunicatorId id);
  void erase(CommunicatorId family);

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
