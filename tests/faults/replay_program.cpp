#include "replay_program.hpp"

#include <fmt/format.h>

#include <numeric>

#include "base/checksum.hpp"
#include "sim/random.hpp"

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;
using Way = TimestepCall::Way;

std::uint64_t digest_of(const std::vector<double>& values) {
  return base::checksum(std::as_bytes(std::span(values)));
}

std::size_t sum_of(const std::vector<std::size_t>& counts) {
  return std::reduce(counts.begin(), counts.end());
}

}  // namespace

// A Call, and all that it points to.
struct ReplayProgram::OpenCall {
  std::vector<double> input;
  std::vector<double> output;
  std::vector<std::size_t> counts;
  std::vector<std::size_t> receive_counts;
  Pattern pattern;
  Call call;
  std::optional<Request> request;
};

ReplayProgram::ReplayProgram(const ReplayScript& script, Communicator& world, Stage& stage,
                             long life)
    : script_(script),
      world_(world),
      stage_(stage),
      lines_{world.rank(), life, std::bind_front(&Stage::write, &stage)},
      trader_{[this](std::string_view kind, std::string_view fields) {
                stage_.write(
                    fmt::format("{} rank={} life={} {}", kind, lines_.rank, lines_.life, fields));
              },
              std::bind_front(&Stage::sleep, &stage),
              sim::Random(sim::scramble(life, world.rank())), 100'000},
      model_(first_model()) {}

RankState ReplayProgram::state() {
  return {{"step", model_.step},
          {"digest", model_.digest},
          {"restores", model_.restores},
          {"field", model_.field}};
}

ReplayProgram::Model ReplayProgram::first_model() const {
  return {.digest = sim::scramble(world_.rank()),
          .field = std::vector<std::uint64_t>(500 + 37 * world_.rank())};
}

Outcome ReplayProgram::run() {
  if (world_.rejoined()) stage_.sleep(script_.newcomers_delay);
  for (;;) {
    Outcome outcome = recover();
    if (overtaken_ && outcome.error() != Error::restore_needed) {
      (void)overtaken_->finish().error();
      overtaken_.reset();
    }
    if (outcome) outcome = work();
    if (outcome) outcome = lines_.finished(model_.step, world_.finish());
    if (outcome.error() != Error::restore_needed) return outcome;
  }
}

Outcome ReplayProgram::recover() {
  Outcome outcome = world_.restore(state());
  stage_.on_restored(lines_.restored(world_, model_.step, state(), outcome));
  if (outcome.error() == Error::no_checkpoint || outcome.error() == Error::state_lost) {
    model_ = first_model();
    lines_.offered(0, state());
    outcome = lines_.saved(0, world_.start_over(state()));
    stage_.on_restored(outcome);
  }
  if (!outcome) return outcome;
  has_sought_team_ = false;
  if (model_.step == 0 || !script_.seeks_team_late) outcome = find_team();
  if (!outcome) return outcome;
  if (script_.changes_state_after_restore) ++model_.restores;
  if (!script_.calls_after_restore) return outcome;
  const auto open = spell(script_.timesteps.front().calls.front());
  return lines_.computed(world_, model_.step, world_.run(open->call));
}

Outcome ReplayProgram::find_team() {
  if (!script_.has_team || std::exchange(has_sought_team_, true)) return {};
  team_ = world_.reopen("team");
  if (team_) return {};
  const Split made = world_.split("team", world_.rank() == script_.left_out ? -1 : 0);
  team_ = made.communicator;
  return made.outcome;
}

Outcome ReplayProgram::use_team() {
  Outcome outcome = find_team();
  if (outcome && team_ && !world_.reopen("team")) stage_.complain("the team has been closed");
  return outcome && team_ ? team_->barrier() : outcome;
}

Outcome ReplayProgram::work() {
  for (; model_.step < std::ssize(script_.timesteps); ++model_.step) {
    const DrawnTimestep& timestep = script_.timesteps[model_.step];
    Outcome outcome = begin_timestep(timestep);
    if (!outcome) return outcome;
    stage_.sleep(timestep.computing);
    world_.set_deadline(script_.deadline);
    outcome = make_calls(timestep);
    world_.set_deadline(std::nullopt);
    if (outcome && script_.rank_with_random_inputs) outcome = share_random_numbers();
    if (outcome) outcome = find_team();
    if (outcome) outcome = spoil(timestep.spoiler);
    if (!outcome) return outcome;
    for (std::uint64_t& cell : model_.field) cell = sim::scramble(cell, model_.digest);
  }
  stage_.on_beginning(model_.step);
  lines_.offered(model_.step, state());
  Outcome saved = lines_.saved(model_.step, world_.save(state()));
  stage_.on_begun(model_.step, saved);
  if (saved) saved = use_team();
  if (!saved) return saved;
  stage_.on_result(world_.rank(), base::checksum(std::as_bytes(std::span(model_.field))),
                   model_.restores);
  for (const Statistics::Link& link : world_.statistics().links) {
    if (link.conflicts > 0) stage_.complain("a link has had a conflict");
  }
  return saved;
}

Outcome ReplayProgram::begin_timestep(const DrawnTimestep& timestep) {
  const bool declares =
      timestep.spoiler != Spoiler::undeclared || timestep.undeclared_on != world_.rank();
  stage_.on_beginning(model_.step);
  if (!declares) stage_.on_spoiling(model_.step);
  lines_.offered(model_.step, state());
  const Outcome outcome =
      world_.begin_timestep(state(), declares ? replayable : Timestep::ordinary);
  stage_.on_begun(model_.step, outcome);
  return outcome.saved() ? lines_.saved(model_.step, outcome)
                         : lines_.computed(world_, model_.step, outcome);
}

Outcome ReplayProgram::make_calls(const DrawnTimestep& timestep) {
  const std::span calls(timestep.calls);
  Outcome outcome = make_calls(calls.first(std::min(timestep.batched_from, calls.size())));
  if (!outcome || timestep.batched_from > calls.size()) return outcome;
  return make_batch(calls.subspan(timestep.batched_from));
}

// It is one call in the history. Random numbers come first, so that most deaths follow them.
Outcome ReplayProgram::make_batch(std::span<const TimestepCall> calls) {
  Batch batch = world_.begin_batch();
  batch_.emplace();
  Outcome outcome;
  if (script_.rank_with_random_inputs) outcome = share_random_numbers();
  if (outcome) outcome = make_calls(calls);
  const auto [gave, got] = std::exchange(batch_, std::nullopt).value();
  Outcome end = batch.end();
  if (end && !outcome) stage_.complain("a batch has succeeded, though one of its calls failed");
  if (end && script_.rank_with_random_inputs) stage_.on_random_number(model_.step, false);
  if (!tell(end, gave, got) || !script_.rank_with_random_inputs) return end;
  std::array all{shared_in_batch_, ~shared_in_batch_};
  if (world_.rank() == script_.rank_with_random_inputs) all[0] = random_number();
  outcome = world_.allreduce(all, all, Op::max);
  if (outcome && (all[0] != shared_in_batch_ || all[1] != ~shared_in_batch_))
    stage_.complain("a batch that has succeeded mixes two lives");
  return tell(outcome, 0, 0);
}

std::uint64_t ReplayProgram::random_number() const {
  return sim::scramble(lines_.life, model_.step);
}

Outcome ReplayProgram::tell(const Outcome& outcome, std::uint64_t gave, std::uint64_t got) {
  if (!batch_)
    return lines_.line("computed", model_.step, outcome, fmt::format(" gave={} got={}", gave, got));
  batch_ = {sim::scramble(batch_->first, gave), sim::scramble(batch_->second, got)};
  return outcome;
}

// One request may stay open while the later calls are made.
Outcome ReplayProgram::make_calls(std::span<const TimestepCall> calls) {
  std::unique_ptr<OpenCall> left_open;
  Outcome outcome;
  for (const TimestepCall& drawn : calls) {
    if (drawn.computing_before > 0s) stage_.sleep(drawn.computing_before);
    if (drawn.is_fatal && world_.rank() == script_.doomed && stage_.dies_soon()) {
      if (team_) team_->leave();
      stage_.sleep(1s);
    }
    std::unique_ptr<OpenCall> open = spell(drawn);
    if (drawn.way == Way::left_open && !left_open) {
      open->request = world_.start(open->call);
      left_open = std::move(open);
      continue;
    }
    outcome = take_in(*open, make(*open, drawn));
    if (!outcome) break;
  }
  if (!left_open) return outcome;
  const Outcome earlier = left_open->request.value().wait();
  return outcome ? take_in(*left_open, earlier) : outcome;
}

Outcome ReplayProgram::make(OpenCall& open, const TimestepCall& drawn) {
  const Way way = drawn.way;
  if (way == Way::blocking || way == Way::in_place) return world_.run(open.call);
  Request request = world_.start(open.call);
  if (way != Way::polled) return request.wait();
  for (Duration left = drawn.computing_beside; left > 0s; left -= 50ms) {
    stage_.sleep(50ms);
    if (const std::optional<Outcome> outcome = request.test(); outcome && !*outcome) break;
  }
  for (Duration pause = 100us;; pause = std::min<Duration>(2 * pause, 50ms)) {
    if (const std::optional<Outcome> outcome = request.test()) return *outcome;
    stage_.sleep(pause);
  }
}

Outcome ReplayProgram::take_in(const OpenCall& open, const Outcome& outcome) {
  const std::uint64_t output = digest_of(open.output);
  model_.digest = sim::scramble(model_.digest, output);
  return tell(outcome, digest_of(open.input), output);
}

// The numbers stay out of the state, which must still come out as in any other run.
Outcome ReplayProgram::share_random_numbers() {
  const bool is_random = world_.rank() == script_.rank_with_random_inputs;
  const std::array mine{is_random ? random_number() : 0};
  std::vector<std::uint64_t> all(world_.size());
  const Outcome outcome = world_.allgather(mine, all);
  if (outcome) stage_.on_random_number(model_.step, batch_.has_value());
  if (!outcome || !batch_) {
    if (outcome && all[world_.rank()] != mine[0])
      stage_.complain(fmt::format("rank {} got the result of another life's input", world_.rank()));
    return tell(outcome, mine[0], 0);
  }
  // Only the batch's end shows whether that was the life which counts.
  shared_in_batch_ = all[script_.rank_with_random_inputs.value()];
  return tell(outcome, mine[0], shared_in_batch_);
}

// A timestep that is done again has the same tags, so a message of its earlier try would fit.
Outcome ReplayProgram::trade(bool crosses_a_save) {
  MessageTrade& messages = overtaken_.emplace(
      trader_, world_, "world", sim::scramble(model_.step, world_.size()),
      crosses_a_save ? MessageTrade::Kind::unreceived : MessageTrade::Kind::ordinary);
  if (!crosses_a_save && model_.step % 2 == 1) {
    if (Outcome met = lines_.computed(world_, model_.step, world_.barrier()); !met) return met;
  }
  const Outcome save = crosses_a_save ? world_.save(state()) : Outcome();
  if (crosses_a_save && save) stage_.complain("a message has crossed a save");
  Outcome outcome = messages.finish();
  overtaken_.reset();
  return save.error() == Error::none || save.error() == Error::refused ? outcome : save;
}

Outcome ReplayProgram::spoil(Spoiler spoiler) {
  if (spoiler > Spoiler::undeclared) stage_.on_spoiling(model_.step);
  if (spoiler >= Spoiler::messages) return trade(spoiler == Spoiler::crossed_save);
  std::array total{model_.digest};
  Outcome outcome;
  if (spoiler == Spoiler::other_communicator || spoiler == Spoiler::batch_with_other_communicator) {
    row_ = world_.reopen("rows");
    if (!row_) {
      const Split made = world_.split_rows();
      if (!made.outcome) return made.outcome;
      row_ = made.communicator;
    }
  }
  if (spoiler == Spoiler::batch_with_other_communicator) {
    outcome = world_.batch([&] {
      if (world_.allreduce(total, total, Op::sum))
        (void)row_.value().allreduce(total, total, Op::sum);
    });
    lines_.computed(world_, model_.step, outcome).error();
  } else if (spoiler == Spoiler::other_communicator) {
    outcome =
        lines_.computed(row_.value(), model_.step, row_.value().allreduce(total, total, Op::sum));
  }
  model_.digest = sim::scramble(model_.digest, total[0]);
  return outcome;
}

std::unique_ptr<ReplayProgram::OpenCall> ReplayProgram::spell(const TimestepCall& drawn) const {
  using enum Collective;
  auto open = std::make_unique<OpenCall>();
  const Rank rank = world_.rank();
  const Rank size = world_.size();
  const auto block = [&](Rank one, Rank other = 0) -> std::size_t {
    return drawn.is_uneven ? drawn.count * ((one + 2 * other) % 3) : drawn.count;
  };
  const auto size_blocks = [&] {
    for (Rank other = 0; other < size; ++other) open->counts.push_back(block(other));
    return sum_of(open->counts);
  };
  const auto at_root = [&](std::size_t count) { return rank == drawn.root ? count : 0; };
  std::pair<std::size_t, std::size_t> lengths;
  switch (drawn.collective) {
    case broadcast:
    case allreduce:
      lengths = {drawn.count, drawn.count};
      break;
    case reduce:
      lengths = {drawn.count, at_root(drawn.count)};
      break;
    case scatter:
      lengths = {at_root(size_blocks()), block(rank)};
      break;
    case gather:
      lengths = {block(rank), at_root(size_blocks())};
      break;
    case allgather:
      lengths = {block(rank), size_blocks()};
      break;
    case reduce_scatter:
      lengths = {size_blocks(), block(rank)};
      break;
    case halo:
      lengths = {4 * drawn.count, 4 * drawn.count};
      break;
    case alltoall:
      lengths = {size * drawn.count, size * drawn.count};
      break;
    case alltoallv:
      for (Rank other = 0; other < size; ++other) {
        open->counts.push_back(block(rank, other));
        open->receive_counts.push_back(block(other, rank));
      }
      lengths = {sum_of(open->counts), sum_of(open->receive_counts)};
      break;
    case exchange:
      if (drawn.is_named) open->pattern.name = fmt::format("{} {}", drawn.count, drawn.is_uneven);
      for (const Rank apart : {1, size / 2, 1}) {
        const Rank from = (rank + size - apart) % size;
        open->pattern.sends.push_back({(rank + apart) % size, block(rank)});
        open->pattern.receives.push_back({from, block(from)});
        lengths = {lengths.first + block(rank), lengths.second + block(from)};
      }
      break;
    default:
      return open;
  }
  sim::Random random(model_.digest);
  open->input.resize(lengths.first);
  for (double& value : open->input)
    value = rank == script_.rank_of_zeros ? 0 : static_cast<double>(random.next()) * 0x1p-60;
  const bool is_in_place = drawn.collective == broadcast ||
                           (drawn.way == Way::in_place && lengths.first == lengths.second);
  open->output = is_in_place ? open->input : std::vector<double>(lengths.second);
  const std::span<double> input = is_in_place ? open->output : open->input;
  const auto larger = [](double one, double other) { return std::max(one, other); };
  const bool has_root = drawn.collective == broadcast || drawn.collective == reduce ||
                        drawn.collective == scatter || drawn.collective == gather;
  open->call =
      drawn.collective == exchange
          ? Communicator::typed(open->pattern, input, open->output)
          : Communicator::typed(drawn.collective, input, open->output, has_root ? drawn.root : 0,
                                open->counts, drawn.is_custom ? custom<double>(larger) : Op::sum);
  open->call.receive_counts = open->receive_counts;
  return open;
}

}  // namespace gridcast::faults
