#include "launch/process/child.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <asio/steady_timer.hpp>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "config/quantities.hpp"
#include "launch/faults/disks.hpp"
#include "os/descriptor.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {
namespace {

constexpr int kCannotExecute = 127;
// After SIGKILL. One that is in a write to a hung disk may never end, and runs no code again.
constexpr Duration kLongestDeath = std::chrono::seconds(15);

std::vector<char*> pointers(const std::vector<std::string>& texts) {
  std::vector<char*> all;
  all.reserve(texts.size() + 1);
  for (const std::string& text : texts) all.push_back(const_cast<char*>(text.c_str()));
  all.push_back(nullptr);
  return all;
}

std::vector<std::string> environment(const CommandLine& command) {
  const std::map<std::string, std::string>& variables = command.variables;
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (std::ranges::any_of(command.without, [&](auto& it) { return text.starts_with(it); }))
      continue;
    if (!variables.contains(std::string(text.substr(0, text.find('=')))))
      entries.emplace_back(text);
  }
  for (const auto& [name, value] : variables) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

// As pipe2() does, but of a terminal that passes all bytes on as they are.
bool open_terminal(int (&ends)[2]) {
  constexpr int kFlags = O_RDWR | O_NOCTTY | O_CLOEXEC;
  ends[0] = ::posix_openpt(kFlags);
  if (ends[0] < 0) return false;
  ends[1] = ::unlockpt(ends[0]) == 0 ? ::ioctl(ends[0], TIOCGPTPEER, kFlags) : -1;
  if (ends[1] < 0) {
    ::close(ends[0]);
    return false;
  }
  termios raw{};
  ::tcgetattr(ends[1], &raw);
  ::cfmakeraw(&raw);
  ::tcsetattr(ends[1], TCSANOW, &raw);
  return true;
}

// Between fork and exec, so nothing here may allocate.
[[noreturn]] void become(const CommandLine& command, char** arguments, char** variables,
                         int launcher, std::array<int, 2> outputs) {
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != launcher) ::_exit(kCannotExecute);
  ::dup2(command.input >= 0 ? command.input : ::open("/dev/null", O_RDONLY | O_CLOEXEC),
         STDIN_FILENO);
  ::dup2(outputs[0], STDOUT_FILENO);
  ::dup2(outputs[1], STDERR_FILENO);
  if (!command.refusal.empty()) {
    std::ignore = os::write_all(STDERR_FILENO, command.refusal);
    ::_exit(1);
  }
  constexpr int kProgram = STDERR_FILENO + 1;
  const bool is_open = command.open_file >= 0 && ::dup2(command.open_file, kProgram) == kProgram;
  if (is_open) ::fcntl(kProgram, F_SETFD, FD_CLOEXEC);
  int first_closed = is_open ? kProgram + 1 : kProgram;
  if (command.socket) {
    ::fcntl(command.socket->get(), F_SETFD, 0);
    ::close_range(first_closed, command.socket->get() - 1, 0);
    first_closed = command.socket->get() + 1;
  }
  ::close_range(first_closed, ~0U, 0);
  if (!command.full_folder.empty()) fill_disk(command.full_folder.c_str());
  if (command.fixed_addresses) ::personality(ADDR_NO_RANDOMIZE);
  if (command.core) {
    cpu_set_t cores{};
    CPU_SET(*command.core, &cores);
    ::sched_setaffinity(0, sizeof(cores), &cores);
  }
  for (int signal = 1; signal < NSIG; ++signal) {
    if (signal != SIGHUP || !ignores_hangups()) std::signal(signal, SIG_DFL);
  }
  if (command.ignored_signal != 0) std::signal(command.ignored_signal, SIG_IGN);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  is_open ? ::fexecve(kProgram, arguments, variables)
          : ::execvpe(command.file.c_str(), arguments, variables);
  const char* reason = ::strerrordesc_np(errno);
  for (const char* text : {"cannot start ", command.file.c_str(), ": ", reason, "\n"})
    std::ignore = os::write_all(STDERR_FILENO, text);
  ::_exit(kCannotExecute);
}

// As a wrapper script may. One that a tracer holds has a small `t`.
bool has_stopped_descendant(int pid) {
  for (std::vector parents{pid}; !parents.empty();) {
    const std::vector<int> children = children_of(parents.back());
    parents.pop_back();
    for (const int child : children) {
      parents.push_back(child);
      std::string stat;
      std::getline(std::ifstream(fmt::format("/proc/{}/stat", child)), stat);
      if (stat.substr(stat.rfind(')') + 1).starts_with(" T")) return true;
    }
  }
  return false;
}

}  // namespace

// The kernel lists a child under the thread that started it.
std::vector<int> children_of(int pid) {
  std::vector<int> all;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       thread != end; thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (int child = 0; children >> child;) all.push_back(child);
  }
  return all;
}

bool ignores_hangups() {
  struct sigaction action {};
  return ::sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

std::string find_program(const std::string& name) {
  const auto runnable = [](const std::string& file) {
    return ::access(file.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(file);
  };
  if (name.find('/') != std::string::npos) {
    if (runnable(name)) return name;
    throw std::invalid_argument(name + " does not exist, or cannot be executed");
  }
  const char* path = std::getenv("PATH");
  for (const std::string_view folder : config::words(path == nullptr ? "" : path, ":")) {
    if (std::string file = fmt::format("{}/{}", folder, name); runnable(file)) return file;
  }
  throw std::invalid_argument(
      fmt::format("there is no program {0} on the PATH; for one in this folder, say ./{0}", name));
}

class Child::Output : public std::enable_shared_from_this<Output> {
 public:
  Output(asio::io_context& io, OutputStream stream, Reader reader)
      : pipe_(io), pause_(io), stream_(stream), reader_(std::move(reader)) {}

  // Returns the end for the child to write to.
  os::Descriptor open(bool terminal) {
    int ends[2];
    if (!(terminal && open_terminal(ends)) && ::pipe2(ends, O_CLOEXEC) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot make a pipe");
    }
    os::Descriptor for_child(ends[1]);
    pipe_.assign(ends[0]);
    pipe_.non_blocking(true);
    return for_child;
  }

  void follow() {
    pipe_.async_wait(asio::posix::descriptor_base::wait_read,
                     [self = shared_from_this()](auto error) {
                       if (!error) self->read_once_there_is_room();
                     });
  }

  // A child of the process that has left its group may write for ever. So this takes no more than
  // the process itself can have left behind.
  void drain() {
    constexpr ssize_t kMostInATerminal = 1 << 20;
    ssize_t left =
        std::max<ssize_t>(::fcntl(pipe_.native_handle(), F_GETPIPE_SZ), kMostInATerminal);
    for (ssize_t size = 0; left > 0 && (size = read()) > 0;) left -= size;
    if (!partial_.empty() || is_amid_line_) pass_on(Break::exit);
  }

  void close() { pipe_.close(); }

 private:
  // A program that never ends its line must not fill the launcher's memory.
  static constexpr std::size_t kLongestLine = 16 << 20;

  void read_once_there_is_room() {
    if (!pipe_.is_open()) return;
    if (!reader_.has_room(stream_)) {
      pause_.expires_after(std::chrono::milliseconds(20));
      pause_.async_wait([self = shared_from_this()](auto) { self->read_once_there_is_room(); });
    } else if (read() != 0) {
      follow();
    }
  }

  ssize_t read() {
    std::array<char, 1 << 16> bytes;
    const ssize_t size = ::read(pipe_.native_handle(), bytes.data(), bytes.size());
    if (size < 0 && errno == EIO) return 0;  // That is how a terminal ends.
    std::string_view rest(bytes.data(), std::max<ssize_t>(size, 0));
    for (std::size_t end = 0; (end = rest.find('\n')) != std::string::npos;) {
      partial_ += rest.substr(0, end);
      pass_on(Break::newline);
      rest.remove_prefix(end + 1);
    }
    partial_ += rest;
    if (partial_.size() >= kLongestLine) pass_on(Break::length);
    return size;
  }

  void pass_on(Break end) {
    is_amid_line_ = end == Break::length;
    reader_.take(stream_, std::exchange(partial_, {}), end);
  }

  asio::posix::stream_descriptor pipe_;
  asio::steady_timer pause_;
  OutputStream stream_;
  Reader reader_;
  std::string partial_;
  bool is_amid_line_ = false;
};

Child::Child(asio::io_context& io, const CommandLine& command, const Reader& reader)
    : pidfd_(io),
      outputs_{std::make_shared<Output>(io, OutputStream::out, reader),
               std::make_shared<Output>(io, OutputStream::error, reader)} {
  const std::vector<std::string> entries = environment(command);
  std::vector<char*> arguments = pointers(command.arguments);
  std::vector<char*> variables = pointers(entries);
  const std::array ends = {outputs_[0]->open(command.terminal_output), outputs_[1]->open(false)};
  const int launcher = ::getpid();

  // The launcher's handlers must not run in the child.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pid_ = ::fork();
  if (pid_ == 0)
    become(command, arguments.data(), variables.data(), launcher, {ends[0].get(), ends[1].get()});
  const int reason = errno;
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (pid_ < 0) throw std::system_error(reason, std::generic_category(), "cannot start a process");

  ::setpgid(pid_, pid_);  // On both sides, so that the group exists whichever runs first.
  for (const auto& output : outputs_) output->follow();
  watch_for_end();
}

// Without a pidfd, only the order of ends is lost.
void Child::watch_for_end() {
  const long pidfd = ::syscall(SYS_pidfd_open, pid_, 0);
  if (pidfd < 0) return;
  pidfd_.assign(static_cast<int>(pidfd));
  pidfd_.async_wait(asio::posix::descriptor_base::wait_read,
                    [ended_at = ended_at_](auto) { *ended_at = std::chrono::steady_clock::now(); });
}

Child::~Child() {
  for (const auto& output : outputs_) output->close();
  if (pid_ != 0) kill_and_reap();
}

// In that order, since once it is reaped another group may get its number.
void Child::kill_and_reap() {
  signal(SIGKILL);
  while (::waitpid(pid_, nullptr, WNOHANG) == 0) {
    if (will_not_die()) {
      std::fprintf(stderr, "gridcast: process %d has not ended after SIGKILL, and is left behind\n",
                   pid_);
      break;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  pid_ = 0;
}

bool Child::will_not_die() const { return Time::clock::now() - kLongestDeath > killed_at_; }

void Child::signal(int number) {
  if (pid_ == 0) return;
  if (number == SIGKILL) killed_at_ = std::min(killed_at_, Time::clock::now());
  // The program may have left its group.
  if (::kill(-pid_, number) != 0) ::kill(pid_, number);
}

bool Child::is_stopped() const {
  siginfo_t info{};
  ::waitid(P_PID, pid_, &info, WSTOPPED | WNOHANG | WNOWAIT);
  return info.si_pid != 0 || has_stopped_descendant(pid_);
}

void Child::wake() {
  if (is_stopped()) signal(SIGCONT);
}

std::optional<Exit> Child::collect(bool may_leave_it_behind) {
  siginfo_t info{};
  ::waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT);
  if (info.si_pid == 0 && !(may_leave_it_behind && will_not_die())) return std::nullopt;
  kill_and_reap();
  for (const auto& output : outputs_) output->drain();
  if (info.si_pid == 0) return Exit{.signal = SIGKILL};
  if (info.si_code == CLD_EXITED) return Exit{.code = info.si_status};
  return Exit{.signal = info.si_status};
}

}  // namespace gridcast::launch
