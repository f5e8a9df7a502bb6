#include "plan/patterns/tree.hpp"

namespace gridcast::plan {
namespace {

template <class BytesOf>
TreeFlows declare_flows(Plan& plan, const Edges& edges, bool go_down, std::size_t window,
                        BytesOf bytes_of) {
  TreeFlows fork;
  for (const auto& [parent, child, route] : edges) {
    const NodeId from = go_down ? parent : child;
    const NodeId to = go_down ? child : parent;
    const Flow flow = route.empty() ? plan.flow(from, to, bytes_of(child), window)
                                    : plan.flow(from, to, bytes_of(child),
                                                go_down ? route : route.reversed(), window);
    if (plan.shows(parent)) fork.children.push_back(flow);
    if (plan.shows(child)) fork.parent = flow;
  }
  return fork;
}

}  // namespace

TreeFlows flows_down(Plan& plan, const Edges& edges, std::size_t bytes, std::size_t window) {
  return declare_flows(plan, edges, true, window, [&](NodeId) { return bytes; });
}

TreeFlows flows_up(Plan& plan, const Edges& edges, std::size_t bytes, std::size_t window) {
  return declare_flows(plan, edges, false, window, [&](NodeId) { return bytes; });
}

TreeFlows flows_down(Plan& plan, const Edges& edges, std::span<const std::size_t> bytes,
                     std::size_t window) {
  return declare_flows(plan, edges, true, window,
                       [&](NodeId child) { return bytes[index(child)]; });
}

TreeFlows flows_up(Plan& plan, const Edges& edges, std::span<const std::size_t> bytes,
                   std::size_t window) {
  return declare_flows(plan, edges, false, window,
                       [&](NodeId child) { return bytes[index(child)]; });
}

FlowStep broadcast_move(const TreeFlows& down, Flow source) {
  return {.from = {down.parent.value_or(source)}, .to = down.children, .keep = true};
}

FlowStep reduce_move(const TreeFlows& up, Flows own) {
  FlowStep move{.from = std::move(own), .keep = !up.parent};
  move.from.insert(move.from.end(), up.children.begin(), up.children.end());
  if (up.parent) move.to = {*up.parent};
  return move;
}

void store_and_forward(Plan& plan, const Edges& edges) {
  plan.hand_links_over();
  const TreeFlows down = flows_down(plan, edges, plan.problem().bytes);
  Plan::LaneWriter lane = plan.lane(plan.self());
  if (down.parent) lane.add({.range = plan.whole(), .from = {*down.parent}, .keep = true});
  const Flow message = down.parent ? Flow::output : Flow::input;
  for (const Flow child : down.children) {
    lane.add({.range = plan.whole(), .from = {message}, .to = {child}, .await_delivery = true});
  }
  if (!down.parent) lane.add({.range = plan.whole(), .from = {message}, .keep = true});
}

void allreduce_along(Plan& plan, const TreeFlows& up, const TreeFlows& down, const Stripe& stripe,
                     std::size_t rounds, Flows own, const Flows& sinks,
                     std::size_t largest_packet) {
  FlowStep reduce = reduce_move(up, std::move(own));
  FlowStep broadcast = broadcast_move(down);
  broadcast.to.insert(broadcast.to.end(), sinks.begin(), sinks.end());
  if (up.parent) {
    plan.lane(plan.self(), rounds).add_in_packets_of(largest_packet, stripe, reduce);
  } else {
    broadcast.from = std::move(reduce.from);
  }
  plan.lane(plan.self(), rounds).add_in_packets_of(largest_packet, stripe, broadcast);
}

}  // namespace gridcast::plan
