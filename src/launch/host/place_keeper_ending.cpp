// How a stop, or the run's end, passes between the hosts that have places and those that have none.
#include <fmt/format.h>

#include <algorithm>

#include "launch/host/meant_run.hpp"
#include "launch/host/mpi_attempt.hpp"
#include "launch/host/place_keeper.hpp"
#include "launch/host/run_pause.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

bool is_of_a_pause(std::optional<int> code) {
  return code == bootstrap::StopOrder::kSaved || code == MpiAttempt::kUnsaved;
}

bool has_the_end(const HostStanding& host, const DiskReport& of_disk) {
  const DiskReport& own = host.disk.report;
  return own.listing.newest_run_record == of_disk.listing.newest_run_record && !own.is_provisional;
}

}  // namespace

// It stays while the attempt's launchers do, since `gridcast stop` may be watching only this host.
bool PlaceKeeper::is_paused() const {
  if (!job_.named) return false;
  NamedRun& named = *job_.named;
  if (places_.largest_run() != RunId::none) return named.is_paused;
  for (const HeardHost& host : places_.hosts()) find_pause(named, host.standing.disk.report);
  return find_pause(named, named.heard_end.value_or(DiskReport()));
}

// This may be a later `resume`, which has merely stood by for a launcher that had slept through a
// pause. So if that is on a disk, it ends only with most of the launchers.
std::optional<int> PlaceKeeper::exit_code_of_run() const {
  const std::optional<int> code = places_.exit_code_of(own_.run);
  if (!is_of_a_pause(code)) return code;
  bool is_on_a_disk = false;
  std::size_t ending = 0;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places_.hosts()[host].standing;
    is_on_a_disk = is_on_a_disk || shows_pause_of(other.disk.report, own_.attempt);
    if (places_.is_alive(host) && other.run == own_.run && other.has_begun) ++ending;
  }
  return is_on_a_disk && 2 * ending <= holders_.size() ? std::nullopt : code;
}

// Its ranks have finished, but other hosts have got the places, and have recorded that.
void PlaceKeeper::settle_own_finish() const {
  if (!job_.named || !job_.named->unrecorded_finish) return;
  const auto [run, attempt] = *job_.named->unrecorded_finish;
  for (const DiskReport& disk : places_.disks()) {
    if (attempt == job_.named->last_attempt && disk.listing.run == run && !disk.is_provisional &&
        disk.state() == storage::RunState::finished &&
        disk.listing.newest_run_record.attempt >= attempt)
      job_.named->unrecorded_finish.reset();
  }
}

// Between two attempts, a host that is asked to stop waits for launchers to take that up, or it
// would stop alone. The longest back-off is over by then.
bool PlaceKeeper::expects_launchers() const {
  std::size_t alive = 0;
  for (HostNumber host = 0; host < names_.size(); ++host) alive += places_.is_alive(host) ? 1 : 0;
  return job_.named && 2 * alive > holders_.size() && looks_unheeded_ * kBetweenLooks < 25s;
}

std::optional<Parting> PlaceKeeper::end_of_named_run() {
  if (!job_.named) return std::nullopt;
  const NamedRun& named = *job_.named;
  // This disk may be older than one on which the run has been created again.
  const std::uint64_t on_disk = own_.disk.report.listing.run;
  std::optional<DiskReport> ending = places_.ending(on_disk != 0 ? on_disk : followed_run_);
  DiskReport own = own_.disk.report;
  if (on_disk == 0) own.listing.run = followed_run_;
  if (!ending && places_.largest_run() == RunId::none && ends_run_on(own, named.heard_end))
    ending = named.heard_end;
  const bool is_sure = ending_.is(ending, kLooksToSettle) || places_.exit_code_of(own_.run);
  if (!is_sure || !ending || ending->command != checksum_of(named.command)) return std::nullopt;
  const bool has_finished = ending->state() == storage::RunState::finished;
  return Parting{has_finished ? 0 : bootstrap::StopOrder::kStopped,
                 fmt::format("run {} {}", named.command.name,
                             has_finished ? "has finished" : "was stopped for good"),
                 true, ending};
}

std::optional<bootstrap::StopOrder> PlaceKeeper::order_of_a_standby() const {
  for (const HeardHost& host : places_.hosts()) {
    const bool counts = own_.has_begun || (job_.named && host.silent_for < 2s);
    if (host.standing.order && counts && host.standing.run == own_.run) return host.standing.order;
  }
  return std::nullopt;
}

bool PlaceKeeper::a_standby_stops_at_checkpoint() const {
  return std::ranges::any_of(places_.hosts(), [this](const HeardHost& host) {
    return host.standing.stops_at_checkpoint && host.standing.run == own_.run;
  });
}

bool PlaceKeeper::tell_of_end(int code) {
  own_.disk = disk_.probe(false);
  if (own_.run != RunId::none) own_.exit_code = code;
  look();
  const auto is_untold = [&](const HeardHost& it) {
    const bool is_concerned =
        it.standing.run == own_.run || (job_.named && it.standing.life != 0 && is_of_a_pause(code));
    return is_concerned && !it.standing.exit_code && it.silent_for < lost_after_;
  };
  // One that is just recording the end would exit before a letter came, whose messenger would stay.
  const DiskReport& disk = own_.disk.report;
  const auto is_recording = [&](const HeardHost& it) {
    return it.silent_for < lost_after_ && it.standing.place && !has_the_end(it.standing, disk);
  };
  if (disk.state() != storage::RunState::open && std::ranges::any_of(places_.hosts(), is_recording))
    return false;
  return !own_.exit_code || std::ranges::none_of(places_.hosts(), is_untold);
}

// A host that shares this one's folder reads the end there.
std::optional<EndLetter> PlaceKeeper::end_letter(const DiskReport& disk) const {
  const NamedRun& named = *job_.named;
  const bool is_witness = own_.has_begun || named.records_the_end || followed_run_ != 0;
  if (!is_witness || places_.shares_its_disk(self_)) return std::nullopt;
  std::map<std::string, std::uint16_t> ports;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places_.hosts()[host].standing;
    const bool is_pause = disk.state() == storage::RunState::open;
    if (host != self_ && (is_pause ? !other.exit_code && disk.paused.contains(other.life)
                                   : !has_the_end(other, disk)))
      ports[names_[host]] = pool_.port;
  }
  return named.letter_to(std::move(ports), pool_.secret, disk);
}

// A standby runs no launcher, so it would not fail by itself.
void PlaceKeeper::note_failure(const bootstrap::StopOrder& failure) {
  if (own_.run == RunId::none) own_.failure = failure;
  stand();
}

}  // namespace gridcast::launch
