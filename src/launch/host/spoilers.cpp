#include "launch/host/spoilers.hpp"

#include "launch/host/remembered_run.hpp"

namespace gridcast::launch {
namespace {

// A power cut or a kill may strike any machine once.
constexpr int kStrikesOfASpoiler = 2;
constexpr std::size_t kSilentTicks = std::chrono::seconds(5) / kTick;

}  // namespace

SpoilerWatch::SpoilerWatch(const HeldPlace& launcher) : launcher_(launcher) {
  for (const auto& [host, strikes] : launcher.job.named->strikes) {
    if (strikes >= kStrikesOfASpoiler) launcher.own.named.spoilers.push_back(host);
  }
}

// From then on, healthy ranks end too.
bool SpoilerWatch::is_past_start_timeout() const {
  return began_ && launcher_.now - *began_ > launcher_.facts.start_timeout * 9 / 10;
}

void SpoilerWatch::tick() {
  if (launcher_.own.joined) return launcher_.job.named->strikes.clear();
  if (!began_ && launcher_.own.began) began_ = launcher_.now;
  const auto& deserter = launcher_.facts.deserter;
  if (deserter && !deserter->was_killed && !is_past_start_timeout())
    launcher_.own.named.cannot_start = true;
  for (std::size_t at = 0; at < launcher_.statuses().size(); ++at) {
    const LauncherStatus& status = launcher_.statuses()[at];
    if (status.joining) seen_joining_.insert(at);
    if (!status.idle && !status.left &&
        (launcher_.gossip.vacant(at) || launcher_.gossip.silent_ticks(at) > kSilentTicks)) {
      vanished_.insert(at);
    }
  }
}

void SpoilerWatch::conclude() const {
  const std::optional<AttemptOffer>& offer = launcher_.gossip.offer();
  if (!offer || launcher_.any(&LauncherStatus::joined)) return;
  NamedRun& named = *launcher_.job.named;
  const bool starts_elsewhere = std::ranges::any_of(seen_joining_, [this](std::size_t at) {
    return !launcher_.statuses()[at].named.cannot_start;
  });
  for (std::size_t at = 0; at < offer->founders.size(); ++at) {
    if (offer->founders[at] == 0) continue;
    const LauncherStatus& status = launcher_.statuses()[at];
    const std::string& name = launcher_.layout.machines[at].name;
    const bool has_hung = is_past_start_timeout() && !seen_joining_.contains(at);
    if (starts_elsewhere && (status.named.cannot_start || has_hung)) {
      named.strikes[name] = kStrikesOfASpoiler;
      if (at == launcher_.layout.self) named.spoilt_at = launcher_.now;
      launcher_.tell("the program did not start on " + name +
                     ", so the next attempt begins without that machine if it can");
    } else if (vanished_.contains(at)) {
      ++named.strikes[name];
    }
  }
}

std::vector<bool> without_spoilers(const HeldPlace& launcher, std::vector<bool> machines) {
  std::set<std::string_view> blamed;
  for (const LauncherStatus& status : launcher.statuses()) {
    if (!remembers_another_run(launcher, status))
      blamed.insert(status.named.spoilers.begin(), status.named.spoilers.end());
  }
  for (std::size_t at = 0; at < machines.size(); ++at) {
    if (blamed.contains(launcher.layout.machines[at].name)) machines[at] = false;
  }
  return machines;
}

}  // namespace gridcast::launch
