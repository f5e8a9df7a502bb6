// Exactly half of the nodes restart, up to three times over, and some of them again while they are
// being admitted. The rest must all stay, and the job must run again on every node.
//
// But if the lowest node is among those that restart, their old processes might only be cut off,
// and going on with replacements for the rest. Nobody may be admitted then, unless a launcher has
// kept the casting vote.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

class HalfRestarts {
 public:
  HalfRestarts(Trial& trial, const sim::Setup& setup, std::uint64_t seed);
  HalfRestarts(const HalfRestarts&) = delete;

  void judge(Verdict& verdict) const;

 private:
  struct Ambush {
    EventKind point{};
    std::size_t to_let_pass = 0;
    std::function<void()> strike;
  };

  void lie_in_wait();
  void observe(NodeId node, EventKind point);
  void strike_half();
  void strike_again();
  void restart_later(NodeId node, Duration wait);
  void await_return(Time latest);

  Trial& trial_;
  std::vector<NodeId> nodes_;
  bool has_launcher_;
  sim::Random random_;
  int rounds_left_;
  std::optional<Ambush> ambush_;
  std::vector<NodeId> half_;
  std::set<NodeId> absent_;  // Killed, and not yet admitted again.
  std::size_t phases_when_whole_ = 0;
  bool lowest_is_lost_ = false;
  std::vector<std::string> complaints_;
};

}  // namespace gridcast::faults
