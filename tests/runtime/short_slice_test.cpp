#include "os/short_slice.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace gridcast::runtime {
namespace {

// Empty where the kernel does not say.
std::string slice_of_this_thread() {
  std::ifstream in("/proc/thread-self/sched");
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with("se.slice")) return line.substr(line.rfind(' ') + 1);
  }
  return "";
}

TEST(ShortSlices, LeaveTheProgramsThreadAsTheyFoundIt) {
  std::thread([] {
    const int niceness = ::nice(3);
    const std::string before = slice_of_this_thread();
    std::string meanwhile;
    {
      const os::ShortSlices short_slices;
      meanwhile = slice_of_this_thread();
      EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), niceness);
    }
    EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), niceness);
    EXPECT_EQ(slice_of_this_thread(), before);
    if (meanwhile == before) GTEST_SKIP() << "this kernel or policy has no custom slices";
    EXPECT_EQ(meanwhile, "100000");
  }).join();
}

}  // namespace
}  // namespace gridcast::runtime
