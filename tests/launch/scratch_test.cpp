#include "launch/scratch.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace gridcast::launch {
namespace {

// The stranger stands for a process that has been given the number of a rank that was reaped.
TEST(ScratchFolder, TheWatcherSparesAGroupOfAnotherSession) {
  const int stranger = ::fork();
  ASSERT_GE(stranger, 0);
  if (stranger == 0) {
    ::setsid();
    for (;;) ::pause();
  }
  while (::getsid(stranger) != stranger) std::this_thread::yield();
  ScratchFolder(1).groups()[0] = stranger;
  ::kill(stranger, SIGTERM);
  int status = 0;
  ::waitpid(stranger, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGTERM);
}

}  // namespace
}  // namespace gridcast::launch
