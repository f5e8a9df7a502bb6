#include "plan/plan.hpp"

#include <algorithm>

#include "base/invariant.hpp"
#include "plan/patterns/row/other_rows.hpp"
#include "plan/plan_hashes.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

// A flow's number is its tag. Those that one node declares for itself count from here.
constexpr std::uint32_t kFirstLocal = 1U << 30U;
constexpr std::uint32_t kSubflowStride = kFirstLocal / 256;

std::uint32_t without_subflow(std::uint32_t tag) {
  return tag >= kFirstLocal ? tag : tag % kSubflowStride;
}

}  // namespace

Flow subflow(Flow flow, std::size_t number) {
  const std::size_t tag = static_cast<std::uint32_t>(flow) + number * kSubflowStride;
  GRIDCAST_ASSERT(tag < kFirstLocal);
  return static_cast<Flow>(tag);
}

std::optional<std::size_t> Plan::declared_flow(std::uint32_t tag) {
  return tag < kFirstLocal ? std::optional(without_subflow(tag)) : std::nullopt;
}

Plan::Plan(const PlanContext& context, const Problem& problem, std::size_t packet_bytes,
           NodeId self, const Routing* routing, const PlanContext* actual)
    : context_(context),
      actual_(actual != nullptr ? *actual : context),
      problem_(problem),
      self_(self),
      routing_(routing) {
  take_steps(context.members().size());
  demand_.packet_bytes = program_.packet_bytes = packet_bytes;
  demand_.flows.reserve(context.members().size());
  demand_.others = row::load_of_other_rows(context, problem);
}

void Plan::limit_packet_bytes(std::size_t most) {
  GRIDCAST_ASSERT(demand_.flows.empty());
  const std::size_t elements = std::max<std::size_t>(most / problem_.element, 1);
  for (; program_.halvings > 0 && program_.packet_bytes > most; --program_.halvings)
    program_.packet_bytes /= 2;
  program_.packet_bytes = std::min(program_.packet_bytes, elements * problem_.element);
  demand_.packet_bytes = program_.packet_bytes;
}

Flow Plan::flow(NodeId from, NodeId to, std::size_t bytes, std::size_t window_packets) {
  GRIDCAST_ASSERT(demand_.flows.size() < kSubflowStride);
  const auto flow = static_cast<Flow>(demand_.flows.size());
  demand_.flows.push_back(
      {.from = from, .to = to, .bytes = bytes, .window = window_packets * packet_bytes()});
  if (shows(from) || shows(to)) windows_[flow] = window_packets * packet_bytes();
  return flow;
}

Flow Plan::flow(NodeId from, NodeId to, std::size_t bytes, Route route,
                std::size_t window_packets) {
  if (!route.empty()) demand_.chosen.emplace_back(demand_.flows.size(), std::move(route));
  return flow(from, to, bytes, window_packets);
}

Flow Plan::relayed_flow(NodeId from, NodeId to, std::size_t bytes, const Route& route,
                        std::size_t window_packets) {
  if (route.hops() > 1 || !context_.shape().direction(from, to))
    demand_.laid.emplace_back(demand_.flows.size(), route);
  return flow(from, to, bytes, window_packets);
}

Flow Plan::light_flow(NodeId from, NodeId to, std::size_t bytes, std::size_t window_packets) {
  const Flow light = flow(from, to, bytes, window_packets);
  demand_.flows.back().light = true;
  if (is_forwarder_of(light)) windows_[light] = window_packets * packet_bytes();
  return light;
}

bool Plan::is_forwarder_of(Flow light) const {
  if (routing_ == nullptr) return false;
  const std::optional<std::size_t> other =
      routing_->way(static_cast<std::size_t>(light)).goes_on_with;
  return other && shows(demand_.flows[*other].from);
}

Flow Plan::local(std::size_t window_packets) {
  const auto flow = static_cast<Flow>(kFirstLocal + locals_++);
  windows_[flow] = window_packets * packet_bytes();
  return flow;
}

std::size_t Plan::wide_window() const {
  constexpr std::size_t kMostPackets = 32;
  return std::min(kMostPackets, kWideWindowBytes / (2 * packet_bytes()));
}

std::size_t Plan::window_for(std::size_t bytes) const {
  return divide_up(bytes, packet_bytes()) + 2;
}

Duration Plan::time_for(std::size_t packets, const Stripe& stripe) const {
  constexpr std::size_t kWireOverhead = 64;  // What a packet carries besides its payload.
  return context_.topology().speed.transmission(packets * (stripe.range.size + kWireOverhead));
}

Plan::LaneWriter Plan::lane(NodeId node, std::size_t rounds, Duration pace) {
  if (!shows(node)) return {nullptr, 0};
  program_.lanes.push_back({.rounds = rounds, .pace = pace});
  return {this, program_.lanes.size() - 1};
}

Plan::LaneWriter& Plan::LaneWriter::add_in_packets_of(std::size_t bytes, const Stripe& stripe,
                                                      const FlowStep& move) {
  if (plan_ == nullptr || bytes >= plan_->packet_bytes()) return add(stripe, move);
  plan_->program_.lanes[lane_].shares_packets = false;
  for (Stripe slice = stripe; slice.range.offset < stripe.range.end();
       slice.range.offset += bytes) {
    slice.range.size = std::min(bytes, stripe.range.end() - slice.range.offset);
    add(slice, move);
  }
  return *this;
}

Plan::LaneWriter& Plan::LaneWriter::with_priority(std::size_t priority) {
  if (plan_ != nullptr) plan_->program_.lanes[lane_].priority = priority;
  return *this;
}

Plan::LaneWriter& Plan::LaneWriter::at_pace_of_relays() {
  if (plan_ != nullptr) plan_->program_.lanes[lane_].paces_steps = true;
  return *this;
}

Plan::LaneWriter& Plan::LaneWriter::add(const FlowStep& move) {
  const bool has_bytes = move.range.size > 0 && move.range.offset < move.limit;
  if (plan_ != nullptr && has_bytes) {
    plan_->program_.lanes[lane_].steps.push_back(plan_->step_of(move));
  }
  return *this;
}

Plan::LaneWriter& Plan::LaneWriter::add(const Stripe& stripe, FlowStep move) {
  move.range = stripe.range;
  move.stride = stripe.stride;
  move.limit = stripe.limit;
  move.lag = stripe.lag;
  return add(move);
}

Step Plan::step_of(const FlowStep& move) {
  Step step{.range = move.range,
            .stride = move.stride,
            .limit = move.limit,
            .lag = move.lag,
            .keep = move.keep,
            .await_delivery = move.await_delivery};
  for (const Flow flow : move.from) {
    const bool is_buffer = flow == Flow::input || flow == Flow::output;
    step.sources.push_back(
        is_buffer ? static_cast<Source>(flow)
                  : static_cast<Source>(end_of(flow, recv_channels_, program_.recv_channels)));
  }
  for (const Flow flow : move.to)
    step.sinks.push_back(end_of(flow, send_channels_, program_.send_channels));
  return step;
}

// A flow that no step uses gets no ends, and so costs the engine nothing.
std::uint32_t Plan::end_of(Flow flow, Ends& known, std::vector<ChannelEnd>& ends) {
  const auto [entry, is_new] = known.try_emplace(flow, ends.size());
  if (is_new) {
    const auto tag = static_cast<std::uint32_t>(flow);
    const auto window = windows_.find(static_cast<Flow>(without_subflow(tag)));
    GRIDCAST_ASSERT(window != windows_.end());
    ends.push_back({.peer = self_, .tag = tag, .window = window->second});
  }
  return entry->second;
}

void Plan::carry_to_holders(const Homes& homes) {
  homes.carry_to_holders(demand_);
  self_ = homes.holder_of(self_);
  for (ChannelEnd& end : program_.recv_channels) end.peer = self_;
  for (ChannelEnd& end : program_.send_channels) end.peer = self_;
}

Program Plan::finish(std::string_view algorithm, const Routing& routing) && {
  for (ChannelEnd& recv_channel : program_.recv_channels) {
    if (recv_channel.tag >= kFirstLocal) continue;
    std::size_t flow = without_subflow(recv_channel.tag);
    if (shows(demand_.flows[flow].to)) flow = routing.way(flow).goes_on_with.value_or(flow);
    recv_channel.peer = demand_.flows[flow].from;
    recv_channel.route = routing.way(flow).route.reversed();
  }
  std::map<std::size_t, std::uint32_t> splits;  // By flow.
  for (ChannelEnd& send_channel : program_.send_channels) {
    if (send_channel.tag >= kFirstLocal) continue;
    std::size_t flow = without_subflow(send_channel.tag);
    if (!shows(demand_.flows[flow].from)) flow = routing.way(flow).goes_on_with.value_or(flow);
    const FlowRoute& way = routing.way(flow);
    send_channel.peer =
        way.goes_on_with ? demand_.flows[*way.goes_on_with].from : demand_.flows[flow].to;
    send_channel.route = way.route;
    send_channel.relayed = way.relayed;
    if (way.split.empty()) continue;
    const auto [split, is_new] = splits.try_emplace(flow, program_.splits.size());
    if (is_new) program_.splits.push_back(way.split);
    send_channel.split = split->second;
  }
  std::erase_if(program_.lanes, [](const Lane& lane) { return lane.steps.empty(); });
  program_.algorithm = algorithm;
  program_.borrows_links = routing.borrows_links();
  for (Lane& lane : program_.lanes) {
    if (lane.paces_steps) lane.pace = routing.time_for_relays() / lane.rounds;
  }
  program_.flows_hash = hash_of_flows(demand_, routing);
  program_.channels_hash = hash_of_channels(program_, self_);
  return std::move(program_);
}

}  // namespace gridcast::plan
