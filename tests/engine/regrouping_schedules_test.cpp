// Seeded programs whose teams change under their names, between saves, deaths and restores. Each
// use of a team checks who is in it. REGROUPING_SEEDS=FIRST-END runs other seeds than the suite's.
#include <gtest/gtest.h>

#include <set>

#include "base/checksum.hpp"
#include "sim/random.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr int kSteps = 16;

using Part = std::optional<Communicator>;

// What a program does with one name. Its teams are the same throughout a phase.
struct Habit {
  enum class Kind : std::uint8_t { split, split_of_a_block, subgroup, subgroup_of_the_phase };
  // The last two begin the next phase with reopen(), and the first makes its teams in any case.
  enum class Ending : std::uint8_t { replaces, destroys, leaves };

  Kind kind{};
  Ending ending{};
  int phase_length = 0;
  bool leaves_a_rank_out = false;
  bool keeps_it_across_restores = false;
  bool rank_0_discards_it = false;
  std::uint64_t seed = 0;

  bool is_subgroup() const { return kind >= Kind::subgroup; }
};

Habit drawn_habit(sim::Random& random) {
  Habit habit{.kind = static_cast<Habit::Kind>(random.below(4)),
              .ending = static_cast<Habit::Ending>(random.below(3)),
              .phase_length = random.pick(std::array{2, 3, 5, kSteps}),
              .leaves_a_rank_out = random.percent(30),
              .seed = random.below(1000)};
  habit.keeps_it_across_restores =
      habit.kind != Habit::Kind::subgroup_of_the_phase && random.percent(30);
  habit.rank_0_discards_it = !habit.keeps_it_across_restores && random.percent(25);
  return habit;
}

// One rank's use of one name.
class Team {
 public:
  Team(const Habit& habit, std::string name, const Communicator& world)
      : habit_(habit), name_(std::move(name)), self_(world.rank()), ranks_(world.size()) {}

  static Rank block_of(Rank rank) { return rank / 2; }

  void on_restored() {
    if (!habit_.keeps_it_across_restores) part_.reset();
    has_sought_ = part_.has_value();
  }

  Outcome use(Communicator& all, Communicator& block, int step) {
    phase_ = step / habit_.phase_length;
    Communicator& parent = habit_.kind == Habit::Kind::split_of_a_block ? block : all;
    const bool replaces =
        habit_.ending == Habit::Ending::replaces && step % habit_.phase_length == 0;
    Outcome outcome = replaces ? make(parent) : has_sought_ ? Outcome() : reopen_or_make(parent);
    if (!outcome) return outcome;
    outcome = count_members();
    if (outcome.error() != Error::refused) return outcome;
    EXPECT_TRUE(habit_.keeps_it_across_restores && habit_.phase_length < kSteps) << outcome;
    outcome = reopen_or_make(parent);
    return outcome ? count_members() : outcome;
  }

  void end_step(int next) {
    if (habit_.ending == Habit::Ending::replaces || next % habit_.phase_length != 0) return;
    if (part_ && habit_.ending == Habit::Ending::leaves) part_->leave();
    part_.reset();
    has_sought_ = false;
  }

 private:
  // Subgroups are the pairs of a round-robin tournament, so that none comes twice.
  int colour_of(Rank rank) const {
    if (habit_.is_subgroup()) {
      const int last = ranks_ - 1;
      const Rank mate = rank == last ? phase_ : (2 * phase_ - rank + last) % last;
      return std::min(rank, mate == rank ? last : mate);
    }
    if (habit_.leaves_a_rank_out && rank == phase_ + 1) return -1;
    const int colour = static_cast<int>(base::checksum_of_numbers(habit_.seed, phase_, rank) % 3);
    return habit_.kind == Habit::Kind::split ? colour : 3 * block_of(rank) + colour;
  }

  std::vector<Rank> members() const {
    std::vector<Rank> members;
    for (Rank rank = 0; rank < ranks_; ++rank) {
      if (colour_of(rank) == colour_of(self_)) members.push_back(rank);
    }
    return members;
  }

  std::string name() const {
    return habit_.kind == Habit::Kind::subgroup_of_the_phase ? name_ + std::to_string(phase_)
                                                             : name_;
  }

  Outcome make(Communicator& parent) {
    const Split made = habit_.is_subgroup() ? parent.subgroup(name(), members())
                                            : parent.split(name(), colour_of(self_));
    if (made.outcome) part_ = made.communicator;
    has_sought_ = true;
    return made.outcome;
  }

  Outcome reopen_or_make(Communicator& parent) {
    part_ = parent.reopen(name());
    has_sought_ = true;
    return part_ ? Outcome() : make(parent);
  }

  Outcome count_members() {
    if (habit_.rank_0_discards_it && colour_of(self_) == colour_of(0)) {
      if (self_ == 0) part_.reset();
      return {};
    }
    EXPECT_TRUE(part_ || colour_of(self_) < 0) << name();
    if (!part_) return {};
    std::array bits{1U << static_cast<unsigned>(self_)};
    Outcome outcome = part_->allreduce(bits, bits, Op::sum);
    unsigned wanted = 0;
    for (const Rank rank : members()) wanted |= 1U << static_cast<unsigned>(rank);
    EXPECT_TRUE(!outcome || bits[0] == wanted) << name() << " in phase " << phase_;
    return outcome;
  }

  const Habit& habit_;
  std::string name_;
  Rank self_;
  int ranks_;
  int phase_ = 0;
  Part part_;
  bool has_sought_ = false;
};

struct Counts {
  int restores = 0;
  int fresh_starts = 0;
};

class Trial {
 public:
  Trial(std::uint64_t seed, Counts& counts)
      : random_(seed),
        counts_(counts),
        setup_(drawn_setup(seed)),
        simulation_(setup_, [this](sim::Process& process) { play(process); }) {
    for (Habit& habit : habits_) habit = drawn_habit(random_);
    simulation_.observe([this](NodeId node, const Event& event) { on(node, event); });
    arm();
  }

  void run() {
    EXPECT_EQ(simulation_.run(), std::nullopt);
    EXPECT_GE(finished_, setup_.ranks().size());
  }

 private:
  sim::Setup drawn_setup(std::uint64_t seed) {
    const bool has_spares = random_.percent(60);
    sim::Setup setup{.first_map = Map({3, has_spares ? 5 : 4}),
                     .ranks_per_node = static_cast<Slot>(random_.between(1, 2)),
                     .keeps_checkpoints = true,
                     .seed = seed,
                     .jitter = random_.up_to(300us)};
    if (has_spares) setup.first_map.set_holders(Holders({node_id(4), node_id(9), node_id(14)}));
    return setup;
  }

  void arm() {
    trigger_ = random_.pick(std::array{EventKind::matched, EventKind::prepared,
                                       EventKind::committed, EventKind::committed});
    countdown_ = random_.between(1, random_.pick(std::array{60, 600}));
  }

  // Three deaths at once may take a rank's state together with its copy. A cut begins no era.
  void on(NodeId node, const Event& event) {
    if (event.kind != trigger_ || --countdown_ > 0 || !dead_.empty() || faults_left_ == 0) return;
    if (furthest_step_ >= kSteps - 1) return;
    --faults_left_;
    arm();
    if (random_.percent(20)) {
      const Link link{node,
                      setup_.first_map.shape().neighbour(node, random_.pick(kDirections)).value()};
      simulation_.abort(link);
      simulation_.cut(link);
      return simulation_.after(8s, [this, link] { simulation_.heal(link); });
    }
    dead_ = {node};
    for (int more = random_.pick(std::array{0, 0, 1, 2}); more > 0; --more)
      dead_.insert(random_.pick(setup_.first_map.live_nodes()));
    for (const NodeId victim : dead_) simulation_.kill_after(victim, random_.below(3));
    simulation_.after(1ms + random_.up_to(2s), [this] {
      for (const NodeId victim : dead_) simulation_.restart(victim);
      simulation_.after(random_.pick(std::array{0s, 3s}), [this] { dead_.clear(); });
    });
  }

  static Outcome reopen_or_split(Communicator& world, const char* name, int colour, Part& part) {
    part = world.reopen(name);
    if (part) return {};
    const Split made = world.split(name, colour);
    part = made.communicator;
    return made.outcome;
  }

  // Returns a success at the end, and also if the ranks agree to go back unasked.
  Outcome work(Communicator& world, std::vector<Team>& teams, int& step) {
    Part all;
    Part block;
    Outcome outcome = reopen_or_split(world, "all", 0, all);
    if (outcome) outcome = reopen_or_split(world, "block", Team::block_of(world.rank()), block);
    std::optional<Request> saving;
    std::array goes_back{0};
    while (outcome && step < kSteps && goes_back[0] == 0) {
      for (Team& team : teams) {
        if (outcome) outcome = team.use(all.value(), block.value(), step);
      }
      if (!outcome) break;
      furthest_step_ = std::max(furthest_step_, ++step);
      for (Team& team : teams) team.end_step(step);
      goes_back[0] = world.rank() == 1 && step < kSteps && random_.percent(4) ? 1 : 0;
      outcome = world.allreduce(goes_back, goes_back, Op::max);
      if (!outcome || step % steps_between_saves_ != 0) continue;
      if (saving) outcome = std::exchange(saving, {})->wait();
      if (outcome && saves_by_request_) saving = world.start_save({{"step", step}});
      if (outcome && !saves_by_request_) outcome = world.save({{"step", step}});
    }
    const Outcome saved = saving ? saving->wait() : Outcome();
    return saved || !outcome ? outcome : saved;
  }

  Outcome survive(Communicator& world) {
    std::vector<Team> teams;
    teams.reserve(habits_.size());
    for (const Habit& habit : habits_)
      teams.emplace_back(habit, std::string(1, static_cast<char>('a' + teams.size())), world);
    for (int step = 0;;) {
      Outcome outcome = world.restore({{"step", step}});
      if (world.rank() == 0)
        ++(outcome.error() == Error::state_lost ? counts_.fresh_starts : counts_.restores);
      if (outcome.error() == Error::no_checkpoint || outcome.error() == Error::state_lost)
        outcome = world.start_over({{"step", step = 0}});
      for (Team& team : teams) team.on_restored();
      if (outcome) outcome = work(world, teams, step);
      if (outcome && step < kSteps) continue;
      if (outcome) outcome = world.finish();
      if (outcome.error() != Error::restore_needed) return outcome;
    }
  }

  void play(sim::Process& process) try {
    Communicator world = process.join();
    Outcome outcome = survive(world);
    while (needs_rejoin(outcome.error())) {
      world = world.rejoin();
      outcome = survive(world);
    }
    EXPECT_TRUE(outcome) << outcome;
    ++finished_;
  } catch (const JoinError&) {  // Deaths and cuts have left it out, and a spare has its ranks.
    if (process.id().slot == 0 && finished_ == 0)
      simulation_.after(0s, [this, node = process.id().node] { simulation_.restart(node); });
  }

  sim::Random random_;
  Counts& counts_;
  sim::Setup setup_;
  std::array<Habit, 3> habits_;
  int steps_between_saves_ = random_.between(1, 6);
  bool saves_by_request_ = random_.percent(40);
  int faults_left_ = 6;
  int furthest_step_ = 0;
  int finished_ = 0;
  EventKind trigger_{};
  int countdown_ = 0;
  std::set<NodeId> dead_;
  sim::Simulation simulation_;
};

TEST(RegroupingSchedules, GiveEachStepItsOwnTeams) {
  const char* const given = std::getenv("REGROUPING_SEEDS");
  const std::string seeds = given != nullptr ? given : "0-60";
  const std::uint64_t end = std::stoull(seeds.substr(seeds.find('-') + 1));
  Counts counts;
  for (std::uint64_t seed = std::stoull(seeds); seed < end; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial(seed, counts).run();
  }
  std::cout << counts.restores << " restores, " << counts.fresh_starts << " fresh starts\n";
  EXPECT_GT(counts.fresh_starts, 0);
}

}  // namespace
}  // namespace gridcast
