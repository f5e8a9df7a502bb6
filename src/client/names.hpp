// What names mean to one rank, and what its node hears of its handles. It is guarded by the
// session's lock (Session::with_names).
//
// Admission gives the rank at most one communicator for each path, and each split that succeeds
// replaces the one of its path. So there is never a choice to make. See engine/register.hpp.
//
//             reopen()        last handle goes          call or wait           split succeeds
//   unopened ---------> held -----------------> dropped -------------> given up ---------> closed
//                            <-----------------
//                                 reopen()
//
// A failing program drops its handles too, so the node hears nothing until the rank goes on to a
// call or a wait. Even then the name stays, for the rank's next incarnation. It goes at leave(), or
// when the rank makes a new communicator, which bounds what a program that keeps splitting holds.
// A save closes what is given up too, so that no newcomer finds what the survivors cannot.
//
// After a restore a program may split whatever reopen() does not find, so all ranks must decide
// alike. But a death leaves survivors at different places, and has unwound some of their handles.
// So each restore compares all ranks' *claims* on the splits that they know:
//
// 1. A split *lapses* if a rank has given up or closed its part since the last save, or if one has
//    dropped its part and none holds one. It loses its name on all ranks, so all split again.
//    So does one that has replaced a namesake of other teams since then. It is of a later step.
//    Every rank of the parent can tell, with or without a part, by a *digest* of all the teams.
// 2. Any other *stands*. Every part of it counts as unopened until it is used, like a newcomer's.
// 3. A rank that a standing split left out finds nothing, and so splits alone. That is answered
//    here, and takes no number.
// 4. So does a rank that gave its part up before the last save. But it wants a part, which takes
//    all ranks. It lets the split lapse, and its call ends the era (engine/era.hpp). All then
//    restore once more, and split again.
//
// In 3 and 4, other communicators may be made between the search and the split.
#pragma once

#include <map>
#include <set>

#include "client/comm_handle.hpp"
#include "client/standing.hpp"

namespace gridcast::client {

class Names {
 public:
  Names(Endpoint& endpoint, const Standing& standing) : endpoint_(&endpoint), standing_(standing) {}

  // The incarnation and the grid are taken from `relative`.
  static std::shared_ptr<CommStatus> open(const engine::Opened& opened,
                                          const CommIdentity& relative);

  // A split or a subgroup has succeeded. Both `made` and the result are null for a rank that got no
  // communicator.
  std::shared_ptr<CommHandle> on_split(const CommHandle& parent, const std::string& path,
                                       const std::shared_ptr<CommStatus>& made,
                                       std::uint64_t digest);
  std::shared_ptr<CommHandle> reopen(const CommHandle& from, std::string_view name);
  void drop(const std::shared_ptr<CommStatus>& status);  // A handle from those two has gone.
  void close(CommStatus& status) { give_up(status, /*closes=*/true); }

  // For checkpoints. A claim is two words: a split's key, with what this rank has of it in the
  // lowest bits, and the split's digest or zero.
  std::vector<std::uint64_t> claims() const;
  void settle(std::span<const std::uint64_t> all_claims);  // It may be padded with zeros.
  void close_given_up();
  void on_last_step_of_save() { ++saves_; }
  void on_saved();
  bool is_left_out_again(const CommIdentity& parent, std::string_view name);  // See 3.
  bool lapses_by_split(const CommIdentity& parent, std::string_view name);    // See 4.

  // The session calls the rest.
  void expect_restores() { expects_restores_ = true; }
  std::shared_ptr<CommStatus> admit(const engine::Admitted& welcome);  // Returns the world.
  void forget();                               // rejoin() has asked for the next.
  void on_closing(engine::CommunicatorId id);  // Another member has closed it.
  void give_up_dropped();                      // The rank calls or waits, but not to restore.
  // Throws if the rank has left it.
  void on_call(CommStatus& status, bool makes_communicator = false);

 private:
  struct Named {
    std::shared_ptr<CommStatus> status;
    std::weak_ptr<CommHandle> handle;
    bool is_unopened = false;
  };

  // The last split of a path that has divided this rank, though its parts may be gone.
  struct Latest {
    std::uint64_t key = 0;
    std::uint64_t digest = 0;
  };

  void note_latest(std::uint64_t key, std::uint64_t digest);
  void learn_latest(const std::map<std::uint64_t, std::uint64_t>& digests);  // By key.
  static std::shared_ptr<CommHandle> hold(Named& named, const std::shared_ptr<Session>& session);
  void give_up(CommStatus& status, bool closes = false);
  void explain_miss(const CommIdentity& from, std::string_view name) const;

  Endpoint* endpoint_;
  const Standing& standing_;
  bool has_warned_of_lost_name_ = false;
  bool expects_restores_ = false;
  std::uint64_t saves_ = 0;

  // All are of the present incarnation.
  std::map<std::string, Named, std::less<>> by_path_;  // Unopened, held or dropped.
  std::vector<std::shared_ptr<CommStatus>> dropped_;
  std::vector<std::shared_ptr<CommStatus>> given_up_;
  std::map<std::uint64_t, Latest> latest_;  // By the path's half of the key.
  // The keys of those whose teams have changed since the last save, each with saves_ as it was
  // then. A request may confirm an earlier state after that.
  std::map<std::uint64_t, std::uint64_t> regrouped_;
  std::set<std::uint64_t> let_go_;    // The keys of those given up or closed since the last save.
  std::set<std::uint64_t> left_out_;  // Of those that stood in the last restore without this rank.
  std::set<std::uint64_t> missed_;  // Of those among them that were sought, with only splits since.
};

}  // namespace gridcast::client
