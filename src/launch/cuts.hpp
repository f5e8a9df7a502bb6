// The links that faults have cut, and seeing to it that this machine's nodes know.
#pragma once

#include <set>

#include "launch/admin_errands.hpp"
#include "launch/fault.hpp"

namespace gridcast::launch {

class Cuts {
 public:
  // `awake` says whether a node runs here, and is not paused.
  Cuts(AdminErrands& errands, std::function<bool(NodeId)> awake);

  // A cut or a heal.
  void apply(const Fault& fault);
  // For a node that is about to start. Each link loses what its first node sends.
  std::vector<Link> at_start(NodeId node);
  // Tries again to tell nodes that were paused, or did not answer.
  void tell();

 private:
  void set(const Link& link, bool cut);

  AdminErrands& errands_;
  std::function<bool(NodeId)> awake_;
  std::set<Link> cut_;
  std::set<std::pair<NodeId, Link>> untold_;
  bool telling_ = false;
};

}  // namespace gridcast::launch
