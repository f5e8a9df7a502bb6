#include "launch/host/attempt_identity.hpp"

namespace gridcast::launch {
namespace {

// After which a machine with an odd build leaves its place to a standby.
constexpr std::size_t kCopyTicks = 600;
constexpr const char* kTheLiveAttempt = "those of the live attempt";

}  // namespace

void AttemptIdentity::tick() {
  ticks_with_odd_build_ = is_outvoted(true) ? ticks_with_odd_build_ + 1 : 0;
  for (std::size_t at = 0; at < first_beats_.size(); ++at) {
    if (first_beats_[at] == 0) first_beats_[at] = launcher_.statuses()[at].beat;
  }
}

bool AttemptIdentity::agrees_with(const LauncherStatus& status) const {
  return difference(own_, status.identity) == IdentityDifference::none;
}

// The others pass on the last status of a launcher that has died, too.
bool AttemptIdentity::is_odd_seeker(std::size_t machine) const {
  const LauncherStatus& status = launcher_.statuses()[machine];
  return launcher_.gossip.is_in_reach(machine) && status.beat > first_beats_[machine] &&
         status.named.command == launcher_.own.named.command && !agrees_with(status);
}

bool AttemptIdentity::is_outvoted(bool by_build) const {
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, std::string>, std::size_t> votes;
  for (std::size_t at = 0; at < first_beats_.size(); ++at) {
    const Identity& other = launcher_.statuses()[at].identity;
    if (!is_odd_seeker(at) || (difference(own_, other) == IdentityDifference::build) != by_build)
      continue;
    const std::size_t alike = ++votes[{other.job, other.variables, by_build ? other.build : 0,
                                       by_build ? other.scripts : ""}];
    if (2 * alike > first_beats_.size()) return true;
  }
  return false;
}

std::string AttemptIdentity::differences() const {
  return launcher_.differences(std::bind_front(&AttemptIdentity::is_odd_seeker, this));
}

std::string AttemptIdentity::refusal() const {
  const bool gives_way = launcher_.standby && ticks_with_odd_build_ > kCopyTicks;
  return gives_way || is_outvoted(false) ? differences() : "";
}

std::string AttemptIdentity::refusal(const AttemptOffer& offer) const {
  if (difference(own_, offer.identity) == IdentityDifference::build) return "";
  return launcher_.gossip.variables().explain(own_, offer.identity, kTheLiveAttempt);
}

void AttemptIdentity::choose_build(const AttemptOffer& offer) const {
  const bool is_founder = offer.founders[launcher_.layout.self] == launcher_.gossip.life();
  if (own_.programs_differ ? is_founder : own_.build == offer.identity.build)
    launcher_.actions.use_newest_build();
}

}  // namespace gridcast::launch
