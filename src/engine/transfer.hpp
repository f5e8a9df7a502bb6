// The plan and the data of one call, on one node, under one map.
//
// Its messages go between the two ends of a channel (see channel.hpp).
//
// Invariants:
//
// 1. A transfer decides no outcome, and waits for no wave. done() says only that this node holds
//    its whole output, and has sent all that it owes. It must then live on until the commit, since
//    a reader may still ask for a lost packet.
// 2. All its packets bear the label that it was given, and it keeps nothing about the call's
//    number. So any number of transfers may be open on a node, if their labels differ.
// 3. A new map ends the transfer, but not its Execution. The next transfer keeps the plan, takes
//    its routes from the new map, and goes on from where the data stood. So the bits stay the same.
// 4. A plan that borrows links sends nothing before on_go(), with one exception: the few megabytes
//    that link_lease.hpp allows while the world is the only communicator.
#pragma once

#include "engine/execution.hpp"
#include "engine/local_view.hpp"

namespace gridcast::engine {

// A collective that some member had begun when the map changed. All members keep to the plan that
// it began with, even those that start only now, and take just its routes from the new map.
struct Resumption {
  std::shared_ptr<RankMap> planned_on;
  std::unique_ptr<Execution> execution;  // If this node had begun.
  bool is_heard = false;                 // It then lasts only as long as the listeners do.
};

// Whether a late node would have to hold too much for others, unless all wait for `matched`.
bool floods_relays(const plan::Problem& problem);

class Transfer {
 public:
  // Asks for the plan. It takes the execution out of `resumption`, which is null for a new call.
  Transfer(NodeContext& context, LocalView& view, const fabric::Label& label,
           const CollectiveArgs& call, Buffers&& buffers, Resumption* resumption);
  std::unique_ptr<Execution> suspend() && { return std::move(execution_); }
  // Or it goes on itself, once its view is of the new map, and awaits its plan again.
  void move_to(std::shared_ptr<RankMap> planned_on);

  bool awaits_plan() const { return planning_ != nullptr; }
  // Before it begins: a census's or a batch's data may be on the links until `go`, so it makes no
  // exception.
  void wait_for_go() { waits_for_go_ = true; }
  // Only while it awaits its plan. Gives nothing if that is still being made (see planned.hpp).
  std::optional<PlanHashes> begin_if_planned();
  // True once, after it has begun its data from the first byte.
  bool take_fresh_start() { return std::exchange(started_afresh_, false); }
  std::string algorithm() const { return execution_ ? execution_->program().algorithm : ""; }
  void list_working_set(base::WorkingSet& set) const {
    if (execution_) execution_->list_working_set(set);
  }

  // The rest are for a transfer that has begun.
  bool borrows_links() const { return execution_->program().borrows_links; }
  void on_go(bool by_relays);
  // In a batch: it waits for no wave, borrows no link, and needs no buffers once it is done.
  void go_without_commit();
  Buffers& buffers() { return execution_->buffers(); }
  void let_go_of_buffers() { execution_->let_go_of_buffers(); }
  // All members are known to have made this call, so it needs none of NodeContext::head_starts.
  void on_matched() {
    is_matched_ = true;
    execution_->end_head_start();
  }
  void on_packet(fabric::Packet&& packet) { execution_->on_packet(std::move(packet)); }
  // Whether it waits for on_matched(), because too many of the node's other calls have not, or
  // because a late node would have to hold too much for others.
  bool awaits_match() {
    return may_run_ && !is_matched_ && (floods_relays_ || !execution_->gets_head_start());
  }
  // Not while it does. Returns whether more could be done at once.
  bool run() { return may_run_ && execution_->run(); }
  bool done() const { return execution_->done(); }

 private:
  struct Planning {
    PlannedProgram program;
    std::shared_ptr<const RankMap> planned_on;
    std::optional<Buffers> buffers;  // Unless it had begun before move_to().
    fabric::Label label;
    Collective collective{};
    bool resumes = false;
  };

  void warn_of_fallback(Collective collective, const plan::Program& program);

  NodeContext& context_;
  LocalView& view_;
  std::unique_ptr<Execution> execution_;
  std::unique_ptr<Planning> planning_;
  bool started_afresh_ = false;
  bool waits_for_go_ = false;
  bool floods_relays_ = false;
  bool may_run_ = false;
  bool is_matched_ = false;
};

}  // namespace gridcast::engine
