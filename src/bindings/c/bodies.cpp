// A *body* is the subroutine of Fortran's comm%batch(). If a call in it fails and has no `outcome`,
// the failure travels outwards as an exception would (fortran/batch_bodies.c makes the jump):
//
// 1. It is caught by the body whose batch it has failed. If there is none, it is caught by the
//    innermost one that can pass it on, whose batch it then fails on all ranks.
// 2. Every batch that was begun on the way there is abandoned.
// 3. It does not pass an open request, whose buffers may lie in the frames between, nor leave a
//    parallel region. It gets as far as it may, and goes on at a later wait or failure.
//
// A batch with no body has nothing to leave. It keeps a failure that no body catches for its end.
#include "bodies.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "boundary.hpp"
#include "fortran_access.hpp"

namespace gridcast::c {

struct Body {
  const gridcast_comm* comm = nullptr;
  void* start = nullptr;
  int parallel_level = 0;
  std::shared_ptr<Body> outer;
  std::shared_ptr<Body> self;               // For as long as it runs.
  std::atomic<int> holds = 0;               // Those of inner bodies too.
  std::vector<const gridcast_comm*> begun;  // With batches that are open, and have no body.
  std::optional<Outcome> caught;
  std::optional<Outcome> ended;  // If it has ended its own batch.
};

namespace {

using client::FortranAccess;

// It has no destructor, since a thread's exit handlers may still make calls.
thread_local Body* innermost = nullptr;

// The batches with no body, oldest first. Any thread may end one.
struct Begun {
  const gridcast_comm* comm = nullptr;
  std::thread::id thread;
  std::optional<Outcome> caught;
};
std::mutex begun_mutex;

std::vector<Begun>& all_begun() {
  static auto* const all = new std::vector<Begun>();
  return *all;
}

void keep(std::optional<Outcome>& caught, const Outcome& failure) {
  if (failure.peek() == Error::membership_changed || !caught) caught = failure;
}

// Not one around a running body, which would compute on with what it did not get.
bool keep_in_begun_batch(const Outcome& failure) {
  const std::scoped_lock lock(begun_mutex);
  const auto catcher = std::find_if(all_begun().rbegin(), all_begun().rend(), [&](const Begun& it) {
    if (it.thread != std::this_thread::get_id() || !is_live(it.comm)) return false;
    if (innermost != nullptr && std::ranges::count(innermost->begun, it.comm) == 0) return false;
    const std::optional<Batch>& batch = batch_of(it.comm);
    return batch && FortranAccess::can_pass_on(*batch, failure);
  });
  if (catcher == all_begun().rend()) return false;
  failure.error();
  keep(catcher->caught, failure);
  return true;
}

std::shared_ptr<Body> pop() {
  Body* const body = std::exchange(innermost, innermost->outer.get());
  return std::move(body->self);
}

template <class Test>
Body* first_body(Test test) {
  Body* body = innermost;
  while (body != nullptr && !test(*body)) body = body->outer.get();
  return body;
}

const Batch* open_batch(const Body& body) {
  if (body.ended || !is_live(body.comm)) return nullptr;
  const std::optional<Batch>& batch = batch_of(body.comm);
  return batch ? &*batch : nullptr;
}

Body* catcher_of(const Outcome& failure) {
  Body* const failed = first_body([&](const Body& body) {
    if (const Batch* const batch = open_batch(body))
      return FortranAccess::is_failed_by(*batch, failure);
    return body.ended && failure.collective() == Collective::batch &&
           failure.sequence() == body.ended->sequence();
  });
  if (failed != nullptr) return failed;
  return first_body([&](const Body& body) {
    const Batch* const batch = open_batch(body);
    return batch != nullptr && FortranAccess::can_pass_on(*batch, failure);
  });
}

void drop_batch(const gridcast_comm* comm) {
  take_caught_failure(comm);
  if (is_live(comm)) batch_of(comm).reset();
}

void unwind_to(const Body& last) {
  while (true) {
    for (const gridcast_comm* comm : std::exchange(innermost->begun, {})) drop_batch(comm);
    if (innermost == &last) return;
    drop_batch(pop()->comm);
  }
}

}  // namespace

BodyHold::BodyHold() : innermost_(innermost != nullptr ? innermost->self : nullptr) {
  for (Body* body = innermost_.get(); body != nullptr; body = body->outer.get()) ++body->holds;
}

BodyHold::~BodyHold() {
  for (Body* body = innermost_.get(); body != nullptr; body = body->outer.get()) --body->holds;
}

void note_batch_begun(const gridcast_comm* comm) noexcept {
  if (innermost != nullptr) innermost->begun.push_back(comm);
  const std::scoped_lock lock(begun_mutex);
  std::erase_if(all_begun(), [&](const Begun& it) { return it.comm == comm || !is_live(it.comm); });
  all_begun().push_back({comm, std::this_thread::get_id()});
}

std::optional<Outcome> take_caught_failure(const gridcast_comm* comm) {
  const std::scoped_lock lock(begun_mutex);
  const auto found = std::ranges::find(all_begun(), comm, &Begun::comm);
  if (found == all_begun().end()) return std::nullopt;
  std::optional<Outcome> caught = std::move(found->caught);
  all_begun().erase(found);
  return caught;
}

void note_batch_ended(const gridcast_comm* comm, const Outcome& outcome) {
  for (Body* body = innermost; body != nullptr; body = body->outer.get()) {
    if (std::erase(body->begun, comm) > 0) return;
    if (body->comm == comm && !body->ended) body->ended = outcome;
  }
}

}  // namespace gridcast::c

using namespace gridcast::c;

gridcast_status gridcast_begin_body(gridcast_comm* comm, void* start, int parallel_level) {
  return guarded([&] {
    const auto body = std::make_shared<Body>();
    batch_of(comm).emplace(unwrap(comm).begin_batch());
    body->comm = comm;
    body->start = start;
    body->parallel_level = parallel_level;
    if (innermost != nullptr) body->outer = innermost->self;
    body->self = body;
    innermost = body.get();
  });
}

void gridcast_drop_begun_batches() {
  const auto latest = [] {
    const std::scoped_lock lock(begun_mutex);
    const auto found = std::ranges::find(all_begun().rbegin(), all_begun().rend(),
                                         std::this_thread::get_id(), &Begun::thread);
    return found == all_begun().rend() ? nullptr : found->comm;
  };
  while (const gridcast_comm* const comm = latest()) drop_batch(comm);
}

int gridcast_leave_failure_to_batch() {
  const std::optional<gridcast::Outcome>& failure = last_outcome();
  if (!failure) return 0;
  Body* const catcher = catcher_of(*failure);
  if (catcher == nullptr) return failure->provisional() || keep_in_begun_batch(*failure) ? 1 : 0;
  // A look makes it count as told, which a batch's own failure is only by that batch's end.
  const gridcast::Batch* const batch = open_batch(*catcher);
  if (batch == nullptr || !FortranAccess::is_failed_by(*batch, *failure)) failure->error();
  keep(catcher->caught, *failure);
  return 1;
}

void* gridcast_unwind_bodies(int parallel_level) {
  const Body* catcher = nullptr;
  for (const Body* body = innermost; body != nullptr; body = body->outer.get()) {
    if (body->caught) catcher = body;
  }
  if (catcher == nullptr) return nullptr;
  Body* last = nullptr;
  for (Body* body = innermost;
       last != catcher && body->holds == 0 && body->parallel_level == parallel_level;
       body = body->outer.get()) {
    last = body;
  }
  if (last == nullptr) return nullptr;
  if (!last->caught) last->caught = catcher->caught;
  unwind_to(*last);
  return last->start;
}

gridcast_status gridcast_end_body() {
  return guarded([&] {
    required(innermost, "the body");
    const std::shared_ptr<Body> body = pop();
    if (innermost != nullptr) std::ranges::copy(body->begun, std::back_inserter(innermost->begun));
    if (auto ended = std::exchange(body->ended, {})) return std::move(*ended);
    const std::optional<gridcast::Outcome> caught = std::exchange(body->caught, {});
    return caught ? FortranAccess::abandon_for(take_batch(body->comm), *caught)
                  : take_batch(body->comm).end();
  });
}
