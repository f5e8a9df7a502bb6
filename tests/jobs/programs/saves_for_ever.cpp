// usage: saves_for_ever [deadline|traps]. The loop of docs/checkpoints.md, which repeats whatever
// misses a deadline of 1 s, or has all floating-point traps on. It does no arithmetic that traps.
#include <unistd.h>

#include <cfenv>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int count, char** arguments) {
  using gridcast::Error;
  using namespace std::chrono_literals;
  const std::string_view habit = count > 1 ? arguments[1] : "";
  if (habit == "traps" && ::feenableexcept(FE_ALL_EXCEPT) < 0) return 77;
  gridcast::Communicator world = gridcast::join();
  std::cout << "is process " << ::getpid() << std::endl;
  if (habit == "deadline") world.set_deadline(1s);
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    std::cout << "restore gave " << name(outcome.error()) << std::endl;
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    for (; outcome; std::this_thread::sleep_for(100ms)) {
      ++step;
      outcome = world.save(state);
      if (outcome) outcome = world.flush();
      if (outcome) std::cout << "saved" << std::endl;
    }
    if (outcome.error() != Error::restore_needed && outcome.error() != Error::deadline_missed)
      return std::cout << outcome << std::endl, 1;
  }
}
