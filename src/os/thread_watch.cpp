#include "os/thread_watch.hpp"

#include <pthread.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <string>

namespace gridcast::os {

ThreadWatch::ThreadWatch() : id_(::gettid()) { ::pthread_getcpuclockid(::pthread_self(), &clock_); }

std::chrono::nanoseconds ThreadWatch::cpu_time() const {
  timespec used{};
  ::clock_gettime(clock_, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// The state follows the name, in proc_pid_stat(5).
bool ThreadWatch::is_asleep() const {
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(id_) + "/stat"), line);
  const std::size_t end_of_name = line.rfind(')');
  return end_of_name == std::string::npos || line.compare(end_of_name, 3, ") S") == 0;
}

}  // namespace gridcast::os
