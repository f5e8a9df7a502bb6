// What a rank knows of its communicators by name: which ones reopen() may give, and when the node
// hears that one is closed. It is guarded by the session's lock (Session::with_names).
#pragma once

#include <set>

#include "client/standing.hpp"

namespace gridcast::client {

class Names {
 public:
  Names(Endpoint& endpoint, const Standing& standing) : endpoint_(&endpoint), standing_(standing) {}

  static std::shared_ptr<CommStatus> open(const engine::Opened& opened, const CommIdentity& parent);
  // One of the communicators that admission told of.
  std::shared_ptr<CommStatus> reopen(const CommIdentity& parent, std::string_view name);
  void close(const CommIdentity& communicator);
  // The node then hears that a communicator is closed only when the rank next calls or waits. A
  // failing program closes its communicators too, and their members must hear of a death, not a
  // mismatch. What an exception unwinds is put off in any case.
  void put_off_closes() { puts_off_closes_ = true; }

  // The session calls the rest.
  void admit(std::vector<engine::Opened> communicators);  // An incarnation begins.
  void forget();                                          // rejoin() has asked for the next.
  void on_closing(engine::CommunicatorId id);             // Other members have closed it.
  void post_closes();                                     // The rank calls or waits.
  void close_hidden();                                    // The rank begins a split.

 private:
  void close_unwanted();

  Endpoint* endpoint_;
  const Standing& standing_;

  bool puts_off_closes_ = false;
  bool has_unwound_ = false;                                    // One of `closes_`.
  std::vector<std::pair<int, engine::CommunicatorId>> closes_;  // With their incarnations.

  std::vector<engine::Opened> dormant_;        // Told of by admission, and not yet reopened.
  std::set<engine::CommunicatorId> unwanted_;  // Of those, the ones that others have closed.
  bool may_have_hidden_ = false;               // Whether close_hidden() has anything new to see.
};

}  // namespace gridcast::client
