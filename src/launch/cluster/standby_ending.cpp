// How a stop, or the run's end, passes between the hosts that have places and those that have none.
#include <fmt/format.h>

#include <algorithm>

#include "launch/cluster/standby.hpp"
#include "launch/named/between_launchers.hpp"
#include "launch/named/end_letter.hpp"
#include "launch/named/run_pause.hpp"
#include "launch/process/warnings.hpp"

namespace gridcast::launch {

using namespace std::chrono_literals;

// It stays while the attempt's launchers do, since `gridcast stop` may be watching only this host.
bool PlaceKeeper::is_paused(const Places& places) const {
  if (!job_.named) return false;
  NamedRun& named = *job_.named;
  if (places.largest_run() != RunId::none) return named.is_paused;
  for (const HeardHost& host : places.hosts()) find_pause(named, host.standing.disk.report);
  return find_pause(named, named.heard_end.value_or(DiskReport()));
}

std::set<std::uint64_t> PlaceKeeper::lives_heard() const {
  std::set<std::uint64_t> lives;
  for (const HeardHost& host : roster_->heard()) lives.insert(host.standing.life);
  lives.erase(0);
  return lives;
}

// Between two attempts, a host that is asked to stop waits for launchers to take that up, or it
// would stop alone. The longest back-off is over by then.
bool PlaceKeeper::expects_launchers(const Places& places) const {
  std::size_t alive = 0;
  for (HostNumber host = 0; host < names_.size(); ++host) alive += places.is_alive(host) ? 1 : 0;
  return job_.named && 2 * alive > holders_.size() && looks_unheeded_ * kBetweenLooks < 25s;
}

// The run's launchers take the request up. Returns an exit code if a named run has none.
std::optional<int> PlaceKeeper::answer_stop_signal(const Places& places) {
  if (std::ranges::count(warnings_since_last_call(), stop_signal_) > 0) has_had_stop_signal_ = true;
  if (!job_.named) return std::nullopt;
  NamedRun& named = *job_.named;
  has_had_stop_signal_ = named.has_had_stop_signal =
      has_had_stop_signal_ || named.has_had_stop_signal;
  const bool has_attempt = places.largest_run() != RunId::none;
  const bool is_sure = has_attempt_.is(has_attempt, kLooksToSettle);
  if (has_attempt && own_.stops_at_checkpoint) named.stops_at_checkpoint = true;
  if (!has_attempt && own_.stops_at_checkpoint && !named.stops_at_checkpoint)
    named.has_had_stop_signal = true;  // As in NamedAttempt::answer_stop_signal().
  if (has_attempt) named.owes_a_save = named.has_had_stop_signal;
  if (has_attempt || !is_sure || !named.has_had_stop_signal || expects_launchers(places))
    return std::nullopt;
  return end_without_a_save(named);
}

std::optional<int> PlaceKeeper::end_of_named_run(const Places& places) {
  if (!job_.named) return std::nullopt;
  const NamedRun& named = *job_.named;
  // This disk may be older than one on which the run has been created again.
  const std::uint64_t on_disk = own_.disk.report.listing.run;
  std::optional<DiskReport> ending = places.ending(on_disk != 0 ? on_disk : followed_run_);
  DiskReport own = own_.disk.report;
  if (on_disk == 0) own.listing.run = followed_run_;
  if (!ending && places.largest_run() == RunId::none && ends_run_on(own, named.heard_end))
    ending = named.heard_end;
  const bool is_sure = ending_.is(ending, kLooksToSettle) || places.exit_code_of(own_.run);
  if (!is_sure || !ending || ending->command != checksum_of(named.command)) return std::nullopt;
  disk_.record_ending(*ending);
  const bool has_finished = ending->state() == storage::RunState::finished;
  say(fmt::format("run {} {}", named.command.name,
                  has_finished ? "has finished" : "was stopped for good"));
  return has_finished ? 0 : bootstrap::StopOrder::kStopped;
}

std::optional<bootstrap::StopOrder> PlaceKeeper::order_of_a_standby() const {
  for (const HeardHost& host : roster_->heard()) {
    const bool counts = own_.has_begun || (job_.named && host.silent_for < 2s);
    if (host.standing.order && counts && host.standing.run == own_.run) return host.standing.order;
  }
  return std::nullopt;
}

bool PlaceKeeper::a_standby_stops_at_checkpoint() const {
  return std::ranges::any_of(roster_->heard(), [this](const HeardHost& host) {
    return host.standing.stops_at_checkpoint && host.standing.run == own_.run;
  });
}

// Hosts without a place have no other way to hear of it.
int PlaceKeeper::tell_of_end(int code) {
  disk_.forget();
  while (disk_.look(false).fitness == Fitness::unknown) std::this_thread::sleep_for(10ms);
  own_.disk = disk_.look(false);
  if (own_.run != RunId::none) own_.exit_code = code;
  for (int looks = 0; looks < kLooksToSettle; ++looks) {
    const Places places = look();
    std::this_thread::sleep_for(kBetweenLooks);
    const auto is_untold = [&](const HeardHost& it) {
      const bool is_concerned =
          it.standing.run == own_.run ||
          (job_.named && it.standing.life != 0 && code == bootstrap::StopOrder::kSaved);
      return is_concerned && !it.standing.exit_code && it.silent_for < lost_after_;
    };
    if (!own_.exit_code || std::ranges::none_of(places.hosts(), is_untold)) break;
  }
  if (job_.named && (own_.has_begun || job_.named->records_the_end)) write_end_letter();
  return code;
}

// A host that shares this one's folder reads the end there.
void PlaceKeeper::write_end_letter() {
  const Places places = look();
  const DiskReport& disk = own_.disk.report;
  NamedRun& named = *job_.named;
  const bool is_pause = named.state == storage::RunState::open;
  if ((is_pause && !named.is_paused) || disk.state() != named.state ||
      places.shares_its_disk(self_))
    return;
  EndLetter letter{named.folder,
                   disk.listing.newest_run_record,
                   {},
                   {rosters_secret_.begin(), rosters_secret_.end()},
                   Roster::news_of_end(disk)};
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places.hosts()[host].standing;
    const bool has_end = other.disk.report.listing.newest_run_record == letter.end &&
                         !other.disk.report.is_provisional;
    const bool knows = other.exit_code || (is_pause ? !disk.paused.contains(other.life) : has_end);
    if (!knows) letter.ports[names_[host]] = rosters_port_;
  }
  if (!letter.ports.empty()) named.letter = std::move(letter);
}

// A standby runs no launcher, so it would not fail by itself.
void PlaceKeeper::tell_of_failure(const bootstrap::StopOrder& failure) {
  if (own_.run != RunId::none) return;
  own_.failure = failure;
  roster_->stand(own_);
  std::this_thread::sleep_for(kLooksToSettle * kBetweenLooks);
}

}  // namespace gridcast::launch
