#include "replay_script.hpp"

#include "sim/random.hpp"

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;
using enum Collective;

TimestepCall draw_call(sim::Random& random, std::span<const Collective> kinds, int ranks) {
  using enum TimestepCall::Way;
  TimestepCall call{
      .collective = random.pick(kinds),
      .root = random.percent(70) ? 0 : random.between(0, ranks - 1),
      .count = random.pick(std::array<std::size_t, 6>{0, 1, 3, 40, 40, 600}),
      .is_uneven = random.percent(30),
      .is_custom = random.percent(20),
      .is_named = random.percent(70),
      .way = random.pick(std::array{blocking, blocking, in_place, awaited, polled, left_open})};
  const bool is_whole = call.collective == broadcast || call.collective == allreduce;
  if (is_whole && random.percent(10)) call.count = 30'000;
  return call;
}

}  // namespace

ReplayScript::ReplayScript(std::uint64_t seed, int ranks, std::optional<int> length,
                           bool may_batch) {
  sim::Random random(sim::scramble(seed, 1));
  // The earlier kinds need no sender's record, so they let more deaths at once be replayed.
  constexpr std::array kKinds = {allreduce, broadcast,      allgather, barrier,
                                 reduce,    reduce_scatter, scatter,   gather,
                                 halo,      exchange,       alltoall,  alltoallv};
  const auto kinds = std::span(kKinds).first(random.pick(std::array{1, 4, 6, 8, 8, 12, 12, 12}));
  const bool has_spoilers = random.percent(20);
  const bool is_monotonous = random.percent(15);
  const TimestepCall only_call = draw_call(random, kinds, ranks);
  timesteps.resize(length.value_or(random.between(8, 14)));
  for (DrawnTimestep& timestep : timesteps) {
    for (int left = random.between(1, 4); left > 0; --left)
      timestep.calls.push_back(is_monotonous ? only_call : draw_call(random, kinds, ranks));
    if (has_spoilers && random.percent(25)) {
      timestep.spoiler = random.pick(std::array{Spoiler::undeclared, Spoiler::other_communicator,
                                                Spoiler::batch_with_other_communicator});
    }
    timestep.undeclared_on = random.between(0, ranks - 1);
    timestep.computing = random.up_to(400ms);
  }
  if (random.percent(10)) rank_with_random_inputs = random.pick(std::array{0, ranks / 2});
  calls_after_restore = random.percent(is_monotonous ? 30 : 3);
  changes_state_after_restore = random.percent(5);
  if (calls_after_restore || changes_state_after_restore || random.percent(10))
    rank_of_zeros = random.pick(std::array{0, ranks / 2});
  if (random.percent(20)) deadline = 30s;
  if (random.percent(deadline ? 70 : 15)) newcomers_delay = random.up_to(deadline ? 60s : 3s);

  // Ranks get apart in a batch's halos and broadcasts, and so do longer batches.
  const std::size_t in_batches = random.pick(std::array{0, 0, 50, 100, 100});
  for (DrawnTimestep& timestep : timesteps) {
    if (!may_batch || !random.percent(in_batches)) continue;
    timestep.batched_from = random.percent(80) ? 0 : random.below(timestep.calls.size() + 1);
    for (int left = random.between(0, 6); left > 0; --left)
      timestep.calls.push_back(is_monotonous ? only_call : draw_call(random, kinds, ranks));
  }
}

void ReplayScript::add_messages(std::uint64_t seed) {
  sim::Random random(sim::scramble(seed, 2));
  const std::size_t percent = random.pick(std::array{15, 40, 100});
  for (DrawnTimestep& timestep : timesteps) {
    if (random.percent(percent))
      timestep.spoiler = random.percent(20) ? Spoiler::crossed_save : Spoiler::messages;
  }
}

void ReplayScript::add_teams_and_leads(std::uint64_t seed, int ranks) {
  sim::Random random(sim::scramble(seed, 3));
  has_team = true;
  seeks_team_late = random.percent(50);
  doomed = random.between(0, ranks - 1);
  if (random.percent(70)) left_out = random.percent(50) ? *doomed : random.between(0, ranks - 1);
  deadline = 30s;
  DrawnTimestep& timestep = timesteps[random.below(timesteps.size())];
  if (random.percent(50)) {
    timestep.batched_from = SIZE_MAX;
    timestep.calls = {{.collective = allreduce,
                       .count = 1,
                       .way = TimestepCall::Way::polled,
                       .computing_beside = 35s,
                       .is_fatal = true},
                      {.collective = allreduce, .count = 1}};
  } else {
    timestep.batched_from = 0;
    timestep.calls.assign(8, {.collective = halo, .count = 1, .computing_before = 5s});
    timestep.calls.back().is_fatal = true;
  }
}

}  // namespace gridcast::faults
