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
#pragma once

#include <map>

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
                                       const std::shared_ptr<CommStatus>& made);
  std::shared_ptr<CommHandle> reopen(const CommHandle& from, std::string_view name);
  void drop(const std::shared_ptr<CommStatus>& status);  // A handle from those two has gone.
  void close(CommStatus& status) { give_up(status, /*closes=*/true); }
  // Whether the rank has a communicator, other than `but`, with a rank that `group` lacks.
  bool any_reaches_beyond(const CommIdentity& group, const CommIdentity& but) const;

  // The session calls the rest.
  std::shared_ptr<CommStatus> admit(const engine::Admitted& welcome);  // Returns the world.
  void forget();                               // rejoin() has asked for the next.
  void on_closing(engine::CommunicatorId id);  // Another member has closed it.
  void on_call(const CommStatus& status);      // Throws if the rank has left it.
  void give_up_dropped();                      // The rank waits.

 private:
  struct Named {
    std::shared_ptr<CommStatus> status;
    std::weak_ptr<CommHandle> handle;
    bool is_unopened = false;
  };

  static std::shared_ptr<CommHandle> hold(Named& named, const std::shared_ptr<Session>& session);
  void give_up(CommStatus& status, bool closes = false);
  void explain_miss(const CommIdentity& from, std::string_view name) const;

  Endpoint* endpoint_;
  const Standing& standing_;
  bool has_warned_of_lost_name_ = false;

  // All are of the present incarnation.
  std::map<std::string, Named, std::less<>> by_path_;  // Unopened, held or dropped.
  std::vector<std::shared_ptr<CommStatus>> dropped_;
  std::vector<std::shared_ptr<CommStatus>> given_up_;
};

}  // namespace gridcast::client
