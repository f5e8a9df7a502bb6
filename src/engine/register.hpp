// What the job's names mean, as every node keeps it. So a rank that comes back finds its
// communicators, even those that lost all their members.
//
// A name is a path. A committed split takes its path from all older splits, for each rank that it
// divided: also for one that was absent, or got no communicator. It does so rank by rank, since
// every row may have a "world/rows/halo" of its own.
//
// With checkpoints, a split that gives some rank another team than the name last gave it, or that
// uses a closed name again, *stamps* the name with the last save that had been called for. A
// restore closes every name whose stamp is the save that it gives, or a later one. A handle's end
// is only noted, as a *drop*, which a restore takes back. A save closes a split once each of its
// communicators has been dropped, so a restore gives all of a split's ranks their parts, or none.
//
// A takeover takes back all drops since the last save, and each survivor repeats its own. The dead
// rank may have made its own only as it unwound, and the newcomer makes any others again.
//
// Between attempts, a checkpoint on disk takes the register's place: see stored_names.hpp.
//
// News spreads along a tree of all live nodes, and only between recoveries:
//
//   Opening     from the call root of a split or a subgroup, to all
//   Dropping    from any node where a rank drops a communicator, to all. Each passes it on once.
//   Noted       back, once all beyond a link have either. Only then is that call root prepared, or
//               that node for a save or a restore.
//   Ending      from any node where a rank closes a communicator, to all, likewise once
//   Checkpoint  from any node where a save or a restore succeeds, likewise
//
// Invariants:
//
// 1. Before any rank has a new communicator, all live nodes list it, and have its name's stamp.
// 2. A node unlists a family only after its split has committed, and first notes in the older
//    families of that name which ranks it took it from. So a name never goes back to an older one.
// 3. A recovery keeps what *all* survivors list, and every note, drop and stamp. It drops the
// splits
//    that it aborts, adds those that it commits, and gives all nodes the result. So the families of
//    a verdict have all committed.
// 4. Only splits and closing change the list. A handle's end, a death and a return do not.
// 5. While a communicator is listed, the node of each live member holds it (see comm_table.hpp).
// 6. Every node applies a save or a restore after all that the ranks did before it, and before all
//    that they do once it has succeeded. So all close the same names.
//
// tests/model/names.pml checks what programs then find, and replayed_drops.pml the takeover.
#pragma once

#include <functional>
#include <set>

#include "engine/families.hpp"
#include "plan/commit_trees.hpp"

namespace gridcast::engine {

class Register {
 public:
  using Send = std::function<void(Direction, base::Bytes)>;
  // The last step of a save, of a restore or of start_over(). Both numbers are as in a Moment.
  struct Checkpoint {
    Sequence step = 0;
    Sequence goes_back_to = 0;  // 0 for a save.
    base::Bytes stored_names;   // As in CollectiveArgs.
    auto fields() { return std::tie(step, goes_back_to, stored_names); }
  };

  // It keeps `generation` above that of every family that it has entered.
  Register(const Shape& shape, Slot ranks_per_node, std::uint32_t& generation, Send send,
           bool keeps_checkpoints = false)
      : map_(shape),
        ranks_per_node_(ranks_per_node),
        keeps_checkpoints_(keeps_checkpoints),
        generation_(generation),
        send_(std::move(send)) {}

  // From here until move_to(), this node's own news waits.
  void freeze() { is_frozen_ = true; }
  void forget_unsent_news() {
    unsent_.clear();
    own_drops_.clear();
  }
  // `tree` is this node's place in the world's call tree. A takeover gives the save that is
  // replayed from.
  void move_to(const Map& map, const plan::Branch& tree, const Families& families,
               const NameHistory& history, std::optional<Sequence> replayed_from = {});
  void on_news(Direction from, const base::Bytes& bytes);

  // For a call root. The first returns the family, which the others take.
  CommunicatorId open(const SplitRecord& split_record);
  bool is_known_to_all(CommunicatorId family) const { return !echoes_.contains({family, 0}); }
  void on_committed(CommunicatorId family);

  // Each of these tells all nodes, unless that has been done.
  void close(CommunicatorId id) { tell(Ending{id}); }
  void close_with_siblings(CommunicatorId id);  // It must be listed.
  void note_drop(CommunicatorId id, const Family::Drop& drop);
  void on_checkpoint(const Checkpoint& checkpoint);
  bool has_been_heard() const;  // All nodes have every opening and drop that began here.

  const Families& families() const { return families_; }
  const NameHistory& history() const { return history_; }
  bool lists(CommunicatorId id) const { return family_of_.contains(id); }
  const Family::Drop* drop_of(CommunicatorId id) const;  // Since the last restore, or null.
  // Whether the last restore has closed this communicator, or its path, for its teams.
  bool has_taken_back(CommunicatorId id, const std::string& path) const {
    return names_taken_back_.contains(path) || outdated_.contains(id);
  }
  // The communicators that have been closed since this was last asked.
  std::vector<CommunicatorId> take_unlisted() { return std::exchange(unlisted_, {}); }

 private:
  using Subject = std::pair<CommunicatorId, Sequence>;  // Tells one piece of news from another.

  struct Opening {
    SplitRecord split_record;
    NameChange change;
    auto fields() { return std::tie(split_record, change); }
  };
  struct Noted {
    Subject subject;
    auto fields() { return std::tie(subject); }
  };
  struct Ending {
    CommunicatorId id{};
    auto fields() { return std::tie(id); }
  };
  struct Dropping {
    CommunicatorId id{};
    Family::Drop drop;
    auto fields() { return std::tie(id, drop); }
  };
  using News = std::variant<Opening, Noted, Ending, Dropping, Checkpoint>;

  struct Echo {
    std::optional<Direction> back;  // None where the news began.
    std::size_t awaited = 0;
  };

  void tell(const News& news);
  void hear(std::optional<Direction> from, const News& news);
  // Each returns whether the news must be passed on.
  bool apply(const Opening& opening);
  bool apply(const Noted& noted);
  bool apply(const Ending& ending);
  bool apply(const Dropping& dropping);
  bool apply(const Checkpoint& checkpoint);
  void inherit(const base::Bytes& stored_names);
  void count_answer(const Subject& subject);
  std::vector<CommunicatorId> dropped_before(Sequence save) const;  // And not yet for good.
  const Family& enter(Family family);
  void unlist(CommunicatorId id);
  void erase(CommunicatorId family);

  Map map_;
  Slot ranks_per_node_;
  bool keeps_checkpoints_;
  bool is_frozen_ = false;
  std::uint32_t& generation_;
  Send send_;
  std::vector<Direction> tree_links_;
  Families families_;
  NameHistory history_;
  std::map<CommunicatorId, CommunicatorId> family_of_;
  std::map<Subject, Echo> echoes_;
  std::vector<News> unsent_;
  std::map<CommunicatorId, Family::Drop> own_drops_;  // Those of this node's ranks.
  std::vector<CommunicatorId> unlisted_;
  std::set<std::string> names_taken_back_;
  std::set<CommunicatorId> outdated_;  // By what the last restore's checkpoint had stored.
};

}  // namespace gridcast::engine
