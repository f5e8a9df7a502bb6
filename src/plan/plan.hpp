// What algorithms write: who sends what to whom, as flows and loops.
#pragma once

#include <optional>
#include <unordered_map>

#include "plan/context.hpp"
#include "plan/homes.hpp"
#include "plan/patterns/stripes.hpp"
#include "plan/program.hpp"
#include "plan/taps.hpp"

namespace gridcast::plan {

// A stream of bytes from one lane to one lane. The two names stand for a node's own buffers.
enum class Flow : std::int32_t { input = kInput, output = kOutput };
using Flows = boost::container::small_vector<Flow, 2>;

// One of up to 256 separate streams that share a flow's ends, route and window size. They need not
// be declared, so they cost the nodes that are not shown nothing. Subflow 0 is the flow itself.
Flow subflow(Flow flow, std::size_t number);

// A Step (see program.hpp) that names flows.
struct FlowStep {
  Range range;
  std::size_t stride = 0;
  std::size_t limit = SIZE_MAX;
  std::size_t lag = 0;
  Flows from;  // Combined from left to right.
  Flows to;
  bool keep = false;
  bool await_delivery = false;
};

// An algorithm describes the whole grid, and the plan keeps one node's share. So an algorithm must
// declare every flow, in the same order, whichever node is shown. It may skip the lanes of nodes
// that are not shown, and should wherever they are long.
class Plan {
 public:
  static constexpr std::size_t kWindowPackets = 8;

  // Appends to one lane, or does nothing if its node is not shown.
  class LaneWriter {
   public:
    explicit operator bool() const { return plan_ != nullptr; }
    LaneWriter& with_priority(std::size_t priority);
    // Spreads its steps over Routing::time_for_relays(), so that it leaves relays their room.
    LaneWriter& at_pace_of_relays();
    // A move of nothing is dropped.
    LaneWriter& add(const FlowStep& move);
    LaneWriter& add(const Stripe& stripe, FlowStep move);
    // The same, in packets of at most this size, which is a multiple of the element.
    LaneWriter& add_in_packets_of(std::size_t bytes, const Stripe& stripe, const FlowStep& move);

   private:
    friend class Plan;
    LaneWriter(Plan* plan, std::size_t lane) : plan_(plan), lane_(lane) {}

    Plan* plan_;
    std::size_t lane_;
  };

  // A plan whose routing has forwarders must be written again, once that routing is known. `actual`
  // is needed only where `ground` stands in for it.
  Plan(const PlanContext& context, const Problem& problem, std::size_t packet_bytes, NodeId self,
       const Routing* routing = nullptr, const PlanContext* actual = nullptr);

  const PlanContext& context() const { return context_; }
  // With the cuts that a reduction's ground() hides. They may decide how a flow is split, and how
  // finished totals are spread, but never who combines what with whom.
  const PlanContext& actual() const { return actual_; }
  const Problem& problem() const { return problem_; }
  std::size_t packet_bytes() const { return program_.packet_bytes; }
  // For an algorithm whose windows would not fit otherwise. Every node must give the same size,
  // before it declares any flow.
  void limit_packet_bytes(std::size_t most);
  void allow_halvings(std::size_t count) { program_.halvings = count; }  // Before any limit.
  void allow_split_relays() { demand_.splits_relays = true; }
  void hand_links_over() { demand_.hands_links_over = true; }  // If any step awaits delivery.
  // The flows from this one to the latest are each written by a lane of one round, which never
  // waits for a total. One other such lane writes all totals that go to the same node.
  void end_before_totals(std::size_t first);
  Range whole() const { return {0, problem_.bytes}; }
  Range block(NodeId member) const { return problem_.blocks[context_.place(member)]; }

  NodeId self() const { return self_; }
  bool shows(NodeId node) const { return node == self_; }

  // Both ends are members, and may be the same one. Routing finds the links. `bytes` is all that
  // the flow will carry, to within rounding: routes and the plan's predicted time follow from it.
  Flow flow(NodeId from, NodeId to, std::size_t bytes, std::size_t window_packets = kWindowPackets);
  // The same, over links of the algorithm's choice if it can have them (see Routing).
  Flow flow(NodeId from, NodeId to, std::size_t bytes, Route route,
            std::size_t window_packets = kWindowPackets);
  // The same, through the ports on a route over the real map, for as long as that route works.
  Flow relayed_flow(NodeId from, NodeId to, std::size_t bytes, const Route& route,
                    std::size_t window_packets);
  // One that gives way to the others where links are scarce, and may even need a forwarder.
  Flow light_flow(NodeId from, NodeId to, std::size_t bytes,
                  std::size_t window_packets = kWindowPackets);
  // If so, the local node needs a lane for each subflow in use, that both reads and writes it.
  bool is_forwarder_of(Flow light) const;
  // Between two lanes of the local node. No other node need declare it.
  Flow local(std::size_t window_packets = kWindowPackets);
  // A window in which a writer can leave this many bytes, whatever its reader is waiting for.
  std::size_t window_for(std::size_t bytes) const;
  // Of each of a node's two inlets, where wider is faster.
  std::size_t wide_window() const;
  // How long a port takes to send so many of this stripe's pieces, for a lane's `pace`.
  Duration time_for(std::size_t packets, const Stripe& stripe) const;
  LaneWriter lane(NodeId node, std::size_t rounds = 1, Duration pace = {});

  // Once a reduce-scatter is written, if it has listeners: the totals also go to the root.
  void gather_for_listeners();
  // Once it is written, for a plan whose nodes were places.
  void carry_to_holders(const Homes& homes);
  // After that, for a plan that shows host_of() this node. It then shows the node itself.
  void add_taps(const Taps& taps, NodeId node);
  const Demand& demand() const& { return demand_; }
  Demand demand() && { return std::move(demand_); }
  Program finish(std::string_view algorithm, const Routing& routing) &&;

 private:
  using Ends = std::unordered_map<Flow, std::uint32_t>;

  std::uint32_t end_of(Flow flow, Ends& known, std::vector<ChannelEnd>& ends);
  Step step_of(const FlowStep& move);
  static std::optional<std::size_t> declared_flow(std::uint32_t tag);  // Nothing for a local one.
  std::vector<bool> outlets_that(bool (Tap::*is_one)(const Demand::Ends&) const,
                                 const Tap& tap) const;
  void send_sums_first(const Tap& tap);
  void follow(const Tap& tap, Flow first, NodeId node);

  const PlanContext& context_;
  const PlanContext& actual_;
  const Problem& problem_;
  NodeId self_;
  const Routing* routing_;
  Demand demand_;
  std::unordered_map<Flow, std::size_t> windows_;  // Of the flows that touch the local node.
  std::int32_t locals_ = 0;
  std::optional<std::size_t> gathering_lane_;  // What it keeps is only for the listeners.
  Ends recv_channels_;
  Ends send_channels_;
  Program program_;
};

}  // namespace gridcast::plan
