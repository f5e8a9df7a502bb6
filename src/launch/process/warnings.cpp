#include "launch/process/warnings.hpp"

#include <array>
#include <atomic>
#include <csignal>
#include <span>
#include <thread>

#include "launch/process/child.hpp"

namespace gridcast::launch {
namespace {

constexpr std::array kWarnings{SIGUSR1, SIGUSR2};

std::array<std::atomic<unsigned>, NSIG> untaken;  // By signal.

void count_from_now_on(std::span<const int> signals) {
  struct sigaction action {};
  action.sa_handler = [](int signal) { ++untaken[signal]; };
  action.sa_flags = SA_RESTART;
  sigset_t all;
  ::sigemptyset(&all);
  for (const int signal : signals) {
    ::sigaction(signal, &action, nullptr);
    ::sigaddset(&all, signal);
  }
  // Whoever started this process may have blocked them.
  ::pthread_sigmask(SIG_UNBLOCK, &all, nullptr);
}

std::vector<int> take(std::span<const int> kinds) {
  std::vector<int> signals;
  for (const int signal : kinds) signals.insert(signals.end(), untaken[signal].exchange(0), signal);
  return signals;
}

std::vector<int> interruptions() {
  return ignores_hangups() ? std::vector{SIGINT, SIGTERM} : std::vector{SIGHUP, SIGINT, SIGTERM};
}

// The folder is listed, since NFS remembers that a file was not there.
bool has_warning(const std::filesystem::path& folder) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename() == "warning") return true;
  }
  return false;
}

}  // namespace

void catch_warnings() { count_from_now_on(kWarnings); }
std::vector<int> warnings_since_last_call() { return take(kWarnings); }

WrittenWarning::WrittenWarning(const std::filesystem::path& folder) {
  std::thread([folder, has_come = has_come_] {
    while (!has_warning(folder)) std::this_thread::sleep_for(std::chrono::milliseconds(500));
    *has_come = true;
  }).detach();
}

CaughtInterruptions::CaughtInterruptions() : kinds_(interruptions()) { count_from_now_on(kinds_); }

// As when a host loses its place just then.
CaughtInterruptions::~CaughtInterruptions() {
  release();
  for (const int signal : since_last_call()) std::raise(signal);
}

void CaughtInterruptions::release() const {
  for (const int signal : kinds_) std::signal(signal, SIG_DFL);
}

std::vector<int> CaughtInterruptions::since_last_call() const { return take(kinds_); }

}  // namespace gridcast::launch
