#include "resume.hpp"

#include <fmt/format.h>

#include <csignal>

namespace gridcast::launch::simulation {
namespace {

using namespace std::chrono_literals;
using bootstrap::StopOrder;

constexpr std::uint16_t kRostersPort = 100;  // A launcher's is its place.
constexpr int kInterrupted = -SIGTERM;

std::vector<std::string> names_up_to(std::size_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back(fmt::format("h{}", names.size()));
  return names;
}

// The grid is a ring, so that it stays in one piece without any one machine.
JobSpec job_of(Site& site) {
  const Scene& scene = site.world.scene;
  JobSpec job{.map = Map(Shape(static_cast<int>(scene.hosts), 1, true)),
              .cluster = {.standby = scene.standbys > 0 ? "some" : ""},
              .named = std::make_shared<NamedRun>()};
  std::vector<NodeId> spares;
  for (std::size_t place = scene.hosts - scene.spares; place < scene.hosts; ++place)
    spares.push_back(node_id(place));
  if (!spares.empty()) job.map.set_holders(Holders(spares));
  job.named->command = site.command;
  if (scene.prepare) {
    job.mpi = MpiHost::openmpi;
    job.named->prepare = "./prepare";
    job.named->give_up_after = kMpiGivesUpAfter;
  }
  job.named->most_fruitless_attempts = scene.attempts;
  job.named->life = site.world.draw();
  return job;
}

JobLayout layout_of(const JobSpec& job, const Scene& scene, std::size_t machine) {
  JobLayout layout;
  const GivenPlace seat = job.cluster.seat.value_or(GivenPlace{names_up_to(scene.hosts), machine});
  for (const std::string& host : seat.hosts) {
    layout.machine_of_node.push_back(layout.machines.size());
    layout.machines.push_back(
        {host, {host, static_cast<std::uint16_t>(layout.machines.size())}, host});
  }
  layout.self = seat.place;
  if (scene.standbys > 0) layout.pool = names_up_to(scene.machines());
  return layout;
}

}  // namespace

std::size_t machine_named(const std::string& host) { return std::stoul(host.substr(1)); }

struct Resume::Roster {
  Roster(Site& site, std::size_t machine)
      : port(site.wires, {machine, kRostersPort},
             [](std::size_t at) { return Wires::Address(at, kRostersPort); }),
        gossip(port, site.world.scene.machines(), machine, kPaceOfHosts, "") {
    port.listen(std::bind_front(&HostGossip::answer, &gossip));
  }

  GossipPort port;
  HostGossip gossip;
};

class Resume::Launcher : private PlaceActions {
 public:
  explicit Launcher(Resume& command) : command_(command) {
    port_.listen(std::bind_front(&GossipLog::answer, &gossip_));
    command.mailbox_ = {};
    command.look();
    const auto tell = [this](const std::string& news) { command_.say(news); };
    host_.take_place({job_, layout_, gossip_, own_, tell}, facts_, *this);
  }

  void tick() {
    facts_.is_interrupted = command_.is_interrupted_;
    if (facts_.is_interrupted) stop_ranks();
    if (process_ && process_->order) order_stop(*process_->order);
    command_.look();
    host_.take_orders();
    if (host_.state() < HostState::closing) {
      follow_places();
      if (own_.began) tend_rank();
      if (world_.now() >= prepared_at_ && !own_.stopped) end_preparation();
    }
    host_.tick();
  }

  void crash() {
    if (!process_ || process_->exit_code) return;
    process_->order = {3, "rank aborted"};
    process_->exit_code = 3;
    deaths_.push_back({3, "a rank aborted"});
  }

  // Gives the exit code, or kTryAgain.
  int conclude() {
    gossip_.deliver([this](auto, auto) { facts_.has_finished = true; });
    const auto [code, news] =
        conclusion_of(*job_.named, host_.ending(), deaths_, facts_.has_finished, world_.now());
    if (!news.empty()) command_.say("run sea " + news);
    return code;
  }

 private:
  void follow_places() {
    if (host_.standby() == nullptr || ++ticks_ % 2 == 0) return;
    const std::vector<std::string> hosts = host_.standby()->holders_names();
    for (std::size_t at = 0; at < hosts.size(); ++at) {
      Machine& machine = layout_.machines[at];
      if (machine.host == hosts[at]) continue;
      machine.name = machine.host = hosts[at];
      gossip_.hang_up_on(at);
    }
  }

  void end_preparation() {
    prepared_at_ = kNever;
    const std::optional<std::uint64_t> step = site_.ranks.prepare(gossip_.offer().value().attempt);
    facts_.prepared = {step.value_or(0), step ? "" : "exited with code 1"};
  }

  void tend_rank() {
    if (process_) {
      process_->is_asked_to_stop = command_.mailbox_.stops_at_checkpoint;
      facts_.has_joined = process_->has_joined;
      if (world_.now() >= dies_at_ && !process_->exit_code) process_->exit_code = 128 + SIGKILL;
      if (process_->saw_finish) gossip_.publish("finished");
      facts_.is_finishing = process_->saw_finish;
      if (process_->exit_code) process_.reset();
    }
    gossip_.deliver([this](auto, auto) { facts_.has_finished = true; });
    facts_.is_idle = !process_;
    facts_.running.assign(process_ ? 1 : 0, node_id(layout_.self));
    if (!std::exchange(is_asking_, false)) return;
    host_.hear_nodes(process_ ? std::vector{process_->answer} : std::vector<NodeAnswer>());
  }

  void order_stop(const StopOrder& order) override {
    if (!command_.mailbox_.order) command_.mailbox_.order = order;
  }
  void ask_to_stop_at_checkpoint() override { command_.mailbox_.stops_at_checkpoint = true; }
  void show(const bootstrap::AttemptNote& /*note*/) override {}
  void show_absent(const std::vector<std::string>& /*machines*/) override {}
  void use_newest_build() override {}
  void ask_nodes(const std::vector<NodeId>& /*nodes*/) override { is_asking_ = true; }
  void stop_ranks() override { dies_at_ = std::min(dies_at_, world_.now() + world_.up_to(500ms)); }
  void kill_ranks() override { dies_at_ = world_.now(); }

  void note_start(const std::optional<bootstrap::AttemptNote>& attempt,
                  const Holders::Moves& seats) override {
    process_ = std::make_shared<ModelProcess>(ModelProcess{
        command_.machine_, layout_.self, attempt.value(), seats, !gossip_.came_back()});
  }

  // An MPI attempt has begun by now, though --prepare holds its ranks back.
  void seat_mpi_ranks(const Holders::Moves& seats) override {
    site_.promises.note_start(gossip_.offer().value().attempt, gossip_.began());
    process_->seats = seats;
  }
  void let_ranks_live_until(Time deadline) override {
    if (process_ && world_.now() < process_->lives_until) process_->lives_until = deadline;
  }
  void prepare() override { prepared_at_ = world_.now() + world_.scene.prepare.value(); }

  void start_ranks() override {
    site_.promises.note_start(gossip_.offer().value().attempt, gossip_.began());
    site_.ranks.start(process_);
    facts_.is_joining = true;
  }

  Resume& command_;
  Site& site_ = command_.site_;
  World& world_ = site_.world;
  HostMachine& host_ = command_.host_;
  const JobSpec job_ = host_.job_in_place();
  JobLayout layout_ = layout_of(job_, world_.scene, command_.machine_);
  GossipPort port_{site_.wires, {command_.machine_, layout_.self}, [this](std::size_t at) {
                     return Wires::Address(machine_named(layout_.machines[at].host), at);
                   }};
  GossipLog gossip_{port_, layout_, world_.draw(), "", [] {}};
  LauncherStatus own_{.port = 1 + command_.machine_};
  PlaceFacts facts_{
      .machines = 1, .nonce = world_.draw(), .has_no_input = true, .start_timeout = 2min};
  std::shared_ptr<ModelProcess> process_;
  std::vector<RankDeath> deaths_;
  Time dies_at_ = kNever;
  Time prepared_at_ = kNever;
  std::size_t ticks_ = 0;
  bool is_asking_ = false;
};

Resume::Resume(Site& site, std::size_t machine, Ended ended)
    : site_(site),
      machine_(machine),
      ended_(std::move(ended)),
      job_(job_of(site)),
      host_(job_, facts_, *this, 10min, /*is_impatient=*/false) {
  site.promises.note_new_command(machine);
  site.world.after(site.world.up_to(300ms), [this, life = std::weak_ptr(life_)] {
    if (!life.expired()) tick();
  });
}

Resume::~Resume() = default;

void Resume::strike(Blow blow) {
  if (blow == Blow::crash && launcher_) launcher_->crash();
  if (blow == Blow::stop) asked_.order = StopOrder::stop("of `gridcast stop`");
  if (blow == Blow::stop_at_checkpoint) asked_.stops_at_checkpoint = true;
  if (blow == Blow::signal) has_signal_ = true;
  if (blow == Blow::shut_down) is_interrupted_ = true;
}

void Resume::tick() {
  World& world = site_.world;
  if (!world.is_launcher_paused(machine_)) {
    if (roster_) roster_->gossip.tick(world.now());
    step();
    note_state();
    if (is_interrupted_ && !launcher_) return Ended(ended_)(kInterrupted, std::nullopt);
    if (host_.state() == HostState::exited)
      return Ended(ended_)(host_.exit_code(), job_.named->letter);
  }
  world.after(kTick + world.up_to(1ms), [this, life = std::weak_ptr(life_)] {
    if (!life.expired()) tick();
  });
}

void Resume::step() {
  const HostState state = host_.state();
  if (state == HostState::joining || state == HostState::opening) {
    if (site_.world.has(machine_, Blow::lack_port)) return host_.fail("its port is taken", true);
    if (state == HostState::joining) return join_pool();
    launcher_ = std::make_unique<Launcher>(*this);
    return;
  }
  if (!mailbox_.order) mailbox_.order = asked_.order;
  mailbox_.stops_at_checkpoint = mailbox_.stops_at_checkpoint || asked_.stops_at_checkpoint;
  if (std::exchange(has_signal_, false)) host_.hear_stop_signal();
  if (!launcher_) return look(), host_.tick();
  launcher_->tick();
  if (host_.state() < HostState::closed) return;
  note_state();
  const bool is_displaced = host_.state() == HostState::displaced;
  const std::string refusal = is_displaced ? "" : host_.refusal();
  const int code =
      is_displaced || is_interrupted_ || !refusal.empty() ? kTryAgain : launcher_->conclude();
  launcher_.reset();
  mailbox_ = {};
  look();
  if (!is_interrupted_) refusal.empty() ? host_.conclude(code) : host_.fail(refusal, false);
}

void Resume::join_pool() {
  const Scene& scene = site_.world.scene;
  look();
  Pool pool{.names = names_up_to(scene.machines()),
            .self = machine_,
            .nodes = std::vector<std::size_t>(scene.hosts, 1),
            .first = {.life = job_.named->life, .disk = host_.disk().probe(false)},
            .port = kRostersPort};
  roster_ = std::make_unique<Roster>(site_, machine_);
  roster_->gossip.stand(pool.first);
  look();
  host_.join_pool(std::move(pool));
}

void Resume::look() {
  facts_.now = site_.world.now();
  facts_.order = mailbox_.order;
  facts_.stops_at_checkpoint = mailbox_.stops_at_checkpoint;
  if (roster_) facts_.roster.take_from(roster_->gossip);
  for (auto& [kind, view] : finished_tasks_) host_.disk().finish(kind, std::move(view));
  finished_tasks_.clear();
  host_.disk().tick(facts_.now, /*activity=*/0);
}

void Resume::note_state() {
  const HostState state = host_.state();
  if (std::exchange(noted_state_, state) == state) return;
  site_.world.tell(machine_, fmt::format("is {}", name_of(state)));
  ++site_.world.tally[fmt::format("entries to {}", name_of(state))];
  site_.on_state(machine_, state);
}

void Resume::use_disk(const DiskTask& task) {
  const bool is_probe = task.kind == DiskTask::Kind::probe;
  std::erase_if(finished_tasks_,
                [=](const auto& it) { return (it.first == DiskTask::Kind::probe) == is_probe; });
  std::uint64_t& tasks = tasks_[is_probe ? 1 : 0];
  site_.folders.run(machine_, task, life_,
                    [this, &tasks, number = ++tasks, kind = task.kind](DiskView view) {
                      if (number == tasks) finished_tasks_.emplace_back(kind, std::move(view));
                    });
}

void Resume::show_lack(const std::string& /*why*/) {
  roster_.reset();
  mailbox_ = {};
}

void Resume::stand(const HostStanding& standing) { roster_->gossip.stand(standing); }

void Resume::ask_place(const JobSpec& job, RunId run) {
  host_.hear_of_place(site_.ranks.is_member(job.cluster.seat.value().place, run, machine_));
}

}  // namespace gridcast::launch::simulation
