#include "bench/rank/rank_program.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "bench/rank/communicator.hpp"
#include "bench/rank/delay_gauge.hpp"
#include "bench/rank/gauges.hpp"
#include "bench/rank/model_state.hpp"
#include "bench/rank/shared_store.hpp"

namespace gridcast::bench {
namespace {

constexpr auto kSignOfLife = std::chrono::seconds(10);
// Each going back begins a new range of numbers. A replay does not.
constexpr Sequence kNumbersOfAnEra = 1'000'000'000'000;

struct Stopped {};  // At a checkpoint.

// One call of a part, on this rank.
struct Turn {
  std::int32_t index = 0;  // Among the part's cues.
  workload::CallIndex call_index;
  CallFixture fixture;
  std::optional<BenchCommunicator::Settled> success;
};

// Frees the buffers that these turns will not need, and returns their stores.
std::vector<Store*> recycle(const std::vector<Turn>& turns) {
  std::map<Store*, std::vector<std::size_t>> sizes;
  for (const Turn& turn : turns) {
    std::vector<std::size_t>& of_store = sizes[&turn.fixture.store()];
    for (const std::size_t size : turn.fixture.sizes()) of_store.push_back(size);
  }
  std::vector<Store*> stores;
  for (const auto& [store, coming] : sizes) stores.emplace_back(store)->recycle(coming);
  return stores;
}

// Gives every turn its buffers, and returns their size.
std::size_t furnish(std::vector<Turn>& turns, RankEnvironment& environment) {
  const std::vector<Store*> stores = recycle(turns);
  environment.compute_untimed([&] {
    for (Turn& turn : turns) turn.fixture.furnish();
  });
  std::size_t bytes = 0;
  for (const Store* store : stores) bytes += store->bytes_taken();
  return bytes;
}

// Touches the buffers before joining, since the others wait for a rank that comes in midway.
void warm_up(const workload::Script& script, RankEnvironment& environment) {
  if (script.shared_buffers) return;  // Only a rank that has joined can ask for those.
  const RankTable ranks = environment.ranks();
  const Rank rank = ranks.rank_of(environment.process()).value_or(ranks.size() - 1);
  std::vector<Turn> turns;
  for (const workload::CallIndex& call_index : script.part(0).call_indices(0)) {
    const workload::WorkloadStep& step = script.steps[call_index.step];
    if (step.bytes() < Store::kHugePage / 2) continue;
    const auto group = workload::RankGroup::holding(rank, ranks, step.over);
    const SharedMembers all = std::make_shared<std::vector<Rank>>(group.all_but({}));
    turns.push_back({0, call_index,
                     CallFixture(script, call_index, group, group.rank_of(rank),
                                 environment.store(call_index.step), all)});
  }
  furnish(turns, environment);
}

// A rank's time in the job, from one admission to the end or to an eviction.
class Stay {
 public:
  Stay(const workload::Script& script, RankEnvironment& environment, Gauges& gauges,
       ModelState* state, Communicator world)
      : script_(script),
        environment_(environment),
        gauges_(gauges),
        state_(state),
        rank_(world.rank()),
        successes_at_entry_(world.successes()),
        history_writer_(rank_, gauges.admitted(world.statistics()), history_writer()) {
    if (const RankTable ranks = environment.ranks(); ranks.holders().has_spares())
      history_writer_.joined_with_spares(environment.process(), ranks);
    world.set_zero_copy(true);  // The state is this thread's, though it may have helpers.
    add_team(workload::Over::all, std::move(world));
  }

  // False if the node was evicted.
  bool play() {
    try {
      state_ ? play_with_checkpoints() : play_the_rest();
      history_writer_.ended();
      return true;
    } catch (const Evicted& end) {
      if (end.has_moved) send({.moved = {{environment_.process().node, gauges_.latest_map()}}});
      // What it was told before the eviction still counts, but its times do not.
      totals_.steps.clear();
      totals_.timings.clear();
      judge_and_report({});
      history_writer_.ended();
      return false;
    }
  }

 private:
  void play_the_rest() {
    const bool job_goes_on = open(workload::Over::rows) && open(workload::Over::columns);
    for (; job_goes_on && number_ < script_.length(); ++number_) play_part();
  }

  void play_with_checkpoints() try {
    restore();
    if (!state_->is_of_this_script()) return send({.has_foreign_checkpoint = true});
    if (!world().communicator().rejoined()) send({.resumed_at = state_->next()});
    check_state();
    for (number_ = state_->next();; number_ = state_->next()) {
      lap_ = next_lap_;
      try {
        play_the_rest();
        return throw_unless_usual(world().communicator().finish());
      } catch (const RestoreNeeded&) {
        go_back();
      }
    }
  } catch (const Stopped&) {
    return;
  }

  Outcome restore_or_start_over() {
    Communicator& all = world().communicator();
    Outcome outcome = all.restore(state_->parts());
    // A benchmark has no state worth keeping, so it goes on after a loss, and says so.
    while (outcome.error() == Error::no_checkpoint || outcome.error() == Error::state_lost) {
      if (rank_ == 0 && number_ > 0)
        send({.notices = {"the job began again, since " + outcome.message()}});
      state_->advance_to(0, rank_);
      outcome = all.start_over(state_->parts());
      if (outcome.error() == Error::restore_needed) outcome = all.restore(state_->parts());
    }
    return outcome;
  }

  // From the state as it is now. After the last timestep, a save ends the declaration.
  bool begins_a_timestep() const {
    return script_.times_saves() && state_->is_of_this_script() &&
           state_->next() < script_.length();
  }

  Outcome save_or_begin_timestep() {
    Communicator& all = world().communicator();
    return begins_a_timestep() ? all.begin_timestep(state_->parts(), replayable)
                               : all.save(state_->parts());
  }

  // The job's clock stands while ranks fill and check their buffers.
  void start_the_clock(Time now) {
    if (const std::optional<Time> from = std::exchange(untimed_from_, std::nullopt); from && state_)
      world().communicator().discount_time(now - *from);
  }

  // Returns once every rank has its state. Ranks share cores, so none may check its own sooner.
  void restore() {
    Outcome outcome;
    do {
      outcome = restore_or_start_over();
      throw_unless_usual(outcome);
      if (begins_a_timestep()) outcome = save_or_begin_timestep();
      if (outcome.error() == Error::stopped) throw Stopped();
      if (outcome) outcome = world().communicator().barrier();
    } while (outcome.error() == Error::restore_needed);
    throw_unless_usual(outcome);
    untimed_from_ = environment_.now();
    next_lap_ = outcome.sequence() / kNumbersOfAnEra;
    for (auto& [over, team] : teams_) team.go_on_from_checkpoint();
  }

  void check_state() {
    environment_.compute_untimed(
        [this] { totals_.counters.wrong_results += state_->is_right(rank_) ? 0 : 1; });
  }

  // The clock runs on through the restore. If it was stopped, it starts at the failure.
  void go_back() {
    const Time failed = environment_.now();
    start_the_clock(failed);
    const Duration cpu_at_start = began_ ? began_->second : environment_.cpu_time();
    Interval& timed = totals_.timings[0].timed;
    timed.from = std::min(timed.from, began_ ? began_->first : failed);
    began_.reset();
    restore();
    timed.to = environment_.now();
    totals_.counters.cpu += environment_.cpu_time() - cpu_at_start;
    totals_.restoring = timed.to - failed;
    totals_.resumes_at = state_->next();
    totals_.closers = world().members()->size();
    check_state();
    judge_and_report(read_gauges(state_->size()));
  }

  // If the job stops at this checkpoint, the part is done all the same.
  void save(const std::function<void()>& report_part) {
    const Time start = environment_.now();
    const Outcome outcome = save_or_begin_timestep();
    if (!outcome || outcome.saved()) totals_.saving = environment_.now() - start;
    if (outcome.error() == Error::stopped) {
      report_part();
      throw Stopped();
    }
    throw_unless_usual(outcome);
    world().go_on_from_checkpoint();
  }

  BenchCommunicator& world() { return teams_.at(workload::Over::all); }
  BenchCommunicator& team_for(const workload::CallIndex& call_index) {
    return teams_.at(script_.steps[call_index.step].over);
  }

  void add_team(workload::Over over, Communicator communicator) {
    const auto group = workload::RankGroup::holding(rank_, environment_.ranks(), over);
    teams_.emplace(over, BenchCommunicator(std::move(communicator), group, history_writer_));
  }

  HistoryWriter::Write history_writer() {
    if (!script_.keeps_history) return nullptr;
    return [this](std::string lines) { environment_.send({.history = std::move(lines)}); };
  }

  // False if the others have already closed the communicator, as they do at the end.
  bool open(workload::Over over) {
    if (!script_.uses(over) || teams_.contains(over)) return true;
    Communicator& parent = world().communicator();
    const std::string_view name = workload::name_in(workload::kOverNames, over);
    std::optional<Communicator> made;
    const auto split = [&] {
      Split result =
          over == workload::Over::rows ? parent.split_rows(name) : parent.split_columns(name);
      made = std::move(result.communicator);
      return result.outcome;
    };
    const bool is_due = world().next_is_due();
    if (!is_due || state_) made = parent.reopen(name);
    while (is_due && !made) world().attempt({Collective::split}, split, Return::kOpening, totals_);
    if (made) add_team(over, *made);
    if (made && state_) teams_.at(over).go_on_from_checkpoint();
    return made.has_value();
  }

  void play_part() {
    const bool opens = world().next_is_due();
    const std::vector<workload::CallIndex> call_indices =
        script_.part(number_).call_indices(script_.timestep(number_));
    std::vector<std::int32_t> due = due_among(call_indices, opens);
    if (!world().next_is_due()) return pass_over(call_indices, due);
    for (auto& [over, team] : teams_) team.pay_what_is_owed();

    for (const std::int32_t index : due) add_turn(index, call_indices[index]);
    if (script_.shared_buffers) name_results();
    const std::size_t buffer_bytes = furnish(turns_, environment_) + (state_ ? state_->size() : 0);
    if (state_ && (number_ + 1) % script_.parts.size() == 0)
      environment_.compute_untimed([this] { state_->advance_to(number_ + 1, rank_); });
    if (state_ && hosts_node()) gauges_.pass_over_sent_bytes(world().communicator().statistics());
    if (opens) world().barrier(Return::kOpening, totals_);
    run_timed(opens, buffer_bytes);
    // Checking starts only once nobody is being timed, since ranks share cores.
    world().barrier(Return::kClosing, totals_);
    const bool was_replayed = state_ && world().communicator().successes() <= successes_at_entry_;
    was_replayed ? judge_replayed_part() : close_part(buffer_bytes);
  }

  // It was the dead rank's to report. Only what this one finds wrong counts, with the next part.
  void judge_replayed_part() {
    environment_.compute_untimed([this] { judge(); });
    turns_.clear();
    totals_ = {.counters = {.wrong_results = totals_.counters.wrong_results,
                            .order_violations = totals_.counters.order_violations}};
    send({});
  }

  void close_part(std::size_t buffer_bytes) {
    totals_.closers = world().members()->size();
    totals_.closed = 1;
    judge_and_report(read_gauges(buffer_bytes));
  }

  // The cues that this rank must play: all of them, unless it came in midway.
  std::vector<std::int32_t> due_among(const std::vector<workload::CallIndex>& call_indices,
                                      bool opens) {
    std::vector<std::int32_t> due;
    if (script_.batch) {
      due.resize(world().next_is_due() ? call_indices.size() : 0);
      std::iota(due.begin(), due.end(), 0);
      return due;
    }
    for (std::int32_t index = 0; index < std::ssize(call_indices); ++index) {
      const workload::WorkloadStep& step = script_.steps[call_indices[index].step];
      if (step.calls_library() ? team_for(call_indices[index]).next_is_due()
                               : opens || !due.empty()) {
        due.push_back(index);
      } else if (step.calls_library() && step.over == workload::Over::all) {
        pass_over(call_indices, due);
      }
    }
    return due;
  }

  // For cues that seemed due, although the world has got beyond them.
  void pass_over(const std::vector<workload::CallIndex>& call_indices,
                 std::vector<std::int32_t>& due) {
    for (const std::int32_t index : due) {
      if (script_.steps[call_indices[index].step].calls_library())
        team_for(call_indices[index]).owe_a_call();
    }
    due.clear();
  }

  void add_turn(std::int32_t index, const workload::CallIndex& call_index) {
    BenchCommunicator& team = team_for(call_index);
    turns_.push_back({index, call_index,
                      CallFixture(script_, call_index, team.group(), team.communicator().rank(),
                                  store_for(call_index.step), team.members())});
  }

  Store& store_for(std::uint32_t step) {
    Store& usual = environment_.store(step);
    if (!script_.shared_buffers) return usual;
    return shared_stores_.try_emplace(&usual, usual, world().communicator()).first->second;
  }

  void name_results() {
    std::vector<CallFixture*> fixtures;
    std::vector<PartResults::Key> keys;
    for (Turn& turn : turns_) {
      const workload::WorkloadStep& step = script_.steps[turn.call_index.step];
      if (!step.may_share_result() || turn.index >= PartResults::kMostCalls) continue;
      fixtures.push_back(&turn.fixture);
      keys.emplace_back(turn.index, step.bytes());
    }
    results_.keep_only(keys);
    for (std::size_t at = 0; at < keys.size(); ++at) fixtures[at]->expect_result();
    recycle(turns_);
    for (std::size_t at = 0; at < keys.size(); ++at)
      fixtures[at]->name_result(results_.take(world().communicator(), keys[at]));
  }

  bool hosts_node() const { return environment_.process().slot == 0; }

  Statistics delay_statistics() {
    if (hosts_node()) return world().communicator().statistics();
    return {.pauses = environment_.pauses()};
  }

  DelayGauge::Reading read_delays() {
    return {environment_.now(), environment_.cpu_time(), environment_.run_queue_wait(),
            delay_statistics(), environment_.times_continued()};
  }

  void run_timed(bool opens, std::size_t buffer_bytes) {
    std::optional<DelayGauge> gauge;
    if (script_.measures_delays)
      gauge.emplace(rank_, environment_.ranks().shape(), environment_.process().node,
                    read_delays());
    const Time start = environment_.now();
    const Duration cpu_at_start = environment_.cpu_time();
    start_the_clock(start);
    if (opens) announce(start);
    began_ = {start, cpu_at_start};
    Time last = start;
    std::uint32_t step = turns_.empty() ? 0 : turns_.front().call_index.step;
    const auto charge = [&] {
      const Time now = environment_.now();
      totals_.steps[step].slowest += now - std::exchange(last, now);
      return now;
    };
    const auto take_in_time = [&](Turn& turn) {
      if (gauge && turn.call_index.step != step) gauge->step_ended(step, delay_statistics());
      step = turn.call_index.step;
      const bool succeeded = take(turn);
      const Time now = charge();
      if (now - last_report_ > kSignOfLife) send({});
      return succeeded;
    };
    if (script_.batch && !turns_.empty()) {
      while (!take_as_batch(take_in_time)) continue;
      charge();
    } else {
      std::ranges::for_each(turns_, take_in_time);
    }
    note_times_of_loops();
    const auto stop_the_clock = [&](Time end) {
      began_.reset();
      untimed_from_ = end;
      totals_.counters.cpu = environment_.cpu_time() - cpu_at_start;
      totals_.timings[0].timed = {opens ? start : kNever, end};
      if (gauge) totals_.delays = gauge->finish(step, read_delays());
    };
    if (script_.ends_with_a_save(number_)) {
      save([&] {
        stop_the_clock(environment_.now());
        close_part(buffer_bytes);
      });
      last = environment_.now();
    }
    stop_the_clock(last);
  }

  void announce(Time start) {
    const std::uint32_t timestep = script_.timestep(number_);
    if (number_ % script_.parts.size() != 0) return;
    if (std::ranges::binary_search(script_.announced, timestep)) {
      send({.began = {{timestep, start}}});
    }
  }

  // After a failure, it puts the turns back as they were.
  bool take_as_batch(const std::function<bool(Turn&)>& take_one) {
    world().begin_batch();
    const auto stop = std::ranges::find_if_not(turns_, take_one);
    const bool succeeded = bool(world().end_batch(turns_.back().index, totals_).outcome);
    for (Turn& turn : turns_) {
      if (succeeded && turn.success)
        turn.success->noted = &world().note_result(turn.index, totals_);
      if (succeeded || &turn > std::to_address(stop)) continue;
      turn.success.reset();
      turn.fixture.start_afresh();
    }
    return succeeded;
  }

  void note_times_of_loops() {
    for (const workload::StepLoop& loop : script_.loops) {
      for (auto step = totals_.steps.lower_bound(loop.first);
           step != totals_.steps.lower_bound(loop.end); ++step)
        totals_.loops[loop.first] += step->second.slowest;
    }
  }

  // Only in a batch does it give up after a failure, and return false.
  bool take(Turn& turn) {
    const workload::WorkloadStep& step = script_.steps[turn.call_index.step];
    BenchCommunicator& team = team_for(turn.call_index);
    CallFixture& fixture = turn.fixture;
    if (!fixture.untouched()) ++totals_.counters.order_violations;
    if (!step.calls_library()) {
      environment_.sleep(step.time);
      return true;
    }
    Duration computed{};
    while (!turn.success) {
      if (fixture.members() != team.members()) fixture.recast(team.members());
      // If the slowest rank dies, another takes on its work.
      if (const Duration due = fixture.compute_time(); due > computed) {
        environment_.sleep(due - computed);
        computed = due;
      }
      Call call = fixture.call();
      call.zero_copy = true;  // The buffers are this thread's, though it may have helpers.
      const auto make = [&] { return environment_.run(team.communicator(), call); };
      const BenchCommunicator::Settled settled = team.attempt(call, make, turn.index, totals_);
      if (settled.outcome) {
        fixture.note_success();
        turn.success = {Outcome(), settled.noted, settled.place_in_history_writer};
        totals_.steps[turn.call_index.step].algorithm = settled.outcome.algorithm();
      } else if (const std::optional<bool> zeroed = fixture.note_failure()) {
        history_writer_.found_zeroed(settled.place_in_history_writer, *zeroed);
        if (!*zeroed) ++totals_.counters.partial_outputs;
      }
      if (script_.batch) break;
    }
    return turn.success.has_value();
  }

  Loads read_gauges(std::size_t buffer_bytes) {
    const ProcessNumber process = environment_.ranks().number(environment_.process());
    if (hosts_node()) buffer_bytes += results_.bytes();
    Loads loads{.memory = {{process, {environment_.peak_resident_bytes(), buffer_bytes}}}};
    if (hosts_node()) {
      gauges_.read(world().communicator().statistics(), environment_.process().node, totals_,
                   loads);
    }
    return loads;
  }

  void judge() {
    for (const Turn& turn : turns_) {
      if (!turn.success || turn.success->noted == nullptr)
        continue;  // Or its batch has no outcome.
      const CallFixture::Verdict verdict = turn.fixture.judge();
      if (!verdict.right) ++totals_.counters.wrong_results;
      turn.success->noted->shared_digest = verdict.shared_digest;
      turn.success->noted->own_digests = verdict.own_digest;
      history_writer_.judged(turn.success->place_in_history_writer, verdict);
    }
  }

  void judge_and_report(Loads loads) {
    environment_.compute_untimed([this] { judge(); });
    turns_.clear();
    history_writer_.flush();
    RankReport report{.loads = std::move(loads)};
    report.parts.emplace(PartKey(number_, lap_), std::exchange(totals_, {}));
    send(std::move(report));
  }

  void send(RankReport report) {
    environment_.send(std::move(report));
    last_report_ = environment_.now();
  }

  const workload::Script& script_;
  RankEnvironment& environment_;
  Gauges& gauges_;
  ModelState* state_;  // Null without checkpoints.
  Rank rank_;
  std::uint64_t successes_at_entry_;
  HistoryWriter history_writer_;
  std::map<workload::Over, BenchCommunicator> teams_;
  workload::PartNumber number_ = 0;
  Sequence lap_ = 0;
  Sequence next_lap_ = 0;
  std::optional<std::pair<Time, Duration>>
      began_;  // While a part is timed: when, and the CPU time.
  std::optional<Time> untimed_from_;
  std::map<Store*, SharedStore> shared_stores_;  // By the usual one.
  PartResults results_;
  std::vector<Turn> turns_;
  PartTotals totals_;
  Time last_report_ = environment_.now();
};

}  // namespace

void run_rank(const workload::Script& script, RankEnvironment& environment) {
  const std::string who = environment.ranks().describe(environment.process());
  try {
    warm_up(script, environment);
    Gauges gauges;
    std::optional<ModelState> state;
    if (script.checkpoints) state.emplace(script, environment.state_store());
    Communicator world = environment.join();
    while (!Stay(script, environment, gauges, state ? &*state : nullptr, world).play()) {
      if (environment.ranks().holders().has_spares()) return environment.lost_rank();
      world = world.rejoin();
    }
  } catch (const JoinError& error) {
    RankReport report{.notices = {fmt::format("{} could not join: {}", who, error.what())}};
    // A node may hear of the end before its launcher does.
    if (std::string_view(error.what()).find("the job has ended") == std::string_view::npos) {
      report.unjoined = {environment.process().node};
    }
    environment.send(std::move(report));
  } catch (const std::exception& error) {
    environment.send({.problems = {fmt::format("{}: {}", who, error.what())}});
  }
}

}  // namespace gridcast::bench
