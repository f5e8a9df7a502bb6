// Idle spares hear the results of replayable timesteps, whatever befalls them (listening.hpp). The
// proof is that a later death is replayed, and that the job ends with an undisturbed run's bits.
#include <numeric>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using Words = std::vector<std::uint64_t>;

constexpr Shape kShape{3, 4};
constexpr NodeId kVictim{5};
constexpr NodeId kItsSpare{7};
constexpr NodeId kOtherSpare{3};

// Timestep 0 begins with the only save. The victim dies as timestep 2 begins, unless it has before.
class HeardJob {
 public:
  explicit HeardJob(std::vector<NodeId> spares = {kOtherSpare, kItsSpare, NodeId{11}}) {
    setup.speed.bytes_per_second = 1e6;
    setup.first_map.set_holders(Holders(std::move(spares)));
  }

  std::map<Rank, std::uint64_t> run() {
    simulation.emplace(setup, [this](sim::Process& process) { play(process); });
    simulation->observe([this](NodeId node, const Event& event) {
      if (observer) observer(node, event);
    });
    EXPECT_EQ(simulation->run(), std::nullopt);
    return results_;
  }
  void expect_replay() {
    HeardJob calm(setup.first_map.holders().spares());
    calm.setup = setup;
    calm.timestep = timestep;
    calm.has_death = false;
    EXPECT_EQ(run(), calm.run());
    EXPECT_EQ(std::ssize(starts_), std::ssize(results_) + setup.ranks_per_node) << "all went back";
  }

  sim::Setup setup{.first_map = Map(kShape), .keeps_checkpoints = true};
  std::function<Outcome(Communicator&, std::uint64_t&)> timestep;
  std::function<void()> in_timestep_1;
  sim::Observer observer;
  bool has_death = true;
  std::uint64_t reruns = 0;  // On any node, before that death.
  std::optional<sim::Simulation> simulation;

 private:
  void play(sim::Process& process) {
    process.checkpoints.timing.most_timesteps = 100;
    Communicator world = process.join();
    int step = 0;
    std::uint64_t hash = 0;
    const auto state = [&] { return RankState{{"step", step}, {"hash", hash}}; };
    const auto work = [&] {
      starts_.push_back(world.rank());
      for (; step < 3; ++step) {
        Outcome outcome = world.begin_timestep(state(), replayable);
        if (outcome) pass(world, step, process);
        if (outcome) outcome = timestep(world, hash);
        if (!outcome) return outcome;
      }
      return world.save(state());
    };
    const auto begin = [&] { hash = static_cast<std::uint64_t>(world.rank()); };
    const Outcome end = world.survive(state, begin, work);
    if (!end) return;
    results_[world.rank()] = hash;
    expect_no_conflict(world);
  }

  void pass(const Communicator& world, int step, sim::Process& process) {
    if (step == 1 && world.rank() == 0 && in_timestep_1) std::exchange(in_timestep_1, nullptr)();
    if (step != 2) return;
    if (has_death) reruns = std::max(reruns, world.statistics().reruns);
    process.sleep(10ms);
    if (std::exchange(has_death, false)) simulation->kill(kVictim);
  }

  std::vector<Rank> starts_;
  std::map<Rank, std::uint64_t> results_;
};

Words words_from(std::uint64_t hash, std::size_t count) {
  Words words(count);
  for (std::size_t at = 0; at < count; ++at) words[at] = (hash + at) * 0x9e3779b97f4a7c15U;
  return words;
}

Outcome absorb(Outcome outcome, const Words& words, std::uint64_t& hash) {
  for (const std::uint64_t word : words) hash = (hash ^ word) * 0x100000001b3U + 1;
  return outcome;
}

Outcome sum_of(std::size_t count, Communicator& world, std::uint64_t& hash) {
  Words words = words_from(hash, count);
  const Outcome outcome = world.allreduce(words, words, Op::sum);
  return absorb(outcome, words, hash);
}

// The victim's ranks are the roots of the reduce, and receive the broadcast.
Outcome every_heard_call(std::size_t count, Communicator& world, std::uint64_t& hash) {
  std::vector<std::size_t> counts(world.size());
  for (std::size_t rank = 0; rank < counts.size(); ++rank) counts[rank] = rank % 3 * count / 8;
  counts.back() = 1;
  const std::size_t all = std::accumulate(counts.begin(), counts.end(), std::size_t{0});
  const auto either = [](std::uint64_t left, std::uint64_t right) { return left ^ right; };
  Outcome outcome = sum_of(count, world, hash);
  const auto call = [&](std::size_t inputs, std::size_t outputs, const auto& make) {
    if (!outcome) return;
    const Words in = words_from(hash, inputs);
    Words out = words_from(hash, outputs);
    outcome = absorb(make(in, out), out, hash);
  };
  call(0, count, [&](auto& /*in*/, auto& out) { return world.broadcast(out, 0); });
  call(counts[world.rank()], all,
       [&](auto& in, auto& out) { return world.allgather(in, out, counts); });
  call(all, counts[world.rank()],
       [&](auto& in, auto& out) { return world.reduce_scatter(in, out, Op::sum, counts); });
  call(count, count,
       [&](auto& in, auto& out) { return world.reduce(in, out, Op::sum, 4 * (world.size() / 9)); });
  call(count, count, [&](auto& in, auto& out) {
    return world.allreduce(in, out, custom<std::uint64_t>(either));
  });
  return outcome;
}

TEST(Listeners, HearEveryKindOfCallOnEveryKindOfMachine) {
  for (const Forwarding forwarding : {Forwarding::router, Forwarding::port, Forwarding::links}) {
    for (const std::size_t count : {1, 20'000}) {
      SCOPED_TRACE(testing::Message() << name(forwarding) << ", " << count);
      HeardJob job;
      job.setup.forwarding = forwarding;
      job.setup.ranks_per_node = count == 1 ? 1 : 2;
      job.setup.shares_plans = false;
      job.timestep = std::bind_front(every_heard_call, count);
      job.expect_replay();
    }
  }
}

// The sum takes 0.3 s. Returns how often it began again.
std::uint64_t expect_replay_after(const std::function<void(sim::Simulation&)>& fault,
                                  const std::function<void(sim::Setup&)>& prepare = {}) {
  std::uint64_t reruns = 0;
  for (const Duration wait : {0ms, 1ms, 100ms, 250ms, 300ms, 330ms}) {
    SCOPED_TRACE(testing::Message() << wait.count());
    HeardJob job;
    if (prepare) prepare(job.setup);
    job.timestep = std::bind_front(sum_of, 20'000);
    job.in_timestep_1 = [&] { job.simulation->after(wait, [&] { fault(*job.simulation); }); };
    job.expect_replay();
    reruns += job.reruns;
  }
  return reruns;
}

TEST(Listeners, OneThatDiesInACallCostsOnlyTime) {
  EXPECT_GT(expect_replay_after([](sim::Simulation& grid) { grid.kill(kOtherSpare); }), 0U);
  expect_replay_after([](sim::Simulation& grid) { grid.restart(kOtherSpare); });
  expect_replay_after([](sim::Simulation& grid) { grid.power_off(kItsSpare); });
}

TEST(Listeners, OneThatIsPausedCostsOnlyTime) {
  for (const Duration pause : {200ms, 20'000ms})
    expect_replay_after([=](sim::Simulation& grid) { grid.pause(kOtherSpare, pause); });
}

TEST(Listeners, ACallGoesOnWhereItStoodAfterACut) {
  const auto cut = [](sim::Simulation& grid) { grid.cut({NodeId{6}, kItsSpare}); };
  EXPECT_EQ(expect_replay_after(cut), 0U);
}

// Only the spare's parent could tell it that the calls match. All other survivors are prepared.
TEST(Listeners, AVerdictCommitsNothingThatTheOnlySpareLacks) {
  HeardJob job({NodeId{4}});
  job.has_death = false;
  job.timestep = std::bind_front(sum_of, 1);
  job.in_timestep_1 = [&] {
    job.observer = [&, is_due = true](NodeId node, const Event& event) mutable {
      if (node != kVictim || event.kind != EventKind::matched || !std::exchange(is_due, false))
        return;
      job.simulation->stall({kVictim, NodeId{4}}, 100ms);
      job.simulation->after(50ms, [&] { job.simulation->kill(kVictim); });
    };
  };
  job.expect_replay();
}

}  // namespace
}  // namespace gridcast
