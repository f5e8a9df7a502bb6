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
//
// With checkpoints, a part that has its name is only *set aside* when it is given up or left. The
// nodes decide in saves and restores which names close (engine/register.hpp), and a restore makes
// every other part unopened again. One that is still held counts as that until it is used, since a
// newcomer has no handle to destroy.
//
// After a restore a program may split whatever reopen() does not find. A rank that a standing split
// left out finds nothing, and so splits alone. That is answered here, and takes no number. Other
// communicators may be made between the search and the split.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/comm_handle.hpp"
#include "client/standing.hpp"

namespace gridcast::client {

class Names {
 public:
  using OnGiveUp = std::function<void(engine::CommunicatorId)>;

  Names(Endpoint& endpoint, const Standing& standing, OnGiveUp on_give_up)
      : endpoint_(&endpoint), standing_(standing), on_give_up_(std::move(on_give_up)) {}

  // The incarnation and the grid are taken from `relative`.
  static std::shared_ptr<CommStatus> open(const engine::Opened& opened,
                                          const CommIdentity& relative);

  // A split or a subgroup has succeeded. Both `made` and the result are null for a rank that got no
  // communicator.
  std::shared_ptr<CommHandle> on_split(const CommHandle& parent, const std::string& path,
                                       const std::shared_ptr<CommStatus>& made);
  std::shared_ptr<CommHandle> reopen(const CommHandle& from, std::string_view name);
  void drop(const std::shared_ptr<CommStatus>& status);  // A handle from those two has gone.
  void leave(CommStatus& status) { give_up(status, /*closes=*/true); }
  bool is_left_out_again(const CommIdentity& parent, std::string_view name);
  // After a restore of a checkpoint that does not say which names have changed. Until the next
  // restore, reopen() finds none of those that there are. Their handles still work.
  void doubt_all();
  engine::Moment moment() const { return moment_; }

  // The session calls the rest.
  void expect_restores() { expects_restores_ = true; }
  std::shared_ptr<CommStatus> admit(const engine::Admitted& welcome);  // Returns the world.
  void forget();           // rejoin() has asked for the next.
  void give_up_dropped();  // The rank calls or waits, but not to restore.
  // Another member or the nodes have closed it. Returns it if the rank holds it, but cannot use it.
  std::shared_ptr<CommStatus> on_closing(engine::CommunicatorId id);
  void on_restored(engine::NamesRestored&& restored);
  void take_over(engine::Moment of_survivors) { moment_ = of_survivors; }  // In a replay.
  void date(engine::CollectiveArgs& call);  // Once it has its number.
  // Throws if the rank has left it.
  void on_call(CommStatus& status, bool makes_communicator = false);

 private:
  struct Named {
    std::shared_ptr<CommStatus> status;
    std::weak_ptr<CommHandle> handle;
    bool is_unopened = false;
    bool is_doubted = false;

    bool is_set_aside() const { return status->has_left; }
  };

  static std::shared_ptr<CommHandle> hold(Named& named, const std::shared_ptr<Session>& session);
  Named* entry_of(const CommStatus& status);  // Null if it has no name.
  void give_up(CommStatus& status, bool closes = false);
  void explain_miss(const CommIdentity& from, std::string_view name) const;

  Endpoint* endpoint_;
  const Standing& standing_;
  OnGiveUp on_give_up_;
  bool has_warned_of_lost_name_ = false;
  bool expects_restores_ = false;

  // All are of the present incarnation.
  engine::Moment moment_;
  std::map<std::string, Named, std::less<>> by_path_;  // Unopened, held, dropped or set aside.
  std::vector<std::shared_ptr<CommStatus>> dropped_;
  std::vector<std::shared_ptr<CommStatus>> given_up_;  // Only without checkpoints.
  engine::AncestorsByPath left_out_;  // Splits that stood in the last restore, and gave it no part.
  // Those among them that were sought as their members would find them, with only splits since.
  std::set<std::string, std::less<>> missed_;
};

}  // namespace gridcast::client
