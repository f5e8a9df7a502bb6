#include "launch/standby.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.hpp"
#include "base/printable.hpp"
#include "bootstrap/admin.hpp"
#include "bootstrap/job_config.hpp"
#include "config/starters.hpp"
#include "launch/end_letter.hpp"
#include "launch/held_program.hpp"
#include "launch/job_files.hpp"
#include "launch/meant_run.hpp"
#include "launch/rerun.hpp"
#include "launch/run_disk.hpp"
#include "launch/spool.hpp"
#include "launch/standard_input.hpp"
#include "launch/warnings.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenLooks = 100ms;
constexpr int kLooksToSettle = 25;
constexpr int kLooksIfAllAreHeard = 3;
constexpr int kFirstReminderLook = 20;
constexpr int kReminderLooks = 200;
constexpr Duration kLeastSilence = 5s;
constexpr int kFailed = 1;  // These two are exit codes.
constexpr int kRefused = 2;

// Unlike fmt, this does not throw if standard error cannot be written.
void say(const std::string& news) { std::fprintf(stderr, "gridcast: %s\n", news.c_str()); }

int end_without_a_save(const NamedRun& named) {
  const bootstrap::StopOrder end = named.end_without_a_save();
  say(fmt::format("run {} has ended for now, because {}", named.command.name, end.why));
  return end.code;
}

void keep_until_next_folder(const JobSpec& job, const std::shared_ptr<StandbyFolder>& folder) {
  if (job.spools_output)
    listen_for_stop_while_finishing([folder] { return folder && folder->stop_order(); });
}

// For a named run's machine that can make no launcher. Gives an exit code if it is told to stop.
std::optional<int> wait_in_reach_of_stop(const JobSpec& job, const std::string& why, Duration pause,
                                         bool reminds) {
  NamedRun& named = *job.named;
  std::shared_ptr<StandbyFolder> folder;
  try {
    folder = std::make_shared<StandbyFolder>(job, why);
  } catch (const os::Unavailable&) {  // NOLINT(bugprone-empty-catch): only signals reach it then.
  }
  keep_until_next_folder(job, folder);
  if (reminds) say("waiting, because " + why);
  const int stop_signal = given_settings(job).stop_signal;
  for (; pause > 0s; pause -= kBetweenLooks) {
    std::this_thread::sleep_for(kBetweenLooks);
    if (named.order || (folder && folder->stop_order())) {
      say(fmt::format("run {} was stopped here, but not for good", named.command.name));
      return bootstrap::StopOrder::kStopped;
    }
    if (std::ranges::count(warnings_since_last_call(), stop_signal) > 0 ||
        (folder && folder->stops_at_checkpoint() && !named.stops_at_checkpoint)) {
      return end_without_a_save(named);
    }
  }
  return std::nullopt;
}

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

JobHost::JobHost(const JobSpec& job)
    : job_(job.cluster.standby.empty() ? job : with_paths_from_settings(job)) {
  catch_warnings();
}

void JobHost::join_pool() {
  try {
    standby_ = std::make_unique<PlaceKeeper>(job_);
  } catch (const config::PortTaken& taken) {
    if (job_.named) refuse_if_resumed_here(job_);
    if (job_.named) throw os::Unavailable(taken.what());
    if (!hand_over_to_earlier_launcher(job_)) throw;
    standby_ = std::make_unique<PlaceKeeper>(job_);
  }
}

JobHost::~JobHost() = default;

int JobHost::in_a_place(const std::function<int(const JobSpec&)>& launch) {
  // The other hosts give this one's place away only once it has been silent for a while.
  const Duration pause = job_.cluster.standby.empty() ? 1s : 15s;
  for (Duration waited{};; waited += pause) {
    try {
      if (job_.cluster.standby.empty()) return launch(job_);
      if (!standby_) join_pool();
      return standby_->run(launch);
    } catch (const os::Unavailable& lack) {
      if (!job_.named) throw;
      standby_.reset();
      if ((job_.cluster.patience_given || config::this_task()) && waited >= job_.cluster.patience) {
        say(fmt::format("no attempt could begin within --patience: {}", lack.what()));
        return bootstrap::StopOrder::kUnavailable;
      }
      const bool reminds = waited % 1min == 0s;
      if (const auto code = wait_in_reach_of_stop(job_, lack.what(), pause, reminds)) return *code;
    }
  }
}

std::optional<observe::StandbyReport> read_standby_report(const std::filesystem::path& mailbox) {
  return base::from_printable<observe::StandbyReport>(
      bootstrap::Mailbox(mailbox).read(bootstrap::Mailbox::kStandby).value_or(""));
}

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
  own_ = {.life = storage::random_name(),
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
      tell_of_failure({kRefused, refusal.what()});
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
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& other = places.hosts()[host].standing;
    if (places.is_alive(host) && !other.exit_code) lives_seen_at_work_[host] = other.life;
  }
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
    if (has_missed_a_stop_at_checkpoint(before)) return bootstrap::StopOrder::kSaved;
    if (const std::optional<bootstrap::StopOrder> failure = before.failure_to_found()) {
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

// An attempt that only saves may be over before this host has come to stand by for it. But the end
// of a command that it never saw at work is no reason to end this one.
bool PlaceKeeper::has_missed_a_stop_at_checkpoint(const Places& places) const {
  return job_.named && places.largest_run() == RunId::none &&
         std::ranges::any_of(lives_seen_at_work_, [&](const auto& seen) {
           const HeardHost& host = places.hosts()[seen.first];
           return host.standing.life == seen.second && host.silent_for < 30s &&
                  host.standing.has_begun &&
                  host.standing.exit_code == bootstrap::StopOrder::kSaved;
         });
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

// As for a launcher, a run is one that this host has helped to found, or has named.
void PlaceKeeper::follow_run(const Places& places) {
  if (job_.named) {
    own_.run = places.largest_run();
    own_.attempt = places.attempt_of(own_.run);
    if (own_.run != RunId::none) job_.named->lost_disks = false;
    if (const std::uint64_t run = places.named_run_of(own_.run); run != 0) {
      const std::uint64_t on_disk = own_.disk.report.listing.run;
      if (on_disk != 0 && on_disk != run) throw std::invalid_argument(another_run(*job_.named));
      followed_run_ = run;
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

void PlaceKeeper::tend_folder(const Places& places) {
  if (job_.named && !own_.order) own_.order = job_.named->order;
  if (folder_ && !own_.order) own_.order = folder_->stop_order();
  if (own_.order) give_up_on_stalled_readers();
  own_.stops_at_checkpoint = has_had_stop_signal_ || (folder_ && folder_->stops_at_checkpoint());
  if (own_.run != RunId::none) follow_holders(places);
  // `gridcast stop` may be able to watch only this folder.
  const bool is_watched = own_.order || own_.stops_at_checkpoint;
  if (!folder_ || (!is_watched && in_folder_ != std::pair(own_.run, holders_))) {
    in_folder_ = {own_.run, holders_};
    folder_ = std::make_unique<StandbyFolder>(job_in(0), own_.run);
    if (job_.spools_output) listen_for_stop_while_finishing(nullptr);  // A launcher's folder goes.
  }
  std::vector<std::string> unreached = missing_hosts(places);
  if (is_watched && in_folder_.first == RunId::none) {  // Only a run's launchers take it up.
    unreached = names_;
    std::erase(unreached, names_[self_]);
  }
  const bool is_heeded =
      places.launchers_in(own_.run) > 0 || (is_watched && expects_launchers(places));
  folder_->show(report(), first_few(is_heeded ? silent_with_ranks(false) : unreached));
  if (!job_.named) return;
  folder_->show({.name = job_.named->command.name,
                 .waits_because = own_.run == RunId::none ? why_waiting(places) : "",
                 .number = own_.attempt});
}

std::string PlaceKeeper::describe_run() const {
  return job_.named ? fmt::format("attempt {} of run {}", own_.attempt, job_.named->command.name)
                    : "run " + run_text(own_.run);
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

std::vector<std::string> PlaceKeeper::silent_with_ranks(bool only_replaced) const {
  const Places places(roster_->heard(), nodes_, lost_after_);
  std::vector<std::string> names;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    const HostStanding& last = places.hosts()[host].standing;
    if (places.is_alive(host) || !last.has_begun || last.exit_code) continue;
    if (!only_replaced || std::ranges::count(holders_, host) == 0) names.push_back(names_[host]);
  }
  return names;
}

std::vector<std::string> PlaceKeeper::missing_hosts(const Places& places) const {
  std::vector<std::string> missing;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (!places.is_alive(host) || places.hosts()[host].standing.run != own_.run)
      missing.push_back(names_[host]);
  }
  return missing;
}

std::string PlaceKeeper::why_waiting(const Places& places) const {
  std::vector<std::string> refusing;
  for (const HostNumber host : roster_->refused_by()) {
    if (!places.is_alive(host)) refusing.push_back(names_[host]);
  }
  if (!refusing.empty()) {
    return fmt::format(
        "the command on {} answers, but has another key or version of Gridcast, or other --hosts, "
        "--standby, --port or "
        "--job-name",
        first_few(refusing));
  }
  if (own_.run != RunId::none)
    return fmt::format("no launcher of run {} answers", run_text(own_.run));
  if (const RunId earlier = places.largest_run(); earlier != RunId::none) {
    return fmt::format(
        "a run has begun without this machine, and this command founds a new one. To stand by for "
        "that run, add `--rejoin {}`",
        run_text(earlier));
  }
  const std::vector<std::string> missing = missing_hosts(places);
  if (missing.empty()) {
    for (HostNumber host = 0; host < names_.size(); ++host) {
      if (places.hosts()[host].standing.disk.fitness == Fitness::unknown)
        return fmt::format("the disk of {} has not answered yet", names_[host]);
    }
    return "the machines that have the places have not begun: they say why";
  }
  return fmt::format(
      "these machines have not come: {}. Any {} will do, if they are most of the {}. Each needs "
      "the same key, version of Gridcast, --hosts, --standby and --port",
      first_few(missing), holders_.size(), names_.size());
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
    const bool is_in_vain = own_.run == RunId::none ? !is_founder || places.failure_to_found()
                                                    : places.launchers_in(own_.run) == 0 ||
                                                          (own_.disk.fitness == Fitness::unfit &&
                                                           places.has_fit_standby(own_.run));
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

observe::StandbyReport PlaceKeeper::report() const {
  const Places places(roster_->heard(), nodes_, lost_after_);
  observe::StandbyReport report;
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (host < holders_.size() && holders_[host] != host)
      report.stand_ins[names_[host]] = names_[holders_[host]];
    if (std::ranges::count(holders_, host) > 0) continue;
    const bool is_ready = places.is_alive(host) && places.hosts()[host].standing.run == own_.run;
    (is_ready ? report.ready : report.missing).push_back(names_[host]);
  }
  return report;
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
  if (job_.named && own_.has_begun) write_end_letter();
  return code;
}

// A host that shares this one's folder reads the end there.
void PlaceKeeper::write_end_letter() {
  const Places places = look();
  const DiskReport& disk = own_.disk.report;
  NamedRun& named = *job_.named;
  if (named.state == storage::RunState::open || disk.state() != named.state ||
      places.shares_its_disk(self_))
    return;
  EndLetter letter{named.folder,
                   disk.listing.newest_run_record,
                   {},
                   {rosters_secret_.begin(), rosters_secret_.end()},
                   Roster::news_of_end(disk)};
  for (HostNumber host = 0; host < names_.size(); ++host) {
    if (!places.hosts()[host].standing.exit_code) letter.ports[names_[host]] = rosters_port_;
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
