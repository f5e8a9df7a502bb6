// Takes trees that sums were ordered on, and finds their edges routes over the map as it is.
#pragma once

#include "plan/patterns/links/forest.hpp"

namespace gridcast::plan::links {

// An edge whose link is cut or slow, or one of whose ends has moved, gets a route for each of its
// trees. So a cut link's sums spread over all the ways round it, a share at a time.
struct Detours {
  // `totals` says whether as many bytes again are to come down to every member, by trees that are
  // yet to be laid. The detours then spare the members that have few links to take those in by.
  Detours(const Forest& at_homes, const MemberGraph& held, bool totals);

  Forest forest;
  bool are_needed = false;
  // By arc of `held`: how many trees' sums come in by it, or by the fullest of its links.
  std::vector<int> inward;
};

}  // namespace gridcast::plan::links
