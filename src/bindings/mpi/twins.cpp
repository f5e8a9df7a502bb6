#include "twins.hpp"

#include <fmt/format.h>

#include <atomic>
#include <set>
#include <thread>
#include <utility>

#include "access.hpp"
#include "finalize_watch.hpp"
#include "job.hpp"
#include "over_provider.hpp"
#include "split_node.hpp"

namespace gridcast::mpi {
namespace {

struct Listed {
  std::unique_ptr<Twin> twin;
  std::thread::id freed_by = {};
  // The host may then give the handle to another thread at any time.
  bool has_lost_its_mark = false;
  int last_callbacks_code = MPI_SUCCESS;

  bool is_freed_here() const { return freed_by == std::this_thread::get_id(); }
};

struct Twins {
  std::atomic<bool> serving = false;
  int keyval = MPI_KEYVAL_INVALID;
  Twin* of_world = nullptr;
  std::mutex mutex;
  std::set<Twin*> opened;
  // An attribute, the *mark*, tells when a communicator ends. It cannot hold the twin: the host
  // copies it to communicators of its own too, and in a delete callback MPICH would search for it
  // in a list that it has partly freed.
  std::mutex handles_mutex;
  std::map<MPI_Comm, Listed> by_handle;
};

// Never destroyed: a rank that exits without MPI_Finalize must not wait for the others.
Twins& twins() {
  static auto* const all = new Twins;
  return *all;
}

// The finalizer of SplitMix64, which spreads each bit over the whole word.
TwinId mix(TwinId id, std::uint64_t more) {
  std::uint64_t word = id + 0x9e3779b97f4a7c15 * (more + 1);
  word = (word ^ word >> 30U) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27U) * 0x94d049bb133111eb;
  return word ^ word >> 31U;
}

Rank first_world_rank(MPI_Comm comm) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  GRIDCAST_HOST(Comm_group)(comm, &group);
  GRIDCAST_HOST(Comm_group)(MPI_COMM_WORLD, &world);
  constexpr Rank kFirst = 0;
  Rank rank = 0;
  GRIDCAST_HOST(Group_translate_ranks)(group, 1, &kFirst, world, &rank);
  GRIDCAST_HOST(Group_free)(&group);
  GRIDCAST_HOST(Group_free)(&world);
  return rank;
}

constexpr const char* kOutOfStep =
    "ranks disagreed on a length or a call, and the communicator is out of step for good";

// These two need `handles_mutex`.
Listed* listed(MPI_Comm comm) {
  const auto found = twins().by_handle.find(comm);
  return found != twins().by_handle.end() ? &found->second : nullptr;
}

std::unique_ptr<Twin> unlist(MPI_Comm comm) {
  auto node = twins().by_handle.extract(comm);
  return node ? std::move(node.mapped().twin) : nullptr;
}

// In a forked child the mutex may have been held at the fork, and the table half changed. Any twin
// will do there, since it takes no call.
Twin* look_up(MPI_Comm comm) {
  Twins& all = twins();
  std::unique_lock lock(all.handles_mutex, std::try_to_lock);
  if (!lock && in_forked_child()) {
    void* value = nullptr;
    int found = 0;
    GRIDCAST_HOST(Comm_get_attr)(comm, all.keyval, &value, &found);
    return found != 0 ? new Twin(0) : nullptr;
  }
  if (!lock) lock.lock();
  const Listed* const it = listed(comm);
  return it != nullptr && (!it->has_lost_its_mark || it->is_freed_here()) ? it->twin.get()
                                                                          : nullptr;
}

void mark(MPI_Comm comm) { GRIDCAST_HOST(Comm_set_attr)(comm, twins().keyval, nullptr); }

// The host calls this however the communicator is freed.
int forget(MPI_Comm comm, int /*keyval*/, void* /*value*/, void* /*state*/) {
  if (in_forked_child()) return MPI_SUCCESS;  // The mutex may have been held at the fork.
  std::unique_ptr<Twin> ended;                // It outlives the lock.
  const std::scoped_lock lock(twins().handles_mutex);
  Listed* const it = listed(comm);
  if (it == nullptr) return MPI_SUCCESS;
  const int code = std::exchange(it->last_callbacks_code, MPI_SUCCESS);
  if (it->is_freed_here()) {
    it->has_lost_its_mark = true;
  } else {
    ended = unlist(comm);
  }
  return code;
}

void mark_again(MPI_Comm comm) {
  mark(comm);
  const std::scoped_lock lock(twins().handles_mutex);
  if (Listed* const it = listed(comm)) it->has_lost_its_mark = false;
}

bool has_lost_its_mark_here(MPI_Comm comm) {
  const std::scoped_lock lock(twins().handles_mutex);
  const Listed* const it = listed(comm);
  return it != nullptr && it->has_lost_its_mark && it->is_freed_here();
}

}  // namespace

Twin::~Twin() {
  if (watched_as_) retire_steps(*watched_as_);
  const std::scoped_lock lock(twins().mutex);
  twins().opened.erase(this);
  if (open_ && comm_ != MPI_COMM_WORLD) open_->leave();
}

// Threads may come here at once, by MPI_Comm_create_group. In a forked child the mutexes may have
// been held at the fork.
void Twin::bind(MPI_Comm comm) noexcept {
  if (comm_ != MPI_COMM_NULL) return;
  const Rank first = first_world_rank(comm);
  std::unique_lock lock(twins().mutex, std::defer_lock);
  if (!in_forked_child()) lock.lock();
  if (comm_ != MPI_COMM_NULL) return;
  GRIDCAST_HOST(Comm_rank)(comm, &rank_);
  GRIDCAST_HOST(Comm_size)(comm, &size_);
  // The parts of one split share an id, but no rank.
  if (lock) watch_steps(watched_as_.emplace(mix(id_, first)), steps_);
  comm_ = comm;
}

const char* Twin::objection() noexcept {
  if (!objection_) objection_ = rule().objection_to(RankSpread(rule().grid(), world_ranks(comm_)));
  return *objection_;
}

const char* Twin::objection_of_machines() noexcept {
  if (!objection_of_machines_) {
    objection_of_machines_ =
        rule().objection_of_machines(RankSpread(rule().grid(), world_ranks(comm_)));
  }
  return *objection_of_machines_;
}

ByNode* Twin::by_node() {
  if (!by_node_) {
    const bool gains = rule().is_over_provider() &&
                       ByNode::suits(RankSpread(rule().grid(), world_ranks(comm_)), size_);
    by_node_ = gains ? std::make_unique<ByNode>(id_, world_ranks(comm_)) : nullptr;
  }
  return by_node_->get();
}

TwinId Twin::next_child() { return mix(id_, ++children_); }

// Threads may make such calls at once, if their tags differ.
TwinId Twin::next_child(MPI_Group group, int tag) noexcept {
  const std::vector<Rank> ranks = world_ranks_of_group(group);
  // Without their number, the count below could pass for one more rank.
  TwinId id = mix(mix(mix(id_, 0), tag), ranks.size());
  for (const Rank rank : ranks) id = mix(id, rank);
  const std::scoped_lock lock(twins().mutex);
  return mix(id, ++children_of_groups_[id]);
}

void Twin::require_in_step() const {
  if (!failure_.empty()) throw Failed(failure_);
}

void Twin::require_that_no_rank_takes_it(bool waits) {
  if (rule().split_node().empty()) return;
  if (!rule().takes_everything() && objection() != nullptr) return;
  if (comparisons_.is_taken_elsewhere(comm_, waits)) fail_for_good(kOutOfStep);
}

Communicator& Twin::open() {
  if (open_) return *open_;
  RunningJob* job = nullptr;
  try {
    job = &running_job();
  } catch (const Failed& failure) {
    fail_for_good(failure.what());
  }
  Communicator opened = comm_ == MPI_COMM_WORLD ? job->world : open_subgroup(job->parent);
  const std::scoped_lock lock(twins().mutex);
  twins().opened.insert(this);
  return open_.emplace(std::move(opened));
}

Communicator Twin::open_subgroup(Communicator& parent) {
  const std::vector<Rank> ranks = world_ranks(comm_);
  Split split = client::DropInAccess::subgroup(
      parent, fmt::format("{:016x}", id_), ranks, [](Request& request) {
        return wait_beside_host([&](auto pause) { return request.wait_for(pause); });
      });
  end_attempt_after_a_loss(split.outcome);
  if (!split.communicator) fail_for_good(split.outcome.message());
  return std::move(*split.communicator);
}

void Twin::complete(Call call, const std::string& function) {
  const std::shared_ptr<Errands> errands = std::exchange(errands_, nullptr);
  if (!rule().split_node().empty()) return run_without_nodes(call, function);
  call.signature += fmt::format(" after {}", steps_->left_to_host.load());
  std::string rest;
  if (!function.empty()) {
    rest = fmt::format("{} to {} of {} in {}: {}", name(call.collective), call.root,
                       call.input.size(), fmt::join(call.counts, ","), call.signature);
    call.signature += function;
  }
  ++steps_->taken;
  steps_->is_waiting = true;
  try {
    run_or_fail(call, rest, errands.get());
    steps_->is_waiting = false;
  } catch (const Failed&) {
    steps_->is_waiting = false;
    throw;
  } catch (...) {  // The call may have taken its number, so a refusal could take a second.
    die_of_current_exception();
  }
}

// `rest` is all of the call but its function, or is empty if it has none.
void Twin::run_or_fail(const Call& call, const std::string& rest, Errands* errands) {
  const Outcome outcome = outcome_of(open(), call, errands);
  if (errands != nullptr) errands->close();
  const bool has_met_all = outcome.error() == Error::mismatch || outcome.error() == Error::refused;
  if (has_met_all) check_step();
  if (outcome.error() == Error::mismatch && failure_.empty() &&
      outcome_of(open(), {.signature = "but for the function " + rest}) && !rest.empty()) {
    throw OnlyFunctionsDiffer(outcome.message());
  }
  if (!failure_.empty()) throw Failed(fmt::format("{}: {}", failure_, outcome.message()));
  if (has_met_all) throw Failed(outcome.message());
  if (!outcome) fail_for_good(outcome.message());
  // MPI cannot report a result that lacks a rank.
  if (std::ssize(outcome.members()) != size_) {
    fail_for_good(fmt::format("only {} of the communicator's {} ranks are left",
                              outcome.members().size(), size_));
  }
}

void Twin::run_without_nodes(const Call& call, const std::string& function) try {
  switch (run_on_split_node(comm_, comparisons_, call, steps_->left_to_host, function)) {
    case Difference::steps:
      fail_for_good(kOutOfStep);
    case Difference::call:
      throw Failed("the ranks' calls or settings differ, or another rank's call was refused");
    case Difference::function:
      throw OnlyFunctionsDiffer("the ranks' operations differ");
    case Difference::none:
      return;
  }
} catch (const std::bad_alloc&) {  // The ranks may have met, so a refusal could be a second call.
  die_of_current_exception();
}

// All ranks have had the same failure. If their counts agree, it was about some other argument.
void Twin::check_step() {
  if (outcome_of(open(), {.signature = fmt::format("step {}", steps_->left_to_host.load())}))
    return;
  failure_ = kOutOfStep;
}

// The counts can no longer be compared, so the host may hold messages that are meant for this call.
void Twin::fail_for_good(const std::string& reason) {
  failure_ = steps_->others_left_it_to_host ? kOutOfStep : reason;
  throw Failed(failure_);
}

std::shared_ptr<Errands> Twin::errands() { return errands_ = std::make_shared<Errands>(); }

void Twin::refuse(Collective collective, const std::string& reason) {
  complete({.collective = collective, .refusal = reason});
}

void Twin::agree_to_pass_on(std::string_view function, std::string_view reason) {
  if (function.ends_with("_c")) function.remove_suffix(2);  // It matches the form with int counts.
  complete({.signature = fmt::format("{}: {}", function, reason)});
}

void open_twins() {
  Twins& all = twins();
  GRIDCAST_HOST(Comm_create_keyval)(copy_attribute<true>, forget, &all.keyval, nullptr);
  make_twin(MPI_COMM_WORLD, 0);
  all.of_world = look_up(MPI_COMM_WORLD);
  all.of_world->bind(MPI_COMM_WORLD);
  all.serving = true;
}

void finish_comparisons() {
  if (!twins().serving || !rule().may_take_anything() || rule().split_node().empty()) return;
  // No other thread may be in MPI by now. The host's polling may run callbacks that end twins.
  std::vector<MPI_Comm> handles;
  for (const auto& [comm, entry] : twins().by_handle) handles.push_back(comm);
  for (MPI_Comm comm : handles) {
    if (Twin* const twin = look_up(comm)) twin->comparisons().finish();
  }
  answer_until_all_finalize();
}

// A rank that is still in a call on one of them hears now that this one has gone.
void close_twins() {
  Twins& all = twins();
  all.serving = false;
  const std::scoped_lock lock(all.mutex);
  for (Twin* twin : std::exchange(all.opened, {})) twin->close();
}

Twin* twin_of(MPI_Comm comm) {
  const Twins& all = twins();
  if (!all.serving || comm == MPI_COMM_NULL || comm == MPI_Comm{}) return nullptr;
  if (comm == MPI_COMM_WORLD) return all.of_world;
  Twin* const twin = look_up(comm);
  if (twin != nullptr) twin->bind(comm);
  return twin;
}

void make_twin(MPI_Comm comm, TwinId id) noexcept {
  if (comm == MPI_COMM_NULL) return;
  mark(comm);
  make_twin_of_duplicate(comm, id);
}

void make_twin_of_duplicate(MPI_Comm comm, TwinId id) noexcept {
  std::unique_ptr<Twin> ended;  // It outlives the lock.
  const std::scoped_lock lock(twins().handles_mutex);
  ended = unlist(comm);
  twins().by_handle[comm].twin = std::make_unique<Twin>(id);
}

void note_delete_callback(MPI_Comm comm, int code) {
  if (in_forked_child()) return;
  const std::scoped_lock lock(twins().handles_mutex);
  if (Listed* const it = listed(comm)) it->last_callbacks_code = code;
}

Duplicating::Duplicating(MPI_Comm parent)
    : parent_(parent), lends_a_mark_(has_lost_its_mark_here(parent)) {
  if (lends_a_mark_) mark_again(parent_);
}

Duplicating::~Duplicating() {
  if (lends_a_mark_) GRIDCAST_HOST(Comm_delete_attr)(parent_, twins().keyval);
}

Freeing::Freeing(MPI_Comm comm) : comm_(comm) {
  if (Twin* const twin = look_up(comm)) twin->comparisons().finish();
  std::unique_ptr<Twin> ended;  // It outlives the lock.
  const std::scoped_lock lock(twins().handles_mutex);
  Listed* const it = listed(comm);
  if (it == nullptr) return;
  if (it->has_lost_its_mark && !it->is_freed_here()) {
    ended = unlist(comm);
  } else {
    it->freed_by = std::this_thread::get_id();
  }
}

// Some ranks may have come to the mark before the callback that failed.
void Freeing::note_failure(MPI_Comm comm) {
  if (has_lost_its_mark_here(comm)) mark_again(comm);
}

Freeing::~Freeing() {
  if (!has_succeeded_) note_failure(comm_);
  std::unique_ptr<Twin> ended;  // It outlives the lock.
  const std::scoped_lock lock(twins().handles_mutex);
  Listed* const it = listed(comm_);
  if (it == nullptr || !it->is_freed_here()) return;
  // Open MPI never puts the callbacks off.
  if (has_succeeded_ && (kForOpenMpi || it->has_lost_its_mark)) {
    ended = unlist(comm_);
  } else {
    it->freed_by = {};
  }
}

}  // namespace gridcast::mpi
