// Takes cores away in bursts, as a virtual machine's host does, until its parent ends. Needs root.
// usage: hogs PERCENT BURST_MS     (on every core that it may run on)
#include <sched.h>
#include <sys/prctl.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <thread>
#include <vector>

namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

[[noreturn]] void hog(int core, double share, Milliseconds burst) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  const sched_param above_all_others{1};
  if (sched_setaffinity(0, sizeof only, &only) != 0 ||
      sched_setscheduler(0, SCHED_FIFO, &above_all_others) != 0) {
    std::perror("hogs");
    std::_Exit(1);
  }
  std::mt19937 random(std::random_device{}());
  std::exponential_distribution<> gaps(share / (1 - share));
  while (true) {
    std::this_thread::sleep_for(burst * gaps(random));
    const auto end = std::chrono::steady_clock::now() + burst;
    while (std::chrono::steady_clock::now() < end) continue;
  }
}

}  // namespace

int main(int argc, char** argv) {
  const double share = argc == 3 ? std::strtod(argv[1], nullptr) / 100 : 0;
  const Milliseconds burst(argc == 3 ? std::strtod(argv[2], nullptr) : 0);
  if (share <= 0 || share >= 1 || burst <= Milliseconds{}) {
    std::fputs("usage: hogs PERCENT BURST_MS\n", stderr);
    return 2;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  std::vector<std::jthread> threads;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) threads.emplace_back(hog, core, share, burst);
  }
}
