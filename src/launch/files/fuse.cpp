#include "launch/files/fuse.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "launch/process/child.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

void require(bool has_succeeded) {
  if (!has_succeeded)
    throw os::Unavailable(fmt::format("cannot fence this machine: {}", std::strerror(errno)));
}

itimerspec since_boot(Time deadline) {
  using namespace std::chrono;
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  const nanoseconds time =
      seconds(now.tv_sec) + nanoseconds(now.tv_nsec) + (deadline - steady_clock::now());
  return {.it_value = {time / seconds(1), (time % seconds(1)).count()}};
}

// Nothing here may allocate, as in the watcher of a scratch folder.
[[noreturn]] void burn(int socket, int pipe, itimerspec deadline) {
  ::prctl(PR_SET_NAME, "gridcast-fuse");
  sigset_t all;
  ::sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  ::dup2(socket, STDIN_FILENO);
  ::dup2(pipe, STDOUT_FILENO);
  ::closefrom(STDERR_FILENO);
  sigevent kill{};
  kill.sigev_notify = SIGEV_SIGNAL;
  kill.sigev_signo = SIGKILL;
  int timer = 0;
  bool is_set = ::syscall(SYS_timer_create, CLOCK_BOOTTIME, &kill, &timer) == 0;
  while (is_set) {
    is_set = ::syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &deadline, nullptr) == 0 &&
             ::read(STDIN_FILENO, &deadline, sizeof deadline) == sizeof deadline;
  }
  ::_exit(0);
}

}  // namespace

Fuse::Fuse(Time deadline) {
  int ends[2];
  require(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) == 0);
  const os::Descriptor childs_socket(ends[0]);
  to_child_ = os::Descriptor(ends[1]);
  require(::pipe2(ends, O_CLOEXEC) == 0);
  pipe_ = os::Descriptor(ends[0]);
  const os::Descriptor writing_end(ends[1]);
  const itimerspec first = since_boot(deadline);
  child_ = ::fork();
  require(child_ >= 0);
  if (child_ == 0) burn(childs_socket.get(), writing_end.get(), first);
}

Fuse::~Fuse() {
  // A child that has yet to call exec() may share these files, and so keep them open.
  for (const auto& [group, tie] : ties_) ::fcntl(tie.get(), F_SETFL, 0);
  ::kill(child_, SIGKILL);
  while (::waitpid(child_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void Fuse::put_off_until(Time deadline) {
  const itimerspec time = since_boot(deadline);
  ::send(to_child_.get(), &time, sizeof time, MSG_NOSIGNAL | MSG_DONTWAIT);
  if (const Time now = std::chrono::steady_clock::now(); now >= next_search_) {
    next_search_ = now + std::chrono::milliseconds(500);
    tie_descendants();
  }
}

void Fuse::tie(int group) { require(try_to_tie(group)); }

bool Fuse::try_to_tie(int group) {
  const std::string name = fmt::format("/proc/self/fd/{}", pipe_.get());
  os::Descriptor end(::open(name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!end || ::fcntl(end.get(), F_SETOWN, -group) != 0 ||
      ::fcntl(end.get(), F_SETSIG, SIGKILL) != 0 || ::fcntl(end.get(), F_SETFL, O_ASYNC) != 0) {
    return false;
  }
  ties_.insert_or_assign(group, std::move(end));
  pollfd hang_up{.fd = pipe_.get()};
  if (::poll(&hang_up, 1, 0) > 0) ::kill(-group, SIGKILL);
  return true;
}

// One that cannot be tied has ended meanwhile, or is tried again next time.
void Fuse::tie_descendants() {
  std::erase_if(ties_, [](const auto& it) { return ::kill(-it.first, 0) != 0 && errno == ESRCH; });
  std::vector<int> parents = children_of(::getpid());
  std::erase_if(parents, [this](int child) { return !ties_.contains(child); });
  while (!parents.empty()) {
    const std::vector<int> children = children_of(parents.back());
    parents.pop_back();
    for (const int child : children) {
      parents.push_back(child);
      const int group = ::getpgid(child);
      if (group > 0 && group != ::getpgrp() && !ties_.contains(group)) try_to_tie(group);
    }
  }
}

}  // namespace gridcast::launch
