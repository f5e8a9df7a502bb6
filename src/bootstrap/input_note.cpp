#include "bootstrap/input_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAnnouncement = "has-input";

// Only one process at a time is rank 0, but a whole row of others may ask at once.
std::string request_of(std::optional<int> other) {
  return (other ? Mailbox::stages(*other) : "") + "wants-input";
}

// It goes when the process is restarted, and is empty if there is nothing to do.
std::string answer_to(int process) { return Mailbox::stages(process) + "input"; }

std::string copy_for(int process) { return Mailbox::stages(process) + "input-copy"; }

// The program may have copied descriptor 0, or opened it anew as /dev/stdin.
std::vector<int> descriptors_of(const std::string& copy) {
  struct stat wanted {};
  os::checked(::stat(copy.c_str(), &wanted), copy.c_str());
  std::vector<int> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int number = std::stoi(entry.path().filename());
    if (number != STDIN_FILENO && !S_ISREG(wanted.st_mode)) continue;  // /dev/null has other uses.
    struct stat own {};
    if (::fstat(number, &own) == 0 && own.st_dev == wanted.st_dev && own.st_ino == wanted.st_ino)
      found.push_back(number);
  }
  return found;
}

// Under O_NOATIME, by a descriptor or by a mapping that has outlived one.
bool holds_copy_untraced() {
  const std::string copy = fmt::format("/memfd:{} (deleted)", InputNote::kCopy);
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    if (std::filesystem::read_symlink(entry, closed) == copy &&
        (::fcntl(std::stoi(entry.path().filename()), F_GETFL) & O_NOATIME) != 0)
      return true;
  }
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with(copy)) return true;
  }
  return false;
}

}  // namespace

bool InputNote::announce(const Mailbox& mailbox) { return mailbox.leave(kAnnouncement); }

void InputNote::leave_as_given(const Mailbox& mailbox, int process) {
  mailbox.leave(answer_to(process));
}

void InputNote::leave_as_copied(const Mailbox& mailbox, int process) {
  if (!mailbox.leave(copy_for(process)))
    throw std::system_error(errno, std::generic_category(), "cannot note a spare's input");
}

std::optional<InputNote::Request> InputNote::take_request(const Mailbox& mailbox,
                                                          std::optional<int> other) {
  const auto request = base::from_printable<Request>(mailbox.take(request_of(other)).value_or(""));
  return request && !mailbox.read(answer_to(request->process)) ? request : std::nullopt;
}

void InputNote::leave(const Mailbox& mailbox, int process) const {
  mailbox.leave(answer_to(process), base::to_printable(*this));
}

os::Descriptor unreadable_input() {
  return os::Descriptor(os::checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

std::string take_standard_input(const Mailbox& launcher, int process, bool is_rank_0) try {
  if (!launcher.read(copy_for(process)) && !(is_rank_0 && launcher.read(kAnnouncement))) return "";
  const InputNote::Request request{process, is_rank_0, holds_copy_untraced()};
  // Again and again, since a full disk may lose either note.
  while (!launcher.read(answer_to(process))) {
    launcher.leave(request_of(is_rank_0 ? std::nullopt : std::optional(process)),
                   base::to_printable(request));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const auto note = base::from_printable<InputNote>(launcher.read(answer_to(process)).value_or(""));
  if (!note) return "";
  if (note->copy.empty()) return note->refusal;
  const std::vector<int> readers = descriptors_of(note->copy);
  if (readers.empty()) return "";  // A script has given the program another input.
  const char* path = note->input.c_str();
  const os::Descriptor input =
      note->input.empty() ? unreadable_input()
                          : os::Descriptor(os::checked(::open(path, O_RDONLY | O_CLOEXEC), path));
  if (!note->input.empty() && note->offset > 0)
    os::checked(::lseek(input.get(), note->offset, SEEK_SET), "lseek");
  for (const int reader : readers) {
    const int flags = (::fcntl(reader, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
    os::checked(::dup3(input.get(), reader, flags), "dup3");
  }
  return "";
} catch (const std::system_error& error) {
  return fmt::format("gridcast: rank 0 cannot open its standard input: {}\n", error.what());
}

}  // namespace gridcast::bootstrap
