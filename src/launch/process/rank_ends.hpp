// How a job's ranks have ended, on all its machines. Launchers hear of the ends in different orders
// and share no clock, yet must agree on which failure came first, and on which were made good.
//
// - One failure brings on others, but only through a new map. So a rank that had been told of a
//   later map failed later.
// - Otherwise ends go by a logical clock (Lamport, "Time, clocks, and the ordering of events in a
//   distributed system", 1978), and last by rank.
// - A job has finished once a process has seen finish() succeed, unless one has begun a later
//   join(). No death of a member of that finish() then counts. A code that it chooses afterwards
//   does, as does any failure of its script once it has exited, and a death for which the launcher
//   has ended the others.
#pragma once

#include <set>
#include <variant>

#include "launch/launcher.hpp"

namespace gridcast::launch {

struct RankFailure {
  Epoch epoch{};
  std::uint64_t stamp = 0;
  Rank rank = 0;
  NodeId node{};
  int code = 0;
  bool restarting = false;  // Then it is no failure of the job, unless it is never admitted again.
  bool outweighs_finish = false;
  std::string story;
  std::size_t machine = 0;  // Filled in by the hearer.
  auto fields() {
    return std::tie(epoch, stamp, rank, node, code, restarting, outweighs_finish, story);
  }
};

class RankEnds {
 public:
  void started(Rank rank);
  void ended(const Exit& exit);  // For every process, however it ended.
  // `story` is told if the exit fails once it is missed, and some rank that finished had missed it.
  void succeeded(const ProcessInfo& process, const Exit& exit, std::string story);
  // These two give lines to publish. The second is empty if there is nothing to tell.
  std::string failed(const ProcessInfo& process, const Exit& exit, std::string story,
                     bool ends_the_others = false);
  std::string successes();

  // For every machine's lines, this one's too. Returns the failure, if the line tells of one.
  std::optional<RankFailure> hear(std::size_t machine, std::string_view line);

  // Earliest first: all, and those of ranks that were neither restarted nor followed by an exit
  // with 0.
  std::vector<RankFailure> deaths() const;
  std::vector<RankFailure> failures() const;
  bool saw_finish() const { return finishes_.has_finished(); }
  bool any_finished() const { return !finished_.empty(); }
  std::size_t finished() const { return finished_.size(); }
  // Whether it has finished, or a rank that finished had missed it.
  bool is_done_with(Rank rank) const {
    return saw_finish() || finished_.contains(rank) || missed_.contains(rank);
  }

 private:
  struct Successes {
    std::uint64_t stamp = 0;
    std::vector<Rank> ranks;
    std::vector<Rank> missed;
    std::vector<RankFailure> if_missed;
    bootstrap::FinishCount finishes;
    auto fields() { return std::tie(stamp, ranks, missed, if_missed, finishes); }
  };
  using Line = std::variant<RankFailure, Successes>;

  std::uint64_t clock_ = 0;
  Epoch latest_epoch_{};
  bootstrap::FinishCount unpublished_finishes_;  // Each is the highest.
  bootstrap::FinishCount finishes_;
  std::map<Rank, Epoch> epoch_at_start_;
  std::map<Rank, ProcessNumber> succeeded_;  // On this machine, and not published yet.
  std::map<Rank, std::uint64_t> finished_;   // The stamp of each rank's last exit with 0.
  std::vector<RankFailure> deaths_;
  std::set<Rank> missed_;
  std::vector<RankFailure> own_if_missed_;  // Not published yet.
  std::vector<RankFailure> if_missed_;
};

}  // namespace gridcast::launch
