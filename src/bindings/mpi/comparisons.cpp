#include "comparisons.hpp"

#include <chrono>
#include <optional>
#include <tuple>

#include "finalize_watch.hpp"

namespace gridcast::mpi {
namespace {

// The hosts look at every open one each time that they poll.
constexpr std::size_t kMostOpen = 256;
constexpr std::chrono::seconds kWaitBeforeAsking(1);

// Each member asks only the next. If some wait and the rest finalize, one of them still hears.
int next_member(MPI_Comm comm) {
  int rank = 0;
  GRIDCAST_HOST(Comm_rank)(comm, &rank);
  const std::vector<int> members = world_ranks(comm);
  return members[(rank + 1) % members.size()];
}

void require_success(int code) {
  if (code != MPI_SUCCESS) throw Failed(host_error(code));
}

bool has_ended(MPI_Request& request) {
  int done = 0;
  require_success(GRIDCAST_HOST(Test)(&request, &done, MPI_STATUS_IGNORE));
  return done != 0;
}

}  // namespace

// A collective cannot be cancelled, so the host may yet write to those that were given up.
Comparisons::~Comparisons() {
  for (std::unique_ptr<Sum>& sum : open_) std::ignore = sum.release();
}

void Comparisons::start(const Words& own, MPI_Comm comm) {
  constexpr int kCount = sizeof(Words) / sizeof(std::uint64_t);
  // A rank that threw here would skip a collective, so it dies instead.
  Sum& sum = [&]() noexcept -> Sum& {
    return *open_.emplace_back(std::make_unique<Sum>(Sum{own}));
  }();
  require_success(blocks_ ? GRIDCAST_HOST(Allreduce)(MPI_IN_PLACE, &sum.words, kCount, MPI_UINT64_T,
                                                     MPI_BOR, comm)
                          : GRIDCAST_HOST(Iallreduce)(MPI_IN_PLACE, &sum.words, kCount,
                                                      MPI_UINT64_T, MPI_BOR, comm, &sum.request));
}

// Takes those that have ended, and waits while more than so many are open.
void Comparisons::settle_all_but(std::size_t most_open) {
  while (!open_.empty() && !is_taken_elsewhere_ && !has_given_up_) {
    if (has_ended(open_.front()->request)) {
      is_taken_elsewhere_ = open_.front()->words.is_taken != 0;
      open_.pop_front();
    } else if (open_.size() <= most_open) {
      return;
    }
  }
}

Comparisons::Words Comparisons::join(const Words& own, MPI_Comm comm) {
  settle_all_but(0);
  if (is_taken_elsewhere_) return {};
  start(own, comm);
  const auto asks_at = std::chrono::steady_clock::now() + kWaitBeforeAsking;
  for (std::optional<int> next; !has_ended(open_.back()->request);) {
    if (std::chrono::steady_clock::now() < asks_at) continue;
    if (!next) next = next_member(comm);
    has_given_up_ = is_finalizing(*next);
    if (has_given_up_) return {};
  }
  const Words all = open_.back()->words;
  open_.pop_back();
  return all;
}

bool Comparisons::is_taken_elsewhere(MPI_Comm comm, bool waits) {
  settle_all_but(blocks_ ? 0 : kMostOpen);
  if (is_taken_elsewhere_) return true;
  start({}, comm);
  settle_all_but(waits || is_finished_ ? 0 : kMostOpen);
  return is_taken_elsewhere_;
}

void Comparisons::finish() try {
  is_finished_ = true;
  settle_all_but(0);
} catch (const Failed&) {  // The host has given it to the error handler.
  has_given_up_ = true;
}

}  // namespace gridcast::mpi
