// The register's entries (register.hpp), and what follows from them. None of this sends anything.
#pragma once

#include "engine/split_record.hpp"

namespace gridcast::engine {

// The communicators of one split that have not been closed.
struct Family {
  // Two survivors' entries merge to the higher.
  enum class State : std::uint8_t {
    vacant,  // It only keeps places for absent ranks, and does so while a sibling is open.
    open,
    dropped,  // By some member, before a save that was confirmed. It stays while a sibling is open.
  };
  // Some member has given up its part. That holds until the next restore.
  struct Drop {
    Moment moment;
    Sequence next = 0;  // The first call that the member does not make.
    std::map<CommunicatorId, Sequence> next_inside;  // Likewise of inner calls, if it is not 0.

    // Of two members' drops since one restore, the earlier counts.
    bool outranks(const Drop& other) const {
      return std::tie(moment.restore, other.moment.save) >
             std::tie(other.moment.restore, moment.save);
    }
    auto fields() { return std::tie(moment, next, next_inside); }
  };

  // With all its communicators vacant.
  static Family of(const SplitRecord& split_record);
  bool are_all(State state) const;
  bool add_drop(CommunicatorId child, const Drop& drop);  // Returns whether it is news.

  SplitRecord split_record;
  std::map<CommunicatorId, State> children;
  RankList superseded;  // The world ranks for which a later split has taken the name, ascending.
  std::map<CommunicatorId, Drop> drops;
  Sequence changed_at = 0;  // Its name's stamp, or 0 if that has none.

  auto fields() { return std::tie(split_record, children, superseded, drops, changed_at); }
};

using Families = std::map<CommunicatorId, Family>;  // By their first child.

// Paths, by their hashes. So that reports stay short, one with too many contains every path.
class NameSet {
 public:
  static constexpr std::size_t kMostNames = 1024;

  void insert(std::string_view path);
  void add(const NameSet& other);
  bool contains(std::string_view path) const;
  bool empty() const { return hashes_.empty(); }

  auto fields() { return std::tie(hashes_); }

 private:
  void insert_hash(std::uint64_t hash);

  std::vector<std::uint64_t> hashes_;  // Ascending.
};

// What the register keeps beside its families, in a job with checkpoints.
class NameHistory {
 public:
  static constexpr std::size_t kMostNames = NameSet::kMostNames;

  void note_closed(std::string_view path) { closed_.insert(path); }
  bool has_been_closed(std::string_view path) const { return closed_.contains(path); }
  NameSet spent_or_closed() const;
  void add(const NameHistory& other);

  Moment applied;  // The latest save and restore that the families have been brought up to.
  NameSet spent;   // Those that have changed, or that an earlier attempt closed.

  auto fields() { return std::tie(applied, spent, closed_); }

 private:
  NameSet closed_;
};

// Leaves what both have.
void intersect(Families& families, const Families& others);
void supersede(Family& family, const RankList& divided);  // By a later split of these ranks.
bool is_later(const Family* one, const Family* other);
// For families that have all committed: each takes its name from the older ones. A communicator
// that is left with a name for none of its ranks is unlisted.
void settle_names(Families& families);
// Of those that are settled: whether a communicator of this split has its name for a world rank.
bool has_name(const Families& families, const SplitRecord& split_record, CommunicatorId child,
              Rank rank);
// Likewise: the splits that have their name for it, but gave it no part.
AncestorsByPath splits_without(const Families& families, Rank rank);

// What a new split does to its name.
struct NameChange {
  bool regroups = false;  // It gives some rank another team.
  Sequence stamp = 0;     // Or 0 for none.
  auto fields() { return std::tie(regroups, stamp); }
};
NameChange change_by(const SplitRecord& split_record, const Families& families,
                     const NameHistory& history);
// Once that split is listed. All of its name get the latest stamp, which so outlasts any of them.
void stamp_name(Families& families, NameHistory& history, const SplitRecord& split_record,
                NameChange change);

}  // namespace gridcast::engine
