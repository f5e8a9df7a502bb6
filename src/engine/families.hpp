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

// What the register keeps beside its families, in a job with checkpoints.
class NameHistory {
 public:
  // So that reports stay short. Beyond this, every name counts as one that has been closed.
  static constexpr std::size_t kMostNames = 1024;

  void note_closed(std::string_view path);
  bool has_been_closed(std::string_view path) const;
  void add(const NameHistory& other);

  Moment applied;  // The latest save and restore that the families have been brought up to.

  auto fields() { return std::tie(applied, closed_); }

 private:
  void insert(std::uint64_t hash);

  std::vector<std::uint64_t> closed_;  // Hashes of paths, ascending.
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
// Likewise: the paths and parents of the splits that have their name for it, but gave it no part.
std::map<std::string, CommunicatorId> splits_without(const Families& families, Rank rank);

// The stamp that a new split gives its name, or 0 if it changes nothing.
Sequence change_by(const SplitRecord& split_record, const Families& families,
                   const NameHistory& history);
// Once that split is listed. All of its name get the latest stamp, which so outlasts any of them.
void stamp_name(Families& families, const SplitRecord& split_record, Sequence change);

}  // namespace gridcast::engine
