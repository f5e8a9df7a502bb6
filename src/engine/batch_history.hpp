// The calls of a batch that this node has reached, and that are not yet known to be the same on all
// members. It finds the first place at which they differ, however far apart the nodes are.
//
// Each call has a *check*: a hash of its fingerprint and of all before it. Most are never compared,
// since a fence or a sum soon proves them (see batch_run.hpp). For one that is still here after 20
// ms, there is one message:
//
//   reached   up the call tree, once the whole subtree has reached that place: its check, and
//             whether any call there differs. A call outside a batch counts as place 0.
//
// Invariants, which tests/model/batch.pml checks:
//
// 1. A node reports places in order, and skips only those that are proved. So the call root finds
//    the first that differs, and only once every member has reached it.
// 2. A node reports whether it is blocked or not, since its ranks may be waiting elsewhere.
// 3. Reports do not outlive their map. Under the next, they are all made again.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/fifo.hpp"
#include "engine/buffers.hpp"
#include "engine/call_summary.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

class BatchHistory {
 public:
  struct Entry {
    std::uint64_t check = 0;
    std::uint64_t fingerprint = 0;
    CallSummary form;
    Time since;
    bool differs = false;  // Among this node's ranks. The call is then never begun.
  };

  BatchHistory(const Waves& waves, BatchPlace first)
      : waves_(waves), first_(first), next_report_(first) {}

  BatchPlace end() const { return first_ + entries_.size(); }
  void add(std::span<const LocalCall> calls);
  const Entry* find(BatchPlace place) const;
  void on_proved(BatchPlace end);  // All calls before that place.

  void on_reached(NodeId child, BatchPlace place, std::uint64_t check, bool differs);
  void advance();
  Time wake_at() const;
  void on_new_map();
  // Only the call root finds one.
  std::optional<BatchPlace> mismatch() const { return mismatch_; }

 private:
  struct Report {
    std::uint64_t check = 0;
    bool differs = false;
  };

  Time next_report_due() const;

  const Waves& waves_;
  base::Fifo<Entry> entries_;
  BatchPlace first_;
  std::uint64_t last_check_ = 0;

  std::map<BatchPlace, Report> from_children_;
  boost::container::flat_map<NodeId, BatchPlace> last_reports_;  // By child.
  BatchPlace next_report_;
  bool has_reported_difference_ = false;
  std::optional<BatchPlace> mismatch_;
};

}  // namespace gridcast::engine
