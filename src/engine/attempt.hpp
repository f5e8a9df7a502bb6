// One try at one sequence number under one map. It joins three parts that know nothing of each
// other, and has no messages of its own:
//
//   Transfer    the plan and the data, if the call moves any   (transfer.hpp)
//   LinkLease   the right to other nodes' links, if the plan borrows any   (link_lease.hpp)
//   Commit      the waves that decide the outcome   (commit.hpp)
//
// Invariants:
//
// 1. Until its plan is made, an attempt only keeps what comes for it. To the other members it is
//    like one whose ranks are late.
// 2. Of another call's packets, only `called` reaches a part, which is how a mismatch is found.
// 3. The commit hears of delivery only when the transfer is done and the lease is held. So no `go`
//    is still awaited when the commit ends the lease.
#pragma once

#include "engine/commit.hpp"
#include "engine/link_lease.hpp"
#include "engine/transfer.hpp"

namespace gridcast::engine {

class Attempt final : Commit::Listener {
 public:
  // It takes the execution out of `resumption`, which is null for a collective that is new.
  Attempt(NodeContext& context, LocalView& view, Sequence sequence,
          std::span<const LocalCall> calls, Resumption* resumption);
  Attempt(const Attempt&) = delete;  // Its parts refer to it.
  Attempt& operator=(const Attempt&) = delete;
  std::unique_ptr<Execution> suspend() && {
    return transfer_ ? std::move(*transfer_).suspend() : nullptr;
  }

  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once.
  bool advance();

  const Commit& commit() const { return commit_; }
  void on_registered() { commit_.on_registered(); }

  bool moves_data() const { return transfer_.has_value(); }
  bool awaits_plan() const { return transfer_ && transfer_->awaits_plan(); }
  bool take_fresh_start() { return transfer_ && transfer_->take_fresh_start(); }
  std::string algorithm() const { return transfer_ ? transfer_->algorithm() : ""; }
  // Such a call is committed like any other, so that all fail alike even if their roots differ.
  bool root_gone() const { return root_gone_; }
  Time started_at() const { return started_at_; }
  void list_working_set(base::WorkingSet& set) const {
    if (transfer_) transfer_->list_working_set(set);
  }

 private:
  void open_transfer(LocalView& view, std::span<const LocalCall> calls, Resumption* resumption);
  bool begin_if_planned(Transfer& transfer);
  void on_matched() override;
  void on_committed() override { lease_.give_back(); }

  Waves waves_;
  Commit commit_;
  LinkLease lease_;
  std::optional<Transfer> transfer_;
  std::vector<fabric::Packet> before_plan_;  // At most a window from each channel.
  Time started_at_;
  bool root_gone_ = false;
};

}  // namespace gridcast::engine
