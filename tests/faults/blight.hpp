// Hundreds of links that slow down or are cut together, in a few waves, and then all heal. The grid
// stays connected. No other link may be dropped or blamed, and the map must become whole again.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

class Blight {
 public:
  // From the heal. It covers the longest back-off, and a retest after it.
  static constexpr Duration kTimeToMend = std::chrono::seconds(150);
  // In one call, and so in one packet.
  static constexpr std::size_t kMostBytes = 32 << 10;

  Blight(Trial& trial, const sim::Setup& setup, std::uint64_t seed);
  Blight(const Blight&) = delete;

  void judge(Verdict& verdict) const;

 private:
  void begin();
  void strike_wave(Duration at);
  std::vector<Link> shuffled_links();
  void wait_until_whole(Duration waited);
  bool may_be_given_up(NodeId node, const Event& drop);
  void observe(NodeId node, const Event& event);

  Trial& trial_;
  Map first_map_;
  double bytes_in_a_timeout_;  // That a healthy real link carries. 0 if links are emulated.
  sim::Random random_;
  std::vector<Link> links_;
  std::vector<Link> spare_;  // The rest make a tree.
  std::set<Link> cut_;       // These two are never emptied.
  std::set<Link> slowed_;
  std::map<Link, double> shares_;   // Of the links that are slow now.
  std::set<Link> drops_to_follow_;  // By the first node, since the second has given their link up.
  bool is_watching_ = false;
  Epoch last_epoch_{};
  std::vector<std::string> complaints_;
};

}  // namespace gridcast::faults
