#include "launch/host/place_keeper.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "launch/host/meant_run.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksIfAllAreHeard = 3;
constexpr int kFirstReminderLook = 20;
constexpr int kReminderLooks = 200;
constexpr int kFailed = 1;  // These two are exit codes.
constexpr int kRefused = 2;

int looks_to_settle(const Places& places) {
  for (HostNumber host = 0; host < places.hosts().size(); ++host) {
    if (!places.is_alive(host)) return kLooksToSettle;
  }
  return kLooksIfAllAreHeard;
}

}  // namespace

PlaceKeeper::PlaceKeeper(const JobSpec& job, Pool pool, const HostFacts& facts,
                         HostActions& actions, DiskWatch& disk)
    : job_(job),
      pool_(std::move(pool)),
      facts_(facts),
      actions_(actions),
      disk_(disk),
      holders_(pool_.nodes.size()) {
  std::iota(holders_.begin(), holders_.end(), 0);
}

void PlaceKeeper::begin_waiting() {
  if (std::exchange(own_.place, std::nullopt)) disk_.forget();
  own_.has_begun = own_.is_finishing = false;
  waiting_ = {};
  look();
}

// It has just spoilt an attempt (spoilers.hpp), and the run may do without its disk.
bool PlaceKeeper::should_come_last() const {
  return job_.named && job_.named->spoilt_at > facts_.now - 1min &&
         (holders_.size() > 2 || places_.shares_its_disk(self_));
}

void PlaceKeeper::look() {
  places_.hear(facts_.roster.hosts, self_);
  if (!own_.has_begun) own_.disk = disk_.probe(own_.run != RunId::none);
  if (own_.run == RunId::none && should_come_last()) own_.disk.fitness = Fitness::unfit;
  own_.disk_stalls = disk_.stalls();
  if (job_.named && facts_.roster.heard_end) job_.named->heard_end = facts_.roster.heard_end;
  own_.has_unrecorded_finish = job_.named && job_.named->unrecorded_finish;
  own_.input = facts_.input;
  own_.latest_tenure = places_.latest_tenure();
  stand();
}

void PlaceKeeper::stand() {
  if (places_.stand(self_, own_)) actions_.stand(own_);
}

// As for a launcher, a run is one that this host has helped to found, or has named.
std::optional<Parting> PlaceKeeper::follow_run() {
  settle_own_finish();
  look();
  if (std::optional<Parting> parting = end_of_named_run()) return parting;
  if (const std::optional<int> code = exit_code_of_run()) return Parting{*code};
  if (is_paused()) return parting_for_now(*job_.named, bootstrap::StopOrder::at_checkpoint());
  if (const auto failure = places_.failure_to_found(has_seen_it_run()))
    return Parting{failure->code,
                   "this machine ends with those that have the places: " + failure->why};
  if (job_.named) {
    own_.run = places_.largest_run();
    own_.attempt = places_.attempt_of(own_.run);
    job_.named->newest_attempt_followed =
        std::max(job_.named->newest_attempt_followed, own_.run == RunId::none ? 0 : own_.attempt);
    if (own_.run != RunId::none) job_.named->lost_disks = false;
    if (const std::uint64_t run = places_.named_run_of(own_.run); run != 0) {
      const std::uint64_t on_disk = own_.disk.report.listing.run;
      if (on_disk != 0 && on_disk != run) return Parting{kRefused, another_run(*job_.named), false};
      followed_run_ = run;
      job_.named->has_seen_it_run = true;
    }
  } else if (own_.run == RunId::none) {
    own_.run = places_.run_founded_with(own_.life);
  }
  if (std::string why = objection(); !why.empty()) {
    return Parting{
        kRefused, fmt::format("this machine cannot stand by for {}, since {}", describe_run(), why),
        false};
  }
  stand();
  const bool is_asked = own_.order || own_.stops_at_checkpoint;
  looks_unheeded_ = is_asked && places_.launchers_in(own_.run) == 0 ? looks_unheeded_ + 1 : 0;
  return std::nullopt;
}

std::optional<Parting> PlaceKeeper::seek_place(bool has_had_stop_signal) {
  if (!own_.order) own_.order = job_.named && job_.named->order ? job_.named->order : facts_.order;
  own_.stops_at_checkpoint = has_had_stop_signal || facts_.stops_at_checkpoint;
  tend_folder();
  const bool has_launchers = places_.launchers_in(own_.run) > 0;
  if (own_.order && has_launchers) return std::nullopt;
  if (own_.order && !expects_launchers()) return Parting{own_.order->code};
  if (own_.run == RunId::none ? try_to_found() : try_to_replace()) {
    if (own_.order) job_.named->order = std::exchange(own_.order, std::nullopt);
    stand();
    return std::nullopt;
  }
  if (!has_launchers) return wait_in_vain();
  waiting_.idle_looks = 0;
  if (!waiting_.vacancy.last && waiting_.vacancy.looks > kLooksIfAllAreHeard &&
      std::exchange(waiting_.announced, own_.run) != own_.run) {
    actions_.say("this machine stands by for " + describe_run());
    if (const std::string news = own_.disk.report.void_requests(); !news.empty())
      actions_.say(news);
  }
  return std::nullopt;
}

std::optional<Parting> PlaceKeeper::wait_in_vain() {
  const Duration waited = ++waiting_.idle_looks * kBetweenLooks;
  const Duration patience = job_.cluster.patience;
  if (!job_.named && waited > patience &&
      (waiting_.announced == RunId::none || waited > pool_.isolation_timeout))
    return Parting{kFailed, "this machine gives up, because " + why_waiting(), false};
  // Hosts that have the places may only be backing off, and have a patience of their own.
  int& looks = waiting_.looks_without_founders;
  looks = waiting_.founders.last.empty() ? looks + 1 : 0;
  if (job_.named && job_.cluster.patience_given && looks > kLooksToSettle && waited > patience) {
    return Parting{bootstrap::StopOrder::kUnavailable,
                   "no attempt could begin within --patience: " + why_waiting()};
  }
  if (waiting_.idle_looks % kReminderLooks == kFirstReminderLook)
    actions_.say("waiting, because " + why_waiting());
  return std::nullopt;
}

// Why it cannot stand by for its run.
std::string PlaceKeeper::objection() {
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places_.hosts()[host].standing;
    const IdentityDifference kind = difference(own_.identity, other.identity);
    if (other.run != own_.run || !other.has_begun) continue;
    if ((kind == IdentityDifference::none || kind == IdentityDifference::build) &&
        other.words != own_.words) {
      return fmt::format("{} was given other settings{}. Run the same command on every machine",
                         names_[host], job_.named ? ", or its program in another folder" : "");
    }
    if (kind == IdentityDifference::none) continue;
    std::string why = facts_.roster.variables.explain(own_.identity, other.identity, names_[host]);
    if (kind != IdentityDifference::build || !job_.named) return why;
    // The next attempt may have this build, or this machine the others' (attempt_identity.hpp).
    if (!std::exchange(has_told_of_build_, true)) actions_.say("warning: as they started, " + why);
  }
  return "";
}

bool PlaceKeeper::try_to_found() {
  // Somebody who starts the hosts one by one does not mean the last to be replaced.
  // But an MPI job founds its next attempt for every machine that is lost.
  const bool follows_a_loss = job_.mpi != MpiHost::none && has_seen_it_run();
  const Duration wait = follows_a_loss ? lost_after_ : 2 * lost_after_;
  const Duration for_host = job_.named ? wait : job_.cluster.patience / 2;
  const std::vector<HostNumber> founders =
      places_.founders({for_host, std::min(wait, for_host), job_.named != nullptr});
  const auto own = std::ranges::find(founders, self_);
  if (!waiting_.founders.is(founders, looks_to_settle(places_)) || own == founders.end())
    return false;
  holders_ = founders;
  own_.place = own - founders.begin();
  own_.tenure = 0;
  return true;
}

bool PlaceKeeper::try_to_replace() {
  const std::optional<bool> is_in_use = std::exchange(waiting_.is_place_in_use, std::nullopt);
  const std::optional<std::size_t> place = places_.vacancy_for(self_);
  if (!waiting_.vacancy.is(place, looks_to_settle(places_)) || !place) return false;
  follow_holders();
  // A launcher may be stopped, or wait for its disk, while its ranks run on.
  if (holders_[*place] != self_ && is_in_use != false) {
    is_in_use ? void(waiting_.vacancy.looks = 0) : actions_.ask_place(job_in(*place), own_.run);
    return false;
  }
  actions_.say(holders_[*place] == self_
                   ? "this machine takes its place again"
                   : "this machine takes the place of " + names_[holders_[*place]]);
  holders_[*place] = self_;
  own_.place = place;
  own_.tenure = own_.latest_tenure + 1;
  return true;
}

// A place that is given up does not go back to a dead host that had it before.
void PlaceKeeper::follow_holders() {
  for (std::size_t place = 0; place < holders_.size(); ++place) {
    const std::optional<HostNumber> host = places_.holder(own_.run, place);
    if (!host) continue;
    const std::uint64_t tenure = places_.hosts()[*host].standing.tenure;
    std::uint64_t& latest = tenures_[{own_.run, place}];
    if (tenure < latest && !places_.is_alive(*host)) continue;
    holders_[place] = *host;
    latest = tenure;
  }
}

InputFacts PlaceKeeper::input_of_a_standby() const {
  const HeardHost& first = places_.hosts().front();
  const bool stands_by =
      !first.standing.place && first.standing.run == own_.run && first.silent_for < lost_after_;
  return own_.has_begun && stands_by ? first.standing.input : InputFacts();
}

std::vector<std::string> PlaceKeeper::may_have_record() const {
  std::vector<std::string> names;
  for (const HostNumber host : places_.may_have_record()) {
    if (std::ranges::count(holders_, host) == 0) names.push_back(names_[host]);
  }
  return names;
}

std::vector<std::string> PlaceKeeper::holders_names() const {
  std::vector<std::string> names;
  names.reserve(holders_.size());
  for (const HostNumber host : holders_) names.push_back(names_[host]);
  return names;
}

JobSpec PlaceKeeper::job_in(std::size_t place) const {
  JobSpec job = job_;
  job.cluster.seat = {holders_names(), place};
  if (own_.run != RunId::none && !job.named) job.settings["rejoin"] = run_text(own_.run);
  return job;
}

void PlaceKeeper::note_begun(RunId run) {
  look();
  for (HostNumber host = 0; host < names_.size() && own_.run == RunId::none && !job_.named;
       ++host) {
    if (places_.is_alive(host) && std::ranges::count(holders_, host) == 0)
      own_.standbys.push_back(places_.hosts()[host].standing.life);
  }
  own_.run = run;
  own_.attempt = job_.named ? job_.named->last_attempt.number : 0;
  own_.has_begun = true;
  stand();
}

std::string PlaceKeeper::keep_place(RunId entered, bool is_finishing) {
  own_.is_finishing = own_.is_finishing || is_finishing;
  look();
  if (own_.run != RunId::none) follow_holders();
  if (const HostNumber holder = holders_[own_.place.value_or(0)]; holder != self_)
    return names_[holder] + " has taken this machine's place, so its ranks are ended";
  // A named run's launcher would wait for ever for hosts that have gone, or gone elsewhere.
  if (!own_.has_begun && job_.named) {
    // The other founders begin as soon as their own disks have the claim.
    const bool is_only_late = entered != RunId::none && places_.largest_run() == entered &&
                              own_.disk.fitness != Fitness::unfit;
    const bool is_founder = is_only_late || places_.founders({.may_lack_some = true}) == holders_;
    const bool is_in_vain =
        own_.run == RunId::none
            ? !is_founder || places_.failure_to_found(has_seen_it_run())
            : places_.launchers_in(own_.run) == 0 ||
                  (own_.disk.fitness == Fitness::unfit && places_.has_fit_standby(own_.run));
    if (waiting_.is_in_vain.is(is_in_vain, kLooksToSettle) && is_in_vain)
      return "machines have come or gone, so the places are shared out again";
  }
  // A rank may hang in a write of the program's own, and then no save would ever time out.
  if (job_.named && own_.has_begun && !own_.is_finishing && disk_.hangs() &&
      places_.can_do_without(self_, job_.map.holders().spares().size())) {
    return "this machine's disk hangs, so it gives up its place";
  }
  return "";
}

}  // namespace gridcast::launch
