#include "engine/node.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "engine/groups.hpp"
#include "membership/agreement.hpp"

namespace gridcast::engine {
namespace {

using fabric::LinkChange;
using membership::Standing;

std::string name_some(const std::vector<NodeId>& nodes, const Shape& shape) {
  constexpr std::size_t kNamed = 8;
  std::string text;
  for (std::size_t i = 0; i < std::min(nodes.size(), kNamed); ++i) {
    text += (i == 0 ? "" : ", ") + shape.describe(nodes[i]);
  }
  return nodes.size() > kNamed ? fmt::format("{} and {} more", text, nodes.size() - kNamed) : text;
}

}  // namespace

// Wires the layers together, and sees to the node's own life: joining, rejoining and leaving.
class Node::Parts {
 public:
  Parts(NodeConfig config, Host& host, Time now)
      : config_(std::move(config)),
        router_(config_.first_map.shape(), config_.node, config_.speed, config_.emulated,
                config_.forwarding, host),
        around_{config_, host, router_, now},
        groups_(around_),
        agreement_(config_.first_map, config_.placement, config_.node, config_.timeouts,
                   config_.nonce, router_, groups_, host),
        asked_(config_.ranks_per_node) {
    agreement_.set_time(now);
    if (config_.merges_wake_ups) router_.merge_wake_ups();
  }

  void arrive(fabric::Arrival arrival) { inbox_.push_back(std::move(arrival)); }
  void command(Slot slot, Command command) { commands_.emplace_back(slot, std::move(command)); }
  Time advance(Time now);
  bool finished() const { return finished_; }
  Status status() const;
  void list_working_set(fabric::WorkingSet& set) const;
  fabric::Router& router() { return router_; }

 private:
  void take_events();
  void obey(Slot slot, Command command);
  void on_ask(Slot slot, Ask ask);
  void see_to_life();
  bool all_asked(Ask ask) const { return std::ranges::count(asked_, ask) == std::ssize(asked_); }
  bool hopeless() const;
  bool needs_majority() const;
  std::string why_not_admitted() const;
  void finish(const std::string& refusal);
  Appraiser::Measured measured() const;
  Counted counted() const;
  Counted::LinkCount count_of(Direction link) const;

  NodeConfig config_;
  fabric::Router router_;
  Surroundings around_;
  Groups groups_;
  membership::Agreement agreement_;

  std::vector<fabric::Arrival> inbox_;
  std::vector<std::pair<Slot, Command>> commands_;
  std::vector<std::optional<Ask>> asked_;  // To leave or to rejoin, by slot.
  Time joining_since_;
  bool finished_ = false;
};

Time Node::Parts::advance(Time now) {
  around_.now = now;
  router_.set_time(now);
  agreement_.set_time(now);
  around_.awake = agreement_.neighbours().awake();
  take_events();
  if (finished_) return kNever;

  agreement_.advance();
  const Groups::Needs needs = groups_.advance();
  const auto before = std::pair(agreement_.recovering(), agreement_.standing());
  if (needs.decision) agreement_.recover();
  agreement_.consider_returns(needs.is_between_collectives);
  if (agreement_.standing() == Standing::member && !agreement_.recovering())
    around_.appraiser.advance(measured(), now);
  see_to_life();
  const Time router_wake = router_.advance();
  if (before != std::pair(agreement_.recovering(), agreement_.standing())) return now;
  const Time work_wake = std::min(needs.wake_at, router_wake);
  const Time watch_wake = agreement_.wake_at();
  const bool watch_waits =
      config_.merges_wake_ups && work_wake - watch_wake < config_.timeouts.tick() / 4;
  return std::max(now, watch_waits ? work_wake : std::min(work_wake, watch_wake));
}

void Node::Parts::take_events() {
  for (fabric::Arrival& event : inbox_) {
    if (auto* packet = std::get_if<fabric::Packet>(&event.what)) {
      router_.receive(event.from, std::move(*packet));
    } else {
      router_.change(event.from, std::get<LinkChange>(event.what));
    }
  }
  inbox_.clear();
  for (auto& [slot, command] : commands_) obey(slot, std::move(command));
  commands_.clear();
  while (std::optional<fabric::Arrival> arrival = router_.next_arrival()) {
    auto* packet = std::get_if<fabric::Packet>(&arrival->what);
    if (packet && packet->kind >= fabric::Kind::control) {
      groups_.on_packet(std::move(*packet));
    } else {
      agreement_.on_arrival(*arrival);
    }
  }
}

void Node::Parts::obey(Slot slot, Command command) {
  if (auto* call = std::get_if<Issue>(&command)) return groups_.issue(slot, std::move(*call));
  if (auto* close = std::get_if<Close>(&command)) return groups_.close(slot, close->communicator);
  on_ask(slot, std::get<Ask>(command));
}

void Node::Parts::on_ask(Slot slot, Ask ask) {
  if (ask == Ask::statistics) return around_.host.notify(slot, counted());
  if (ask == Ask::retire) {
    if (agreement_.standing() == Standing::member) agreement_.retire();
    return;
  }
  asked_[slot] = ask;
  if (ask != Ask::leave) return;
  around_.host.observe({membership::Point::leaving, agreement_.epoch(), slot});
  groups_.close_all(slot);
}

void Node::Parts::see_to_life() {
  if (groups_.ending() == Groups::Ending::all_left) {
    agreement_.say_farewell();
    return finish("the job has ended");
  }
  if (groups_.ending() == Groups::Ending::others_go_on || (all_asked(Ask::leave) && hopeless())) {
    agreement_.retire();
    return finish("");
  }
  const Standing standing = agreement_.standing();
  if (standing == Standing::joiner && around_.awake - joining_since_ >= config_.timeouts.start) {
    return finish(why_not_admitted());
  }
  if (standing != Standing::retired || std::ranges::count(asked_, std::optional<Ask>()) > 0) return;
  if (!all_asked(Ask::rejoin)) return finish("another rank of this node has left");
  std::ranges::fill(asked_, std::nullopt);
  joining_since_ = around_.awake;
  agreement_.rejoin();
}

// A node that is leaving still routes and votes for the others, for as long as there are others.
// It waits for a majority as long as any node does, since the missing may only be paused.
bool Node::Parts::hopeless() const {
  return groups_.frozen_since() && std::ranges::all_of(kDirections, [&](Direction link) {
           // A link that the map has cut may have healed.
           const std::optional<NodeId> neighbour = config_.first_map.across(config_.node, link);
           return !neighbour || !agreement_.map().live(*neighbour) ||
                  agreement_.neighbours().state(link) == membership::LinkState::gone;
         });
}

bool Node::Parts::needs_majority() const {
  if (agreement_.standing() != Standing::member) return agreement_.standing() == Standing::joiner;
  for (Slot slot = 0; slot < asked_.size(); ++slot) {
    if (asked_[slot] != Ask::leave && !groups_.has_call_from(slot)) return false;
  }
  return agreement_.lacks_majority();
}

std::string Node::Parts::why_not_admitted() const {
  const double seconds = std::chrono::duration<double>(config_.timeouts.start).count();
  const std::string missing = name_some(agreement_.missing(), config_.first_map.shape());
  if (agreement_.epoch() == Epoch{} && !missing.empty()) {
    return fmt::format(
        "after {:g} s, the first map still lacks {}: start what is missing, or declare it dead",
        seconds, missing);
  }
  return fmt::format("after {:g} s, no majority of the job's nodes has been reached", seconds);
}

void Node::Parts::finish(const std::string& refusal) {
  finished_ = true;
  const bool joining = agreement_.standing() == Standing::joiner;
  groups_.evict(Error::evicted);
  router_.close();
  for (Slot slot = 0; slot < asked_.size(); ++slot) {
    const bool refused = joining || asked_[slot] == Ask::rejoin;
    around_.host.notify(slot, refused ? Notice(Refused{refusal}) : Notice(Left{}));
  }
}

Appraiser::Measured Node::Parts::measured() const {
  const membership::Neighbours& neighbours = agreement_.neighbours();
  return {config_.emulated ? config_.speed.bytes_per_second : neighbours.full_rate(),
          neighbours.slow_machine_rate()};
}

Counted::LinkCount Node::Parts::count_of(Direction link) const {
  Counted::LinkCount count{router_.counters(link)};
  count.health = agreement_.neighbours().health(link);
  count.slow_bytes_per_second = static_cast<std::uint64_t>(agreement_.neighbours().slow_rate(link));
  return count;
}

Counted Node::Parts::counted() const {
  Counted counted{.emulated = config_.emulated,
                  .relayed_bytes = router_.relayed_bytes(),
                  .resent_bytes = around_.resent_bytes,
                  .reruns = around_.reruns,
                  .maps = groups_.recent_maps(),
                  .cuts = groups_.cuts(),
                  .port_time_lost = router_.port_time_lost()};
  for (const Direction link : kDirections) counted.links.push_back(count_of(link));
  return counted;
}

Status Node::Parts::status() const {
  const Map& map = agreement_.map();
  Status status{.node = config_.node,
                .emulated = config_.emulated,
                .epoch = agreement_.epoch(),
                .member = agreement_.standing() == Standing::member,
                .recovering = agreement_.recovering(),
                .needs_majority = needs_majority(),
                .leaving = all_asked(Ask::leave),
                .cuts = map.cuts(),
                .rates = map.rates(),
                .weaknesses = around_.appraiser.status(),
                .communicators = groups_.status(),
                .successes = around_.successes,
                .failures = around_.failures,
                .relayed_bytes = router_.relayed_bytes(),
                .resent_bytes = around_.resent_bytes,
                .port_time_lost = router_.port_time_lost()};
  status.dead = map.dead_nodes();
  const membership::Neighbours& neighbours = agreement_.neighbours();
  for (const Direction link : kDirections) {
    if (const auto node = map.shape().neighbour(config_.node, link)) {
      status.neighbours.push_back(
          {*node, neighbours.up(link), neighbours.silent_for(link), count_of(link)});
    }
  }
  return status;
}

void Node::Parts::list_working_set(fabric::WorkingSet& set) const {
  set.add(config_.timeouts, config_.merges_wake_ups);
  set.add(inbox_, finished_);
  set.add_items(inbox_);
  set.add(around_, groups_);
  router_.list_working_set(set);
  agreement_.list_working_set(set);
  set.add_items(asked_);
  groups_.list_working_set(set);
}

Node::Node(NodeConfig config, Host& host, Time now)
    : parts_(std::make_unique<Parts>(std::move(config), host, now)) {}
Node::~Node() = default;

void Node::connected(Direction direction) { parts_->arrive({direction, LinkChange::connected}); }
void Node::disconnected(Direction direction) {
  parts_->arrive({direction, LinkChange::disconnected});
}
void Node::reachable(Direction direction) { parts_->arrive({direction, LinkChange::reachable}); }
void Node::gone(Direction direction) { parts_->arrive({direction, LinkChange::gone}); }
void Node::receive(Direction direction, fabric::Packet packet) {
  parts_->arrive({direction, std::move(packet)});
}
void Node::command(Slot slot, Command command) { parts_->command(slot, std::move(command)); }
Time Node::advance(Time now) { return parts_->advance(now); }
bool Node::finished() const { return parts_->finished(); }
Status Node::status() const { return parts_->status(); }
void Node::list_working_set(fabric::WorkingSet& set) const { parts_->list_working_set(set); }
void Node::set_link_share(Direction direction, double share_of_bandwidth) {
  parts_->router().set_link_share(direction, share_of_bandwidth);
}

}  // namespace gridcast::engine
