#include "launch/files/scratch.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/invariant.hpp"
#include "launch/files/job_locator.hpp"
#include "os/file_message.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

os::Descriptor open_folder(const std::filesystem::path& folder) {
  return os::Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// A group's pipe, and its place.
struct TiedGroup : os::FileMessage<1> {
  explicit TiedGroup(std::size_t at = 0) : place(at) { vector = {&place, sizeof place}; }
  std::size_t place;
};

// One file that is both ends of a pipe, so that closing it signals nobody.
os::Descriptor looped_pipe() {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return {};
  ::close(ends[1]);
  const os::Descriptor half(ends[0]);
  const std::string name = "/proc/self/fd/" + std::to_string(half.get());
  return os::Descriptor(::open(name.c_str(), O_RDWR | O_CLOEXEC));
}

// As std::filesystem::remove_all(), which allocates, like opendir(). Returns whether it has gone.
bool remove_without_allocating(int parent, const char* name) {
  if (::unlinkat(parent, name, 0) == 0) return true;
  const os::Descriptor folder(::openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  alignas(dirent64) std::array<char, 4096> entries;
  for (ssize_t size = 0; (size = ::getdents64(folder.get(), entries.data(), entries.size())) > 0;) {
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[at]);
      if (const std::string_view inner = entry->d_name; inner != "." && inner != "..")
        remove_without_allocating(folder.get(), entry->d_name);
      at += entry->d_reclen;
    }
  }
  return ::unlinkat(parent, name, AT_REMOVEDIR) == 0 || errno == ENOENT;
}

// It is made only once the folder is locked. It names the host, since another's lock may not show
// in a shared folder, and the folder, since a person's copy is not ours.
std::filesystem::path mark_in(const std::filesystem::path& folder) {
  utsname host{};
  ::uname(&host);
  return folder / (folder.filename().string() + "-on-" + host.nodename);
}

// A power cut takes the watcher too, and such a folder holds a key.
void remove_abandoned_folders(const std::filesystem::path& parent) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(parent, error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& folder = entry->path();
    struct stat status {};
    if (folder.filename().string().starts_with("gridcast-") &&
        ::lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        status.st_uid == ::geteuid() && ::access(mark_in(folder).c_str(), F_OK) == 0 &&
        !ScratchFolder::in_use(folder)) {
      remove_without_allocating(AT_FDCWD, folder.c_str());
    }
  }
}

std::filesystem::path make_folder_in(const std::filesystem::path& parent) {
  remove_abandoned_folders(parent);
  std::string folder = parent / "gridcast-XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) {
    throw os::Unavailable("cannot create " + folder + ": " + std::strerror(errno));
  }
  return folder;
}

}  // namespace

// Where the file system has no locks, any folder that exists counts as in use.
bool ScratchFolder::in_use(const std::filesystem::path& folder) {
  const os::Descriptor opened = open_folder(folder);
  return opened && ::flock(opened.get(), LOCK_SH | LOCK_NB) != 0;
}

std::filesystem::path ScratchFolder::parent() {
  const char* given = std::getenv("TMPDIR");
  return std::filesystem::absolute(given != nullptr && *given != '\0' ? given : "/tmp");
}

ScratchFolder::ScratchFolder() : folder_(make_folder_in(parent())), lock_(open_folder(folder_)) {
  if (::flock(lock_.get(), LOCK_EX) == 0) std::ofstream(mark_in(folder_)).close();

  int ends[2];
  GRIDCAST_ASSERT(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) == 0);
  to_watcher_ = os::Descriptor(ends[1]);
  watcher_ = ::fork();
  GRIDCAST_ASSERT(watcher_ >= 0);
  if (watcher_ == 0) watch(ends[0]);
  ::setpgid(watcher_, watcher_);
  ::close(ends[0]);
}

ScratchFolder::~ScratchFolder() {
  constexpr int kQuietMilliseconds = 20'000;
  ::unlink(directions_in(folder_).c_str());  // First, so a folder that has them is whole.
  ::shutdown(to_watcher_.get(), SHUT_WR);
  pollfd watchers_end{.fd = to_watcher_.get(), .events = POLLIN};
  while (::poll(&watchers_end, 1, kQuietMilliseconds) < 0 && errno == EINTR) {
  }
  if (watchers_end.revents == 0) {
    std::fprintf(stderr, "gridcast: waiting, because process %d has yet to remove %s\n", watcher_,
                 folder_.c_str());
  }
  while (::waitpid(watcher_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool ScratchFolder::keep() {
  if (memory_.look() || !make_again()) return false;
  memory_.put_back();
  return true;
}

bool ScratchFolder::keep_now_and_then() {
  constexpr int kTimeBetweenForEach = 200;
  const auto began = std::chrono::steady_clock::now();
  if (began < next_look_ && ::access(directions_in(folder_).c_str(), F_OK) == 0) return false;
  const bool was_emptied = keep();
  const auto took = std::chrono::steady_clock::now() - began;
  next_look_ = began + std::min<std::chrono::nanoseconds>(kTimeBetweenForEach * took,
                                                          std::chrono::seconds(10));
  return was_emptied;
}

// Another user may have taken the name meanwhile.
bool ScratchFolder::make_again() {
  std::error_code ignored;
  std::filesystem::create_directories(folder_.parent_path(), ignored);
  if (::mkdir(folder_.c_str(), 0700) == 0) {
    lock_ = open_folder(folder_);
    ::flock(lock_.get(), LOCK_EX);
  }
  return has_my_launcher(folder_);
}

void ScratchFolder::let_groups_live_until(Time deadline) {
  if (fuse_) return fuse_->put_off_until(deadline);
  fuse_ = std::make_unique<Fuse>(deadline);
}

// If this fails, the leader still dies with this process, and only its children may be left.
void ScratchFolder::tie_group(std::size_t place, int group) const {
  if (fuse_) fuse_->tie(group);
  const os::Descriptor pipe = looped_pipe();
  if (::fcntl(pipe.get(), F_SETOWN, -group) != 0 || ::fcntl(pipe.get(), F_SETSIG, SIGKILL) != 0 ||
      ::fcntl(pipe.get(), F_SETFL, O_ASYNC) != 0) {
    return;
  }
  TiedGroup tied(place);
  tied.pack({pipe.get()});
  while (::sendmsg(to_watcher_.get(), &tied.message, MSG_NOSIGNAL) < 0 && errno == EINTR) {
  }
}

// Nothing here may allocate. Another thread may have held the allocator's lock at the fork, and not
// every allocator sees to that (journal/bugs/resume-hangs-for-its-watcher.md).
void ScratchFolder::watch(int socket) {
  // Whatever ends the launcher, by its group or by its name, must miss this process.
  ::prctl(PR_SET_NAME, "scratch-watcher");
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  ::dup2(socket, STDIN_FILENO);
  ::closefrom(STDOUT_FILENO);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  // The table of descriptors is the only list. Each pipe comes as number 1, and moves to its place.
  constexpr int kFirstPipe = 2;
  int last_pipe = 0;
  for (ssize_t size = -1; size != 0;) {
    TiedGroup tied;
    size = ::recvmsg(STDIN_FILENO, &tied.message, 0);
    if (size <= 0) continue;
    const os::Descriptor pipe(tied.unpack()[0]);
    last_pipe = std::max(last_pipe, ::dup2(pipe.get(), kFirstPipe + static_cast<int>(tied.place)));
  }

  for (int pipe = kFirstPipe; pipe <= last_pipe; ++pipe) std::ignore = ::write(pipe, "", 1);
  // A dying process may still create a file.
  constexpr int kTries = 50;
  for (int tries = 0; tries < kTries; ++tries) {
    if (remove_without_allocating(AT_FDCWD, folder_.c_str())) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  ::_exit(0);
}

}  // namespace gridcast::launch
