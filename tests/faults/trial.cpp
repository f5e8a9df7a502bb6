#include "trial.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <ostream>

#include "base/codec.hpp"
#include "cpu_limit.hpp"

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHarmlessPause = 2s;

std::string describe(Link link) {
  return fmt::format("{}-{}", index(link.first), index(link.second));
}

// The longest that a node which is cut off for good can take to end.
Duration longest_agony(const Timeouts& timeouts) {
  return 2 * timeouts.isolation + timeouts.start + 4 * timeouts.suspicion;
}

// By then a node that is in reach again knows whether it is still in the map.
Duration time_to_settle(const Timeouts& timeouts) { return 3 * timeouts.suspicion; }

std::uint64_t hash_of(const fabric::Packet& packet, std::uint64_t seed) {
  const fabric::Label& label = packet.label;
  base::Encoder header;
  std::apply(
      [&](const auto&... field) { (header.put(field), ...); },
      std::tie(packet.kind, packet.session, packet.number, packet.acknowledged, packet.epoch,
               packet.source, packet.port, packet.head, packet.tail, label.owner, label.check,
               label.sequence, label.tag, label.amount, label.opcode, packet.route.bytes()));
  const base::Bytes bytes = header.take();
  seed = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  return XXH3_64bits_withSeed(packet.payload.bytes().data(), packet.payload.size, seed);
}

sim::Setup for_trial(sim::Setup setup, std::uint64_t& fingerprint) {
  setup.patience = 2 * longest_agony(setup.timeouts);
  if (setup.tamper || !std::getenv("HASH_PACKETS")) return setup;
  setup.tamper = [&](const fabric::Packet& packet) { fingerprint = hash_of(packet, fingerprint); };
  return setup;
}

// A limit on time grows only if a slow link's `needed` time would leave the system less than a
// third of it, and then only by enough to leave that third.
Duration extension(Duration limit, Duration needed) {
  return std::max(Duration(), needed - 2 * limit / 3);
}

}  // namespace

class Trial::Rank final : public ClientEnvironment {
 public:
  Rank(Trial& trial, sim::Process& process)
      : trial_(trial), process_(process), node_(process.id().node) {}

  void run() {
    if (run_client(trial_.script_, *this) != ClientEnding::refused)
      return trial_.ended_for_good(node_);
    has_joined_&& trial_.has_spares() ? trial_.restart_as_spare(node_, is_new_)
                                      : trial_.refused(node_);
  }

  Communicator join() override {
    Communicator world = process_.join();
    has_joined_ = true;
    is_new_ = world.rejoined();
    trial_.joined(node_, world.rejoined());
    return world;
  }
  Time now() override { return process_.now(); }
  bool shares_clock() const override { return true; }
  std::optional<int> process() const override {
    if (!trial_.has_spares()) return std::nullopt;
    return trial_.setup_.ranks().number(process_.id());
  }
  void sleep(Duration duration) override { process_.sleep(duration); }
  void write(const std::string& line) override { trial_.record(line); }
  void note(const TrafficDemand& demand) override {
    trial_.bottlenecks_.called(node_, demand, now());
  }

  bool votes_to_stop(const Communicator& world) override {
    trial_.phases_ = std::max(trial_.phases_, ++phases_);
    trial_.last_members_ = world.members();
    return trial_.may_stop();
  }
  void rest() override {
    is_new_ = false;
    sleep(trial_.rest());
  }

 private:
  Trial& trial_;
  sim::Process& process_;
  NodeId node_;
  std::size_t phases_ = 0;
  bool has_joined_ = false;
  bool is_new_ = false;  // To a running job, and no vote has succeeded since.
};

Trial::Trial(const sim::Setup& setup, const ClientScript& script, std::ostream* story)
    : setup_(for_trial(setup, verdict_.fingerprint)),
      script_(script),
      story_(story),
      random_(setup.seed),
      damage_(setup.first_map),
      excuses_(setup.first_map, time_to_settle(setup.timeouts)),
      alibis_(setup.first_map),
      ballots_(setup_.casting_votes.get()),
      bottlenecks_(setup.speed),
      simulation_(setup_, [this](sim::Process& process) { Rank(*this, process).run(); }) {
  simulation_.observe([this](NodeId node, const Event& event) { observe(node, event); });
  simulation_.extend_patience([this](Time since) {
    return extension(setup_.patience, bottlenecks_.least_time(damage_, since));
  });
}

void Trial::tell(const std::string& line) {
  if (!story_) return;
  const std::chrono::duration<double> time = simulation_.now() - sim::kStart;
  *story_ << fmt::format("[{:.6f}] {}", time.count(), line) << std::endl;
}

void Trial::record(const std::string& line) {
  tell(line);
  if (setup_.casting_votes) checker_.expect_launcher();
  checker_.read(line);
  verdict_.fingerprint = sim::scramble(verdict_.fingerprint, std::hash<std::string>()(line));
  if (!line.starts_with("returned")) return;
  const history::HistoryLine fields(line);
  std::string name(fields.word("comm"));
  if (const auto place = fields.find("provisional")) {
    name += fmt::format(" {}", *place);
    verdict_.tally[fields.word("error") == "none" ? "in_batch.results" : "in_batch.failures"] += 1;
  }
  bottlenecks_.returned(name, fields.number("seq"), fields.word("error") == "none",
                        simulation_.now());
  if (const auto algorithm = fields.find("algorithm"); algorithm && !algorithm->empty()) {
    verdict_.tally[fmt::format("runs.with.{}", *algorithm)] = 1;
  }
}

// Nothing on disk is trusted, so a job whose nodes have all been restarted is a new job.
void Trial::joined(NodeId node, bool job_was_running) {
  const std::size_t ranks =
      has_spares() ? setup_.ranks().size() : setup_.first_map.live_count() * setup_.ranks_per_node;
  if (++joins_ == ranks && on_start_) on_start_();
  if (!job_was_running && in_job_.empty() && !damage_.majority_survives()) {
    verdict_.add(checker_);
    checker_ = {};
    reassess();
  }
  in_job_.insert(node);
}

void Trial::observe(NodeId node, const Event& event) {
  if (story_) {
    tell(fmt::format("node {} {} epoch={} subject={} number={} detail={}", index(node),
                     kEventNames.at(static_cast<std::size_t>(event.kind)),
                     static_cast<std::uint32_t>(event.epoch), event.subject, event.number,
                     event.detail));
  }
  count_packets();
  follow_incarnation(node, event.kind);
  std::optional<engine::Status> status;
  if (event.kind == EventKind::installed) status = simulation_.status(node);
  if (status || event.kind != EventKind::installed) {
    excuses_.observe(node, event, status ? status->dead : std::vector<NodeId>(), simulation_.now());
  }
  alibis_.observe(node, event);
  count_votes(node, event);
  if (status) {
    alibis_.judge(status->rates);
    if (status->sent_bytes < status->plain_bytes) verdict_.tally["runs.with_compression"] = 1;
    if (!status->moves.empty()) verdict_.tally["runs.with_a_takeover"] = 1;
    if (has_spares() && status->dead.size() > setup_.first_map.holders().spares().size())
      verdict_.tally["runs.out_of_spares"] = 1;
    if (!status->rates.slow_ports().empty()) verdict_.tally["runs.naming_a_port"] = 1;
  }
  if (event.kind == EventKind::started) open_collectives_.emplace(node, event.subject);
  if (event.kind == EventKind::committed || event.kind == EventKind::failed) {
    open_collectives_.erase({node, event.subject});
    resumed_.erase({node, event.subject});
  }
  if (event.kind == EventKind::resumed) {
    verdict_.tally["runs.with_a_resume"] = 1;
    resumed_.emplace(node, event.subject);
  }
  if (event.kind == EventKind::link_distrusted) verdict_.tally["runs.lowering_a_share"] = 1;
  if (event.kind == EventKind::frozen) recovering_.insert(node);
  if (event.kind == EventKind::installed) recovering_.erase(node);
  if (event.kind == EventKind::leaving && !std::exchange(agreed_to_stop_, true) && has_spares())
    check_links_of_spares();
}

void Trial::count_votes(NodeId node, const Event& event) {
  ballots_.observe(node, event);
  if (event.kind != EventKind::decided) return;
  const std::optional<engine::Status> status = simulation_.status(node);
  if (!status) return;  // The leader has died, and tells nobody.
  Map last = setup_.first_map;
  for (const NodeId dead : status->dead) last.set_live(dead, false);
  if (const auto complaint = ballots_.complaint(event, last.live_nodes()))
    verdict_.complaints.push_back(*complaint);
}

// They have no rank to report their conflicts.
void Trial::check_links_of_spares() {
  for (const NodeId node : setup_.first_map.live_nodes()) {
    const engine::Status status = simulation_.status(node).value_or(engine::Status());
    for (const engine::Status::Neighbour& link : status.neighbours) {
      if (link.sent.conflicts > 0)
        verdict_.complaints.push_back(fmt::format("node {} saw conflicts", index(node)));
    }
  }
}

// A link that damages many packets counts as cut, but may still let a new incarnation in. That one
// never drops out of the main part, so reassess() has no excuse for it. It gets one only when it
// ends, since an unused excuse would hide a later wrong eviction.
void Trial::follow_incarnation(NodeId node, EventKind point) {
  if (point == EventKind::admitted && !unbearable_links_.empty() && !damage_.in_main_part(node))
    excusable_until_[node] = kNever;
  if (point == EventKind::admitted) put_out_.erase(node);
  if (point != EventKind::evicted && point != EventKind::isolated) return;
  put_out_.insert(node);
  const auto until = excusable_until_.extract(node);
  if (until && simulation_.now() <= until.mapped()) excuse(node);
}

void Trial::later(Duration wait, std::function<void()> fault) {
  expect_fault();
  const auto timer = timers_.insert(simulation_.now() + wait);
  simulation_.after(wait, [this, timer, fault = std::move(fault)] {
    timers_.erase(timer);
    fault();
    fault_done();
  });
}

void Trial::striking(const std::string& kind, const std::string& where) {
  tell(fmt::format("FAULT {} {}", kind, where));
  last_fault_ = simulation_.now();
  ++verdict_.tally["faults." + kind];
  const auto protects = [&](NodeId node) { return damage_.never_out(node); };
  if (std::ranges::any_of(open_collectives_, protects, &std::pair<NodeId, std::uint64_t>::first)) {
    verdict_.tally["runs.striking_an_open_collective"] = 1;
  }
  if (kind != "heal" &&
      std::ranges::any_of(resumed_, protects, &std::pair<NodeId, std::uint64_t>::first)) {
    verdict_.tally["runs.striking_a_resumed_collective"] = 1;
  }
  if (std::ranges::any_of(recovering_, protects)) verdict_.tally["runs.striking_a_recovery"] = 1;
}

void Trial::excuse(NodeId node) {
  const std::size_t first = index(node) * setup_.ranks_per_node;
  record(fmt::format("struck {}={}-{}", has_spares() ? "processes" : "ranks", first,
                     first + setup_.ranks_per_node - 1));
}

// Without a sure majority, nothing says who may be left out until all is repaired. All the other
// promises still hold.
void Trial::reassess(std::optional<NodeId> unexcused) {
  bottlenecks_.on_new_damage(simulation_.now());
  const std::vector<NodeId> dropped = damage_.reassess();
  for (const NodeId node : damage_.majority_survives() ? dropped : setup_.first_map.live_nodes()) {
    if (node != unexcused) excuse(node);
    excusable_until_.erase(node);
  }
  for (const NodeId node : setup_.first_map.live_nodes()) {
    const bool in_reach =
        damage_.majority_survives() ? damage_.in_main_part(node) : damage_.is_repaired();
    excuses_.set_in_reach(node, in_reach, simulation_.now());
  }
  const Time settled = simulation_.now() + time_to_settle(setup_.timeouts);
  for (auto& [node, until] : excusable_until_) {
    if (damage_.in_main_part(node)) until = std::min(until, settled);
  }
}

void Trial::kill(NodeId node, Death death) {
  if (!dead_.insert(node).second) return;
  striking(death == Death::power_off ? "power_off" : "kill", std::to_string(index(node)));
  alibis_.take_away(node);
  if (death == Death::kill) simulation_.kill(node);
  if (death == Death::power_off) simulation_.power_off(node);
  if (death == Death::amid_sending) simulation_.kill_after(node, random_.below(4));
  if (!damage_.in_main_part(node)) excuse(node);
  excuses_.note_death(node);
  wakes_.erase(node);
  excusable_until_.erase(node);
  damage_.set_away(node, true);
  reassess();
}

void Trial::restart(NodeId node) {
  kill(node, Death::kill);
  striking("restart", std::to_string(index(node)));
  dead_.erase(node);
  in_job_.erase(node);
  ballots_.note_death(node);
  simulation_.restart(node);
  damage_.set_away(node, false);
  reassess();
}

void Trial::pause(NodeId node, Duration duration) {
  if (!running(node) || wakes_.contains(node)) return;
  const bool is_long = duration > kHarmlessPause;
  striking(is_long ? "long_pause" : "pause",
           fmt::format("{} for {} us", index(node), duration.count() / 1000));
  simulation_.pause(node, duration);
  if (!is_long) return later(duration, [] {});

  alibis_.take_away(node);
  wakes_[node] = simulation_.now() + duration;
  damage_.set_away(node, true);
  reassess();
  later(duration, [this, node] {
    const auto wake = wakes_.find(node);
    if (wake == wakes_.end() || wake->second != simulation_.now()) return;
    wakes_.erase(wake);
    last_fault_ = simulation_.now();
    damage_.set_away(node, false);
    reassess();
  });
}

void Trial::cut(Link link, bool one_way) {
  striking(one_way ? "one_way_cut" : "cut", describe(link));
  alibis_.trouble(link);
  simulation_.cut(link, one_way);
  damage_.set_cut(link, true);
  reassess();
}

void Trial::cut_briefly(Link link, bool one_way, Duration duration) {
  if (damage_.is_cut(link)) return;
  striking("brief_cut", fmt::format("{} for {} us", describe(link), duration.count() / 1000));
  alibis_.trouble(link);
  simulation_.cut(link, one_way);
  later(duration, [this, link] {
    if (!damage_.is_cut(link)) heal_in_simulation(link);
  });
}

void Trial::heal(Link link) {
  striking("heal", describe(link));
  heal_in_simulation(link);
  damage_.set_cut(link, false);
  reassess();
}

void Trial::heal_in_simulation(Link link) {
  simulation_.heal(link);
  bottlenecks_.heal(link);
  unbearable_links_.erase(std::minmax(link.first, link.second));
}

void Trial::reset(Link link) {
  striking("reset", describe(link));
  alibis_.trouble(link);
  simulation_.reset(link);
}

void Trial::abort(Link link) {
  striking("lossy_reset", describe(link));
  alibis_.trouble(link);
  simulation_.abort(link);
}

// Ranks that rested through a link's trouble would never meet it.
void Trial::work_during(Duration duration) {
  hurry();
  for (int times = 0; times < 2; ++times) later(random_.up_to(duration), [this] { hurry(); });
}

void Trial::keep_resetting(Link link, Duration period, Duration duration) {
  striking("flap", fmt::format("{} every {} us for {} us", describe(link), period.count() / 1000,
                               duration.count() / 1000));
  alibis_.trouble(link);
  for (Duration wait{}; wait <= duration; wait += period) {
    simulation_.after(wait, [this, link] { simulation_.abort(link); });
  }
  work_during(duration);
  later(duration, [this] { last_fault_ = simulation_.now(); });
}

void Trial::corrupt(Link link, double share, std::optional<Duration> duration) {
  striking("corrupt", fmt::format("{} in a share of {}", describe(link), share));
  alibis_.trouble(link);
  simulation_.corrupt(link, share);
  work_during(duration.value_or(3s));
  if (share > kBearableCorruption) {
    unbearable_links_.insert(std::minmax(link.first, link.second));
    damage_.set_cut(link, true);
    reassess();
  }
  if (duration) later(*duration, [this, link] { heal(link); });
}

void Trial::slow_without_work(Link link, double share) {
  striking("slow", fmt::format("{} to a share of {}", describe(link), share));
  alibis_.trouble(link);
  simulation_.slow(link, share);
  bottlenecks_.slow(link, share, simulation_.now());
}

void Trial::slow(Link link, double share, std::optional<Duration> duration) {
  slow_without_work(link, share);
  work_during(duration.value_or(3s));
  if (duration) later(*duration, [this, link] { heal(link); });
}

void Trial::slow_port(NodeId node, double inward, double outward) {
  striking("slow_port",
           fmt::format("{} to {} inward and {} outward", index(node), inward, outward));
  alibis_.slow_port(node);
  simulation_.slow_port(node, inward, outward);
}

void Trial::stall(const std::vector<Link>& links, Duration duration) {
  striking(links.size() > 1 ? "stall_between_rows" : "stall",
           fmt::format("{} for {} us", describe(links.front()), duration.count() / 1000));
  for (const Link& link : links) {
    alibis_.trouble(link);
    simulation_.stall(link, duration);
  }
  later(duration, [] {});
}

void Trial::stall_connection(Link one_way, Duration duration) {
  striking("stalled_connection",
           fmt::format("{} for {} us", describe(one_way), duration.count() / 1000));
  alibis_.trouble(one_way);
  simulation_.stall_connection(one_way, duration);
  later(duration, [] {});
}

void Trial::refused(NodeId node) {
  if (!dead_.insert(node).second) return;
  alibis_.take_away(node);
  const bool had_time = simulation_.now() - last_fault_ > time_to_settle(setup_.timeouts);
  if (damage_.majority_survives() && damage_.in_main_part(node) && had_time && !agreed_to_stop_) {
    verdict_.complaints.push_back(fmt::format("node {} was in reach, and refused", index(node)));
  }
  damage_.set_away(node, true);
  reassess();
}

// One that was put out as the job ends never comes back, and so is no way to the nodes behind it.
// That is no excuse for its own eviction.
void Trial::ended_for_good(NodeId node) {
  if (put_out_.erase(node) == 0) return;
  damage_.set_away(node, true);
  reassess(node);
}

// As a launcher does, for a node whose processes were told that they had lost their ranks.
void Trial::restart_as_spare(NodeId node, bool came_too_late_to_vote) {
  // The others have left it behind, as they would a restarted node.
  if (agreed_to_stop_ && came_too_late_to_vote) excuse(node);
  if (agreed_to_stop_) return ended_for_good(node);
  if (!lost_ranks_.insert(node).second) return;
  later({}, [this, node] {
    if (lost_ranks_.erase(node) > 0 && running(node)) restart(node);
  });
}

// First one node, which may be enough, and then everything. After that, a job that has no majority
// is given the time to end.
void Trial::repair_if_spares_ran_out() {
  if (agreed_to_stop_ || simulation_.now() - last_fault_ < 6s) return;
  const Map& map = setup_.first_map;
  const std::vector<NodeId> nodes = map.live_nodes();
  const auto in_reach =
      std::ranges::count_if(nodes, [&](NodeId node) { return damage_.in_main_part(node); });
  if (in_reach * setup_.ranks_per_node >= setup_.ranks().size()) return;
  if (repairs_++ == 0 && !dead_.empty()) return restart(*dead_.begin());
  if (repairs_ > 2 && simulation_.now() - last_fault_ < longest_agony(setup_.timeouts)) return;
  for (const NodeId node : nodes) {
    if (!running(node)) restart(node);
    for (const NodeId other : map.around(node)) {
      if (damage_.is_cut({node, other})) heal({node, other});
    }
  }
}

bool Trial::may_stop() const {
  if (faults_to_come_ > 0 || phases_ < least_phases_) return false;
  if (!damage_.majority_survives()) return true;
  return std::ranges::all_of(setup_.first_map.live_nodes(), [&](NodeId node) {
    if (has_spares()) {
      // One whose ranks have finished is not restarted, even if spares go on in their place.
      const std::optional<engine::Status> status = simulation_.status(node);
      return !damage_.in_main_part(node) || (status ? status->member : agreed_to_stop_);
    }
    const auto first = static_cast<gridcast::Rank>(index(node) * setup_.ranks_per_node);
    return !damage_.in_main_part(node) || std::ranges::binary_search(last_members_, first);
  });
}

// Ranks sleep through the quiet times, and are at work again just before the next fault.
Duration Trial::rest() const {
  if (phases_ < hurry_until_) return {};
  if (phases_ < least_phases_)
    return 1us;  // With emulation off, the phases themselves take no time.
  const Time now = simulation_.now();
  if (timers_.empty()) return std::clamp<Duration>(4 * (now - last_fault_), 50ms, 4s);
  return std::clamp<Duration>(*timers_.begin() - now - 300us, least_rest_, 4s);
}

// On a grid of one row or column, the algorithms that go by rows and columns are one ring too.
void Trial::note_rings() {
  const Shape& shape = setup_.first_map.shape();
  const bool is_line = shape.rows == 1 || shape.columns == 1;
  for (const NodeId node : setup_.first_map.live_nodes()) {
    const engine::Status status = simulation_.status(node).value_or(engine::Status());
    for (const engine::Status::Open& open : status.communicators) {
      if (open.collective != Collective::allreduce) continue;
      if (open.algorithm == "ring" || (is_line && open.algorithm.starts_with("row-column"))) {
        bottlenecks_.goes_round_a_ring(node, open.sequence);
      }
    }
  }
}

void Trial::count_packets() {
  const std::uint64_t carried = simulation_.packets_carried();
  CpuLimit::count(carried - std::exchange(packets_counted_, carried));
}

void Trial::watch_for_end() {
  simulation_.after(1s, [this] {
    count_packets();
    if (has_spares()) repair_if_spares_ran_out();
    if (bottlenecks_.has_slow_links()) note_rings();
    const Duration limit = 3 * setup_.patience / 2;
    const Duration overdue = simulation_.now() - last_fault_ - limit;
    if (overdue < 0s) return watch_for_end();
    const Duration needed = bottlenecks_.least_time(damage_, last_fault_);
    tell(fmt::format("a slow link needs {} s since the last fault", needed / 1s));
    if (overdue < extension(limit, needed)) return watch_for_end();
    verdict_.complaints.emplace_back("collectives go on, but never succeed on all nodes in reach");
    simulation_.stop();
  });
}

Verdict Trial::run() {
  watch_for_end();
  if (const std::optional<std::string> complaint = simulation_.run()) {
    verdict_.complaints.push_back(*complaint);
  }
  verdict_.add(checker_);
  std::ranges::copy(excuses_.complaints(), std::back_inserter(verdict_.complaints));
  if (!allows_any_blame_)
    std::ranges::copy(alibis_.complaints(), std::back_inserter(verdict_.complaints));
  if (damage_.majority_survives()) {
    verdict_.tally["runs.with_a_sure_majority"] = 1;
    if (!agreed_to_stop_)
      verdict_.complaints.emplace_back("nothing succeeded after the last fault");
  }
  verdict_.tally["packets"] = simulation_.packets_carried();
  return verdict_;
}

}  // namespace gridcast::faults
