#include "replay_trial.hpp"

#include <fmt/format.h>

#include "checkpoint/checkpoint_store.hpp"
#include "cpu_limit.hpp"
#include "replay_program.hpp"
#include "replay_saboteur.hpp"
#include "schedule.hpp"

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kShortRecord = 100'000;

sim::Setup draw_setup(std::uint64_t seed) {
  sim::Random random(seed);
  const Shape shape{random.between(3, 4), random.between(3, 5), random.percent(80)};
  sim::Setup setup{.first_map = Map(shape),
                   .ranks_per_node = random.pick(std::array<Slot, 4>{1, 1, 2, 3}),
                   .forwarding = random.percent(30) ? Forwarding::port : Forwarding::router,
                   .keeps_checkpoints = true,
                   .shares_plans = random.percent(80),
                   .seed = seed,
                   .jitter = random.up_to(300us)};
  std::set<NodeId> spares;
  if (random.percent(70)) {
    for (int row = 0; row < shape.rows; ++row) spares.insert(shape.node(row, shape.columns - 1));
  } else {
    for (int left = random.between(1, 4); left > 0; --left)
      spares.insert(node_id(random.below(shape.size())));
  }
  setup.first_map.set_holders(Holders({spares.begin(), spares.end()}));
  setup.placement = Placement::blocks(shape, 1, 1);
  if (random.percent(20)) setup.placement = Placement::blocks(shape, 2, 2);
  if (random.percent(5)) setup.record_bytes = kShortRecord;
  setup.timeouts.isolation = 30s;  // For one that wakes when all its neighbours have ended.
  if (random.percent(15)) setup.timeouts.hang = 70s;
  return setup;
}

class ReplayTrial {
 public:
  ReplayTrial(std::uint64_t seed, bool has_faults, bool has_messages, bool may_batch,
              std::ostream* story)
      : story_(story),
        setup_(watched(draw_setup(seed))),
        script_(seed, setup_.ranks().size(), std::nullopt, may_batch),
        causes_(script_, setup_.ranks(), setup_.record_bytes == kShortRecord, verdict_,
                std::bind_front(&ReplayTrial::take_ranks_kept_on, this)),
        simulation_(setup_, [this](sim::Process& process) { play(process); }) {
    if (has_messages) script_.add_messages(seed);
    if (seed - kFirstTeamSchedule < kFirstMessageSchedule - kFirstTeamSchedule)
      script_.add_teams_and_leads(seed, setup_.ranks().size());
    if (has_faults) saboteur_.emplace(simulation_, setup_, causes_, verdict_);
    simulation_.observe([this](NodeId node, const Event& event) { on_event(node, event); });
  }

  Verdict run() {
    tell(fmt::format("{}x{}, {} ranks a node, {} timesteps", setup_.first_map.shape().rows,
                     setup_.first_map.shape().columns, setup_.ranks_per_node,
                     script_.timesteps.size()));
    if (const std::optional<std::string> complaint = simulation_.run()) complain(*complaint);
    CpuLimit::count(simulation_.packets_carried());
    verdict_.add(checker_);
    if (std::ssize(results_) != setup_.ranks().size()) complain("some ranks have no result");
    const auto differs = [this](const auto& one) {
      return one.second != restores_.begin()->second;
    };
    if (std::ranges::any_of(restores_, differs))
      complain("a change of state after a restore was made on some ranks only");
    return verdict_;
  }
  const std::map<Rank, std::uint64_t>& results() const { return results_; }

 private:
  class Life final : public ReplayProgram::Stage {
   public:
    Life(ReplayTrial& trial, sim::Process& process, const Communicator& world)
        : trial_(trial), process_(process), world_(world) {
      trial_.living_.emplace(process_.id().node, this);
    }
    Life(const Life&) = delete;
    ~Life() override {
      std::erase_if(trial_.living_, [this](const auto& life) { return life.second == this; });
    }

    // Those whose image or digests lie in this rank's memory.
    void add_ranks_kept(std::set<Rank>& ranks) const {
      const auto& store = checkpoint::CheckpointStore::of(client::Access::handle(world_));
      const auto add = [&](const checkpoint::CheckpointShare& share) {
        for (const checkpoint::Images* images : {&share.copies, &share.seconds, &share.escrow}) {
          for (const PeerCount& image : images->list()) ranks.insert(image.peer);
        }
      };
      add(store.confirmed);
      if (may_be_saving_) add(store.draft);  // The others may have confirmed it.
      const checkpoint::ReplayRecord& record = store.replay.record;
      for (Rank rank = 0; rank < world_.size() && record.count_digests() > 0; ++rank) {
        if (record.digests_of(rank) != nullptr) ranks.insert(rank);
      }
    }

    void write(const std::string& line) override {
      trial_.tell(line);
      trial_.verdict_.fingerprint =
          sim::scramble(trial_.verdict_.fingerprint, base::checksum(line));
      trial_.checker_.read(line);
    }
    void sleep(Duration duration) override { process_.sleep(duration); }
    void complain(const std::string& complaint) override { trial_.complain(complaint); }
    void on_beginning(int step) override {
      may_be_saving_ = true;
      if (counts()) trial_.causes_.on_beginning(step, process_.now());
    }
    void on_begun(int step, const Outcome& outcome) override {
      may_be_saving_ = false;
      trial_.causes_.on_begun(step, outcome);
    }
    void on_spoiling(int step) override {
      if (counts()) trial_.causes_.on_spoiling(step);
    }
    void on_random_number(int step, bool is_provisional) override {
      if (counts()) trial_.causes_.on_random_number(step, is_provisional);
    }
    void on_restored(const Outcome& outcome) override { trial_.causes_.on_restored(outcome); }
    bool dies_soon() override {
      return trial_.saboteur_ && !std::exchange(trial_.has_had_doom_, true) &&
             trial_.saboteur_->kill_soon(process_.id().node);
    }
    void on_result(Rank rank, std::uint64_t digest, std::uint64_t restores) override {
      if (!counts() && trial_.results_.contains(rank)) return;
      trial_.results_[rank] = digest;
      trial_.restores_[rank] = restores;
    }

   private:
    // One that wakes from a long pause goes on for a moment, as if nothing had happened since.
    bool counts() const {
      return !trial_.saboteur_ || !trial_.saboteur_->is_away(process_.id().node);
    }

    ReplayTrial& trial_;
    sim::Process& process_;
    const Communicator& world_;
    bool may_be_saving_ = false;
  };

  std::set<Rank> take_ranks_kept_on(NodeId node) {
    std::set<Rank> ranks;
    while (const auto life = living_.extract(node)) life.mapped()->add_ranks_kept(ranks);
    tell(fmt::format("node {} kept ranks {}", index(node), fmt::join(ranks, " ")));
    return ranks;
  }

  sim::Setup watched(sim::Setup setup) {
    setup.warn = [this](std::string_view text) { tell(fmt::format("warning: {}", text)); };
    return setup;
  }

  void tell(std::string_view text) const {
    if (story_ == nullptr) return;
    const std::chrono::duration<double> time = simulation_.now() - sim::kStart;
    *story_ << fmt::format("[{:.6f}] {}\n", time.count(), text);
  }

  void complain(const std::string& complaint) {
    tell(complaint);
    verdict_.complaints.push_back(complaint);
  }

  void on_event(NodeId node, const Event& event) {
    if (story_ != nullptr) {
      tell(fmt::format("node {} {} in map {}: {} {} {}", index(node),
                       kEventNames.at(static_cast<std::size_t>(event.kind)),
                       static_cast<std::uint64_t>(event.epoch), event.subject, event.number,
                       event.detail));
    }
    if (event.kind == EventKind::hung_rank) complain("a rank was taken to have hung");
    const bool may_end = event.kind == EventKind::frozen || event.kind == EventKind::moved;
    if (const auto status = may_end ? simulation_.status(node) : std::nullopt)
      causes_.note_keepers(node, status->replay.keepers, simulation_.now());
    causes_.on_event(node, event, simulation_.now());
    if (saboteur_) saboteur_->on_event(node, event);
  }

  void play(sim::Process& process) try {
    process.checkpoints.timing.most_timesteps = 2 + setup_.seed % 5;
    if (setup_.seed % 3 == 0) process.checkpoints.timing.window = 300ms;
    Communicator world = process.join();
    Life life(*this, process, world);
    const Outcome outcome = ReplayProgram(script_, world, life, ++lives_).run();
    if (outcome) return saboteur_ ? saboteur_->on_finished() : void();
    if (!needs_rejoin(outcome.error()) || !saboteur_ || !saboteur_->is_away(process.id().node))
      return complain(fmt::format("rank {}: {}", world.rank(), outcome.message()));
    world = world.rejoin();  // In a job with spares, that throws once all the node's ranks ask.
  } catch (const JoinError&) {
    if (process.id().slot == 0 && saboteur_) saboteur_->on_ended(process.id().node);
  }

  std::ostream* story_;
  Verdict verdict_;
  sim::Setup setup_;
  ReplayScript script_;
  ReplayCauses causes_;
  history::Checker checker_;
  std::map<Rank, std::uint64_t> results_;
  std::map<Rank, std::uint64_t> restores_;
  long lives_ = 0;
  bool has_had_doom_ = false;
  std::multimap<NodeId, const Life*> living_;
  std::optional<ReplaySaboteur> saboteur_;
  sim::Simulation simulation_;
};

}  // namespace

Verdict run_replays(std::uint64_t seed, std::ostream* story, bool has_messages, bool may_batch) {
  ReplayTrial undisturbed(seed, false, has_messages, may_batch, nullptr);
  if (Verdict verdict = undisturbed.run(); !verdict.complaints.empty()) {
    if (story != nullptr) ReplayTrial(seed, false, has_messages, may_batch, story).run();
    verdict.complaints.front().insert(0, "without faults: ");
    return verdict;
  }
  ReplayTrial disturbed(seed, true, has_messages, may_batch, story);
  Verdict verdict = disturbed.run();
  if (verdict.complaints.empty() && disturbed.results() != undisturbed.results())
    verdict.complaints.emplace_back("the results differ from those of a run without faults");
  return verdict;
}

}  // namespace gridcast::faults
