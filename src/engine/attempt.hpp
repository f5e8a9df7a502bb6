// One try at one sequence number under one map. It joins five parts that know nothing of each
// other, and has no messages of its own:
//
//   Census      what an exchange's plan needs to know, if its pattern is new   (census.hpp)
//   Transfer    the plan and the data, if the call moves any   (transfer.hpp)
//   LinkLease   the right to other nodes' links, if the plan borrows any   (link_lease.hpp)
//   DigestKeeping   what a replay would check a newcomer's call by   (digest_keeping.hpp)
//   Commit      the waves that decide the outcome   (commit.hpp)
//
// Invariants:
//
// 1. Until its plan is made, an attempt only keeps what comes for it. To the other members it is
//    like one whose ranks are late. Only a census goes on meanwhile.
// 2. Of another call's packets, only `called` and digests reach a part. The first finds a mismatch.
// 3. The commit hears of delivery only when the transfer is done, the digests have come and the
//    lease is held. So no `go` is still awaited when the commit ends the lease.
#pragma once

#include "engine/announcement.hpp"
#include "engine/census.hpp"
#include "engine/commit.hpp"
#include "engine/digest_keeping.hpp"
#include "engine/link_lease.hpp"
#include "engine/recovery_report.hpp"
#include "engine/transfer.hpp"

namespace gridcast::engine {

bool is_root_gone(const CollectiveArgs& call, const RankMap& rank_map);
// Such a collective can afford a few more messages.
bool is_long(const plan::Problem& problem, const fabric::Router& router);

class Attempt final : Commit::Listener {
 public:
  // For a call of a batch (see batch_run.hpp).
  struct Fence {
    fabric::Label label;
    PlanHashes earlier_plans;  // Its commit compares these too.
  };

  // It takes the execution out of `resumption`, which is null for a collective that is new.
  // `trades` are those of an exchange whose pattern is known.
  Attempt(NodeContext& context, LocalView& view, Sequence sequence,
          std::span<const LocalCall> calls, Resumption* resumption,
          std::shared_ptr<const plan::Trades> trades, const std::optional<Fence>& fence = {});
  Attempt(const Attempt&) = delete;  // Its parts refer to it.
  Attempt& operator=(const Attempt&) = delete;
  std::unique_ptr<Execution> suspend() && {
    if (transfer_) return std::move(*transfer_).suspend();
    return resumption_ != nullptr ? std::move(resumption_->execution) : nullptr;
  }

  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once.
  bool advance() {
    const bool announces = announcement_ && announcement_->run();
    return (census_ ? advance_census() : advance_call()) || announces;
  }

  const Commit& commit() const { return awaits_census_ ? census_->matching() : commit_; }
  Time wake_at() const { return awaits_plan() ? kNever : commit_.wake_at(); }
  void on_registered() { commit_.on_registered(); }

  bool moves_data() const { return transfer_.has_value(); }
  bool awaits_plan() const { return transfer_ && transfer_->awaits_plan(); }
  bool take_fresh_start() { return transfer_ && transfer_->take_fresh_start(); }
  std::string algorithm() const { return transfer_ ? transfer_->algorithm() : ""; }
  // A call whose root is gone, or whose peers disagree, moves no data. It is committed like any
  // other, so that all fail alike even if their calls differ, and the commit then gives this error.
  Error error() const { return error_; }
  Finished outcome() const;
  KeptDigests digests_kept_by(Slot slot) const { return digests_.kept_by(slot); }
  Failure failure(const LocalCall& call) const;  // That error, as a batch's.
  // Of an exchange that has no error. Otherwise null.
  const std::shared_ptr<const plan::Trades>& trades() const { return trades_; }
  Time started_at() const { return started_at_; }
  void list_working_set(base::WorkingSet& set) const {
    if (census_) set.add(*census_);
    if (transfer_) transfer_->list_working_set(set);
  }

 private:
  void open(std::span<const LocalCall> calls);
  void open_trades(std::span<const LocalCall> calls);
  void open_transfer(const CollectiveArgs& call, Buffers buffers);
  bool advance_census();
  bool advance_call();
  void take_kept_packets();
  bool begin_if_planned(Transfer& transfer);
  void on_matched() override;
  void on_committed() override { lease_.give_back(); }

  LocalView& view_;
  Resumption* resumption_;
  Waves waves_;
  Commit commit_;
  LinkLease lease_;
  DigestKeeping digests_;
  std::optional<Transfer> transfer_;
  std::unique_ptr<OperationSeats::Claim> claim_;  // Null if its data needs no seat.
  std::vector<fabric::Packet> before_plan_;       // At most a window from each channel.
  Time started_at_;
  std::unique_ptr<Census> census_;
  std::unique_ptr<Announcement> announcement_;  // If listeners hang below this node.
  std::shared_ptr<const plan::Trades> trades_;
  bool awaits_census_ = false;
  // The job is out of spares, so nothing moves or commits under this map. The calls are still
  // compared, or a rank that leaves and one that waits would wait for each other.
  bool awaits_holders_ = false;
  Error error_ = Error::none;
};

}  // namespace gridcast::engine
