#include "plan/tree.hpp"

namespace gridcast::plan {
namespace {

template <class BytesOf>
Fork declare_flows(Plan& plan, const Edges& edges, bool go_down, std::size_t window,
                   BytesOf bytes_of) {
  Fork fork;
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

Fork flows_down(Plan& plan, const Edges& edges, std::size_t bytes, std::size_t window) {
  return declare_flows(plan, edges, true, window, [&](NodeId) { return bytes; });
}

Fork flows_up(Plan& plan, const Edges& edges, std::size_t bytes, std::size_t window) {
  return declare_flows(plan, edges, false, window, [&](NodeId) { return bytes; });
}

Fork flows_down(Plan& plan, const Edges& edges, std::span<const std::size_t> bytes,
                std::size_t window) {
  return declare_flows(plan, edges, true, window,
                       [&](NodeId child) { return bytes[index(child)]; });
}

Fork flows_up(Plan& plan, const Edges& edges, std::span<const std::size_t> bytes,
              std::size_t window) {
  return declare_flows(plan, edges, false, window,
                       [&](NodeId child) { return bytes[index(child)]; });
}

Move broadcast_move(const Fork& down, Flow source) {
  return {.from = {down.parent.value_or(source)}, .to = down.children, .keep = true};
}

Move reduce_move(const Fork& up, Flows own) {
  Move move{.from = std::move(own), .keep = !up.parent};
  move.from.insert(move.from.end(), up.children.begin(), up.children.end());
  if (up.parent) move.to = {*up.parent};
  return move;
}

void store_and_forward(Plan& plan, const Edges& edges) {
  const Fork down = flows_down(plan, edges, plan.problem().bytes);
  Plan::LaneWriter lane = plan.lane(plan.shown());
  if (down.parent) lane.add({.range = plan.whole(), .from = {*down.parent}, .keep = true});
  const Flow message = down.parent ? Flow::output : Flow::input;
  for (const Flow child : down.children) {
    lane.add({.range = plan.whole(), .from = {message}, .to = {child}, .await_delivery = true});
  }
  if (!down.parent) lane.add({.range = plan.whole(), .from = {message}, .keep = true});
}

void allreduce_along(Plan& plan, const Fork& up, const Fork& down, const Stripe& stripe,
                     std::size_t rounds, Flows own, const Flows& sinks) {
  Move reduce = reduce_move(up, std::move(own));
  Move broadcast = broadcast_move(down);
  broadcast.to.insert(broadcast.to.end(), sinks.begin(), sinks.end());
  if (up.parent) {
    plan.lane(plan.shown(), rounds).add(stripe, std::move(reduce));
  } else {
    broadcast.from = std::move(reduce.from);
  }
  plan.lane(plan.shown(), rounds).add(stripe, std::move(broadcast));
}

}  // namespace gridcast::plan
