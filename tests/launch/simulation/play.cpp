#include "play.hpp"

#include <fmt/format.h>

#include <ranges>

#include "resume.hpp"

namespace gridcast::launch::simulation {
namespace {

using namespace std::chrono_literals;
using bootstrap::StopOrder;
using storage::RunState;

constexpr Duration kPatience = 1min;

// Each machine runs `resume` when it starts, and again after a failure, as under the systemd unit.
class Play {
 public:
  explicit Play(const Scene& scene)
      : site_(scene), machines_(scene.machines()), mail_(scene.machines()) {
    site_.on_state = [this](std::size_t at, HostState state) {
      if (state == HostState::closing || (state == HostState::telling && mail_[at].ends.empty()))
        mail_[at].ends = ends_on_disks();
      if (next_ < events_.size() && events_[next_].when == state && !std::exchange(is_due_, true))
        strike_soon();
    };
  }

  Played run() {
    for (std::size_t at = 0; at < machines_.size(); ++at) resume(at);
    await_next_event();
    // An event whose state never comes is the last.
    const auto is_calm = [this] { return !is_due_ && passing_ == 0; };
    while (!world_.run(kPatience, [&] {
      return is_calm() && (next_ == events_.size() || have_all_exited());
    }) && !is_calm()) {
    }
    next_ = events_.size();
    await_end();
    await_those_that_were_away();
    finish_run();
    for (Machine& machine : machines_) machine = {};
    return {world_.complaints, world_.story, world_.tally};
  }

 private:
  struct Machine {
    std::unique_ptr<Resume> command;
    std::optional<int> exit_code;
    bool restarts_soon = false;
    std::shared_ptr<EndLetter> letter;  // While its messenger runs.
  };

  struct Mail {  // It outlives a reboot.
    bool has_had_letter = false;
    bool has_told_the_end = false;
    std::optional<Time> lost_at;       // When the machine, its disk or its `resume` last went down.
    std::vector<storage::Stamp> ends;  // On each machine's disk, as this one began to part.
  };

  void resume(std::size_t at) {
    if (machines_[at].command || world_.is_down(at) || world_.has(at, Blow::shut_down)) return;
    machines_[at].exit_code.reset();
    machines_[at].restarts_soon = false;
    machines_[at].command =
        std::make_unique<Resume>(site_, at, std::bind_front(&Play::note_exit, this, at));
  }

  void note_exit(std::size_t at, int code, const std::optional<EndLetter>& letter) {
    Machine& machine = machines_[at];
    machine.command.reset();
    if (code < 0) return resume(at);
    world_.tell(at, fmt::format("exits with {}", code));
    site_.promises.note_exit(at, code);
    machine.exit_code = code;
    if (code == 0 || code == StopOrder::kStopped) mail_[at].has_told_the_end = true;
    first_exit_at_ = std::min(first_exit_at_, world_.now());
    if (letter && is_needless(at, *letter)) world_.complain("a messenger was left with no fault");
    if (letter) deliver(at, machine.letter = std::make_shared<EndLetter>(*letter));
    mail_[at].ends.clear();
    machine.restarts_soon = code == StopOrder::kUnavailable;
    if (machine.restarts_soon) mail_[at].lost_at = world_.now();
    world_.after(10s, [this, at] { machines_[at].restarts_soon ? resume(at) : void(); });
  }

  std::vector<storage::Stamp> ends_on_disks() const {
    std::vector<storage::Stamp> ends(machines_.size());
    for (std::size_t at = 0; at < ends.size(); ++at) {
      const DiskReport disk = site_.folders.mounted_on(at).report(false);
      if (!disk.is_provisional) ends[at] = disk.listing.newest_run_record;
    }
    return ends;
  }

  // A stop that meets the start or the finish may leave a disk without the end as others part. Only
  // such a disk's machine may get a letter.
  bool is_needless(std::size_t from, const EndLetter& letter) const {
    const auto is_an_order = [](const TimedBlow& it) { return it.blow >= Blow::stop; };
    if (events_.size() > 1 || !std::ranges::all_of(events_, is_an_order)) return false;
    const auto had_the_end = [&](const std::string& host) {
      return mail_[from].ends.at(machine_named(host)) == letter.disk.listing.newest_run_record;
    };
    return events_.empty() || was_asked_mid_run_ ||
           std::ranges::any_of(letter.ports | std::views::keys, had_the_end);
  }

  void deliver(std::size_t at, const std::weak_ptr<EndLetter>& weak) {
    const std::shared_ptr<EndLetter> letter = weak.lock();
    if (!letter) return;
    for (const auto& [host, port] : letter->ports) {
      const auto next = [message = std::optional(HostGossip::news_of_end(letter->disk))](
                            Time) mutable { return std::exchange(message, std::nullopt); };
      const auto call =
          site_.wires.call(at, {machine_named(host), port}, {[](auto, auto) {}, next});
      call->finish();
      world_.after(2s, [this, call, letter, name = host] {
        if (call->proven()) mail_[machine_named(name)].has_had_letter = true;
        letter->note_call(name, call->proven() && !call->open());
        call->close();
      });
    }
    if (!letter->ports.empty()) world_.after(4s, [=, this] { deliver(at, weak); });
  }

  void await_next_event() {
    is_due_ = next_ < events_.size() && !events_[next_].when;
    if (is_due_) strike_soon();
  }

  void strike_soon() {
    world_.after(events_[next_].delay, [this] {
      strike(events_[next_++]);
      await_next_event();
    });
  }

  void strike(const TimedBlow& event) {
    const std::string what =
        fmt::format("{} h{}", name_of(event.blow), fmt::join(event.machines, ",h"));
    world_.tell(what);
    ++world_.tally[fmt::format("blows: {}", name_of(event.blow))];
    if (event.blow < Blow::replace_disk) world_.begin(event);
    const bool was_calm = passing_ == 0 && world_.now() > world_.changed_at + 20s;
    world_.changed_at = world_.now();
    asked_.reset();
    const Duration age = world_.now() - began_;
    was_asked_mid_run_ = event.blow >= Blow::stop && age > 4s && age < world_.scene.work;
    for (const std::size_t at : event.machines) {
      Machine& machine = machines_[at];
      site_.promises.note_blow(event.blow, at);
      if (event.blow <= Blow::shut_down || event.blow == Blow::break_disk)
        mail_[at].lost_at = world_.now();
      if (event.blow == Blow::replace_disk) site_.folders.replace(at);
      if (event.blow == Blow::reboot) machine = {};
      if (event.blow == Blow::shut_down) machine.letter.reset();
      if (machine.command) machine.command->strike(event.blow);
      if (machine.command && event.blow >= Blow::stop && was_calm && first_exit_at_ == kNever &&
          site_.ranks.computed_at() > world_.now() - 1s)
        asked_ = event.blow;
    }
    if (!event.lasts) return;
    ++passing_;
    world_.after(*event.lasts, [this, &event, what] {
      world_.tell(what + " is over");
      world_.end(event);
      --passing_;
      world_.changed_at = world_.now();
      site_.wires.release_what_waits();
      if (event.blow > Blow::shut_down) return;
      for (const std::size_t at : event.machines) resume(at);
    });
  }

  // Only all machines together can tell one with an empty folder that the run which has ended is
  // its own.
  bool may_wait_for_ever(std::size_t at) const {
    return world_.is_any_gone() && site_.folders.mounted_on(at).run == 0 &&
           site_.promises.recorded_state() != RunState::open;
  }

  template <class Test>
  bool do_all(Test test) const {
    for (std::size_t at = 0; at < machines_.size(); ++at) {
      if (!world_.is_gone(at) && !test(machines_[at]) && !may_wait_for_ever(at)) return false;
    }
    return true;
  }

  bool have_all_exited() const {
    return do_all([](const Machine& it) { return it.exit_code && !it.restarts_soon; });
  }

  // Returns false if the run has stood still for too long.
  bool run_until_all_have_exited(Duration patience) {
    const Time began = world_.now();
    const auto stands_still = [&] {
      return world_.now() > std::max(began, site_.ranks.computed_at()) + patience;
    };
    world_.run(world_.scene.work + 3 * kPatience,
               [&] { return have_all_exited() || stands_still(); });
    return have_all_exited();
  }

  void await_end() {
    // Hosts may rightly wait for those that have exited. Only a scene waits to see them end.
    const bool may_wait = first_exit_at_ < world_.changed_at + 20s && world_.scene.expected.empty();
    const bool has_ended = run_until_all_have_exited(may_wait ? 10s : kPatience);
    const auto exits_with = [this](int code) {
      return do_all([=](const Machine& it) { return it.exit_code == code || it.exit_code == 0; });
    };
    if (site_.promises.is_beyond_repair()) return;
    // If it meets the finish, the disks may be divided between the two, until the next `resume`.
    const bool is_settled =
        site_.promises.recorded_state() != RunState::open || site_.promises.has_finished();
    if (asked_ == Blow::stop && !(exits_with(StopOrder::kStopped) && is_settled))
      world_.complain("a stop did not end the run for good");
    if (asked_ && site_.ranks.computed_at() > world_.changed_at + 4s)
      world_.complain("the run went on after it was asked to stop");
    if (asked_ > Blow::stop && !exits_with(StopOrder::kSaved))
      world_.complain("the run did not stop at a checkpoint");
    if (!has_ended && first_exit_at_ == kNever && !may_wait)
      world_.complain("the run stood still with no fault");
    if (!has_ended && first_exit_at_ != kNever && first_exit_at_ > world_.changed_at + 20s)
      world_.complain("a host did not end with the others");
  }

  // A messenger dies with its machine or its disk, and a letter with the process that has had it.
  void await_those_that_were_away() {
    const RunState state = site_.promises.recorded_state();
    const int code = state == RunState::finished ? 0 : StopOrder::kStopped;
    const auto has_told = [=](const Machine& it) { return it.exit_code == code; };
    const auto has_lost = [this](std::size_t at) {
      return mail_[at].lost_at > site_.ranks.computed_at() - 3s;
    };
    const auto places = std::views::iota(std::size_t{0}, machines_.size());
    const auto first_hand = std::ranges::find_if(places, [&](std::size_t at) {
      return has_told(machines_[at]) && !has_lost(at) && !mail_[at].has_had_letter;
    });
    if (state == RunState::open || first_hand == places.end()) return;
    const std::size_t teller = *first_hand;
    run_until_all_have_exited(kPatience);
    const storage::AttemptId ended_in =
        site_.folders.mounted_on(teller).report(false).listing.newest_run_record.attempt;
    for (std::size_t at = 0; at < machines_.size(); ++at) {
      const Folder& own = site_.folders.mounted_on(at);
      const bool has_no_messenger = world_.scene.shares_folder && own.report(false).is_provisional;
      const bool has_forgotten =
          (mail_[at].has_had_letter || mail_[at].has_told_the_end) && has_lost(at);
      if (machines_[at].command && own.run_record && own.claim <= ended_in && !has_no_messenger &&
          !has_forgotten)
        world_.complain("a host that was away never heard of the end");
    }
  }

  void finish_run() {
    if (!world_.complaints.empty() || site_.promises.is_beyond_repair()) return;
    const RunState before = site_.promises.recorded_state();
    // A stop may still be waiting in a host, and end the first try.
    for (int tries = 0; tries < 3; ++tries) {
      world_.tell("the operator resumes the run");
      for (std::size_t at = 0; at < machines_.size(); ++at) resume(at);
      if (!run_until_all_have_exited(kPatience)) continue;
      const RunState state = site_.promises.recorded_state();
      const int code = state == RunState::finished ? 0 : StopOrder::kStopped;
      if (before != RunState::open && state == RunState::open) break;
      if (state != RunState::open &&
          do_all([=](const Machine& it) { return it.exit_code == code; }))
        return;
    }
    world_.complain("the next `resume` did not bring the run to its end");
  }

  Site site_;
  World& world_ = site_.world;
  const std::vector<TimedBlow>& events_ = world_.scene.events;
  std::vector<Machine> machines_;
  std::vector<Mail> mail_;
  std::size_t next_ = 0;  // Of the events,
  bool is_due_ = false;   // and whether its time is set.
  int passing_ = 0;       // Blows that last now, but not for ever.
  const Time began_ = world_.now();
  bool was_asked_mid_run_ = false;  // To stop, by the last blow.
  Time first_exit_at_ = kNever;
  std::optional<Blow> asked_;  // The last blow, if it asked a healthy run to stop.
};

}  // namespace

Played play(const Scene& scene) {
  Played played = Play(scene).run();
  const auto has = [](const std::string& words) {
    return [&words](const std::string& line) { return line.find(words) != std::string::npos; };
  };
  auto line = played.story.begin();
  for (const std::string& words : scene.expected) {
    line = std::find_if(line, played.story.end(), has(words));
    if (line == played.story.end()) played.complaints.push_back("the story lacks: " + words);
  }
  for (const std::string& words : scene.never) {
    if (std::ranges::any_of(played.story, has(words)))
      played.complaints.push_back("the story has: " + words);
  }
  return played;
}

}  // namespace gridcast::launch::simulation
