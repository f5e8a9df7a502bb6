// What a launcher of a named run does about others whose Identity differs, while it seeks.
//
// Nobody is on call, so one odd machine must not end the rest. They found an attempt without it, or
// wait and say why. It is refused if the live attempt differs from it, or most machines do alike.
//
// Another build is treated more gently, since a copy may be on its way. Founders take the build
// that their files hold by then. A machine that has only another enters the live attempt all the
// same, where its nodes are refused. If the attempt cannot do without them, it ends
// (attempt_watch.hpp).
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

class AttemptIdentity {
 public:
  explicit AttemptIdentity(const HeldPlace& launcher) : launcher_(launcher) {}

  // Once a tick, before the rest.
  void tick();
  bool agrees_with(const LauncherStatus& status) const;
  // What differs on other machines that seek, if anything does.
  std::string differences() const;
  // Why this machine must end, among the seekers or for this attempt. Empty if it need not.
  std::string refusal() const;
  std::string refusal(const AttemptOffer& offer) const;
  // As it enters the attempt.
  void choose_build(const AttemptOffer& offer) const;

 private:
  bool is_odd_seeker(std::size_t machine) const;
  bool is_outvoted(bool by_build) const;

  const HeldPlace& launcher_;
  const Identity& own_ = launcher_.own.identity;
  std::vector<std::uint64_t> first_beats_ = std::vector<std::uint64_t>(launcher_.statuses().size());
  std::size_t ticks_with_odd_build_ = 0;
};

}  // namespace gridcast::launch
