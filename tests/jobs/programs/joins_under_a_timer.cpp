// joins_under_a_timer RANK MICROSECONDS: one of two ranks joins through an exchange of files, as
// the MPI drop-in does through its host. A timer ticks that often meanwhile, as a profiler's does.
#include <sys/time.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int /*count*/, char** arguments) {
  const std::string rank = arguments[1];
  const timeval period{0, std::stoi(arguments[2])};
  const itimerval timer{period, period};
  std::signal(SIGALRM, [](int) {});
  ::setitimer(ITIMER_REAL, &timer, nullptr);

  int round = 0;
  gridcast::JoinOptions options;
  options.settings = {{"grid", "1x2"}, {"rank", rank}, {"start-timeout", "15s"}};
  options.exchange = [&](const std::string& mine) {
    const std::string prefix = "round-" + std::to_string(++round) + '-';
    std::ofstream("draft-" + rank) << mine;
    std::filesystem::rename("draft-" + rank, prefix + rank);
    std::vector<std::string> all(2);
    for (int at = 0; at < 2; ++at) {
      while (!std::getline(std::ifstream(prefix + std::to_string(at)), all[at], '\0'))
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    return all;
  };
  if (!gridcast::join(options).barrier()) return 1;
  std::cout << "joined\n";
}
