#include "sim/incarnation.hpp"

#include <fmt/format.h>

#include "engine/opcodes.hpp"
#include "plan/steps.hpp"
#include "sim/provenance.hpp"

namespace gridcast::sim {

namespace {

// A call's end wakes ranks, and a new map lets packets go on that are then needed at once.
bool may_decide_something(const fabric::Packet& packet) {
  return packet.kind == fabric::Kind::agreement ||
         (packet.kind == fabric::Kind::control &&
          engine::opcode_of(packet) != engine::Opcode::credit);
}

std::unique_lock<std::mutex> lock_if_shared(std::mutex& mutex) {
  return WakeThread::present ? std::unique_lock(mutex) : std::unique_lock<std::mutex>();
}

}  // namespace

SimContext::SimContext(Setup given, RankProgram every_rank)
    : setup(std::move(given)),
      program(std::move(every_rank)),
      random(setup.seed),
      clock(kStart, setup.first_map.shape().size(), setup.jitter, random.next()),
      network(setup, clock, random.next()) {}

Incarnation::Incarnation(SimContext& context, NodeId node, int number)
    : context_(context), node_(node), number_(number), running_(context.setup.ranks_per_node) {
  context_.running_ranks += running_;
  for (engine::Slot slot = 0; slot < running_; ++slot) {
    const Rank rank = context.setup.ranks().number({node, slot});
    ranks_.push_back(
        std::make_shared<RankProcess>(*this, context.clock, slot, rank, context.program));
    ranks_.back()->checkpoints.near_partners = context.setup.near_partners;
    ranks_.back()->start();
  }
}

Incarnation::~Incarnation() {
  killed_ = true;
  core_.reset();
  for (const auto& rank : ranks_) rank->unwind();
}

void Incarnation::wake() {
  if (!core_ || killed_) return;
  context_.next_set().fetch_part();
  const Time next_arrival = context_.network.deliver(node_, *core_);
  for (auto& [slot, command] : commands_) core_->command(slot, std::move(command));
  commands_.clear();
  if (killed_) return;
  const std::uint64_t steps = plan::steps_taken();
  const Time next_work = core_->advance(context_.clock.now());
  if (killed_) return;
  context_.next_set().fetch_part();
  if (const Duration away = planning_since(steps); away > Duration{}) {
    Clock& clock = context_.clock;
    clock.hold(node_, std::max(clock.held_until(node_), clock.now() + away));
  }
  if (core_->finished()) {
    context_.clock.in_turn([this] {
      core_.reset();
      context_.network.set_presence(node_, Presence::refusing);
    });
  } else {
    context_.clock.set_alarm(node_, std::min(next_arrival, next_work));
    if (!context_.working_sets.empty()) list_working_set(context_.working_sets[index(node_)]);
  }
}

void Incarnation::expect_unrest() {
  constexpr int kHops = 2;  // A packet's next, and as much again for its length.
  context_.clock.expect_unrest(kHops * context_.setup.speed.latency);
}

void Incarnation::list_working_set(base::WorkingSet& set) const {
  context_.next_set().fetch_rest();
  set.clear();
  set.add_bytes(this, reinterpret_cast<const char*>(&ranks_) - reinterpret_cast<const char*>(this));
  context_.network.list_working_set(node_, set);
  core_->list_working_set(set);
}

void Incarnation::kill(Presence afterwards) {
  killed_ = true;
  if (WakeThread::present) return context_.clock.spoil();
  context_.running_ranks -= std::exchange(running_, 0);
  context_.clock.hold(node_, {});
  context_.network.set_presence(node_, afterwards);
}

void Incarnation::set_link_speeds() {
  if (!core_) return;
  for (const Direction direction : kDirections) {
    core_->set_link_share(direction, context_.network.bandwidth_share(node_, direction));
  }
  if (const auto slowed = context_.port_shares.find(node_); slowed != context_.port_shares.end())
    core_->set_port_share(slowed->second);
}

std::optional<engine::Status> Incarnation::status() const {
  return core_ && !killed_ ? std::optional(core_->status()) : std::nullopt;
}

void Incarnation::transmit(Direction direction, fabric::Packet packet, Time needed_by) {
  if (killed_ || packets_left_ == 0) return;
  --packets_left_;
  context_.next_set().fetch_part();
  if (may_decide_something(packet) ||
      needed_by < context_.clock.now() + context_.setup.speed.latency) {
    expect_unrest();
  }
  if (context_.setup.tamper) context_.setup.tamper(packet);
  if (context_.setup.watch) context_.setup.watch(node_, direction, packet);
  context_.network.send(node_, direction, std::move(packet), needed_by);
}

std::size_t Incarnation::unacknowledged_bytes() const {
  std::size_t bytes = 0;
  for (const Direction link : kDirections) bytes += unacknowledged_bytes_on(link);
  return bytes;
}

double Incarnation::measured_rate() const {
  return context_.setup.measured_rate ? context_.setup.measured_rate() : 0;
}

double Incarnation::lasting_rate() const { return context_.setup.lasting_rate; }

bool Incarnation::is_short_of_cpu() { return context_.setup.is_short_of_cpu; }

bool Incarnation::waits_for_cores() { return context_.setup.waits_for_cores; }

std::size_t Incarnation::unacknowledged_bytes_on(Direction link) const {
  return context_.network.unacknowledged_bytes(node_, link);
}

std::size_t Incarnation::bytes_arriving(Direction link) const {
  return context_.network.bytes_arriving(node_, link);
}

bool Incarnation::shares_network(Direction /*link*/) const {
  return context_.network.shares_network(node_);
}

std::size_t Incarnation::backlog_bytes_on(Direction link) const {
  return context_.network.backlog_bytes(node_, link);
}

void Incarnation::redial(Direction link, fabric::Redial request) {
  if (!killed_) context_.network.redial(node_, link, request);
}

void Incarnation::observe(const Event& event) {
  const auto lock = lock_if_shared(context_.planning_and_observing);
  for (const Observer& observer : context_.observers) {
    if (!killed_) observer(node_, event);
  }
}

void Incarnation::notify(engine::Slot slot, engine::Notice notice) {
  if (killed_) return;
  if (std::holds_alternative<engine::Finished>(notice))
    context_.clock.in_turn([this] { context_.last_progress = context_.clock.now(); });
  expect_unrest();
  ranks_[slot]->notify(std::move(notice));
}

engine::Memory& Incarnation::memory() {
  return context_.setup.memory ? *context_.setup.memory : context_.real_bytes;
}

void Incarnation::warn(std::string_view text) {
  if (killed_ || !context_.setup.warn) return;
  context_.clock.in_turn([this, kept = std::string(text)] { context_.setup.warn(kept); });
}

Duration Incarnation::planning_since(std::uint64_t steps) const {
  return context_.setup.planning_step * static_cast<std::int64_t>(plan::steps_taken() - steps);
}

void Incarnation::plan_aside(std::function<void()> work, std::function<void()> hand_over) {
  if (context_.setup.planning_step == Duration{}) {
    const auto lock = lock_if_shared(context_.planning_and_observing);
    work();
    return hand_over();
  }
  to_plan_.push_back({std::move(work), std::move(hand_over)});
  if (to_plan_.size() > 1) return;
  context_.clock.at(context_.clock.now(), node_, [this, life = weak_from_this()] {
    if (!life.expired()) plan_next();
  });
}

void Incarnation::plan_next() {
  if (killed_ || to_plan_.empty()) return;
  const std::uint64_t steps = plan::steps_taken();
  to_plan_.front().work();
  const Time done = context_.clock.now() + planning_since(steps);
  context_.clock.at(done, node_, [this, life = weak_from_this()] {
    if (life.expired()) return;
    to_plan_.front().hand_over();
    context_.clock.set_alarm(node_, context_.clock.now());
    to_plan_.pop_front();
    plan_next();
  });
}

void Incarnation::attach() {
  if (++attached_ < ranks_.size()) return;
  const Setup& setup = context_.setup;
  core_.emplace(engine::NodeConfig{.first_map = setup.first_map,
                                   .node = node_,
                                   .ranks_per_node = setup.ranks_per_node,
                                   .emulated = setup.emulated,
                                   .forwarding = setup.forwarding,
                                   .speed = setup.speed,
                                   .timeouts = setup.timeouts,
                                   .algorithms = setup.algorithms,
                                   .placement = setup.placement,
                                   .keeps_checkpoints = setup.keeps_checkpoints,
                                   .near_partners = setup.near_partners,
                                   .compresses = setup.compresses,
                                   .record_bytes = setup.record_bytes,
                                   .merges_wake_ups = setup.merges_wake_ups,
                                   .nonce = context_.random.next(),
                                   .rank_maps = setup.shares_plans ? context_.rank_maps
                                                                   : engine::make_rank_map_cache(),
                                   .casting_votes = setup.casting_votes},
                *this, context_.clock.now());
  set_link_speeds();
  context_.network.set_presence(node_, Presence::listening);
  context_.clock.set_alarm(node_, context_.clock.now());
}

void Incarnation::command(engine::Slot slot, engine::Command command) {
  if (killed_) return;
  expect_unrest();
  commands_.emplace_back(slot, std::move(command));
  context_.clock.set_alarm(node_, context_.clock.now());
}

void Incarnation::zero(std::span<std::byte> bytes) {
  auto* provenance = dynamic_cast<Provenance*>(context_.setup.memory);
  if (provenance && provenance->reserved(bytes.data())) return provenance->clear(bytes);
  std::ranges::fill(bytes, std::byte{});
}

checkpoint::ImageMemory& Incarnation::image_memory() {
  return context_.setup.image_memory ? *context_.setup.image_memory
                                     : checkpoint::ImageMemory::real();
}

std::shared_ptr<checkpoint::PartnerChoices> Incarnation::partner_choices() {
  return context_.setup.shares_plans ? context_.partner_choices
                                     : std::make_shared<checkpoint::PartnerChoices>();
}

void Incarnation::end_node(const std::string& why) {
  warn(why);
  kill(Presence::refusing);
}

void Incarnation::exited(Rank rank, const std::optional<std::string>& exception) {
  --running_;
  --context_.running_ranks;
  if (exception && !context_.complaint) {
    context_.complaint = fmt::format("rank {} threw: {}", rank, *exception);
  }
  const bool node_finished = attached_ == ranks_.size() && !core_;
  if (!node_finished) kill(Presence::refusing);
}

}  // namespace gridcast::sim
