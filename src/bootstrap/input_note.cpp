#include "bootstrap/input_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAnnouncement = "has-input";
constexpr std::string_view kRequest = "wants-input";

// It goes when the process is restarted, and is empty if there is nothing to do.
std::string answer_to(int process) { return Mailbox::stages(process) + "input"; }

// The program may have copied descriptor 0, or opened it anew as /dev/stdin.
std::vector<int> descriptors_of(const std::string& placeholder) {
  struct stat wanted {};
  os::checked(::stat(placeholder.c_str(), &wanted), placeholder.c_str());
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

// Other ranks have no input. Returns whether it had a size and was read, so that the launcher must
// say what that gave.
bool empty_the_placeholder() {
  const std::string name = fmt::format("/memfd:{} (deleted)", InputNote::kPlaceholder);
  std::error_code ignored;
  struct stat status {};
  if (std::filesystem::read_symlink("/proc/self/fd/0", ignored) != name ||
      ::fstat(STDIN_FILENO, &status) != 0 || status.st_size == 0)
    return false;
  return status.st_atime != 0 || ::truncate("/proc/self/fd/0", 0) != 0;
}

}  // namespace

bool InputNote::announce(const Mailbox& mailbox) { return mailbox.leave(kAnnouncement); }

void InputNote::leave_as_given(const Mailbox& mailbox, int process) {
  mailbox.leave(answer_to(process));
}

std::optional<InputNote::Request> InputNote::take_request(const Mailbox& mailbox) {
  const auto request = base::from_printable<Request>(mailbox.take(kRequest).value_or(""));
  return request && !mailbox.read(answer_to(request->process)) ? request : std::nullopt;
}

void InputNote::leave(const Mailbox& mailbox, int process) const {
  mailbox.leave(answer_to(process), base::to_printable(*this));
}

os::Descriptor unreadable_input() {
  return os::Descriptor(os::checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

std::string take_standard_input(const Mailbox& launcher, const InputNote::Request& request) try {
  const int process = request.process;
  if (!request.is_rank_0 && !empty_the_placeholder()) return "";
  if (!launcher.read(kAnnouncement)) return "";
  // Again and again, since a full disk may lose either note.
  while (!launcher.read(answer_to(process))) {
    launcher.leave(kRequest, base::to_printable(request));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const auto note = base::from_printable<InputNote>(launcher.read(answer_to(process)).value_or(""));
  if (!note) return "";
  if (!note->refusal.empty()) return note->refusal;
  const std::vector<int> readers = descriptors_of(note->placeholder);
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
