#include "launch/cluster/host_watch.hpp"

#include <asio/post.hpp>

#include "base/printable.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/host/place_keeper.hpp"

namespace gridcast::launch {
namespace {

constexpr Duration kBetweenLookUps = std::chrono::seconds(1);
// This machine's resolver may hold the old answer for as long.
constexpr Duration kLongestCached = std::chrono::minutes(10);

}  // namespace

void HostWatch::tick(const PlaceKeeper* standby) {
  if (++ticks_ % 2 != 0) return;
  const JobLayout& layout = launcher_.layout;
  const Time now = Time::clock::now();
  std::vector<std::string> hosts;
  if (standby != nullptr) {
    hosts = standby->holders_names();
    const observe::StandbyReport report = standby->report();
    if (report != noted_ &&
        launcher_.mailbox.leave(bootstrap::Mailbox::kStandby, base::to_printable(report)))
      noted_ = report;
  }
  const bool has_news =
      !hosts.empty() && next_look_ != kNever && std::exchange(hosts_, hosts) != hosts;
  if (layout.tasks || (now < next_look_ && !has_news)) return;
  next_look_ = now + kBetweenLookUps;
  std::map<std::size_t, Machine> watched;
  for (std::size_t at = 0; at < layout.machines.size(); ++at) {
    const Machine& machine = layout.machines[at];
    if (!hosts.empty() && hosts[at] != machine.host) {
      watched[at] = {.host = hosts[at]};
      continue;
    }
    if (machine.host == machine.address.host || machine.host == layout.machines[layout.self].host)
      continue;
    const std::uint64_t life = launcher_.statuses()[at].life;
    const bool is_new = std::exchange(lives_.try_emplace(at, life).first->second, life) != life;
    if (is_new || launcher_.gossip.lost(at)) watched_until_[at] = now + kLongestCached;
    if (now < watched_until_[at]) watched[at] = machine;
  }
  if (watched.empty()) return;
  next_look_ = kNever;
  if (!worker_) worker_.emplace(1);
  asio::post(*worker_, [this, watched] {
    for (const auto& [at, machine] : watched) {
      const auto address = look_up_address(machine.host, machine.address.host);
      if (address && address != machine.address.host)
        asio::post(launcher_.io, std::bind_front(moved_, at, machine.host, *address));
    }
    asio::post(launcher_.io, [this] { next_look_ = Time::clock::now() + kBetweenLookUps; });
  });
}

}  // namespace gridcast::launch
