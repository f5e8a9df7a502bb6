#include "launch/host/places.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>

#include "launch/host/meant_run.hpp"

namespace gridcast::launch {

void Places::hear(const std::vector<HeardHost>& hosts, HostNumber self) {
  hosts_.resize(hosts.size());
  for (HostNumber host = 0; host < hosts.size(); ++host) {
    if (host != self) hosts_[host] = hosts[host];
  }
}

bool Places::stand(HostNumber self, const HostStanding& own) {
  if (hosts_[self].standing == own) return false;
  hosts_[self].standing = own;
  return true;
}

bool Places::is_alive(HostNumber host) const {
  return hosts_[host].standing.life != 0 && hosts_[host].silent_for < lost_after_;
}

bool Places::are_most_alive() const {
  std::size_t alive = 0;
  for (HostNumber host = 0; host < hosts_.size(); ++host) alive += is_alive(host) ? 1 : 0;
  return 2 * alive > hosts_.size();
}

std::uint64_t Places::latest_tenure() const {
  std::uint64_t latest = 0;
  for (const HeardHost& host : hosts_)
    latest = std::max({latest, host.standing.tenure, host.standing.latest_tenure});
  return latest;
}

std::size_t Places::launchers_in(RunId run) const {
  std::size_t count = 0;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    const HostStanding& it = hosts_[host].standing;
    if (is_alive(host) && it.run == run && it.has_begun && !it.exit_code) ++count;
  }
  return count;
}

RunId Places::largest_run() const {
  std::set<RunId> runs{RunId::none};
  for (const HeardHost& host : hosts_) runs.insert(host.standing.run);
  return *std::ranges::max_element(runs, {}, [this](RunId run) { return launchers_in(run); });
}

RunId Places::run_founded_with(std::uint64_t life) const {
  for (const HeardHost& host : hosts_) {
    if (std::ranges::count(host.standing.standbys, life) > 0) return host.standing.run;
  }
  return RunId::none;
}

std::optional<int> Places::exit_code_of(RunId run) const {
  if (launchers_in(run) > 0) return std::nullopt;
  // One that was cut off may have ended long before the rest.
  const auto last = std::ranges::min_element(hosts_, {}, [run](const HeardHost& it) {
    return it.standing.run == run && it.standing.exit_code ? it.silent_for : Duration::max();
  });
  return last->standing.run == run ? last->standing.exit_code : std::nullopt;
}

std::vector<DiskReport> Places::disks() const {
  std::vector<DiskReport> reports;
  reports.reserve(hosts_.size());
  for (const HeardHost& host : hosts_) reports.push_back(host.standing.disk.report);
  return reports;
}

std::uint64_t Places::named_run_of(RunId attempt) const {
  for (const HeardHost& host : hosts_) {
    const std::uint64_t run = host.standing.disk.report.listing.run;
    if (host.standing.run == attempt && host.standing.has_begun && run != 0) return run;
  }
  return 0;
}

std::optional<DiskReport> Places::ending(std::uint64_t own_run) const {
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    if (is_alive(host) && hosts_[host].standing.has_unrecorded_finish) return std::nullopt;
  }
  const std::vector<DiskReport> reports = disks();
  const std::uint64_t run = meant_run(reports);
  if (own_run != run && !(own_run == 0 && hold_no_second_run(reports))) return std::nullopt;
  DiskReport newest;
  for (const DiskReport& disk : reports) {
    const storage::Listing& listing = disk.listing;
    if (listing.run == run &&
        std::pair(listing.newest_run_record, !disk.is_provisional) >
            std::pair(newest.listing.newest_run_record, !newest.is_provisional)) {
      newest = disk;
    }
  }
  // Only launchers can bring a provisional finish to most disks.
  if (newest.state() == storage::RunState::open || newest.is_provisional ||
      largest_run() != RunId::none)
    return std::nullopt;
  return newest;
}

std::uint64_t Places::attempt_of(RunId run) const {
  for (const HeardHost& host : hosts_) {
    if (host.standing.run == run && host.standing.has_begun) return host.standing.attempt;
  }
  return 0;
}

std::optional<bootstrap::StopOrder> Places::failure_to_found(bool has_seen_it_run) const {
  std::size_t failed = 0;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    const std::optional<bootstrap::StopOrder>& failure = hosts_[host].standing.failure;
    if (failure && failure->kind == bootstrap::StopOrder::Kind::for_now && has_seen_it_run)
      continue;
    if (is_alive(host) && failure && 2 * ++failed > nodes_.size()) return failure;
  }
  return std::nullopt;
}

bool Places::has_fit_standby(RunId run) const {
  return std::ranges::any_of(hosts_, [&](const HeardHost& it) {
    return it.silent_for < lost_after_ && it.standing.run == run && !it.standing.place &&
           it.standing.disk.fitness == Fitness::fit;
  });
}

bool Places::shares_its_disk(HostNumber host) const {
  const auto disk_of = [](const HeardHost& it) { return it.standing.disk.report.listing.disk; };
  return disk_of(hosts_[host]) != 0 &&
         std::ranges::count(hosts_, disk_of(hosts_[host]), disk_of) > 1;
}

bool Places::can_do_without(HostNumber host, std::size_t spares) const {
  std::vector<std::size_t> stalled;  // Each such place's number of nodes.
  std::size_t standbys = 0;
  for (HostNumber other = 0; other < hosts_.size(); ++other) {
    const HostStanding& it = hosts_[other].standing;
    if (!is_alive(other) || it.run != hosts_[host].standing.run) continue;
    if (it.place && (it.disk_stalls || other == host)) stalled.push_back(nodes_.at(*it.place));
    if (!it.place && !it.disk_stalls && it.disk.fitness == Fitness::fit) ++standbys;
  }
  // Standbys may get the smallest places.
  std::ranges::sort(stalled, std::greater());
  stalled.resize(stalled.size() - std::min(stalled.size(), standbys));
  return std::reduce(stalled.begin(), stalled.end()) <= (shares_its_disk(host) ? 0 : spares);
}

std::vector<HostNumber> Places::may_have_record() const {
  std::vector<HostNumber> found;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    const DiskReport& report = hosts_[host].standing.disk.report;
    if (!report.is_read || report.command != 0) found.push_back(host);
  }
  return found;
}

std::vector<HostNumber> Places::founders(const Founding& terms) const {
  if (largest_run() != RunId::none) return {};
  std::vector<HostNumber> waiting;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    if (is_alive(host) && hosts_[host].standing.run == RunId::none) {
      if (hosts_[host].standing.disk.fitness == Fitness::unknown) return {};
      waiting.push_back(host);
    } else if (hosts_[host].silent_for <
               (host < nodes_.size() ? terms.wait_for_host : terms.wait_for_standby)) {
      return {};
    }
  }
  // Standbys that are cut off from the rest must not found a run of their own.
  const bool are_enough =
      waiting.size() >= nodes_.size() &&
      (waiting[nodes_.size() - 1] < nodes_.size() || 2 * waiting.size() > hosts_.size());
  if (terms.may_lack_some ? 2 * waiting.size() <= nodes_.size() : !are_enough) return {};
  std::vector<std::size_t> places(nodes_.size());
  std::iota(places.begin(), places.end(), 0);
  std::vector<HostNumber> founders;
  for (const auto& host : share_out(places, waiting))
    founders.push_back(host.value_or(founders.size()));
  return founders;
}

std::optional<HostNumber> Places::holder(RunId run, std::size_t place) const {
  std::optional<HostNumber> best;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    const HostStanding& it = hosts_[host].standing;
    if (it.run == run && it.place == place && (!best || it.tenure > hosts_[*best].standing.tenure))
      best = host;
  }
  return best;
}

std::optional<std::size_t> Places::vacancy_for(HostNumber waiting) const {
  const RunId run = hosts_[waiting].standing.run;
  if (launchers_in(run) == 0) return std::nullopt;
  std::vector<std::size_t> vacant;
  std::vector<std::size_t> silent;
  std::size_t nodes_heard = 0;
  for (std::size_t place = 0; place < nodes_.size(); ++place) {
    const std::optional<HostNumber> host = holder(run, place);
    // A founder may not have heard yet that the run has begun.
    const auto is_coming = [&](const HeardHost& it) {
      return it.silent_for < lost_after_ && it.standing.place == place && !it.standing.has_begun;
    };
    if (host && is_alive(*host)) {
      if (hosts_[*host].standing.is_finishing) return std::nullopt;
      nodes_heard += nodes_[place];
    } else if (std::ranges::none_of(hosts_, is_coming)) {
      (host ? silent : vacant).push_back(place);
    }
  }
  if (2 * nodes_heard > std::reduce(nodes_.begin(), nodes_.end()))
    vacant.insert(vacant.end(), silent.begin(), silent.end());

  std::vector<HostNumber> rivals;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    const HostStanding& it = hosts_[host].standing;
    if (!is_alive(host) || it.run != run || it.place) continue;
    if (it.disk.fitness == Fitness::unknown) return std::nullopt;
    if (it.disk.fitness == Fitness::fit) rivals.push_back(host);
  }
  const std::vector<std::optional<HostNumber>> takers = share_out(vacant, rivals);
  const auto own = std::ranges::find(takers, std::optional(waiting));
  return own == takers.end() ? std::nullopt : std::optional(vacant[own - takers.begin()]);
}

// A host that was replaced may have parts of a checkpoint whose newest record it has missed.
std::vector<HostNumber> Places::seats_among(const std::vector<HostNumber>& waiting,
                                            std::uint64_t run) const {
  std::vector<storage::SeenDisk> seen(hosts_.size(), {.reach = storage::Reach::away});
  for (const HostNumber host : waiting) {
    const DiskCondition& disk = hosts_[host].standing.disk;
    if (disk.report.parts && disk.fitness != Fitness::unfit) seen[host] = disk.report.seen("");
  }
  const std::optional<HostNumber> teller = teller_among(seen, run);
  if (!teller) return {};
  const storage::DiskRecord& newest = hosts_[*teller].standing.disk.report.brief;
  storage::DiskTerms terms{run, newest.ranks, newest.layout};
  std::vector<HostNumber> seats = judge_disks(seen, newest, terms).seats;
  terms.heeds_requests = true;
  storage::DiskVerdict back = judge_disks(seen, newest, terms);
  // Hosts that were replaced may have the parts of an older one, but the run needs most of its
  // voters too. If there is no room for both, the founders say what they lack.
  if (!back.gone_back) return seats;
  back.seats.resize(back.needed);
  const std::size_t replaced = std::ranges::count_if(
      back.seats, [&](HostNumber host) { return seen[host].listing.newest_record < newest.stamp; });
  return 2 * replaced < nodes_.size() ? back.seats : seats;
}

// Those with the newest disks get one, and each that can gets the one that --hosts gives it.
std::vector<std::optional<HostNumber>> Places::share_out(const std::vector<std::size_t>& places,
                                                         std::vector<HostNumber> waiting) const {
  const std::uint64_t run = meant_run(disks());
  const std::vector<HostNumber> seats = seats_among(waiting, run);
  std::ranges::stable_sort(waiting, std::greater(), [&](HostNumber host) {
    const DiskCondition& disk = hosts_[host].standing.disk;
    storage::Stamp newest = disk.report.listing.newest_record;
    // A running job keeps writing to a shared folder, so whoever had looked last would lead.
    if (hosts_[host].standing.run != RunId::none && shares_its_disk(host))
      newest.call = std::numeric_limits<std::uint64_t>::max();
    const std::uint64_t its_run = disk.report.listing.run;
    return std::tuple(run == 0 || its_run == 0 || its_run == run, disk.fitness != Fitness::unfit,
                      std::ranges::count(seats, host), newest, std::ranges::count(places, host));
  });
  waiting.resize(std::min(waiting.size(), places.size()));
  std::vector<std::optional<HostNumber>> takers(places.size());
  for (std::size_t at = 0; at < places.size(); ++at) {
    if (std::erase(waiting, places[at]) > 0) takers[at] = places[at];
  }
  auto next = waiting.begin();
  for (std::optional<HostNumber>& taker : takers) {
    if (!taker && next != waiting.end()) taker = *next++;
  }
  return takers;
}

}  // namespace gridcast::launch
