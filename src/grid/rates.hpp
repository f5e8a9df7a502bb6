// What links and ports really carry, where that is less than their nominal rate.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "grid/shape.hpp"

namespace gridcast {

using Link = std::pair<NodeId, NodeId>;

// Of the nominal rate, in percent, from 1 to 100. It counts only what arrives intact.
enum class Share : std::uint8_t { full = 100 };

constexpr double fraction(Share share) { return static_cast<double>(share) / 100; }
// A map holds shares in coarse steps, so that noise seldom changes it: tenths down to 30%, and then
// steps of about a third. This gives the step at or below a measured fraction. Rounding down is the
// safe side, since a link that gets too little wastes only its own room, and one that gets too much
// holds everybody up. A fraction within 3% below a step counts as that step.
Share step_below(double fraction);

// Everything that it does not list carries its full share.
class Rates {
 public:
  // A link's two directions have one share, which is the lower of the two.
  Share of(Link link) const { return find(links_, ordered(link)); }
  // That of the node's port, in and out alike.
  Share of(NodeId node) const { return find(ports_, node); }
  void set(Link link, Share share) { put(links_, ordered(link), share); }
  void set(NodeId node, Share share) { put(ports_, node, share); }

  const std::map<Link, Share>& slow_links() const { return links_; }  // The lower node is first.
  const std::map<NodeId, Share>& slow_ports() const { return ports_; }
  bool all_full() const { return links_.empty() && ports_.empty(); }

  // Whether all that it lists exists, and is as set() would have left it. Ask after decoding.
  bool fits(const Shape& shape) const;
  std::string describe() const;  // "link 5-6 at 60%, port 9 at 25%"

  bool operator==(const Rates&) const = default;
  auto fields() { return std::tie(links_, ports_); }

 private:
  static Link ordered(Link link) {
    return link.first < link.second ? link : Link(link.second, link.first);
  }
  template <class Key>
  static Share find(const std::map<Key, Share>& shares, Key key) {
    const auto found = shares.find(key);
    return found == shares.end() ? Share::full : found->second;
  }
  template <class Key>
  static void put(std::map<Key, Share>& shares, Key key, Share share) {
    shares.erase(key);
    if (share != Share::full) shares.emplace(key, share);
  }

  std::map<Link, Share> links_;
  std::map<NodeId, Share> ports_;
};

}  // namespace gridcast
