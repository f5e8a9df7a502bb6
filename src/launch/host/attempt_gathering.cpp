#include "launch/host/attempt_gathering.hpp"

#include <fmt/format.h>

#include "launch/host/meant_run.hpp"
#include "launch/host/place_keeper.hpp"
#include "launch/host/remembered_run.hpp"
#include "launch/host/run_pause.hpp"
#include "launch/host/spoilers.hpp"
#include "observe/wording.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;
using Outcome = StartVerdict::Outcome;
using bootstrap::StopOrder;
using storage::RunState;
using Task = DiskTask::Kind;

// Every launcher that runs has been heard of by then. Until then, an old disk decides nothing.
constexpr Duration kSettling = 3s;
// To begin without a machine costs little, since it can join later.
constexpr Duration kWaitForTheRest = 8s;
// Each launcher of a live attempt touches its claim every 5 s.
constexpr Duration kSilentClaim = 10s;
constexpr std::size_t kReadTicks = 40;

bool has_read_its_disk(const LauncherStatus& status) { return status.named.disk.is_read; }

bool describes_better(const DiskReport& one, const DiskReport& other) {
  return std::tuple(one.listing.newest_run_record, one.command != 0, !one.is_provisional) >
         std::tuple(other.listing.newest_run_record, other.command != 0, !other.is_provisional);
}

// A command to go back also records the run anew on its disk. If the run has gone past the request
// (storage/going_back.hpp), that record must neither end an attempt nor reopen the run.
bool are_requests_passed(const std::vector<LauncherStatus>& statuses, std::uint64_t run) {
  storage::Stamp newest;
  storage::Stamp newest_asked;
  std::size_t asked = 0;
  for (const LauncherStatus& status : statuses) {
    const DiskReport& disk = status.named.disk;
    if (disk.listing.run != run) continue;
    newest = std::max(newest, disk.listing.newest_record);
    if (disk.requests.empty()) continue;
    newest_asked = std::max(newest_asked, disk.listing.newest_record);
    ++asked;
  }
  return newest_asked < newest && 2 * asked <= statuses.size();
}

// Standbys may have taken the places of the only machines that have the record.
std::string others_that_may_have_record(const HeldPlace& launcher) {
  return launcher.standby ? first_few(launcher.standby->may_have_record()) : "";
}

// The longest still lets a run compute within 30 s of having its machines.
Duration back_off(std::uint64_t fruitless_attempts) {
  return fruitless_attempts == 0 ? 0s
                                 : 1s * (1 << std::min<std::uint64_t>(fruitless_attempts - 1, 4));
}

}  // namespace

AttemptGathering::AttemptGathering(const HeldPlace& launcher)
    : launcher_(launcher),
      named_(*launcher.job.named),
      own_(launcher.own.named),
      disk_(launcher.disk),
      first_beats_(launcher.layout.machines.size()) {
  own_.command = checksum_of(named_.command);
  own_.early_failures = named_.early_failures;
}

// Nothing is written until some machine has shown that there is such a run.
void AttemptGathering::tend_disk(bool has_heard_of_run) {
  if (!disk_.is_idle()) return;
  own_.disk = disk_.view().report;
  const std::pair claim(own_.disk.listing.newest_claim, disk_.view().claim_touched);
  if (std::exchange(last_claim_, claim) != claim) claim_changed_at_ = elapsed();
  const bool needs_proof = has_heard_of_run && own_.disk.is_read && !own_.disk.is_writable;
  if (ticks_ < next_read_ && !(needs_proof && disk_.view().failure.empty())) return;
  next_read_ = ticks_ + kReadTicks;
  // To find a checkpoint's size takes long in a large shared folder, so that waits for a reason.
  const Task proof = named_.has_failed ? Task::prove_room : Task::prove_writable;
  launcher_.use_disk({needs_proof ? proof : Task::read});
}

AttemptGathering::Survey AttemptGathering::take_survey() {
  const std::vector<LauncherStatus>& statuses = launcher_.statuses();
  Survey survey{.present = std::vector<bool>(statuses.size())};
  std::vector<DiskReport> disks;
  disks.reserve(statuses.size());
  for (const LauncherStatus& status : statuses) disks.push_back(status.named.disk);
  survey.run = meant_run(disks);
  const PlaceKeeper* standby = launcher_.standby;
  survey.is_own_run =
      own_.disk.listing.run == survey.run ||
      (hold_no_second_run(disks) && (!standby || hold_no_second_run(standby->places().disks())));
  const bool are_passed = are_requests_passed(statuses, survey.run);
  bool all_have_come = true;
  std::uint64_t last_fruitful = 0;
  std::uint64_t early_failures = 0;
  for (std::size_t at = 0; at < statuses.size(); ++at) {
    const LauncherStatus& status = statuses[at];
    const DiskReport& disk = status.named.disk;
    all_have_come = all_have_come && disk.is_read;
    if (first_beats_[at] == 0) first_beats_[at] = status.beat;
    if (disk.listing.run != 0 && disk.listing.run != survey.run) continue;
    if (remembers_another_run(launcher_, status)) continue;
    if (describes_better(disk, survey.described) && (disk.requests.empty() || !are_passed))
      survey.described = disk;
    survey.newest_claim = std::max(survey.newest_claim, disk.listing.newest_claim);
    last_fruitful = std::max(last_fruitful, disk.last_fruitful);
    early_failures = std::max(early_failures, status.named.early_failures);
    // The others pass on the last status of a launcher that has died, too.
    survey.present[at] = launcher_.gossip.is_in_reach(at) && status.beat > first_beats_[at] &&
                         disk.is_writable && status.named.command == own_.command &&
                         identity_.agrees_with(status);
  }
  if (const std::optional<DiskReport>& end = named_.heard_end;
      end && ends_run_on(survey.described, end) && !launcher_.gossip.newest_offer()) {
    survey.described = *end;
    survey.described.is_provisional = false;  // No letter is sent before the end is recorded.
  }
  if (survey.described.command != 0 && survey.described.machines == 0)
    named_.created_as = survey.described.listing.newest_run_record.attempt.number;
  last_fruitful = std::max(last_fruitful, named_.created_as);
  survey.fruitless = early_failures;
  if (survey.newest_claim.number > last_fruitful)
    survey.fruitless = std::max(survey.fruitless, survey.newest_claim.number - last_fruitful);
  // An MPI program leaves no checkpoint here, so only its failures count against it.
  if (launcher_.job.mpi != MpiHost::none) survey.fruitless = early_failures;
  // Whether the last attempt has gained steps shows only in the next.
  if (!named_.prepare.empty()) survey.fruitless = std::min(early_failures, named_.progress.in_vain);
  survey.is_settled = all_have_come || elapsed() >= kSettling;
  return survey;
}

std::string AttemptGathering::another_command() const {
  const std::optional<storage::RunRecord>& record = disk_.view().run_record;
  std::string recorded;
  if (record && record->command != named_.command) {
    recorded = ": --job-name " + record->command.name;
    for (const auto& [setting, text] : record->command.settings) {
      if (setting != NamedRun::kLinks) recorded += fmt::format(" --{} {}", setting, text);
    }
    recorded += fmt::format(" -- {}", fmt::join(record->command.program, " "));
    if (const auto links = record->command.settings.find(NamedRun::kLinks);
        links != record->command.settings.end()) {
      recorded += fmt::format(", on {} links (see --emulate and --wiring)", links->second);
    }
  }
  return fmt::format(
      "the run was created with another command{}. To go on from its checkpoint with this one, "
      "first use `gridcast create --from-checkpoint`",
      recorded);
}

std::optional<StartVerdict> AttemptGathering::consider_offers() {
  const HeardOffer* heard = launcher_.gossip.newest_offer();
  if (!heard) return std::nullopt;
  const AttemptOffer& offer = heard->offer;
  if (const std::string why = objection_to_run(named_, offer.run); !why.empty())
    return StartVerdict{Outcome::refused, why};
  if (offer.command != own_.command) return StartVerdict{Outcome::refused, another_command()};
  if (own_.disk.listing.run != 0 && own_.disk.listing.run != offer.run)
    return StartVerdict{Outcome::refused, another_run(named_)};
  if (offer.state != RunState::open) {
    ending_ = FoundEnd{offer.run, offer.attempt, offer.state};
    return StartVerdict{.why = "the run has ended"};
  }
  if (const std::string why = identity_.refusal(offer); !why.empty())
    return StartVerdict{Outcome::refused, why};
  // A machine that was frozen may still offer it, but its ranks are gone for good.
  if (launcher_.job.mpi != MpiHost::none && offer.attempt == named_.ended_by_order)
    return std::nullopt;
  const bool is_founder = offer.founders[launcher_.layout.self] == launcher_.gossip.life();
  if (!is_founder &&
      (!offer.admits || !own_.disk.is_writable || shows_pause_of(own_.disk, offer.attempt.number)))
    return std::nullopt;
  identity_.choose_build(offer);
  launcher_.gossip.enter_attempt(offer, heard->began);
  return StartVerdict();
}

std::string AttemptGathering::objection(const Survey& survey) const {
  const bool all_have_come = std::ranges::all_of(launcher_.statuses(), has_read_its_disk);
  if (std::string why = objection_to_run(named_, survey.run); !why.empty()) return why;
  const DiskReport& described = survey.described;
  if (described.command == 0) {
    // With standbys, a place's report may be from a host that had it earlier.
    const PlaceKeeper* standby = launcher_.standby;
    if (!all_have_come || named_.has_seen_it_run ||
        (standby && !standby->places().may_have_record().empty()))
      return "";
    if (survey.run != 0) {
      return "no disk has the run's record whole" +
             (disk_.view().damage.empty() ? "" : ": " + disk_.view().damage);
    }
    return fmt::format(
        "there is no record of the run {} in {}{}. If its disks are not mounted, mount them. If it "
        "is new, use `gridcast create` first",
        named_.command.name, named_.folder.string(),
        survey.present.size() > 1 ? ", or on any other machine" : "");
  }
  if (own_.disk.listing.run != 0 && own_.disk.listing.run != survey.run) return another_run(named_);
  if (described.command != own_.command) return another_command();
  // With a shared folder, two sets of hosts would otherwise take the run from each other for ever.
  if (named_.last_attempt.number != 0 && described.machines != launcher_.facts.machines &&
      described.listing.newest_run_record.attempt > named_.last_attempt) {
    return "the run has been resumed on other machines, or created again, so it ends here";
  }
  return "";
}

// One shared disk is a majority on both sides of a cut, and with standbys both may have machines
// enough. A live attempt keeps touching its claim, so only a side with most of all machines takes
// the run from it.
std::string AttemptGathering::sign_of_a_live_attempt(const storage::DiskRecord& record) const {
  const PlaceKeeper* standby = launcher_.standby;
  const std::uint64_t attempt = disk_.view().report.listing.newest_claim.number;
  const auto is_one_disk = [](const storage::DiskSet& voters) { return voters.size() == 1; };
  if (!standby || attempt <= named_.created_as || elapsed() >= claim_changed_at_ + kSilentClaim ||
      !std::ranges::all_of(record.disk_sets, is_one_disk) || standby->places().are_most_alive()) {
    return "";
  }
  return fmt::format("attempt {} may still be using the shared folder, on machines out of reach",
                     attempt);
}

// Without its home, rank 0 goes to a spare. If only some of those lack its input, one attempt shows
// whether it goes to one of them.
std::string AttemptGathering::lack_of_input(const Survey& survey) const {
  const JobSpec& job = launcher_.job;
  if (survey.present[home_of_rank_0(job, launcher_.layout)]) return "";
  bool any_has = false;
  bool any_lacks = false;
  for (const NodeId spare : job.map.holders().spares()) {
    const std::size_t at = launcher_.layout.machine_of_node[index(spare)];
    if (!survey.present[at]) continue;
    (launcher_.statuses()[at].named.input == InputSupply::will_do ? any_has : any_lacks) = true;
  }
  if (!any_lacks || (any_has && !named_.has_lacked_input)) return "";
  return "rank 0 cannot have its standard input until its machine is back. Give every machine the "
         "same, and a spare can take its place";
}

void AttemptGathering::leave_out_spoilers(Survey& survey) const {
  const std::optional<storage::DiskRecord>& record = disk_.view().record;
  Survey rest = survey;
  rest.present = without_spoilers(launcher_, survey.present);
  if (rest.present != survey.present && record &&
      lack_of_nodes(rest.present, launcher_.job, launcher_.layout).empty() &&
      lack_of_input(rest).empty() &&
      judge_launch(launcher_, disks_of(launcher_, rest.present), *record).may_begin()) {
    survey = std::move(rest);
  }
}

// Gives what it waits for.
std::string AttemptGathering::try_to_found(Survey survey) {
  const std::optional<Duration> had_enough_since = std::exchange(has_enough_since_, std::nullopt);
  const std::optional<Duration> refused_since = std::exchange(refuses_since_, std::nullopt);
  const JobLayout& layout = launcher_.layout;
  const DiskView& view = disk_.view();
  if (!view.failure.empty()) return view.failure;
  const std::string away =
      first_few(launcher_.machines_that([&](const auto&, auto at) { return !survey.present[at]; }));
  const auto for_machines = [&](const std::string& why) {
    if (away.empty()) return why;
    if (std::string odd = identity_.differences(); !odd.empty()) return odd + "; " + why;
    return fmt::format(
        "these machines have not come, or cannot use their disks{}: {}; {}",
        launcher_.gossip.refused_by().empty() ? "" : ", or have another key or version of Gridcast",
        away, why);
  };
  if (survey.described.command == 0) {
    const std::string others = others_that_may_have_record(launcher_);
    return for_machines("none here has the run's record" +
                        (others.empty() ? "" : ", but these may: " + others));
  }
  if (const std::string lack = lack_of_nodes(survey.present, launcher_.job, layout); !lack.empty())
    return for_machines(lack);
  if (const std::string lack = lack_of_input(survey); !lack.empty()) {
    if (!std::exchange(has_told_of_input_, true)) launcher_.tell("waiting, because " + lack);
    return for_machines(lack);
  }
  // Only an attempt's founders hear that it was the last.
  const bool may_be_last =
      named_.prepare.empty()
          ? is_last_try_
          : named_.has_failed && named_.progress.in_vain + 1 >= named_.most_fruitless_attempts;
  if (!may_be_last) leave_out_spoilers(survey);

  const std::vector<storage::SeenDisk> disks = disks_of(launcher_, survey.present);
  const std::optional<std::size_t> leader = teller_among(disks, survey.run);
  if (!leader) {
    return for_machines(view.damage.empty() ? "none here can read the newest `confirmed-` file"
                                            : view.damage);
  }
  if (leader != layout.self || !view.record) {
    const std::string& lack = launcher_.statuses()[*leader].named.lack_of_disks;
    return for_machines(
        lack.empty() ? layout.machines[*leader].name + " has yet to begin an attempt" : lack);
  }
  const LaunchVerdict verdict = judge_launch(launcher_, disks, *view.record);
  own_.lack_of_disks = verdict.may_begin() ? sign_of_a_live_attempt(*view.record) : verdict.why;
  if (verdict.kind == storage::DiskVerdict::Kind::refuse) {
    // Every disk has been read again by then.
    refuses_since_ = refused_since.value_or(elapsed());
    if (elapsed() > *refuses_since_ + kSettling)
      launcher_.actions.order_stop(StopOrder::for_now(1, verdict.why + ". Nothing was changed"));
  }
  if (!own_.lack_of_disks.empty()) return for_machines(own_.lack_of_disks);
  has_enough_since_ = had_enough_since.value_or(elapsed());
  // It has waited for the rest before it gave up, or before it got its place among standbys.
  // An MPI job leaves its attempt for any machine that is lost.
  const bool follows_a_loss = named_.has_given_up || (launcher_.job.mpi != MpiHost::none &&
                                                      named_.last_attempt.number != 0);
  const bool has_waited =
      launcher_.standby || (follows_a_loss && *has_enough_since_ < kWaitForTheRest);
  const Duration wait = has_waited ? kSettling : kWaitForTheRest;
  if (!away.empty() && elapsed() < *has_enough_since_ + wait)
    return for_machines("the next attempt will soon begin without them");
  if (const Duration pause = back_off(survey.fruitless); pause > 0s) {
    std::string why = fmt::format("it backs off for {} s, after {} in vain", pause / 1s,
                                  observe::counted(survey.fruitless, "attempt"));
    if (!std::exchange(has_told_of_back_off_, true)) launcher_.tell("waiting, because " + why);
    if (launcher_.now < backs_off_until_) return why;
  }
  offer_attempt(survey, verdict, *view.record);
  return "";
}

void AttemptGathering::offer_attempt(const Survey& survey, const LaunchVerdict& verdict,
                                     const storage::DiskRecord& newest) {
  const std::vector<bool>& founders = survey.present;
  AttemptOffer offer{.run = survey.run,
                     .command = own_.command,
                     .identity = launcher_.own.identity,
                     .attempt = {survey.newest_claim.number + 1, launcher_.facts.nonce},
                     .lost_disks = named_.lost_disks,
                     .goes_back = verdict.gone_back.has_value(),
                     .checkpoint = verdict.gone_back.value_or(newest).checkpoint,
                     .seats = verdict.moves};
  if (!verdict.change.steps.empty() || offer.goes_back || (!newest.checkpoint && !offer.lost_disks))
    offer.record = verdict.gone_back.value_or(newest);
  for (std::size_t at = 0; at < founders.size(); ++at)
    offer.founders.push_back(founders[at] ? launcher_.statuses()[at].life : 0);
  identity_.choose_build(offer);
  launcher_.gossip.enter_attempt(offer, launcher_.now);
}

// A live attempt settles a provisional finish. Otherwise it is written under the newest claim,
// since a disk that has that claim takes nothing older.
std::optional<AttemptGathering::FoundEnd> AttemptGathering::end_shown_by(
    const Survey& survey) const {
  const DiskReport& disk = survey.described;
  if (!disk.is_provisional || named_.lost_disks)
    return FoundEnd{survey.run, disk.listing.newest_run_record.attempt, disk.state()};
  if (launcher_.gossip.newest_offer()) return std::nullopt;
  return FoundEnd{survey.run, survey.newest_claim, disk.state(), /*is_recorded=*/false};
}

StartVerdict AttemptGathering::seek() {
  ++ticks_;
  identity_.tick();
  own_.had_no_input =
      launcher_.own.input.state == InputFacts::State::empty || launcher_.facts.has_no_input;
  own_.own_input = launcher_.facts.own_input;
  const Survey survey = take_survey();
  backs_off_until_ = named_.last_change + back_off(survey.fruitless);
  tend_disk(survey.described.command == own_.command || launcher_.gossip.newest_offer());
  // A machine that is away may have what the restore has lacked, so it gets one attempt more.
  const bool is_exhausted = named_.has_failed && named_.prepare.empty() &&
                            survey.fruitless >= named_.most_fruitless_attempts;
  is_last_try_ = is_exhausted && std::ranges::all_of(launcher_.statuses(), has_read_its_disk);
  if (const std::optional<StartVerdict> verdict = consider_offers()) return *verdict;
  if (const std::string why = objection(survey); !why.empty()) {
    if (!survey.is_settled) return {Outcome::waiting, why};
    named_.was_refused_for_no_record = survey.described.command == 0;
    return {Outcome::refused, why};
  }
  if (survey.described.state() != RunState::open) {
    if (!survey.is_own_run) {
      return wait_because(
          "this machine's folder shows no run, and the one that has ended on others may be an "
          "earlier one. All machines must come, and their folders hold one run");
    }
    if (survey.is_settled) ending_ = end_shown_by(survey);
    return {.why = "the run has ended"};
  }
  if (const std::string why = identity_.refusal(); !why.empty()) return {Outcome::refused, why};
  // If an attempt has begun without this machine since, the others will try once more with it.
  if (is_last_try_ && named_.has_tried_with_all && named_.last_attempt >= survey.newest_claim) {
    return {Outcome::given_up, fmt::format("{} in a row have failed (see --attempts)",
                                           observe::counted(survey.fruitless, "attempt"))};
  }
  return wait_because(is_exhausted && launcher_.is_impatient()
                          ? "attempts keep failing without the machines that are away"
                          : try_to_found(survey));
}

StartVerdict AttemptGathering::wait_because(const std::string& why) const {
  const Duration patience = launcher_.job.cluster.patience;
  if (!why.empty() && launcher_.is_impatient() && elapsed() >= patience &&
      launcher_.now >= backs_off_until_ + patience) {
    launcher_.actions.order_stop(StopOrder::for_now(
        StopOrder::kUnavailable, "no attempt could begin within --patience: " + why));
  }
  return {.why = why};
}

// On a shared folder, a machine that runs no `resume` may give one between the offer and the
// claims.
bool AttemptGathering::has_missed_a_request(const std::vector<bool>& claimed) const {
  const std::vector<storage::SeenDisk> disks = disks_of(launcher_, claimed);
  const auto differs = [&](const storage::SeenDisk& disk) {
    return disk.reach == storage::Reach::here &&
           std::ranges::any_of(disk.requests, [this](const storage::BackRequest& request) {
             return request.checkpoint != launcher_.gossip.offer().value().checkpoint;
           });
  };
  return std::ranges::any_of(disks, differs) &&
         storage::requests_stand(disks, disk_.view().record.value());
}

// Returns whether this machine has done its share. The stamps' calls are 0 to 2, and ranks make
// more calls than that before their first record.
bool AttemptGathering::change_voters(const std::vector<bool>& claimed) {
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  if (!offer.record || launcher_.gossip.came_back()) return true;
  if (!change_) {
    const std::vector<bool> founders(offer.founders.begin(), offer.founders.end());
    for (std::size_t at = 0; at < claimed.size(); ++at) {
      if (founders[at] && !claimed[at]) return false;
    }
    change_ = judge_disks(disks_of(launcher_, founders), offer.record,
                          {offer.run, offer.record->ranks, offer.record->layout, offer.lost_disks})
                  .change;
    if (offer.goes_back && change_->steps.empty()) {
      std::set<storage::DiskName> writers;
      for (std::size_t at = 0; at < founders.size(); ++at) {
        if (founders[at]) writers.insert(launcher_.statuses()[at].named.disk.listing.disk);
      }
      change_ = {{writers.begin(), writers.end()}, {offer.record->disk_sets}};
    }
  }
  if (!std::ranges::binary_search(change_->writers, own_.disk.listing.disk)) return true;
  own_.records_written = records_begun_;
  if (records_begun_ == change_->steps.size()) return true;
  std::set<storage::DiskName> ready;
  for (const LauncherStatus& status : launcher_.statuses()) {
    if (status.named.records_written >= records_begun_)
      ready.insert(status.named.disk.listing.disk);
  }
  if (!std::ranges::includes(ready, change_->writers)) return false;
  storage::DiskRecord next = *offer.record;
  next.stamp = {.attempt = offer.attempt, .call = records_begun_};
  next.disk_sets = change_->steps[records_begun_++];
  launcher_.use_disk({.kind = Task::record_voters,
                      .record = next,
                      .disk = disk_.view().report.listing.disk,
                      .goes_back = offer.goes_back});
  return false;
}

StartVerdict AttemptGathering::claim() {
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  StartVerdict waiting{.why = fmt::format("attempt {} is being claimed", offer.attempt.number)};
  if (!disk_.is_idle()) return waiting;
  if (step_ == Step::seeking) {
    launcher_.use_disk({Task::claim, {offer.run, {offer.attempt}}});
    named_.has_tried_with_all = is_last_try_ || std::ranges::count(offer.founders, 0) == 0;
    step_ = Step::claiming;
    return waiting;
  }
  // The report stays as it was after the claim, since others may yet judge by it.
  if (step_ == Step::claiming) own_.disk = disk_.view().report;
  if (!disk_.view().failure.empty()) return {Outcome::given_up, disk_.view().failure};
  if (step_ == Step::recording) {
    note_start();
    return {Outcome::begun};
  }
  step_ = std::max(step_, Step::claimed);
  own_.has_claimed = true;

  std::vector<bool> claimed;
  DiskReport described;
  const bool are_passed = are_requests_passed(launcher_.statuses(), offer.run);
  for (const LauncherStatus& status : launcher_.statuses()) {
    own_.is_won = own_.is_won || status.named.is_won;
    claimed.push_back(status.named.has_claimed);
    const DiskReport& disk = status.named.disk;
    if (claimed.back() && describes_better(disk, described) &&
        (disk.requests.empty() || !are_passed)) {
      described = disk;
    }
  }
  if (!launcher_.gossip.came_back() && find_pause(launcher_)) return waiting;
  if (!own_.is_won &&
      !lack_of_majority(launcher_, claimed, offer.lost_disks, /*is_live=*/false).empty())
    return waiting;
  if (!own_.is_won && (described.command != own_.command || described.state() != RunState::open))
    return waiting;
  if (!own_.is_won && has_missed_a_request(claimed))
    return {Outcome::given_up, "the run has been asked to go back meanwhile"};
  own_.is_won = true;
  if (!change_voters(claimed)) return waiting;
  launcher_.record(offer.run, offer.attempt, RunState::open);
  step_ = Step::recording;
  return waiting;
}

void AttemptGathering::note_start() const {
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  const std::vector<bool> founders(offer.founders.begin(), offer.founders.end());
  const bootstrap::AttemptNote note{
      .name = named_.command.name,
      .run = offer.run,
      .number = offer.attempt.number,
      .nonce = offer.attempt.nonce,
      .lost_disks = offer.lost_disks,
      .absent = nodes_outside(founders, launcher_.job, launcher_.layout)};
  launcher_.actions.note_start(note, offer.seats);
  for (const LauncherStatus& status : launcher_.statuses()) {
    if (status.named.disk.listing.newest_record > named_.record_at_request)
      named_.record_at_request.reset();
    if (status.named.disk.brief.run == offer.run && status.named.disk.brief.checkpoint)
      named_.has_checkpoint = true;
  }
  named_.has_seen_it_run = true;
  named_.last_run = offer.run;
  named_.last_attempt = offer.attempt;
  named_.newest_attempt_followed = offer.attempt.number;
  named_.last_change = launcher_.now;
  const auto absent = launcher_.machines_that([&](const auto&, auto at) { return !founders[at]; });
  const std::string which = fmt::format("attempt {} of run {}", note.number, note.name);
  launcher_.tell(!launcher_.is_founder() ? "this machine joins " + which
                 : absent.empty()        ? which + " begins"
                                         : which + " begins without " + first_few(absent));
  if (offer.goes_back && launcher_.is_founder()) {
    launcher_.tell("it goes back to " + storage::checkpoint_name(offer.checkpoint.value()));
  }
  if (const std::string news = own_.disk.void_requests(offer.checkpoint); !news.empty())
    launcher_.tell(news);
}

}  // namespace gridcast::launch
