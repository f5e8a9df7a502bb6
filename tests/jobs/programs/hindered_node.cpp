// Hinders a node's own threads, once every rank has joined.
//
//   full-stderr leave|fail   Rank 0 fills its standard error, which nobody reads, and its node then
//                            has a warning to give. It ends with 0 or with 3.
//     fail-alone|abort-alone The same, but the others go on.
//   no-threads               No rank can start another thread. Rank 1 dies, and the rest go on.
//   operation                Nor can they here, and they sum with an operation that takes its time.
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <gridcast/gridcast.hpp>
#include <string>
#include <vector>

namespace {

void say(const std::string& text) {
  std::puts(text.c_str());
  std::fflush(stdout);
}

void wait_for_file(const char* name) {
  while (::access(name, F_OK) != 0) ::usleep(10'000);
}

void fill_stderr() {
  const int flags = ::fcntl(STDERR_FILENO, F_GETFL);
  ::fcntl(STDERR_FILENO, F_SETFL, flags | O_NONBLOCK);
  while (::write(STDERR_FILENO, "\n", 1) == 1) {
  }
  ::fcntl(STDERR_FILENO, F_SETFL, flags);
}

int with_full_stderr(gridcast::Communicator& world, const std::string& ending) {
  if (world.rank() == 0) fill_stderr();
  std::vector<int> data(100'000);
  const gridcast::Outcome outcome = world.broadcast(data, 1);
  say(outcome ? "outcome: success" : "outcome: " + outcome.message());
  wait_for_file("end");
  if (world.rank() == 0 && ending.starts_with("fail")) std::exit(3);
  if (world.rank() == 0 && ending.starts_with("abort")) gridcast::abort(3);
  if (ending.ends_with("alone") && world.barrier().error() == gridcast::Error::membership_changed) {
    say("went on without rank 0");
  }
  return 0;
}

// A stack that cannot be had stops root too, unlike RLIMIT_NPROC.
bool forbid_threads() {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, std::size_t{1} << 60U);
  ::pthread_setattr_default_np(&attributes);
  pthread_t thread{};
  return ::pthread_create(
             &thread, nullptr, [](void* nothing) { return nothing; }, nullptr) != 0;
}

// The operation returns only once the node has answered the rank.
bool node_answers_during_an_operation(gridcast::Communicator& world) {
  std::atomic<bool> has_begun = false;
  std::atomic<bool> may_end = false;
  const auto add = [&](int one, int other) {
    for (has_begun = true; !may_end;) ::usleep(1000);
    return one + other;
  };
  const gridcast::Reduction operation = gridcast::custom<int>(add).borrowing();
  std::vector<int> ones(1, 1);
  gridcast::Request sum =
      world.start(world.typed(gridcast::Collective::allreduce, ones, ones, 0, {}, operation));
  for (;; ::usleep(1000)) {
    if (const auto outcome = sum.test()) return *outcome && ones.front() == 4;
    if (has_begun) may_end = world.statistics().reruns == 0;
  }
}

int with_no_threads(gridcast::Communicator& world, bool runs_operation) {
  if (!forbid_threads() || !world.barrier()) return 2;
  say("ready");
  if (runs_operation) {
    if (node_answers_during_an_operation(world)) say("summed");
    return 0;
  }
  wait_for_file("go");
  if (world.rank() == 1) std::raise(SIGKILL);
  if (world.barrier().error() != gridcast::Error::membership_changed) return 1;
  std::vector<int> ones(100'000, 1);
  if (!world.allreduce(ones, ones, gridcast::Op::sum)) return 1;
  say("survived with " + std::to_string(ones.back()));
  wait_for_file("end");
  return 0;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string mode = arguments[1];
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  return mode == "full-stderr" ? with_full_stderr(world, arguments[2])
                               : with_no_threads(world, mode == "operation");
}
