// What faults have done to links, and seeing to it that this machine's nodes know.
#pragma once

#include <set>

#include "launch/faults/fault.hpp"
#include "launch/process/admin_client.hpp"

namespace gridcast::launch {

class LinkFaults {
 public:
  // `awake` says whether a node runs here, and is not paused.
  LinkFaults(AdminClient& errands, std::function<bool(NodeId)> awake);

  void apply(const Fault& fault);
  // The settings that tell a node, which is about to start, how its links are.
  config::SettingTexts at_start(NodeId node);
  // Tries again to tell nodes that were paused, or did not answer.
  void tell();

 private:
  enum class Topic : std::uint8_t { cut, impairment, reset };
  // What a node has yet to hear. The link of a cut has a direction, and an impairment's has none.
  struct Untold {
    NodeId node{};
    Topic topic{};
    Link link;
    bool operator<(const Untold& other) const {
      return std::tie(node, topic, link) < std::tie(other.node, other.topic, other.link);
    }
  };
  struct Impaired {
    config::Impairment lasting;
    Time stalled_until;
  };

  void set_cut(const Link& link, bool cut);
  void impair(Link link, const Fault& fault);
  config::Impairment impairment_now(const Link& link) const;
  bootstrap::AdminRequest request_for(const Untold& untold) const;

  AdminClient& errands_;
  std::function<bool(NodeId)> awake_;
  std::set<Link> cut_;
  std::map<Link, Impaired> impaired_;  // By link, with the lower node first.
  std::set<Untold> untold_;
  bool telling_ = false;
  bool struck_while_telling_ = false;
};

}  // namespace gridcast::launch
