#include "launch/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/invariant.hpp"

namespace gridcast::launch {
namespace {

os::Descriptor open_folder(const std::filesystem::path& folder) {
  return os::Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

void* shared_memory(std::size_t bytes) {
  void* shared = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  GRIDCAST_ASSERT(shared != MAP_FAILED);
  return shared;
}

bool is_in_another_session(int process) {
  const int session = ::getsid(process);
  return session >= 0 && session != ::getsid(0);
}

// False if that cannot be read.
bool had_started(int process, std::int64_t by_tick) {
  constexpr int kStartTimeField = 22;  // See proc(5). The second field is the name, in brackets.
  std::string text;
  std::getline(std::ifstream("/proc/" + std::to_string(process) + "/stat"), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int field = 3; field < kStartTimeField; ++field) fields >> text;
  std::int64_t start = 0;
  return fields >> start && start <= by_tick;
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

ScratchFolder::ScratchFolder(std::size_t groups) {
  std::string folder = parent() / "gridcast-XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) {
    throw std::invalid_argument("cannot create " + folder + ": " + std::strerror(errno));
  }
  folder_ = folder;
  lock_ = open_folder(folder_);
  ::flock(lock_.get(), LOCK_EX);

  int ends[2];
  GRIDCAST_ASSERT(::pipe2(ends, O_CLOEXEC) == 0);
  groups_ = {static_cast<int*>(shared_memory((groups + 1) * sizeof(int))), groups + 1};
  latest_start_ = static_cast<std::int64_t*>(shared_memory(sizeof(*latest_start_)));
  lifeline_ = ends[1];
  watcher_ = ::fork();
  GRIDCAST_ASSERT(watcher_ >= 0);
  if (watcher_ == 0) watch(ends[0]);
  ::setpgid(watcher_, watcher_);
  ::close(ends[0]);
}

ScratchFolder::~ScratchFolder() {
  ::close(lifeline_);
  while (::waitpid(watcher_, nullptr, 0) < 0 && errno == EINTR) {
  }
  ::munmap(groups_.data(), groups_.size_bytes());
  ::munmap(latest_start_, sizeof(*latest_start_));
}

void ScratchFolder::note_new_leader() const {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  const std::int64_t per_second = ::sysconf(_SC_CLK_TCK);
  *latest_start_ = now.tv_sec * per_second + now.tv_nsec * per_second / std::nano::den;
}

void ScratchFolder::watch(int lifeline) {
  // Whatever ends the launcher, by its group or by its name, must miss this process.
  ::prctl(PR_SET_NAME, "scratch-watcher");
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  ::dup2(lifeline, STDIN_FILENO);
  ::closefrom(STDOUT_FILENO);
  char nothing = 0;
  while (::read(STDIN_FILENO, &nothing, 1) != 0) {
  }

  // The leaders die with the launcher, and may be reaped before this wakes. So a number may have
  // been given out again. Ours all began in this session, but one may have left it.
  for (const int group : groups_) {
    if (group == 0) continue;
    const bool is_unknown = is_in_another_session(group) && !had_started(group, *latest_start_);
    // Its start is unknown, too, if it was reaped just then.
    if (!is_unknown || !is_in_another_session(group)) ::kill(-group, SIGKILL);
  }
  // A dying process may still create a file.
  constexpr int kTries = 50;
  std::error_code error;
  for (int tries = 0; tries < kTries; ++tries) {
    std::filesystem::remove_all(folder_, error);
    if (!error) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  ::_exit(0);
}

}  // namespace gridcast::launch
