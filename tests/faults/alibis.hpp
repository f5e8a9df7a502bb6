// The tester's own account of which links and ports have never been troubled. None of those may be
// dropped, or given less than its full share.
//
// - A link may be dropped once it has been troubled, or a node at its end has died, left, ended an
//   incarnation or paused for long. Only its own trouble may lower its share.
// - A port may be blamed once it has been slowed. So it may if no link of it is sound from end to
//   end, since links that are all slow look the same.
#pragma once

#include <set>

#include "grid/event.hpp"
#include "grid/map.hpp"

namespace gridcast::faults {

class Alibis {
 public:
  explicit Alibis(Map first_map) : map_(std::move(first_map)) {}

  void trouble(Link link) { links_.insert(std::minmax(link.first, link.second)); }
  void slow_port(NodeId node) { ports_.insert(node); }
  void take_away(NodeId node) { away_.insert(node); }

  void observe(NodeId node, const Event& event);
  // The same from a line of a real node's log. Returns whether it tells of a link's or port's
  // fault.
  bool read(NodeId node, std::string_view line);
  void judge(const Rates& rates_in_a_map);
  const std::set<std::string>& complaints() const { return complaints_; }

 private:
  bool is_troubled(Link link) const {
    return links_.contains(std::minmax(link.first, link.second));
  }
  bool may_blame_port(NodeId node) const;
  void complain(Link link, std::string_view wrong);

  Map map_;
  std::set<Link> links_;
  std::set<NodeId> ports_;
  std::set<NodeId> away_;
  std::set<std::string> complaints_;
};

}  // namespace gridcast::faults
