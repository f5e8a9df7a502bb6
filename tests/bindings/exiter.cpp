// usage: exiter HOW. The last rank calls exit(3) in that way, while a sum of a static vector is
// open. The others try again as the guide says, and each prints whether its sum is right.
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "gridcast/gridcast.hpp"

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCount =
    100'000;  // More than a node sends before its neighbours have called.

struct Field {
  std::vector<long> values = std::vector<long>(kCount, 1);
  bool lingers = false;
  ~Field() {
    if (!lingers) return;
    std::ranges::fill(values, -1);
    std::this_thread::sleep_for(700ms);  // Time for a running node to finish the sum.
    std::cout << "destroyed\n";
  }
};

[[noreturn]] void quit(int /*signal*/ = 0) { std::exit(3); }

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view how = argv[1];
  gridcast::Communicator world = gridcast::join();
  const bool quits = world.rank() == world.size() - 1;
  if (!world.barrier()) return 1;
  static Field field;  // Newer than join() and than the first call.
  field.lingers = quits;
  std::vector<long> totals(kCount);
  const std::span mine(field.values);
  const std::span total(totals);

  if (!quits) {
    std::this_thread::sleep_for(200ms);
  } else if (how == "thread") {
    std::thread([] {
      std::this_thread::sleep_for(50ms);
      quit();
    }).detach();
  } else if (how == "signal") {
    std::signal(SIGALRM, quit);
    ualarm(50'000, 0);
  } else if (how.ends_with("request")) {
    static std::optional<gridcast::Request> waited_for_at_exit;
    gridcast::Call call = world.typed(gridcast::Collective::allreduce, mine, total);
    call.zero_copy = true;
    gridcast::Request request = world.start(call);
    if (how == "static-request") waited_for_at_exit.emplace(std::move(request));
    quit();
  }

  const auto add = gridcast::custom<long>([quits](long a, long b) {
    if (quits) quit();
    return a + b;
  });
  for (;;) {
    const gridcast::Outcome sum = how == "operation"
                                      ? world.allreduce(mine, total, add)
                                      : world.allreduce(mine, total, gridcast::Op::sum);
    if (sum) break;
    if (sum.error() != gridcast::Error::membership_changed) return 1;
  }
  const long members = std::ssize(world.members());
  const bool right = std::ranges::count(total, members) == kCount;
  std::cout << "a " << (right ? "right" : "wrong") << " sum of " << members << std::endl;
}
