// One try at one collective under one map: its data, and the four waves that commit it.
//
//   called     up the call tree, with each subtree's fingerprint
//   matched    back down, if all agree
//   prepared   up the commit tree, from nodes that are matched and hold their output
//   committed  back down
//
// Each member plans for itself, and members with different plans could put bytes in wrong places.
// Only a bug, or builds that round differently, can cause that. As a safeguard, `called` carries
// hashes of the plan too (see plan_hashes.hpp). A call whose plans differ fails as a mismatch.
//
// In a gather or a reduce, nobody is prepared until it has heard that the root holds the result.
// That word goes up the call tree (root_holds) and back down (result_is_held). If the root is
// nearer to the top of the commit tree, the two trees swap these parts, which saves up to one
// crossing.
//
// In a long collective, what goes down a tree takes its shortcuts too, and so comes several times.
//
// Data waits for `matched` if the node has many other calls that do not (see NodeContext).
// Otherwise it waits for none of these, unless the plan borrows links. A rank with another call
// would run another plan over the same links, so such a plan needs `go` from the call root:
//
// - While the world is the only communicator, a router passes only the data of the call that its
//   own node has begun. So each link serves one plan, and data may set out at once. Until `go`, a
//   node sends only a few megabytes on routes that have not delivered, which bounds what a late
//   node's router must hold.
// - If other communicators share the grid, all data waits. The call root waits for its turn
//   (see lender.hpp), and then has every member clear its links: clear_links, links_cleared. It
//   asks only once all members have called, so the borrower depends on no program's next move, and
//   always gives back. It borrows only its members' links, so the other nodes may go on sending.
// - A custom operation may take any time, and other communicators must not wait for that. So on a
//   shared grid its `go` says to borrow nothing. The same routes are then relayed.
//
// Until its plan is made (see planned.hpp), an attempt only keeps what comes for it. To the other
// members it is like one whose ranks are late.
//
// A new map ends the attempt, but not its Execution. The next attempt runs all the waves afresh,
// over the new trees and with a new lease, while the data goes on from where it stood.
#pragma once

#include "engine/execution.hpp"
#include "engine/node_context.hpp"
#include "engine/opcodes.hpp"
#include "engine/planned.hpp"

namespace gridcast::engine {

std::uint64_t fingerprint(const CollectiveArgs& call);

using PlannedProgram = Planned<plan::Program>;

// One node's place in a communicator, under one map.
struct LocalView {
  LocalView(CommunicatorId id, std::shared_ptr<RankMap> rank_map, NodeId self);
  PlannedProgram program(std::uint64_t key, const plan::Problem& problem, Host& host);

  CommunicatorId id;
  std::shared_ptr<RankMap> rank_map;
  NodeId self;
  plan::Branch calls;
  plan::Branch commits;
  std::vector<std::pair<std::uint64_t, PlannedProgram>> recent_programs;
};

// A collective that some member had begun when the map changed. All members keep to the plan that
// it began with, even those that start only now, and take just its routes from the new map.
struct Resumption {
  std::shared_ptr<RankMap> planned_on;
  std::unique_ptr<Execution> execution;  // If this node had begun.
};

class Attempt {
 public:
  // It takes the execution out of `resumption`, which is null for a collective that is new.
  Attempt(NodeContext& context, LocalView& view, Sequence sequence,
          std::span<const LocalCall> calls, Resumption* resumption);
  std::unique_ptr<Execution> suspend() && { return std::move(execution_); }

  void on_packet(fabric::Packet packet);
  // Returns whether more could be done at once.
  bool advance();

  bool awaits_plan() const { return planning_ != nullptr; }
  bool moves_data() const { return execution_ || planning_; }
  // True once, after it has begun its data from the first byte.
  bool take_fresh_start() { return std::exchange(started_afresh_, false); }
  // The call root of a call that makes communicators is not prepared until all nodes have heard of
  // them (see register.hpp).
  bool awaits_register() const { return needs_register_ && matched_ && delivered_; }
  void on_registered() { needs_register_ = false; }
  bool matched() const { return matched_; }
  bool delivered() const { return delivered_; }
  bool prepared() const { return prepared_; }
  bool committed() const { return committed_; }
  // Only the call root finds this, once every member has called.
  bool mismatched() const { return all_called() && differ_ && !view_.calls.parent; }
  // Only the node that compared them knows.
  bool plans_differ() const { return plans_differ_; }
  // Such a call is committed like any other, so that all fail alike even if their roots differ.
  bool root_gone() const { return root_gone_; }
  std::string algorithm() const { return execution_ ? execution_->program().algorithm : ""; }
  // The highest on any member's node, once the calls are matched.
  std::uint32_t generation() const { return generation_; }
  Time started_at() const { return started_at_; }
  void list_working_set(base::WorkingSet& set) const {
    if (execution_) execution_->list_working_set(set);
  }

 private:
  enum class Lease : std::uint8_t { wanted, queued, clearing, cleared, held };
  struct Planning {
    PlannedProgram program;
    std::shared_ptr<const RankMap> planned_on;
    Buffers buffers;
    Collective collective{};
    bool resumes = false;
    std::vector<fabric::Packet> early;  // At most a window from each channel.
  };

  bool all_called() const { return children_called_ == view_.calls.children.size(); }
  const plan::Branch& tree_for_result() const { return swaps_trees_ ? view_.commits : view_.calls; }
  const plan::Branch& tree_for_commit() const { return swaps_trees_ ? view_.calls : view_.commits; }
  void plan(std::span<const LocalCall> calls, Resumption* resumption);
  void begin_if_planned();
  void warn_of_fallback(Collective collective, const plan::Program& program);
  void advance_lease();
  void advance_commit();
  void begin_clearing();
  void on_called(const fabric::Packet& packet);
  void on_plans_differ(std::string_view who);
  void on_go(bool by_relays);
  void on_root_holds();
  void on_result_is_held();
  void on_matched(std::uint32_t generation);
  void on_committed();

  void send(const Route& route, Opcode opcode, std::uint32_t tag = 0, std::size_t amount = 0);
  void send_down(const plan::Branch& branch, Opcode opcode, std::uint32_t tag = 0);
  void announce(membership::EventKind kind, std::uint32_t detail = 0) const;

  NodeContext& context_;
  LocalView& view_;
  Sequence sequence_;
  fabric::Label label_;
  Time started_at_;
  std::unique_ptr<Execution> execution_;
  std::unique_ptr<Planning> planning_;

  bool started_afresh_ = false;
  std::uint32_t plan_hash_ = 0;
  std::uint32_t channels_hash_ = 0;  // Of this node, and the subtrees that have called.
  // Only a call that makes a communicator needs the members' highest.
  bool awaits_generation_ = false;
  std::uint32_t generation_ = context_.generation;
  std::size_t children_dated_ = 0;
  bool needs_register_ = false;
  bool differ_ = false;
  bool plans_differ_ = false;
  bool root_gone_ = false;
  bool is_result_root_ = false;
  bool awaits_root_ = false;
  bool swaps_trees_ = false;
  bool takes_shortcuts_ = false;
  std::size_t children_called_ = 0;
  bool said_called_ = false;
  bool matched_ = false;
  bool delivered_ = false;
  bool prepared_ = false;
  std::size_t children_prepared_ = 0;
  bool said_prepared_ = false;
  bool committed_ = false;

  Lease lease_ = Lease::held;
  bool has_custom_operation_ = false;
  bool starts_before_go_ = false;
  std::size_t children_cleared_ = 0;
};

}  // namespace gridcast::engine
