// Each MPI communicator that the drop-in serves has a twin, with the same ranks. A twin is only a
// few numbers until it takes its first call, and only then opens a communicator in Gridcast.
//
// A wrong program can make one rank take a call that the others leave to the host, by giving it
// another length. Asking the others would cost every short call a collective. Instead:
//
// 1. A twin counts the collectives that it leaves to the host, and signs each call that it takes
//    with that count.
// 2. The rank that took the call stays in it until all the others take one. It makes no call in the
//    host meanwhile, so nothing there can be paired with the wrong call.
// 3. If they do take one, the counts differ, and so it fails on all ranks. If they wait in the host
//    instead, the first rank gives up after some seconds (see step_watch.hpp).
// 4. The host now holds messages that the first rank never received. So the twin is *out of step*,
//    and fails all later collectives, the host's too.
//
// A rank that skipped a collective, or lacked a twin that the others have, would pair each later
// call with the wrong one. So where a lack of memory cannot be made a refusal, the rank dies.
#pragma once

#include <map>

#include "by_node.hpp"
#include "comparisons.hpp"
#include "gridcast/gridcast.hpp"
#include "host.hpp"
#include "rule.hpp"
#include "step_watch.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {

// The same on all ranks of a communicator. No other communicator of those ranks has had it.
using TwinId = std::uint64_t;

struct OnlyFunctionsDiffer : Failed {
  using Failed::Failed;
};

class Twin {
 public:
  explicit Twin(TwinId id) : id_(id) {}
  Twin(const Twin&) = delete;
  ~Twin();

  // All that follows needs this first. MPI_Comm_idup makes a twin before there is a handle.
  void bind(MPI_Comm comm) noexcept;
  Rank rank() const { return rank_; }
  int size() const { return size_; }
  // The rule's, to its members.
  const char* objection() noexcept;
  const char* objection_of_machines() noexcept;
  // Null unless short sums gain by it.
  ByNode* by_node();

  // For a constructor that all its ranks call, and for one that only `group` calls.
  TwinId next_child();
  TwinId next_child(MPI_Group group, int tag) noexcept;

  // Throws Failed.
  void require_in_step() const;
  // Before a call goes to the host. It is collective if a node is split, and otherwise does
  // nothing. Unless it `waits`, a later call may fail in its place.
  void require_that_no_rank_takes_it(bool waits);
  Comparisons& comparisons() { return comparisons_; }
  void count_call_left_to_host() { ++steps_->left_to_host; }

  // Runs a collective over all ranks, or throws Failed. The ranks' `function` is compared too, but
  // if nothing else differs it throws OnlyFunctionsDiffer.
  void complete(Call call, const std::string& function = {});
  // This thread runs them during its next complete(), and drops them after that.
  std::shared_ptr<Errands> errands();
  // Stands in for a collective that this rank cannot make, so that it fails on all ranks. Throws
  // Failed.
  void refuse(Collective collective, const std::string& reason);
  // Returns only if all ranks leave the same function to the host, for the same reason.
  void agree_to_pass_on(std::string_view function, std::string_view reason);

  void close() { open_.reset(); }

 private:
  Communicator& open();
  Communicator open_subgroup(Communicator& parent);
  void run_or_fail(const Call& call, const std::string& rest, Errands* errands);
  void run_without_nodes(const Call& call, const std::string& function);
  void check_step();
  [[noreturn]] void fail_for_good(const std::string& reason);

  TwinId id_;
  std::atomic<MPI_Comm> comm_ = MPI_COMM_NULL;
  Rank rank_ = 0;
  int size_ = 0;
  std::optional<const char*> objection_;
  std::optional<const char*> objection_of_machines_;
  std::optional<std::unique_ptr<ByNode>> by_node_;
  std::uint64_t children_ = 0;
  std::map<TwinId, std::uint64_t> children_of_groups_;
  std::shared_ptr<StepCounts> steps_ = std::make_shared<StepCounts>();
  std::optional<std::uint64_t> watched_as_;
  std::string failure_;  // Once it is out of step, or has failed to open.
  std::optional<Communicator> open_;
  std::shared_ptr<Errands> errands_;
  Comparisons comparisons_;
};

// Gives the world its twin. Under a rule that takes nothing, twins are only there to be counted.
void open_twins();
// In MPI_Finalize, if a node is split. It is collective over the world.
void finish_comparisons();
// Later calls go to the host.
void close_twins();

// Null if `comm` has none, which is then so on all its ranks.
Twin* twin_of(MPI_Comm comm);
void make_twin(MPI_Comm comm, TwinId id) noexcept;
// The host has copied the parent's mark (see twins.cpp). So `comm` is not touched, as the child of
// MPI_Comm_idup may not be. Both hosts give its handle at once.
void make_twin_of_duplicate(MPI_Comm comm, TwinId id) noexcept;

// One of the program's has returned `code`. See keyval_entries.cpp.
void note_delete_callback(MPI_Comm comm, int code);

// Lasts while the host duplicates a communicator that has a twin. In a delete callback its mark may
// be gone, and is put back for the host to copy.
class Duplicating {
 public:
  explicit Duplicating(MPI_Comm parent);
  Duplicating(const Duplicating&) = delete;
  ~Duplicating();

 private:
  MPI_Comm parent_;
  bool lends_a_mark_;
};

// Lasts while this thread frees a communicator, and keeps its twin for the program's delete
// callbacks. Open MPI deletes a duplicate's attributes in an order that differs from rank to rank.
// MPICH may delete them in a later call, but the mark is the oldest, and goes last. Nothing points
// to this, since an error handler may leave by longjmp().
class Freeing {
 public:
  explicit Freeing(MPI_Comm comm);
  Freeing(const Freeing&) = delete;
  ~Freeing();

  // Otherwise the communicator lives on.
  void succeed() { has_succeeded_ = true; }
  // A delete callback has failed, and the error handler that comes next may never return.
  static void note_failure(MPI_Comm comm);

 private:
  MPI_Comm comm_;
  bool has_succeeded_ = false;
};

}  // namespace gridcast::mpi
