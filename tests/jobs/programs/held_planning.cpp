// usage: held_planning MODE, on four ranks. Rank 0's planning stands still in the middle of a sum's
// plan, while:
//
//   deadline   the sum misses its deadline
//   death      rank 3 dies
//   exit       rank 0 forks, and then exits
//
// The sum must fail, its buffers are freed, and only then does planning go on.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <string>
#include <vector>

namespace {

using gridcast::Error;

constexpr std::size_t kCount = 100'000;

std::atomic<bool> holds_planning = false;
std::atomic<bool> is_held = false;
std::atomic<bool> plans_with_other_rounding = false;

bool is_planning_thread() {
  char name[16] = {};
  ::prctl(PR_GET_NAME, name);
  return std::strcmp(name, "gridcast-plan") == 0;
}

void say(const std::string& text) {
  std::puts(text.c_str());
  std::fflush(stdout);
}

bool fails_while_held(gridcast::Communicator& world, const std::string& mode) {
  std::vector<double> ones(kCount, 1);
  if (world.rank() != 0) {
    while (::access("held", F_OK) != 0) ::usleep(1000);
  }
  if (mode == "deadline" && world.rank() == 1) world.set_deadline(std::chrono::milliseconds(10));
  gridcast::Request sum = world.start(
      world.typed(gridcast::Collective::allreduce, ones, ones, 0, {}, gridcast::Op::sum));
  world.set_deadline(std::nullopt);
  if (world.rank() == 0) {
    while (!is_held) ::usleep(1000);
    std::ofstream{"held"};
  }
  if (mode == "death" && world.rank() == 3) std::raise(SIGKILL);
  if (mode == "exit" && world.rank() == 0) {
    const pid_t child = ::fork();
    if (child == 0) ::_exit(0);
    ::waitpid(child, nullptr, 0);
    std::exit(3);
  }
  const gridcast::Outcome outcome = sum.wait();
  say(outcome.message());
  return outcome.error() ==
         (mode == "deadline" ? Error::deadline_missed : Error::membership_changed);
}

}  // namespace

void* operator new(std::size_t size) {
  if (holds_planning && is_planning_thread()) {
    plans_with_other_rounding = std::fegetround() != FE_TONEAREST;
    for (is_held = true; holds_planning;) ::usleep(1000);
  }
  void* const memory = std::malloc(std::max<std::size_t>(size, 1));
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(std::max<std::size_t>(size, 1));
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

int main(int /*count*/, char** arguments) {
  std::fesetround(FE_UPWARD);
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  holds_planning = world.rank() == 0;
  if (!fails_while_held(world, arguments[1]) || plans_with_other_rounding) return 1;
  holds_planning = false;

  std::vector<double> ones(kCount, 1);
  if (!world.allreduce(ones, ones, gridcast::Op::sum)) return 1;
  if (std::ranges::count(ones, static_cast<double>(world.members().size())) != kCount) return 1;
  say("summed over " + std::to_string(world.members().size()));
}
