// Takes steps and confirms each on disk, as files in its working folder tell it to:
//
//   finish     All ranks end well.
//   no-finish  They then only leave, without finish(). It must be there before `finish`.
//   no-saves   It takes steps, but does not save.
//   abort      Rank 1 removes the file, and calls abort() with the number in it.
//   no-join    A process that starts waits before join().
//   no-exit    A rank waits before finish(), or before it exits for SIGTERM.
//   bytes      The state has a field of the size in it. It must be there from the start.
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

namespace {

bool exists(const char* file) { return ::access(file, F_OK) == 0; }

void wait_while(const char* file) {
  while (exists(file)) ::usleep(10'000);
}

gridcast::Outcome take_steps(gridcast::Communicator& world) {
  std::int64_t step = 0;
  gridcast::RankState state{{"step", step}};
  std::size_t bytes = 0;
  std::ifstream("bytes") >> bytes;
  std::vector<char> field(bytes, 1);
  if (bytes > 0) state.parts.emplace_back("field", std::span(field));
  gridcast::Outcome outcome = world.restore(state);
  if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
  if (outcome) std::cout << "restored " << step << " in process " << ::getpid() << std::endl;
  while (outcome) {
    if (int code = 0; world.rank() == 1 && std::ifstream("abort") >> code) {
      ::unlink("abort");
      gridcast::abort(code);
    }
    std::array<std::int64_t, 2> told{exists("finish") ? 1 : 0, exists("no-saves") ? 1 : 0};
    outcome = world.allreduce(std::span(told), std::span(told), gridcast::Op::max);
    if (!outcome || told[0] != 0) break;
    ++step;
    const bool saves = told[1] == 0;
    if (saves) outcome = world.save(state);
    if (saves && outcome) outcome = world.flush();
    if (outcome) std::cout << (saves ? "confirmed " : "unsaved ") << step << std::endl;
    ::usleep(50'000);
  }
  if (!outcome) return outcome;
  std::cout << "has made its last call" << std::endl;
  wait_while("no-exit");
  return exists("no-finish") ? outcome : world.finish();
}

}  // namespace

int main() {
  std::signal(SIGTERM, [](int signal) {
    wait_while("no-exit");
    ::_exit(128 + signal);
  });
  if (exists("no-join")) std::cout << "waits to join" << std::endl;
  wait_while("no-join");
  gridcast::Communicator world = gridcast::join();
  gridcast::Outcome outcome = take_steps(world);
  while (outcome.error() == gridcast::Error::restore_needed) outcome = take_steps(world);
  if (outcome.error() == gridcast::Error::moved || outcome.error() == gridcast::Error::stopped)
    return 0;
  if (!outcome) return std::cerr << outcome << '\n', 1;
}
