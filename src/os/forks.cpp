#include "os/forks.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <optional>

#include "os/blocked_signals.hpp"

namespace gridcast::os {
namespace {

using Inode = std::pair<dev_t, ino_t>;

std::optional<Inode> inode_of(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return std::nullopt;
  // All eventfds and timers share one. Nobody waits for them to close, so a child may keep them.
  if ((status.st_mode & S_IFMT) == 0) return std::nullopt;
  return Inode(status.st_dev, status.st_ino);
}

// Nothing is ever erased: a number that the program has since reused shows another inode.
struct Marks {
  std::mutex mutex;
  std::map<int, Inode> inodes;
};

// Never destroyed, since the library's threads run on during exit().
Marks& marks() {
  static auto* const all = new Marks;
  return *all;
}

void before_fork() { marks().mutex.lock(); }
void in_parent() { marks().mutex.unlock(); }
void in_child() {
  for (const auto& [descriptor, inode] : marks().inodes) {
    if (inode_of(descriptor) == inode) ::close(descriptor);
  }
  marks().mutex.unlock();
}

// Until the lock is let go, no fork can come.
std::unique_lock<std::mutex> prepare_to_open() {
  Marks& all = marks();
  [[maybe_unused]] static const int registered = ::pthread_atfork(before_fork, in_parent, in_child);
  std::unique_lock lock(all.mutex);
  hold_standard_descriptors();
  return lock;
}

void mark(int descriptor) {
  if (const std::optional<Inode> inode = inode_of(descriptor)) marks().inodes[descriptor] = *inode;
}

// A child finds zeros there however it was made, even by a call that runs no fork handlers.
std::atomic<pid_t>* word_that_forks_wipe() {
  void* const page =
      ::mmap(nullptr, sizeof(pid_t), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED || ::madvise(page, sizeof(pid_t), MADV_WIPEONFORK) != 0) return nullptr;
  return new (page) std::atomic<pid_t>;
}

std::atomic<pid_t>* const known_process_id = word_that_forks_wipe();

}  // namespace

// Signals are blocked lest a handler fork between the question and the note of its answer.
pid_t process_id() {
  if (known_process_id == nullptr) return ::getpid();
  if (*known_process_id == 0) {
    const BlockedSignals blocked;
    *known_process_id = ::getpid();
  }
  return *known_process_id;
}

int close_on_fork(const std::function<int()>& open) {
  const auto lock = prepare_to_open();
  const int descriptor = open();
  if (descriptor >= 0) mark(descriptor);
  return descriptor;
}

void hold_standard_descriptors() {
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(standard, F_GETFD) >= 0) continue;
    const int stand_in = ::open("/", O_PATH | O_CLOEXEC);
    if (stand_in > STDERR_FILENO) ::close(stand_in);  // Another thread took the number first.
  }
}

Descriptor open_socket(int family) {
  const auto open = [family] { return ::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0); };
  return Descriptor(checked(close_on_fork(open), "socket"));
}

std::array<Descriptor, 2> open_socket_pair() {
  std::array<int, 2> ends{};
  const auto lock = prepare_to_open();
  checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  for (const int end : ends) mark(end);
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

void end_if_forked_from(pid_t rank) {
  if (process_id() == rank) return;
  std::fputs("gridcast: a forked child has returned into its parent's collective, and ends\n",
             stderr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace gridcast::os
