#include "launch/cluster/standby.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.hpp"
#include "bootstrap/admin.hpp"
#include "bootstrap/job_config.hpp"
#include "launch/files/job_files.hpp"
#include "launch/input/standard_input.hpp"
#include "launch/named/between_launchers.hpp"
#include "launch/named/meant_run.hpp"
#include "launch/process/held_program.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksIfAllAreHeard = 3;
constexpr int kFirstReminderLook = 20;
constexpr int kReminderLooks = 200;
constexpr Duration kLeastSilence = 5s;
constexpr int kFailed = 1;  // These two are exit codes.
constexpr int kRefused = 2;

std::uint64_t checksum_of_words(const JobSpec& job, config::Settings settings,
                                const config::Key& key) {
  if (job.named) settings.lost_disks = false;  // It holds for one attempt.
  auto words = std::pair(bootstrap::JobConfig{.settings = std::move(settings), .key = key}.terms(),
                         job.named ? job.named->command_in_first_form : storage::RunCommand());
  return base::checksum(base::encode(words));
}

int looks_to_settle(const Places& places) {
  for (HostNumber host = 0; host < places.hosts().size(); ++host) {
    if (!places.is_alive(host)) return kLooksToSettle;
  }
  return kLooksIfAllAreHeard;
}

}  // namespace

PlaceKeeper::PlaceKeeper(const JobSpec& job) : PlaceKeeper(job, JobLayout(job)) {}

PlaceKeeper::PlaceKeeper(const JobSpec& job, const JobLayout& layout)
    : job_(job),
      names_(layout.pool),
      self_(layout.self_in_pool),
      key_(read_shared_key(job)),
      nodes_(layout.machines.size()),
      holders_(layout.machines.size()) {
  HeldProgram::named(job.program.at(0));  // Now, and not on the night when it is needed.
  for (const NodeId node : job.map.live_nodes()) ++nodes_[layout.machine_of_node[index(node)]];
  std::iota(holders_.begin(), holders_.end(), 0);
  const config::Settings settings = given_settings(job);
  lost_after_ = std::max(kLeastSilence, settings.timeouts.suspicion);
  isolation_timeout_ = settings.timeouts.isolation;
  const std::string variables = launchers_variables(layout, key_);
  stop_signal_ = settings.stop_signal;
  own_ = {.life = job.named ? job.named->life : storage::random_name(),
          .identity = identity_of(job, layout, variables),
          .words = checksum_of_words(job, settings, key_),
          .disk = disk_.look(false),
          .run = layout.rejoin};
  const std::string pool = fmt::format("{} {}", layout.job_name, fmt::join(names_, ","));
  rosters_secret_ = key_.derive("roster", std::as_bytes(std::span(pool)));
  rosters_port_ = layout.roster_address().port;
  roster_ = std::make_unique<Roster>(names_, self_, layout.roster_address(),
                                     config::Key(std::as_bytes(std::span(rosters_secret_))), own_,
                                     variables);
}

int PlaceKeeper::run(const std::function<int(const JobSpec&)>& launch) {
  for (;;) {
    leave_place();
    if (const std::optional<int> code = wait_for_place()) return tell_of_end(*code);
    try {
      const int code = launch(job_in(own_.place.value_or(0)));
      if (code == kFailed) tell_of_failure({code, "they have given up"});
      const bool has_ended = job_.named && job_.named->state != storage::RunState::open;
      return (saw_the_end_ || has_ended) && code >= 0 ? tell_of_end(code) : code;
    } catch (const PlaceLost& lost) {
      say(lost.what());
    } catch (const os::Unavailable& lack) {
      if (!job_.named) tell_of_failure({kRefused, lack.what()});
      throw;
    } catch (const std::invalid_argument& refusal) {
      tell_of_failure(job_.named && job_.named->was_refused_for_no_record
                          ? bootstrap::StopOrder::for_now(kRefused, refusal.what())
                          : bootstrap::StopOrder{kRefused, refusal.what()});
      throw;
    }
  }
}

void PlaceKeeper::leave_place() {
  if (std::exchange(own_.place, std::nullopt)) disk_.forget();
  own_.has_begun = own_.is_finishing = saw_the_end_ = false;
  look();
}

// The others hear of it first, since a rank that waits for a hung disk may never finish dying.
void PlaceKeeper::lose_place(const std::string& why) {
  leave_place();
  throw PlaceLost(why);
}

// It has just spoilt an attempt (spoilers.hpp), and the run may do without its disk.
bool PlaceKeeper::should_come_last() const {
  return job_.named && job_.named->spoilt_at > Time::clock::now() - 1min &&
         (holders_.size() > 2 ||
          Places(roster_->heard(), nodes_, lost_after_).shares_its_disk(self_));
}

Places PlaceKeeper::look() {
  if (!own_.has_begun) own_.disk = disk_.look(own_.run != RunId::none);
  if (own_.run == RunId::none && should_come_last()) own_.disk.fitness = Fitness::unfit;
  own_.disk_stalls = disk_.stalls();
  if (job_.named) job_.named->heard_end = roster_->heard_end();
  own_.has_unrecorded_finish = job_.named && job_.named->unrecorded_finish;
  if (self_ == 0) own_.input = StandardInput::of_this_process().as_offered();
  roster_->stand(own_);
  Places places(roster_->heard(), nodes_, lost_after_);
  own_.latest_tenure = places.latest_tenure();
  return places;
}

// Returns the run's exit code, if that ends first.
std::optional<int> PlaceKeeper::wait_for_place() {
  founders_ = {};
  vacancy_ = {};
  is_in_vain_ = {};
  has_attempt_ = {};
  RunId announced = RunId::none;
  int looks_without_founders = 0;
  for (int idle_looks = 0;; std::this_thread::sleep_for(kBetweenLooks)) {
    const Places before = look();
    if (const std::optional<int> code = end_of_named_run(before)) return code;
    if (const std::optional<int> code = before.exit_code_of(own_.run)) return code;
    if (is_paused(before)) {
      const bootstrap::StopOrder end = bootstrap::StopOrder::at_checkpoint();
      say(fmt::format("run {} has ended for now, because {}", job_.named->command.name, end.why));
      return end.code;
    }
    if (const auto failure = before.failure_to_found(has_seen_it_run())) {
      say("this machine ends with those that have the places: " + failure->why);
      return failure->code;
    }
    follow_run(before);
    const Places places = look();
    const bool is_asked = own_.order || own_.stops_at_checkpoint;
    looks_unheeded_ = is_asked && places.launchers_in(own_.run) == 0 ? looks_unheeded_ + 1 : 0;
    if (const std::optional<int> code = answer_stop_signal(places)) return code;
    tend_folder(places);
    if (own_.order && places.launchers_in(own_.run) > 0) continue;
    if (own_.order && !expects_launchers(places)) return own_.order->code;
    if (own_.run == RunId::none ? try_to_found(places) : try_to_replace(places)) {
      if (own_.order) job_.named->order = std::exchange(own_.order, std::nullopt);
      keep_until_next_folder(job_, std::move(folder_));
      roster_->stand(own_);
      return std::nullopt;
    }
    if (places.launchers_in(own_.run) > 0) {
      idle_looks = 0;
      if (!vacancy_.last && vacancy_.looks > kLooksIfAllAreHeard &&
          std::exchange(announced, own_.run) != own_.run)
        say("this machine stands by for " + describe_run());
      continue;
    }
    const Duration patience = announced == RunId::none
                                  ? job_.cluster.patience
                                  : std::max(job_.cluster.patience, isolation_timeout_);
    if (++idle_looks * kBetweenLooks > patience && !job_.named)
      throw std::runtime_error("this machine gives up, because " + why_waiting(places));
    // Hosts that have the places may only be backing off, and have a patience of their own.
    looks_without_founders = founders_.last.empty() ? looks_without_founders + 1 : 0;
    if (job_.named && job_.cluster.patience_given && looks_without_founders > kLooksToSettle &&
        idle_looks * kBetweenLooks > job_.cluster.patience) {
      say("no attempt could begin within --patience: " + why_waiting(places));
      return bootstrap::StopOrder::kUnavailable;
    }
    if (idle_looks % kReminderLooks == kFirstReminderLook)
      say("waiting, because " + why_waiting(places));
  }
}

// As for a launcher, a run is one that this host has helped to found, or has named.
void PlaceKeeper::follow_run(const Places& places) {
  if (job_.named) {
    own_.run = places.largest_run();
    own_.attempt = places.attempt_of(own_.run);
    job_.named->newest_attempt_followed =
        std::max(job_.named->newest_attempt_followed, own_.run == RunId::none ? 0 : own_.attempt);
    if (own_.run != RunId::none) job_.named->lost_disks = false;
    if (const std::uint64_t run = places.named_run_of(own_.run); run != 0) {
      const std::uint64_t on_disk = own_.disk.report.listing.run;
      if (on_disk != 0 && on_disk != run) throw std::invalid_argument(another_run(*job_.named));
      followed_run_ = run;
      job_.named->has_seen_it_run = true;
    }
  } else if (own_.run == RunId::none) {
    own_.run = places.run_founded_with(own_.life);
  }
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places.hosts()[host].standing;
    const IdentityDifference kind = difference(own_.identity, other.identity);
    if (other.run != own_.run || !other.has_begun) continue;
    if ((kind == IdentityDifference::none || kind == IdentityDifference::build) &&
        other.words != own_.words) {
      throw std::invalid_argument(fmt::format(
          "this machine cannot stand by for {}, since {} was given other settings{}. Run the same "
          "command on every machine",
          describe_run(), names_[host], job_.named ? ", or its program in another folder" : ""));
    }
    if (kind == IdentityDifference::none) continue;
    const auto why = [&] {
      return roster_->variables().explain(own_.identity, other.identity, names_[host]);
    };
    if (kind != IdentityDifference::build || !job_.named) {
      throw std::invalid_argument(
          fmt::format("this machine cannot stand by for {}, since {}", describe_run(), why()));
    }
    // The next attempt may have this build, or this machine the others' (attempt_identity.hpp).
    if (!std::exchange(has_told_of_build_, true)) say("warning: as they started, " + why());
  }
}

bool PlaceKeeper::try_to_found(const Places& places) {
  // Somebody who starts the hosts one by one does not mean the last to be replaced.
  const Duration wait = 2 * lost_after_;
  const Duration for_host = job_.named ? wait : job_.cluster.patience / 2;
  const std::vector<HostNumber> founders =
      places.founders({for_host, std::min(wait, for_host), job_.named != nullptr});
  const auto own = std::ranges::find(founders, self_);
  if (!founders_.is(founders, looks_to_settle(places)) || own == founders.end()) return false;
  holders_ = founders;
  own_.place = own - founders.begin();
  own_.tenure = 0;
  return true;
}

bool PlaceKeeper::try_to_replace(const Places& places) {
  const std::optional<std::size_t> place = places.vacancy_for(self_);
  if (!vacancy_.is(place, looks_to_settle(places)) || !place) return false;
  follow_holders(places);
  const bool is_in_use = holders_[*place] != self_ && nodes_answer(*place);
  if (is_in_use || look().vacancy_for(self_) != place) {
    vacancy_.looks = 0;
    return false;
  }
  say(holders_[*place] == self_ ? "this machine takes its place again"
                                : "this machine takes the place of " + names_[holders_[*place]]);
  holders_[*place] = self_;
  own_.place = place;
  own_.tenure = own_.latest_tenure + 1;
  return true;
}

// A launcher may be stopped, or wait for its disk, while its ranks run on.
bool PlaceKeeper::nodes_answer(std::size_t place) {
  constexpr std::size_t kMostAsked = 16;
  const JobLayout layout(job_in(place));
  std::vector<bootstrap::AdminQuestion> questions;
  for (const NodeId node : job_.map.live_nodes()) {
    if (layout.machine_of_node[index(node)] == place && questions.size() < kMostAsked)
      questions.push_back({node});
  }
  return std::ranges::any_of(
      bootstrap::ask_nodes(layout.addresses, key_, questions, 1s, {own_.run}),
      [](const bootstrap::AdminReply& it) { return it.status && it.status->member; });
}

// A place that is given up does not go back to a dead host that had it before.
void PlaceKeeper::follow_holders(const Places& places) {
  for (std::size_t place = 0; place < holders_.size(); ++place) {
    const std::optional<HostNumber> host = places.holder(own_.run, place);
    if (!host) continue;
    const std::uint64_t tenure = places.hosts()[*host].standing.tenure;
    std::uint64_t& latest = tenures_[{own_.run, place}];
    if (tenure < latest && !places.is_alive(*host)) continue;
    holders_[place] = *host;
    latest = tenure;
  }
}

InputFacts PlaceKeeper::input_of_a_standby() const {
  const HeardHost first = roster_->heard().front();
  const bool stands_by =
      !first.standing.place && first.standing.run == own_.run && first.silent_for < lost_after_;
  return own_.has_begun && stands_by ? first.standing.input : InputFacts();
}

std::vector<std::string> PlaceKeeper::may_have_record() const {
  std::vector<std::string> names;
  for (const HostNumber host : Places(roster_->heard(), nodes_, lost_after_).may_have_record()) {
    if (std::ranges::count(holders_, host) == 0) names.push_back(names_[host]);
  }
  return names;
}

bool PlaceKeeper::hears_most_hosts() const {
  return Places(roster_->heard(), nodes_, lost_after_).are_most_alive();
}

std::vector<DiskReport> PlaceKeeper::disks() const {
  return Places(roster_->heard(), nodes_, lost_after_).disks();
}

std::vector<std::string> PlaceKeeper::holders_names() const {
  std::vector<std::string> names;
  names.reserve(holders_.size());
  for (const HostNumber host : holders_) names.push_back(names_[host]);
  return names;
}

JobSpec PlaceKeeper::job_in(std::size_t place) {
  JobSpec job = job_;
  job.cluster.seat = {holders_names(), place, this};
  if (own_.run != RunId::none && !job.named) job.settings["rejoin"] = run_text(own_.run);
  return job;
}

void PlaceKeeper::note_begun(RunId run) {
  const Places places = look();
  for (HostNumber host = 0; host < names_.size() && own_.run == RunId::none && !job_.named;
       ++host) {
    if (places.is_alive(host) && std::ranges::count(holders_, host) == 0)
      own_.standbys.push_back(places.hosts()[host].standing.life);
  }
  own_.run = run;
  own_.attempt = job_.named ? job_.named->last_attempt.number : 0;
  own_.has_begun = true;
  roster_->stand(own_);
}

std::vector<std::string> PlaceKeeper::keep_place(RunId entered) {
  const Places places = look();
  if (own_.run != RunId::none) follow_holders(places);
  if (const HostNumber holder = holders_[own_.place.value_or(0)]; holder != self_)
    lose_place(names_[holder] + " has taken this machine's place, so its ranks are ended");
  // A named run's launcher would wait for ever for hosts that have gone, or gone elsewhere.
  if (!own_.has_begun && job_.named) {
    // The other founders begin as soon as their own disks have the claim.
    const bool is_only_late = entered != RunId::none && places.largest_run() == entered &&
                              own_.disk.fitness != Fitness::unfit;
    const bool is_founder = is_only_late || places.founders({.may_lack_some = true}) == holders_;
    const bool is_in_vain =
        own_.run == RunId::none
            ? !is_founder || places.failure_to_found(has_seen_it_run())
            : places.launchers_in(own_.run) == 0 ||
                  (own_.disk.fitness == Fitness::unfit && places.has_fit_standby(own_.run));
    if (is_in_vain_.is(is_in_vain, kLooksToSettle) && is_in_vain)
      lose_place("machines have come or gone, so the places are shared out again");
  }
  // A rank may hang in a write of the program's own, and then no save would ever time out.
  if (job_.named && own_.has_begun && !own_.is_finishing && disk_.hangs() &&
      places.can_do_without(self_, job_.map.holders().spares().size())) {
    lose_place("this machine's disk hangs, so it gives up its place");
  }
  return holders_names();
}

}  // namespace gridcast::launch
