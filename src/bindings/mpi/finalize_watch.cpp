#include "finalize_watch.hpp"

#include <map>
#include <mutex>
#include <thread>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

constexpr int kQuestionTag = 32767;  // The highest that every MPI has. Calls use the lowest.

struct Questions {
  std::mutex mutex;
  std::map<int, MPI_Request> by_rank;
};

// Never destroyed, since an exit handler may still make calls.
Questions& questions() {
  static auto* const all = new Questions;
  return *all;
}

bool is_done(MPI_Request& request) {
  int done = 0;
  GRIDCAST_HOST(Test)(&request, &done, MPI_STATUS_IGNORE);
  return done != 0;
}

void answer_until_done(MPI_Request& request) {
  while (!is_done(request)) {
    int is_asked = 0;
    GRIDCAST_HOST(Iprobe)
    (MPI_ANY_SOURCE, kQuestionTag, private_world(), &is_asked, MPI_STATUS_IGNORE);
    if (is_asked == 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
      continue;
    }
    GRIDCAST_HOST(Recv)
    (nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, kQuestionTag, private_world(), MPI_STATUS_IGNORE);
  }
}

}  // namespace

bool is_finalizing(int rank) {
  const std::scoped_lock lock(questions().mutex);
  const auto [question, is_new] = questions().by_rank.try_emplace(rank);
  if (is_new) {
    GRIDCAST_HOST(Issend)
    (nullptr, 0, MPI_BYTE, rank, kQuestionTag, private_world(), &question->second);
  }
  return is_done(question->second);
}

void answer_until_all_finalize() {
  for (auto& [rank, question] : questions().by_rank) answer_until_done(question);
  MPI_Request all_are_answered = MPI_REQUEST_NULL;
  GRIDCAST_HOST(Ibarrier)(private_world(), &all_are_answered);
  answer_until_done(all_are_answered);
}

}  // namespace gridcast::mpi
