// Seeded schedules of deaths, repairs and retirements, against a model that keeps checkpoints.
// CHECKPOINT_SEEDS=FIRST-END in the environment runs other seeds than the suite's.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <set>

#include "../checkpoint_lines.hpp"
#include "history/checker.hpp"
#include "sim/random.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr int kSteps = 18;

Sequence era_of(Sequence of_the_world) { return of_the_world / engine::first_number_of(1); }

// Each timestep uses the world, rows, columns and sometimes a new subgroup. Every third is saved,
// in turn by a blocking call and by a request that stays open through the next timestep.
struct Model {
  explicit Model(Rank rank) : field(2000 + 37 * rank) {
    std::iota(field.begin(), field.end(), std::sqrt(rank + 2.0));
  }
  RankState state() { return {{"step", step}, {"field", field}}; }
  void mix(double value) {
    for (double& cell : field) cell = 0.75 * cell + std::sqrt(std::abs(value - cell));
  }

  int step = 0;
  std::vector<double> field;
};

// What the ranks have been told, which must all fit one history.
struct Witness {
  std::map<std::tuple<std::string, Rank, Sequence>, Error> outcomes;
  std::map<std::pair<int, Rank>, std::vector<double>> saved;  // By step.
  std::map<Sequence, int> confirmed;  // The step, by the number of the call that saved or gave it.
  std::map<Sequence, int> restored;
  std::map<Rank, std::vector<double>> results;
  bool has_finished = false;
};

// Only a job that makes no requests relies on stand-ins.
enum class Style : std::uint8_t { usual, in_batches, blocking_saves, timed_saves };

class Trial {
 public:
  Trial(std::uint64_t seed, int faults, Style style)
      : random_(seed),
        setup_(drawn_setup(seed)),
        faults_left_(faults),
        style_(style),
        simulation_(setup_, [this](sim::Process& process) { play(process); }) {
    simulation_.observe([this](NodeId node, const Event& event) { on(node, event); });
    arm();
  }

  std::map<Rank, std::vector<double>> results() {
    EXPECT_EQ(simulation_.run(), std::nullopt);
    EXPECT_EQ(std::ssize(witness_.results), setup_.ranks().size());
    for (const auto& [number, step] : witness_.restored) {
      const auto later = witness_.confirmed.upper_bound(number);
      EXPECT_TRUE(later != witness_.confirmed.begin() && std::prev(later)->second == step);
    }
    for (const history::Breach& breach : checker_.breaches()) ADD_FAILURE() << breach.describe();
    return witness_.results;
  }
  std::size_t restores() const { return witness_.restored.size(); }
  std::size_t moves() const { return moves_; }

 private:
  sim::Setup drawn_setup(std::uint64_t seed) {
    const Shape shape{random_.between(4, 5), random_.between(4, 5)};
    sim::Setup setup{.first_map = Map(shape),
                     .ranks_per_node = static_cast<Slot>(random_.between(1, 2)),
                     .forwarding = random_.percent(30) ? Forwarding::port : Forwarding::router,
                     .keeps_checkpoints = true,
                     .shares_plans = random_.percent(80),
                     .seed = seed,
                     .jitter = random_.up_to(300us)};
    std::vector<NodeId> spares(shape.rows);
    for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, shape.columns - 1);
    if (random_.percent(70)) setup.first_map.set_holders(Holders(spares));
    setup.placement = Placement::blocks(shape, 1, 1);
    if (random_.percent(50)) setup.placement = Placement::blocks(shape, 2, 2);
    return setup;
  }

  void arm() {
    const bool is_in_recovery = is_damaged_ && random_.percent(40);
    trigger_ = is_in_recovery
                   ? random_.pick(std::array{EventKind::frozen, EventKind::accepted,
                                             EventKind::installed, EventKind::took_ranks})
                   : random_.pick(std::array{EventKind::started, EventKind::delivered,
                                             EventKind::prepared, EventKind::committed});
    countdown_ = random_.between(1, is_in_recovery ? 4 : random_.pick(std::array{45, 400}));
  }

  void on(NodeId node, const Event& event) {
    if (event.kind == EventKind::moved) ++moves_;
    const bool is_aimed_at_a_move = event.kind == EventKind::moved && random_.percent(40);
    if (is_aimed_at_a_move) node = random_.pick(setup_.first_map.live_nodes());
    if (!is_aimed_at_a_move && (event.kind != trigger_ || --countdown_ != 0)) return;
    if (faults_left_ == 0) return;
    const Shape& shape = setup_.first_map.shape();
    const std::vector<NodeId> all = setup_.first_map.live_nodes();
    const auto away = std::ranges::count_if(all, [&](NodeId other) {
      const auto status = simulation_.status(other);
      return !status || !status->member || struck_.contains(other);
    });
    if (away < 3) {
      const std::size_t extent = away == 0 ? random_.below(8) : 7;
      for (const NodeId other : all) {
        if (other == node || (extent == 0 && shape.row(other) == shape.row(node)) ||
            (extent == 1 && shape.column(other) == shape.column(node)) ||
            (extent == 2 && !setup_.placement.separates(other, node)))
          strike(other, extent == 3 || extent == 4 ? extent : 0);
      }
      if (setup_.first_map.holders().has_spares() && random_.percent(30))
        simulation_.after(random_.up_to(3s), [this, due = random_.pick(all)] { retire(due); });
      --faults_left_;
      is_damaged_ = true;
      last_fault_ = simulation_.now();
    }
    arm();
  }

  void note_loss(NodeId node, int fault) {
    if (const auto status = simulation_.status(node); status && !status->communicators.empty())
      losses_.emplace(era_of(status->communicators.front().sequence), fault);
  }

  void strike(NodeId node, std::size_t how) {
    struck_.insert(node);
    note_loss(node, faults_left_);
    if (how == 3) simulation_.pause(node, 9s);
    if (how == 4) simulation_.kill_after(node, random_.below(3));
    if (how == 0) simulation_.kill(node);
    simulation_.after(how == 3 ? 10s : 1ms + random_.up_to(3s), [=, this, fault = faults_left_] {
      // One that was struck twice is back already, and to restart it again is a fault of its own.
      if (struck_.erase(node) == 0 && how != 3) note_loss(node, -fault);
      if (how != 3) restart(node);
    });
  }

  // An idle spare would go at once, with no process to ask for its repair.
  void retire(NodeId node) {
    const auto status = simulation_.status(node);
    if (status && !status->communicators.empty()) simulation_.retire(node);
  }

  void restart(NodeId node) {
    if (!witness_.has_finished) simulation_.restart(node);
  }

  Outcome noted(const Communicator& comm, const Outcome& outcome) {
    const Error error = outcome.error();
    if (needs_rejoin(error)) return outcome;
    EXPECT_TRUE(outcome || error == Error::restore_needed || error == Error::no_checkpoint ||
                error == Error::state_lost)
        << outcome;
    EXPECT_EQ(std::ssize(outcome.members()), comm.size());
    const std::tuple call(comm.name(), comm.world_rank(0), outcome.sequence());
    EXPECT_EQ(witness_.outcomes.try_emplace(call, error).first->second, error) << outcome;
    return outcome;
  }

  // It goes on after a failure, and spoils the model.
  static void solve(Communicator& comm, Model& model) {
    const std::span field(model.field);
    for (int iteration = 0; iteration < 3; ++iteration) {
      (void)comm.broadcast(field.first(10), iteration % comm.size());
      if (comm.name() == "world") (void)comm.halo(field.first(40), field.subspan(40, 40));
      (void)comm.allreduce(field.subspan(40, 40), field.first(40), Op::max);
    }
  }

  // A rank's calls may overlap those of its predecessor, which has a model of its own.
  CheckpointLines lines(const Communicator& comm, const Model& model) {
    return {comm.world_rank(comm.rank()), lives_.at(&model),
            [this](const std::string& line) { checker_.read(line); }};
  }

  // Some ranks first repeat a sum that has failed, which must go on failing.
  Outcome sum_over(Communicator& comm, Model& model) {
    if (style_ == Style::in_batches) {
      Outcome solved = noted(comm, comm.batch([&] { solve(comm, model); }));
      if (!solved) return solved;
    }
    const std::array mine{model.field.back(), static_cast<double>(model.step)};
    std::array<double, 2> total{};
    const auto sum = [&] {
      const Outcome outcome = noted(comm, comm.allreduce(mine, total, Op::sum));
      return lines(comm, model).computed(comm, model.step, outcome);
    };
    Outcome outcome = sum();
    if (outcome) {
      EXPECT_EQ(total[1], model.step * comm.size());
    }
    while (!outcome && random_.percent(30)) EXPECT_FALSE(sum());
    model.mix(total[0]);
    return outcome;
  }

  using Parts = std::map<std::string, Communicator>;

  Outcome sum_over(Communicator& world, Parts& parts, const std::string& name, Model& model,
                   const std::function<Split()>& make) {
    std::optional<Communicator> part = world.reopen(name);
    if (!part) {
      Split made = make();
      if (!made.communicator) return made.outcome;
      part = made.communicator;
    }
    return sum_over(parts.insert_or_assign(name, *part).first->second, model);
  }

  Outcome timestep(Communicator& world, Parts& parts, Model& model) {
    Outcome outcome = sum_over(world, parts, "rows", model, [&] { return world.split_rows(); });
    if (outcome)
      outcome = sum_over(world, parts, "columns", model, [&] { return world.split_columns(); });
    if (outcome && style_ == Style::in_batches) {
      outcome = noted(world, world.batch([&] {
        for (Communicator* on : {&parts.at("rows"), &world, &parts.at("columns")})
          solve(*on, model);
      }));
    }
    if (outcome && model.step % 4 == 1 && parts.at("rows").rank() < 3) {
      const std::string name = "three at " + std::to_string(model.step);
      outcome = sum_over(world, parts, "rows/" + name, model, [&] {
        return parts.at("rows").subgroup(name, std::array{0, 1, 2});
      });
    }
    if (outcome) outcome = sum_over(world, model);
    ++model.step;
    return outcome;
  }

  Outcome noted_save(const Communicator& world, const Model& model, int step,
                     const Outcome& outcome) {
    lines(world, model).saved(step, outcome).error();
    const bool has_moved_ranks =
        outcome.error() == Error::restore_needed && !outcome.left().empty();
    if ((outcome || has_moved_ranks) && witness_.confirmed.emplace(outcome.sequence(), step).second)
      note_whole();
    return noted(world, outcome);
  }

  // A fault just before may not have been noticed yet.
  void note_whole() { is_damaged_ = last_fault_ >= last_began_; }

  // Whether the restore of this number may find nothing: only if two faults have taken ranks since
  // all copies were last made. Numbers decide, since a rank may hear of an outcome much later.
  bool may_be_lost(Sequence number) const {
    std::optional<Sequence> whole;
    for (const auto* successes : {&witness_.confirmed, &witness_.restored}) {
      const auto later = successes->lower_bound(number);
      if (later != successes->begin()) whole = std::max(whole, {std::prev(later)->first});
    }
    if (!whole) return true;
    std::set<int> faults;
    for (const auto& [era, fault] : losses_) {
      if (era >= era_of(*whole) && era < era_of(number)) faults.insert(fault);
    }
    return faults.size() > 1;
  }

  Outcome recover(Communicator& world, Model& model) {
    last_began_ = simulation_.now();
    Outcome outcome = noted(world, world.restore(model.state()));
    lines(world, model).restored(world, model.step, model.state(), outcome).error();
    if (outcome) {
      EXPECT_EQ(model.field, witness_.saved.at({model.step, world.rank()}));
      const auto [first, is_new] = witness_.restored.emplace(outcome.sequence(), model.step);
      EXPECT_EQ(first->second, model.step);
      if (is_new) note_whole();
    }
    if (outcome.error() != Error::no_checkpoint && outcome.error() != Error::state_lost)
      return outcome;
    EXPECT_TRUE(may_be_lost(outcome.sequence())) << outcome;
    model = Model(world.rank());
    witness_.saved[{0, world.rank()}] = model.field;
    lines(world, model).offered(0, model.state());
    return noted_save(world, model, 0, world.start_over(model.state()));
  }

  // Only its outcome tells that this was a save.
  Outcome begin_timestep(Communicator& world, Model& model) {
    witness_.saved[{model.step, world.rank()}] = model.field;
    lines(world, model).offered(model.step, model.state());
    const Time began = simulation_.now();
    const bool is_last = model.step + 1 == kSteps;
    const Outcome outcome =
        world.begin_timestep(model.state(), is_last ? Timestep::ordinary : replayable);
    if (outcome && !outcome.saved()) return noted(world, outcome);
    last_began_ = std::max(last_began_, began);
    return noted_save(world, model, model.step, outcome);
  }

  // Until the end or a failure.
  Outcome compute(sim::Process& process, Communicator& world, Parts& parts, Model& model) {
    Outcome outcome = recover(world, model);
    while (outcome && model.step < kSteps) {
      const int step = model.step;
      std::optional<Request> saving;
      if (style_ == Style::timed_saves) {
        outcome = begin_timestep(world, model);
      } else if (step % 3 == 2) {
        witness_.saved[{step, world.rank()}] = model.field;
        lines(world, model).offered(step, model.state());
        last_began_ = simulation_.now();
        const bool blocks = step % 2 == 0 || style_ == Style::blocking_saves;
        if (blocks) outcome = noted_save(world, model, step, world.save(model.state()));
        if (!blocks) saving = world.start_save(model.state());
      }
      if (outcome) outcome = timestep(world, parts, model);
      if (saving) {
        EXPECT_TRUE(noted_save(world, model, step, saving->wait()) || !outcome);
      }
      process.sleep(random_.up_to(500ms));
    }
    if (!outcome) return outcome;
    witness_.results[world.rank()] = model.field;
    expect_no_conflict(world);
    return noted(world, lines(world, model).finished(model.step, world.finish()));
  }

  void play(sim::Process& process) try {
    if (setup_.seed % 2 == 0) process.checkpoints.timing.window = 400ms;
    if (setup_.seed % 3 == 0) process.checkpoints.timing.most_timesteps = 3;
    Communicator world = process.join();
    Model model(world.rank());
    lives_[&model] = ++last_life_;
    Parts parts;
    for (;;) {
      // As a program does that empties its file. One that wakes from a pause may have been given
      // its rank long ago, and nothing can keep it from its files.
      if (!struck_.contains(process.id().node)) witness_.results.erase(world.rank());
      const Outcome outcome = compute(process, world, parts, model);
      if (outcome) break;
      if (needs_rejoin(outcome.error())) {
        world = world.rejoin();
      } else {
        ASSERT_EQ(outcome.error(), Error::restore_needed) << outcome;
      }
    }
    witness_.has_finished = true;
  } catch (const JoinError&) {
    if (process.id().slot == 0)
      simulation_.after(0s, [this, node = process.id().node] { restart(node); });
  }

  sim::Random random_;
  sim::Setup setup_;
  int faults_left_;
  Style style_;                                // In batches, each sum follows halos and sums.
  std::set<std::pair<Sequence, int>> losses_;  // The era in which a fault took a node's ranks.
  // These three only aim faults at recoveries.
  bool is_damaged_ = false;
  Time last_fault_;
  Time last_began_;  // A save or a restore, on any rank.
  EventKind trigger_{};
  int countdown_ = 0;
  std::size_t moves_ = 0;
  std::set<NodeId> struck_;
  std::map<const Model*, long> lives_;  // A later life may have the same address.
  long last_life_ = 0;
  Witness witness_;
  history::Checker checker_;
  sim::Simulation simulation_;
};

void expect_the_bits_of_an_undisturbed_run(Style style, const std::string& usual_seeds) {
  const char* const given = std::getenv("CHECKPOINT_SEEDS");
  const std::string seeds = given != nullptr ? given : usual_seeds;
  const std::uint64_t end = std::stoull(seeds.substr(seeds.find('-') + 1));
  std::size_t restores = 0;
  std::size_t moves = 0;
  for (std::uint64_t seed = std::stoull(seeds); seed < end; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial disturbed(seed, 8, style);
    EXPECT_TRUE(disturbed.results() == Trial(seed, 0, style).results());
    restores += disturbed.restores();
    moves += disturbed.moves();
  }
  std::cout << restores << " restores, " << moves << " moves\n";
  EXPECT_GT(moves, 0U);
  EXPECT_GT(restores, 0U);
}

TEST(CheckpointSchedules, EndWithTheBitsOfAnUndisturbedRun) {
  expect_the_bits_of_an_undisturbed_run(Style::usual, "0-25");
}

TEST(CheckpointSchedules, EndWithThoseBitsThoughDeathsStrikeInsideBatches) {
  expect_the_bits_of_an_undisturbed_run(Style::in_batches, "0-8");
}

TEST(CheckpointSchedules, EndWithThoseBitsThoughRestoresRelyOnStandIns) {
  expect_the_bits_of_an_undisturbed_run(Style::blocking_saves, "0-12");
}

TEST(CheckpointSchedules, EndWithThoseBitsThoughTheLibraryTimesTheSaves) {
  expect_the_bits_of_an_undisturbed_run(Style::timed_saves, "0-12");
}

}  // namespace
}  // namespace gridcast
