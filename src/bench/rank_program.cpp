#include "bench/rank_program.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "bench/delay_gauge.hpp"
#include "bench/gauges.hpp"
#include "bench/team.hpp"

namespace gridcast::bench {
namespace {

constexpr auto kSignOfLife = std::chrono::seconds(10);

// One call of a part, on this rank.
struct Turn {
  std::int32_t index = 0;  // Among the part's cues.
  Cue cue;
  Exercise exercise;
  std::optional<Team::Settled> success;
};

// Gives every turn its buffers, and returns their size.
std::size_t furnish(std::vector<Turn>& turns, Surroundings& surroundings) {
  std::map<Store*, std::vector<std::size_t>> sizes;
  for (const Turn& turn : turns) {
    std::vector<std::size_t>& of_store = sizes[&surroundings.store(turn.cue.step)];
    for (const std::size_t size : turn.exercise.sizes()) of_store.push_back(size);
  }
  for (const auto& [store, coming] : sizes) store->recycle(coming);
  surroundings.compute_untimed([&] {
    for (Turn& turn : turns) turn.exercise.furnish();
  });
  std::size_t bytes = 0;
  for (const auto& [store, coming] : sizes) bytes += store->bytes_taken();
  return bytes;
}

// Touches the buffers before joining, since the others wait for a rank that comes in midway.
void warm_up(const Script& script, Surroundings& surroundings) {
  std::vector<Turn> turns;
  for (const Cue& cue : script.part(0).cues(0)) {
    const Step& step = script.steps[cue.step];
    if (step.bytes() < Store::kHugePage / 2) continue;
    const Group group = group_of(surroundings.rank(), surroundings.grid(), step.over);
    const Members all = std::make_shared<std::vector<Rank>>(group.all_but({}));
    turns.push_back({0, cue,
                     Exercise(script, cue, group, group.rank_of(surroundings.rank()),
                              surroundings.store(cue.step), all)});
  }
  furnish(turns, surroundings);
}

// A rank's time in the job, from one admission to the end or to an eviction.
class Stay {
 public:
  Stay(const Script& script, Surroundings& surroundings, Gauges& gauges, Communicator world)
      : script_(script),
        surroundings_(surroundings),
        gauges_(gauges),
        diary_(surroundings.rank(), gauges.admitted(world.statistics()), history_writer()) {
    teams_.emplace(Over::all, Team(std::move(world), Over::all, diary_));
  }

  // False if the node was evicted.
  bool play() {
    try {
      const bool job_goes_on = open(Over::rows) && open(Over::columns);
      for (; job_goes_on && number_ < script_.length(); ++number_) play_part();
      diary_.ended();
      return true;
    } catch (const Evicted&) {
      // What it was told before the eviction still counts, but its times do not.
      tally_.steps.clear();
      tally_.timings.clear();
      judge_and_report({});
      diary_.ended();
      return false;
    }
  }

 private:
  Team& world() { return teams_.at(Over::all); }
  Team& team_for(const Cue& cue) { return teams_.at(script_.steps[cue.step].over); }

  Diary::Write history_writer() {
    if (!script_.keeps_history) return nullptr;
    return [this](std::string lines) { surroundings_.send({.history = std::move(lines)}); };
  }

  // False if the others have already closed the communicator, as they do at the end.
  bool open(Over over) {
    if (!script_.uses(over)) return true;
    Communicator& parent = world().communicator();
    const std::string_view name = name_in(kOverNames, over);
    std::optional<Communicator> made;
    const auto split = [&] {
      Split result = over == Over::rows ? parent.split_rows(name) : parent.split_columns(name);
      made = std::move(result.communicator);
      return result.outcome;
    };
    if (world().next_is_due()) {
      while (!world().attempt({Collective::split}, split, Return::kOpening, tally_).outcome)
        continue;
    } else {
      made = parent.reopen(name);
    }
    if (made) teams_.emplace(over, Team(*made, over, diary_));
    return made.has_value();
  }

  void play_part() {
    const bool opens = world().next_is_due();
    const std::vector<Cue> cues = script_.part(number_).cues(script_.timestep(number_));
    std::vector<std::int32_t> due = due_among(cues, opens);
    if (!world().next_is_due()) return pass_over(cues, due);
    for (auto& [over, team] : teams_) team.pay_what_is_owed();

    for (const std::int32_t index : due) add_turn(index, cues[index]);
    const std::size_t buffer_bytes = furnish(turns_, surroundings_);
    if (opens) world().barrier(Return::kOpening, tally_);
    run_timed(opens);
    // Checking starts only once nobody is being timed, since ranks share cores.
    world().barrier(Return::kClosing, tally_);
    tally_.closers = world().members()->size();
    tally_.closed = 1;
    judge_and_report(read_gauges(buffer_bytes));
  }

  // The cues that this rank must play: all of them, unless it came in midway.
  std::vector<std::int32_t> due_among(const std::vector<Cue>& cues, bool opens) {
    std::vector<std::int32_t> due;
    for (std::int32_t index = 0; index < std::ssize(cues); ++index) {
      const Step& step = script_.steps[cues[index].step];
      if (step.calls_library() ? team_for(cues[index]).next_is_due() : opens || !due.empty()) {
        due.push_back(index);
      } else if (step.calls_library() && step.over == Over::all) {
        pass_over(cues, due);
      }
    }
    return due;
  }

  // For cues that seemed due, although the world has got beyond them.
  void pass_over(const std::vector<Cue>& cues, std::vector<std::int32_t>& due) {
    for (const std::int32_t index : due) {
      if (script_.steps[cues[index].step].calls_library()) team_for(cues[index]).owe_a_call();
    }
    due.clear();
  }

  void add_turn(std::int32_t index, const Cue& cue) {
    Team& team = team_for(cue);
    turns_.push_back({index, cue,
                      Exercise(script_, cue, team.group(), team.communicator().rank(),
                               surroundings_.store(cue.step), team.members())});
  }

  bool hosts_node() const {
    return surroundings_.rank() % surroundings_.grid().ranks_per_node == 0;
  }

  Statistics delay_statistics() {
    if (hosts_node()) return world().communicator().statistics();
    return {.pauses = surroundings_.pauses()};
  }

  DelayGauge::Reading read_delays() {
    return {surroundings_.now(), surroundings_.cpu_time(), surroundings_.run_queue_wait(),
            delay_statistics()};
  }

  void run_timed(bool opens) {
    std::optional<DelayGauge> gauge;
    if (script_.measures_delays)
      gauge.emplace(surroundings_.rank(), surroundings_.grid(), read_delays());
    const Time start = surroundings_.now();
    const Duration cpu_at_start = surroundings_.cpu_time();
    if (opens) announce(start);
    Time last = start;
    std::uint32_t step = turns_.empty() ? 0 : turns_.front().cue.step;
    for (Turn& turn : turns_) {
      if (gauge && turn.cue.step != step) gauge->step_ended(step, delay_statistics());
      step = turn.cue.step;
      take(turn);
      const Time now = surroundings_.now();
      tally_.steps[turn.cue.step].slowest += now - std::exchange(last, now);
      if (now - last_report_ > kSignOfLife) send({});
    }
    tally_.counters.cpu = surroundings_.cpu_time() - cpu_at_start;
    tally_.timings[0].timed = {opens ? start : kNever, last};
    if (gauge) tally_.delays = gauge->finish(step, read_delays());
  }

  void announce(Time start) {
    const std::uint32_t timestep = script_.timestep(number_);
    if (number_ % script_.parts.size() != 0) return;
    if (std::ranges::binary_search(script_.announced, timestep)) {
      send({.began = {{timestep, start}}});
    }
  }

  void take(Turn& turn) {
    const Step& step = script_.steps[turn.cue.step];
    Team& team = team_for(turn.cue);
    Exercise& exercise = turn.exercise;
    if (!exercise.untouched()) ++tally_.counters.order_violations;
    if (!step.calls_library()) return surroundings_.sleep(step.time);
    Duration computed{};
    while (!turn.success) {
      if (exercise.members() != team.members()) exercise.recast(team.members());
      // If the slowest rank dies, another takes on its work.
      if (const Duration due = exercise.compute_time(); due > computed) {
        surroundings_.sleep(due - computed);
        computed = due;
      }
      const Call call = exercise.call();
      const auto make = [&] { return surroundings_.run(team.communicator(), call); };
      const Team::Settled settled = team.attempt(call, make, turn.index, tally_);
      if (settled.outcome) {
        exercise.note_success();
        turn.success = {Outcome(), settled.noted, settled.place_in_diary};
        tally_.steps[turn.cue.step].algorithm = settled.outcome.algorithm();
      } else if (const std::optional<bool> zeroed = exercise.note_failure()) {
        diary_.found_zeroed(settled.place_in_diary, *zeroed);
        if (!*zeroed) ++tally_.counters.partial_outputs;
      }
    }
  }

  Loads read_gauges(std::size_t buffer_bytes) {
    const Rank rank = surroundings_.rank();
    const int ranks_per_node = surroundings_.grid().ranks_per_node;
    Loads loads{.memory = {{rank, {surroundings_.peak_resident_bytes(), buffer_bytes}}}};
    if (hosts_node()) {
      gauges_.read(world().communicator().statistics(), node_id(rank / ranks_per_node), tally_,
                   loads);
    }
    return loads;
  }

  void judge() {
    for (const Turn& turn : turns_) {
      if (!turn.success) continue;
      const Exercise::Verdict verdict = turn.exercise.judge();
      if (!verdict.right) ++tally_.counters.wrong_results;
      turn.success->noted->shared_digest = verdict.shared_digest;
      turn.success->noted->own_digests = verdict.own_digest;
      diary_.judged(turn.success->place_in_diary, verdict);
    }
  }

  void judge_and_report(Loads loads) {
    surroundings_.compute_untimed([this] { judge(); });
    turns_.clear();
    diary_.flush();
    Report report{.loads = std::move(loads)};
    report.parts.emplace(number_, std::exchange(tally_, {}));
    send(std::move(report));
  }

  void send(Report report) {
    surroundings_.send(std::move(report));
    last_report_ = surroundings_.now();
  }

  const Script& script_;
  Surroundings& surroundings_;
  Gauges& gauges_;
  Diary diary_;
  std::map<Over, Team> teams_;
  PartNumber number_ = 0;
  std::vector<Turn> turns_;
  PartTally tally_;
  Time last_report_ = surroundings_.now();
};

}  // namespace

void run_rank(const Script& script, Surroundings& surroundings) {
  const Rank rank = surroundings.rank();
  try {
    warm_up(script, surroundings);
    Gauges gauges;
    Communicator world = surroundings.join();
    while (!Stay(script, surroundings, gauges, world).play()) world = world.rejoin();
  } catch (const JoinError& error) {
    surroundings.send({.notices = {fmt::format("rank {} could not join: {}", rank, error.what())}});
  } catch (const std::exception& error) {
    surroundings.send({.problems = {fmt::format("rank {}: {}", rank, error.what())}});
  }
}

}  // namespace gridcast::bench
