#include "bootstrap/mailbox.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>

#include "observe/own_files.hpp"
#include "os/write_all.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kStop = "stop";
constexpr std::string_view kStopPipe = "stop-pipe";

}  // namespace

bool Mailbox::leave(std::string_view name, std::string_view text) const {
  if (folder_.empty()) return false;
  try {
    observe::replace_file(folder_ / name, folder_ / fmt::format("draft-{}", ::gettid()), text);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void Mailbox::rewrite(std::string_view name, std::string_view text, std::size_t room) const {
  if (folder_.empty()) return;
  std::string padded(text);
  padded.resize(std::max(room, text.size() + 1));
  const os::Descriptor out(::open((folder_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = os::write_all(out.get(), padded);  // It only adds a detail to a report.
}

std::optional<std::string> Mailbox::read(std::string_view name) const {
  if (folder_.empty()) return std::nullopt;
  std::ifstream in(folder_ / name);
  if (!in) return std::nullopt;
  std::string text;
  std::getline(in, text, '\0');
  return text;
}

void Mailbox::leave_number(std::string_view name, int number) const {
  remove(name);
  std::error_code ignored;
  create_symlink(std::to_string(number), place_of(name), ignored);
}

std::optional<int> Mailbox::read_number(std::string_view name) const {
  std::error_code error;
  const std::filesystem::path text = read_symlink(place_of(name), error);
  if (error) return std::nullopt;
  return static_cast<int>(std::strtol(text.c_str(), nullptr, 10));
}

void Mailbox::remove(std::string_view name) const { ::unlink(place_of(name).c_str()); }

bool Mailbox::is_of_another_version(std::string_view later, std::string_view version) const {
  if (folder_.empty()) return false;
  std::error_code error;
  return exists(folder_ / later, error) && !exists(folder_ / version, error) && !error;
}

std::optional<std::string> Mailbox::take(std::string_view name) const {
  std::optional<std::string> text = read(name);
  if (text) ::unlink((folder_ / name).c_str());
  return text;
}

void Mailbox::open_stop_pipe() {
  const std::filesystem::path pipe = folder_ / kStopPipe;
  if (::mkfifo(pipe.c_str(), 0600) != 0) return;  // Not every file system has them.
  stop_pipe_ = os::Descriptor(::open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

bool Mailbox::order_stop(const StopOrder& order) const {
  std::string text = fmt::format("{} {} {} {}", order.code, order.told_of,
                                 static_cast<int>(order.kind), order.why);
  if (read(kStop) || leave(kStop, text)) return true;
  if (folder_.empty()) return false;
  // A write of this size is never mixed with another. If the pipe is full, it holds an order.
  text.resize(PIPE_BUF);
  const os::Descriptor pipe(
      ::open((folder_ / kStopPipe).c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  return pipe && (::write(pipe.get(), text.data(), text.size()) > 0 || errno == EAGAIN);
}

std::optional<StopOrder> Mailbox::stop_order() {
  if (std::array<char, PIPE_BUF + 1> bytes{};
      !piped_order_ && stop_pipe_ && ::read(stop_pipe_.get(), bytes.data(), PIPE_BUF) > 0) {
    piped_order_ = bytes.data();
  }
  const std::optional<std::string> text = piped_order_ ? piped_order_ : read(kStop);
  if (!text) return std::nullopt;
  char* rest = nullptr;
  const auto code = static_cast<int>(std::strtol(text->c_str(), &rest, 10));
  const auto map = static_cast<std::uint32_t>(std::strtoul(rest, &rest, 10));
  const auto kind = static_cast<StopOrder::Kind>(std::strtoul(rest, &rest, 10));
  return StopOrder{code, *rest == ' ' ? rest + 1 : rest, map, kind};
}

void Mailbox::forget_stop_order() {
  // Several ranks may have aborted, each with an order in the pipe.
  while (stop_order() && piped_order_) piped_order_.reset();
  take(kStop);
}

void Mailbox::remove_all(std::string_view prefix) const {
  for (const auto& file : std::filesystem::directory_iterator(folder_)) {
    if (file.path().filename().string().starts_with(prefix)) std::filesystem::remove(file);
  }
}

bool Mailbox::any_joining() const {
  std::error_code ignored;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(folder_, ignored),
      [](const auto& file) { return file.path().filename().string().starts_with(kJoining); });
}

}  // namespace gridcast::bootstrap
